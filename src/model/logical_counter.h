#pragma once

#include <cstdint>

// The ranges of Version::logical_counter in the versions of user writes.
namespace tidemark {

// From here on, an event loop numbers the requests of clients, whose versions do not increase.
inline constexpr uint32_t kFirstBackdatedCounter = uint32_t{1} << 22;
// Added each time that a fence makes the coordinator repeat a write.
inline constexpr uint32_t kRepetitionCounterStep = uint32_t{1} << 28;

// Whether one event loop assigned the backdated counter `counter` after `earlier_counter`. The numbers wrap around.
constexpr bool is_backdated_later(uint32_t counter, uint32_t earlier_counter) {
  const uint32_t distance = (counter - earlier_counter) % kRepetitionCounterStep;
  return counter % kRepetitionCounterStep >= kFirstBackdatedCounter && distance > 0 &&
         distance < kRepetitionCounterStep / 2;
}

}  // namespace tidemark

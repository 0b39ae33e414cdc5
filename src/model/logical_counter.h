#pragma once

#include <cstdint>

// The parts of Version::logical_counter in the versions of user writes (docs/formats/records.md).
namespace tidemark {

// From here up to kFollowerRank, an event loop numbers the requests of clients, whose versions do not increase.
inline constexpr uint32_t kFirstBackdatedCounter = uint32_t{1} << 22;
// Added each time that a fence makes the coordinator repeat a write, up to kMaxRepetitionCount times.
inline constexpr uint32_t kRepetitionCounterStep = uint32_t{1} << 28;
inline constexpr uint32_t kMaxRepetitionCount = 3;

// Since release 0.7: the request's connection may have sent another write with its timestamp, which it must beat.
inline constexpr uint32_t kFollowerRank = uint32_t{1} << 26;
// From format 5, these order the writes with equal timestamps: a timely attempt beats a late one, and a delete both.
inline constexpr uint32_t kTimelyRank = uint32_t{1} << 27;
inline constexpr uint32_t kDeleteRank = uint32_t{1} << 30;
// From format 5: the later of two timestamps that a ramp of the constant maps to the same microsecond.
inline constexpr uint32_t kHalfMicrosecond = uint32_t{1} << 31;

// Whether one event loop assigned the backdated counter `counter` after `earlier_counter`. The numbers wrap around.
constexpr bool is_backdated_later(uint32_t counter, uint32_t earlier_counter) {
  const uint32_t distance = (counter - earlier_counter) % kFollowerRank;
  return counter % kFollowerRank >= kFirstBackdatedCounter && distance > 0 && distance < kFollowerRank / 2;
}

}  // namespace tidemark

#pragma once

#include "base/scheduler.h"

namespace tidemark::cluster {

inline constexpr Duration kScrubCallTimeout = std::chrono::seconds(10);

// How long a repair waits for its replica and its source to apply each other's entries.
inline constexpr Duration kCatchUpTimeout = std::chrono::seconds(3);
inline constexpr Duration kCatchUpPollInterval = std::chrono::milliseconds(50);
static_assert(kCatchUpPollInterval < kCatchUpTimeout && kCatchUpTimeout < kScrubCallTimeout);

inline constexpr Duration kDamagePollInterval = std::chrono::milliseconds(250);

}  // namespace tidemark::cluster

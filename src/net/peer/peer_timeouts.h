// When a peer connection counts as silent or idle.
#pragma once

#include "base/scheduler.h"

namespace tidemark::net {

// Added to two round trips. Covers a retransmission of the ping and one of the pong.
inline constexpr Duration kSilenceMargin = std::chrono::milliseconds(600);
// A new connection recovers sooner than one whose retransmission timer has backed off.
inline constexpr Duration kSilenceTimeout = std::chrono::seconds(3);
inline constexpr Duration kIdleTimeout = std::chrono::seconds(15);
// Outlasts the catalog's revalidation interval and cache lifetime, or each revalidation would cost a TLS handshake.
inline constexpr Duration kLiveIdleTimeout = std::chrono::minutes(2);

static_assert(kSilenceMargin < kSilenceTimeout);
static_assert(kSilenceTimeout < kIdleTimeout && kIdleTimeout < kLiveIdleTimeout);

}  // namespace tidemark::net

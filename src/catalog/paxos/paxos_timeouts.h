// The nested timeouts of a register's update.
#pragma once

#include "base/scheduler.h"

namespace tidemark::catalog {

// One Paxos phase.
inline constexpr Duration kAcceptorTimeout = std::chrono::milliseconds(1500);
// A proposer retries for this long.
inline constexpr Duration kProposalTimeout = std::chrono::seconds(3);
// The coordinator waits for a proposer for this long, and this much longer after every second failure.
inline constexpr Duration kProposeTimeoutStep = std::chrono::milliseconds(600);
// How long a proposer defers proposals of low priority, and how long their coordinators wait between attempts.
inline constexpr Duration kDeferralDuration = std::chrono::seconds(1);
inline constexpr Duration kDeferredRetryDelay = std::chrono::milliseconds(100);
// The whole update, with all its proposers.
inline constexpr Duration kUpdateTimeout = std::chrono::seconds(8);

static_assert(2 * kAcceptorTimeout <= kProposalTimeout, "a proposal has two phases");
static_assert(kProposeTimeoutStep < kProposalTimeout);
static_assert(2 * kProposalTimeout < kUpdateTimeout, "an update outlasts one failed proposer");

}  // namespace tidemark::catalog

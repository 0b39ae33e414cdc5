// The timeouts of conditional writes.
#pragma once

#include <chrono>

#include "base/scheduler.h"
#include "replication/environment.h"

namespace tidemark::serial {

// An operation's version is at most this far after its request's. Drivers time out after 2 s at the earliest, so a
// write that an application sends after a timeout wins over the operation.
inline constexpr std::chrono::microseconds kOperationLifetime = std::chrono::milliseconds(1800);
// An operation may be ordered after a write that started at most this much later. Part of δ of P9.
inline constexpr std::chrono::microseconds kConcurrencyWindow = std::chrono::milliseconds(50);
// A SERIAL read aborts the undecided writes that started before it, so it first gives them this long to finish, unless
// the proposers report none.
inline constexpr Duration kSettlementDelay = std::chrono::milliseconds(300);
// After a read has aborted a write that no proposer had yet, the partition's reads take that delay for this long.
inline constexpr Duration kSettlementPeriod = std::chrono::seconds(5);
// How long a coordinator tries to learn the result.
inline constexpr Duration kResultTimeout = std::chrono::milliseconds(2700);
// How long it waits for one proposer, which may need two rounds beside a silent peer, and how long it retries when all
// of them refuse.
inline constexpr Duration kProposerTimeout = std::chrono::milliseconds(1200);
inline constexpr Duration kRefusalTimeout = std::chrono::milliseconds(600);
// The end of kProposerTimeout, in which it asks whether the proposer has begun a later round. If so, it waits for
// kResultTimeout.
inline constexpr Duration kProgressProbeTimeout = std::chrono::milliseconds(500);
inline constexpr Duration kRetryDelay = std::chrono::milliseconds(50);

inline constexpr Duration kAcceptorTimeout = std::chrono::milliseconds(1500);
// How long a proposer waits for its peer's commit before it commits the decision itself.
inline constexpr Duration kPeerCommitTimeout = std::chrono::milliseconds(25);
inline constexpr Duration kCommitPollInterval = std::chrono::microseconds(500);

// Replicas that have not accepted an older decision may have closed its timestamp.
inline constexpr auto kMaxRecentDecisionAge =
    std::chrono::duration_cast<std::chrono::microseconds>(replication::Options{}.closed_timestamp_lag / 2);

// A reservation delays other writes for this long after its coordinator's last call. Barriers refuse a slower write.
inline constexpr Duration kReservationLease = std::chrono::milliseconds(1200);
// Ends a reservation without a release while no timestamps close. It outlasts the recovery of a logged batch.
inline constexpr Duration kReservationLifetime = 3 * replication::Options{}.closed_timestamp_lag;

// Of a reservation or a claim that waits for another write.
inline constexpr Duration kBlockedTimeout = std::chrono::milliseconds(1500);
inline constexpr Duration kBlockedPollInterval = std::chrono::milliseconds(20);

// Of a barrier or a claim. An origin accepts no lower write after this time.
inline constexpr Duration kBarrierLifetime =
    replication::Options{}.closed_timestamp_lag + replication::Options{}.max_version_lead;

// The TTL of all Paxos state. It is purged once the shard's closed timestamps have passed its expiry.
inline constexpr std::chrono::seconds kStateTtl{2};

static_assert(kOperationLifetime < kStateTtl, "an operation's result must outlive every ballot that could repeat it");
static_assert(kProposerTimeout < kOperationLifetime, "a second proposer must have time to take over");
static_assert(kOperationLifetime < kResultTimeout && kResultTimeout < replication::Options{}.closed_timestamp_lag);

}  // namespace tidemark::serial

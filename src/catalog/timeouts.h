// The timeouts of change propagation.
#pragma once

#include <chrono>

#include "base/scheduler.h"

namespace tidemark::catalog {

// How long a fence or a floor is retried in a shard without a quorum.
inline constexpr Duration kBroadcastTimeout = std::chrono::seconds(5);
// A replica that does not confirm a notification or a subscription within this time counts as unreachable.
inline constexpr Duration kNotifyTimeout = std::chrono::seconds(1);
// Between the attempts of all three.
inline constexpr Duration kPropagationRetryDelay = std::chrono::milliseconds(200);
// How long a survey waits for a replica, and that for the floor.
inline constexpr Duration kSurveyTimeout = std::chrono::milliseconds(500);
inline constexpr Duration kFloorArrivalTimeout = std::chrono::milliseconds(300);
// Lets the writes that were planned before a change commit before its floor would refuse them.
inline constexpr Duration kWriteDrainDelay = std::chrono::milliseconds(250);
// A strong read of a role stays current for this long, because a statement that restricts a role lasts longer.
inline constexpr Duration kRoleLease = std::chrono::milliseconds(450);
inline constexpr Duration kMinRoleRestrictionTime = std::chrono::milliseconds(500);

// A statement may override a statement or write that started up to this much later.
inline constexpr Duration kStatementTolerance = std::chrono::milliseconds(200);
// A DROP that has stopped the writes may override a statement that started up to this much later. Otherwise clients
// that repeat CREATE IF NOT EXISTS would cancel every drop.
inline constexpr Duration kRemovalTolerance = std::chrono::milliseconds(1500);
// Likewise, a superuser's statement on a role may override a GRANT or ALTER by another role that started
// kRemovalTolerance later. Otherwise a role could prevent its own removal. These are recorded this much before their
// start.
inline constexpr Duration kDelegationBackdating = kRemovalTolerance - kStatementTolerance;
// From the start of its statement, unless the removal ends earlier.
inline constexpr Duration kWritePauseDuration = std::chrono::milliseconds(1500);
// A statement without effect is recorded unless the recorded start is at most this much earlier.
inline constexpr Duration kRecordingInterval = std::chrono::milliseconds(40);
// The same for CREATE of a keyspace or table, which many clients repeat at once.
inline constexpr Duration kCreationRecordingInterval = std::chrono::seconds(1);
// A request cancels a write block of this age. Without a request, a replica cancels it after kBroadcastTimeout.
inline constexpr Duration kWriteBlockTimeout = std::chrono::seconds(2);

inline constexpr Duration kWatchRenewalInterval = std::chrono::seconds(10);
inline constexpr Duration kWatchLease = 2 * kWatchRenewalInterval;
// How long a replica can repeat an event for a watcher that missed it.
inline constexpr Duration kEventRetention = std::chrono::minutes(5);

static_assert(kRoleLease < kMinRoleRestrictionTime, "the difference allows for clock drift");
static_assert(kFloorArrivalTimeout < kSurveyTimeout);
static_assert(kPropagationRetryDelay < kBroadcastTimeout);
static_assert(kWatchRenewalInterval + 3 * kNotifyTimeout < kWatchLease, "a renewal may try all three replicas");
static_assert(kWatchLease < kEventRetention);

}  // namespace tidemark::catalog

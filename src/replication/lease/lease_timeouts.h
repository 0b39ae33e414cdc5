#pragma once

#include "replication/environment.h"

namespace tidemark::replication {

// No lease is longer. Part of the protocol: a node that cannot know of a lease waits this long.
inline constexpr Duration kMaxLeaseDuration = std::chrono::seconds(1);

// A regional read reflects the writes of other regions that were committed this long ago. Part of the protocol.
inline constexpr Duration kMaxForeignWriteLag = std::chrono::seconds(3);
// The same for a read under a lease. A coordinator of release 0.6 waits no longer than this.
inline constexpr Duration kMaxLeasedWriteLag = std::chrono::seconds(2);
static_assert(kMaxLeasedWriteLag <= kMaxForeignWriteLag);

// How long a loop keeps its leases after a regional read, and after a write.
inline constexpr Duration kReadDemandDuration = std::chrono::hours(1);
inline constexpr Duration kWriteDemandDuration = std::chrono::seconds(30);

// A loop renews once per Options::status_interval. A busy one renews more often, because the writes that bypass its
// replicas wait for the expiry.
inline constexpr Duration kBusyRenewalInterval = std::chrono::milliseconds(125);
// A loop is busy while its writes are on average at most this far apart. Renewals are then a small part of its packets.
inline constexpr Duration kBusyWriteInterval = std::chrono::milliseconds(18);

// A lease lasts one renewal interval, one round trip to the farther peer, and this margin.
inline constexpr Duration kRenewalMargin = std::chrono::milliseconds(150);

// How long a durable write waits for its home replica before it stops the renewals, and how long they stay stopped.
inline constexpr Duration kRevocationDelay = std::chrono::milliseconds(50);
inline constexpr Duration kRevocationDuration = std::chrono::seconds(1);
// A coordinator repeats the revocation for a shard at most this often.
inline constexpr Duration kRevocationInterval = std::chrono::milliseconds(250);

// The duration of a witness's grant, which a write's round trip hides. Part of the protocol.
inline constexpr Duration kGrantDuration = std::chrono::milliseconds(50);
// How long a durable write waits for a home replica that has not failed, before it revokes the grants.
inline constexpr Duration kGrantRevocationDelay = std::chrono::milliseconds(20);
// A holder asks each witness at least this often while it renews, so that the witness keeps its token.
inline constexpr Duration kTokenRefreshInterval = std::chrono::seconds(10);
inline constexpr Duration kTokenRetention = 3 * kTokenRefreshInterval;

static_assert(kBusyRenewalInterval < Options{}.status_interval);
static_assert(Options{}.status_interval + 2 * kRenewalMargin < kMaxLeaseDuration, "a round trip must fit into a lease");
static_assert(kMaxLeaseDuration * 3 / 2 < Options{}.request_timeout, "a write must be able to outlast a lease");
static_assert(kRevocationInterval < kRevocationDuration);

// For the remaining time of a lease in a message.
constexpr uint32_t ceil_to_micros(Duration duration) {
  return static_cast<uint32_t>(std::chrono::ceil<std::chrono::microseconds>(duration).count());
}

// Converts a duration on the holder's clock into one that is at least as long on any other node's.
constexpr Duration add_drift_allowance(Duration duration) { return duration + duration / 256; }
constexpr Duration subtract_drift_allowance(Duration duration) { return duration - duration / 256; }

}  // namespace tidemark::replication

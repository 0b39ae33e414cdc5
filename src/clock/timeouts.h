#pragma once

#include <array>

#include "base/scheduler.h"

// The timeouts of the version clock, and the relations on which its availability rests.
namespace tidemark::clock {

using std::chrono_literals::operator""ms;

// The longest time for which a time server's reply bounds its clock.
inline constexpr Duration kClockLease = 2000ms;
// After this much of one node's hardware time, a lease has expired by every other node's.
inline constexpr Duration kLeaseExpiryDelay = kClockLease + 5ms;

inline constexpr Duration kPollInterval = 200ms;
// While a node's clock starts, or a time server waits for the next epoch of a change, but for kFastPollPeriod at most.
inline constexpr Duration kFastPollInterval = 50ms;
inline constexpr Duration kFastPollPeriod = 5000ms;
// While writes take longer than the version lead, a node also polls one peer this often. A poll that followed a write's
// arrival has then been answered by its commit. Each such write permits one poll, up to this many in advance.
inline constexpr Duration kConfirmationInterval = 15ms;
inline constexpr int kMaxConfirmationCredit = 600;
// In a small cluster, a node polls the time servers themselves for this long after it last assigned a version or lacked
// relayed bounds, which saves a local round trip of uncertainty.
inline constexpr Duration kDirectPollPeriod = 10'000ms;
// In a large cluster it polls them only while its relays fail or the servers change, and at most this often.
inline constexpr Duration kFallbackPollInterval = 500ms;

// Samples that expire soon are used only if no majority remains without them, so that the published bounds outlast a
// delay of the clock's thread.
inline constexpr std::array<Duration, 3> kMinLeases = {1000ms, 400ms, 0ms};
// Each level of the relay tree uses up to one poll interval of the lease, so relayed bounds start from newer samples.
inline constexpr std::array<Duration, 4> kRelayedMinLeases = {1500ms, 1300ms, 1100ms, 900ms};

// A time server is replaced if it has not answered for the first duration, or has granted no lease for the second.
inline constexpr Duration kServerReplyTimeout = 1400ms;
inline constexpr Duration kServerLeaseTimeout = 3000ms;
// Once it has not answered for this long, members of its region are polled too, until this many are not silent. They
// may have failed with it, and each that was tried as its successor would cost a further timeout.
inline constexpr Duration kCandidatePollDelay = 3 * kPollInterval;
inline constexpr size_t kMaxPolledCandidateCount = 32;
// For how long it is not selected again.
inline constexpr Duration kServerExclusionPeriod = 15'000ms;
// A change that only spreads the servers over racks waits this long. A new server learns only from gossip that its
// predecessor's rack has failed.
inline constexpr Duration kSpreadingDelay = 10'000ms;
// How often a time server checks whether the set of servers must change.
inline constexpr Duration kReplacementInterval = 200ms;
// How often any other node checks whether it has become a time server or the rebalance coordinator.
inline constexpr Duration kIdleReplacementInterval = 1000ms;
// A time server leaves a due step to each working server with a lower id for this long.
inline constexpr Duration kReplacementTakeoverDelay = 1000ms;

static_assert(kMinLeases.front() + 2 * kPollInterval < kClockLease, "one lost poll must not shorten the bounds");
static_assert(kFallbackPollInterval < kRelayedMinLeases.back(), "the fallback must act before relayed bounds expire");
static_assert(kServerLeaseTimeout > kLeaseExpiryDelay, "a server that restarts at once must not be replaced");
static_assert(kServerReplyTimeout > kClockLease - kMinLeases.front() + kPollInterval,
              "a server that is cut off must stop monitoring the others before they time out");
static_assert(kIdleReplacementInterval <= kServerReplyTimeout, "a new server must act on the next failure in time");
static_assert(kServerLeaseTimeout + kLeaseExpiryDelay + 3 * (kReplacementInterval + kReplacementTakeoverDelay) <
                  10'000ms,
              "P14: the three epochs of a replacement end within 10 s of the failure");

}  // namespace tidemark::clock

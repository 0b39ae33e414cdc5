#include "serial/operation_order.h"

#include <algorithm>

#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

// The tombstone of an overwritten collection has the previous writer_id.
bool has_same_writer(const Version& version, const Version& start) {
  return version.writer_id == start.writer_id || version.writer_id + 1 == start.writer_id;
}

}  // namespace

Version get_start_version(const Operation& operation) {
  if (!operation.start_version().empty()) return decode_version(operation.start_version());
  const ClockMicros lifetime_micros = kOperationLifetime.count();
  return {.clock_micros = std::max<ClockMicros>(operation.max_micros(), lifetime_micros + 1) - lifetime_micros};
}

ClockMicros get_concurrency_micros(const Operation& operation) {
  if (operation.is_overtaken()) return 0;
  return kConcurrencyWindow.count() / (operation.is_in_ramp() ? 2 : 1);
}

OrderResult check_order(const Operation& operation, const Version& ballot, const LatestStarts& latest_starts,
                        const LaterWrites& later_writes) {
  const Version start = get_start_version(operation);
  if (start.clock_micros < latest_starts.read_micros) return {OrderCheck::kSuperseded};

  const ClockMicros last_concurrent_micros = start.clock_micros + get_concurrency_micros(operation);
  // The condition may hold only because of that addition, or of another change of its write.
  Version conflict = later_writes.latest_list_addition;
  for (const Version& version : later_writes.overriding_versions) {
    // A ballot does not show when its operations started. One writer's requests may be from one connection.
    const bool has_started_later =
        is_ballot_version(version) ? std::min(version.clock_micros, latest_starts.write_micros) > last_concurrent_micros
                                   : version.clock_micros > last_concurrent_micros || has_same_writer(version, start);
    if (has_started_later) return {OrderCheck::kSuperseded};
    conflict = std::max(conflict, version);
  }
  if (conflict.clock_micros < ballot.clock_micros) return {};
  return {OrderCheck::kBallotTooLow, conflict.clock_micros};
}

}  // namespace tidemark::serial

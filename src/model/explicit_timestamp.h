#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "model/record.h"

// USING TIMESTAMP gives cells versions below that of their mutation (docs/explicit-timestamps.md).
//
// Invariant: no store receives a cell below a tombstone that it may have purged. Purging lags behind the closed
// timestamps by kMaxBackdating. A backfill store takes older cells, and purges nothing until it has been released.
namespace tidemark {

inline constexpr std::chrono::microseconds kMaxBackdating = std::chrono::seconds(10);

// All writes with one explicit timestamp tie. Their values lose to any other write of that microsecond, and their
// tombstones win.
constexpr Version make_explicit_version(ClockMicros timestamp_micros, bool is_tombstone) {
  return {.clock_micros = timestamp_micros, .logical_counter = is_tombstone ? UINT32_MAX : 0, .writer_id = 3};
}

// A write with older cells has a version of at most this long after the start of a strong read that found its table in
// backfill mode.
inline constexpr std::chrono::microseconds kBackfillLease = std::chrono::seconds(10);
// Purging begins this long after the clock reading of a release, which is a lower bound on the cluster time.
inline constexpr std::chrono::seconds kBackfillReleaseDelay{30};

// A release is a row in kImportStore of every shard, with the name of the backfill store as its clustering key.
inline constexpr std::string_view kReleasePartitionKey = "backfill";
// Has the version of the release.
inline constexpr AttributeId kReleaseId = 1;
// Expires when purging begins, which makes the replica add the store's records to its purge index.
inline constexpr AttributeId kReindexingId = 2;

// Returns the stamped mutation that releases `store_name` in the shard to which it is written.
std::string make_release_mutation(const StoreName& store_name, ClockMicros now_micros);

}  // namespace tidemark

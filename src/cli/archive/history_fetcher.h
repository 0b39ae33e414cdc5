// Appends the cluster's history up to one version to the series that lack it.
#pragma once

#include <map>

#include "backup/archive_store.h"
#include "catalog/removal_notice.pb.h"
#include "cli/archive/archive_source.h"
#include "model/store_name.h"

namespace tidemark::cli {

struct FetchedHistory {
  uint64_t segment_count = 0;  // Including the earlier segments.
  std::vector<catalog::RemovalNotice> notices;
  // The lowest clock reading of each store's mutations. Movable parts, whose store is open, count for StoreName{}.
  std::map<StoreName, ClockMicros> first_write_micros;
};

struct FetchResult {
  std::map<uint64_t, FetchedHistory> histories;                       // By keyspace id.
  std::map<uint64_t, catalog::KeyspaceDescriptor> dropped_keyspaces;  // Those without a series, by id.
  uint64_t recovery_sum = 0;
  ClockMicros last_loss_micros = 0;  // Of the latest `repair --accept-loss` of history.
  // Of the latest `recover` that may have lost writes. Read only for the first round of a series.
  ClockMicros last_recovery_micros = 0;
  ClockMicros clock_micros = 0;  // After the last read.
};

// Makes the closed timestamps of all shards pass the present, which is at least `end_micros`.
absl::Status request_closure(ArchiveSource& source, ClockMicros end_micros, size_t thread_count);

// Writes the segments that follow those of each of `all_series`, by keyspace id, but not its head.
// Finds at least the dropped keyspaces whose notices follow `search_start_micros`.
absl::StatusOr<FetchResult> fetch_history(ArchiveSource& source, backup::ArchiveStore& store,
                                          const std::map<uint64_t, backup::Series>& all_series,
                                          ClockMicros search_start_micros, ClockMicros end_micros, size_t thread_count);

}  // namespace tidemark::cli

// Extends an archive in rounds (docs/formats/archive.md). Its methods block.
#pragma once

#include <map>
#include <set>

#include "backup/wall_offsets.h"
#include "cli/archive/base_copier.h"
#include "cli/archive/history_fetcher.h"

namespace tidemark::cli {

struct ArchiverOptions {
  std::string keyspace_name;  // Empty: all.
  size_t thread_count = 16;
  uint32_t base_interval_seconds = 7 * 24 * 3600;
  ClockMicros max_due_micros = UINT64_MAX;  // No base copy is repeated whose interval ends later.
  uint32_t keep_seconds = 0;                // Zero: nothing is pruned.
};

struct ArchiveProgress {
  size_t keyspace_count = 0;
  size_t pending_keyspace_count = 0;  // No time of their current series can be restored yet.
  ClockMicros archived_micros = 0;    // Up to which all others can be.
  backup::WallOffsets wall_offsets;
  bool has_due_base_copy = false;
  std::vector<std::string> gaps;  // That this round has found.
  // The errors that concern one keyspace each, and how many of the pending keyspaces wait because of one.
  std::vector<std::string> failures;
  size_t failed_keyspace_count = 0;
};

// Must not be used after an error; a new one continues from the archive.
class Archiver {
 public:
  // The caller has opened `store` for writing.
  Archiver(ArchiveSource& source, backup::ArchiveStore& store, ArchiverOptions options)
      : source_(source), store_(store), options_(std::move(options)) {}

  // Archives the writes up to its start, and continues the base copies for some seconds.
  absl::StatusOr<ArchiveProgress> run_round();

 private:
  using Schemas = std::map<uint64_t, backup::Schema>;  // Of one keyspace each, by its id.

  struct RunningCopy {
    uint64_t keyspace_id = 0;
    std::unique_ptr<BaseCopier> copier;
    std::set<StoreName> backfilled_stores;  // Those that may have taken cells of any age since its start.
  };

  struct Failure {
    std::string message;
    ClockMicros retry_micros = 0;
    bool is_suspended = false;  // No series of the keyspace is loaded. Otherwise only its base copy has failed.
    ClockMicros search_end_micros = UINT64_MAX;  // The search for dropped keyspaces of a suspended name ends here.
  };

  absl::Status load_archive(ClockMicros now_micros);
  absl::Status load_series(const std::string& keyspace_name, ClockMicros now_micros);
  // Unloads the keyspace if `status` is an error of its own files, and otherwise returns it.
  absl::Status suspend_keyspace(const std::string& keyspace_name, const absl::Status& status, ClockMicros now_micros);
  [[nodiscard]] bool is_suspended(const std::string& keyspace_name) const;
  absl::Status retry_failures(ClockMicros now_micros);
  // Completes `progress` from the state after a round.
  void count_keyspaces(ArchiveProgress& progress) const;
  // Makes the label name the cluster's format, before a head counts anything that was read so far. Returns the offsets.
  absl::StatusOr<backup::WallOffsets> check_cluster_record();
  absl::StatusOr<Schemas> read_schemas();
  absl::Status start_new_series(const Schemas& schemas, ClockMicros now_micros);
  [[nodiscard]] bool should_start_at_creation(const catalog::KeyspaceDescriptor& keyspace,
                                              ClockMicros now_micros) const;
  // Makes this round fetch every write that still has the previous retention.
  absl::Status enforce_changed_retentions(const Schemas& schemas);
  // For the keyspaces that were created and dropped between two rounds.
  absl::StatusOr<std::vector<backup::Series>> start_dropped_series(
      const std::map<uint64_t, catalog::KeyspaceDescriptor>& keyspaces, ClockMicros now_micros);
  absl::Status store_search_end(ClockMicros end_micros);
  absl::StatusOr<backup::Series> create_series(const catalog::KeyspaceDescriptor& keyspace, ClockMicros now_micros);
  absl::Status continue_base_copies(ClockMicros deadline_micros);
  // Returns false if the copy is unfinished, or has ended after the deadline.
  absl::StatusOr<bool> continue_base_copy(uint64_t keyspace_id, ClockMicros deadline_micros);
  // Discards a copy that may lack a tombstone above a backfilled cell of the history.
  absl::Status add_base_copy(const RunningCopy& copy, const backup::BaseCopy& base);
  // Returns whether `series` should begin a base copy.
  [[nodiscard]] bool needs_base_copy(const backup::Series& series) const;
  absl::Status store_series(backup::Series& series, ClockMicros now_micros);
  absl::Status remove_old_series(ClockMicros now_micros);
  [[nodiscard]] ClockMicros get_prune_time(ClockMicros now_micros) const;

  ArchiveSource& source_;
  backup::ArchiveStore& store_;
  const ArchiverOptions options_;
  bool is_loaded_ = false;
  backup::ArchiveLabel label_;
  // Up to this version, the history was searched for the selected keyspaces. Zero before the archive's first round.
  ClockMicros search_end_micros_ = 0;
  ClockMicros last_copy_end_micros_ = 0;
  std::map<uint64_t, backup::Series> open_series_;  // By keyspace id.
  std::vector<backup::Series> ended_series_;
  // By keyspace id: the stores after the closure of fetched_micros, for the series that need a base copy.
  std::map<uint64_t, backup::StoreSelection> listed_stores_;
  std::optional<RunningCopy> running_copy_;
  std::map<std::string, Failure> failures_;  // By keyspace name.
};

}  // namespace tidemark::cli

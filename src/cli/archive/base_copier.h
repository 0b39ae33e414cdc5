// Copies the stored records of a keyspace without a snapshot, in as many steps as that takes. Each record may be of
// another time and replica: whatever has changed since the start is in the history.
#pragma once

#include "backup/store.h"
#include "cli/archive/object_writer.h"
#include "cli/archive/record_scan.h"

namespace tidemark::cli {

class BaseCopier {
 public:
  // The copy starts at series.fetched_micros. `stores` were listed after that time was closed.
  BaseCopier(ArchiveSource& source, backup::ArchiveStore& store, const backup::Series& series,
             const backup::StoreSelection& stores);

  // Returns the copy once it is complete, or nullopt soon after the cluster time `deadline_micros`.
  absl::StatusOr<std::optional<backup::BaseCopy>> continue_copy(ClockMicros deadline_micros, size_t thread_count);

 private:
  absl::Status continue_scan(ShardId shard_id, ClockMicros deadline_micros);

  ArchiveSource& source_;
  backup::BaseCopy base_;
  std::vector<RecordScan> scans_;  // By shard.
  ObjectWriter writer_;
  std::atomic<bool> is_deadline_reached_ = false;
};

// Whether an import has recently written to the keyspace. Its rows bypass the history.
absl::StatusOr<bool> is_being_imported(ArchiveSource& source, uint64_t keyspace_id);

}  // namespace tidemark::cli

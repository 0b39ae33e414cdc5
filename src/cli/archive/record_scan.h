// Reads key ranges of one shard from any replica that has applied every write up to a version.
#pragma once

#include <deque>
#include <vector>

#include "cli/archive/archive_source.h"
#include "storage/rows/record_key.h"

namespace tidemark::cli {

class RecordScan {
 public:
  RecordScan(ShardId shard_id, const std::vector<storage::KeyRange>& ranges, ClockMicros min_closed_micros);

  [[nodiscard]] bool is_finished() const { return ranges_.empty(); }

  // Returns the next chunks. Waits for the closed timestamp.
  absl::StatusOr<backup::ArchiveReadReply> read_chunks(ArchiveSource& source);

  // Only makes the closed timestamp advance, which takes seconds.
  absl::Status request_closure(ArchiveSource& source) const;

 private:
  [[nodiscard]] backup::ArchiveReadRequest make_request() const;

  ShardId shard_id_;
  std::deque<backup::ArchiveReadRequest::Range> ranges_;
  ClockMicros min_closed_micros_;
};

}  // namespace tidemark::cli

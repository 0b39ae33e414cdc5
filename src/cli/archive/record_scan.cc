#include "cli/archive/record_scan.h"

#include "storage/rows/record_pieces.h"

namespace tidemark::cli {
namespace {

constexpr size_t kMaxRangesPerRequest = 1000;
constexpr ClockMicros kPollIntervalMicros = 500'000;

}  // namespace

RecordScan::RecordScan(ShardId shard_id, const std::vector<storage::KeyRange>& ranges, ClockMicros min_closed_micros)
    : shard_id_(shard_id), min_closed_micros_(min_closed_micros) {
  for (const storage::KeyRange& range : ranges) {
    ranges_.emplace_back().set_start_cursor(storage::encode_record_cursor({.key = range.start}));
    ranges_.back().set_end_cursor(storage::encode_record_cursor({.key = range.end}));
  }
}

absl::StatusOr<backup::ArchiveReadReply> RecordScan::read_chunks(ArchiveSource& source) {
  TIDEMARK_ASSIGN_OR_RETURN(backup::ArchiveReadReply reply, source.read_records(make_request()));
  if (reply.finished_range_count() + (reply.next_cursor().empty() ? 0 : 1) > ranges_.size())
    return absl::InternalError("a node has read more ranges than were requested");
  ranges_.erase(ranges_.begin(), ranges_.begin() + reply.finished_range_count());
  if (!reply.next_cursor().empty()) ranges_.front().set_start_cursor(reply.next_cursor());
  if (reply.is_waiting()) source.wait_until(reply.clock_micros() + kPollIntervalMicros);
  return reply;
}

absl::Status RecordScan::request_closure(ArchiveSource& source) const {
  return source.read_records(make_request()).status();
}

backup::ArchiveReadRequest RecordScan::make_request() const {
  backup::ArchiveReadRequest request;
  request.set_shard(to_underlying(shard_id_));
  request.set_min_closed_micros(min_closed_micros_);
  for (size_t index = 0; index < std::min(ranges_.size(), kMaxRangesPerRequest); ++index)
    *request.add_ranges() = ranges_[index];
  return request;
}

}  // namespace tidemark::cli

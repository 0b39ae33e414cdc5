#include "replication/repair/log_scan_server.h"

#include <limits>
#include <memory>

#include "replication/repair/log_filter.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {
namespace {

// A reply's entries are scattered over the log, so it is read in larger pieces. Filtering one piece occupies the loop.
constexpr size_t kReadAheadFactor = 8;
constexpr size_t kMaxReadBytes = size_t{1} << 20;
constexpr int kMaxReadsPerRequest = 128;

// One request's pass over the log.
class LogScan {
 public:
  LogScan(HostContext& context, NodeId requester_id, ShardId shard_id)
      : context_(context), requester_id_(requester_id), shard_id_(shard_id) {}

  static void start_scan(std::unique_ptr<LogScan> scan, const proto::CatchUpRequest& request) {
    scan->reply_.set_request_id(request.request_id());
    const uint32_t chunk_count = std::min(request.chunk_count(), scan->context_.get_max_chunk_count());
    scan->max_reply_bytes_ = scan->context_.options.entry_reply_bytes * chunk_count;
    scan->deadline_ = scan->context_.scheduler.get_time() + kMaxScanDuration;
    LogPosition start = std::numeric_limits<LogPosition>::max();
    for (const proto::EntryRange& range : request.ranges()) {
      start = std::min(start, scan->add_range(range, request).value_or(start));
    }
    if (scan->filter_.is_complete()) {
      scan->reply_.set_is_end(true);
      return scan->send_reply();
    }
    read_log(std::move(scan), request.position() == 0 ? start : request.position());
  }

 private:
  // Returns where the log's entries of `range` start, unless it is not served.
  std::optional<LogPosition> add_range(const proto::EntryRange& range, const proto::CatchUpRequest& request) {
    if (range.shard_id() >= kShardCount || range.stream() >= kReplicaCount) return std::nullopt;
    const ReplicaState* replica = context_.replicas[range.shard_id()];
    if (replica == nullptr ||
        replica->streams.get_archive(range.stream()).get_backlog_run().contains_successor(range.after())) {
      *reply_.add_skipped_ranges() = range;
      return std::nullopt;
    }
    const LogIndex& index = replica->streams.get_archive(range.stream()).get_log_index();
    if (request.position() == 0 && !index.may_contain_successor(range.after())) {
      *reply_.add_missing_ranges() = range;
      return std::nullopt;
    }
    filter_.add_range(static_cast<ShardId>(range.shard_id()), range.stream(), {range.after(), range.through()});
    return index.find_start(range.after());
  }

  static void read_log(std::unique_ptr<LogScan> scan, LogPosition position) {
    HostContext& context = scan->context_;
    const size_t read_bytes = std::min(kReadAheadFactor * scan->max_reply_bytes_, kMaxReadBytes);
    context.log.read_batches(position, read_bytes, [scan = std::move(scan)](absl::StatusOr<LogChunk> chunk) mutable {
      if (scan->add_chunk(chunk)) read_log(std::move(scan), chunk->next_position);
    });
  }

  // Returns true if the scan continues.
  bool add_chunk(const absl::StatusOr<LogChunk>& chunk) {
    const auto add_entry = [this](ShardId shard_id, const CatchUpEntry& entry) {
      body_.clear();
      encode_value(body_, entry);
      encode_value(*reply_.mutable_records(), ShardRecord{RecordType::kEntry, shard_id, body_});
    };
    if (!filter_.visit_entries(chunk, add_entry)) return false;
    reply_.set_next_position(chunk->next_position);
    reply_.set_is_end(chunk->is_end);
    const bool is_reply_due = chunk->is_end || filter_.is_complete() || ++read_count_ == kMaxReadsPerRequest ||
                              reply_.records().size() >= max_reply_bytes_ || context_.scheduler.get_time() >= deadline_;
    if (is_reply_due) send_reply();
    return !is_reply_due;
  }

  void send_reply() {
    context_.send_message(requester_id_, shard_id_, MessageType::kCatchUpReply, reply_, Channel::kBulk);
  }

  HostContext& context_;
  const NodeId requester_id_;
  const ShardId shard_id_;
  LogFilter filter_{context_};
  size_t max_reply_bytes_ = 0;
  MonotonicTime deadline_{};
  int read_count_ = 0;
  std::string body_;
  proto::CatchUpReply reply_;
};

}  // namespace

void serve_log_scan(HostContext& context, NodeId sender_id, ShardId shard_id, const proto::CatchUpRequest& request) {
  LogScan::start_scan(std::make_unique<LogScan>(context, sender_id, shard_id), request);
}

}  // namespace tidemark::replication

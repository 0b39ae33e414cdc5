#include "replication/repair/backlog_client.h"

#include <algorithm>
#include <vector>

namespace tidemark::replication {
namespace {

// A source drops requests beyond 256, from all its peers together.
constexpr size_t kMaxRequestCountPerSource = 48;

// Shortens `range` to at most `max_count` entries, and returns their number.
uint64_t limit_entry_count(SequenceRange& range, std::span<const SequenceRange> jumps, uint64_t max_count) {
  uint64_t skipped_count = 0;
  for (const SequenceRange jump : jumps) {
    const Sequence after = std::max(jump.after, range.after);
    const Sequence through = std::min(jump.through, range.through);
    if (after >= through) continue;
    if (after - range.after - skipped_count >= max_count) break;
    skipped_count += through - after - 1;
  }
  const uint64_t entry_count = std::min(range.through - range.after - skipped_count, max_count);
  range.through = range.after + skipped_count + entry_count;
  return entry_count;
}

}  // namespace

size_t BacklogClient::get_max_request_count() const {
  return std::max<size_t>(context_.options.max_transfer_bytes / 2 / context_.options.entry_reply_bytes, 2);
}

bool BacklogClient::is_window_full(NodeId source_id) {
  const Source& source = sources_[source_id];
  return requests_.size() >= get_max_request_count() || source.request_count >= kMaxRequestCountPerSource ||
         source.requested_bytes >= context_.transfer_windows[source_id].get_limit_bytes(
                                       context_.scheduler.get_time(), context_.options.entry_reply_bytes);
}

SequenceSet BacklogClient::get_requested(ShardId shard_id, RegionIndex stream) const {
  SequenceSet requested;
  for (const auto& [request_id, request] : requests_) {
    if (request.shard_id == shard_id && request.stream == stream)
      requested.add_range(request.range.after, request.range.through);
  }
  return requested;
}

void BacklogClient::send_request(NodeId source_id, ShardId shard_id, RegionIndex stream, SequenceRange range,
                                 std::span<const SequenceRange> jumps) {
  Source& source = sources_[source_id];
  const size_t record_bytes = std::min(source.record_bytes, context_.options.entry_reply_bytes);
  const uint64_t entry_count = limit_entry_count(range, jumps, context_.options.entry_reply_bytes / record_bytes);
  const RequestId request_id = context_.allocate_request_id();
  requests_[request_id] = {
      source_id, shard_id, stream, range, entry_count, entry_count * record_bytes, context_.scheduler.get_time()};
  ++source.request_count;
  source.requested_bytes += entry_count * record_bytes;
  context_.send_message(source_id, shard_id, MessageType::kBacklogRequest,
                        BacklogRequestMessage{request_id, stream, range});
}

void BacklogClient::handle_reply(NodeId sender_id, const BacklogReplyMessage& reply) {
  const auto found = requests_.find(reply.request_id);
  const bool is_awaited = found != requests_.end() && found->second.source_id == sender_id && !found->second.has_reply;
  if (!is_awaited) {
    // On a very slow link, every reply is late.
    context_.transfer_windows[sender_id].record_reply(context_.scheduler.get_time(),
                                                      context_.scheduler.get_time() - kMaxTransferTimeout);
    if (late_reply_count_ >= get_max_request_count() / 2) return;
    ++late_reply_count_;
    return importer_.import_records(sender_id, std::string(reply.records), [this] { --late_reply_count_; });
  }
  Request& request = found->second;
  context_.transfer_windows[sender_id].record_reply(context_.scheduler.get_time(), request.send_time);
  if (reply.records.empty() || reply.through <= request.range.after) {
    // The source has discarded the backlog that it advertised.
    ReplicaState& replica = *context_.replicas[to_underlying(request.shard_id)];
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (replica.peers.get_holder(region).node_id == sender_id) replica.peers.forget_backlog(region, request.stream);
    }
    return finish_request(reply.request_id);
  }
  // No entry has a smaller record. A jump that the source has not named would otherwise distort the average.
  constexpr size_t kMinRecordBytes = 8;
  const uint64_t entry_count = std::min(reply.through - request.range.after, request.entry_count);
  sources_.at(sender_id).record_bytes = std::max(reply.records.size() / entry_count, kMinRecordBytes);
  request.has_reply = true;
  request.range.through = reply.through;
  importer_.import_records(sender_id, std::string(reply.records),
                           [this, request_id = reply.request_id] { finish_request(request_id); });
}

void BacklogClient::check_timeouts() {
  std::vector<RequestId> lost_ids;
  for (const auto& [request_id, request] : requests_) {
    if (!request.has_reply && context_.is_transfer_lost(request.source_id, request.send_time))
      lost_ids.push_back(request_id);
  }
  for (const RequestId request_id : lost_ids) finish_request(request_id);
}

void BacklogClient::finish_request(RequestId request_id) {
  const Request request = requests_.extract(request_id).mapped();
  Source& source = sources_.at(request.source_id);
  --source.request_count;
  source.requested_bytes -= request.expected_bytes;
  on_request_end_();
}

}  // namespace tidemark::replication

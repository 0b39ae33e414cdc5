#pragma once

#include <map>
#include <span>

#include "replication/repair/entry_importer.h"

namespace tidemark::replication {

// Fetches entries from the backlogs that peers advertise. Each request names a range that fills one reply, so even a
// single stream is fetched from both peers and is not limited by the round trip.
class BacklogClient {
 public:
  BacklogClient(HostContext& context, EntryImporter& importer, Task on_request_end)
      : context_(context), importer_(importer), on_request_end_(std::move(on_request_end)) {}

  // Requests the start of `range`. Each of the ascending `jumps` counts as one entry.
  void send_request(NodeId source_id, ShardId shard_id, RegionIndex stream, SequenceRange range,
                    std::span<const SequenceRange> jumps);
  void handle_reply(NodeId sender_id, const BacklogReplyMessage& reply);
  void check_timeouts();

  [[nodiscard]] SequenceSet get_requested(ShardId shard_id, RegionIndex stream) const;
  [[nodiscard]] bool is_window_full(NodeId source_id);
  [[nodiscard]] bool is_idle() const { return requests_.empty(); }

 private:
  struct Source {
    size_t request_count = 0;
    size_t requested_bytes = 0;
    size_t record_bytes = SIZE_MAX;  // The average of the last reply.
  };
  // Exists until the entries of its reply are applied.
  struct Request {
    NodeId source_id{};
    ShardId shard_id{};
    RegionIndex stream = 0;
    SequenceRange range;
    uint64_t entry_count = 0;  // In `range`, as far as the source has named its jumps.
    size_t expected_bytes = 0;
    MonotonicTime send_time;
    bool has_reply = false;
  };

  [[nodiscard]] size_t get_max_request_count() const;
  void finish_request(RequestId request_id);

  HostContext& context_;
  EntryImporter& importer_;
  Task on_request_end_;
  std::map<NodeId, Source> sources_;
  std::map<RequestId, Request> requests_;
  size_t late_reply_count_ = 0;  // Replies that arrived after their timeout and await their import.
};

}  // namespace tidemark::replication

#include "server/admin/compaction.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status_macros.h"
#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

// Keeps a request well within the client's timeout.
constexpr uint64_t kBytesPerRequest = uint64_t{4} << 30;

void flush_loops(const NodeHandles& node) {
  for (size_t index = 0; index < node.loops.size(); ++index) {
    wait_for_callback<bool>(node.loops[index].loop, [&node, index](Callback<bool> on_done) {
      node.data_directory.get_replica_store(index).wait_for_flush(
          FlushUrgency::kImmediate, [on_done = std::move(on_done)]() mutable { on_done(true); });
    });
  }
}

}  // namespace

absl::StatusOr<CompactReply> compact_shards(const NodeHandles& node, const CompactRequest& request) {
  const size_t first_shard = request.first_shard();
  if (first_shard >= kShardCount) {
    return absl::InvalidArgumentError(fmt::format("first_shard={} is not below {}", first_shard, kShardCount));
  }
  if (first_shard == 0) flush_loops(node);
  storage::RowStore& store = node.data_directory.get_row_store();
  CompactReply reply;
  reply.set_previous_disk_bytes(store.get_statistics().disk_bytes);
  const size_t shard_count = std::max<size_t>(1, kShardCount / (1 + reply.previous_disk_bytes() / kBytesPerRequest));
  const size_t last_shard = std::min<size_t>(first_shard + shard_count, kShardCount) - 1;
  TIDEMARK_RETURN_IF_ERROR(store.compact_shards(static_cast<ShardId>(first_shard), static_cast<ShardId>(last_shard)));
  reply.set_next_shard(static_cast<uint32_t>(last_shard + 1));
  reply.set_disk_bytes(store.get_statistics().disk_bytes);
  return reply;
}

}  // namespace tidemark::server

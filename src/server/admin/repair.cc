#include "server/admin/repair.h"

#include <algorithm>

#include "model/history_loss.h"
#include "server/admin/backup.h"
#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

constexpr Duration kAcceptanceLease = std::chrono::seconds(2);

std::string format_store_of_key(std::string_view key) {
  ByteReader reader(key.substr(1));
  return format_store_name(read_store_name(reader));
}

// Returns false if this node's history is damaged, and no shard has committed a loss row.
bool record_history_loss(const NodeHandles& node) {
  const LoopHandles& handles = node.loops.front();
  const storage::DamageReport damage =
      call_on_loop(handles.loop, [&] { return handles.scrubber.get_damage_repairer().get_damage(); });
  bool is_damaged = false;
  for (size_t shard = 0; damage.ranges && shard < kShardCount; ++shard)
    is_damaged |=
        !damage.ranges->intersect_range(storage::get_store_range(static_cast<ShardId>(shard), kHistoryStore)).empty();
  if (!is_damaged) return true;
  const absl::StatusOr<ClockMicros> now_micros = read_cluster_time(node);
  return now_micros.ok() && std::ranges::any_of(kHistoryLossShards, [&](ShardId shard_id) {
           const auto result = wait_for_callback<replication::WriteResult>(handles.loop, [&](auto on_done) {
             handles.router.write_mutation(shard_id, {make_history_loss_mutation(*now_micros), *now_micros},
                                           std::move(on_done));
           });
           return result.outcome == replication::Outcome::kSuccess;
         });
}

}  // namespace

absl::StatusOr<RepairReply> handle_repair_request(const NodeHandles& node, const RepairRequest& request) {
  RepairReply reply;
  reply.set_is_history_loss_unrecorded(request.accepts_loss() && !record_history_loss(node));
  reply.set_damaged_range_count(node.data_directory.get_row_store().get_statistics().damaged_range_count);
  for (const LoopHandles& handles : node.loops) {
    const std::vector<storage::KeyRange> ranges = call_on_loop(handles.loop, [&] {
      cluster::DamageRepairer& repairer = handles.scrubber.get_damage_repairer();
      if (request.accepts_loss()) repairer.accept_loss();
      if (request.renews_acceptance()) repairer.renew_acceptance(kAcceptanceLease);
      return repairer.get_lost_ranges();
    });
    for (const storage::KeyRange& range : ranges) {
      LostRange& lost_range = *reply.add_lost_ranges();
      lost_range.set_shard_id(static_cast<uint8_t>(range.start.front()));
      lost_range.set_first_store(format_store_of_key(range.start));
      lost_range.set_last_store(format_store_of_key(range.end));
    }
  }
  return reply;
}

}  // namespace tidemark::server

#include "server/admin/repair.h"

#include "base/concurrent_steps.h"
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

// Returns whether each shard whose history is damaged on this node has committed its loss row.
bool record_history_losses(const NodeHandles& node) {
  const LoopHandles& handles = node.loops.front();
  return wait_for_callback<absl::Status>(
             handles.loop,
             [&](StatusCallback on_done) {
               const auto write_loss_row = [&, damage = handles.scrubber.get_damage_repairer().get_damage()](
                                               size_t index, StatusCallback on_written) {
                 const auto shard_id = static_cast<ShardId>(index);
                 if (!damage.ranges ||
                     damage.ranges->intersect_range(storage::get_store_range(shard_id, kHistoryStore)).empty())
                   return on_written(absl::OkStatus());
                 const absl::StatusOr<ClockMicros> now_micros = read_cluster_time(node);
                 if (!now_micros.ok()) return on_written(now_micros.status());
                 handles.router.write_mutation(
                     shard_id, {make_history_loss_mutation(*now_micros), *now_micros},
                     [on_written = std::move(on_written)](const replication::WriteResult& result) mutable {
                       on_written(result.outcome == replication::Outcome::kSuccess
                                      ? absl::OkStatus()
                                      : absl::UnavailableError("too few replicas"));
                     });
               };
               run_steps(kShardCount, kShardCount, write_loss_row, std::move(on_done));
             })
      .ok();
}

}  // namespace

absl::StatusOr<RepairReply> handle_repair_request(const NodeHandles& node, const RepairRequest& request) {
  RepairReply reply;
  reply.set_is_history_loss_unrecorded(request.accepts_loss() && !record_history_losses(node));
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

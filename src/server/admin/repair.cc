#include "server/admin/repair.h"

#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

constexpr Duration kAcceptanceLease = std::chrono::seconds(2);

std::string format_store_of_key(std::string_view key) {
  ByteReader reader(key.substr(1));
  return format_store_name(read_store_name(reader));
}

}  // namespace

absl::StatusOr<RepairReply> handle_repair_request(const NodeHandles& node, const RepairRequest& request) {
  RepairReply reply;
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

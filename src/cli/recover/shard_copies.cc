#include "cli/recover/shard_copies.h"

#include "server/admin/json.h"
#include "server/admin/replica_recovery.pb.h"

namespace tidemark::cli {

absl::StatusOr<ShardCopies> fetch_shard_copies(const ClusterSurvey& survey) {
  const std::vector<uint32_t> node_ids = survey.list_running_nodes();
  TIDEMARK_ASSIGN_OR_RETURN(const auto replies, survey.post_to_members(node_ids, "/v1/node/copies", "{}"));
  ShardCopies copies;
  ClockMicros clock_micros = 0;
  for (size_t index = 0; index < node_ids.size(); ++index) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto reports, server::decode_json<server::CopyReports>(replies[index]));
    for (const auto& copy : reports.copies()) {
      if (copy.shard_id() < kShardCount) copies.by_shard[copy.shard_id()].push_back(copy);
    }
    if (reports.has_lost_data()) copies.lost_data_node_ids.push_back(node_ids[index]);
    clock_micros = std::max(clock_micros, reports.clock_micros());
    copies.has_clock |= reports.has_clock();
  }
  // A node that has kept running without a clock may have read entries that no surviving copy knows of.
  for (auto& shard_copies : copies.by_shard) {
    for (auto& copy : shard_copies) copy.set_clock_micros(std::max(copy.clock_micros(), clock_micros));
  }
  return copies;
}

}  // namespace tidemark::cli

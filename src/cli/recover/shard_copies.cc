#include "cli/recover/shard_copies.h"

#include "server/admin/json.h"
#include "server/admin/replica_recovery.pb.h"

namespace tidemark::cli {

absl::StatusOr<ShardCopies> fetch_shard_copies(const ClusterSurvey& survey) {
  const std::vector<uint32_t> node_ids = survey.list_running_nodes();
  TIDEMARK_ASSIGN_OR_RETURN(const auto replies, survey.post_to_members(node_ids, "/v1/node/copies", "{}"));
  ShardCopies copies;
  for (size_t index = 0; index < node_ids.size(); ++index) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto reports, server::decode_json<server::CopyReports>(replies[index]));
    for (const auto& copy : reports.copies()) {
      if (copy.shard_id() < kShardCount) copies.by_shard[copy.shard_id()].push_back(copy);
    }
    if (reports.has_lost_data()) copies.lost_data_node_ids.push_back(node_ids[index]);
  }
  return copies;
}

}  // namespace tidemark::cli

// Shards that have a replica on a running node of an earlier release. It cannot apply a recovery plan, so the only
// remedy is to confirm the disks of the upgraded replicas, which then vote as they would on release 0.3.

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/recover/problem.h"
#include "cli/recover/shard_copies.h"
#include "format/release.h"
#include "replication/replica_phase.h"
#include "server/admin/json.h"
#include "server/admin/replica_recovery.pb.h"

namespace tidemark::cli {
namespace {

using replication::ReplicaPhase;
using replication::proto::CopyReport;

constexpr size_t kQuorumSize = 2;

struct MixedShards {
  std::map<uint32_t, std::set<uint32_t>> confirmable_node_ids;  // By shard id.
  std::set<uint32_t> other_shard_ids;                           // They need a recovery plan.
  std::set<uint32_t> node_ids_to_upgrade;                       // The replicas of other_shard_ids that are too old.

  [[nodiscard]] size_t count_shards() const { return confirmable_node_ids.size() + other_shard_ids.size(); }
  bool operator==(const MixedShards&) const = default;
};

bool is_in_phase(const CopyReport& copy, ReplicaPhase phase) { return copy.phase() == to_underlying(phase); }

bool lacks_only_disk_evidence(const CopyReport& copy) {
  return copy.is_joined() && is_in_phase(copy, ReplicaPhase::kVerifying) && !copy.is_log_damaged() &&
         !copy.is_disk_old();
}

absl::StatusOr<MixedShards> survey_mixed_shards(const ClusterSurvey& survey) {
  std::map<uint32_t, size_t> old_voter_counts;
  for (const auto& [node_id, report] : survey.old_release_reports) {
    for (const server::ReplicaReport& replica : report.replicas()) {
      if (replica.is_voting()) ++old_voter_counts[replica.shard()];
    }
  }
  TIDEMARK_ASSIGN_OR_RETURN(const ShardCopies copies, fetch_shard_copies(survey));
  MixedShards shards;
  for (uint32_t shard_id = 0; shard_id < kShardCount; ++shard_id) {
    std::set<uint32_t> old_node_ids = survey.list_old_release_replicas(static_cast<ShardId>(shard_id));
    if (old_node_ids.empty()) continue;
    size_t voter_count = old_voter_counts[shard_id];
    std::set<uint32_t> waiting_node_ids;
    bool has_conflict = false;
    for (const CopyReport& copy : copies.by_shard[shard_id]) {
      if (is_in_phase(copy, ReplicaPhase::kActive)) ++voter_count;
      if (lacks_only_disk_evidence(copy)) waiting_node_ids.insert(copy.holder().node_id());
      has_conflict |= is_in_phase(copy, ReplicaPhase::kConflicting);
    }
    if (has_conflict || voter_count + waiting_node_ids.size() < kQuorumSize) {
      shards.other_shard_ids.insert(shard_id);
      shards.node_ids_to_upgrade.merge(old_node_ids);
    } else if (voter_count < kQuorumSize) {
      shards.confirmable_node_ids[shard_id] = std::move(waiting_node_ids);
    }
  }
  return shards;
}

absl::Status confirm_disks(const ClusterSurvey& survey, const MixedShards& shards) {
  server::RecoveryPlans request;
  for (const auto& [shard_id, node_ids] : shards.confirmable_node_ids) {
    replication::proto::RecoveryPlan& plan = *request.add_plans();
    plan.set_shard_id(shard_id);
    plan.mutable_confirmed_node_ids()->Add(node_ids.begin(), node_ids.end());
  }
  return survey.post_to_members(survey.list_running_nodes(), "/v1/node/recover-copies", server::encode_json(request))
      .status();
}

absl::Status check_shards_vote(const AdminClient& client) {
  TIDEMARK_ASSIGN_OR_RETURN(const ClusterSurvey survey, survey_cluster(client));
  TIDEMARK_ASSIGN_OR_RETURN(const MixedShards shards, survey_mixed_shards(survey));
  if (shards.count_shards() == 0) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("{} shards have no quorum yet", shards.count_shards()));
}

Problem make_confirmation_problem(const ClusterSurvey& survey, const MixedShards& shards) {
  std::set<uint32_t> node_ids;
  for (const auto& [shard_id, waiting_ids] : shards.confirmable_node_ids) {
    node_ids.insert(waiting_ids.begin(), waiting_ids.end());
  }
  return {.kind = "unconfirmed_disks",
          .summary = fmt::format("{} shards have no quorum, because nodes {} wait for a peer. They will vote without "
                                 "it, and lose no write unless one of their disks is an old copy.",
                                 shards.confirmable_node_ids.size(), fmt::join(node_ids, ", ")),
          .details = {{"node_ids", node_ids}, {"shard_count", shards.confirmable_node_ids.size()}},
          .apply_remedy = [&survey, shards] { return confirm_disks(survey, shards); },
          .check_progress = [&survey] { return check_shards_vote(survey.client); }};
}

}  // namespace

Problem make_upgrade_problem(std::string_view reason, const std::set<uint32_t>& node_ids) {
  return {.kind = "old_release",
          .summary = fmt::format("{}\nRestart nodes {} on release {}, with their data directories and without `upgrade "
                                 "roll`, and run this command again.",
                                 reason, fmt::join(node_ids, ", "), format::kReleaseName),
          .details = {{"node_ids", node_ids}}};
}

absl::StatusOr<std::vector<Problem>> find_blocked_mixed_shards(const ClusterSurvey& survey,
                                                               const RecoveryOptions& /*options*/) {
  std::vector<Problem> problems;
  if (survey.old_release_reports.empty()) return problems;
  TIDEMARK_ASSIGN_OR_RETURN(const MixedShards earlier_shards, survey_mixed_shards(survey));
  if (earlier_shards.count_shards() == 0) return problems;
  std::this_thread::sleep_for(kSettlingDelay);
  TIDEMARK_ASSIGN_OR_RETURN(const ClusterSurvey later_survey, survey_cluster(survey.client));
  TIDEMARK_ASSIGN_OR_RETURN(const MixedShards shards, survey_mixed_shards(later_survey));
  if (shards != earlier_shards) return absl::UnavailableError("replicas are still changing their states");
  if (!shards.confirmable_node_ids.empty()) problems.push_back(make_confirmation_problem(survey, shards));
  if (!shards.other_shard_ids.empty()) {
    problems.push_back(make_upgrade_problem(fmt::format("{} shards have fewer than two usable copies, or copies that "
                                                        "conflict, and a replica on an earlier release.",
                                                        shards.other_shard_ids.size()),
                                            shards.node_ids_to_upgrade));
  }
  return problems;
}

}  // namespace tidemark::cli

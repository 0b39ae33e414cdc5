#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/recover/copy_export.h"
#include "cli/recover/copy_requests.h"
#include "cli/recover/shard_copies.h"
#include "cli/recover/shard_report.h"
#include "format/release.h"
#include "replication/replica_phase.h"
#include "server/admin/json.h"
#include "server/admin/replica_recovery.pb.h"

namespace tidemark::cli {
namespace {

// Two current copies that resynchronize within this time repair their damage without loss.
constexpr Duration kResynchronizationTimeout = std::chrono::seconds(30);

struct ShardSurvey {
  std::vector<BlockedShard> blocked_shards;  // Those whose plans change something.
  std::vector<BlockedShard> frozen_shards;   // Those with a frozen copy, blocked or not.
  std::vector<uint32_t> lost_data_node_ids;
  std::set<std::string> notes;
};

// Without `reads_catalogs`, the plans lack their mutations, and may merge copies that stay frozen with them.
absl::StatusOr<ShardSurvey> survey_shards(const ClusterSurvey& survey, const RecoveryOptions& options,
                                          bool reads_catalogs = false) {
  TIDEMARK_ASSIGN_OR_RETURN(ShardCopies copies, fetch_shard_copies(survey));
  std::map<ShardId, server::SurveyedShard> surveyed_shards;
  for (uint32_t index = 0; index < kShardCount; ++index) {
    server::SurveyedShard& shard = surveyed_shards[static_cast<ShardId>(index)];
    shard = {get_assignment(survey.record, static_cast<ShardId>(index)), copies.by_shard[index]};
    for (const replication::proto::CopyReport& copy : shard.copies) {
      const auto has_copy = [&](const auto& exported) { return is_copy_exported(exported, survey.record, copy); };
      if (absl::c_any_of(options.exports, has_copy)) shard.exported_node_ids.insert(copy.holder().node_id());
    }
  }
  const auto read_catalogs = [&] {
    return reads_catalogs ? fetch_catalogs(survey) : std::map<uint32_t, server::CopyCatalogs>();
  };
  TIDEMARK_ASSIGN_OR_RETURN(server::ClusterPlan cluster_plan, plan_cluster_recovery(surveyed_shards, read_catalogs));
  ShardSurvey shards{.lost_data_node_ids = std::move(copies.lost_data_node_ids),
                     .notes = std::move(cluster_plan.notes)};
  for (replication::proto::RecoveryPlan& plan : cluster_plan.plans) {
    BlockedShard shard{.copies = std::move(copies.by_shard[plan.shard_id()])};
    absl::c_copy_if(plan.absent_node_ids(), std::back_inserter(shard.waiting_node_ids),
                    [&](uint32_t node_id) { return survey.identities.contains(node_id); });
    const bool is_blocked = !plan.has_quorum() || !plan.holders().empty() || !plan.discarded_node_ids().empty();
    shard.plan = std::move(plan);
    if (!shard.plan.frozen_copies().empty()) shards.frozen_shards.push_back(shard);
    if (is_blocked) shards.blocked_shards.push_back(std::move(shard));
  }
  return shards;
}

using TableLosses = std::map<uint64_t, std::string>;  // Descriptions, by table id.

// Returns the losses that every export of `copy` has.
TableLosses list_copy_losses(const ClusterSurvey& survey, const RecoveryOptions& options,
                             const replication::proto::CopyReport& copy) {
  std::optional<TableLosses> common_losses;
  for (const server::ExportedCopies& exported : options.exports) {
    if (!is_copy_exported(exported, survey.record, copy)) continue;
    TableLosses losses;
    for (const server::ExportedCopies::Loss& loss : exported.losses()) {
      if (absl::c_linear_search(loss.shard_ids(), copy.shard_id()) &&
          (!common_losses || common_losses->contains(loss.table_id()))) {
        losses[loss.table_id()] = loss.description();
      }
    }
    common_losses = std::move(losses);
  }
  return common_losses.value_or(TableLosses());
}

// Returns what the exports of the deleted copies cannot restore.
TableLosses list_table_losses(const ClusterSurvey& survey, const RecoveryOptions& options, const ShardSurvey& shards) {
  TableLosses losses;
  for (const BlockedShard& shard : shards.blocked_shards) {
    for (const replication::proto::CopyReport& copy : shard.copies) {
      if (absl::c_linear_search(shard.plan.discarded_node_ids(), copy.holder().node_id()))
        losses.merge(list_copy_losses(survey, options, copy));
    }
  }
  return losses;
}

// An export reads a temporary copy, so its damage may be that of another volume. Returns whether `copy` has exports,
// all of which have damage that the node's own copy lacks.
absl::StatusOr<bool> are_only_exports_damaged(const ClusterSurvey& survey, const RecoveryOptions& options,
                                              const replication::proto::CopyReport& copy) {
  bool has_export = false;
  bool needs_scan = false;
  for (const server::ExportedCopies& exported : options.exports) {
    if (!is_copy_exported(exported, survey.record, copy)) continue;
    has_export = true;
    const auto found = std::ranges::find(exported.copies(), copy.shard_id(), &replication::proto::CopyReport::shard_id);
    if (found->is_log_damaged() && !copy.is_log_damaged()) continue;
    if (copy.has_damaged_ranges() || !absl::c_linear_search(exported.damaged_shard_ids(), copy.shard_id()))
      return false;
    needs_scan = true;
  }
  if (!needs_scan) return has_export;
  server::CopyTasks tasks;
  tasks.add_tasks()->set_shard_id(copy.shard_id());
  TIDEMARK_ASSIGN_OR_RETURN(const std::set<uint32_t> unreadable_ids,
                            scan_node_copies(survey, copy.holder().node_id(), std::move(tasks)));
  return unreadable_ids.empty();
}

// Returns the obstacle to deleting the copies that are more complete than their exports, if there are any.
absl::StatusOr<std::string> find_damaged_exports(const ClusterSurvey& survey, const RecoveryOptions& options,
                                                 const ShardSurvey& shards) {
  std::set<uint32_t> shard_ids;
  for (const BlockedShard& shard : shards.blocked_shards) {
    for (const replication::proto::CopyReport& copy : shard.copies) {
      if (!absl::c_linear_search(shard.plan.discarded_node_ids(), copy.holder().node_id())) continue;
      TIDEMARK_ASSIGN_OR_RETURN(const bool is_export_damaged, are_only_exports_damaged(survey, options, copy));
      if (is_export_damaged) shard_ids.insert(copy.shard_id());
    }
  }
  if (shard_ids.empty()) return "";
  return fmt::format(
      "\nThe export of shards {} has damage that the node's own copy lacks. Export again, to another volume.",
      fmt::join(shard_ids, ", "));
}

// Says what the operator has to do first, if anything.
std::string find_obstacles(const ClusterSurvey& survey, const RecoveryOptions& options, const ShardSurvey& shards) {
  std::set<uint32_t> needed_ids;
  bool has_empty_shard = false;
  bool needs_discard = false;
  for (const auto& [copies, plan, waiting_ids] : shards.blocked_shards) {
    const auto assignment = get_assignment(survey.record, static_cast<ShardId>(plan.shard_id()));
    std::set<uint32_t> absent_ids;
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      const uint32_t node_id = to_underlying(assignment.placement[region]);
      if (!survey.identities.contains(node_id) &&
          !survey.identities.contains(to_underlying(assignment.incoming[region]))) {
        absent_ids.insert(node_id);
      }
    }
    if (absent_ids.size() > 1) needed_ids.merge(absent_ids);
    has_empty_shard |= plan.kept_node_ids().empty();
    needs_discard |= plan.needs_discard();
  }
  std::string obstacles;
  if (!needed_ids.empty()) {
    obstacles += fmt::format(
        "\nA shard needs two running nodes. Start nodes {}, on empty directories if their disks are lost; or start "
        "other nodes in their regions, and add --remove-absent-nodes.",
        fmt::join(needed_ids, ", "));
  }
  if (needs_discard) obstacles += "\nA frozen copy occupies the node of a second replica. Export and discard it first.";
  if (has_empty_shard && !options.accepts_empty_shards)
    obstacles += "\nBring a copy back, or add --accept-empty-shards.";
  std::vector<uint64_t> table_ids;
  for (const auto& [table_id, description] : list_table_losses(survey, options, shards)) {
    if (!options.lost_table_ids.contains(table_id)) table_ids.push_back(table_id);
  }
  if (!table_ids.empty()) {
    obstacles += fmt::format(
        "\nExport again, with --admin and with --schemas-from a backup or another node's export; or add "
        "--accept-table-loss {:016x}.",
        fmt::join(table_ids, ","));
  }
  return obstacles;
}

std::vector<replication::proto::RecoveryPlan> list_plans(const ShardSurvey& shards) {
  std::vector<replication::proto::RecoveryPlan> plans;
  std::ranges::transform(shards.blocked_shards, std::back_inserter(plans), &BlockedShard::plan);
  return plans;
}

// Names the absent nodes whose copies cannot return, because their removal has begun.
std::string describe_leaving_nodes(const ClusterSurvey& survey, const ShardSurvey& shards) {
  std::set<uint32_t> node_ids;
  for (const auto& [copies, plan, waiting_ids] : shards.blocked_shards) {
    for (const uint32_t node_id : plan.absent_node_ids()) {
      const cluster::Member* member = find_member(survey.record, NodeId{node_id});
      if (plan.may_lack_writes() && member != nullptr && member->state() == cluster::Member::LEAVING)
        node_ids.insert(node_id);
    }
  }
  if (node_ids.empty()) return {};
  return fmt::format("\nNodes {} are being removed, so THEIR COPIES CAN ONLY BE EXPORTED.", fmt::join(node_ids, ", "));
}

// Whether `current` loses nothing that the operator has not accepted with `confirmed`.
bool is_confirmed(const BlockedShard& current, const std::vector<BlockedShard>& confirmed) {
  return absl::c_any_of(confirmed, [&](const BlockedShard& shard) {
    return shard.plan.shard_id() == current.plan.shard_id() &&
           absl::c_is_permutation(shard.plan.kept_node_ids(), current.plan.kept_node_ids()) &&
           absl::c_all_of(current.plan.discarded_node_ids(), [&](uint32_t node_id) {
             return absl::c_linear_search(shard.plan.discarded_node_ids(), node_id);
           });
  });
}

absl::Status make_change_error(const BlockedShard& shard) {
  return absl::AbortedError(
      fmt::format("the copies of shard {} have changed meanwhile; run the command again", shard.plan.shard_id()));
}

// A copy may also have changed because the other two applied the plan first, which is harmless.
absl::Status check_plans_were_applied(const ClusterSurvey& survey, const RecoveryOptions& options,
                                      const std::set<uint32_t>& changed_ids) {
  if (changed_ids.empty()) return absl::OkStatus();
  std::this_thread::sleep_for(kSettlingDelay);
  TIDEMARK_ASSIGN_OR_RETURN(const ShardSurvey shards, survey_shards(survey, options));
  for (const BlockedShard& shard : shards.blocked_shards) {
    if (changed_ids.contains(shard.plan.shard_id())) return make_change_error(shard);
  }
  return absl::OkStatus();
}

// Plans again, because earlier remedies have started nodes and clocks.
absl::Status continue_shards(const AdminClient& client, const RecoveryOptions& options, const ShardSurvey& confirmed) {
  TIDEMARK_ASSIGN_OR_RETURN(const ClusterSurvey survey, survey_cluster(client));
  TIDEMARK_ASSIGN_OR_RETURN(const ShardSurvey current, survey_shards(survey, options, /*reads_catalogs=*/true));
  if (!survey.list_old_release_nodes().empty())
    return absl::AbortedError("a node has started on an earlier release meanwhile; run the command again");
  for (const BlockedShard& shard : current.blocked_shards) {
    if (shard.plan.needs_discard() || !is_confirmed(shard, confirmed.blocked_shards)) return make_change_error(shard);
  }
  std::vector<replication::proto::RecoveryPlan> plans = list_plans(current);
  // The next diagnosis reports the damage, and plans those shards again.
  TIDEMARK_ASSIGN_OR_RETURN(std::set<uint32_t> damaged_ids, scan_critical_copies(survey, plans));
  for (const replication::proto::RecoveryPlan& plan : plans) {
    const bool is_damage_confirmed = absl::c_any_of(confirmed.blocked_shards, [&](const BlockedShard& shard) {
      return shard.plan.shard_id() == plan.shard_id() && shard.plan.accepts_damage();
    });
    if (plan.accepts_damage() && !is_damage_confirmed) damaged_ids.insert(plan.shard_id());
  }
  // A damaged copy freezes the other copies of its node too.
  const bool has_damaged_merge = absl::c_any_of(plans, [&](const auto& plan) {
    return damaged_ids.contains(plan.shard_id()) && !plan.merged_node_ids().empty();
  });
  std::erase_if(plans, [&](const auto& plan) {
    return damaged_ids.contains(plan.shard_id()) || (has_damaged_merge && !plan.merged_node_ids().empty());
  });
  TIDEMARK_ASSIGN_OR_RETURN(const std::set<uint32_t> changed_ids, send_plans(survey, plans));
  return check_plans_were_applied(survey, options, changed_ids);
}

// Otherwise the shard has its quorum, or needs another plan.
bool is_being_copied(const BlockedShard& shard, Duration elapsed) {
  const auto displaced_count = absl::c_count_if(shard.copies, [](const replication::proto::CopyReport& copy) {
    return is_displaced(static_cast<replication::ReplicaPhase>(copy.phase()));
  });
  const bool lacks_replicas = displaced_count > 0 && std::ssize(shard.copies) - displaced_count < 2;
  const bool may_repair_damage = shard.plan.kept_node_ids_size() >= 2 && shard.plan.merged_node_ids().empty() &&
                                 elapsed < kResynchronizationTimeout;
  return !shard.plan.has_quorum() && (!shard.plan.accepts_damage() || may_repair_damage) && !lacks_replicas;
}

absl::Status check_shards_continue(const AdminClient& client, const RecoveryOptions& options, Duration elapsed) {
  TIDEMARK_ASSIGN_OR_RETURN(const ClusterSurvey survey, survey_cluster(client));
  TIDEMARK_ASSIGN_OR_RETURN(const ShardSurvey shards, survey_shards(survey, options));
  const auto copied_count = absl::c_count_if(
      shards.blocked_shards, [elapsed](const BlockedShard& shard) { return is_being_copied(shard, elapsed); });
  if (copied_count == 0) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("{} shards are still being copied", copied_count));
}

}  // namespace

absl::StatusOr<std::vector<Problem>> find_blocked_shards(const ClusterSurvey& survey, const RecoveryOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const ShardSurvey earlier_shards, survey_shards(survey, options));
  if (earlier_shards.blocked_shards.empty() && earlier_shards.frozen_shards.empty()) return std::vector<Problem>();
  std::this_thread::sleep_for(kSettlingDelay);
  TIDEMARK_ASSIGN_OR_RETURN(const ShardSurvey later_shards, survey_shards(survey, options));
  if (describe_blocked_shards(later_shards.blocked_shards).summary !=
          describe_blocked_shards(earlier_shards.blocked_shards).summary ||
      later_shards.frozen_shards.size() != earlier_shards.frozen_shards.size()) {
    return absl::UnavailableError("replicas are still changing their states");
  }
  TIDEMARK_ASSIGN_OR_RETURN(const ShardSurvey shards, survey_shards(survey, options, /*reads_catalogs=*/true));
  std::vector<Problem> problems;
  if (!shards.frozen_shards.empty()) problems.push_back(describe_frozen_copies(shards.frozen_shards));
  if (shards.blocked_shards.empty()) return problems;
  Problem& problem = *problems.insert(
      problems.begin(), describe_blocked_shards(shards.blocked_shards, backup::list_wall_offsets(survey.record)));
  if (!shards.lost_data_node_ids.empty()) {
    problem.summary += fmt::format("\nNodes {} also have data in lost/, which is neither used nor deleted.",
                                   fmt::join(shards.lost_data_node_ids, ", "));
  }
  problem.summary += describe_leaving_nodes(survey, shards);
  for (const auto& [table_id, description] : list_table_losses(survey, options, shards))
    problem.summary += fmt::format("\nThe export CANNOT RESTORE all of table id {:016x}: {}.", table_id, description);
  for (const std::string& note : shards.notes) problem.summary += "\n" + note;
  if (survey.record.active_format() < format::kNewestFormat && absl::c_any_of(list_plans(shards), forks_history)) {
    problem.summary +=
        "\nAfterwards NO NODE CAN BE ROLLED BACK; complete the upgrade with `tidemark upgrade finalize`.";
  }
  TIDEMARK_ASSIGN_OR_RETURN(const std::string export_obstacle, find_damaged_exports(survey, options, shards));
  const std::string obstacles = find_obstacles(survey, options, shards) + export_obstacle;
  problem.summary += obstacles;
  if (obstacles.empty()) {
    problem.apply_remedy = [&survey, options, shards] { return continue_shards(survey.client, options, shards); };
  }
  problem.check_progress = [&survey, options, start_time = MonotonicTime()]() mutable {
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (start_time == MonotonicTime()) start_time = now;
    return check_shards_continue(survey.client, options, now - start_time);
  };
  return problems;
}

}  // namespace tidemark::cli

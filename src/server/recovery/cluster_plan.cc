#include "server/recovery/cluster_plan.h"

#include <absl/algorithm/container.h>

#include "base/status_macros.h"
#include "model/history_loss.h"
#include "replication/recovery_planner.h"
#include "server/recovery/catalog_plan.h"
#include "server/recovery/fork_check.h"

namespace tidemark::server {
namespace {

using replication::proto::RecoveryPlan;
using Plans = std::map<uint32_t, RecoveryPlan>;           // By shard id.
using FreezingReasons = std::map<uint32_t, std::string>;  // By node id.

// The catalogs of the copies, divided as the plans divide the copies.
struct DividedCatalogs {
  SurvivingCatalog surviving;
  std::map<uint32_t, std::vector<const CopyCatalog*>> returning_by_node;
  std::map<uint32_t, std::vector<const CopyCatalog*>> returning_by_shard;
};

DividedCatalogs divide_catalogs(const std::map<uint32_t, CopyCatalogs>& catalogs, const Plans& plans) {
  DividedCatalogs divided;
  std::vector<const CopyCatalog*> other_copies;
  for (const auto& [node_id, copies] : catalogs) {
    for (const CopyCatalog& copy : copies.catalogs()) {
      const RecoveryPlan* plan = plans.contains(copy.shard_id()) ? &plans.at(copy.shard_id()) : nullptr;
      if (plan != nullptr && absl::c_linear_search(plan->returning_node_ids(), node_id)) {
        divided.returning_by_node[node_id].push_back(&copy);
        divided.returning_by_shard[copy.shard_id()].push_back(&copy);
      } else if (plan == nullptr ? !copy.is_displaced() : absl::c_linear_search(plan->kept_node_ids(), node_id)) {
        divided.surviving.add_copy(copy);
        continue;
      }
      other_copies.push_back(&copy);
    }
  }
  // A reply has the content of each definition once, with any of its copies.
  for (const CopyCatalog* copy : other_copies) {
    for (const CopyCatalog::Definition& definition : copy->definitions()) {
      const auto found =
          divided.surviving.definitions.find({definition.object_id(), definition.revision(), definition.subject()});
      if (found != divided.surviving.definitions.end() && found->second.empty())
        found->second = definition.serialized_copy();
    }
  }
  return divided;
}

class ClusterPlanner {
 public:
  ClusterPlanner(const std::map<ShardId, SurveyedShard>& shards, CatalogReader read_catalogs)
      : shards_(shards), read_catalogs_(read_catalogs) {}

  // Each round excludes further copies, until the remaining merges are right.
  absl::StatusOr<ClusterPlan> make_plan() {
    while (true) {
      plan_shards();
      if (exclude_exported_copies() || freeze_nodes(list_unmergeable_nodes())) continue;
      const bool needs_catalogs =
          absl::c_any_of(plans_, [](const auto& entry) { return entry.second.fork_count() != 0; });
      if (needs_catalogs && catalogs_.empty()) {
        TIDEMARK_ASSIGN_OR_RETURN(catalogs_, read_catalogs_());
      }
      DividedCatalogs divided = divide_catalogs(catalogs_, plans_);
      infer_continued_revisions(divided.surviving);
      if (!freeze_nodes(list_forked_nodes(divided))) return complete_plans(divided);
    }
  }

 private:
  void plan_shards() {
    plans_.clear();
    for (const auto& [shard_id, shard] : shards_) {
      replication::ExcludedCopies& excluded = excluded_copies_[to_underlying(shard_id)];
      excluded.exported_node_ids = shard.exported_node_ids;
      if (auto plan = plan_recovery(shard_id, shard.assignment, shard.copies, excluded))
        plans_[to_underlying(shard_id)] = *std::move(plan);
    }
  }

  void infer_continued_revisions(SurvivingCatalog& catalog) const {
    for (const auto& [shard_id, shard] : shards_) {
      std::map<uint64_t, replication::proto::Recovery> recoveries;
      for (const replication::proto::CopyReport& copy : shard.copies) {
        for (const auto& recovery : copy.recoveries()) recoveries.emplace(recovery.generation(), recovery);
      }
      catalog.infer_continued_revisions(to_underlying(shard_id), recoveries);
    }
  }

  // Excludes the merged copies for which `find_reason` returns a reason, and returns whether there were any.
  bool exclude_merged_copies(absl::FunctionRef<std::string(uint32_t shard_id, uint32_t node_id)> find_reason) {
    bool has_excluded = false;
    for (const auto& [shard_id, plan] : plans_) {
      for (const uint32_t node_id : plan.merged_node_ids()) {
        std::string reason = find_reason(shard_id, node_id);
        if (reason.empty()) continue;
        excluded_copies_[shard_id].freezing_reasons[node_id] = std::move(reason);
        has_excluded = true;
      }
    }
    return has_excluded;
  }

  bool exclude_exported_copies() {
    return exclude_merged_copies([this](uint32_t shard_id, uint32_t node_id) -> std::string {
      return excluded_copies_[shard_id].exported_node_ids.contains(node_id) ? "it has been exported" : "";
    });
  }

  bool freeze_nodes(FreezingReasons reasons) {
    freezing_reasons_.merge(reasons);
    return exclude_merged_copies([this](uint32_t /*shard_id*/, uint32_t node_id) {
      return freezing_reasons_.contains(node_id) ? freezing_reasons_.at(node_id) : "";
    });
  }

  [[nodiscard]] FreezingReasons list_unmergeable_nodes() const {
    FreezingReasons reasons;
    for (const auto& [shard_id, plan] : plans_) {
      for (const auto& copy : plan.unmergeable_copies()) reasons.emplace(copy.node_id(), copy.reason());
      for (const auto& copy : plan.frozen_copies()) reasons.emplace(copy.node_id(), copy.reason());
    }
    return reasons;
  }

  static FreezingReasons list_forked_nodes(const DividedCatalogs& divided) {
    FreezingReasons reasons;
    const ForkCheck check(divided.surviving);
    for (const auto& [node_id, copies] : divided.returning_by_node) {
      if (std::string change = check.find_lost_change(copies); !change.empty()) reasons[node_id] = std::move(change);
    }
    return reasons;
  }

  // Returns the cluster time, or without a clock on any node, the latest closed timestamp.
  [[nodiscard]] ClockMicros estimate_cluster_time() const {
    ClockMicros clock_micros = 0;
    ClockMicros closed_micros = 0;
    for (const auto& [shard_id, shard] : shards_) {
      for (const replication::proto::CopyReport& copy : shard.copies) {
        clock_micros = std::max(clock_micros, copy.clock_micros());
        closed_micros = std::max(closed_micros, copy.closed_micros());
      }
    }
    return clock_micros != 0 ? clock_micros : closed_micros;
  }

  ClusterPlan complete_plans(DividedCatalogs& divided) {
    ClusterPlan result;
    const ClockMicros now_micros = estimate_cluster_time();
    for (auto& [shard_id, plan] : plans_) {
      if (plan.fork_count() != 0) {
        continue_catalog(divided.surviving, divided.returning_by_shard[shard_id], plan, result.notes);
        if (plan.may_lack_writes() && now_micros != 0)
          plan.add_mutations(make_history_loss_mutation(now_micros, kHistoryRecoveryPartitionKey));
      }
      result.plans.push_back(std::move(plan));
    }
    return result;
  }

  const std::map<ShardId, SurveyedShard>& shards_;
  const CatalogReader read_catalogs_;
  std::map<uint32_t, CopyCatalogs> catalogs_;
  FreezingReasons freezing_reasons_;
  std::map<uint32_t, replication::ExcludedCopies> excluded_copies_;  // By shard id.
  Plans plans_;
};

}  // namespace

absl::StatusOr<ClusterPlan> plan_cluster_recovery(const std::map<ShardId, SurveyedShard>& shards,
                                                  CatalogReader read_catalogs) {
  return ClusterPlanner(shards, read_catalogs).make_plan();
}

}  // namespace tidemark::server

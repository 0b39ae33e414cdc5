#pragma once

#include <set>
#include <vector>

#include "replication/recovery_planner.h"
#include "simulation/cluster.h"

// What `tidemark recover` does, for the simulated nodes that respond.
namespace tidemark::simulation {

std::vector<replication::proto::CopyReport> collect_reports(const Cluster& cluster, ShardId shard_id);

std::optional<replication::proto::RecoveryPlan> plan_recovery(
    const Cluster& cluster, ShardId shard_id, replication::ConflictPolicy policy = replication::ConflictPolicy::kMerge);

// Each node misses the plan with `loss_probability`.
void apply_plan(Cluster& cluster, const replication::proto::RecoveryPlan& plan, double loss_probability = 0);

// Recovers all shards together with their catalog. Returns the conflicts; if there is one, it changes nothing.
std::set<std::string> recover_with_catalog(Cluster& cluster, double loss_probability = 0);

// Deletes the cells that the purge checks of `plan` prove deleted.
absl::Status check_purges(Cluster& cluster, const replication::proto::RecoveryPlan& plan);

}  // namespace tidemark::simulation

#pragma once

#include "simulation/cluster.h"

namespace tidemark::simulation {

// Throws Violation unless the healed cluster converges within 30 s to three replicas of each shard with equal data.
void check_convergence(Cluster& cluster);

// Throws Violation unless the three replicas of each shard store the same data.
void check_digests(Cluster& cluster);

// On a healed, idle cluster: every intent finishes, and each node's lifecycle journal explains all of its data.
void check_lifecycle_journals(Cluster& cluster);

// One seed's run: a random cluster and workload under random faults, then healing. Throws Violation.
void run_replication_scenario(Simulator& simulator);

// As run_replication_scenario, with a SealWorkload.
void run_seal_scenario(Simulator& simulator);

}  // namespace tidemark::simulation

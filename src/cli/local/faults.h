#pragma once

#include <absl/status/status.h>

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "cli/local/local_cluster.h"

// The faults that `tidemark local` injects. Each function returns once the fault is in effect. Node indexes are valid.
namespace tidemark::cli {

absl::Status kill_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes);

// Both fail if a node has exited. A pause ends the limit on the CPU time.
absl::Status pause_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes);
absl::Status resume_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes);

// Stops the nodes that still run, with SIGTERM, and starts all of them. `binary` also applies to later restarts.
absl::Status restart_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes,
                           const std::optional<std::string>& binary, const LaunchOptions& options);

// Cuts the links between `node_indexes` and `peer_indexes`, which default to all other nodes. Earlier cuts remain.
absl::Status partition_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes,
                             std::vector<size_t> peer_indexes, LinkDirection direction);

// Cuts each node off from those of `peer_indexes`, by default all nodes, that are in other regions.
absl::Status cut_wan_links(const LocalCluster& cluster, const std::vector<size_t>& node_indexes,
                           const std::vector<size_t>& peer_indexes, LinkDirection direction);

struct Degradation {
  std::optional<double> disk_iops;
  std::optional<int> cpu_percent;
  std::optional<LinkFault> link_fault;  // Its node_index is ignored.
};

// Each part that is set replaces the earlier one of its kind. The limit on the CPU time ends with the node's process.
absl::Status degrade_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes,
                           const Degradation& degradation);

// Ends all partitions and degradations.
absl::Status heal_cluster(const LocalCluster& cluster);

// Ends every connection between nodes with a TCP reset and discards the bytes in flight.
absl::Status reset_links(const LocalCluster& cluster);

}  // namespace tidemark::cli

#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/local/local_cluster.h"

namespace tidemark::cli {

// The options of `tidemark local start`. An absent one keeps its stored value, or has its default in a new cluster.
struct StartOptions {
  std::optional<size_t> node_count;
  std::optional<size_t> rack_count;
  std::optional<int> cql_port;
  std::optional<std::string> wan_profile;
  std::optional<double> bandwidth_mbit;
  std::vector<size_t> slow_nodes;  // Goes with bandwidth_mbit.
  std::optional<std::string> binary;
  std::optional<size_t> loop_count;
  std::optional<size_t> memory_mib;
  std::vector<std::string> config_assignments;  // KEY=VALUE in TOML syntax.
  bool has_authentication = false;
  bool is_direct = false;
};

// Creates or reopens the cluster in `directory`, ends any partition, and returns when every node serves. After a
// failure, a cluster that was not running is stopped again.
absl::StatusOr<LocalCluster> start_cluster(const std::filesystem::path& directory, const StartOptions& options,
                                           const LaunchOptions& launch_options);

// Starts `node_count` more nodes, in the next regions in turn, and returns when they have registered as spares.
// `region_names` is empty, or has the three names after `tidemark region rename`.
absl::StatusOr<LocalCluster> start_spare_nodes(const std::filesystem::path& directory, size_t node_count,
                                               const std::vector<std::string>& region_names,
                                               const LaunchOptions& launch_options);

}  // namespace tidemark::cli

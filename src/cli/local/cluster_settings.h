#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cli/wan/topology.h"

namespace tidemark::cli {

inline constexpr const char* kLocalAdminUser = "admin";
inline constexpr const char* kAdminTokenKey = "admin.token";
inline constexpr const char* kInitialFormatKey = "cluster.initial_format";

// All that `tidemark local` remembers about a cluster, stored as cluster.json in its directory.
struct ClusterSettings {
  WanTopology topology;
  size_t founder_count = 0;    // Later nodes join through seeds.
  size_t rack_count = 0;       // Of each region, whose nodes are assigned to them in turn.
  bool is_direct = false;      // Nodes connect to each other without the WAN emulator.
  bool needs_init = false;     // From the creation of the directory until the cluster has been founded.
  std::string admin_password;  // Empty if authentication is off.
  // Dotted TOML keys and their TOML values, added to every node's configuration.
  std::map<std::string, std::string> config_values;
  // The current names. The founders' [cluster] table keeps kRegionNames.
  std::vector<std::string> region_names{kRegionNames.begin(), kRegionNames.end()};
  std::vector<std::string> binaries;  // One per node; empty means the binary that runs the command.

  // Of the port that other nodes dial.
  [[nodiscard]] int get_advertised_peer_port_offset() const { return is_direct ? kPeerPortOffset : kProxyPortOffset; }
};

// Returns NotFound if `directory` holds no cluster.
absl::StatusOr<ClusterSettings> load_settings(const std::filesystem::path& directory);
absl::Status save_settings(const std::filesystem::path& directory, const ClusterSettings& settings);

// Returns the contents of a node's configuration file.
std::string format_node_config(const ClusterSettings& settings, size_t node_index);

}  // namespace tidemark::cli

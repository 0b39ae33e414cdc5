#include "cli/local/start_cluster.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/status_macros.h"
#include "format/release.h"

namespace tidemark::cli {
namespace {

constexpr int kDefaultCqlPort = 9042;
constexpr size_t kMaxDefaultLoopCount = 4;
constexpr size_t kMinDefaultMemoryMib = 128;
constexpr size_t kMaxDefaultMemoryMib = 2048;

std::string generate_password() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

// By default the nodes share the machine's cores and half of its memory.
ClusterSettings create_settings(const StartOptions& options) {
  const size_t node_count = options.node_count.value_or(kReplicaCount);
  const size_t loop_count =
      std::clamp<size_t>(std::thread::hardware_concurrency() / node_count, 1, kMaxDefaultLoopCount);
  const size_t machine_memory_mib = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE) >> 20;
  const size_t memory_mib = std::clamp(machine_memory_mib / 2 / node_count, kMinDefaultMemoryMib, kMaxDefaultMemoryMib);
  ClusterSettings settings{
      .topology = {.node_count = node_count, .cql_port = options.cql_port.value_or(kDefaultCqlPort)},
      .founder_count = node_count,
      .is_direct = options.is_direct,
      .needs_init = true,
      .admin_password = options.has_authentication ? generate_password() : "",
      .config_values = {{"loop_count", std::to_string(loop_count)}, {"memory_limit_mib", std::to_string(memory_mib)}},
      .binaries = std::vector<std::string>(node_count),
  };
  // Another binary may be an older release.
  if (!options.binary) settings.config_values[kInitialFormatKey] = std::to_string(format::kNewestFormat);
  return settings;
}

absl::Status check_fixed_options(const ClusterSettings& settings, const StartOptions& options) {
  const auto refuse_change = [](const std::string& original_option) {
    return absl::InvalidArgumentError(
        fmt::format("the cluster was created {}, which cannot change; use another --dir", original_option));
  };
  const WanTopology& topology = settings.topology;
  if (options.node_count && options.node_count != topology.node_count && options.node_count != settings.founder_count) {
    return refuse_change(fmt::format("with --nodes {}", settings.founder_count));
  }
  if (options.cql_port && options.cql_port != topology.cql_port) {
    return refuse_change(fmt::format("with --cql-port {}", topology.cql_port));
  }
  if (options.has_authentication && settings.admin_password.empty()) return refuse_change("without --auth");
  if (options.is_direct && !settings.is_direct) return refuse_change("without --direct");
  return absl::OkStatus();
}

absl::Status apply_options(const StartOptions& options, ClusterSettings& settings) {
  TIDEMARK_RETURN_IF_ERROR(check_fixed_options(settings, options));
  WanTopology& topology = settings.topology;
  topology.profile = options.wan_profile.value_or(topology.profile);
  topology.bandwidth_mbit = options.bandwidth_mbit.value_or(topology.bandwidth_mbit);
  if (options.bandwidth_mbit) topology.slow_nodes = options.slow_nodes;
  for (const size_t index : topology.slow_nodes) {
    if (index >= topology.node_count) {
      return absl::InvalidArgumentError(
          fmt::format("--slow-nodes {}: the cluster has nodes 0 to {}", index, topology.node_count - 1));
    }
  }
  topology.cuts.clear();
  topology.link_faults.clear();
  if (settings.is_direct && (topology.profile != "none" || topology.bandwidth_mbit > 0)) {
    return absl::InvalidArgumentError("--wan and --bandwidth need the WAN emulator, which --direct omits");
  }
  settings.rack_count = options.rack_count.value_or(settings.rack_count);
  if (options.binary) absl::c_fill(settings.binaries, std::filesystem::absolute(*options.binary));
  if (options.loop_count) settings.config_values["loop_count"] = std::to_string(*options.loop_count);
  if (options.memory_mib) settings.config_values["memory_limit_mib"] = std::to_string(*options.memory_mib);
  for (const std::string& assignment : options.config_assignments) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(assignment, absl::MaxSplits('=', 1));
    const std::string key(absl::StripAsciiWhitespace(parts.first));
    if (parts.second.empty()) {
      settings.config_values.erase(key);
    } else {
      settings.config_values[key] = parts.second;
    }
  }
  // The admin endpoint reads and writes all data, so it needs the same protection as CQL.
  if (!settings.admin_password.empty()) {
    settings.config_values.try_emplace(kAdminTokenKey, fmt::format("{:?}", settings.admin_password));
  }
  return absl::OkStatus();
}

absl::Status launch_cluster(LocalCluster& cluster, bool has_new_config, LaunchOptions launch_options) {
  launch_options.skips_removed_nodes = true;
  launch_options.confirms_time = true;
  if (has_new_config) {
    for (const size_t index : cluster.list_nodes()) TIDEMARK_RETURN_IF_ERROR(cluster.write_node_config(index));
  }
  TIDEMARK_RETURN_IF_ERROR(cluster.remove_resource_limits(cluster.list_nodes()));
  TIDEMARK_RETURN_IF_ERROR(cluster.apply_settings());
  launch_options.founds_cluster = cluster.get_settings().needs_init;
  TIDEMARK_RETURN_IF_ERROR(cluster.launch_nodes(cluster.list_nodes(), launch_options));
  if (!std::exchange(cluster.get_settings().needs_init, false)) return absl::OkStatus();
  return save_settings(cluster.get_directory(), cluster.get_settings());
}

}  // namespace

absl::StatusOr<LocalCluster> start_cluster(const std::filesystem::path& directory, const StartOptions& options,
                                           const LaunchOptions& launch_options) {
  std::filesystem::create_directories(directory);
  TIDEMARK_ASSIGN_OR_RETURN(const net::FileDescriptor lock, lock_cluster_directory(directory));
  const absl::StatusOr<ClusterSettings> stored_settings = load_settings(directory);
  const bool is_new = absl::IsNotFound(stored_settings.status());
  if (!is_new) TIDEMARK_RETURN_IF_ERROR(stored_settings.status());

  LocalCluster cluster(directory, is_new ? create_settings(options) : *stored_settings);
  TIDEMARK_RETURN_IF_ERROR(apply_options(options, cluster.get_settings()));
  const bool was_stopped =
      absl::c_all_of(cluster.list_nodes(), [&](size_t index) { return cluster.find_node_process(index).has_exited(); });
  if (is_new) {
    // Checked before anything is stored, so that the command can be repeated with another --cql-port.
    for (const size_t index : cluster.list_nodes()) TIDEMARK_RETURN_IF_ERROR(cluster.check_ports_are_free(index));
  }
  const bool has_new_config = is_new || stored_settings->config_values != cluster.get_settings().config_values ||
                              stored_settings->rack_count != cluster.get_settings().rack_count;
  absl::Status status = launch_cluster(cluster, has_new_config, launch_options);
  if (status.ok()) return cluster;
  if (was_stopped) status.Update(cluster.stop_cluster());
  return status;
}

absl::StatusOr<LocalCluster> start_spare_nodes(const std::filesystem::path& directory, size_t node_count,
                                               const std::vector<std::string>& region_names,
                                               const LaunchOptions& launch_options) {
  TIDEMARK_ASSIGN_OR_RETURN(const net::FileDescriptor lock, lock_cluster_directory(directory));
  TIDEMARK_ASSIGN_OR_RETURN(const ClusterSettings stored_settings, load_settings(directory));
  LocalCluster cluster(directory, stored_settings);
  ClusterSettings& settings = cluster.get_settings();
  if (!region_names.empty()) settings.region_names = region_names;
  std::vector<size_t> node_indexes(node_count);
  absl::c_iota(node_indexes, settings.topology.node_count);
  settings.topology.node_count += node_count;
  if (settings.topology.node_count > kMaxLocalNodeCount) {
    return absl::InvalidArgumentError(fmt::format("a local cluster has at most {} nodes", kMaxLocalNodeCount));
  }
  settings.binaries.resize(settings.topology.node_count, stored_settings.binaries.back());
  TIDEMARK_RETURN_IF_ERROR(cluster.apply_settings());
  TIDEMARK_RETURN_IF_ERROR(cluster.launch_nodes(node_indexes, launch_options));
  return cluster;
}

}  // namespace tidemark::cli

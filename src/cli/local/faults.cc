#include "cli/local/faults.h"

#include <absl/algorithm/container.h>
#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <csignal>

#include "base/status_macros.h"
#include "cli/local/slow_disk.h"
#include "cli/local/wait_until.h"

namespace tidemark::cli {
namespace {

constexpr Duration kSignalTimeout = std::chrono::seconds(60);

// Signals all nodes before waiting for any, so that they fail at nearly the same instant.
absl::Status signal_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes, int signal_number,
                          ProcessState expected_state) {
  for (const size_t index : node_indexes) cluster.find_node_process(index).send_signal(signal_number);
  for (const size_t index : node_indexes) {
    const BackgroundProcess process = cluster.find_node_process(index);
    wait_until(kSignalTimeout, [&] { return process.get_state() == expected_state || process.has_exited(); });
    if (process.get_state() == expected_state) continue;
    return absl::FailedPreconditionError(
        fmt::format("node {} {}", index, process.has_exited() ? "is not running" : "did not react to the signal"));
  }
  return absl::OkStatus();
}

// Applies `change` to the stored settings, which another command may have changed since `cluster` was loaded.
absl::StatusOr<LocalCluster> update_cluster(const LocalCluster& cluster,
                                            absl::FunctionRef<void(ClusterSettings&)> change) {
  TIDEMARK_ASSIGN_OR_RETURN(const net::FileDescriptor lock, lock_cluster_directory(cluster.get_directory()));
  TIDEMARK_ASSIGN_OR_RETURN(ClusterSettings settings, load_settings(cluster.get_directory()));
  change(settings);
  LocalCluster updated_cluster(cluster.get_directory(), std::move(settings));
  TIDEMARK_RETURN_IF_ERROR(updated_cluster.apply_settings());
  return updated_cluster;
}

absl::Status update_topology(const LocalCluster& cluster, absl::FunctionRef<void(WanTopology&)> change) {
  if (cluster.get_settings().is_direct) {
    return absl::FailedPreconditionError("the cluster was created with --direct, so it has no WAN emulator");
  }
  return update_cluster(cluster, [&](ClusterSettings& settings) { change(settings.topology); }).status();
}

void add_cuts(const std::vector<size_t>& node_indexes, const std::vector<size_t>& peer_indexes, LinkDirection direction,
              WanTopology& topology) {
  if (direction != LinkDirection::kIncoming) topology.cuts.push_back({node_indexes, peer_indexes});
  if (direction != LinkDirection::kOutgoing) topology.cuts.push_back({peer_indexes, node_indexes});
}

absl::Status check_degradation(const LocalCluster& cluster, size_t node_index, const Degradation& degradation) {
  const BackgroundProcess process = cluster.find_node_process(node_index);
  const bool is_paused =
      process.get_state() == ProcessState::kPaused && cluster.find_throttle_process(node_index).has_exited();
  if (degradation.cpu_percent && (process.has_exited() || is_paused)) {
    return absl::FailedPreconditionError(fmt::format("node {} is not running", node_index));
  }
  if (degradation.disk_iops && !process.has_exited() && !has_slow_disk_library(process.get_pid())) {
    return absl::FailedPreconditionError(fmt::format(
        "node {} has not loaded slow_disk.so; restart it, in a directory that is not mounted noexec", node_index));
  }
  return absl::OkStatus();
}

absl::Status start_throttle(const LocalCluster& cluster, size_t node_index, int cpu_percent) {
  BackgroundProcess throttle = cluster.find_throttle_process(node_index);
  TIDEMARK_RETURN_IF_ERROR(stop_processes({throttle}));
  std::filesystem::create_directory(throttle.get_log_path().parent_path());
  return throttle.start_process({get_own_binary(), "local", "throttle", "--cpu-percent", std::to_string(cpu_percent),
                                 "--pid", std::to_string(cluster.find_node_process(node_index).get_pid())},
                                {});
}

}  // namespace

absl::Status kill_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes) {
  return signal_nodes(cluster, node_indexes, SIGKILL, ProcessState::kExited);
}

absl::Status pause_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes) {
  for (const size_t index : node_indexes)
    TIDEMARK_RETURN_IF_ERROR(stop_processes({cluster.find_throttle_process(index)}));
  return signal_nodes(cluster, node_indexes, SIGSTOP, ProcessState::kPaused);
}

absl::Status resume_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes) {
  return signal_nodes(cluster, node_indexes, SIGCONT, ProcessState::kRunning);
}

absl::Status restart_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes,
                           const std::optional<std::string>& binary, const LaunchOptions& options) {
  const auto set_binaries = [&](ClusterSettings& settings) {
    if (!binary) return;
    for (const size_t index : node_indexes) settings.binaries[index] = std::filesystem::absolute(*binary);
  };
  std::vector<BackgroundProcess> processes;
  for (const size_t index : node_indexes) processes.push_back(cluster.find_node_process(index));
  TIDEMARK_RETURN_IF_ERROR(stop_processes(processes));

  // The binary is stored only after it has started, so that a plain restart recovers from a refusal.
  TIDEMARK_ASSIGN_OR_RETURN(LocalCluster updated_cluster, update_cluster(cluster, [](ClusterSettings&) {}));
  set_binaries(updated_cluster.get_settings());
  TIDEMARK_RETURN_IF_ERROR(updated_cluster.launch_nodes(node_indexes, options));
  return binary ? update_cluster(cluster, set_binaries).status() : absl::OkStatus();
}

absl::Status partition_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes,
                             std::vector<size_t> peer_indexes, LinkDirection direction) {
  if (peer_indexes.empty()) peer_indexes = cluster.list_nodes();
  std::erase_if(peer_indexes, [&](size_t index) { return absl::c_linear_search(node_indexes, index); });
  return update_topology(cluster,
                         [&](WanTopology& topology) { add_cuts(node_indexes, peer_indexes, direction, topology); });
}

absl::Status cut_wan_links(const LocalCluster& cluster, const std::vector<size_t>& node_indexes,
                           const std::vector<size_t>& peer_indexes, LinkDirection direction) {
  return update_topology(cluster, [&](WanTopology& topology) {
    for (const size_t index : node_indexes) {
      std::vector<size_t> remote_indexes = peer_indexes.empty() ? cluster.list_nodes() : peer_indexes;
      std::erase_if(remote_indexes, [&](size_t other) { return other % kReplicaCount == index % kReplicaCount; });
      add_cuts({index}, remote_indexes, direction, topology);
    }
  });
}

absl::Status degrade_nodes(const LocalCluster& cluster, const std::vector<size_t>& node_indexes,
                           const Degradation& degradation) {
  for (const size_t index : node_indexes) TIDEMARK_RETURN_IF_ERROR(check_degradation(cluster, index, degradation));
  if (degradation.link_fault) {
    TIDEMARK_RETURN_IF_ERROR(update_topology(cluster, [&](WanTopology& topology) {
      for (const size_t index : node_indexes) {
        std::erase_if(topology.link_faults, [&](const LinkFault& fault) { return fault.node_index == index; });
        topology.link_faults.emplace_back(*degradation.link_fault).node_index = index;
      }
    }));
  }
  for (const size_t index : node_indexes) {
    if (degradation.disk_iops)
      TIDEMARK_RETURN_IF_ERROR(limit_disk_rate(cluster.get_node_directory(index), *degradation.disk_iops));
    if (degradation.cpu_percent) TIDEMARK_RETURN_IF_ERROR(start_throttle(cluster, index, *degradation.cpu_percent));
  }
  return absl::OkStatus();
}

absl::Status heal_cluster(const LocalCluster& cluster) {
  TIDEMARK_RETURN_IF_ERROR(cluster.remove_resource_limits(cluster.list_nodes()));
  if (cluster.get_settings().is_direct) return absl::OkStatus();
  return update_topology(cluster, [](WanTopology& topology) {
    topology.cuts.clear();
    topology.link_faults.clear();
  });
}

absl::Status reset_links(const LocalCluster& cluster) {
  return update_topology(cluster, [](WanTopology& topology) { ++topology.reset_count; });
}

}  // namespace tidemark::cli

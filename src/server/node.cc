#include "server/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "base/status_macros.h"
#include "format/release.h"
#include "server/logging.h"
#include "server/node_runtime.h"
#include "server/startup/lineage.h"
#include "server/timeouts.h"

namespace tidemark::server {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr Duration kReadinessPollInterval = 20ms;
constexpr Duration kLineagePollInterval = 200ms;
constexpr Duration kRebuildPollInterval = 1s;
constexpr Duration kDrainPollInterval = 10ms;
// Lets running conflict searches finish. A coordinator of release 0.5 waits 10 s for a call that a stop leaves
// unanswered.
constexpr Duration kCallGracePeriod = 250ms;
constexpr Duration kNoTimeout = std::chrono::hours(24 * 365 * 100);

template <typename Predicate>
bool check_all_replicas(NodeRuntime& node, Predicate predicate) {
  return node.check_all_loops([&](LoopServices& services) {
    const std::vector<replication::ReplicaStatus> statuses = services.shard_host->get_replica_statuses();
    return std::all_of(statuses.begin(), statuses.end(), predicate);
  });
}

bool are_replicas_active(NodeRuntime& node) {
  return check_all_replicas(node,
                            [](const auto& status) { return status.phase == replication::ReplicaPhase::kActive; });
}

// Otherwise, what the node has set aside may be the last copy of some write.
bool is_rebuilt_from_two_copies(const replication::ReplicaStatus& status) {
  return status.phase == replication::ReplicaPhase::kActive && !status.is_founder && !status.was_recovered;
}

// Takes a node through start-up, service and shutdown, on the main thread.
class NodeSupervisor {
 public:
  NodeSupervisor(const Config& config, NodeRuntime& node, StopSignal& stop_signal)
      : config_(config), node_(node), stop_signal_(stop_signal) {}

  // Returns OK after a signal or the removal of the node and the drain, or else the node's failure.
  absl::Status supervise_node() {
    serve_clients();
    if (!stop_reason_->ok()) return *stop_reason_;
    spdlog::info("draining");
    stop_reason_.reset();  // A second signal ends the drain.
    drain_node();
    return stop_reason_.value_or(absl::OkStatus());
  }

 private:
  // Returns once `predicate` holds, `timeout` has passed or stop_reason_ is set.
  void wait_until(const std::function<bool()>& predicate, Duration timeout, Duration poll_interval) {
    const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
    while (!stop_reason_ && !predicate() && std::chrono::steady_clock::now() < deadline) {
      stop_reason_ = stop_signal_.wait_for_stop(poll_interval);
    }
  }

  void wait_for_lineage() {
    absl::Status status;
    const auto is_decided = [&] {
      const absl::Status previous = std::exchange(status, check_lineage(node_.get_handles()));
      if (!absl::IsUnavailable(status)) return true;
      if (status != previous) spdlog::warn("waiting to connect to peers: reason={:?}", std::string(status.message()));
      return false;
    };
    wait_until(is_decided, kNoTimeout, kLineagePollInterval);
    if (!stop_reason_ && !status.ok()) stop_reason_ = status;
  }

  void replay_and_connect() {
    if (node_.can_connect_peers()) node_.connect_peers();
    node_.start_replay();
    wait_until([&] { return node_.is_log_replayed(); }, kNoTimeout, kReadinessPollInterval);
    if (node_.can_connect_peers()) return;
    wait_for_lineage();
    if (!stop_reason_) node_.connect_peers();
  }

  // Returns once stop_reason_ is set.
  void serve_clients() {
    replay_and_connect();
    wait_until([&] { return node_.is_clock_ready() && are_replicas_active(node_); }, kReadinessTimeout,
               kReadinessPollInterval);
    // Before a new cluster's first epoch, one timestamp can have different versions on two nodes.
    wait_until([&] { return node_.get_handles().clock.read_reference().schedule.is_agreed; }, kNoTimeout,
               kReadinessPollInterval);
    if (stop_reason_) return;
    if (absl::Status status = node_.start_accepting_clients(); !status.ok()) {
      stop_reason_ = std::move(status);
      return;
    }
    spdlog::info("accepting clients: cql_address={}", cluster::format_address(config_.cql_address));
    wait_until([&] { return are_replicas_active(node_) || node_.has_departed(); }, kNoTimeout, kRebuildPollInterval);
    if (!stop_reason_ && !node_.has_departed() && check_all_replicas(node_, is_rebuilt_from_two_copies)) {
      node_.get_data_directory().remove_lost_data();
    }
    wait_until([&] { return node_.has_departed(); }, kNoTimeout, kRebuildPollInterval);
    if (stop_reason_) return;
    spdlog::info("the node has been removed from the cluster");
    stop_reason_ = absl::OkStatus();
  }

  void drain_node() {
    node_.stop_accepting_clients();
    node_.run_on_all_loops([](LoopServices& services) { services.clients.start_draining(); });
    wait_until(
        [&] {
          return node_.check_all_loops([](LoopServices& loop) { return loop.clients.get_connection_count() == 0; });
        },
        kDrainStepTimeout, kDrainPollInterval);
    node_.run_on_all_loops([](LoopServices& services) { services.shard_host->set_draining(true); });
    wait_until([] { return false; }, kCallGracePeriod, kDrainPollInterval);
    wait_until(
        [&] { return check_all_replicas(node_, [](const auto& status) { return status.pending_entry_count == 0; }); },
        kDrainStepTimeout, kDrainPollInterval);
    wait_until(
        [&] { return node_.check_all_loops([](LoopServices& loop) { return !loop.shard_host->holds_read_lease(); }); },
        kDrainStepTimeout, kDrainPollInterval);
  }

  const Config& config_;
  NodeRuntime& node_;
  StopSignal& stop_signal_;
  std::optional<absl::Status> stop_reason_;
};

// Returns only on failure.
absl::Status restart_with_empty_disk(NodeRuntime& node, const std::string& reason) {
  spdlog::error("the disk is old or corrupt, so the node restarts empty and rebuilds its replicas: reason={:?}",
                reason);
  TIDEMARK_RETURN_IF_ERROR(node.get_data_directory().mark_lost(reason));
  return restart_process();
}

}  // namespace

absl::Status run_node(const Config& config) {
  StopSignal stop_signal;
  configure_logging(config.node_id);
  absl::StatusOr<std::unique_ptr<NodeRuntime>> opened = NodeRuntime::open_runtime(config, stop_signal);
  if (absl::IsCancelled(opened.status())) return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(const std::unique_ptr<NodeRuntime> node, std::move(opened));
  spdlog::info("started: release={} loop_count={} tls={}", format::kReleaseName, config.loop_count,
               config.tls.is_enabled());
  absl::Status status = NodeSupervisor(config, *node, stop_signal).supervise_node();
  if (absl::IsDataLoss(status)) status = restart_with_empty_disk(*node, std::string(status.message()));
  if (absl::IsAborted(status)) status = restart_process();
  if (status.ok()) {
    node->get_data_directory().prepare_exit();
    node->deposit_shutdown_token();
    spdlog::info("stopped");
  } else {
    write_standard_error(fmt::format("error: {}\n", std::string(status.message())));
  }
  std::_Exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace tidemark::server

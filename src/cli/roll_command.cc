#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <limits>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <system_error>

#include "base/status_macros.h"
#include "cli/command.h"
#include "cli/progress_wait.h"
#include "cli/roll/batch_planner.h"
#include "cli/roll/node_restart.h"
#include "cli/roll/traffic_monitor.h"
#include "format/release.h"
#include "server/admin/cluster_status.h"
#include "server/admin/json.h"

namespace tidemark::cli {
namespace {

using server::NodeStatus;

constexpr Duration kProbeTimeout = std::chrono::seconds(15);

struct Options {
  AdminOptions admin;
  std::string command;
  std::string release{format::kReleaseName};
  uint32_t max_region_percent = 34;
  bool is_by_rack = false;
  uint32_t observation_seconds = 10;
  uint32_t timeout_seconds = 600;
  RegressionLimits limits;
};

// A release runs only beside its predecessor, in that release's newest format. A roll to a release that some node runs
// already adds no combination.
absl::Status check_release_combination(const server::ClusterStatus& status, const std::string& release) {
  if (status.active_format() < format::kOldestActiveFormat) {
    return absl::FailedPreconditionError(fmt::format(
        "the cluster is in format {}; first roll it to release {} and finalize it, with that release's commands",
        status.active_format(), format::get_first_release(format::kOldestActiveFormat)));
  }
  std::set<std::string, decltype(&is_older_release)> releases(&is_older_release);
  for (const NodeStatus& node : status.nodes()) {
    if (!node.release().empty() && node.membership() != "departed") releases.insert(node.release());
  }
  if (releases.contains(release) || releases.size() < 2) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("release {} cannot run in one cluster with {}; finish or undo that upgrade first", release,
                  fmt::join(releases, " and ")));
}

// A release that predates a format cannot start once finalization of that format has begun.
absl::Status check_release_can_run(const server::ClusterStatus& status, const std::string& release) {
  const server::UpgradeStatus upgrade = server::summarize_upgrade(status, {});
  const format::FormatVersion required_format = server::get_required_format(upgrade);
  const bool is_known = format::is_format_supported(required_format);
  const std::string bound(is_known ? format::get_first_release(required_format) : format::kReleaseName);
  if (::strverscmp(release.c_str(), bound.c_str()) < (is_known ? 0 : 1)) {
    return absl::FailedPreconditionError(
        fmt::format("release {} cannot read format {}, which has been finalized", release, required_format));
  }
  TIDEMARK_RETURN_IF_ERROR(check_release_combination(status, release));
  const std::string& blocker = upgrade.rollback_blocker();
  const bool is_rollback =
      absl::c_any_of(status.nodes(), [&](const NodeStatus& node) { return is_older_release(release, node.release()); });
  if (!is_rollback || blocker.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("cannot roll back to release {}: {}", release, blocker));
}

bool is_rollback(const std::string& release) { return is_older_release(release, std::string(format::kReleaseName)); }

// The previous release may well be slower, and a rollback has nothing to return to.
RegressionLimits select_limits(const Options& options) {
  RegressionLimits limits = options.limits;
  if (is_rollback(options.release)) limits.max_latency_factor = std::numeric_limits<double>::infinity();
  return limits;
}

class Roll {
 public:
  Roll(const Options& options, const AdminClient& client)
      : options_(options),
        timeout_(std::chrono::seconds(options.timeout_seconds)),
        client_(client),
        monitor_(client, std::chrono::seconds(options.observation_seconds), select_limits(options)) {}

  absl::Status restart_pending_nodes() {
    TIDEMARK_ASSIGN_OR_RETURN(status_, client_.fetch_status());
    TIDEMARK_RETURN_IF_ERROR(check_release_can_run(status_, options_.release));
    const std::vector<NodeStatus> pending_nodes = list_pending_nodes(status_, options_.release);
    if (pending_nodes.empty()) return absl::OkStatus();
    fmt::print(stderr, "{} of {} nodes need release {}. Measuring errors and latency for {} s.\n", pending_nodes.size(),
               status_.nodes_size(), options_.release, options_.observation_seconds);
    monitor_.measure_baseline(status_, pending_nodes);
    while (true) {
      TIDEMARK_ASSIGN_OR_RETURN(const std::vector<NodeStatus> batch, wait_for_batch());
      if (batch.empty()) return absl::OkStatus();
      TIDEMARK_RETURN_IF_ERROR(check_release_can_run(status_, options_.release));
      TIDEMARK_RETURN_IF_ERROR(restart_batch(batch));
    }
  }

  // The node ids of each batch whose commands were started.
  [[nodiscard]] const std::vector<std::vector<uint32_t>>& get_batches() const { return batches_; }

 private:
  // Asks any node, since the one that the operator named restarts too.
  absl::Status refresh_status() {
    absl::StatusOr<server::ClusterStatus> status = client_.fetch_newest_status(status_);
    if (!status.ok()) return absl::UnavailableError(status.status().message());
    status_ = *std::move(status);
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<NodeStatus>> wait_for_batch() {
    // The first batch is one node, which tests the command and the release.
    const BatchLimits limits{.max_node_count = batches_.empty() ? 1 : SIZE_MAX,
                             .max_region_percent = options_.max_region_percent,
                             .is_rollback = is_rollback(options_.release),
                             .is_by_rack = options_.is_by_rack};
    absl::StatusOr<std::vector<NodeStatus>> batch;
    TIDEMARK_RETURN_IF_ERROR(retry_with_progress(timeout_, [&] {
      TIDEMARK_RETURN_IF_ERROR(check_restarted_nodes());
      batch = plan_batch(status_, options_.release, limits);
      return batch.ok() ? confirm_down_nodes(*batch) : batch.status();
    }));
    return batch;
  }

  // A node is restarted without any check if it is down. An overloaded one that missed the status request still votes.
  [[nodiscard]] absl::Status confirm_down_nodes(const std::vector<NodeStatus>& batch) const {
    std::vector<std::string> addresses;
    for (const NodeStatus& node : batch) {
      if (node.state() == server::kDownState) addresses.push_back(node.admin_address());
    }
    for (const auto& body : client_.fetch_from_nodes(addresses, "/v1/node", kProbeTimeout)) {
      if (const auto report = server::decode_json<server::NodeReport>(body); report.ok()) {
        return absl::UnavailableError(fmt::format("node {} runs, but did not answer the status request of node {}",
                                                  report->node_id(), status_.reporting_node_id()));
      }
      // Only a refusal suggests that no process runs. The silent nodes may be the majority beyond a partition.
      const bool is_refused = absl::EndsWith(body.status().message(), std::system_category().message(ECONNREFUSED));
      if (!is_refused && status_.unavailable_shard_count() > 0) {
        return absl::UnavailableError(fmt::format("{} shards have no quorum without a node that may still run: {}",
                                                  status_.unavailable_shard_count(),
                                                  std::string(body.status().message())));
      }
    }
    return absl::OkStatus();
  }

  // Returns Unavailable unless the nodes of all batches serve on the release, so no node is restarted twice.
  absl::Status check_restarted_nodes() {
    TIDEMARK_RETURN_IF_ERROR(refresh_status());
    for (const NodeStatus& node : status_.nodes()) {
      const auto contains_node = [&](const auto& node_ids) { return absl::c_linear_search(node_ids, node.node_id()); };
      if (absl::c_none_of(batches_, contains_node)) continue;
      if (node.state() != server::kServingState) {
        return absl::UnavailableError(fmt::format("node {} is {}", node.node_id(), node.state()));
      }
      if (node.release() != options_.release) {
        return absl::UnavailableError(
            fmt::format("node {} runs release {:?} after its command", node.node_id(), node.release()));
      }
    }
    return absl::OkStatus();
  }

  absl::Status restart_nodes(const std::vector<NodeStatus>& nodes) {
    std::vector<uint32_t>& node_ids = batches_.emplace_back(nodes.size());
    std::ranges::transform(nodes, node_ids.begin(), &NodeStatus::node_id);
    fmt::print(stderr, "Restarting nodes: {}\n", fmt::join(node_ids, ", "));
    return restart_with_command(options_.command, nodes, options_.release, timeout_);
  }

  // Returns Unavailable while a running node still exchanges peer messages with `node`.
  [[nodiscard]] absl::Status check_peer_links_are_down(const NodeStatus& node) const {
    std::vector<std::string> addresses;
    for (const NodeStatus& other : status_.nodes()) {
      if (other.state() != server::kDownState) addresses.push_back(other.admin_address());
    }
    const auto is_live_link = [&](const server::LinkReport& link) {
      return link.node_id() == node.node_id() && !link.is_down() && link.round_trip_micros() != 0;
    };
    for (const auto& body : client_.fetch_from_nodes(addresses, "/v1/node", kProbeTimeout)) {
      const auto report = server::decode_json<server::NodeReport>(body);
      if (report.ok() && absl::c_any_of(report->links(), is_live_link) &&
          !absl::c_linear_search(report->silent_node_ids(), node.node_id())) {
        return absl::UnavailableError(
            fmt::format("node {} has a peer connection with node {}, but its admin address {} refuses connections",
                        node.node_id(), report->node_id(), node.admin_address()));
      }
    }
    return absl::OkStatus();
  }

  // A firewall refuses connections too, and the nodes behind it may be the majority. So one down node of a region must
  // have no CQL listener and no peer connection either, and must answer after its restart, before any other follows.
  absl::Status test_down_node(const NodeStatus& node) {
    if (accepts_clients(node)) {
      return absl::FailedPreconditionError(
          fmt::format("node {} accepts clients at {}, but its admin address {} refuses connections", node.node_id(),
                      node.cql_address(), node.admin_address()));
    }
    TIDEMARK_RETURN_IF_ERROR(retry_with_progress(timeout_, [&] { return check_peer_links_are_down(node); }));
    TIDEMARK_RETURN_IF_ERROR(restart_nodes({node}));
    return retry_with_progress(timeout_, [&] {
      return client_.fetch_from_nodes({node.admin_address()}, "/health", kProbeTimeout).front().status();
    });
  }

  absl::Status restart_batch(const std::vector<NodeStatus>& batch) {
    std::set<std::string> tested_regions;
    std::vector<NodeStatus> other_nodes;
    for (const NodeStatus& node : batch) {
      if (status_.unavailable_shard_count() > 0 && node.state() == server::kDownState &&
          tested_regions.insert(node.region()).second) {
        TIDEMARK_RETURN_IF_ERROR(test_down_node(node));
      } else {
        other_nodes.push_back(node);
      }
    }
    if (!other_nodes.empty()) TIDEMARK_RETURN_IF_ERROR(restart_nodes(other_nodes));
    TIDEMARK_RETURN_IF_ERROR(retry_with_progress(timeout_, [&] { return check_restarted_nodes(); }));
    TIDEMARK_RETURN_IF_ERROR(monitor_.check_traffic(status_, batch));
    fmt::print(stderr, "{} of {} nodes run release {}.\n",
               std::ranges::count(status_.nodes(), options_.release, &NodeStatus::release), status_.nodes_size(),
               options_.release);
    return absl::OkStatus();
  }

  const Options& options_;
  const Duration timeout_;
  const AdminClient client_;
  TrafficMonitor monitor_;
  server::ClusterStatus status_;
  std::vector<std::vector<uint32_t>> batches_;
};

absl::Status roll_cluster(const Options& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options.admin));
  Roll roll(options, client);
  absl::Status status = roll.restart_pending_nodes();
  const std::string stop_reason(status.message());
  if (options.admin.prints_json) {
    const nlohmann::ordered_json report{{"release", options.release},
                                        {"is_complete", status.ok()},
                                        {"batches", roll.get_batches()},
                                        {"stop_reason", stop_reason}};
    fmt::print("{}\n", report.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  } else if (status.ok()) {
    fmt::print("Every node runs release {}.\n", options.release);
  }
  if (status.ok() || roll.get_batches().empty()) return status;
  return absl::AbortedError(
      fmt::format("the roll has stopped: {}; repeat the command to resume, or name the previous --release to roll back",
                  stop_reason));
}

}  // namespace

void add_roll_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("roll", "Restart the nodes on another release, as many at once as is safe");
  command.option_defaults()->always_capture_default();
  add_admin_options(command, options->admin);
  command
      .add_option("--command", options->command,
                  "A shell command that restarts one node on the release. It gets TIDEMARK_NODE_ID, "
                  "TIDEMARK_NODE_HOST, TIDEMARK_NODE_REGION, TIDEMARK_NODE_RACK and TIDEMARK_RELEASE")
      ->required();
  command.add_option("--release", options->release, "Nodes that run it already are skipped");
  command
      .add_option("--max-region-percent", options->max_region_percent, "The share of a region that restarts at once")
      ->check(CLI::Range(0, 100));
  command.add_flag("--by-rack", options->is_by_rack, "Restart one rack after the other");
  command.add_option("--observe-seconds", options->observation_seconds,
                     "How long each measurement of the traffic takes");
  command.add_option("--max-error-percent", options->limits.max_error_percent, "Stop if errors rise by more")
      ->check(CLI::Range(0.0, 100.0));
  command
      .add_option("--max-latency-factor", options->limits.max_latency_factor,
                  "Stop an upgrade if the p99 latency rises by more")
      ->check(CLI::Range(1.0, 1e6));
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait for a command, and for the cluster");
  set_command_action(command, [options] { return roll_cluster(*options); });
}

}  // namespace tidemark::cli

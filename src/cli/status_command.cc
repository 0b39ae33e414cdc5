#include <fmt/format.h>

#include <memory>
#include <thread>

#include "base/status_macros.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "server/admin/cluster_status.h"
#include "server/status/diagnosis.h"

namespace tidemark::cli {
namespace {

using server::ClusterStatus;
using server::NodeStatus;

// Exceeds the time in which heartbeats detect a cut link, so that a second check sees any cut that preceded the first.
constexpr Duration kStopConfirmationDelay = std::chrono::milliseconds(2500);
constexpr int kRackColumnIndex = 1;

std::vector<std::string> format_node(const NodeStatus& node) {
  const bool is_down = node.state() == server::kDownState;
  return {node.region(),
          node.rack().empty() ? "-" : node.rack(),
          std::to_string(node.node_id()),
          node.membership() == "active" ? node.state() : fmt::format("{} ({})", node.state(), node.membership()),
          node.cql_address(),
          is_down ? "-" : node.release(),
          fmt::format("{}/{}", node.voting_replica_count(), node.replica_count()),
          server::format_lag(node.lag_millis()),
          node.has_traffic() ? fmt::format("{:.0f}", node.traffic().requests_per_second()) : "-",
          node.has_sync_millis() ? fmt::format("{:.1f} ms", node.sync_millis()) : "-",
          node.has_clock_uncertainty_micros() ? fmt::format("{:.1f} ms", node.clock_uncertainty_micros() / 1e3) : "-",
          node.detail()};
}

void print_status(const ClusterStatus& status) {
  fmt::print("Cluster {:?}: active format {}, record revision {}\n\n", status.cluster_name(), status.active_format(),
             status.record_revision());
  std::vector<std::vector<std::string>> rows = {{"REGION", "RACK", "NODE", "STATE", "CQL ADDRESS", "RELEASE", "VOTING",
                                                 "LAG", "REQUESTS/S", "SYNC", "UNCERTAINTY", ""}};
  for (const std::string& region : status.regions()) {
    for (const NodeStatus& node : status.nodes()) {
      if (node.region() == region) rows.push_back(format_node(node));
    }
  }
  if (std::ranges::all_of(status.nodes(), &std::string::empty, &NodeStatus::rack)) {
    for (std::vector<std::string>& row : rows) row.erase(row.begin() + kRackColumnIndex);
  }
  print_table(rows);
  const server::Traffic& traffic = status.traffic();
  fmt::print("\nRequests: {:.0f}/s, {:.2f}% failed; p99 of writes {:.1f} ms, of reads {:.1f} ms\n",
             traffic.requests_per_second(), traffic.failure_percent(), traffic.write_p99_millis(),
             traffic.read_p99_millis());
  fmt::print("Shards: {} healthy, {} degraded, {} without a quorum; highest lag {}\n{}\n", status.healthy_shard_count(),
             status.degraded_shard_count(), status.unavailable_shard_count(),
             server::format_lag(status.max_lag_millis()), status.summary());
  for (const std::string& problem : status.problems()) print_table({{"- " + problem}});
  if (const std::string rebalance = server::describe_rebalance(status); !rebalance.empty())
    fmt::print("{}\n", rebalance);
}

absl::StatusOr<NodeStatus> fetch_node_status(const AdminClient& client, uint32_t node_id) {
  TIDEMARK_ASSIGN_OR_RETURN(const ClusterStatus status, client.fetch_status());
  const auto node = std::ranges::find(status.nodes(), node_id, &NodeStatus::node_id);
  if (node == status.nodes().end()) return absl::NotFoundError(fmt::format("node {} is not a member", node_id));
  return *node;
}

absl::Status report_stop_check(const AdminClient& client, uint32_t node_id, bool prints_json) {
  TIDEMARK_ASSIGN_OR_RETURN(NodeStatus node, fetch_node_status(client, node_id));
  if (node.can_stop()) {
    std::this_thread::sleep_for(kStopConfirmationDelay);
    TIDEMARK_ASSIGN_OR_RETURN(node, fetch_node_status(client, node_id));
  }
  if (prints_json) print_json(node);
  if (!node.can_stop()) {
    return absl::FailedPreconditionError(fmt::format("node {} cannot be stopped: {}", node_id, node.stop_blocker()));
  }
  if (!prints_json) fmt::print("Node {} can be stopped: every shard keeps its quorum.\n", node_id);
  return absl::OkStatus();
}

}  // namespace

void add_status_command(CLI::App& app) {
  struct Options {
    AdminOptions admin;
    std::optional<uint32_t> stop_node_id;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("status", "Show nodes, releases, shard health and replication lag");
  add_admin_options(command, options->admin);
  command.add_option("--can-stop", options->stop_node_id,
                     "Only check that stopping the node with this id leaves every shard a quorum");
  set_command_action(command, [options]() -> absl::Status {
    TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options->admin));
    if (options->stop_node_id) return report_stop_check(client, *options->stop_node_id, options->admin.prints_json);
    TIDEMARK_ASSIGN_OR_RETURN(const ClusterStatus status, client.fetch_status());
    options->admin.prints_json ? print_json(status) : print_status(status);
    return absl::OkStatus();
  });
}

}  // namespace tidemark::cli

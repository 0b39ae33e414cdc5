#include <fmt/format.h>

#include <memory>

#include "base/status_macros.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "server/admin/cluster_status.h"
#include "server/admin/status_page.h"

namespace tidemark::cli {
namespace {

using server::ClusterStatus;
using server::NodeStatus;

std::vector<std::string> format_node(const NodeStatus& node) {
  const bool is_down = node.state() == server::kDownState;
  return {node.region(),
          std::to_string(node.node_id()),
          node.membership() == "active" ? node.state() : fmt::format("{} ({})", node.state(), node.membership()),
          node.cql_address(),
          is_down ? "-" : node.release(),
          fmt::format("{}/{}", node.voting_replica_count(), node.replica_count()),
          is_down ? "-" : fmt::format("{} ms", node.lag_millis()),
          node.has_clock_uncertainty_micros() ? fmt::format("{:.1f} ms", node.clock_uncertainty_micros() / 1e3) : "-",
          node.detail()};
}

void print_status(const ClusterStatus& status) {
  fmt::print("Cluster {:?}: active format {}, record revision {}\n\n", status.cluster_name(), status.active_format(),
             status.record_revision());
  std::vector<std::vector<std::string>> rows = {
      {"REGION", "NODE", "STATE", "CQL ADDRESS", "RELEASE", "VOTING", "LAG", "UNCERTAINTY", ""}};
  for (const std::string& region : status.regions()) {
    for (const NodeStatus& node : status.nodes()) {
      if (node.region() == region) rows.push_back(format_node(node));
    }
  }
  print_table(rows);
  fmt::print("\nShards: {} healthy, {} with two replicas, {} without a quorum; highest lag {} ms\n{}\n",
             status.healthy_shard_count(), status.degraded_shard_count(), status.unavailable_shard_count(),
             status.max_lag_millis(), server::describe_fault_tolerance(status));
  if (status.running_move_count() > 0) fmt::print("Replicas that are moving: {}\n", status.running_move_count());
}

absl::Status report_stop_check(const ClusterStatus& status, uint32_t node_id, bool prints_json) {
  for (const NodeStatus& node : status.nodes()) {
    if (node.node_id() != node_id) continue;
    if (prints_json) print_json(node);
    if (!node.can_stop()) {
      return absl::FailedPreconditionError(fmt::format("node {} cannot be stopped: {}", node_id, node.stop_blocker()));
    }
    if (!prints_json) fmt::print("Node {} can be stopped: every shard keeps its quorum.\n", node_id);
    return absl::OkStatus();
  }
  return absl::NotFoundError(fmt::format("node {} is not a member", node_id));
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
    TIDEMARK_ASSIGN_OR_RETURN(const ClusterStatus status, client.fetch_status());
    if (options->stop_node_id) return report_stop_check(status, *options->stop_node_id, options->admin.prints_json);
    options->admin.prints_json ? print_json(status) : print_status(status);
    return absl::OkStatus();
  });
}

}  // namespace tidemark::cli

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <memory>
#include <thread>

#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/progress_wait.h"
#include "cli/removal_space.h"
#include "server/admin/json.h"

namespace tidemark::cli {
namespace {

using server::RebalanceStatus;

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr int kMaxFailedPollCount = 60;

struct Options {
  AdminOptions admin;
  std::vector<uint32_t> added_ids;
  std::vector<uint32_t> removed_ids;
  bool adds_all_spares = false;
  bool returns_at_once = false;
};

std::string describe_progress(const RebalanceStatus& status) {
  std::string text = status.is_settled() ? "The cluster is balanced."
                                         : fmt::format("Moves: {} running, {} waiting.", status.running_move_count(),
                                                       status.waiting_move_count());
  if (status.is_changing_time_servers()) text += " The time servers are changing.";
  for (const auto& [label, node_ids] : {std::pair{"Leaving", &status.leaving_node_ids()},
                                        {"Spare", &status.spare_node_ids()},
                                        {"Down", &status.down_node_ids()}}) {
    if (!node_ids->empty()) text += fmt::format(" {}: {}.", label, fmt::join(*node_ids, ", "));
  }
  return text;
}

absl::StatusOr<RebalanceStatus> wait_until_settled(const AdminClient& client, RebalanceStatus status) {
  std::string printed_text;
  int failed_poll_count = 0;
  while (!status.is_settled()) {
    if (const std::string text = describe_progress(status); std::exchange(printed_text, text) != text) {
      fmt::print(stderr, "{}\n", text);
    }
    std::this_thread::sleep_for(kPollInterval);
    // The node that the operator named may be the one that leaves.
    const auto reply =
        client.fetch_rebalance_status({status.admin_addresses().begin(), status.admin_addresses().end()});
    failed_poll_count = reply.ok() ? 0 : failed_poll_count + 1;
    if (failed_poll_count == kMaxFailedPollCount) {
      return absl::UnavailableError("no node reports the progress; the change goes on, so repeat the command: " +
                                    std::string(reply.status().message()));
    }
    if (reply.ok() && reply->record_revision() >= status.record_revision()) status = *reply;
  }
  return status;
}

// Returns a status whose cluster record is at least as new as that of `rebalance`.
absl::StatusOr<server::ClusterStatus> fetch_settled_status(const AdminClient& client,
                                                           const RebalanceStatus& rebalance) {
  absl::StatusOr<server::ClusterStatus> status = client.fetch_status();
  const auto is_current = [&] { return status.ok() && status->record_revision() >= rebalance.record_revision(); };
  for (int index = 0; index < rebalance.admin_addresses_size() && !is_current(); ++index) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto address, cluster::parse_address(rebalance.admin_addresses(index)));
    if (client.may_send_token(address)) status = client.select_node(address).fetch_status();
  }
  if (is_current()) return status;
  return absl::UnavailableError("no node confirms the result of the change; repeat the command");
}

// The cluster also settles after another command has reverted the change.
absl::Status check_change_took_effect(const Options& options, const server::ClusterStatus& status) {
  const auto get_membership = [&](uint32_t node_id) -> std::string {
    const auto node = std::ranges::find(status.nodes(), node_id, &server::NodeStatus::node_id);
    return node == status.nodes().end() ? "departed" : node->membership();
  };
  for (const uint32_t node_id : options.removed_ids) {
    if (get_membership(node_id) == "departed") continue;
    return absl::AbortedError(
        fmt::format("the removal of node {} was cancelled, and it is {}; do not erase its machine", node_id,
                    get_membership(node_id)));
  }
  for (const uint32_t node_id : options.added_ids) {
    if (get_membership(node_id) == "active") continue;
    return absl::AbortedError(fmt::format("node {} was removed while it was being added", node_id));
  }
  // The cluster settles without the moves from a node that is down.
  for (const server::NodeStatus& node : status.nodes()) {
    const bool is_added = options.adds_all_spares || absl::c_linear_search(options.added_ids, node.node_id());
    if (!is_added || node.membership() != "active" || node.replica_count() > 0 || status.blocked_move_count() == 0)
      continue;
    return absl::FailedPreconditionError(fmt::format(
        "node {} is active, but gets no replica while a node of its region is down; start or remove that node",
        node.node_id()));
  }
  return absl::OkStatus();
}

absl::Status check_removal(const AdminClient& client, const server::ChangeMembersRequest& request) {
  if (request.removed_node_ids().empty()) return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(const server::ClusterStatus status, client.fetch_status());
  for (const uint32_t node_id : request.removed_node_ids()) {
    const auto node = std::ranges::find(status.nodes(), node_id, &server::NodeStatus::node_id);
    if (node == status.nodes().end() || node->membership() != "spare" || !node->has_unmerged_copies()) continue;
    return absl::FailedPreconditionError(
        fmt::format("spare node {} may hold writes that the others lack; `tidemark recover` names the steps that "
                    "export and discard its copies",
                    node_id));
  }
  return check_removal_space(client, status, request);
}

void print_result(const Options& options, const RebalanceStatus& status) {
  options.admin.prints_json ? print_json(status) : fmt::print("{}\n", describe_progress(status));
}

absl::Status change_members(const Options& options, bool is_replacement) {
  server::ChangeMembersRequest request;
  request.mutable_added_node_ids()->Assign(options.added_ids.begin(), options.added_ids.end());
  request.mutable_removed_node_ids()->Assign(options.removed_ids.begin(), options.removed_ids.end());
  request.set_adds_all_spares(options.adds_all_spares);
  request.set_is_replacement(is_replacement);
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options.admin));
  TIDEMARK_RETURN_IF_ERROR(check_removal(client, request));
  const auto body = client.post_requests("/v1/members/change", {server::encode_json(request)}).front();
  TIDEMARK_ASSIGN_OR_RETURN(RebalanceStatus status, server::decode_json<RebalanceStatus>(body));
  if (!options.returns_at_once) {
    TIDEMARK_ASSIGN_OR_RETURN(status, wait_until_settled(client, status));
    TIDEMARK_RETURN_IF_ERROR(retry_with_progress(kPollInterval * kMaxFailedPollCount, [&] {
      TIDEMARK_ASSIGN_OR_RETURN(const server::ClusterStatus cluster_status, fetch_settled_status(client, status));
      return check_change_took_effect(options, cluster_status);
    }));
  }
  print_result(options, status);
  return absl::OkStatus();
}

absl::Status report_progress(const Options& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options.admin));
  TIDEMARK_ASSIGN_OR_RETURN(const RebalanceStatus status, client.fetch_rebalance_status({}));
  print_result(options, status);
  return absl::OkStatus();
}

}  // namespace

void add_node_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& node = *app.add_subcommand("node", "Add, remove or replace nodes");
  node.require_subcommand(1);
  const auto add_change_command = [&](const char* name, const char* description, bool is_replacement) -> CLI::App& {
    CLI::App& command = *node.add_subcommand(name, description);
    add_admin_options(command, options->admin);
    command.add_flag("--no-wait", options->returns_at_once, "Return once the change has begun");
    set_command_action(command, [options, is_replacement] { return change_members(*options, is_replacement); });
    return command;
  };

  CLI::App& add = add_change_command("add", "Move replicas onto spare nodes, or end a removal", false);
  CLI::Option_group& selection = *add.add_option_group("Nodes");
  selection.add_option("ID", options->added_ids, "Node ids");
  selection.add_flag("--all", options->adds_all_spares, "All spare nodes");
  selection.require_option(1);

  add_change_command("remove", "Move all replicas off nodes, and return when their machines may be erased", false)
      .add_option("ID", options->removed_ids, "Node ids")
      ->required();

  CLI::App& replace = add_change_command("replace", "Move a live or dead node's replicas to a spare node", true);
  replace.add_option("ID", options->removed_ids, "The id of the node to remove")->required()->expected(1);
  replace.add_option("--with", options->added_ids, "The id of a spare in the same region")->required()->expected(1);

  CLI::App& status = *node.add_subcommand("status", "Show the progress of moves and removals");
  add_admin_options(status, options->admin);
  set_command_action(status, [options] { return report_progress(*options); });
}

}  // namespace tidemark::cli

#include <fmt/format.h>

#include <memory>
#include <thread>

#include "cli/admin_client.h"
#include "cli/command.h"
#include "server/admin/json.h"
#include "server/admin/repair.pb.h"

namespace tidemark::cli {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kAcceptanceTimeout = std::chrono::seconds(60);

struct RepairOptions {
  AdminOptions admin;
  bool accepts_loss = false;
};

absl::StatusOr<server::RepairReply> post_repair_request(const AdminClient& client, bool accepts_loss,
                                                        bool is_first_request) {
  server::RepairRequest request;
  request.set_accepts_loss(accepts_loss && is_first_request);
  request.set_renews_acceptance(accepts_loss);
  return server::decode_json<server::RepairReply>(
      client.post_requests("/v1/node/repair", {server::encode_json(request)}).front());
}

void print_reply(const server::RepairReply& reply) {
  if (reply.damaged_range_count() == 0) fmt::print("The node has no damaged range.\n");
  for (const server::LostRange& range : reply.lost_ranges()) {
    fmt::print("No intact copy: shard {}, from store {} to store {}\n", range.shard_id(), range.first_store(),
               range.last_store());
  }
}

absl::Status report_repair(const RepairOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options.admin));
  TIDEMARK_ASSIGN_OR_RETURN(server::RepairReply reply,
                            post_repair_request(client, options.accepts_loss, /*is_first_request=*/true));
  if (options.accepts_loss && (!reply.has_is_history_loss_unrecorded() || reply.is_history_loss_unrecorded())) {
    fmt::print(stderr,
               "warning: an archiver cannot learn of this loss; afterwards, set history_retention_seconds of each "
               "archived keyspace to 0 and back\n");
  }
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kAcceptanceTimeout;
  while (options.accepts_loss && reply.damaged_range_count() > 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    TIDEMARK_ASSIGN_OR_RETURN(reply, post_repair_request(client, options.accepts_loss, /*is_first_request=*/false));
  }
  options.admin.prints_json ? print_json(reply) : print_reply(reply);
  if (reply.damaged_range_count() == 0) return absl::OkStatus();
  if (reply.lost_ranges().empty()) {
    return absl::UnavailableError(
        fmt::format("{} damaged ranges are being repaired from the other replicas", reply.damaged_range_count()));
  }
  return absl::DataLossError(
      "reads of the ranges without an intact copy fail. --accept-loss continues from what the three replicas have "
      "left of them: writes may be missing, and deleted rows may return");
}

}  // namespace

void add_repair_command(CLI::App& app) {
  const auto options = std::make_shared<RepairOptions>();
  CLI::App& command = *app.add_subcommand("repair", "Report one node's damaged key ranges, which it repairs by itself");
  add_admin_options(command, options->admin);
  command.add_flag("--accept-loss", options->accepts_loss,
                   "Serve the ranges that are damaged on all three replicas again, from what remains of them");
  set_command_action(command, [options] { return report_repair(*options); });
}

}  // namespace tidemark::cli

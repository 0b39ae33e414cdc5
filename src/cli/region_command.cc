#include <fmt/format.h>

#include <memory>

#include "base/status_macros.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "server/admin/json.h"

namespace tidemark::cli {
namespace {

struct Options {
  AdminOptions admin;
  std::string old_name;
  std::string new_name;
};

absl::Status rename_region(const Options& options) {
  server::RenameRegionRequest request;
  request.set_old_name(options.old_name);
  request.set_new_name(options.new_name);
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options.admin));
  const auto body = client.post_requests("/v1/regions/rename", {server::encode_json(request)}).front();
  TIDEMARK_ASSIGN_OR_RETURN(const auto status, server::decode_json<server::RebalanceStatus>(body));
  options.admin.prints_json ? print_json(status) : fmt::print("New nodes can join region {:?}.\n", options.new_name);
  return absl::OkStatus();
}

}  // namespace

void add_region_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& region = *app.add_subcommand("region", "Replace a lost region");
  region.require_subcommand(1);
  CLI::App& command =
      *region.add_subcommand("rename", "Give a region whose nodes are all down the name of its successor");
  add_admin_options(command, options->admin);
  command.add_option("OLD", options->old_name, "The name of the lost region")->required();
  command.add_option("NEW", options->new_name, "The name under which new nodes join")->required();
  set_command_action(command, [options] { return rename_region(*options); });
}

}  // namespace tidemark::cli

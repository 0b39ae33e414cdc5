#include <fmt/format.h>

#include <memory>

#include "base/ids.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "server/admin/json.h"

namespace tidemark::cli {
namespace {

absl::Status compact_node(const AdminOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options));
  server::CompactReply total;
  while (total.next_shard() < kShardCount) {
    server::CompactRequest request;
    request.set_first_shard(total.next_shard());
    const auto body = client.post_requests("/v1/node/compact", {server::encode_json(request)}).front();
    TIDEMARK_ASSIGN_OR_RETURN(const auto reply, server::decode_json<server::CompactReply>(body));
    if (request.first_shard() == 0) total.set_previous_disk_bytes(reply.previous_disk_bytes());
    total.set_disk_bytes(reply.disk_bytes());
    total.set_next_shard(reply.next_shard());
  }
  if (options.prints_json) {
    print_json(total);
  } else {
    fmt::print("Compacted the table files from {} to {} bytes.\n", total.previous_disk_bytes(), total.disk_bytes());
  }
  return absl::OkStatus();
}

}  // namespace

void add_compact_command(CLI::App& app) {
  const auto options = std::make_shared<AdminOptions>();
  CLI::App& command = *app.add_subcommand("compact", "Flush one node and rewrite its table files in the active format");
  add_admin_options(command, *options);
  set_command_action(command, [options] { return compact_node(*options); });
}

}  // namespace tidemark::cli

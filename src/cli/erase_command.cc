#include <fmt/format.h>

#include <thread>

#include "backup/archive_store.h"
#include "cli/backup/schema_reader.h"
#include "cli/command.h"
#include "cluster/cluster_record.h"
#include "server/admin/erasure.pb.h"

namespace tidemark::cli {
namespace {

using server::ErasureReply;

constexpr const char* kPath = "/v1/node/erase";
constexpr std::chrono::seconds kTimeout{10};
constexpr std::chrono::seconds kPollInterval{1};
constexpr int kPollsPerReport = 5;
// Exceeds the error of a node's reading of the cluster time.
constexpr ClockMicros kClockErrorMicros = 500'000;

absl::StatusOr<cluster::ClusterRecord> fetch_record(const AdminClient& client) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string bytes, client.fetch_page("/v1/record", kTimeout));
  return cluster::decode_record(bytes);
}

// Names what keeps deleted data by design.
absl::StatusOr<std::vector<std::string>> list_exceptions(ClusterClient& client) {
  TIDEMARK_ASSIGN_OR_RETURN(const backup::Schema schema, read_schema(client, "", RoleSelection::kNone));
  std::vector<std::string> exceptions;
  std::map<uint64_t, std::string> keyspace_names;
  for (const catalog::KeyspaceDescriptor& keyspace : schema.keyspaces()) {
    keyspace_names[keyspace.keyspace_id()] = keyspace.name();
    if (const uint64_t seconds = keyspace.options().history_retention_seconds(); seconds != 0)
      exceptions.push_back(
          fmt::format("the history of keyspace {:?} keeps every write for {} s", keyspace.name(), seconds));
  }
  for (const catalog::TableDescriptor& table : schema.tables()) {
    const std::string name =
        fmt::format("table {:?} of keyspace {:?}", table.name(), keyspace_names[table.keyspace_id()]);
    if (table.options().keeps_tombstones()) exceptions.push_back(name + " is in backfill mode, and purges nothing");
    if (const uint32_t seconds = table.options().change_feed().ttl_seconds(); seconds != 0)
      exceptions.push_back(fmt::format("the change feed of {} keeps every write for {} s", name, seconds));
  }
  return exceptions;
}

// Returns once all members have finished in the same round.
void wait_for_members(const AdminClient& client, const cluster::ClusterRecord& record,
                      const server::ErasureRequest& request) {
  std::vector<std::string> addresses;
  for (const cluster::Member& member : record.members()) addresses.push_back(member.admin_address());
  for (int poll_count = 0;; ++poll_count) {
    const auto bodies = client.post_to_nodes(addresses, kPath, server::encode_json(request), kTimeout);
    std::vector<std::string> activities;
    for (int index = 0; index < record.members_size(); ++index) {
      const uint32_t node_id = record.members(index).node_id();
      const auto reply = server::decode_json<ErasureReply>(bodies[index]);
      std::string activity = reply.ok() ? reply->activity() : std::string(reply.status().message());
      if (reply.ok() && reply->node_id() != node_id) activity = "another node answers at its address";
      if (activity.empty()) continue;
      // A node that is down also holds up the others.
      activities.insert(reply.ok() ? activities.end() : activities.begin(),
                        fmt::format("node {}: {}", node_id, activity));
    }
    if (activities.empty()) return;
    if (poll_count % kPollsPerReport == 0) {
      fmt::print(stderr, "{}: {} of {} nodes have finished; {}\n", request.rewrites_files() ? "Rewriting" : "Purging",
                 addresses.size() - activities.size(), addresses.size(), activities.front());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

absl::Status erase_deleted_data(const AdminOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto cluster_client, ClusterClient::create_client({.admin = options}));
  if (!cluster_client->is_format_active(format::kFormat5))
    return absl::FailedPreconditionError("erase needs format 5; run 'tidemark upgrade finalize' first");
  const AdminClient& client = cluster_client->get_admin_client();
  TIDEMARK_ASSIGN_OR_RETURN(const auto clock,
                            server::decode_json<ErasureReply>(client.post_request(kPath, "{}", kTimeout)));
  TIDEMARK_ASSIGN_OR_RETURN(const cluster::ClusterRecord record, fetch_record(client));
  TIDEMARK_ASSIGN_OR_RETURN(const server::RebalanceStatus rebalance, client.fetch_rebalance_status({}));
  if (rebalance.running_move_count() > 0)
    return absl::FailedPreconditionError("replicas are moving; repeat the command afterwards");
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<std::string> exceptions, list_exceptions(*cluster_client));

  server::ErasureRequest request;
  request.set_time_micros(clock.clock_micros() + kClockErrorMicros);
  wait_for_members(client, record, request);
  request.set_rewrites_files(true);
  wait_for_members(client, record, request);
  TIDEMARK_ASSIGN_OR_RETURN(const cluster::ClusterRecord last_record, fetch_record(client));
  if (cluster::list_assignments(last_record) != cluster::list_assignments(record))
    return absl::AbortedError("replicas have moved meanwhile, and may hold deleted data; repeat the command");

  server::ErasureReport report;
  report.set_time(backup::format_time(clock.clock_micros()));
  report.set_node_count(record.members_size());
  for (const std::string& exception : exceptions) {
    fmt::print(stderr, "warning: {}\n", exception);
    report.add_warnings(exception);
  }
  options.prints_json
      ? print_json(report)
      : fmt::print("Erased from {} nodes what was deleted before {}.\n", record.members_size(), report.time());
  return absl::OkStatus();
}

}  // namespace

void add_erase_command(CLI::App& app) {
  const auto options = std::make_shared<AdminOptions>();
  CLI::App& command =
      *app.add_subcommand("erase", "Remove the deleted and expired data of all keyspaces from every node's files");
  add_admin_options(command, *options);
  set_command_action(command, [options] { return erase_deleted_data(*options); });
}

}  // namespace tidemark::cli

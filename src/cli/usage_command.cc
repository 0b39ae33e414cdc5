#include <fmt/format.h>

#include <future>
#include <memory>

#include "cli/admin_client.h"
#include "cli/command.h"
#include "server/admin/json.h"
#include "server/usage/usage.pb.h"

namespace tidemark::cli {
namespace {

using server::UsageReport;

constexpr Duration kUsageTimeout = std::chrono::hours(1);
constexpr std::chrono::seconds kProgressInterval{10};

void print_usage(const UsageReport& report) {
  const auto format_count = [](double count) { return fmt::format("{:.0f}", count); };
  std::vector<std::vector<std::string>> rows = {{"KEYSPACE", "STORED BYTES", "QUOTA", "READS", "WRITES", ""}};
  for (const UsageReport::Keyspace& keyspace : report.keyspaces()) {
    rows.push_back({keyspace.name(), format_count(keyspace.stored_bytes()),
                    keyspace.has_max_stored_bytes() ? format_count(keyspace.max_stored_bytes()) : "-",
                    format_count(keyspace.read_count()), format_count(keyspace.write_count()),
                    keyspace.is_over_quota() ? "writes are refused" : ""});
  }
  print_table(rows);
}

absl::Status report_usage(const AdminOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options));
  auto body = std::async(std::launch::async, [&] { return client.fetch_page("/v1/usage", kUsageTimeout); });
  for (auto elapsed = kProgressInterval; body.wait_for(kProgressInterval) == std::future_status::timeout;
       elapsed += kProgressInterval) {
    fmt::print(stderr, "Measuring the keyspaces: {} s\n", elapsed.count());
  }
  TIDEMARK_ASSIGN_OR_RETURN(const auto report, server::decode_json<UsageReport>(body.get()));
  options.prints_json ? print_json(report) : print_usage(report);
  if (!report.silent_node_ids().empty()) {
    fmt::print(stderr, "warning: the counts may lack the latest requests of node {}, which did not answer\n",
               fmt::join(report.silent_node_ids(), ", "));
  }
  return absl::OkStatus();
}

}  // namespace

void add_usage_command(CLI::App& app) {
  const auto options = std::make_shared<AdminOptions>();
  CLI::App& command = *app.add_subcommand("usage", "Show the stored bytes and the request counts of every keyspace");
  add_admin_options(command, *options);
  set_command_action(command, [options] { return report_usage(*options); });
}

}  // namespace tidemark::cli

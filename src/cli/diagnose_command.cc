#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <memory>

#include "cli/admin_client.h"
#include "cli/command.h"
#include "server/admin/json.h"
#include "server/admin/query_string.h"
#include "server/status/diagnosis.h"
#include "server/status/diagnosis_tables.h"

namespace tidemark::cli {
namespace {

using server::TextTable;

constexpr Duration kDiagnosisTimeout = std::chrono::seconds(30);

void print_title(const TextTable& table) { print_table({{""}, {table.title + (table.rows.empty() ? ": none" : ":")}}); }

void print_columns(TextTable table) {
  print_title(table);
  if (table.rows.empty()) return;
  table.rows.insert(table.rows.begin(), table.columns);
  print_table(table.rows);
}

// For rows that are too wide for a terminal.
void print_blocks(const TextTable& table) {
  std::vector<std::vector<std::string>> lines;
  for (const std::vector<std::string>& row : table.rows) {
    lines.push_back({"", "", ""});
    for (size_t index = 0; index < row.size(); ++index) {
      std::string label = table.columns[index];
      for (const absl::string_view line : absl::StrSplit(row[index], '\n', absl::SkipEmpty()))
        lines.push_back({"", std::exchange(label, ""), std::string(line)});
    }
  }
  print_title(table);
  if (!lines.empty()) print_table(lines);
}

void print_diagnosis(const server::Diagnosis& diagnosis) {
  fmt::print("As of {}\n", server::format_unix_time(diagnosis.collection_time()));
  if (!diagnosis.silent_node_ids().empty())
    fmt::print("No answer from node {}\n", fmt::join(diagnosis.silent_node_ids(), ", "));
  print_blocks(server::make_problem_table(diagnosis));
  if (diagnosis.has_tenant()) print_columns(server::make_tenant_table(diagnosis));
  print_columns(server::make_partition_table(diagnosis));
  print_columns(server::make_statement_table(diagnosis));
  print_blocks(server::make_slow_request_table(diagnosis));
}

}  // namespace

void add_diagnose_command(CLI::App& app) {
  struct Options {
    AdminOptions admin;
    std::string tenant_name;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "diagnose", "Show recent problems and their starts, hot partitions, costly statements and slow requests");
  add_admin_options(command, options->admin);
  command.add_option("--tenant", options->tenant_name,
                     "Add the rate, latency and failures of this role or keyspace, and show only its slow requests");
  set_command_action(command, [options]() -> absl::Status {
    TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options->admin));
    const std::string path = "/v1/diagnosis?tenant=" + server::encode_query_value(options->tenant_name);
    TIDEMARK_ASSIGN_OR_RETURN(const auto diagnosis,
                              server::decode_json<server::Diagnosis>(client.fetch_page(path, kDiagnosisTimeout)));
    options->admin.prints_json ? print_json(diagnosis) : print_diagnosis(diagnosis);
    return absl::OkStatus();
  });
}

}  // namespace tidemark::cli

#include <fmt/format.h>

#include <memory>
#include <string>

#include "base/status_macros.h"
#include "cli/command.h"
#include "cli/inspect_report.h"

namespace tidemark::cli {
namespace {

struct InspectOptions {
  std::string data_directory;
  bool verifies_log = false;
  bool prints_json = false;
};

absl::Status run_inspect(const InspectOptions& options) {
  if (options.verifies_log) fmt::print(stderr, "reading every log record in {}\n", options.data_directory);
  TIDEMARK_ASSIGN_OR_RETURN(const auto report, inspect_data_directory(options.data_directory, options.verifies_log));
  if (options.prints_json) {
    fmt::print("{}\n", report.dump(2, ' ', false, nlohmann::ordered_json::error_handler_t::replace));
  } else {
    fmt::print("{}", format_inspect_report(report));
  }
  const nlohmann::ordered_json& problems = report.at("problems");
  return problems.empty() ? absl::OkStatus() : absl::FailedPreconditionError(problems.front().get<std::string>());
}

}  // namespace

void add_inspect_command(CLI::App& app) {
  const auto options = std::make_shared<InspectOptions>();
  CLI::App& command = *app.add_subcommand(
      "inspect", "Describe a stopped node's data directory, read-only; fail if this binary cannot open it");
  command.add_option("--data-directory", options->data_directory, "The node's data directory")
      ->type_name("PATH")
      ->required();
  command.add_flag("--verify-log", options->verifies_log, "Also check the checksum of every log record");
  command.add_flag("--json", options->prints_json, "Print the report as JSON");
  set_command_action(command, [options] { return run_inspect(*options); });
}

}  // namespace tidemark::cli

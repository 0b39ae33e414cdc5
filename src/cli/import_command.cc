#include <fmt/format.h>

#include "cli/command.h"
#include "cli/import/keyspace_import.h"

namespace tidemark::cli {
namespace {

constexpr const char* kPasswordVariable = "TIDEMARK_SOURCE_PASSWORD";

// Returns the line to print.
using ImportStep = absl::StatusOr<std::string> (*)(KeyspaceImport&);

absl::StatusOr<std::string> begin_import(KeyspaceImport& import) {
  TIDEMARK_RETURN_IF_ERROR(import.open_source());
  TIDEMARK_RETURN_IF_ERROR(import.begin_import());
  return fmt::format(
      "Began the import of {} tables. Once every application writes to both sides, run 'tidemark import copy'.",
      import.get_report().table_count());
}

std::string describe_comparison(const backup::ImportReport& report) {
  return fmt::format("Compared {:.0f} rows of {} tables: {:.0f} differ.", report.compared_row_count(),
                     report.table_count(), report.differing_row_count());
}

absl::StatusOr<std::string> copy_keyspace(KeyspaceImport& import) {
  TIDEMARK_RETURN_IF_ERROR(import.open_source());
  TIDEMARK_RETURN_IF_ERROR(import.copy_tables());
  TIDEMARK_RETURN_IF_ERROR(import.compare_tables(ComparisonMode::kImportsAgain));
  const backup::ImportReport& report = import.get_report();
  const bool is_complete = report.differences().empty();
  if (is_complete) TIDEMARK_RETURN_IF_ERROR(import.end_import());
  return fmt::format("Copied {:.0f} rows. {} {}", report.copied_row_count(), describe_comparison(report),
                     is_complete
                         ? "The import has ended."
                         : "Write those rows to both sides and repeat the command, or run 'tidemark import end'.");
}

absl::StatusOr<std::string> compare_keyspace(KeyspaceImport& import) {
  TIDEMARK_RETURN_IF_ERROR(import.open_source());
  TIDEMARK_RETURN_IF_ERROR(import.compare_tables(ComparisonMode::kReadOnly));
  return describe_comparison(import.get_report());
}

absl::StatusOr<std::string> end_import(KeyspaceImport& import) {
  TIDEMARK_RETURN_IF_ERROR(import.end_import());
  return "The import has ended.";
}

absl::Status run_import_step(ImportOptions options, ImportStep run_step) {
  if (!options.source.user.empty()) {
    const char* password = std::getenv(kPasswordVariable);  // NOLINT(concurrency-mt-unsafe): no other thread runs yet.
    if (password == nullptr)
      return absl::InvalidArgumentError(fmt::format("--source-user needs {}", kPasswordVariable));
    options.source.password = password;
  }
  KeyspaceImport import(options);
  TIDEMARK_RETURN_IF_ERROR(import.open_target());
  TIDEMARK_ASSIGN_OR_RETURN(const std::string summary, run_step(import));
  const backup::ImportReport& report = import.get_report();
  for (const std::string& difference : report.differences()) fmt::print(stderr, "{}\n", difference);
  fmt::print("{}\n", options.transfer.admin.prints_json ? server::encode_json(report) : summary);
  if (report.differences().empty()) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{:.0f} rows differ", report.differing_row_count()));
}

void add_source_options(CLI::App& command, ImportOptions& options) {
  using enum cql::Consistency;
  SourceOptions& source = options.source;
  command.add_option("--source", source.hosts, "Hosts of the source, separated by commas")->required()->delimiter(',');
  command.add_option("--source-port", source.port, "Their CQL port")->capture_default_str();
  command.add_option("--source-user", source.user,
                     fmt::format("The role there; its password is in {}", kPasswordVariable));
  command.add_option("--source-ca-file", source.ca_file, "Use TLS, and trust the certificates of this CA")
      ->check(CLI::ExistingFile);
  const std::map<std::string, cql::Consistency> levels{
      {"LOCAL_QUORUM", kLocalQuorum}, {"QUORUM", kQuorum}, {"ALL", kAll}};
  command
      .add_option_function<std::string>(
          "--source-consistency", [&source, levels](const std::string& name) { source.consistency = levels.at(name); },
          "Of the reads there; must see the applications' writes")
      ->check(CLI::IsMember(levels))
      ->default_str("QUORUM");
  command.add_option("--page-size", source.page_size, "Rows in one read of the source")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
  command.add_option("--max-rows-per-second", source.max_rows_per_second, "Of all reads of the source")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  command.add_flag("--ignore-collection-ttls", options.ignores_collection_ttls,
                   "Import elements without their TTLs, which Cassandra 4 cannot return");
  command.add_flag("--skip-counter-tables", options.skips_counter_tables,
                   "Leave out the tables with counters, which cannot be imported");
}

void add_import_step(CLI::App& parent, const char* name, const char* description, ImportStep run_step) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command = *parent.add_subcommand(name, description);
  add_transfer_options(command, options->transfer);
  command.remove_option(command.get_option("--dir"));
  command.get_option("--keyspace")
      ->required()
      ->description("The keyspace on both sides (case-sensitive, without quotes)");
  if (run_step != end_import) add_source_options(command, *options);
  set_command_action(command, [options, run_step] { return run_import_step(*options, run_step); });
}

}  // namespace

void add_import_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("import", "Copy a keyspace from Cassandra while applications write to both");
  command.require_subcommand(1);
  add_import_step(command, "begin", "Check the schemas and suspend purging, before the dual writes start",
                  begin_import);
  add_import_step(command, "copy", "Copy or resume, compare both sides, and end the import if they agree",
                  copy_keyspace);
  add_import_step(command, "compare", "Compare both sides, and change nothing", compare_keyspace);
  add_import_step(command, "end", "End the import as it is, and resume purging", end_import);
}

}  // namespace tidemark::cli

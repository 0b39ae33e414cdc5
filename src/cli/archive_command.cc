#include <fmt/format.h>
#include <sys/stat.h>

#include <thread>

#include "cli/archive/archiver.h"
#include "cli/command.h"

namespace tidemark::cli {
namespace {

// Between the starts of two rounds, and after a failed one.
constexpr std::chrono::seconds kRoundInterval{15};
// Exceeds the error of a node's reading of the cluster time.
constexpr ClockMicros kClockErrorMicros = 500'000;

struct Options {
  TransferOptions transfer;
  ArchiverOptions archiver;
  bool runs_once = false;
};

void print_progress(const ArchiveProgress& progress, ClockMicros now_micros, uint64_t written_bytes, bool prints_json) {
  for (const std::string& gap : progress.gaps) fmt::print(stderr, "warning: {}\n", gap);
  for (const std::string& failure : progress.failures) fmt::print(stderr, "warning: {}\n", failure);
  backup::ArchiveReport report;
  report.set_keyspace_count(static_cast<double>(progress.keyspace_count));
  report.set_pending_keyspace_count(static_cast<double>(progress.pending_keyspace_count));
  report.set_archived_time(
      backup::format_time(backup::convert_to_wall_time(progress.wall_offsets, progress.archived_micros)));
  report.set_lag_seconds(static_cast<double>(now_micros - std::min(now_micros, progress.archived_micros)) / 1e6);
  report.set_written_bytes(static_cast<double>(written_bytes));
  if (prints_json) {
    fmt::print("{}\n", server::encode_json(report));
  } else {
    fmt::print("Archived {} keyspaces up to {}, {:.0f} s ago; {} await a base copy; {:.1f} MB written.\n",
               progress.keyspace_count - progress.pending_keyspace_count, report.archived_time(), report.lag_seconds(),
               progress.pending_keyspace_count, report.written_bytes() / 1e6);
  }
  std::fflush(stdout);
}

absl::Status archive_once(Options options, ArchiveSource& source, backup::ArchiveStore& store) {
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros start_micros, source.read_clock());
  source.wait_until(start_micros + kClockErrorMicros);
  options.archiver.max_due_micros = start_micros;
  Archiver archiver(source, store, options.archiver);
  std::vector<std::string> gaps;
  while (true) {
    TIDEMARK_ASSIGN_OR_RETURN(const ArchiveProgress progress, archiver.run_round());
    TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, source.read_clock());
    const bool is_finished = progress.pending_keyspace_count == progress.failed_keyspace_count &&
                             !progress.has_due_base_copy && progress.archived_micros > start_micros;
    // The JSON output is one document.
    if (is_finished || !options.transfer.admin.prints_json)
      print_progress(progress, now_micros, store.get_written_bytes(), options.transfer.admin.prints_json);
    gaps.insert(gaps.end(), progress.gaps.begin(), progress.gaps.end());
    if (!is_finished) continue;
    std::vector<std::string> errors = progress.failures;
    if (!gaps.empty())
      errors.push_back(fmt::format("{}; it continues from a new base copy", fmt::join(gaps, ", and ")));
    return errors.empty() ? absl::OkStatus() : absl::DataLossError(fmt::to_string(fmt::join(errors, "; ")));
  }
}

// Returns only an error.
absl::Status archive_continuously(const Options& options, ArchiveSource& source, backup::ArchiveStore& store) {
  Archiver archiver(source, store, options.archiver);
  while (true) {
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    TIDEMARK_ASSIGN_OR_RETURN(const ArchiveProgress progress, archiver.run_round());
    TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, source.read_clock());
    print_progress(progress, now_micros, store.get_written_bytes(), options.transfer.admin.prints_json);
    std::this_thread::sleep_until(start_time + kRoundInterval);
  }
}

absl::Status check_keyspace(ArchiveSource& source, const std::string& name) {
  TIDEMARK_ASSIGN_OR_RETURN(const backup::Schema schema, source.read_schema());
  if (schema.keyspaces().empty()) return absl::NotFoundError(fmt::format("there is no keyspace {:?}", name));
  if (schema.keyspaces(0).options().history_retention_seconds() != 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("keyspace {:?} has no history_retention_seconds", name));
}

absl::Status run_archive(Options options) {
  ::umask(S_IRWXG | S_IRWXO);  // The files hold the tenants' data.
  const TransferOptions& transfer = options.transfer;
  options.archiver.keyspace_name = transfer.keyspace_name;
  options.archiver.thread_count = transfer.concurrency;
  TIDEMARK_ASSIGN_OR_RETURN(const auto client, ClusterClient::create_client(transfer));
  const std::unique_ptr<ArchiveSource> source = create_archive_source(*client, transfer.keyspace_name);
  backup::ArchiveStore store(transfer.directory);
  TIDEMARK_ASSIGN_OR_RETURN(const auto lock, store.open_for_writing(client->get_cluster_id()));
  if (!transfer.keyspace_name.empty()) {
    // The series of a dropped keyspace is still completed.
    TIDEMARK_ASSIGN_OR_RETURN(const auto all_series, store.list_series(transfer.keyspace_name));
    if (std::ranges::none_of(all_series, [](const backup::Series& series) { return series.end_reason().empty(); }))
      TIDEMARK_RETURN_IF_ERROR(check_keyspace(*source, transfer.keyspace_name));
  }
  if (options.runs_once) return archive_once(options, *source, store);
  while (true) {
    absl::Status status = archive_continuously(options, *source, store);
    if (!absl::IsUnavailable(status)) return status;
    fmt::print(stderr, "warning: the archive lags, and will continue: {}\n", std::string(status.message()));
    std::this_thread::sleep_for(kRoundInterval);
  }
}

}  // namespace

void add_archive_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "archive", "Copy the keyspaces that have history_retention_seconds, and then their history, until stopped");
  add_transfer_options(command, options->transfer);
  command.get_option("--dir")->description("The directory of the archive");
  command.add_flag("--once", options->runs_once, "Return when every write before the start is archived");
  command
      .add_option("--base-interval-seconds", options->archiver.base_interval_seconds,
                  "How often a keyspace is copied again, which shortens restores and permits pruning")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command
      .add_option("--keep-seconds", options->archiver.keep_seconds,
                  "Prune what only a restore to an earlier time needs; by default, nothing is pruned")
      ->check(CLI::PositiveNumber);
  set_command_action(command, [options] { return run_archive(*options); });
}

}  // namespace tidemark::cli

#include <fmt/format.h>
#include <sys/stat.h>

#include <random>

#include "backup/backup_files.h"
#include "backup/wall_offsets.h"
#include "catalog/restore_mark.h"
#include "cli/backup/schema_reader.h"
#include "cli/backup/snapshot_copier.h"
#include "cli/backup/transfer_report.h"
#include "cli/command.h"

namespace tidemark::cli {
namespace {

// A drop or truncation this soon after the start of the command may be ordered before the snapshot.
constexpr Duration kRemovalTolerance = std::chrono::seconds(5);

struct Options {
  TransferOptions transfer;
  bool writes_on_nodes = false;
  bool resumes = false;
  bool has_concurrency = false;  // --concurrency was given.
};

// A snapshot takes its descriptors after its rows, so it can show a restore as finished and lack its last rows. Returns
// whether that may have happened after `start_micros`. `loaded_ids` are the keyspaces that earlier attempts saw loaded.
bool may_lack_restored_rows(const backup::Schema& schema, ClockMicros start_micros, std::set<uint64_t>& loaded_ids) {
  constexpr ClockMicros kClockErrorMicros = 500'000;
  bool may_lack_rows = false;
  for (const catalog::KeyspaceDescriptor& keyspace : schema.keyspaces()) {
    if (get_restore_mark(keyspace.options()).phase < catalog::RestorePhase::kLoaded) continue;
    may_lack_rows |=
        loaded_ids.insert(keyspace.keyspace_id()).second && keyspace.change_micros() + kClockErrorMicros > start_micros;
  }
  return may_lack_rows;
}

// `start_time` precedes the snapshot.
absl::Status write_plan(ClusterClient& client, const TransferOptions& options, const ClusterSnapshot& snapshot,
                        MonotonicTime start_time, backup::Schema schema) {
  backup::BackupPlan plan;
  *plan.mutable_snapshot() = snapshot.describe_snapshot();
  backup::Manifest& manifest = *plan.mutable_manifest();
  if (!options.keyspace_name.empty()) TIDEMARK_RETURN_IF_ERROR(select_keyspace(schema, options.keyspace_name));
  *manifest.mutable_schema() = std::move(schema);
  const auto elapsed = std::chrono::ceil<std::chrono::microseconds>(std::chrono::steady_clock::now() - start_time);
  manifest.set_start_time_micros(client.estimate_cluster_time() - elapsed.count());
  TIDEMARK_ASSIGN_OR_RETURN(const cluster::ClusterRecord record, client.fetch_record());
  manifest.set_cluster_format(record.active_format());
  manifest.set_cluster_id(record.cluster_id());
  manifest.set_wall_offset_micros(
      backup::find_wall_offset(backup::list_wall_offsets(record), manifest.start_time_micros()));
  std::random_device random;
  manifest.set_backup_id(std::uniform_int_distribution<uint64_t>()(random));
  manifest.set_cluster_name(client.get_cluster_name());
  manifest.set_keyspace_name(options.keyspace_name);
  return backup::create_backup_directory(options.directory, plan, select_stores(manifest.schema()));
}

absl::Status start_backup(ClusterClient& client, const TransferOptions& options, MonotonicTime start_time) {
  const MonotonicTime removal_deadline = start_time + kRemovalTolerance;
  ClusterSnapshot::RetryState retry_state;
  std::set<uint64_t> loaded_ids;
  while (true) {
    const MonotonicTime attempt_time = std::chrono::steady_clock::now();
    TIDEMARK_ASSIGN_OR_RETURN(auto snapshot, ClusterSnapshot::take_snapshot(client, retry_state));
    // A later drop or truncation may follow writes that the snapshot lacks. The next one holds them.
    const ClockMicros complete_micros =
        std::max(client.estimate_cluster_time(attempt_time), snapshot->get_cut_micros());
    const ClockMicros max_removal_micros = std::min(complete_micros, client.estimate_cluster_time(removal_deadline));
    // It defines every table, column and type field of the snapshot, and no store that was fenced in it.
    const SnapshotSchemaSource source{*snapshot, max_removal_micros};
    absl::StatusOr<backup::Schema> schema = read_schema(client, options.keyspace_name, RoleSelection::kAll, &source);
    if (schema.ok() && may_lack_restored_rows(*schema, client.estimate_cluster_time(attempt_time), loaded_ids)) {
      ClusterSnapshot::discard_snapshot(std::move(snapshot), retry_state);
      if (attempt_time < removal_deadline + client.get_retry_period()) continue;
      return absl::AbortedError("a restore has finished during each snapshot; start a new backup");
    }
    absl::Status status =
        schema.ok() ? write_plan(client, options, *snapshot, start_time, *std::move(schema)) : schema.status();
    if (!status.ok()) ClusterSnapshot::discard_snapshot(std::move(snapshot), retry_state);
    if (!absl::IsAborted(status) || attempt_time >= removal_deadline) return status;
  }
}

absl::StatusOr<backup::Manifest> finish_backup(ClusterClient& client, const Options& options) {
  TransferOptions transfer = options.transfer;
  TIDEMARK_ASSIGN_OR_RETURN(const auto lock, backup::lock_unfinished_backup(transfer.directory));
  TIDEMARK_ASSIGN_OR_RETURN(backup::BackupPlan plan, backup::read_plan(transfer.directory));
  backup::Manifest& manifest = *plan.mutable_manifest();
  if (manifest.cluster_name() != client.get_cluster_name() || manifest.keyspace_name() != transfer.keyspace_name) {
    return absl::InvalidArgumentError(fmt::format("the unfinished backup is of the cluster {:?} with --keyspace {:?}",
                                                  manifest.cluster_name(), manifest.keyspace_name()));
  }
  if (options.writes_on_nodes && !options.has_concurrency) {
    // One region's nodes do the work, so each of them writes about three shards at a time.
    transfer.concurrency = std::max<size_t>(transfer.concurrency, plan.snapshot().holders_size());
  }
  const ClusterSnapshot snapshot(client, plan.snapshot());
  const FileWriter file_writer = options.writes_on_nodes ? FileWriter::kNodes : FileWriter::kCommand;
  absl::Status status = copy_shards(client, transfer, snapshot, file_writer, manifest);
  if (status.ok()) status = backup::write_manifest(transfer.directory, manifest);
  if (!status.ok()) {
    return absl::Status(status.code(), std::string(status.message()) +
                                           "; while the nodes keep the snapshot, --resume continues the backup");
  }
  snapshot.release_snapshot();
  return std::move(manifest);
}

absl::Status create_backup(const Options& options) {
  ::umask(S_IRWXG | S_IRWXO);  // The files hold the tenants' data and password hashes.
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  TIDEMARK_ASSIGN_OR_RETURN(const auto client, ClusterClient::create_client(options.transfer));
  if (!options.resumes) TIDEMARK_RETURN_IF_ERROR(start_backup(*client, options.transfer, start_time));
  TIDEMARK_ASSIGN_OR_RETURN(const backup::Manifest manifest, finish_backup(*client, options));

  backup::Report report;
  if (const absl::Status status = backup::remove_temporary_files(options.transfer.directory); !status.ok()) {
    report.add_warnings("the backup is complete, but temporary files remain: " + std::string(status.message()));
  }
  uint64_t size_bytes = 0;
  for (const backup::ShardFile& file : manifest.files()) size_bytes += file.size_bytes();
  report.set_size_bytes(static_cast<double>(size_bytes));
  report.set_row_count(static_cast<double>(manifest.row_count()));
  print_transfer_report("Created", manifest, std::move(report), options.transfer.admin.prints_json);
  return absl::OkStatus();
}

}  // namespace

void add_backup_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("backup", "Copy the running cluster or one keyspace into a new directory");
  add_transfer_options(command, options->transfer);
  command.add_flag("--on-nodes", options->writes_on_nodes,
                   "The nodes write the files; --dir must be on a file system that they share with this command");
  command.add_flag("--resume", options->resumes, "Continue the interrupted backup in --dir");
  set_command_action(command, [options, &command] {
    options->has_concurrency = command.count("--concurrency") > 0;
    return create_backup(*options);
  });
}

}  // namespace tidemark::cli

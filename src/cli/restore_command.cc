#include <absl/time/time.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <thread>

#include "backup/archive_store.h"
#include "backup/backup_files.h"
#include "backup/row_block.h"
#include "backup/shard_file.h"
#include "backup/wall_offsets.h"
#include "catalog/counter_tables.h"
#include "cli/archive/archive_replay.h"
#include "cli/backup/parallel_steps.h"
#include "cli/backup/schema_reader.h"
#include "cli/backup/schema_restorer.h"
#include "cli/backup/transfer_report.h"
#include "cli/command.h"
#include "cql/schema/descriptor_builder.h"
#include "cql/system/system_tables.h"

namespace tidemark::cli {
namespace {

constexpr const char* kAdminRequiredMessage = "--admin is required, except with --verify-only";

struct Options {
  TransferOptions transfer;
  std::string new_keyspace_name;
  std::set<std::string> table_names;  // Empty: all.
  std::string time_text;              // Empty for a backup.
  std::string scratch_directory;
  bool has_concurrency = false;  // --concurrency was given.
  bool verifies_only = false;
  bool is_cluster_time = false;
  bool returns_withdrawn_access = false;
};

// Returns an empty string for a name that CREATE KEYSPACE accepts.
std::string describe_name_error(const std::string& name) {
  if (cql::is_system_keyspace(name)) return "the name is reserved for a system keyspace";
  return std::string(cql::validate_object_name("Keyspace", name).message());
}

absl::Status select_tables(std::set<std::string> names, backup::Schema& schema) {
  keep_elements(*schema.mutable_tables(), [&](const auto& table) { return names.erase(table.name()) > 0; });
  if (names.empty()) return absl::OkStatus();
  return absl::NotFoundError(fmt::format("the backup has no table {:?} in that keyspace", *names.begin()));
}

// Reduces the schema to what `options` select, under the name that it shall have.
absl::Status select_schema(const Options& options, backup::Manifest& manifest) {
  const std::string& name =
      options.transfer.keyspace_name.empty() ? manifest.keyspace_name() : options.transfer.keyspace_name;
  if (!name.empty() && !select_keyspace(*manifest.mutable_schema(), name).ok()) {
    return absl::NotFoundError(fmt::format("the backup has no keyspace {:?}", name));
  }
  if (options.new_keyspace_name.empty() && options.table_names.empty()) return absl::OkStatus();
  if (name.empty()) {
    return absl::InvalidArgumentError("--as and --table need --keyspace, since this is a backup of a cluster");
  }
  backup::Schema& schema = *manifest.mutable_schema();
  if (!options.new_keyspace_name.empty()) schema.mutable_keyspaces(0)->set_name(options.new_keyspace_name);
  return options.table_names.empty() ? absl::OkStatus() : select_tables(options.table_names, schema);
}

backup::TableSelection list_selected_tables(const Options& options, const backup::Manifest& manifest) {
  if (options.transfer.keyspace_name.empty() && options.table_names.empty()) return std::nullopt;
  std::vector<uint64_t> table_ids;
  for (const catalog::TableDescriptor& table : manifest.schema().tables()) table_ids.push_back(table.table_id());
  std::sort(table_ids.begin(), table_ids.end());
  return table_ids;
}

// Equal for two runs only if one may continue the other.
std::string make_restore_id(const Options& options, const backup::Manifest& manifest) {
  const auto& keyspaces = manifest.schema().keyspaces();
  uint64_t selection_id = keyspaces.size() == 1 ? keyspaces[0].keyspace_id() : 0;
  if (!options.table_names.empty()) {
    for (const catalog::TableDescriptor& table : manifest.schema().tables()) selection_id ^= table.table_id();
  }
  return fmt::format("{:016x}-{:016x}", manifest.backup_id(), selection_id);
}

// `request` has the targets of the counter tables with an ordinary store, whose increments only this release sums.
absl::Status check_counter_sums(backup::WriteRequest request, const backup::RowBlock& block) {
  if (std::ranges::none_of(block.table_ids(), [&](uint64_t id) { return request.targets().contains(id); }))
    return absl::OkStatus();
  *request.mutable_block() = block;
  return backup::decode_row_block(request, /*now_micros=*/0).status();
}

// Sets the size in `report` to that of the selected blocks, and returns their latest read time.
absl::StatusOr<ClockMicros> verify_files(const Options& options, const backup::Manifest& manifest,
                                         backup::Report& report) {
  const std::string& directory = options.transfer.directory;
  const backup::TableSelection tables = list_selected_tables(options, manifest);
  backup::WriteRequest counter_request;
  for (const catalog::TableDescriptor& table : manifest.schema().tables()) {
    if (catalog::has_wrong_counter_store(table))
      (*counter_request.mutable_targets())[table.table_id()] =
          backup::make_store({table.table_id(), 1, kCounterStoreFormat});
  }
  std::vector<ClockMicros> read_times(manifest.files_size() + 1);
  std::atomic<uint64_t> total_bytes = 0;
  const auto verify_file = [&](size_t index) -> absl::Status {
    const backup::ShardFile& file = manifest.files(static_cast<int>(index));
    const auto check_block = [&](const backup::RowBlock& block) {
      read_times[index] = std::max<ClockMicros>(read_times[index], block.read_time_micros());
      return check_counter_sums(counter_request, block);
    };
    TIDEMARK_ASSIGN_OR_RETURN(const uint64_t size_bytes, backup::read_shard_file(directory, file, tables, check_block));
    total_bytes += size_bytes;
    return options.verifies_only ? backup::verify_index(directory, file) : absl::OkStatus();
  };
  TIDEMARK_RETURN_IF_ERROR(
      run_parallel_steps("Verifying checksums", manifest.files_size(), options.transfer.concurrency, verify_file));
  report.set_size_bytes(static_cast<double>(total_bytes));
  return std::ranges::max(read_times);
}

// Returns what converts an expiry time from the source's cluster time to the target's, at the same wall clock time.
absl::StatusOr<int64_t> compute_expiry_shift(ClusterClient& client, const backup::Manifest& manifest) {
  constexpr int64_t kMinShiftMicros = 250'000;  // Exceeds the drift and the difference of the version leads.
  TIDEMARK_ASSIGN_OR_RETURN(const cluster::ClusterRecord record, client.fetch_record());
  // TTLs run on the cluster time, so a step of the source's own wall clocks does not affect them.
  if (manifest.cluster_id() == 0 || manifest.cluster_id() == record.cluster_id()) return 0;
  const int64_t shift_micros =
      backup::find_wall_offset(backup::list_wall_offsets(record), client.estimate_cluster_time()) -
      manifest.wall_offset_micros();
  return std::abs(shift_micros) < kMinShiftMicros ? 0 : shift_micros;
}

// Returns the number of rows written.
absl::StatusOr<uint64_t> write_rows(ClusterClient& client, const Options& options, const backup::Manifest& manifest,
                                    TargetTables targets) {
  for (const uint64_t table_id : manifest.empty_table_ids()) targets.erase(table_id);
  if (targets.empty()) return 0;
  TIDEMARK_ASSIGN_OR_RETURN(const int64_t shift_micros, compute_expiry_shift(client, manifest));
  std::atomic<uint64_t> row_count = 0;
  const auto write_block = [&](uint32_t shard, backup::RowBlock block, uint64_t& last_row_hash) -> absl::Status {
    backup::WriteRequest request;
    std::set<uint64_t> keyspace_ids;
    for (const uint64_t table_id : block.table_ids()) {
      if (!targets.contains(table_id)) continue;
      const TargetTable& target = targets.at(table_id);
      (*request.mutable_targets())[table_id] = target.store;
      if (keyspace_ids.insert(target.guard.keyspace_id()).second) *request.add_guards() = target.guard;
    }
    if (request.targets().empty()) return absl::OkStatus();
    if (shift_micros != 0) TIDEMARK_RETURN_IF_ERROR(backup::shift_expiry_times(shift_micros, block));
    request.set_shard(shard);
    *request.mutable_block() = std::move(block);
    backup::WriteReply reply;
    do {
      request.set_start_offset(reply.next_offset());
      TIDEMARK_ASSIGN_OR_RETURN(reply, client.call_replica<backup::WriteReply>({shard}, "/v1/restore/rows", request));
      if (!reply.refusal().empty()) return absl::AbortedError(reply.refusal());
    } while (reply.next_offset() != 0);
    if (reply.row_count() == 0) return absl::OkStatus();
    if (reply.first_row_hash() == 0) {
      // Release 0.5 counts each piece of a large row. The block counts rows once, but also expired and unselected ones.
      row_count += std::min(reply.row_count(), request.block().row_count());
    } else {
      row_count += reply.row_count() - (reply.first_row_hash() == last_row_hash ? 1 : 0);
    }
    last_row_hash = reply.last_row_hash();
    return absl::OkStatus();
  };
  const backup::TableSelection tables = list_selected_tables(options, manifest);
  const auto write_file = [&](size_t index) {
    const backup::ShardFile& file = manifest.files(static_cast<int>(index));
    uint64_t last_row_hash = 0;
    const auto write_shard_block = [&](backup::RowBlock block) {
      return write_block(file.shard(), std::move(block), last_row_hash);
    };
    backup::BlockCombiner combiner(write_shard_block);
    const auto add_block = [&](backup::RowBlock block) { return combiner.add_block(std::move(block)); };
    TIDEMARK_RETURN_IF_ERROR(backup::read_shard_file(options.transfer.directory, file, tables, add_block).status());
    return combiner.flush_blocks();
  };
  // A shard has a fixed number of writes in flight, so the rate is proportional to this count. The default gives each
  // node the load that it has in a cluster of three.
  constexpr size_t kMaxDefaultConcurrency = 128;
  const size_t region_node_count = std::max<size_t>(client.list_live_addresses().size() / kReplicaCount, 1);
  const size_t concurrency = options.has_concurrency
                                 ? options.transfer.concurrency
                                 : std::min(options.transfer.concurrency * region_node_count, kMaxDefaultConcurrency);
  TIDEMARK_RETURN_IF_ERROR(
      run_parallel_steps("Writing rows", manifest.files_size(), concurrency, write_file, &row_count));
  return row_count.load();
}

absl::Status change_cluster(ClusterClient& client, SchemaRestorer& restorer, const Options& options,
                            const backup::Manifest& manifest, backup::Report& report) {
  TIDEMARK_ASSIGN_OR_RETURN(TargetTables targets, restorer.create_tables());
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t row_count, write_rows(client, options, manifest, std::move(targets)));
  report.set_row_count(static_cast<double>(row_count));
  return restorer.finish_keyspaces(report);
}

// A node of an older release would accept the descriptors, and drop the fields that it does not know.
absl::Status check_target_format(ClusterClient& client, const backup::Manifest& manifest) {
  const format::FormatVersion required_format = std::max(manifest.cluster_format(), format::kOldestActiveFormat);
  TIDEMARK_ASSIGN_OR_RETURN(const cluster::ClusterRecord record, client.fetch_record());
  if (record.active_format() >= required_format) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the restore needs format {}, but the cluster is in format {}; upgrade it and run 'tidemark upgrade "
                  "finalize' first",
                  required_format, record.active_format()));
}

// List elements are ordered by the cluster time of their writes, so later appends need a time after `read_micros`.
absl::Status wait_for_read_time(const ClusterClient& client, ClockMicros read_micros) {
  constexpr ClockMicros kClockErrorMicros = 250'000;  // Between the readings of two nodes.
  const ClockMicros now_micros = client.estimate_cluster_time();
  if (read_micros > now_micros + client.get_retry_period() / std::chrono::microseconds(1) + kClockErrorMicros) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster time is {:.1f} s behind the backup's, so later appends to lists would be misordered; "
                    "repeat the command then",
                    static_cast<double>(read_micros - now_micros) / 1e6));
  }
  if (read_micros + kClockErrorMicros > now_micros)
    std::this_thread::sleep_for(std::chrono::microseconds(read_micros + kClockErrorMicros - now_micros));
  return absl::OkStatus();
}

absl::Status restore_backup(const Options& options) {
  const TransferOptions& transfer = options.transfer;
  TIDEMARK_ASSIGN_OR_RETURN(backup::Manifest manifest, backup::read_manifest(transfer.directory));
  TIDEMARK_RETURN_IF_ERROR(select_schema(options, manifest));
  backup::Report report;
  if (options.verifies_only) {
    TIDEMARK_RETURN_IF_ERROR(verify_files(options, manifest, report).status());
    report.set_row_count(static_cast<double>(manifest.row_count()));
    print_transfer_report("Verified", manifest, std::move(report), transfer.admin.prints_json);
    return absl::OkStatus();
  }
  if (transfer.admin.url.empty()) return absl::InvalidArgumentError(kAdminRequiredMessage);
  TIDEMARK_ASSIGN_OR_RETURN(const auto client, ClusterClient::create_client(transfer));
  TIDEMARK_RETURN_IF_ERROR(check_target_format(*client, manifest));
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros read_micros, verify_files(options, manifest, report));
  SchemaRestorer restorer(*client, manifest, make_restore_id(options, manifest), options.returns_withdrawn_access);
  TIDEMARK_RETURN_IF_ERROR(restorer.check_target());
  TIDEMARK_RETURN_IF_ERROR(wait_for_read_time(*client, read_micros));
  if (const absl::Status status = change_cluster(*client, restorer, options, manifest, report); !status.ok()) {
    return {status.code(), std::string(status.message()) + "; if the restore is incomplete, repeat the command"};
  }
  print_transfer_report("Restored", manifest, std::move(report), transfer.admin.prints_json);
  return absl::OkStatus();
}

absl::StatusOr<ClockMicros> parse_time(const std::string& text) {
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) && time > absl::UnixEpoch() &&
      time < absl::InfiniteFuture())
    return absl::ToUnixMicros(time);
  return absl::InvalidArgumentError(fmt::format("--at {:?} is no RFC 3339 time, such as 2030-01-31T09:30:00Z", text));
}

absl::Status restore_archive(Options options) {
  ReplayOptions replay{options.transfer.directory, options.transfer.keyspace_name, options.table_names};
  replay.thread_count = options.transfer.concurrency;
  replay.is_cluster_time = options.is_cluster_time;
  TIDEMARK_ASSIGN_OR_RETURN(replay.time_micros, parse_time(options.time_text));
  if (!options.verifies_only) {
    if (options.transfer.admin.url.empty()) return absl::InvalidArgumentError(kAdminRequiredMessage);
    // The replay can take long.
    TIDEMARK_ASSIGN_OR_RETURN(const auto client, ClusterClient::create_client(options.transfer));
  }
  spdlog::set_level(spdlog::level::off);
  std::error_code error;
  if (options.scratch_directory.empty()) options.scratch_directory = std::filesystem::temp_directory_path(error);
  std::string directory = options.scratch_directory + "/tidemark-restore-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr)
    return absl::ErrnoToStatus(errno, fmt::format("cannot create a directory in {:?}", options.scratch_directory));
  options.transfer.directory = directory;
  absl::Status status = replay_archive(replay, directory);
  if (status.ok()) status = restore_backup(options);
  status.Update(storage::get_posix_file_system().remove_entry(directory));
  return status;
}

absl::Status run_restore(const Options& options) {
  if (!options.time_text.empty()) return restore_archive(options);
  if (backup::ArchiveStore::is_archive(options.transfer.directory))
    return absl::InvalidArgumentError("the directory is an archive, so --keyspace and --at are required");
  if (options.verifies_only && !(options.transfer.keyspace_name.empty() && options.table_names.empty()))
    return absl::InvalidArgumentError("--verify-only excludes --keyspace and --table, except for an archive");
  return restore_backup(options);
}

}  // namespace

void add_restore_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("restore", "Load a backup, a part of it, or an archived keyspace into a running cluster");
  add_transfer_options(command, options->transfer);
  command.get_option("--admin")->required(false);
  command.add_option("--as", options->new_keyspace_name, "Give the restored keyspace this name")
      ->check(describe_name_error);
  command.add_option("--table", options->table_names, "Only these tables of the keyspace");
  command.add_flag("--return-withdrawn-access", options->returns_withdrawn_access,
                   "Also create the roles and grants that may have been dropped or revoked since the backup");
  command.add_flag("--verify-only", options->verifies_only, "Only check the backup's files; needs no cluster");
  command.add_option("--at", options->time_text, "Restore from an archive, as of this RFC 3339 time")
      ->needs("--keyspace")
      ->check([](const std::string& text) { return std::string(parse_time(text).status().message()); });
  command
      .add_flag("--cluster-time", options->is_cluster_time, "--at is no wall clock time, but a time as in WRITETIME")
      ->needs("--at");
  command
      .add_option("--scratch-directory", options->scratch_directory,
                  "Where --at merges the rows; by default, the directory for temporary files")
      ->needs("--at");
  set_command_action(command, [options, &command] {
    options->has_concurrency = command.count("--concurrency") > 0;
    return run_restore(*options);
  });
}

}  // namespace tidemark::cli

#include <fmt/format.h>

#include "backup/backup_files.h"
#include "cli/backup/parallel_steps.h"
#include "cli/backup/schema_reader.h"
#include "cli/backup/schema_restorer.h"
#include "cli/backup/transfer_report.h"
#include "cli/command.h"
#include "cql/schema/descriptor_builder.h"
#include "cql/system/system_tables.h"

namespace tidemark::cli {
namespace {

struct Options {
  TransferOptions transfer;
  std::string new_keyspace_name;
  bool verifies_only = false;
};

// Returns an empty string for a name that CREATE KEYSPACE accepts.
std::string describe_name_error(const std::string& name) {
  if (cql::is_reserved_keyspace(name)) return "the name is reserved for a system keyspace";
  return std::string(cql::validate_object_name("Keyspace", name).message());
}

// Reduces the schema to what `options` select, under the name that it shall have.
absl::Status select_schema(const Options& options, backup::Manifest& manifest) {
  const std::string& name =
      options.transfer.keyspace_name.empty() ? manifest.keyspace_name() : options.transfer.keyspace_name;
  if (!name.empty() && !select_keyspace(*manifest.mutable_schema(), name).ok()) {
    return absl::NotFoundError(fmt::format("the backup has no keyspace {:?}", name));
  }
  if (options.new_keyspace_name.empty()) return absl::OkStatus();
  if (name.empty()) return absl::InvalidArgumentError("--as needs --keyspace, since this is a backup of a cluster");
  manifest.mutable_schema()->mutable_keyspaces(0)->set_name(options.new_keyspace_name);
  return absl::OkStatus();
}

// Equal for two runs only if one may continue the other.
std::string make_restore_id(const backup::Manifest& manifest) {
  const auto& keyspaces = manifest.schema().keyspaces();
  return fmt::format("{:016x}-{:016x}", manifest.backup_id(), keyspaces.size() == 1 ? keyspaces[0].keyspace_id() : 0);
}

absl::Status verify_files(const TransferOptions& options, const backup::Manifest& manifest) {
  return run_parallel_steps("Verifying checksums", manifest.files_size(), options.concurrency, [&](size_t index) {
    return backup::read_shard_file(options.directory, manifest.files(static_cast<int>(index)),
                                   [](const backup::RowBlock& /*block*/) { return absl::OkStatus(); });
  });
}

// Returns the number of rows written.
absl::StatusOr<uint64_t> write_rows(ClusterClient& client, const TransferOptions& options,
                                    const backup::Manifest& manifest, std::map<uint64_t, backup::Store> stores) {
  for (const uint64_t table_id : manifest.empty_table_ids()) stores.erase(table_id);
  std::atomic<uint64_t> row_count = 0;
  const auto write_block = [&](uint32_t shard, backup::RowBlock block) -> absl::Status {
    backup::WriteRequest request;
    for (const uint64_t table_id : block.table_ids()) {
      if (stores.contains(table_id)) (*request.mutable_targets())[table_id] = stores.at(table_id);
    }
    if (request.targets().empty()) return absl::OkStatus();
    request.set_shard(shard);
    *request.mutable_block() = std::move(block);
    TIDEMARK_ASSIGN_OR_RETURN(const auto reply,
                              client.call_replica<backup::WriteReply>({shard}, "/v1/restore/rows", std::move(request)));
    row_count += reply.row_count();
    return absl::OkStatus();
  };
  const auto write_file = [&](size_t index) {
    const backup::ShardFile& file = manifest.files(static_cast<int>(index));
    return backup::read_shard_file(options.directory, file,
                                   [&](backup::RowBlock block) { return write_block(file.shard(), std::move(block)); });
  };
  TIDEMARK_RETURN_IF_ERROR(
      run_parallel_steps("Writing rows", manifest.files_size(), options.concurrency, write_file, &row_count));
  return row_count.load();
}

absl::Status change_cluster(ClusterClient& client, SchemaRestorer& restorer, bool needs_rows,
                            const TransferOptions& options, const backup::Manifest& manifest, backup::Report& report) {
  if (needs_rows) {
    TIDEMARK_ASSIGN_OR_RETURN(auto stores, restorer.create_tables());
    TIDEMARK_ASSIGN_OR_RETURN(const uint64_t row_count, write_rows(client, options, manifest, std::move(stores)));
    report.set_row_count(static_cast<double>(row_count));
  }
  return restorer.finish_keyspaces(report);
}

absl::Status restore_backup(const Options& options) {
  const TransferOptions& transfer = options.transfer;
  TIDEMARK_ASSIGN_OR_RETURN(backup::Manifest manifest, backup::read_manifest(transfer.directory));
  TIDEMARK_RETURN_IF_ERROR(select_schema(options, manifest));
  backup::Report report;
  if (options.verifies_only) {
    TIDEMARK_RETURN_IF_ERROR(verify_files(transfer, manifest));
    report.set_row_count(static_cast<double>(manifest.row_count()));
    print_transfer_report("Verified", manifest, std::move(report), transfer.admin.prints_json);
    return absl::OkStatus();
  }
  if (transfer.admin.url.empty()) return absl::InvalidArgumentError("--admin is required, except with --verify-only");
  TIDEMARK_ASSIGN_OR_RETURN(const auto client, ClusterClient::create_client(transfer));
  TIDEMARK_RETURN_IF_ERROR(verify_files(transfer, manifest));
  SchemaRestorer restorer(*client, manifest.schema(), make_restore_id(manifest));
  TIDEMARK_ASSIGN_OR_RETURN(const bool needs_rows, restorer.check_target());
  if (const absl::Status status = change_cluster(*client, restorer, needs_rows, transfer, manifest, report);
      !status.ok()) {
    return {status.code(), std::string(status.message()) + "; the restore is incomplete: repeat the command"};
  }
  print_transfer_report("Restored", manifest, std::move(report), transfer.admin.prints_json);
  return absl::OkStatus();
}

}  // namespace

void add_restore_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("restore", "Load a backup, or one keyspace of it, into a running cluster");
  add_transfer_options(command, options->transfer);
  command.get_option("--admin")->required(false);
  command.add_option("--as", options->new_keyspace_name, "Give the restored keyspace this name")
      ->check(describe_name_error);
  command.add_flag("--verify-only", options->verifies_only, "Only check the backup's files; needs no cluster")
      ->excludes("--keyspace");
  set_command_action(command, [options] { return restore_backup(*options); });
}

}  // namespace tidemark::cli

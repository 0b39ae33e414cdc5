#include <fmt/format.h>
#include <sys/stat.h>

#include <random>

#include "backup/backup_files.h"
#include "catalog/descriptor_records.h"
#include "cli/backup/schema_reader.h"
#include "cli/backup/shard_copier.h"
#include "cli/backup/transfer_report.h"
#include "cli/command.h"

namespace tidemark::cli {
namespace {

absl::StatusOr<backup::Schema> read_selected_schema(ClusterClient& client, const std::string& keyspace_name) {
  TIDEMARK_ASSIGN_OR_RETURN(backup::Schema schema, read_schema(client, keyspace_name, RoleSelection::kAll));
  if (!keyspace_name.empty()) TIDEMARK_RETURN_IF_ERROR(select_keyspace(schema, keyspace_name));
  return schema;
}

// Omits the tables that are being truncated.
StoreTables list_live_stores(const backup::Schema& schema) {
  StoreTables stores;
  for (const catalog::TableDescriptor& table : schema.tables()) {
    if (table.state() != catalog::OBJECT_STATE_LIVE) continue;
    stores[catalog::get_store_name(table)] = table.keyspace_name() + "." + table.name();
  }
  return stores;
}

// A store that was fenced during the copy has lost its rows in some shards only, so none of them is kept.
void exclude_changed_tables(StoreTables copied_stores, backup::Manifest& manifest, backup::Report& report) {
  for (const catalog::TableDescriptor& table : manifest.schema().tables()) {
    if (table.state() != catalog::OBJECT_STATE_LIVE || copied_stores.erase(catalog::get_store_name(table)) == 0) {
      manifest.add_empty_table_ids(table.table_id());
    }
  }
  for (const auto& [store_name, table_name] : copied_stores) {
    report.add_warnings(
        fmt::format("{} was dropped or truncated during the backup, which has no rows of it", table_name));
  }
}

absl::Status create_backup(const TransferOptions& options) {
  ::umask(S_IRWXG | S_IRWXO);  // The files hold the tenants' data and password hashes.
  TIDEMARK_ASSIGN_OR_RETURN(const auto client, ClusterClient::create_client(options));
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  const absl::StatusOr<std::unique_ptr<ClusterSnapshot>> snapshot = ClusterSnapshot::take_snapshot(*client);
  if (!absl::IsUnimplemented(snapshot.status())) TIDEMARK_RETURN_IF_ERROR(snapshot.status());
  // A later schema defines every table, column and type field of the snapshot, and no store that was fenced in it.
  backup::Manifest manifest;
  TIDEMARK_ASSIGN_OR_RETURN(*manifest.mutable_schema(), read_selected_schema(*client, options.keyspace_name));
  const auto elapsed = std::chrono::ceil<std::chrono::microseconds>(std::chrono::steady_clock::now() - start_time);
  manifest.set_start_time_micros(client->estimate_cluster_time() - elapsed.count());
  std::random_device random;
  manifest.set_backup_id(std::uniform_int_distribution<uint64_t>()(random));
  manifest.set_cluster_name(client->get_cluster_name());
  manifest.set_keyspace_name(options.keyspace_name);

  StoreTables stores = list_live_stores(manifest.schema());
  TIDEMARK_RETURN_IF_ERROR(backup::create_backup_directory(options.directory));
  TIDEMARK_RETURN_IF_ERROR(copy_shards(*client, options, snapshot.ok() ? snapshot->get() : nullptr, stores, manifest));
  backup::Report report;
  if (!snapshot.ok()) {
    report.add_warnings("nodes before release 0.3 take no snapshot, so the backup may hold part of a concurrent batch");
    TIDEMARK_ASSIGN_OR_RETURN(*manifest.mutable_schema(), read_selected_schema(*client, options.keyspace_name));
  }
  exclude_changed_tables(std::move(stores), manifest, report);
  TIDEMARK_RETURN_IF_ERROR(backup::write_manifest(options.directory, manifest));
  report.set_row_count(static_cast<double>(manifest.row_count()));
  print_transfer_report("Created", manifest, std::move(report), options.admin.prints_json);
  return absl::OkStatus();
}

}  // namespace

void add_backup_command(CLI::App& app) {
  const auto options = std::make_shared<TransferOptions>();
  CLI::App& command = *app.add_subcommand("backup", "Copy the running cluster or one keyspace into a new directory");
  add_transfer_options(command, *options);
  set_command_action(command, [options] { return create_backup(*options); });
}

}  // namespace tidemark::cli

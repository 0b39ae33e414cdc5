#include <fmt/format.h>
#include <sys/stat.h>

#include <random>

#include "backup/backup_files.h"
#include "backup/store.h"
#include "catalog/descriptor_records.h"
#include "cli/backup/parallel_steps.h"
#include "cli/backup/schema_reader.h"
#include "cli/backup/transfer_report.h"
#include "cli/command.h"

namespace tidemark::cli {
namespace {

constexpr int kMaxStoresPerRequest = 2000;

// The "keyspace.table" of each store.
using StoreTables = std::map<StoreName, std::string>;

// Copies the rows that `store_names` have in one shard to its file.
absl::StatusOr<backup::ShardFile> copy_shard(ClusterClient& client, const std::string& directory, uint32_t shard,
                                             const StoreTables& store_names, std::atomic<uint64_t>& row_count) {
  backup::StoresRequest stores_request;
  stores_request.set_shard(shard);
  TIDEMARK_ASSIGN_OR_RETURN(auto listing,
                            client.call_replica<backup::StoresReply>(shard, "/v1/backup/stores", stores_request));
  auto& stores = *listing.mutable_stores();
  keep_elements(stores, [&](const backup::Store& store) { return store_names.contains(get_store_name(store)); });

  backup::ShardFileWriter writer(directory, shard);
  backup::RowsRequest request;
  request.set_shard(shard);
  for (int index = 0; index < stores.size();) {
    request.mutable_stores()->Assign(stores.begin() + index,
                                     stores.begin() + std::min(stores.size(), index + kMaxStoresPerRequest));
    TIDEMARK_ASSIGN_OR_RETURN(const auto reply,
                              client.call_replica<backup::RowsReply>(shard, "/v1/backup/rows", request));
    if (!reply.block().table_ids().empty()) TIDEMARK_RETURN_IF_ERROR(writer.append_block(reply.block()));
    row_count += reply.block().row_count();
    index += static_cast<int>(reply.finished_store_count());
    *request.mutable_position() = reply.position();
  }
  return writer.finish_file();
}

absl::Status copy_shards(ClusterClient& client, const TransferOptions& options, const StoreTables& store_names,
                         backup::Manifest& manifest) {
  std::vector<backup::ShardFile> files(kShardCount);
  std::atomic<uint64_t> row_count = 0;
  const auto copy_step = [&](size_t shard) -> absl::Status {
    TIDEMARK_ASSIGN_OR_RETURN(files[shard], copy_shard(client, options.directory, shard, store_names, row_count));
    return absl::OkStatus();
  };
  TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Copying", kShardCount, options.concurrency, copy_step, &row_count));
  for (backup::ShardFile& file : files) {
    if (file.size_bytes() > 0) *manifest.add_files() = std::move(file);
  }
  manifest.set_row_count(row_count);
  return absl::OkStatus();
}

absl::StatusOr<backup::Schema> read_selected_schema(ClusterClient& client, const std::string& keyspace_name,
                                                    RoleSelection role_selection) {
  TIDEMARK_ASSIGN_OR_RETURN(backup::Schema schema, read_schema(client, keyspace_name, role_selection));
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
  backup::Manifest manifest;
  TIDEMARK_ASSIGN_OR_RETURN(*manifest.mutable_schema(),
                            read_selected_schema(*client, options.keyspace_name, RoleSelection::kNone));
  const auto elapsed = std::chrono::ceil<std::chrono::microseconds>(std::chrono::steady_clock::now() - start_time);
  manifest.set_start_time_micros(client->estimate_cluster_time() - elapsed.count());
  std::random_device random;
  manifest.set_backup_id(std::uniform_int_distribution<uint64_t>()(random));
  manifest.set_cluster_name(client->get_cluster_name());
  manifest.set_keyspace_name(options.keyspace_name);

  StoreTables stores = list_live_stores(manifest.schema());
  TIDEMARK_RETURN_IF_ERROR(backup::create_backup_directory(options.directory));
  TIDEMARK_RETURN_IF_ERROR(copy_shards(*client, options, stores, manifest));

  // The later schema defines every column and type field that the copied rows use.
  TIDEMARK_ASSIGN_OR_RETURN(*manifest.mutable_schema(),
                            read_selected_schema(*client, options.keyspace_name, RoleSelection::kAll));
  backup::Report report;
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

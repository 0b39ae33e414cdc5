#include "cli/backup/schema_reader.h"

#include <fmt/format.h>

#include <set>

#include "catalog/descriptor_records.h"
#include "cli/backup/parallel_steps.h"
#include "cql/query/table_schema.h"
#include "model/token.h"

namespace tidemark::cli {
namespace {

// These requests mostly wait for another region.
constexpr size_t kThreadCount = 32;

// Removes the tables of dropped keyspaces. Returns false if a table uses a type that its keyspace lacks, which happens
// when the two change between pages.
bool reconcile_tables(backup::Schema& schema) {
  std::map<uint64_t, std::set<std::string>> type_names;
  for (const catalog::KeyspaceDescriptor& keyspace : schema.keyspaces()) {
    std::set<std::string>& names = type_names[keyspace.keyspace_id()];
    for (const catalog::UserType& type : keyspace.user_types()) names.insert(type.name());
  }
  keep_elements(*schema.mutable_tables(), [&](const auto& table) { return type_names.contains(table.keyspace_id()); });
  for (const catalog::TableDescriptor& table : schema.tables()) {
    for (const catalog::Attribute& attribute : table.attributes()) {
      for (const std::string& name : attribute.user_type_names()) {
        if (!type_names[table.keyspace_id()].contains(name)) return false;
      }
    }
  }
  return true;
}

absl::Status read_pages(ClusterClient& client, backup::SchemaRequest request, const SnapshotSchemaSource* source,
                        backup::Schema& schema) {
  RequestTarget target{request.shard()};
  if (source != nullptr) {
    target.admin_addresses = &source->snapshot.get_holders(request.shard());
    request.set_snapshot_id(source->snapshot.get_id());
    request.set_max_removal_micros(source->max_removal_micros);
  }
  do {
    schema.Clear();
    do {
      TIDEMARK_ASSIGN_OR_RETURN(const auto page,
                                client.call_replica<backup::SchemaPage>(target, "/v1/backup/schema", request));
      if (!page.removed_name().empty()) {
        return absl::AbortedError(
            fmt::format("the snapshot was delayed, and {} was dropped or truncated meanwhile; start a new backup",
                        page.removed_name()));
      }
      client.observe_cluster_time(page.clock_micros());
      schema.MergeFrom(page.schema());
      request.set_cursor(page.next_cursor());
    } while (!request.cursor().empty());
    request.clear_snapshot_id();  // The snapshot would return the same pages again.
  } while (!reconcile_tables(schema));
  if (!request.keyspace_name().empty()) schema.clear_roles();  // A role of the same name.
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<backup::Schema> read_schema(ClusterClient& client, const std::string& keyspace_name,
                                           RoleSelection role_selection, const SnapshotSchemaSource* source,
                                           UnfinishedDrops drops) {
  std::vector<backup::SchemaRequest> requests;
  if (!keyspace_name.empty()) {
    requests.emplace_back().set_keyspace_name(keyspace_name);
    requests.back().set_shard(to_underlying(get_partition_shard(keyspace_name)));
  }
  if (keyspace_name.empty() || role_selection != RoleSelection::kNone) {
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      requests.emplace_back().set_shard(shard);
      requests.back().set_lists_dropped_roles(role_selection == RoleSelection::kAllAndDropped);
      requests.back().set_reads_only_roles(!keyspace_name.empty());
    }
  }
  std::vector<backup::Schema> parts(requests.size());
  TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Reading the schema", requests.size(), kThreadCount, [&](size_t index) {
    requests[index].set_lists_unfinished_drops(drops == UnfinishedDrops::kList);
    return read_pages(client, requests[index], source, parts[index]);
  }));
  backup::Schema schema;
  for (backup::Schema& part : parts) schema.MergeFrom(std::exchange(part, {}));
  if (role_selection == RoleSelection::kNone) schema.clear_roles();
  return schema;
}

backup::StoreSelection select_stores(const backup::Schema& schema) {
  std::map<uint64_t, const catalog::KeyspaceDescriptor*> keyspaces;
  for (const catalog::KeyspaceDescriptor& keyspace : schema.keyspaces()) keyspaces[keyspace.keyspace_id()] = &keyspace;
  backup::StoreSelection stores;
  for (const catalog::TableDescriptor& table : schema.tables()) {
    // A table that is being truncated has lost its rows in some shards only, so none of them is copied.
    if (table.state() != catalog::OBJECT_STATE_LIVE) continue;
    const StoreName store_name = catalog::get_store_name(table);
    backup::Store& store = stores[store_name] = backup::make_store(store_name);
    const auto table_schema = cql::TableSchema::create_schema(*keyspaces.at(table.keyspace_id()), table);
    store.set_has_clustering_scales(table_schema.ok() && (*table_schema)->has_clustering_scales);
    store.set_has_wrong_counter_store(table_schema.ok() && (*table_schema)->has_wrong_counter_store);
  }
  return stores;
}

absl::Status select_keyspace(backup::Schema& schema, const std::string& keyspace_name) {
  keep_elements(*schema.mutable_keyspaces(), [&](const auto& keyspace) { return keyspace.name() == keyspace_name; });
  if (schema.keyspaces().empty()) return absl::NotFoundError(fmt::format("there is no keyspace {:?}", keyspace_name));
  const auto is_in_keyspace = [keyspace_id = schema.keyspaces(0).keyspace_id()](const auto& table_or_grant) {
    return table_or_grant.keyspace_id() == keyspace_id;
  };
  keep_elements(*schema.mutable_tables(), is_in_keyspace);
  for (catalog::RoleDescriptor& role : *schema.mutable_roles()) {
    keep_elements(*role.mutable_grants(), is_in_keyspace);
    role.clear_is_superuser();
  }
  keep_elements(*schema.mutable_roles(), [](const auto& role) { return !role.grants().empty(); });
  return absl::OkStatus();
}

}  // namespace tidemark::cli

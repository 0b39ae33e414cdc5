#include "cql/schema/index_executor.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include "catalog/paxos/paxos_timeouts.h"
#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/schema/catalog_reader.h"
#include "cql/schema/descriptor_builder.h"
#include "cql/schema/index_definition.h"
#include "cql/schema/schema_change.h"
#include "cql/system/system_tables.h"

namespace tidemark::cql {
namespace {

using catalog::ChangeCallback;
using catalog::KeyspaceDescriptor;
using catalog::SchemaEvent;
using catalog::TableDescriptor;

struct IndexListing {
  absl::flat_hash_set<std::string> index_names;  // Of the keyspace.
  std::optional<TableDescriptor> table;          // Of the statement.
  std::optional<TableDescriptor> name_owner;     // A table that has an index with the statement's name.
};

Coroutine<absl::StatusOr<IndexListing>> list_indexes(catalog::Catalog& catalog, const KeyspaceDescriptor& keyspace,
                                                     const CreateIndex& statement) {
  IndexListing listing;
  const std::function<void(TableDescriptor)> add_table = [&](TableDescriptor table) {
    if (table.keyspace_id() != keyspace.keyspace_id()) return;
    for (const catalog::IndexDescriptor& index : table.indexes()) {
      listing.index_names.insert(index.name());
      if (index.name() == statement.index_name) listing.name_owner = table;
    }
    if (table.name() == statement.table.name) listing.table = std::move(table);
  };
  TIDEMARK_CO_RETURN_IF_ERROR(co_await visit_tables(catalog, keyspace.name(), add_table));
  co_return listing;
}

// Follows Cassandra, so that a DROP INDEX of a migration script finds the index.
std::string derive_index_name(const CreateIndex& statement, const IndexListing& listing) {
  constexpr size_t kMaxSuffixBytes = 12;
  std::string stem = statement.table.name + "_" + statement.column_name;
  std::erase_if(stem, [](unsigned char character) { return !absl::ascii_isalnum(character) && character != '_'; });
  stem.resize(std::min(stem.size(), kMaxIndexNameBytes - kMaxSuffixBytes));
  std::string name = stem + "_idx";
  for (int number = 1; listing.index_names.contains(name); ++number) name = fmt::format("{}_idx_{}", stem, number);
  return name;
}

Coroutine<absl::StatusOr<bool>> create_index(OperationPointer operation, const CreateIndex& statement,
                                             const KeyspaceDescriptor& keyspace) {
  TIDEMARK_CO_ASSIGN_OR_RETURN(const IndexListing listing,
                               co_await list_indexes(operation->catalog, keyspace, statement));
  if (!listing.table) co_return make_invalid_error("Table '{}' doesn't exist", statement.table.name);
  // The table that has the name refuses or records the statement.
  const TableDescriptor& table = listing.name_owner ? *listing.name_owner : *listing.table;
  catalog::IndexDescriptor index;
  if (!listing.name_owner) {
    TIDEMARK_CO_ASSIGN_OR_RETURN(index, build_index(statement, keyspace, table));
  }
  index.set_name(statement.index_name.empty() ? derive_index_name(statement, listing) : statement.index_name);
  const absl::StatusOr<bool> is_created = co_await await_change([&](auto on_done) {
    operation->catalog.create_index({keyspace.name(), keyspace.keyspace_id(), table.name()}, table.table_id(), index,
                                    statement.conditional, std::move(on_done), operation->catalog_statement);
  });
  // The name has been taken or freed since the listing.
  if (!absl::IsAborted(is_created.status()) && !(listing.name_owner && absl::IsNotFound(is_created.status())))
    co_return is_created;
  if (operation->catalog_statement->get_age() > catalog::kUpdateTimeout)
    co_return absl::DeadlineExceededError(std::string(is_created.status().message()));
  co_return co_await create_index(operation, statement, keyspace);
}

SchemaEvent make_table_event(const QualifiedName& table) {
  return make_event(SchemaEvent::Change::kUpdated, SchemaEvent::Target::kTable, table);
}

}  // namespace

ResultCoroutine execute_statement(const OperationPointer& operation, const CreateIndex& statement) {
  if (!statement.index_name.empty())
    TIDEMARK_CO_RETURN_IF_ERROR(validate_object_name("Index", statement.index_name, kMaxIndexNameBytes));
  const auto apply_change = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
    start_coroutine(create_index(operation, statement, keyspace), std::move(on_done));
  };
  const SchemaChange change{.event = make_table_event(statement.table),
                            .freshness = catalog::Freshness::kCached,
                            .apply_change = apply_change};
  co_return co_await run_change(operation, change);
}

ResultCoroutine execute_statement(const OperationPointer& operation, const DropIndex& statement) {
  const QualifiedName& index = statement.index;
  if (is_system_keyspace(index.keyspace)) co_return make_system_keyspace_error(index.keyspace);
  absl::StatusOr<QueryResult> result = QueryResult{encode_void_result()};
  if (statement.conditional == Conditional::kNo)
    result = make_invalid_error("Index '{}.{}' doesn't exist", index.keyspace, index.name);
  const absl::StatusOr<catalog::KeyspacePointer> keyspace = co_await authorize_keyspace(
      operation->catalog, operation->role, index.keyspace, catalog::PERMISSION_ALTER, catalog::Freshness::kStrong);
  if (absl::IsNotFound(keyspace.status())) co_return result;
  TIDEMARK_CO_RETURN_IF_ERROR(keyspace.status());
  using TableNames = absl::StatusOr<std::vector<std::string>>;
  const TableNames table_names = co_await await_callback<TableNames>([&](auto on_done) {
    operation->catalog.begin_index_drop(index.keyspace, (*keyspace)->descriptor.keyspace_id(), index.name,
                                        std::move(on_done), operation->catalog_statement);
  });
  if (absl::IsNotFound(table_names.status())) co_return result;
  TIDEMARK_CO_RETURN_IF_ERROR(table_names.status());
  // Concurrent statements of release 0.6 could give one name to indexes of several tables.
  for (const std::string& table_name : *table_names) {
    const QualifiedName table{index.keyspace, table_name};
    const auto apply_change = [&](const KeyspaceDescriptor& current_keyspace, ChangeCallback on_done) {
      operation->catalog.drop_index(make_reference(current_keyspace, table), index.name, std::move(on_done),
                                    operation->catalog_statement);
    };
    const SchemaChange change{.event = make_table_event(table),
                              .if_exists = statement.conditional,
                              .freshness = catalog::Freshness::kCached,
                              .apply_change = apply_change};
    result = co_await run_change(operation, change);
    if (!result.ok()) break;
  }
  co_return result;
}

}  // namespace tidemark::cql

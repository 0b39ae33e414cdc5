#include "cql/schema/schema_executor.h"

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/schema/catalog_error.h"
#include "cql/schema/describe.h"
#include "cql/schema/descriptor_builder.h"
#include "cql/schema/index_executor.h"
#include "cql/schema/options.h"
#include "cql/schema/role_executor.h"
#include "cql/schema/role_listing.h"
#include "cql/schema/schema_change.h"
#include "cql/schema/statement_access.h"
#include "cql/schema/statement_order.h"
#include "cql/system/system_tables.h"

namespace tidemark::cql {
namespace {

using catalog::ChangeCallback;
using catalog::Freshness;
using catalog::KeyspaceDescriptor;
using catalog::KeyspacePointer;
using catalog::SchemaEvent;
using Change = SchemaEvent::Change;
using Target = SchemaEvent::Target;

absl::Status read_keyspace_properties(SchemaOperation& operation, const Properties& properties,
                                      catalog::KeyspaceOptions& options) {
  if (properties.contains(kMaxTablesProperty) && !operation.role->descriptor.is_superuser()) {
    return make_error(ErrorCode::kUnauthorized, fmt::format("Only superusers may set {}", kMaxTablesProperty));
  }
  operation.warnings.clear();
  return apply_keyspace_properties(properties, *operation.topology, options, operation.warnings);
}

ResultCoroutine execute_statement(const OperationPointer& operation, const UseKeyspace& statement) {
  if (!is_system_keyspace(statement.keyspace)) {
    const absl::StatusOr<KeyspacePointer> keyspace = co_await authorize_keyspace(
        operation->catalog, operation->role, statement.keyspace, catalog::PERMISSION_ALL, Freshness::kCached);
    if (!keyspace.ok()) co_return keyspace.status();
  }
  co_return QueryResult{encode_set_keyspace_result(statement.keyspace)};
}

ResultCoroutine execute_statement(const OperationPointer& operation, const CreateKeyspace& statement) {
  KeyspaceDescriptor keyspace;
  keyspace.set_name(statement.keyspace);
  absl::Status status = validate_object_name("Keyspace", statement.keyspace);
  if (is_reserved_keyspace(statement.keyspace)) status.Update(make_system_keyspace_error(statement.keyspace));
  status.Update(read_keyspace_properties(*operation, statement.properties, *keyspace.mutable_options()));
  if (!status.ok()) co_return status;
  const absl::StatusOr<KeyspacePointer> root = co_await authorize_keyspace(
      operation->catalog, operation->role, "", catalog::PERMISSION_CREATE, Freshness::kCached);
  if (!root.ok()) co_return root.status();
  const absl::StatusOr<bool> is_created = co_await await_change([&](auto on_done) {
    if (!operation->role->descriptor.is_superuser()) {
      return operation->catalog.create_owned_keyspace(keyspace, operation->role, statement.conditional,
                                                      std::move(on_done), operation->catalog_statement);
    }
    operation->catalog.create_keyspace(keyspace, statement.conditional, std::move(on_done),
                                       operation->catalog_statement);
  });
  co_return make_change_result(*operation, make_event(Change::kCreated, Target::kKeyspace, {statement.keyspace}),
                               is_created);
}

ResultCoroutine execute_statement(const OperationPointer& operation, const AlterKeyspace& statement) {
  const auto edit_options = [operation, &statement](catalog::KeyspaceOptions& options) {
    return read_keyspace_properties(*operation, statement.properties, options);
  };
  return run_change(operation, {.event = make_event(Change::kUpdated, Target::kKeyspace, {statement.keyspace}),
                                .if_exists = statement.conditional,
                                .apply_change = [=](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                                  operation->catalog.alter_keyspace(keyspace.name(), keyspace.keyspace_id(),
                                                                    edit_options, std::move(on_done),
                                                                    operation->catalog_statement);
                                }});
}

ResultCoroutine execute_statement(const OperationPointer& operation, const DropKeyspace& statement) {
  return run_change(
      operation, {.event = make_event(Change::kDropped, Target::kKeyspace, {statement.keyspace}),
                  .if_exists = statement.conditional,
                  .apply_change = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                    operation->catalog.drop_keyspace(keyspace.name(), keyspace.keyspace_id(), statement.conditional,
                                                     std::move(on_done), operation->catalog_statement);
                  }});
}

ResultCoroutine execute_statement(const OperationPointer& operation, const CreateTable& statement) {
  catalog::TableOptions options;
  TIDEMARK_CO_RETURN_IF_ERROR(apply_table_properties(statement.properties, options, operation->warnings));
  const auto create_table = [operation, &statement, options](const KeyspaceDescriptor& keyspace,
                                                             ChangeCallback on_done) {
    absl::StatusOr<catalog::TableDescriptor> table = build_table(statement, keyspace);
    if (!table.ok()) return on_done(table.status());
    *table->mutable_options() = options;
    operation->catalog.create_table(*std::move(table), statement.conditional, std::move(on_done),
                                    operation->catalog_statement);
  };
  // A strong read of the keyspace would add a WAN round trip to every CREATE TABLE.
  const SchemaChange change{.event = make_event(Change::kCreated, Target::kTable, statement.table),
                            .freshness = Freshness::kCached,
                            .apply_change = create_table};
  co_return co_await run_change(operation, change);
}

ResultCoroutine execute_statement(const OperationPointer& operation, const AddColumns& statement) {
  const auto add_columns = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
    absl::StatusOr<std::vector<catalog::Attribute>> attributes = build_attributes(statement.columns, keyspace);
    if (!attributes.ok()) return on_done(attributes.status());
    operation->catalog.add_attributes(make_reference(keyspace, statement.table), *std::move(attributes),
                                      statement.column_conditional, std::move(on_done), operation->catalog_statement);
  };
  return run_change(operation, {.event = make_event(Change::kUpdated, Target::kTable, statement.table),
                                .if_exists = statement.conditional,
                                .freshness = Freshness::kCached,
                                .apply_change = add_columns});
}

ResultCoroutine execute_statement(const OperationPointer& operation, const AlterTableOptions& statement) {
  const auto edit_options = [operation, &statement](catalog::TableOptions& options) {
    operation->warnings.clear();
    return apply_table_properties(statement.properties, options, operation->warnings);
  };
  return run_change(operation, {.event = make_event(Change::kUpdated, Target::kTable, statement.table),
                                .if_exists = statement.conditional,
                                .apply_change = [operation, &statement, edit_options](
                                                    const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                                  operation->catalog.alter_table(make_reference(keyspace, statement.table),
                                                                 edit_options, std::move(on_done),
                                                                 operation->catalog_statement);
                                }});
}

ResultCoroutine execute_statement(const OperationPointer& operation, const TruncateTable& statement) {
  return run_change(
      operation, {.event = make_event(Change::kUpdated, Target::kTable, statement.table),
                  .has_event = false,
                  .freshness = Freshness::kCached,
                  .apply_change = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                    operation->catalog.truncate_table(make_reference(keyspace, statement.table), std::move(on_done),
                                                      operation->catalog_statement);
                  }});
}

ResultCoroutine execute_statement(const OperationPointer& operation, const DropTable& statement) {
  return run_change(
      operation, {.event = make_event(Change::kDropped, Target::kTable, statement.table),
                  .if_exists = statement.conditional,
                  .freshness = Freshness::kCached,
                  .apply_change = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                    operation->catalog.drop_table(make_reference(keyspace, statement.table), statement.conditional,
                                                  std::move(on_done), operation->catalog_statement);
                  }});
}

ResultCoroutine execute_statement(const OperationPointer& operation, const CreateType& statement) {
  const auto create_type = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
    absl::StatusOr<catalog::UserType> type = build_user_type(statement.type.name, statement.fields, keyspace);
    if (!type.ok()) return on_done(type.status());
    operation->catalog.create_type(keyspace.name(), keyspace.keyspace_id(), *std::move(type), statement.conditional,
                                   std::move(on_done), operation->catalog_statement);
  };
  return run_change(
      operation, {.event = make_event(Change::kCreated, Target::kType, statement.type), .apply_change = create_type});
}

ResultCoroutine execute_statement(const OperationPointer& operation, const AddTypeField& statement) {
  const auto add_field = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
    const absl::StatusOr<catalog::UserType> type = build_user_type(statement.type.name, {statement.field}, keyspace);
    if (!type.ok()) return on_done(type.status());
    operation->catalog.add_type_field(keyspace.name(), keyspace.keyspace_id(), statement.type.name, type->fields(0),
                                      statement.field_conditional, std::move(on_done), operation->catalog_statement);
  };
  return run_change(operation, {.event = make_event(Change::kUpdated, Target::kType, statement.type),
                                .if_exists = statement.conditional,
                                .apply_change = add_field});
}

ResultCoroutine execute_statement(const OperationPointer& operation, const DropType& statement) {
  return run_change(
      operation, {.event = make_event(Change::kDropped, Target::kType, statement.type),
                  .if_exists = statement.conditional,
                  .apply_change = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                    operation->catalog.drop_type(keyspace.name(), keyspace.keyspace_id(), statement.type.name,
                                                 statement.conditional, std::move(on_done),
                                                 operation->catalog_statement);
                  }});
}

bool is_read_only(const SchemaStatement& statement) {
  return std::holds_alternative<UseKeyspace>(statement) || std::holds_alternative<Describe>(statement);
}

}  // namespace

ResultCoroutine execute_operation(const OperationPointer& operation) {
  operation->catalog_statement = make_catalog_statement(*operation);
  if (operation->role->descriptor.role_id() != 0 && !is_read_only(*operation->statement)) {
    const absl::StatusOr<catalog::RolePointer> role = co_await await_callback<absl::StatusOr<catalog::RolePointer>>(
        [&](auto on_done) { operation->catalog.confirm_role(operation->role->descriptor.name(), std::move(on_done)); });
    TIDEMARK_CO_RETURN_IF_ERROR(convert_catalog_error(check_role_current(operation->role->descriptor, role)));
    operation->role = *role;
  }
  TIDEMARK_CO_RETURN_IF_ERROR(check_superuser_access(operation->role->descriptor, *operation->statement));
  const auto dispatch_statement = [&](const auto& statement) { return execute_statement(operation, statement); };
  absl::StatusOr<QueryResult> result = co_await std::visit(dispatch_statement, *operation->statement);
  if (!result.ok()) co_return convert_catalog_error(result.status());
  co_return result;
}

}  // namespace tidemark::cql

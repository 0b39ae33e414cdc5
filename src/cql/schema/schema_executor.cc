#include "cql/schema/schema_executor.h"

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/schema/catalog_error.h"
#include "cql/schema/describe.h"
#include "cql/schema/descriptor_builder.h"
#include "cql/schema/options.h"
#include "cql/schema/role_executor.h"
#include "cql/schema/role_listing.h"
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

// A change within an existing keyspace.
struct SchemaChange {
  SchemaEvent event;
  Conditional if_exists = Conditional::kNo;  // Makes a missing keyspace or object a no-op.
  bool has_event = true;
  // With kCached, a refusal is retried with the latest keyspace.
  Freshness freshness = Freshness::kStrong;
  std::function<void(const KeyspaceDescriptor&, ChangeCallback)> apply_change;
};

SchemaEvent make_event(Change change, Target target, const QualifiedName& name) {
  return {.change = change, .target = target, .keyspace_name = name.keyspace, .object_name = name.name};
}

catalog::Catalog::TableReference make_reference(const KeyspaceDescriptor& keyspace, const QualifiedName& table) {
  return {keyspace.name(), keyspace.keyspace_id(), table.name};
}

void finish_change(SchemaOperation& operation, const SchemaEvent& event, const absl::StatusOr<bool>& is_changed) {
  if (is_changed.ok()) {
    return operation.finish_with_body(*is_changed ? encode_schema_change_result(event) : encode_void_result());
  }
  if (!absl::IsAlreadyExists(is_changed.status()) || event.target == Target::kType) {
    return operation.finish_with_error(is_changed.status());
  }
  std::string details;
  append_short_bytes(details, event.keyspace_name);
  append_short_bytes(details, event.object_name);
  operation.on_done(make_error(ErrorCode::kAlreadyExists, std::string(is_changed.status().message()), details));
}

// A drop in a missing keyspace must finish that keyspace's drop, and must prevail over a delayed creation.
bool runs_without_keyspace(const SchemaEvent& event) {
  return event.change == Change::kDropped && event.target != Target::kType &&
         validate_object_name("Keyspace", event.keyspace_name).ok();
}

// Each change reads the descriptor of its keyspace. One of a type or of the keyspace also proposes and replicates it.
size_t estimate_change_bytes(const SchemaEvent& event, const catalog::CachedKeyspace& keyspace) {
  constexpr size_t kProposalCopyCount = 4;
  return keyspace.size_bytes * (event.target == Target::kTable ? 1 : kProposalCopyCount);
}

// Returns false if `operation` has to wait. It then starts again, because its role and keyspace may have changed.
bool try_reserve_memory(const OperationPointer& operation, size_t size_bytes) {
  if (size_bytes <= kUncountedStatementBytes || !operation->reserve_memory) return true;
  enum class State : uint8_t { kRequested, kReserved, kWaiting };
  const auto state = std::make_shared<State>(State::kRequested);
  std::exchange(operation->reserve_memory, nullptr)(size_bytes, [operation, state] {
    if (std::exchange(*state, State::kReserved) != State::kWaiting) return;
    operation->age = operation->catalog_statement->get_age();
    operation->warnings.clear();
    execute_operation(operation);
  });
  return std::exchange(*state, State::kWaiting) == State::kReserved;
}

void run_change(const OperationPointer& operation, SchemaChange change) {
  if (is_system_keyspace(change.event.keyspace_name)) {
    return operation->on_done(make_system_keyspace_error(change.event.keyspace_name));
  }
  const auto handle_result = [operation, change](absl::StatusOr<bool> is_changed) mutable {
    const bool is_missing = absl::IsNotFound(is_changed.status());
    if (change.freshness == Freshness::kCached && (is_missing || absl::IsInvalidArgument(is_changed.status()))) {
      change.freshness = Freshness::kStrong;
      return run_change(operation, std::move(change));
    }
    if (is_missing ? change.if_exists == Conditional::kYes : is_changed.ok() && !change.has_event) is_changed = false;
    finish_change(*operation, change.event, is_changed);
  };
  authorize_keyspace(
      operation->catalog, operation->role, change.event.keyspace_name,
      get_keyspace_access(*operation->statement).permissions, change.freshness,
      [operation, event = change.event, apply_change = change.apply_change,
       on_done = ChangeCallback(handle_result)](const absl::StatusOr<KeyspacePointer>& keyspace) mutable {
        if (absl::IsNotFound(keyspace.status()) && runs_without_keyspace(event)) {
          KeyspaceDescriptor missing_keyspace;
          missing_keyspace.set_name(event.keyspace_name);
          missing_keyspace.set_keyspace_id(catalog::kMissingKeyspaceId);
          return apply_change(missing_keyspace, std::move(on_done));
        }
        if (keyspace.ok() && !try_reserve_memory(operation, estimate_change_bytes(event, **keyspace))) return;
        const absl::Status status =
            keyspace.ok() ? check_keyspace_order(*operation, (*keyspace)->descriptor) : keyspace.status();
        status.ok() ? apply_change((*keyspace)->descriptor, std::move(on_done)) : on_done(status);
      });
}

absl::Status read_keyspace_properties(SchemaOperation& operation, const Properties& properties,
                                      catalog::KeyspaceOptions& options) {
  if (properties.contains(kMaxTablesProperty) && !operation.role->descriptor.is_superuser()) {
    return make_error(ErrorCode::kUnauthorized, fmt::format("Only superusers may set {}", kMaxTablesProperty));
  }
  operation.warnings.clear();
  return apply_keyspace_properties(properties, *operation.topology, options, operation.warnings);
}

void execute_statement(const OperationPointer& operation, const UseKeyspace& statement) {
  std::string body = encode_set_keyspace_result(statement.keyspace);
  if (is_system_keyspace(statement.keyspace)) return operation->finish_with_body(std::move(body));
  authorize_keyspace(operation->catalog, operation->role, statement.keyspace, catalog::PERMISSION_ALL,
                     Freshness::kCached, [operation, body](const absl::StatusOr<KeyspacePointer>& keyspace) {
                       if (!keyspace.ok()) return operation->finish_with_error(keyspace.status());
                       operation->finish_with_body(body);
                     });
}

void execute_statement(const OperationPointer& operation, const CreateKeyspace& statement) {
  KeyspaceDescriptor keyspace;
  keyspace.set_name(statement.keyspace);
  absl::Status status = validate_object_name("Keyspace", statement.keyspace);
  if (is_reserved_keyspace(statement.keyspace)) status.Update(make_system_keyspace_error(statement.keyspace));
  status.Update(read_keyspace_properties(*operation, statement.properties, *keyspace.mutable_options()));
  if (!status.ok()) return operation->on_done(status);

  const auto handle_result = [operation, &statement](const absl::StatusOr<bool>& is_created) {
    const SchemaEvent event = make_event(Change::kCreated, Target::kKeyspace, {statement.keyspace});
    finish_change(*operation, event, is_created);
  };
  authorize_keyspace(operation->catalog, operation->role, "", catalog::PERMISSION_CREATE, Freshness::kCached,
                     [operation, &statement, keyspace, handle_result](const absl::StatusOr<KeyspacePointer>& root) {
                       if (!root.ok()) return operation->finish_with_error(root.status());
                       if (!operation->role->descriptor.is_superuser()) {
                         return operation->catalog.create_owned_keyspace(keyspace, operation->role,
                                                                         statement.conditional, handle_result,
                                                                         operation->catalog_statement);
                       }
                       operation->catalog.create_keyspace(keyspace, statement.conditional, handle_result,
                                                          operation->catalog_statement);
                     });
}

void execute_statement(const OperationPointer& operation, const AlterKeyspace& statement) {
  const auto edit_options = [operation, &statement](catalog::KeyspaceOptions& options) {
    return read_keyspace_properties(*operation, statement.properties, options);
  };
  run_change(operation, {.event = make_event(Change::kUpdated, Target::kKeyspace, {statement.keyspace}),
                         .if_exists = statement.conditional,
                         .apply_change = [=](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                           operation->catalog.alter_keyspace(keyspace.name(), keyspace.keyspace_id(), edit_options,
                                                             std::move(on_done), operation->catalog_statement);
                         }});
}

void execute_statement(const OperationPointer& operation, const DropKeyspace& statement) {
  run_change(operation,
             {.event = make_event(Change::kDropped, Target::kKeyspace, {statement.keyspace}),
              .if_exists = statement.conditional,
              .apply_change = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                operation->catalog.drop_keyspace(keyspace.name(), keyspace.keyspace_id(), statement.conditional,
                                                 std::move(on_done), operation->catalog_statement);
              }});
}

void execute_statement(const OperationPointer& operation, const CreateTable& statement) {
  catalog::TableOptions options;
  const absl::Status status = apply_table_properties(statement.properties, options, operation->warnings);
  if (!status.ok()) return operation->on_done(status);
  const auto create_table = [operation, &statement, options](const KeyspaceDescriptor& keyspace,
                                                             ChangeCallback on_done) {
    absl::StatusOr<catalog::TableDescriptor> table = build_table(statement, keyspace);
    if (!table.ok()) return on_done(table.status());
    *table->mutable_options() = options;
    operation->catalog.create_table(*std::move(table), statement.conditional, std::move(on_done),
                                    operation->catalog_statement);
  };
  // A strong read of the keyspace would add a WAN round trip to every CREATE TABLE.
  run_change(operation, {.event = make_event(Change::kCreated, Target::kTable, statement.table),
                         .freshness = Freshness::kCached,
                         .apply_change = create_table});
}

void execute_statement(const OperationPointer& operation, const AddColumns& statement) {
  const auto add_columns = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
    absl::StatusOr<std::vector<catalog::Attribute>> attributes = build_attributes(statement.columns, keyspace);
    if (!attributes.ok()) return on_done(attributes.status());
    operation->catalog.add_attributes(make_reference(keyspace, statement.table), *std::move(attributes),
                                      statement.column_conditional, std::move(on_done), operation->catalog_statement);
  };
  run_change(operation, {.event = make_event(Change::kUpdated, Target::kTable, statement.table),
                         .if_exists = statement.conditional,
                         .freshness = Freshness::kCached,
                         .apply_change = add_columns});
}

void execute_statement(const OperationPointer& operation, const AlterTableOptions& statement) {
  const auto edit_options = [operation, &statement](catalog::TableOptions& options) {
    operation->warnings.clear();
    return apply_table_properties(statement.properties, options, operation->warnings);
  };
  run_change(operation, {.event = make_event(Change::kUpdated, Target::kTable, statement.table),
                         .if_exists = statement.conditional,
                         .apply_change = [operation, &statement, edit_options](const KeyspaceDescriptor& keyspace,
                                                                               ChangeCallback on_done) {
                           operation->catalog.alter_table(make_reference(keyspace, statement.table), edit_options,
                                                          std::move(on_done), operation->catalog_statement);
                         }});
}

void execute_statement(const OperationPointer& operation, const TruncateTable& statement) {
  run_change(operation,
             {.event = make_event(Change::kUpdated, Target::kTable, statement.table),
              .has_event = false,
              .freshness = Freshness::kCached,
              .apply_change = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                operation->catalog.truncate_table(make_reference(keyspace, statement.table), std::move(on_done),
                                                  operation->catalog_statement);
              }});
}

void execute_statement(const OperationPointer& operation, const DropTable& statement) {
  run_change(operation,
             {.event = make_event(Change::kDropped, Target::kTable, statement.table),
              .if_exists = statement.conditional,
              .freshness = Freshness::kCached,
              .apply_change = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                operation->catalog.drop_table(make_reference(keyspace, statement.table), statement.conditional,
                                              std::move(on_done), operation->catalog_statement);
              }});
}

void execute_statement(const OperationPointer& operation, const CreateType& statement) {
  const auto create_type = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
    absl::StatusOr<catalog::UserType> type = build_user_type(statement.type.name, statement.fields, keyspace);
    if (!type.ok()) return on_done(type.status());
    operation->catalog.create_type(keyspace.name(), keyspace.keyspace_id(), *std::move(type), statement.conditional,
                                   std::move(on_done), operation->catalog_statement);
  };
  run_change(operation,
             {.event = make_event(Change::kCreated, Target::kType, statement.type), .apply_change = create_type});
}

void execute_statement(const OperationPointer& operation, const AddTypeField& statement) {
  const auto add_field = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
    const absl::StatusOr<catalog::UserType> type = build_user_type(statement.type.name, {statement.field}, keyspace);
    if (!type.ok()) return on_done(type.status());
    operation->catalog.add_type_field(keyspace.name(), keyspace.keyspace_id(), statement.type.name, type->fields(0),
                                      statement.field_conditional, std::move(on_done), operation->catalog_statement);
  };
  run_change(operation, {.event = make_event(Change::kUpdated, Target::kType, statement.type),
                         .if_exists = statement.conditional,
                         .apply_change = add_field});
}

void execute_statement(const OperationPointer& operation, const DropType& statement) {
  run_change(operation,
             {.event = make_event(Change::kDropped, Target::kType, statement.type),
              .if_exists = statement.conditional,
              .apply_change = [operation, &statement](const KeyspaceDescriptor& keyspace, ChangeCallback on_done) {
                operation->catalog.drop_type(keyspace.name(), keyspace.keyspace_id(), statement.type.name,
                                             statement.conditional, std::move(on_done), operation->catalog_statement);
              }});
}

bool is_read_only(const SchemaStatement& statement) {
  return std::holds_alternative<UseKeyspace>(statement) || std::holds_alternative<Describe>(statement);
}

}  // namespace

void SchemaOperation::finish_with_error(const absl::Status& error) { on_done(convert_catalog_error(error)); }

void execute_operation(const OperationPointer& operation) {
  operation->catalog_statement = make_catalog_statement(*operation);
  const auto run_statement = [operation] {
    const absl::Status status = check_superuser_access(operation->role->descriptor, *operation->statement);
    if (!status.ok()) return operation->on_done(status);
    std::visit([&](const auto& statement) { execute_statement(operation, statement); }, *operation->statement);
  };
  if (operation->role->descriptor.role_id() == 0 || is_read_only(*operation->statement)) return run_statement();
  operation->catalog.confirm_role(operation->role->descriptor.name(),
                                  [operation, run_statement](const absl::StatusOr<catalog::RolePointer>& role) {
                                    const absl::Status status = check_role_current(operation->role->descriptor, role);
                                    if (!status.ok()) return operation->finish_with_error(status);
                                    operation->role = *role;
                                    run_statement();
                                  });
}

}  // namespace tidemark::cql

#include "cql/schema/schema_change.h"

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/schema/descriptor_builder.h"
#include "cql/schema/statement_access.h"
#include "cql/schema/statement_order.h"
#include "cql/system/system_tables.h"

namespace tidemark::cql {
namespace {

using catalog::Freshness;
using catalog::KeyspaceDescriptor;
using catalog::KeyspacePointer;
using catalog::SchemaEvent;
using Change = SchemaEvent::Change;
using Target = SchemaEvent::Target;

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

Coroutine<absl::StatusOr<bool>> apply_in_keyspace(const SchemaOperation& operation, const SchemaChange& change,
                                                  const absl::StatusOr<KeyspacePointer>& keyspace) {
  KeyspaceDescriptor missing_keyspace;
  if (absl::IsNotFound(keyspace.status()) && runs_without_keyspace(change.event)) {
    missing_keyspace.set_name(change.event.keyspace_name);
    missing_keyspace.set_keyspace_id(catalog::kMissingKeyspaceId);
  } else {
    TIDEMARK_CO_RETURN_IF_ERROR(keyspace.status());
    TIDEMARK_CO_RETURN_IF_ERROR(check_keyspace_order(operation, (*keyspace)->descriptor));
  }
  co_return co_await await_change([&](auto on_done) {
    change.apply_change(keyspace.ok() ? (*keyspace)->descriptor : missing_keyspace, std::move(on_done));
  });
}

}  // namespace

SchemaEvent make_event(Change change, Target target, const QualifiedName& name) {
  return {.change = change, .target = target, .keyspace_name = name.keyspace, .object_name = name.name};
}

catalog::Catalog::TableReference make_reference(const KeyspaceDescriptor& keyspace, const QualifiedName& table) {
  return {keyspace.name(), keyspace.keyspace_id(), table.name};
}

absl::StatusOr<QueryResult> make_change_result(SchemaOperation& operation, const SchemaEvent& event,
                                               const absl::StatusOr<bool>& is_changed) {
  if (is_changed.ok())
    return QueryResult{*is_changed ? encode_schema_change_result(event) : encode_void_result(),
                       std::move(operation.warnings)};
  if (!absl::IsAlreadyExists(is_changed.status()) || event.target == Target::kType) return is_changed.status();
  std::string details;
  append_short_bytes(details, event.keyspace_name);
  append_short_bytes(details, event.object_name);
  return make_error(ErrorCode::kAlreadyExists, std::string(is_changed.status().message()), details);
}

ResultCoroutine run_change(const OperationPointer& operation, SchemaChange change) {
  const std::string& keyspace_name = change.event.keyspace_name;
  if (is_system_keyspace(keyspace_name)) co_return make_system_keyspace_error(keyspace_name);
  const uint32_t permissions = get_keyspace_access(*operation->statement).permissions;
  for (Freshness freshness = change.freshness;; freshness = Freshness::kStrong) {
    absl::StatusOr<KeyspacePointer> keyspace =
        co_await authorize_keyspace(operation->catalog, operation->role, keyspace_name, permissions, freshness);
    const size_t size_bytes = keyspace.ok() ? estimate_change_bytes(change.event, **keyspace) : 0;
    if (size_bytes > kUncountedStatementBytes && operation->reserve_memory) {
      const auto reserve_memory = std::exchange(operation->reserve_memory, nullptr);
      // A waiting statement must not retain a superseded descriptor.
      const std::weak_ptr<const catalog::CachedKeyspace> descriptor = std::exchange(*keyspace, nullptr);
      TIDEMARK_CO_ASSIGN_OR_RETURN(const bool has_waited, co_await reserve_memory(size_bytes));
      *keyspace = descriptor.lock();
      // The role and the keyspace may have changed meanwhile.
      if (has_waited || *keyspace == nullptr) {
        *keyspace = nullptr;
        operation->age = operation->catalog_statement->get_age();
        operation->warnings.clear();
        co_return co_await execute_operation(operation);
      }
    }
    absl::StatusOr<bool> is_changed = co_await apply_in_keyspace(*operation, change, keyspace);
    const bool is_missing = absl::IsNotFound(is_changed.status());
    if (freshness == Freshness::kCached && (is_missing || absl::IsInvalidArgument(is_changed.status()))) continue;
    if (is_missing ? change.if_exists == Conditional::kYes : is_changed.ok() && !change.has_event) is_changed = false;
    co_return make_change_result(*operation, change.event, is_changed);
  }
}

}  // namespace tidemark::cql

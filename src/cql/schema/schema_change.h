#pragma once

#include "cql/schema/schema_executor.h"

// What the statements that change a keyspace or its objects share.
namespace tidemark::cql {

// A change within an existing keyspace.
struct SchemaChange {
  catalog::SchemaEvent event;
  Conditional if_exists = Conditional::kNo;  // Makes a missing keyspace or object a no-op.
  bool has_event = true;
  // With kCached, a refusal is retried with the latest keyspace.
  catalog::Freshness freshness = catalog::Freshness::kStrong;
  std::function<void(const catalog::KeyspaceDescriptor&, catalog::ChangeCallback)> apply_change;
};

catalog::SchemaEvent make_event(catalog::SchemaEvent::Change change, catalog::SchemaEvent::Target target,
                                const QualifiedName& name);
catalog::Catalog::TableReference make_reference(const catalog::KeyspaceDescriptor& keyspace,
                                                const QualifiedName& table);
absl::StatusOr<QueryResult> make_change_result(SchemaOperation& operation, const catalog::SchemaEvent& event,
                                               const absl::StatusOr<bool>& is_changed);

// Checks the permissions and the order of the operation's statement, reserves its memory, and applies `change`.
ResultCoroutine run_change(const OperationPointer& operation, SchemaChange change);

}  // namespace tidemark::cql

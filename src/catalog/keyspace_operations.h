#pragma once

#include <string>

#include "base/concurrent_steps.h"
#include "catalog/descriptor_update.h"

// The keyspace statements of Catalog, which states their contracts.
namespace tidemark::catalog {

// `creator` may be null.
void create_keyspace(Context& context, KeyspaceDescriptor keyspace, const RolePointer& creator, Conditional conditional,
                     const StatementPointer& statement, ChangeCallback on_done);
void alter_keyspace(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                    Editor<KeyspaceOptions> editor, const StatementPointer& statement, ChangeCallback on_done);
void drop_keyspace(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, Conditional conditional,
                   const StatementPointer& statement, ChangeCallback on_done);

// If the published descriptor `keyspace` is dropping: drops its tables, also those that are being created, then frees
// the name. Idempotent, and safe however late it runs. See finish_table_operation for `is_announced`.
void finish_keyspace_drop(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision,
                          StatusCallback on_done, bool is_announced = false);

// Returns the editor that applies `editor` to the visible keyspace with `keyspace_id`, and is NotFound for any other.
DescriptorEditor<KeyspaceDescriptor> require_keyspace(const std::string& keyspace_name, uint64_t keyspace_id,
                                                      std::function<absl::StatusOr<Edit>(KeyspaceDescriptor&)> editor);

// Passes the visible tables of `keyspace`, whose `revision` is published, to `visit_tables` a page at a time, because
// together they may exceed the memory. No change of a table that assumed an earlier revision of the keyspace can take
// effect afterwards.
void list_settled_tables(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision,
                         std::function<void(const std::vector<TableDescriptor>&)> visit_tables, StatusCallback on_done);

}  // namespace tidemark::catalog

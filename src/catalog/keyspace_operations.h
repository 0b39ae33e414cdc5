#pragma once

#include <string>

#include "catalog/concurrent_steps.h"
#include "catalog/descriptor_update.h"

// The keyspace statements of Catalog, which states their contracts.
namespace tidemark::catalog {

void create_keyspace(Context& context, KeyspaceDescriptor keyspace, Conditional conditional, ChangeCallback on_done);
void alter_keyspace(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                    Editor<KeyspaceOptions> editor, ChangeCallback on_done);
void drop_keyspace(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, Conditional conditional,
                   ChangeCallback on_done);

// If the published descriptor `keyspace` is dropping: drops its tables, also those that are being created, then frees
// the name. Idempotent, and safe however late it runs.
void finish_keyspace_drop(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision,
                          StatusCallback on_done);

// Returns the editor that applies `editor` to the visible keyspace with `keyspace_id`, and is NotFound for any other.
DescriptorEditor<KeyspaceDescriptor> require_keyspace(const std::string& keyspace_name, uint64_t keyspace_id,
                                                      std::function<absl::StatusOr<Edit>(KeyspaceDescriptor&)> editor);

// Writes a new revision of every table name that was ever proposed in the keyspace, applying `editor`, and passes each
// result to `on_table`. After OK, no change that assumed a keyspace revision before `revision` can still take effect.
void rewrite_tables(Context& context, const std::string& keyspace_name, uint64_t revision,
                    std::function<void(TableDescriptor&)> editor,
                    std::function<void(const TableDescriptor&, StatusCallback)> on_table, StatusCallback on_done);

}  // namespace tidemark::catalog

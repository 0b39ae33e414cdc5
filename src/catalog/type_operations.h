#pragma once

#include <string>

#include "base/concurrent_steps.h"
#include "catalog/descriptor_update.h"

// The statements of Catalog for user-defined types, which are part of their keyspace's descriptor.
namespace tidemark::catalog {

void create_type(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, UserType type,
                 Conditional conditional, const StatementPointer& statement, ChangeCallback on_done);

// Marks the type, so that no table starts to use it, checks the tables, then removes the type or the mark.
void drop_type(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, const std::string& type_name,
               Conditional conditional, const StatementPointer& statement, ChangeCallback on_done);

// Returns a type of the visible `keyspace` that is marked by an unfinished drop, or nullptr.
const UserType* find_marked_type(const KeyspaceDescriptor& keyspace);

// Finishes the drop that marked `type` in the published `revision` of `keyspace`. Fails with InvalidArgument if a table
// uses the type. Idempotent, and safe however late it runs.
void finish_type_drop(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision, const UserType& type,
                      StatusCallback on_done);

// Ends the drop that has marked the type in `keyspace`, if any, with or without effect. A statement that relies on the
// type calls this first, because the drop would undo it. Fails with Unavailable.
void settle_type_drop(Context& context, const Updated<KeyspaceDescriptor>& keyspace, const std::string& type_name,
                      StatusCallback on_done);

}  // namespace tidemark::catalog

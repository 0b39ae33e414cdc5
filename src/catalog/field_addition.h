// ALTER TYPE ADD. The field is first recorded as pending, so that new tables and types are validated against it. Then
// the existing tables are validated, and the field is added or discarded. A keyspace has one pending field at a time.
#pragma once

#include <string>

#include "base/concurrent_steps.h"
#include "catalog/descriptor_update.h"

namespace tidemark::catalog {

// See Catalog::add_type_field.
void add_type_field(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                    const std::string& type_name, TypeField field, Conditional conditional,
                    const StatementPointer& statement, ChangeCallback on_done);

// Adds or discards the pending field of the published `revision` of `keyspace`, and yields whether the type has it.
// Fails with InvalidArgument if it would invalidate a table. Idempotent, and safe however late it runs.
void finish_field_addition(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision,
                           ChangeCallback on_done, const FirstBallot& first_ballot = {});

}  // namespace tidemark::catalog

#pragma once

#include <vector>

#include "base/concurrent_steps.h"
#include "catalog/descriptor_update.h"

// The table statements of Catalog, which states their contracts.
namespace tidemark::catalog {

using TableReference = Catalog::TableReference;

void create_table(Context& context, TableDescriptor table, Conditional conditional, const StatementPointer& statement,
                  ChangeCallback on_done);
void add_attributes(Context& context, const TableReference& reference, std::vector<Attribute> attributes,
                    Conditional conditional, const StatementPointer& statement, ChangeCallback on_done);
void alter_table(Context& context, const TableReference& reference, Editor<TableOptions> editor,
                 const StatementPointer& statement, ChangeCallback on_done);
void truncate_table(Context& context, const TableReference& reference, const StatementPointer& statement,
                    ChangeCallback on_done);
// Yields NotFound, whatever `conditional` is, if the keyspace exists with another id than reference.keyspace_id.
void drop_table(Context& context, const TableReference& reference, Conditional conditional,
                const StatementPointer& statement, ChangeCallback on_done);

RegisterKey make_table_key(const TableReference& reference);

// Returns the keyspace of `table`, or NotFound unless both are the visible objects that `reference` names.
absl::StatusOr<KeyspaceDescriptor> resolve_reference(const TableReference& reference, const TableDescriptor& table,
                                                     const RegisterRecord& parent);

// Returns a change with a schema event and a revision floor. See Enforcement for `changes_mutations`.
Edit make_alteration_edit(const TableDescriptor& table, bool changes_mutations);

inline bool is_unfinished_table(const TableDescriptor& table) {
  return table.state() == OBJECT_STATE_DROPPING || table.state() == OBJECT_STATE_TRUNCATING;
}

// Moves `table` to `state`, which is dropping or truncating. Its removal time becomes at least `removal_micros`.
void begin_removal(const Environment& environment, ObjectState state, ClockMicros removal_micros,
                   TableDescriptor& table);

// Moves the truncating `table` to its next generation.
void finish_truncation(const Environment& environment, TableDescriptor& table);

// If the published descriptor `table` is dropping or truncating: fences its store, then frees the name or starts the
// next generation. Idempotent, and safe however late it runs. `is_announced` means that `table` has an
// EnforcedBlock::announced_revision, and that the event of a drop has been sent.
void finish_table_operation(Context& context, const TableDescriptor& table, StatusCallback on_done,
                            bool is_announced = false);

}  // namespace tidemark::catalog

#pragma once

#include "catalog/table_operations.h"

// The index statements of Catalog, which states their contracts.
namespace tidemark::catalog {

void create_index(Context& context, const TableReference& reference, uint64_t table_id, IndexDescriptor index,
                  Conditional conditional, const StatementPointer& statement, ChangeCallback on_done);
void begin_index_drop(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                      const std::string& index_name, const StatementPointer& statement,
                      ResultCallback<std::vector<std::string>> on_done);
void drop_index(Context& context, const TableReference& reference, const std::string& index_name,
                const StatementPointer& statement, ChangeCallback on_done);

// Writes the definitions of `table`, which has `revision`, to all shards, and then clears has_unpublished_indexes.
void finish_index_change(Context& context, const TableDescriptor& table, uint64_t revision, StatusCallback on_done);

}  // namespace tidemark::catalog

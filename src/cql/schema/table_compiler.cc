#include "cql/schema/table_compiler.h"

#include "cql/query/table_schema.h"

namespace tidemark::cql {

absl::StatusOr<std::shared_ptr<const void>> compile_table(const catalog::KeyspaceDescriptor& keyspace,
                                                          const catalog::TableDescriptor& table) {
  return TableSchema::create_schema(keyspace, table);
}

}  // namespace tidemark::cql

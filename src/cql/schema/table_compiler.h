#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "catalog/descriptors.pb.h"

namespace tidemark::cql {

// The catalog's TableCompiler: returns the TableSchema of `table`. Thread-safe.
absl::StatusOr<std::shared_ptr<const void>> compile_table(const catalog::KeyspaceDescriptor& keyspace,
                                                          const catalog::TableDescriptor& table);

}  // namespace tidemark::cql

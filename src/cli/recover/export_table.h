// Completes a table's descriptor with the definition copies that are stored beside its exported rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "catalog/definition_copy.pb.h"

namespace tidemark::cli {

struct ExportTable {
  catalog::TableDescriptor descriptor;
  catalog::KeyspaceDescriptor keyspace;  // With only the types that `descriptor` uses.
  bool has_blob_fields = false;          // A field has other values than its definition says, and has become a blob.
  bool has_unreadable_keys = false;      // Such a field is part of the clustering key.
};

// `copies` are those of the table and of its keyspace, in ascending order of revision. `is_included` tells whether
// `keyspace` descends from a revision. The copy of such a revision adds nothing, and may be that of a dropped type.
ExportTable complete_table(const catalog::KeyspaceDescriptor& keyspace, const catalog::TableDescriptor& table,
                           const std::vector<const catalog::DefinitionCopy*>& copies,
                           absl::FunctionRef<bool(uint64_t revision)> is_included);

}  // namespace tidemark::cli

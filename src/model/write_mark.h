#pragma once

#include <string>

#include "model/import_state.h"
#include "model/mutation.h"

// Cells with explicit timestamps do not show when they were written, which a delayed TRUNCATE or DROP must know. Each
// such mutation therefore leaves its version in its store's **write mark**, a row tombstone in kImportStore.
namespace tidemark {

inline constexpr std::string_view kWriteMarkPartitionKey = "written";

inline std::string make_write_mark_mutation(const MutationHeader& header) {
  MutationBuilder builder(kImportStore, kWriteMarkPartitionKey);
  builder.begin_row(make_import_row_key(header.store_name));
  builder.delete_row();
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, header.version);
  return mutation;
}

}  // namespace tidemark

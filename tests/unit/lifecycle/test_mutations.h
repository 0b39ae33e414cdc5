#pragma once

#include <string>

#include "model/mutation.h"

namespace tidemark::lifecycle {

inline std::string make_row_mutation(const StoreName& store_name) {
  MutationBuilder builder(store_name, "key");
  builder.begin_row("");
  builder.set_cell(AttributeId{1}, "value");
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, Version{1, 0, 1});
  return mutation;
}

}  // namespace tidemark::lifecycle

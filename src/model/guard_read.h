#pragma once

#include <string>

#include "model/read_request.h"

namespace tidemark {

// A read that only checks the store's fence and `revision_guards`: no user table has the empty partition key.
inline ReadRequest make_guard_read(const StoreName& store_name, std::string revision_guards) {
  return {.store_name = store_name,
          .partition_key = "",
          .ranges = {make_row_range("")},
          .revision_guards = std::move(revision_guards)};
}

}  // namespace tidemark

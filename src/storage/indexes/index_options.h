#pragma once

#include "model/secondary_index.h"

namespace tidemark::storage {

struct IndexOptions {
  IndexCompiler compile_index = nullptr;  // Null removes the indexes of every shard that is written.
  size_t step_bytes = size_t{64} << 10;
  // An index is swept after this many changes of its table in the shard, or after as many as it has entries.
  uint64_t min_sweep_change_count = 4096;
  // The memory for the entries of one mutation or chunk. An index whose entries exceed it is built again.
  size_t max_write_entry_bytes = size_t{16} << 20;
};

}  // namespace tidemark::storage

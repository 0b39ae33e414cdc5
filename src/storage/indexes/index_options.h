#pragma once

#include "model/secondary_index.h"

namespace tidemark::storage {

// About the memory of one index in one shard while it awaits its backfill, with that of its table.
inline constexpr size_t kShardIndexBytes = 200;

struct IndexOptions {
  IndexCompiler compile_index = nullptr;  // Null removes the indexes of every shard that is written.
  size_t step_bytes = size_t{64} << 10;
  // An index is swept after this many changes of its table in the shard, or after as many as it has entries.
  uint64_t min_sweep_change_count = 4096;
  // The memory for the entries of one mutation or chunk. An index whose entries exceed it is built again.
  size_t max_write_entry_bytes = size_t{16} << 20;
  // Of one loop, counted once for each shard. Further indexes get no entries. One keyspace gets two thirds.
  size_t max_index_count = SIZE_MAX;
};

}  // namespace tidemark::storage

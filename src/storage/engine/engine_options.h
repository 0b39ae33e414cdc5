#pragma once

#include <rocksdb/options.h>

#include "storage/engine/memory_budget.h"

namespace tidemark::storage {

// Returns RocksDB's options, with every setting that affects stored bytes pinned (docs/formats/store.md).
rocksdb::Options make_engine_options(const MemoryBudget& budget, size_t loop_count);

}  // namespace tidemark::storage

#pragma once

#include <rocksdb/cache.h>
#include <rocksdb/listener.h>
#include <rocksdb/memory_allocator.h>

#include <memory>

// The memory of RocksDB's blocks. A block holds whole records, so that of an unsplit row may exceed the cache. Every
// seek to a nearby key would read it again. If it is in the SpillHeap it takes no memory, and so is cached regardless.
namespace tidemark::storage {

// The allocator also calls LargeReadScope::reserve_bytes.
std::shared_ptr<rocksdb::MemoryAllocator> make_block_allocator();

// Whether such a block has been read since the last compaction. Thread-safe.
bool has_oversized_blocks();

// Empties `cache` after a compaction if has_oversized_blocks, so that the blocks of deleted files free their disk
// space.
std::shared_ptr<rocksdb::EventListener> make_oversized_block_evictor(std::shared_ptr<rocksdb::Cache> cache);

}  // namespace tidemark::storage

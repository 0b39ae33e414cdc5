#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "model/secondary_index.h"
#include "storage/rows/record_key.h"

// The keys of secondary indexes (docs/formats/store.md). They are local to a replica, and entries have no value.
namespace tidemark::storage {

inline constexpr StoreName kIndexEntryStore{.table_id = 0, .generation = 4};
inline constexpr size_t kIndexPrefixBytes = kStorePrefixBytes + sizeof(uint64_t) + sizeof(IndexId);

// Of a row's key after its store name. Each entry repeats it.
inline constexpr size_t kMaxIndexedKeyBytes = 512;

// Precedes all keys of one index in one shard. As a key of its own, it states that a write has omitted entries.
std::string make_index_prefix(ShardId shard_id, uint64_t table_id, IndexId index_id);

// The index is built if its first key is the **marker**.
inline std::string make_marker_key(std::string_view index_prefix) { return get_next_key(index_prefix); }
inline bool is_marker_key(std::string_view index_key) { return index_key.size() == kIndexPrefixBytes + 1; }

// Precedes the terms of the store to which `stored_key`, or a prefix of one, belongs.
std::string make_term_prefix(std::string_view index_prefix, std::string_view stored_key);

// The entries of one term are in row order, because no clustering key of a table is a prefix of another.
std::string make_entry_key(std::string_view index_prefix, std::string_view term, std::string_view row_key,
                           std::string_view element_key);

// The views point into the parsed key.
struct EntryKey {
  std::string_view term;
  std::string row_key;
  std::string_view element_key;
};

// Returns nullopt if `key` is malformed.
std::optional<EntryKey> parse_entry_key(std::string_view key);

}  // namespace tidemark::storage

#pragma once

#include <absl/status/status.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "model/row_key.h"
#include "model/store_name.h"
#include "model/token.h"

// The key space of a node (docs/formats/store.md): shard, store name, token, partition key, kind, clustering key.
namespace tidemark::storage {

inline constexpr size_t kStorePrefixBytes = 1 + kStoreNameBytes;
inline constexpr size_t kTokenPrefixBytes = kStorePrefixBytes + sizeof(Token);

// Table id 0 holds what is local to a replica. It is never read by requests, exported or hashed.
inline constexpr StoreName kCheckpointStore{.table_id = 0, .generation = 0};
inline constexpr StoreName kPurgeIndexStore{.table_id = 0, .generation = 1};
inline constexpr StoreName kTombstoneFilterStore{.table_id = 0, .generation = 2};
inline constexpr StoreName kSweepMarkerStore{.table_id = 0, .generation = 3};

// The keys in [start, end).
struct KeyRange {
  std::string start;
  std::string end;
};

// The views point into the parsed key.
struct RecordKey {
  StoreName store_name;
  std::string_view partition_prefix;  // The bytes that all keys of the partition share.
  std::string_view partition_key;
  RecordKind kind = RecordKind::kRow;
  std::string_view clustering_key;
};

// Returns nullopt if `key` is malformed.
std::optional<RecordKey> parse_record_key(std::string_view key);

std::string make_store_prefix(ShardId shard_id, const StoreName& store_name);
std::string make_token_prefix(ShardId shard_id, const StoreName& store_name, Token token);
void append_partition_prefix(std::string& output, ShardId shard_id, const StoreName& store_name,
                             std::string_view partition_key);
std::string make_record_key(std::string_view partition_prefix, RecordKind kind, std::string_view clustering_key = {});

// The key of the record that make_fence_mutation(store_name) writes.
std::string make_fence_key(ShardId shard_id, const StoreName& store_name);

// Returns the store that the record at `key` fences, if any.
std::optional<StoreName> get_fenced_store(const RecordKey& key);

KeyRange get_shard_range(ShardId shard_id);
KeyRange get_store_range(ShardId shard_id, const StoreName& store_name);

// The keys of the rows in [start, end). An empty `end` is unbounded.
KeyRange get_row_range(std::string_view partition_prefix, std::string_view start, std::string_view end);

// A key above all keys of the partition and below those of the next.
std::string get_partition_end(std::string_view partition_prefix);

// The lowest key above `key`.
std::string get_next_key(std::string_view key);

// Returns DataLoss, naming the shard and the store but no user data.
absl::Status make_malformed_record_error(std::string_view key);

}  // namespace tidemark::storage

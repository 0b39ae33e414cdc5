#pragma once

#include <cstdint>
#include <string_view>

#include "base/ids.h"

namespace tidemark {

using Token = int64_t;

// Returns the token that Cassandra's Murmur3Partitioner and the stock drivers compute for a serialized partition key.
Token compute_token(std::string_view partition_key);

// Maps tokens to unsigned integers of the same order.
constexpr uint64_t get_token_offset(Token token) { return static_cast<uint64_t>(token) ^ (uint64_t{1} << 63); }

// Shard 0 holds the lowest tokens.
constexpr ShardId get_token_shard(Token token) { return static_cast<ShardId>(get_token_offset(token) >> 56); }

constexpr Token get_first_token(ShardId shard_id) {
  return static_cast<Token>((uint64_t{to_underlying(shard_id)} << 56) ^ (uint64_t{1} << 63));
}

constexpr Token get_last_token(ShardId shard_id) { return get_first_token(shard_id) + ((Token{1} << 56) - 1); }

inline ShardId get_partition_shard(std::string_view partition_key) {
  return get_token_shard(compute_token(partition_key));
}

}  // namespace tidemark

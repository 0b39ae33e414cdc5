#include "storage/rows/record_key.h"

#include <fmt/format.h>

#include "model/big_endian.h"
#include "model/mutation.h"

namespace tidemark::storage {
namespace {

void append_store_prefix(std::string& output, ShardId shard_id, const StoreName& store_name) {
  output.push_back(static_cast<char>(shard_id));
  append_store_name(output, store_name);
}

}  // namespace

std::optional<RecordKey> parse_record_key(std::string_view key) {
  ByteReader reader(key);
  RecordKey parsed;
  reader.read_fixed<ShardId>();
  parsed.store_name = read_store_name(reader);
  reader.read_fixed<Token>();
  parsed.partition_key = reader.read_sized();
  parsed.partition_prefix = key.substr(0, key.size() - reader.get_remaining().size());
  parsed.kind = reader.read_fixed<RecordKind>();
  if (parsed.kind == RecordKind::kRow) parsed.clustering_key = reader.read_remaining();
  if (!reader.is_ok() || !reader.is_at_end() || parsed.kind > RecordKind::kRow) return std::nullopt;
  return parsed;
}

std::string make_store_prefix(ShardId shard_id, const StoreName& store_name) {
  std::string prefix;
  append_store_prefix(prefix, shard_id, store_name);
  return prefix;
}

std::string make_token_prefix(ShardId shard_id, const StoreName& store_name, Token token) {
  std::string prefix = make_store_prefix(shard_id, store_name);
  append_big_endian(prefix, get_token_offset(token));
  return prefix;
}

void append_partition_prefix(std::string& output, ShardId shard_id, const StoreName& store_name,
                             std::string_view partition_key) {
  append_store_prefix(output, shard_id, store_name);
  append_big_endian(output, get_token_offset(compute_token(partition_key)));
  append_sized(output, partition_key);
}

std::string make_record_key(std::string_view partition_prefix, RecordKind kind, std::string_view clustering_key) {
  std::string key;
  key.reserve(partition_prefix.size() + 1 + clustering_key.size());
  key.append(partition_prefix).append(1, static_cast<char>(kind)).append(clustering_key);
  return key;
}

std::string make_fence_key(ShardId shard_id, const StoreName& store_name) {
  std::string partition_key;
  append_store_name(partition_key, store_name);
  std::string prefix;
  append_partition_prefix(prefix, shard_id, kFenceStore, partition_key);
  return make_record_key(prefix, RecordKind::kRow);
}

std::optional<StoreName> get_fenced_store(const RecordKey& key) {
  return tidemark::get_fenced_store({.store_name = key.store_name, .partition_key = key.partition_key});
}

KeyRange get_shard_range(ShardId shard_id) {
  const std::string start(1, static_cast<char>(shard_id));
  // No supported store name consists of 0xff bytes only.
  return {.start = start, .end = start + std::string(kStoreNameBytes, '\xff')};
}

KeyRange get_store_range(ShardId shard_id, const StoreName& store_name) {
  const std::string start = make_store_prefix(shard_id, store_name);
  return {.start = start, .end = get_prefix_end(start)};
}

KeyRange get_row_range(std::string_view partition_prefix, std::string_view start, std::string_view end) {
  return {.start = make_record_key(partition_prefix, RecordKind::kRow, start),
          .end = end.empty() ? get_partition_end(partition_prefix)
                             : make_record_key(partition_prefix, RecordKind::kRow, end)};
}

std::string get_partition_end(std::string_view partition_prefix) { return std::string(partition_prefix) + '\xff'; }

std::string get_next_key(std::string_view key) { return std::string(key) + '\0'; }

absl::Status make_malformed_record_error(std::string_view key) {
  ByteReader reader(key);
  const auto shard_index = reader.read_fixed<uint8_t>();
  return absl::DataLossError(
      fmt::format("shard {}, store {}: malformed record", shard_index, format_store_name(read_store_name(reader))));
}

}  // namespace tidemark::storage

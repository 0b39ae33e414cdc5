#include "storage/indexes/entry_key.h"

#include "model/big_endian.h"

namespace tidemark::storage {
namespace {

constexpr size_t kTableEndOffset = sizeof(ShardId) + sizeof(uint64_t);    // In the key of a row.
constexpr size_t kGenerationBytes = kStorePrefixBytes - kTableEndOffset;  // With the store format.
constexpr size_t kTermOffset = kIndexPrefixBytes + kGenerationBytes;

}  // namespace

std::string make_index_prefix(ShardId shard_id, uint64_t table_id, IndexId index_id) {
  std::string prefix = make_store_prefix(shard_id, kIndexEntryStore);
  append_big_endian(prefix, table_id);
  append_big_endian(prefix, index_id);
  return prefix;
}

std::string make_term_prefix(std::string_view index_prefix, std::string_view stored_key) {
  return std::string(index_prefix).append(stored_key.substr(kTableEndOffset, kGenerationBytes));
}

std::string make_entry_key(std::string_view index_prefix, std::string_view term, std::string_view row_key,
                           std::string_view element_key) {
  std::string key;
  key.reserve(kTermOffset + term.size() + row_key.size() + element_key.size());
  key.append(index_prefix).append(row_key.substr(kTableEndOffset, kGenerationBytes));
  key.append(term).append(row_key.substr(kStorePrefixBytes)).append(element_key);
  append_big_endian(key, static_cast<uint32_t>(element_key.size() << 8 | term.size()));
  return key;
}

std::optional<EntryKey> parse_entry_key(std::string_view key) {
  if (key.size() < kTermOffset + sizeof(uint32_t)) return std::nullopt;
  ByteReader trailer(key.substr(key.size() - sizeof(uint32_t)));
  const auto sizes = read_big_endian<uint32_t>(trailer);
  const size_t term_bytes = sizes & 0xff;
  const size_t element_bytes = sizes >> 8;
  const std::string_view body = key.substr(kTermOffset, key.size() - kTermOffset - sizeof(uint32_t));
  if (body.size() <= term_bytes + element_bytes + sizeof(Token)) return std::nullopt;
  EntryKey entry{.term = body.substr(0, term_bytes), .element_key = body.substr(body.size() - element_bytes)};
  entry.row_key.reserve(kStorePrefixBytes + body.size());
  entry.row_key.append(1, key.front())
      .append(key.substr(kStorePrefixBytes, sizeof(uint64_t)))
      .append(key.substr(kIndexPrefixBytes, kGenerationBytes))
      .append(body.substr(term_bytes, body.size() - term_bytes - element_bytes));
  return entry;
}

}  // namespace tidemark::storage

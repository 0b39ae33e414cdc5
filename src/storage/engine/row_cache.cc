#include "storage/engine/row_cache.h"

#include "base/checksum.h"
#include "base/prefetch.h"
#include "model/record.h"
#include "storage/rows/record_key.h"

namespace tidemark::storage {
namespace {

// Larger rows would make each write to them slow.
constexpr size_t kMaxEntryBytes = size_t{16} * 1024;

// A row that is no longer read stops costing a merge for each write.
constexpr uint16_t kMaxUnreadWriteCount = 64;

// The hash table's slot at its lowest load factor, the clock's element and the allocator's rounding.
constexpr size_t kEntryOverheadBytes = 192;

constexpr size_t kMaxPrefetchBytes = 1024;

size_t hash_key(std::string_view key) { return compute_checksum(key); }

}  // namespace

uint64_t& RowCache::get_partition_invalidation_count(std::string_view key) {
  ByteReader token_suffix(key.substr(kTokenPrefixBytes - sizeof(uint16_t)));
  return partition_invalidation_counts_[token_suffix.read_fixed<uint16_t>() % kPartitionGroupCount];
}

RowCache::Entry* RowCache::find_entry(std::string_view key) {
  const auto slot = entries_.find(hash_key(key));
  if (slot == entries_.end()) return nullptr;
  Entry& entry = slot->second;
  // Decoding the cells would miss the cache once per line, in series.
  prefetch_bytes(entry.bytes.data(), std::min(entry.bytes.size() + kCacheLineBytes - 1, kMaxPrefetchBytes));
  const bool is_valid = entry.invalidation_count != 0 && entry.key_bytes == key.size() &&
                        entry.bytes.starts_with(key) &&
                        entry.invalidation_count >= shard_invalidation_counts_[static_cast<uint8_t>(key.front())] &&
                        entry.invalidation_count >= get_partition_invalidation_count(key);
  return is_valid ? &entry : nullptr;
}

std::optional<std::string_view> RowCache::find_record(std::string_view key) {
  Entry* entry = find_entry(key);
  if (entry == nullptr) return std::nullopt;
  entry->is_referenced = true;
  entry->unread_write_count = 0;
  return entry->get_record();
}

void RowCache::insert_record(std::string_view key, std::string_view record) {
  if (key.size() + record.size() > kMaxEntryBytes) return;
  const auto [slot, is_new] = entries_.try_emplace(hash_key(key));
  Entry& entry = slot->second;
  if (is_new) {
    clock_.push_back(slot->first);
    size_bytes_ += kEntryOverheadBytes + entry.bytes.capacity();
  }
  entry.invalidation_count = invalidation_count_;
  entry.unread_write_count = 0;
  assign_bytes(entry, key, record);
}

void RowCache::update_entry(std::string_view key, std::string_view record) {
  Entry* entry = find_entry(key);
  if (entry == nullptr) return;
  if (++entry->unread_write_count > kMaxUnreadWriteCount || entry->bytes.size() + record.size() > kMaxEntryBytes ||
      !merge_records(std::array{entry->get_record(), record}, merged_record_)) {
    entry->invalidation_count = 0;
    return;
  }
  assign_bytes(*entry, key, merged_record_);
}

// May evict `entry`.
void RowCache::assign_bytes(Entry& entry, std::string_view key, std::string_view record) {
  size_bytes_ -= entry.bytes.capacity();
  entry.bytes.clear();
  entry.bytes.reserve(key.size() + record.size());
  entry.bytes.append(key).append(record);
  entry.key_bytes = static_cast<uint32_t>(key.size());
  size_bytes_ += entry.bytes.capacity();
  evict_entries();
}

void RowCache::evict_entries() {
  // Bounds the time of one call when most entries are referenced.
  constexpr size_t kMaxSkippedEntryCount = 64;
  size_t skipped_count = 0;
  while (size_bytes_ > capacity_bytes_) {
    const auto slot = entries_.find(clock_.front());
    clock_.pop_front();
    if (std::exchange(slot->second.is_referenced, false) && ++skipped_count <= kMaxSkippedEntryCount) {
      clock_.push_back(slot->first);
    } else {
      size_bytes_ -= kEntryOverheadBytes + slot->second.bytes.capacity();
      entries_.erase(slot);
    }
  }
}

}  // namespace tidemark::storage

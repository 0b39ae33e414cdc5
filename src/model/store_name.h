#pragma once

#include <absl/status/statusor.h>

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace tidemark {

// Numbers a record encoding. Each record names its own; a store's name holds the oldest that its records can have.
using StoreFormat = uint8_t;
inline constexpr StoreFormat kPlainStoreFormat = 1;
inline constexpr StoreFormat kCompactStoreFormat = 2;
// Since format 5, and only in the names of stores, whose records are compact.
inline constexpr StoreFormat kCounterStoreFormat = 3;   // See model/counter_cells.h.
inline constexpr StoreFormat kBackfillStoreFormat = 4;  // See model/explicit_timestamp.h.
inline constexpr StoreFormat kMaxStoreFormat = kBackfillStoreFormat;

// Table ids below this value name system stores.
inline constexpr uint64_t kFirstUserTableId = 256;

// Names the data of one generation of one table.
struct StoreName {
  uint64_t table_id = 0;
  uint32_t generation = 0;
  StoreFormat format = kPlainStoreFormat;

  auto operator<=>(const StoreName&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const StoreName& name) {
    return Hash::combine(std::move(hash), name.table_id, name.generation, name.format);
  }
};

inline constexpr StoreName kFenceStore{.table_id = 1};
inline constexpr StoreName kDescriptorStore{.table_id = 2};
inline constexpr StoreName kAcceptorStore{.table_id = 3};
inline constexpr StoreName kIntentStore{.table_id = 4};  // Since format 2.
inline constexpr StoreName kFloorStore{.table_id = 5};   // Since format 3.
inline constexpr StoreName kSerialStore{.table_id = 6};  // Since format 3.
inline constexpr StoreName kImportStore{.table_id = 7};  // Since format 3.

constexpr bool is_system_store(const StoreName& name) { return name.table_id < kFirstUserTableId; }

constexpr bool is_counter_store(const StoreName& name) { return name.format == kCounterStoreFormat; }

// The other stores have no tombstones or TTLs.
constexpr bool is_purged_store(const StoreName& name) { return name != kDescriptorStore && name != kAcceptorStore; }

// Whether the store holds Paxos state, which legitimately differs between replicas.
constexpr bool is_acceptor_store(const StoreName& name) { return name == kAcceptorStore || name == kSerialStore; }

constexpr bool is_supported_store_format(StoreFormat format) {
  return format >= kPlainStoreFormat && format <= kMaxStoreFormat;
}

inline constexpr size_t kStoreNameBytes = 13;

// Appends kStoreNameBytes bytes that sort as the names do.
void append_store_name(std::string& output, const StoreName& name);
StoreName read_store_name(ByteReader& reader);

// Returns the versioned on-disk name, such as "00000000000004d2-g2-f1".
std::string format_store_name(const StoreName& name);

// The inverse of format_store_name. Returns InvalidArgument for any other text.
absl::StatusOr<StoreName> parse_store_name(std::string_view text);

}  // namespace tidemark

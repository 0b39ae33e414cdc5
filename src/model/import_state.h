#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "model/record.h"

// Imported cells have versions below those of all other writes, so a tombstone must outlast the import. While a table
// is imported, every shard has a row for it in kImportStore, which suspends its purging (docs/formats/store.md).
namespace tidemark {

inline constexpr std::string_view kImportPartitionKey = "import";

// Holds the keyspace id. The table is not purged until this cell has expired, and takes imports while it has no expiry.
inline constexpr AttributeId kImportHoldId = 1;
// The 8-byte token from which the copy of the shard continues, or empty once it is complete.
inline constexpr AttributeId kImportProgressId = 2;

// A node imports for at most kImportLeaseSeconds after it has read the hold. The TTL that ends the hold is longer, also
// by the age of that write's version, so that the purge horizon passes the hold only after the last imported mutation.
inline constexpr uint32_t kImportLeaseSeconds = 10;
inline constexpr uint32_t kImportHoldTtlSeconds = 30;

inline std::string make_import_row_key(const StoreName& store_name) {
  std::string key;
  append_store_name(key, store_name);
  return key;
}

}  // namespace tidemark

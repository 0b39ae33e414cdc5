// The history of the keyspaces that keep one: each shard's copies of their mutations, ordered by version
// (docs/formats/archive.md). Since format 5.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "model/store_name.h"
#include "model/version.h"

namespace tidemark {

// No table has this generation. It is no system store, because snapshots send those by a slow path.
inline constexpr StoreName kHistoryStore{kFirstUserTableId, UINT32_MAX, kCompactStoreFormat};
inline constexpr std::string_view kHistoryPartitionKey = "history";

struct HistoryTag {
  uint64_t keyspace_id = 0;
  uint32_t retention_seconds = 0;
};

enum class HistoryKind : uint8_t {
  kMutation = 1,       // Without guards, attachment and tag.
  kRemovalNotice = 2,  // A catalog::RemovalNotice.
  // As kMutation, for a part of a logged batch. It belongs to the generation of its table that spans its version.
  kMovablePart = 3,
};

struct HistoryEntry {
  uint64_t keyspace_id = 0;
  HistoryKind kind{};
  std::string_view payload;
};

// Returns the stamped mutation of kHistoryStore that stores an entry. Equal arguments yield the same row.
std::string make_history_mutation(const HistoryTag& tag, const Version& version, HistoryKind kind,
                                  std::string_view payload);

// Returns the mutation that records the well-formed `mutation`, or nullopt, in constant time, if it has no tag.
std::optional<std::string> make_history_mutation(std::string_view mutation, HistoryKind kind = HistoryKind::kMutation);

// The clustering keys of the entries with at least this clock reading are not below the result, and all others are.
std::string make_history_bound(ClockMicros clock_micros);

// Takes a row of kHistoryStore. Returns nullopt if it is malformed or has no entry.
std::optional<HistoryEntry> read_history_entry(std::string_view record);

}  // namespace tidemark

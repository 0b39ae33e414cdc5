#pragma once

#include <absl/status/status.h>

#include <bitset>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "model/store_name.h"

namespace tidemark::lifecycle {

// The values are part of the journal's format.
enum class CreationState : uint8_t {
  kAbsent = 0,
  kCreateIntent = 1,  // The row store may hold data.
  kCreated = 2,       // The first data has been flushed.
};

// What the lifecycle journal knows about one store on this node. It is created once per node and removed per shard.
struct StoreState {
  CreationState creation = CreationState::kAbsent;
  bool is_quarantined = false;                  // The row store held data that the journal did not explain.
  std::bitset<kShardCount> drop_intent_shards;  // Fenced, or about to be; the data may still exist.
  std::bitset<kShardCount> reclaimed_shards;    // The fence and the removal of the data have been flushed.

  bool operator==(const StoreState&) const = default;
};

// Returns "create_intent", "created", "drop_intent", "reclaimed" or "quarantined".
std::string_view get_state_name(const StoreState& state);

// Appends one journal entry (docs/formats/lifecycle-journal.md).
void append_journal_entry(std::string& batch, const StoreName& store_name, const StoreState& state);

// Passes each entry of `batch` to `visit_entry`. Returns DataLoss if it is malformed.
absl::Status read_journal_entries(std::string_view batch,
                                  const std::function<void(const StoreName&, const StoreState&)>& visit_entry);

}  // namespace tidemark::lifecycle

#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "catalog/descriptor_records.h"

namespace tidemark::catalog {

// The descriptors of one shard in one history.
using History = std::map<RegisterKey, RegisterRecord>;

// What a merge needs beyond its shard's descriptors.
struct MergeEffects {
  std::map<StoreName, StoreName> store_moves;  // The returning copies move the rows of each key to its value.
  std::set<StoreName> obsolete_stores;         // Their tables have since been truncated or dropped.
  std::set<std::string> notes;                 // Sentences for the operator.
  std::set<std::string> conflicts;             // Why the histories must not be merged.
};

// Whether the returning copies hold all rows of the table.
using MovabilityCheck = std::function<bool(uint64_t table_id)>;

// Adds the changes of `returning`, which a recovery left out, to `current`. Every table of `current` keeps its store.
// Assigns no revision. Pure and idempotent.
void merge_history(History& current, const History& returning, const MovabilityCheck& is_movable,
                   MergeEffects& effects);

// Returns the id of the last update that changed the value, or zero.
uint64_t get_last_update_id(const RegisterRecord& record);

}  // namespace tidemark::catalog

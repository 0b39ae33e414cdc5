#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "catalog/descriptor_records.h"

namespace tidemark::catalog {

// The descriptors of one shard in one history.
using History = std::map<RegisterKey, RegisterRecord>;

// Tables of a returning keyspace join another keyspace of the same name, and so fall under its grants.
struct KeyspaceAdoption {
  std::string keyspace_name;
  uint64_t source_id = 0;
  uint64_t target_id = 0;

  auto operator<=>(const KeyspaceAdoption&) const = default;
};

// What a merge needs beyond its shard's descriptors.
struct MergeEffects {
  std::set<StoreName> obsolete_stores;  // Their tables have since been truncated or dropped.
  // Their tables have since been truncated, but may use the same generations, so no fence can remove the rows.
  std::set<StoreName> truncated_stores;
  std::set<KeyspaceAdoption> adoptions;
  std::set<std::string> notes;      // Sentences for the operator.
  std::set<std::string> conflicts;  // Why the histories must not be merged.
};

// Whether the returning copies hold all rows of the table.
using MovabilityCheck = std::function<bool(uint64_t table_id)>;

// Adds the changes of `returning`, which a recovery left out, to `current`. Every table of `current` keeps its store;
// RegisterRecord.moves names the stores whose rows belong there. Assigns no revision. Pure and idempotent.
void merge_history(History& current, const History& returning, const MovabilityCheck& is_movable,
                   MergeEffects& effects);

// Returns the store of `table` once its truncation, if one is under way, has finished.
StoreName get_final_store_name(const TableDescriptor& table);

}  // namespace tidemark::catalog

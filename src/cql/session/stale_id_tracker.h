#pragma once

#include <cstdint>
#include <map>

#include "cql/session/prepared_cache.h"

namespace tidemark::cql {

// Detects a connection that resends a prepared id although preparing the statement again gave it another. The Node.js
// driver would repeat that cycle forever.
class StaleIdTracker {
 public:
  // Returns true, once per cycle, if `id` was refused before and PREPARE has since returned another id for its text.
  bool record_refusal(const PreparedId& id) {
    if (entries_.size() >= kMaxEntryCount) entries_.clear();
    const auto entry = entries_.try_emplace(id, false).first;
    if (!entry->second) return false;
    entries_.erase(entry);
    return true;
  }

  void record_prepared(const PreparedId& id) {
    entries_.erase(id);
    for (auto entry = entries_.lower_bound({id[0], 0}); entry != entries_.end() && entry->first[0] == id[0]; ++entry) {
      entry->second = true;
    }
  }

 private:
  static constexpr size_t kMaxEntryCount = 256;

  std::map<PreparedId, bool> entries_;  // Whether each refused id is superseded.
};

}  // namespace tidemark::cql

#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "base/scheduler.h"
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

  // Whether to refuse a request that binds a user type without its last fields. `type_bytes` identifies the revision of
  // the statement's types. The refusals last long enough for the requests that were encoded before the driver prepared
  // again, and then end, because such a value is valid.
  bool should_refuse_short_value(const PreparedId& id, size_t type_bytes, MonotonicTime now) {
    if (first_refusal_times_.size() >= kMaxEntryCount && !first_refusal_times_.contains({id, type_bytes})) {
      first_refusal_times_.erase(
          std::ranges::min_element(first_refusal_times_, {}, [](const auto& entry) { return entry.second; }));
    }
    return now < first_refusal_times_.try_emplace({id, type_bytes}, now).first->second + kShortValueRefusalTime;
  }

 private:
  static constexpr Duration kShortValueRefusalTime = std::chrono::seconds(1);
  static constexpr size_t kMaxEntryCount = 256;

  std::map<PreparedId, bool> entries_;  // Whether each refused id is superseded.
  std::map<std::pair<PreparedId, size_t>, MonotonicTime> first_refusal_times_;
};

}  // namespace tidemark::cql

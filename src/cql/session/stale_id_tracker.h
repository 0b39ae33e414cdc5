#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/scheduler.h"
#include "cql/query/memory_permit.h"
#include "cql/session/prepared_cache.h"

namespace tidemark::cql {

// Detects a connection that resends a refused prepared id, or refused values, although it has prepared the statement
// again. Drivers would repeat that cycle forever.
class StaleIdTracker {
 public:
  StaleIdTracker(NodeMemory& memory, const MemoryOwner* owner)
      : max_bytes_(memory.get_budget(MemoryUse::kStaleIds).max_bytes / 2), permit_(memory, owner) {}

  // Reserves the memory for record_refusal(id). Returns false if the connection or the node has reached its limit.
  [[nodiscard]] bool try_reserve_refusal(const PreparedId& id) { return entries_.contains(id) || try_reserve_entry(); }

  // The alternative to try_reserve_refusal, for a driver whose refusals may be discarded.
  void limit_refusals() {
    if (entries_.size() < kMaxEntryCount) return;
    entries_.clear();
    update_reservation();
  }

  void clear_refusals() {
    entries_.clear();
    value_refusals_.clear();
    permit_.release_all();
  }

  // Returns true, once per cycle, if `id` was refused before and PREPARE has since returned another id for its text.
  bool record_refusal(const PreparedId& id) {
    const auto entry = entries_.try_emplace(id, false).first;
    if (!entry->second) return false;
    entries_.erase(entry);
    update_reservation();
    return true;
  }

  // Returns the other ids for the text of `id` that were refused since its previous PREPARE.
  std::vector<PreparedId> record_prepared(const PreparedId& id) {
    entries_.erase(id);
    update_reservation();
    for (auto refusal = value_refusals_.lower_bound({id, 0});
         refusal != value_refusals_.end() && refusal->first.first == id; ++refusal) {
      refusal->second.is_prepared = true;
    }
    std::vector<PreparedId> superseded_ids;
    for (auto entry = entries_.lower_bound({id[0], 0}); entry != entries_.end() && entry->first[0] == id[0]; ++entry) {
      if (!entry->second) superseded_ids.push_back(entry->first);
      entry->second = true;
    }
    return superseded_ids;
  }

  // `text_digest` is the first element of a PreparedId.
  void remove_refusals(uint64_t text_digest) {
    entries_.erase(entries_.lower_bound({text_digest, 0}), entries_.upper_bound({text_digest, UINT64_MAX}));
    update_reservation();
  }

  // Records that `id` is refused because of a request's values, whose hash is `values_hash`. Returns false as
  // try_reserve_refusal does.
  [[nodiscard]] bool try_record_value_refusal(const PreparedId& id, size_t values_hash, MonotonicTime now) {
    // A driver that encodes other values after PREPARE leaves its entries behind.
    if (now > std::exchange(last_value_refusal_time_, now) + kValueRefusalRetentionTime) value_refusals_.clear();
    if (!value_refusals_.contains({id, values_hash}) && !try_reserve_entry()) return false;
    ++value_refusals_[{id, values_hash}].request_count;
    update_reservation();
    return true;
  }

  [[nodiscard]] bool is_prepared_since_value_refusal(const PreparedId& id, size_t values_hash) const {
    const auto refusal = value_refusals_.find({id, values_hash});
    return refusal != value_refusals_.end() && refusal->second.is_prepared;
  }

  void remove_value_refusal(const PreparedId& id, size_t values_hash) {
    const auto refusal = value_refusals_.find({id, values_hash});
    if (refusal == value_refusals_.end() || --refusal->second.request_count > 0) return;
    value_refusals_.erase(refusal);
    update_reservation();
  }

 private:
  struct ValueRefusal {
    size_t request_count = 0;  // Concurrent requests may have equal values.
    bool is_prepared = false;
  };

  static constexpr Duration kValueRefusalRetentionTime = std::chrono::minutes(1);
  static constexpr size_t kMaxEntryCount = 256;
  static constexpr size_t kEntryBytes = 64;  // An entry of value_refusals_ counts twice.

  [[nodiscard]] size_t get_size_bytes() const { return (entries_.size() + 2 * value_refusals_.size()) * kEntryBytes; }
  void update_reservation() { permit_.force_resize(MemoryUse::kStaleIds, get_size_bytes()); }
  bool try_reserve_entry() {
    return get_size_bytes() < max_bytes_ && permit_.try_resize(MemoryUse::kStaleIds, get_size_bytes() + kEntryBytes);
  }

  const size_t max_bytes_;
  MemoryPermit permit_;
  std::map<PreparedId, bool> entries_;  // Whether each refused id is superseded.
  std::map<std::pair<PreparedId, size_t>, ValueRefusal> value_refusals_;
  MonotonicTime last_value_refusal_time_;
};

}  // namespace tidemark::cql

#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "server/status/history.pb.h"

namespace tidemark::server {

// Each kind of load has a key, a weight by which it is ranked, and a sum.
inline auto get_load_key(const PartitionLoad& load) { return std::pair(load.table(), load.token()); }
inline auto get_load_key(const StatementLoad& load) { return std::pair(load.tenant(), load.statement()); }
inline std::string get_load_key(const ThrottledTenant& load) { return load.tenant(); }

inline double get_load_weight(const PartitionLoad& load) { return load.requests_per_second(); }
inline double get_load_weight(const StatementLoad& load) { return load.cost_per_second(); }
inline double get_load_weight(const ThrottledTenant& load) { return load.requests_per_second(); }

// Sums PartitionLoads, StatementLoads or ThrottledTenants by their keys.
template <typename Load>
class LoadTable {
 public:
  // Adds the rates of `load`, times `factor`.
  void add_load(const Load& load, double factor = 1) {
    const auto [entry, is_new] = loads_.try_emplace(get_load_key(load), load);
    Load& sum = entry->second;
    sum.set_requests_per_second((is_new ? 0 : sum.requests_per_second()) + factor * load.requests_per_second());
    if constexpr (std::is_same_v<Load, StatementLoad>)
      sum.set_cost_per_second((is_new ? 0 : sum.cost_per_second()) + factor * load.cost_per_second());
    if constexpr (std::is_same_v<Load, PartitionLoad>) {
      if (sum.key().empty()) sum.set_key(load.key());  // A node that has restarted has lost the keys.
    }
  }

  // The highest first.
  [[nodiscard]] std::vector<Load> list_highest(size_t max_count = SIZE_MAX) const {
    std::vector<const Load*> entries;
    for (const auto& [key, load] : loads_) entries.push_back(&load);
    std::ranges::stable_sort(entries, std::greater(), [](const Load* load) { return get_load_weight(*load); });
    std::vector<Load> loads;
    for (size_t index = 0; index < std::min(max_count, entries.size()); ++index) loads.push_back(*entries[index]);
    return loads;
  }

  void keep_highest(size_t max_count) {
    if (loads_.size() <= max_count) return;
    const std::vector<Load> loads = list_highest(max_count);
    loads_.clear();
    for (const Load& load : loads) add_load(load);
  }

 private:
  std::map<decltype(get_load_key(Load())), Load> loads_;
};

}  // namespace tidemark::server

#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace tidemark::replication {

// The highest version that a replica has applied in each recently written table.
class LatestVersions {
 public:
  void add_version(uint64_t table_id, ClockMicros version_micros) {
    if (version_micros <= untracked_micros_) return;
    ClockMicros& latest_micros = versions_[table_id];
    latest_micros = std::max(latest_micros, version_micros);
    if (versions_.size() < max_table_count_) return;
    add_untracked_versions(version_micros - std::min(version_micros, kRetentionMicros));
    absl::erase_if(versions_, [this](const auto& table) { return table.second <= untracked_micros_; });
    max_table_count_ = kMinTableCount + 2 * versions_.size();
  }

  void prefetch_table(uint64_t table_id) const { versions_.prefetch(table_id); }

  // Any table may hold versions up to `max_micros` that add_version has not seen.
  void add_untracked_versions(ClockMicros max_micros) { untracked_micros_ = std::max(untracked_micros_, max_micros); }

  // Returns the ids of the tables with a version above `max_micros`, or nullopt if they are unknown.
  [[nodiscard]] std::optional<std::vector<uint64_t>> list_tables_after(ClockMicros max_micros) const {
    if (max_micros < untracked_micros_) return std::nullopt;
    std::vector<uint64_t> table_ids;
    for (const auto& [table_id, version_micros] : versions_) {
      if (version_micros > max_micros) table_ids.push_back(table_id);
    }
    std::ranges::sort(table_ids);
    return table_ids;
  }

 private:
  static constexpr ClockMicros kRetentionMicros = 10'000'000;
  static constexpr size_t kMinTableCount = 16;

  absl::flat_hash_map<uint64_t, ClockMicros> versions_;
  size_t max_table_count_ = kMinTableCount;  // Old versions are removed at this size.
  ClockMicros untracked_micros_ = 0;
};

}  // namespace tidemark::replication

#pragma once

#include <map>

#include "server/usage/keyspace_sizes.h"

namespace tidemark::server {

// Measures the keyspaces that have max_stored_bytes, and sets or clears KeyspaceOptions.is_over_storage_quota, which
// the catalog takes to every node. Only the live, active member with the lowest id acts. If two do during a partition,
// they write the same verdicts. Not thread-safe.
class QuotaEnforcer {
 public:
  // Runs a round if one is due. Blocks.
  void enforce_quotas(const NodeHandles& node);

 private:
  struct Measurement {
    MonotonicTime time;
    double fill_ratio = 1;
  };

  // Keeps the keyspaces with a quota whose measurements are the most urgent.
  void select_keyspaces(std::vector<KeyspaceSize>& keyspaces, MonotonicTime now);
  absl::Status run_round(const NodeHandles& node, MonotonicTime now);

  MonotonicTime next_round_time_;
  std::map<uint64_t, Measurement> measurements_;  // By keyspace id.
};

}  // namespace tidemark::server

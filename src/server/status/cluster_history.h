#pragma once

#include <map>
#include <vector>

#include "base/mutex.h"
#include "cluster/cluster_record.h"
#include "server/status/load_table.h"

namespace tidemark::server {

// The sum of the nodes' windows with one index.
struct ClusterWindow {
  uint32_t node_count = 0;
  TrafficCounts traffic;
  double cost_per_second = 0;
  LoadTable<PartitionLoad> partitions;
  LoadTable<StatementLoad> statements;
  LoadTable<ThrottledTenant> throttled_tenants;
  std::vector<std::pair<uint32_t, float>> sync_millis;  // By node id, as are the following.
  std::vector<std::pair<uint32_t, NodeProblem>> problems;
  std::vector<std::pair<uint32_t, std::vector<uint32_t>>> down_links;
  std::map<uint32_t, uint32_t> silence_counts;  // How many nodes got no answer from each.
};
using ClusterWindows = std::map<int64_t, ClusterWindow>;  // By index.

// The windows of all members, summed. A node fills it only when it is asked for a diagnosis, and then fetches only
// what is new. It keeps the share of a member that is down. Thread-safe.
class ClusterHistory {
 public:
  // The index of the first window of that node that has not been added.
  [[nodiscard]] int64_t get_next_index(uint32_t node_id) const;

  // Ignores the windows that were added before, and those that are not within kHistoryWindowCount before `now_seconds`.
  void add_windows(uint32_t node_id, const HistoryReply& reply, double now_seconds);

  // Sets the problems, hot partitions, costly statements and history as of diagnosis.collection_time.
  void describe_history(const cluster::ClusterRecord& record, bool shows_values, Diagnosis& diagnosis);

 private:
  mutable Mutex mutex_;
  std::map<uint32_t, int64_t> next_indexes_ ABSL_GUARDED_BY(mutex_);  // By node id.
  ClusterWindows windows_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::server

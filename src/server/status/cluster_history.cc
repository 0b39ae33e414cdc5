#include "server/status/cluster_history.h"

#include <span>

#include "server/status/node_history.h"
#include "server/status/problem_finder.h"
#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

// All running nodes have closed a window this long after its end.
constexpr double kClosingSeconds = 2;
// A window keeps more loads while replies arrive than afterwards.
constexpr size_t kMaxMergedLoadCount = 64;
constexpr size_t kMaxLoadCount = 8;
constexpr int kRankedWindowCount = 3;

int64_t get_window_index(double unix_seconds) { return static_cast<int64_t>(unix_seconds) / kTrafficWindow.count(); }

void limit_loads(ClusterWindow& window, size_t max_count) {
  window.partitions.keep_highest(max_count);
  window.statements.keep_highest(max_count);
  window.throttled_tenants.keep_highest(max_count);
}

void add_window(uint32_t node_id, const NodeWindow& window, ClusterWindow& sum) {
  ++sum.node_count;
  add_traffic(window.traffic(), sum.traffic);
  sum.cost_per_second += window.cost_per_second();
  for (const PartitionLoad& load : window.partitions()) sum.partitions.add_load(load);
  for (const StatementLoad& load : window.statements()) sum.statements.add_load(load);
  for (const ThrottledTenant& load : window.throttled_tenants()) sum.throttled_tenants.add_load(load);
  if (sum.node_count % (kMaxMergedLoadCount / 4) == 0) limit_loads(sum, kMaxMergedLoadCount);
  if (const auto millis = compute_sync_millis(window.traffic())) sum.sync_millis.emplace_back(node_id, *millis);
  for (const NodeProblem& problem : window.problems()) sum.problems.emplace_back(node_id, problem);
  for (const uint32_t silent_id : window.silent_node_ids()) ++sum.silence_counts[silent_id];
  if (const auto& peer_ids = window.down_link_node_ids(); !peer_ids.empty())
    sum.down_links.emplace_back(node_id, std::vector(peer_ids.begin(), peer_ids.end()));
}

Diagnosis::Point make_point(int64_t index, const ClusterWindow& window) {
  Diagnosis::Point point;
  point.set_start_time(static_cast<double>(index * kTrafficWindow.count()));
  *point.mutable_traffic() = summarize_traffic(window.traffic);
  for (const auto& [node_id, millis] : window.sync_millis) {
    if (millis <= point.max_sync_millis()) continue;
    point.set_max_sync_millis(millis);
    point.set_slowest_node_id(node_id);
  }
  return point;
}

}  // namespace

int64_t ClusterHistory::get_next_index(uint32_t node_id) const {
  const MutexLock lock(mutex_);
  const auto found = next_indexes_.find(node_id);
  return found == next_indexes_.end() ? 0 : found->second;
}

void ClusterHistory::add_windows(uint32_t node_id, const HistoryReply& reply, double now_seconds) {
  const int64_t now_index = get_window_index(now_seconds);
  const MutexLock lock(mutex_);
  if (!windows_.empty() && windows_.rbegin()->first > now_index + 1) {  // The wall clock has stepped back.
    windows_.clear();
    next_indexes_.clear();
  }
  int64_t& next_index = next_indexes_[node_id];
  for (const NodeWindow& window : reply.windows()) {
    if (window.index() < std::max(next_index, now_index - kHistoryWindowCount) || window.index() > now_index) continue;
    add_window(node_id, window, windows_[window.index()]);
    next_index = window.index() + 1;
  }
}

void ClusterHistory::describe_history(const cluster::ClusterRecord& record, bool shows_values, Diagnosis& diagnosis) {
  const int64_t end_index = get_window_index(diagnosis.collection_time() - kClosingSeconds);
  const int64_t first_index = end_index - kHistoryWindowCount + 1;
  const MutexLock lock(mutex_);
  windows_.erase(windows_.begin(), windows_.lower_bound(first_index));
  ProblemFinder finder(record, shows_values, first_index);
  LoadTable<PartitionLoad> partitions;
  LoadTable<StatementLoad> statements;
  for (auto& [index, window] : windows_) {
    if (index >= end_index) break;
    limit_loads(window, kMaxLoadCount);
    finder.examine_window(index, window);
    *diagnosis.add_history() = make_point(index, window);
    if (index < end_index - kRankedWindowCount) continue;
    for (const PartitionLoad& load : window.partitions.list_highest())
      partitions.add_load(load, 1.0 / kRankedWindowCount);
    for (const StatementLoad& load : window.statements.list_highest())
      statements.add_load(load, 1.0 / kRankedWindowCount);
  }
  for (Problem& problem : finder.list_problems(end_index)) *diagnosis.add_problems() = std::move(problem);
  for (PartitionLoad& load : partitions.list_highest(kMaxLoadCount)) {
    *load.mutable_replica_node_ids() = get_token_replicas(record, load.token());
    if (!shows_values) load.clear_key();
    *diagnosis.add_hot_partitions() = std::move(load);
  }
  for (StatementLoad& load : statements.list_highest(kMaxLoadCount))
    *diagnosis.add_costly_statements() = std::move(load);
}

}  // namespace tidemark::server

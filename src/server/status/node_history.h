#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <optional>

#include "base/mutex.h"
#include "cql/session/statistics.h"
#include "server/status/load_table.h"

namespace tidemark::server {

// Half an hour.
inline constexpr int64_t kHistoryWindowCount = 360;

void add_interval(const TenantInterval& interval, TenantInterval& sum);

// The recent past of one node: its windows, its slow requests and each tenant's traffic. Thread-safe.
class NodeHistory {
 public:
  // Continues the windows of `saved_contents`, which is a result of take_unsaved_contents, empty or malformed.
  explicit NodeHistory(const std::string& saved_contents);

  // Queues what was counted in the second that has just ended. Waits for no other method, so event loops may call it.
  void add_sample(MonotonicTime now, TrafficCounts counts, cql::TrafficSample sample);

  // Sums the queued samples, and closes the windows that have ended. `add_state` completes the latest of them.
  // `wall_time` is the Unix time at `now`. Call it every second, from one thread.
  void close_windows(MonotonicTime now, Duration wall_time, absl::FunctionRef<void(NodeWindow&)> add_state);

  // `tenant_name` is empty, the name of a role or keyspace, or such a name after "role:" or "keyspace:".
  [[nodiscard]] HistoryReply get_history(int64_t first_index, const std::string& tenant_name) const;

  // Returns the windows without their keys, unless none has had a request or a problem since the previous call.
  std::optional<std::string> take_unsaved_contents();

 private:
  using TenantActivities = absl::flat_hash_map<uint64_t, cql::TenantActivity>;  // By cql::hash_tenant_name.

  struct QueuedSample {
    MonotonicTime time;
    TrafficCounts counts;
    cql::TrafficSample sample;
  };

  struct OpenWindow {
    TrafficCounts traffic;
    uint64_t cost = 0;
    decltype(cql::TrafficSample::partitions) partitions;
    LoadTable<StatementLoad> statements;
    LoadTable<ThrottledTenant> throttled_tenants;
    TenantActivities tenants;
  };

  void merge_sample(QueuedSample& queued, OpenWindow& window);
  void store_window(NodeWindow window, TenantActivities tenants);

  Mutex queue_mutex_;
  std::vector<QueuedSample> queue_ ABSL_GUARDED_BY(queue_mutex_);

  // Used by close_windows only.
  int64_t wall_offset_seconds_ = 0;  // From the monotonic clock. Whole seconds keep five samples in each window.
  int64_t first_open_index_ = 0;
  std::map<int64_t, OpenWindow> open_windows_;

  mutable Mutex mutex_;
  std::deque<std::pair<int64_t, std::string>> windows_ ABSL_GUARDED_BY(mutex_);  // Index and serialized NodeWindow.
  bool has_unsaved_window_ ABSL_GUARDED_BY(mutex_) = false;
  std::deque<SlowRequest> slow_requests_ ABSL_GUARDED_BY(mutex_);  // The latest first.
  TenantActivities window_tenants_ ABSL_GUARDED_BY(mutex_);        // Of the last closed window.
  struct TenantMinute {
    int64_t window_count = 0;
    TenantActivities tenants;
  };
  std::map<int64_t, TenantMinute> tenant_minutes_ ABSL_GUARDED_BY(mutex_);  // By Unix minute.
};

}  // namespace tidemark::server

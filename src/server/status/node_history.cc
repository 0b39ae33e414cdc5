#include "server/status/node_history.h"

#include <absl/algorithm/container.h>

#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kWindowSeconds = kTrafficWindow.count();
constexpr int64_t kWindowsPerMinute = 1min / kTrafficWindow;
// A window closes once all loops have had this long to add their samples.
constexpr Duration kSampleMargin = 200ms;
constexpr size_t kMaxWindowLoadCount = 4;
// Fewer samples of a partition are chance.
constexpr uint64_t kMinPartitionSampleCount = 3;
constexpr size_t kMaxStoredSlowRequestCount = 128;
constexpr ptrdiff_t kMaxTenantSlowRequestCount = 8;
constexpr int kMaxReplySlowRequestCount = 8;
// Of one tenant, in a reply for all tenants.
constexpr ptrdiff_t kMaxReplyTenantRequestCount = 2;
constexpr int64_t kTenantMinuteCount = 15;
// Bounds the memory of a minute at about 1 MiB.
constexpr size_t kMaxMinuteTenantCount = 28'000;

template <typename Period>
double count_millis(std::chrono::duration<int64_t, Period> duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

double compute_rate(uint64_t count) { return static_cast<double>(count) / kWindowSeconds; }

void add_activity(const cql::TenantActivity& activity, cql::TenantActivity& sum) {
  sum.request_count += activity.request_count;
  sum.failure_count += activity.failure_count;
  sum.throttled_count += activity.throttled_count;
  sum.total_latency_micros += activity.total_latency_micros;
  sum.max_latency_micros = std::max(sum.max_latency_micros, activity.max_latency_micros);
}

SlowRequest convert_slow_request(const cql::SlowRequest& request) {
  SlowRequest entry;
  entry.set_end_time(count_millis(request.end_time.time_since_epoch()) / 1e3);
  entry.set_latency_millis(count_millis(request.latency));
  entry.set_queue_millis(count_millis(request.queue_delay));
  entry.set_age_millis(count_millis(request.age));
  entry.set_cost(static_cast<double>(request.cost));
  entry.set_tenant(request.tenant_name);
  entry.set_statement(request.statement);
  entry.set_values(request.details.values);
  entry.set_table(request.details.table_name);
  if (request.details.token) entry.set_token(*request.details.token);
  entry.set_key(request.details.partition_key);
  entry.set_error(request.error_name);
  entry.set_error_message(request.error_message);
  return entry;
}

std::vector<PartitionLoad> list_hot_partitions(const decltype(cql::TrafficSample::partitions)& partitions) {
  LoadTable<PartitionLoad> loads;
  for (const auto& [id, partition] : partitions) {
    if (partition.sample_count < kMinPartitionSampleCount) continue;
    PartitionLoad load;
    load.set_table(id.first);
    load.set_token(id.second);
    load.set_key(partition.key);
    load.set_tenant(partition.tenant_name);
    load.set_requests_per_second(compute_rate(partition.request_count));
    loads.add_load(load);
  }
  return loads.list_highest(kMaxWindowLoadCount);
}

template <typename Load>
void assign_loads(const std::vector<Load>& loads, google::protobuf::RepeatedPtrField<Load>& field) {
  field.Assign(loads.begin(), loads.end());
}

TenantInterval find_interval(const absl::flat_hash_map<uint64_t, cql::TenantActivity>& tenants,
                             const std::vector<std::string>& names, int64_t start_seconds, int64_t duration_seconds) {
  cql::TenantActivity sum;
  for (const std::string& name : names) {
    if (const auto found = tenants.find(cql::hash_tenant_name(name)); found != tenants.end())
      add_activity(found->second, sum);
  }
  TenantInterval interval;
  interval.set_start_time(static_cast<double>(start_seconds));
  interval.set_duration_seconds(static_cast<double>(duration_seconds));
  interval.set_request_count(sum.request_count);
  interval.set_failure_count(sum.failure_count);
  interval.set_throttled_count(sum.throttled_count);
  interval.set_total_latency_millis(static_cast<double>(sum.total_latency_micros) / 1e3);
  interval.set_max_latency_millis(sum.max_latency_micros / 1e3);
  return interval;
}

}  // namespace

void add_interval(const TenantInterval& interval, TenantInterval& sum) {
  sum.set_start_time(std::max(sum.start_time(), interval.start_time()));
  sum.set_duration_seconds(std::max(sum.duration_seconds(), interval.duration_seconds()));
  sum.set_request_count(sum.request_count() + interval.request_count());
  sum.set_failure_count(sum.failure_count() + interval.failure_count());
  sum.set_throttled_count(sum.throttled_count() + interval.throttled_count());
  sum.set_total_latency_millis(sum.total_latency_millis() + interval.total_latency_millis());
  sum.set_max_latency_millis(std::max(sum.max_latency_millis(), interval.max_latency_millis()));
}

NodeHistory::NodeHistory(const std::string& saved_contents) {
  HistoryReply saved;
  if (!saved.ParseFromString(saved_contents)) return;
  for (const NodeWindow& window : saved.windows()) windows_.emplace_back(window.index(), window.SerializeAsString());
}

void NodeHistory::add_sample(MonotonicTime now, TrafficCounts counts, cql::TrafficSample sample) {
  const MutexLock lock(queue_mutex_);
  queue_.push_back({now, std::move(counts), std::move(sample)});
}

void NodeHistory::merge_sample(QueuedSample& queued, OpenWindow& window) {
  const cql::TrafficSample& sample = queued.sample;
  queued.counts.clear_tenants();
  add_traffic(queued.counts, window.traffic);
  window.cost += sample.request_count + sample.extra_cost;
  for (const auto& [name_hash, activity] : sample.tenant_activities) add_activity(activity, window.tenants[name_hash]);
  for (const auto& [id, partition] : sample.partitions) {
    const auto [entry, is_new] = window.partitions.try_emplace(id, partition);
    if (is_new) continue;
    entry->second.sample_count += partition.sample_count;
    entry->second.request_count += partition.request_count;
  }
  for (const auto& [id, total] : sample.costly_statements) {
    StatementLoad load;
    load.set_tenant(id.first);
    load.set_statement(id.second);
    load.set_requests_per_second(compute_rate(total.request_count));
    load.set_cost_per_second(compute_rate(total.cost));
    window.statements.add_load(load);
  }
  for (const auto& [name, throttling] : sample.throttled_tenants) {
    ThrottledTenant load;
    load.set_tenant(name);
    load.set_requests_per_second(compute_rate(throttling.throttled_count));
    load.set_max_requests_per_second(throttling.max_requests_per_second);
    window.throttled_tenants.add_load(load);
  }
  const MutexLock lock(mutex_);
  for (const cql::SlowRequest& request : sample.slow_requests) {
    // One tenant's requests must not displace those of all others.
    ptrdiff_t count = 0;
    std::erase_if(slow_requests_, [&](const SlowRequest& entry) {
      return entry.tenant() == request.tenant_name && ++count >= kMaxTenantSlowRequestCount;
    });
    slow_requests_.push_front(convert_slow_request(request));
    if (slow_requests_.size() > kMaxStoredSlowRequestCount) slow_requests_.pop_back();
  }
}

void NodeHistory::close_windows(MonotonicTime now, Duration wall_time, absl::FunctionRef<void(NodeWindow&)> add_state) {
  const Duration wall_offset = wall_time - now.time_since_epoch();
  if (std::chrono::abs(wall_offset - std::chrono::seconds(wall_offset_seconds_)) > 1s) {
    wall_offset_seconds_ = std::chrono::round<std::chrono::seconds>(wall_offset).count();
    first_open_index_ = 0;
    open_windows_.clear();
  }
  const auto get_index = [this](MonotonicTime time) {
    return (time.time_since_epoch() / 1s + wall_offset_seconds_) / kWindowSeconds;
  };
  MutexLock queue_lock(queue_mutex_);
  std::vector<QueuedSample> queue = std::exchange(queue_, {});
  queue_lock.unlock();
  for (QueuedSample& queued : queue)
    merge_sample(queued, open_windows_[std::max(first_open_index_, get_index(queued.time - 1s))]);

  first_open_index_ = get_index(now - kSampleMargin);
  while (!open_windows_.empty() && open_windows_.begin()->first < first_open_index_) {
    auto entry = open_windows_.extract(open_windows_.begin());
    OpenWindow& open = entry.mapped();
    NodeWindow window;
    window.set_index(entry.key());
    *window.mutable_traffic() = std::move(open.traffic);
    window.set_cost_per_second(compute_rate(open.cost));
    assign_loads(list_hot_partitions(open.partitions), *window.mutable_partitions());
    assign_loads(open.statements.list_highest(kMaxWindowLoadCount), *window.mutable_statements());
    assign_loads(open.throttled_tenants.list_highest(kMaxWindowLoadCount), *window.mutable_throttled_tenants());
    if (window.index() + 1 == first_open_index_) add_state(window);
    store_window(std::move(window), std::move(open.tenants));
  }
}

void NodeHistory::store_window(NodeWindow window, TenantActivities tenants) {
  const int64_t index = window.index();
  const int64_t minute_index = index / kWindowsPerMinute;
  const MutexLock lock(mutex_);
  // Later windows are from before a step of the wall clock.
  while (!windows_.empty() && windows_.back().first >= index) windows_.pop_back();
  while (!windows_.empty() && windows_.front().first <= index - kHistoryWindowCount) windows_.pop_front();
  windows_.emplace_back(index, window.SerializeAsString());
  has_unsaved_window_ |= window.traffic().request_count() > 0 || !window.problems().empty();
  const auto min_end_time = static_cast<double>((index - kHistoryWindowCount) * kWindowSeconds);
  while (!slow_requests_.empty() && slow_requests_.back().end_time() < min_end_time) slow_requests_.pop_back();

  std::erase_if(tenant_minutes_, [minute_index](const auto& entry) {
    return entry.first > minute_index || entry.first <= minute_index - kTenantMinuteCount;
  });
  TenantMinute& minute = tenant_minutes_[minute_index];
  ++minute.window_count;
  for (const auto& [name_hash, activity] : tenants) {
    if (minute.tenants.size() < kMaxMinuteTenantCount || minute.tenants.contains(name_hash))
      add_activity(activity, minute.tenants[name_hash]);
  }
  window_tenants_ = std::move(tenants);
}

HistoryReply NodeHistory::get_history(int64_t first_index, const std::string& tenant_name) const {
  const std::vector<std::string> names = list_tenant_aliases(tenant_name);
  HistoryReply reply;
  const MutexLock lock(mutex_);
  for (const auto& [index, contents] : windows_) {
    if (index >= first_index) reply.add_windows()->ParseFromString(contents);
  }
  for (const SlowRequest& request : slow_requests_) {
    if (reply.slow_requests_size() == kMaxReplySlowRequestCount) break;
    if (tenant_name.empty() ? std::ranges::count(reply.slow_requests(), request.tenant(), &SlowRequest::tenant) <
                                  kMaxReplyTenantRequestCount
                            : absl::c_linear_search(names, request.tenant())) {
      *reply.add_slow_requests() = request;
    }
  }
  if (tenant_name.empty() || windows_.empty()) return reply;
  *reply.mutable_tenant_window() =
      find_interval(window_tenants_, names, windows_.back().first * kWindowSeconds, kWindowSeconds);
  for (const auto& [index, minute] : tenant_minutes_) {
    *reply.add_tenant_minutes() = find_interval(minute.tenants, names, index * kWindowsPerMinute * kWindowSeconds,
                                                minute.window_count * kWindowSeconds);
  }
  return reply;
}

std::optional<std::string> NodeHistory::take_unsaved_contents() {
  MutexLock lock(mutex_);
  if (!std::exchange(has_unsaved_window_, false)) return std::nullopt;
  lock.unlock();
  HistoryReply saved = get_history(0, "");
  saved.clear_slow_requests();
  for (NodeWindow& window : *saved.mutable_windows()) {
    for (PartitionLoad& partition : *window.mutable_partitions()) partition.clear_key();
  }
  return saved.SerializeAsString();
}

}  // namespace tidemark::server

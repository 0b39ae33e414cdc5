#include "server/status/traffic_timeline.h"

#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

constexpr int64_t kWindowSeconds = kTrafficWindow.count();
// A second counts once all loops have had this long to add their samples.
constexpr Duration kSampleMargin = std::chrono::milliseconds(100);

int64_t get_second(MonotonicTime time) { return time.time_since_epoch() / std::chrono::seconds(1); }

}  // namespace

void TrafficTimeline::add_sample(MonotonicTime now, TrafficCounts counts) {
  const int64_t second = get_second(now);
  const auto add_to = [&](Samples& samples, int64_t retained_seconds) {
    add_traffic(counts, samples[second]);
    samples.erase(samples.begin(), samples.lower_bound(second - retained_seconds));
  };
  const MutexLock lock(mutex_);
  add_to(recent_samples_, kWindowSeconds);
  counts.clear_tenants();
  add_to(samples_without_tenants_, kWindowCount * kWindowSeconds);
}

TrafficCounts TrafficTimeline::sum_window(const Samples& samples, int64_t last_second) {
  TrafficCounts sum;
  const auto end = samples.upper_bound(last_second);
  for (auto sample = samples.upper_bound(last_second - kWindowSeconds); sample != end; ++sample)
    add_traffic(sample->second, sum);
  return sum;
}

TrafficCounts TrafficTimeline::get_latest_window(MonotonicTime now) const {
  MutexLock lock(mutex_);
  TrafficCounts counts = sum_window(recent_samples_, get_second(now - kSampleMargin));
  lock.unlock();
  const std::vector<TenantTraffic> tenants = list_busiest_tenants(counts, SIZE_MAX);
  for (size_t index = cql::TrafficSample::kMaxTenantCount; index < tenants.size(); ++index) {
    counts.mutable_tenants()->erase(tenants[index].tenant());
  }
  return counts;
}

TrafficHistory TrafficTimeline::get_history(MonotonicTime now) const {
  TrafficHistory history;
  for (int64_t second = get_second(now - kSampleMargin); history.windows_size() < kWindowCount;
       second -= kWindowSeconds) {
    const MutexLock lock(mutex_);  // For one window at a time, because event loops wait for it.
    if (samples_without_tenants_.empty() || second < samples_without_tenants_.begin()->first) break;
    *history.add_windows() = sum_window(samples_without_tenants_, second);
  }
  return history;
}

}  // namespace tidemark::server

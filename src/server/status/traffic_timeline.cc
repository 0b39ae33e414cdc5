#include "server/status/traffic_timeline.h"

#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

constexpr int64_t kWindowSeconds = kTrafficWindow.count();
// A second counts once all loops have had this long to add their samples.
constexpr Duration kSampleMargin = std::chrono::milliseconds(100);

int64_t get_second(MonotonicTime time) { return time.time_since_epoch() / std::chrono::seconds(1); }

}  // namespace

void TrafficTimeline::add_sample(MonotonicTime now, const TrafficCounts& counts) {
  const int64_t second = get_second(now);
  const MutexLock lock(mutex_);
  add_traffic(counts, samples_[second]);
  samples_.erase(samples_.begin(), samples_.lower_bound(second - kWindowSeconds));
}

TrafficCounts TrafficTimeline::get_latest_window(MonotonicTime now) const {
  const int64_t last_second = get_second(now - kSampleMargin);
  TrafficCounts counts;
  MutexLock lock(mutex_);
  const auto end = samples_.upper_bound(last_second);
  for (auto sample = samples_.upper_bound(last_second - kWindowSeconds); sample != end; ++sample)
    add_traffic(sample->second, counts);
  lock.unlock();
  const std::vector<TenantTraffic> tenants = list_busiest_tenants(counts, SIZE_MAX);
  for (size_t index = cql::TrafficSample::kMaxTenantCount; index < tenants.size(); ++index) {
    counts.mutable_tenants()->erase(tenants[index].tenant());
  }
  return counts;
}

}  // namespace tidemark::server

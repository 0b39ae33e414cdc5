#include "cql/session/hot_key_sampler.h"

#include "model/token.h"

namespace tidemark::cql {
namespace {

constexpr uint64_t kMeanSampleInterval = 64;
constexpr size_t kMaxCounterCount = 64;
constexpr uint64_t kMinReportedSampleCount = 4;
constexpr std::chrono::seconds kWindow{10};

}  // namespace

std::vector<HotKey> HotKeySampler::get_hot_keys() {
  advance_window();
  std::vector<HotKey> keys;
  for (const auto& [key, count] : previous_counts_) {
    if (count >= kMinReportedSampleCount)
      keys.push_back({key.second, key.first, count * kMeanSampleInterval / kWindow.count()});
  }
  return keys;
}

void HotKeySampler::draw_skip_count() {
  // A fixed interval could fall in step with a periodic workload.
  skip_count_ = 1 + scheduler_.generate_random() % (2 * kMeanSampleInterval - 1);
}

void HotKeySampler::count_partition(const TableSchema& table, std::string_view partition_key) {
  advance_window();
  ++current_counts_[{compute_token(partition_key), table.keyspace + "." + table.name}];
  if (current_counts_.size() <= kMaxCounterCount) return;
  for (auto& [key, count] : current_counts_) --count;
  std::erase_if(current_counts_, [](const auto& entry) { return entry.second == 0; });
}

void HotKeySampler::advance_window() {
  const int64_t window_index = scheduler_.get_time().time_since_epoch() / kWindow;
  if (window_index == window_index_) return;
  previous_counts_ = std::exchange(current_counts_, {});
  if (window_index != window_index_ + 1) previous_counts_.clear();
  window_index_ = window_index;
}

}  // namespace tidemark::cql

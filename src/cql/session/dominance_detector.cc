#include "cql/session/dominance_detector.h"

#include <algorithm>

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindow = 100ms;
constexpr Duration kMinDominantTime = 500ms;
constexpr int64_t kDominantPercent = 80;
// A tenant has a backlog if it waited for this part of a window.
constexpr int64_t kBacklogPercent = 50;
constexpr Duration kActivityTimeout = 2s;

}  // namespace

void DominanceDetector::update_window(const std::vector<std::shared_ptr<Tenant>>& waiting_tenants, MonotonicTime now,
                                      Duration blocked_time) {
  const Duration window = now - window_start_time_;
  if (window < kWindow) return;
  const bool has_backlog = candidate_ != nullptr && candidate_waiting_time_ * 100 / kBacklogPercent >= window;
  // Pacing itself lowers the tenant's share, so it continues down to a fair share between two.
  const bool is_dominant = has_backlog && 100 * candidate_cost_ >= (pacer_ ? 50 : kDominantPercent) * total_cost_;
  if (!is_dominant) {
    const auto has_smaller_backlog = [](const auto& left, const auto& right) {
      return left->queued_bytes < right->queued_bytes;
    };
    candidate_ = *std::max_element(waiting_tenants.begin(), waiting_tenants.end(), has_smaller_backlog);
    pacer_.reset();
    dominant_time_ = {};
    dominant_cost_ = 0;
  } else if (!pacer_) {
    if (dominant_time_ > 2 * kMinDominantTime) {
      dominant_time_ /= 2;
      dominant_cost_ /= 2;
    }
    dominant_time_ += window;
    dominant_cost_ += candidate_cost_;
  }
  if (dominant_time_ < kMinDominantTime ||
      !accounts_.has_other_active_tenant(candidate_->name, now - kActivityTimeout)) {
    pacer_.reset();
  } else if (!pacer_) {
    const double dominant_seconds = std::chrono::duration<double>(dominant_time_).count();
    pacer_.emplace(static_cast<double>(dominant_cost_) / dominant_seconds, now, blocked_time);
  }
  window_start_time_ = now;
  total_cost_ = candidate_cost_ = 0;
  candidate_waiting_time_ = {};
}

}  // namespace tidemark::cql

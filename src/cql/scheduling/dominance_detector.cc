#include "cql/scheduling/dominance_detector.h"

#include <algorithm>
#include <utility>

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindow = 100ms;
constexpr Duration kMinBacklogTime = 500ms;
constexpr int kDecayDivisor = 8;
constexpr int64_t kDominantPercent = 80;
// A tenant has a backlog if it waited for this part of a window.
constexpr int64_t kWaitingPercent = 50;
// Its backlog may also be in its sockets, if reading them is what saturates the loops. The rate, in cost units per
// second, tells that from a machine that is short of processor time.
constexpr int64_t kBlockedPercent = 40;
constexpr double kMinSaturatedRate = 10'000;
// A backlog vanishes for a moment whenever its requests expire.
constexpr Duration kBacklogTimeout = 2s;
constexpr Duration kActivityTimeout = 2s;
// A backlog in which this many schema statements have started is paced as one of schema statements.
constexpr size_t kMinSchemaBacklogCount = 32;

}  // namespace

void DominanceDetector::update_window(const std::vector<std::shared_ptr<Tenant>>& waiting_tenants, MonotonicTime now,
                                      Duration blocked_time) {
  const Duration window = now - window_start_time_;
  if (window < kWindow) return;
  window_start_time_ = now;
  backlog_time_ += window;
  measured_time_ += window;
  const double candidate_rate =
      static_cast<double>(candidate_cost_) / std::chrono::duration<double>(measured_time_).count();
  const auto is_prevalent = [window](Duration duration, int64_t percent) { return duration * 100 / percent >= window; };
  const bool was_waiting = is_prevalent(std::exchange(candidate_waiting_time_, {}), kWaitingPercent);
  const bool were_loops_blocked =
      is_prevalent(blocked_time - std::exchange(blocked_time_, blocked_time), kBlockedPercent);
  if (was_waiting || (were_loops_blocked && candidate_rate >= kMinSaturatedRate)) last_backlog_time_ = now;
  const bool has_backlog = now - last_backlog_time_ <= (pacer_ ? kBacklogTimeout : 0s);
  // Pacing itself lowers the tenant's share, so it continues down to a fair share between two.
  const bool is_dominant = 100 * candidate_cost_ >= (pacer_ ? 50 : kDominantPercent) * total_cost_;
  dominant_tenant_ = is_dominant && candidate_ != nullptr &&
                             accounts_.has_other_active_tenant(candidate_->name, now - kActivityTimeout)
                         ? candidate_
                         : nullptr;
  if (!has_backlog || (backlog_time_ >= kMinBacklogTime && !is_dominant)) return select_candidate(waiting_tenants);
  if (backlog_time_ < kMinBacklogTime) return;
  if (!accounts_.has_other_active_tenant(candidate_->name, now - kActivityTimeout)) {
    pacer_.reset();
  } else if (!pacer_) {
    const int max_slowdown = candidate_schema_statement_count_ >= kMinSchemaBacklogCount
                                 ? OverloadPacer::kMaxSchemaSlowdown
                                 : OverloadPacer::kMaxSlowdown;
    pacer_.emplace(candidate_rate / max_slowdown, now, blocked_time);
  }
  total_cost_ -= total_cost_ / kDecayDivisor;
  candidate_cost_ -= candidate_cost_ / kDecayDivisor;
  measured_time_ -= measured_time_ / kDecayDivisor;
}

void DominanceDetector::select_candidate(const std::vector<std::shared_ptr<Tenant>>& waiting_tenants) {
  const auto has_smaller_backlog = [](const auto& left, const auto& right) {
    return left->queued_bytes < right->queued_bytes;
  };
  const auto& candidate = *std::max_element(waiting_tenants.begin(), waiting_tenants.end(), has_smaller_backlog);
  if (std::exchange(candidate_, candidate) != candidate) latency_gap_.reset_own_writes();
  pacer_.reset();
  backlog_time_ = measured_time_ = {};
  total_cost_ = candidate_cost_ = 0;
  candidate_schema_statement_count_ = 0;
}

}  // namespace tidemark::cql

#include "coordination/search_queue.h"

#include <algorithm>
#include <vector>

namespace tidemark::coordination {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 20ms;
// About one round trip between regions, after which a new limit has taken effect.
constexpr Duration kAdjustmentInterval = 100ms;
// On average. A loop with a longer backlog makes further writes late.
constexpr Duration kMaxLateness = 8ms;
constexpr Duration kResetDelay = 1s;

}  // namespace

void SearchQueue::enqueue_search(const Search& search, Callback<bool> on_ready) {
  const MonotonicTime now = scheduler_.get_time();
  if (now - tick_time_ > kResetDelay && !timer_.is_running()) limit_ = kInitialLimit;
  Queue& queue = search.is_redundant ? redundant_queue_ : table_queues_[search.table_id];
  queue.push_back({search, std::move(on_ready)});
  // A search that does not have to wait starts whatever its deadline.
  start_searches(MonotonicTime::min());
  if (redundant_queue_.size() > kMaxWaitingRedundantCount) {
    Callback<bool> on_shed = std::move(redundant_queue_.front().on_ready);
    redundant_queue_.pop_front();
    on_shed(false);
  }
  if (!timer_.is_running() && (has_waiting_search() || running_count_ > kMinLimit))
    timer_.set_deadline(tick_time_ = now + kTickInterval);
}

void SearchQueue::finish_search(const Search& search) {
  running_count_ -= search.part_count;
  if (search.is_redundant) --running_redundant_count_;
  start_searches(scheduler_.get_time());
}

SearchQueue::WaitingSearch SearchQueue::take_next_search() {
  auto table = table_queues_.upper_bound(last_table_id_);
  if (table == table_queues_.end()) table = table_queues_.begin();
  Queue& queue = table == table_queues_.end() ? redundant_queue_ : table->second;
  WaitingSearch next = std::move(queue.front());
  queue.pop_front();
  if (table == table_queues_.end()) return next;
  last_table_id_ = table->first;
  if (queue.empty()) table_queues_.erase(table);
  return next;
}

void SearchQueue::start_searches(MonotonicTime expiry_time) {
  if (std::exchange(is_starting_, true)) return;
  while (running_count_ < limit_ && has_waiting_search() &&
         (!table_queues_.empty() || running_redundant_count_ < kMaxRunningRedundantCount)) {
    WaitingSearch next = take_next_search();
    if (next.search.deadline <= expiry_time) {
      is_shedding_ = true;
      next.on_ready(false);
      continue;
    }
    running_count_ += next.search.part_count;
    if (next.search.is_redundant) ++running_redundant_count_;
    next.on_ready(true);
  }
  is_starting_ = false;
  is_shedding_ &= has_waiting_search();
}

void SearchQueue::handle_tick() {
  const MonotonicTime now = scheduler_.get_time();
  total_lateness_ += now - tick_time_;
  ++tick_count_;
  if (has_waiting_search() || running_count_ > kMinLimit) timer_.set_deadline(tick_time_ = now + kTickInterval);
  if (tick_count_ * kTickInterval + total_lateness_ < kAdjustmentInterval) return;
  adjust_limit();
  shed_expired_searches(now);
  start_searches(now);
}

void SearchQueue::adjust_limit() {
  if (std::exchange(total_lateness_, {}) > kMaxLateness * std::exchange(tick_count_, 0)) {
    limit_ = std::max(std::min(limit_, running_count_) / 2, kMinLimit);
  } else if (!table_queues_.empty()) {
    limit_ += limit_ / 2;
  }
}

void SearchQueue::shed_expired_searches(MonotonicTime now) {
  std::vector<Callback<bool>> callbacks;
  const auto take_expired = [&](Queue& queue) {
    // A retry has an earlier deadline than the first attempts before it.
    const auto is_expired = [now](const WaitingSearch& waiting) { return waiting.search.deadline <= now; };
    for (WaitingSearch& waiting : queue) {
      if (is_expired(waiting)) callbacks.push_back(std::move(waiting.on_ready));
    }
    std::erase_if(queue, is_expired);
  };
  take_expired(redundant_queue_);
  for (auto& [table_id, queue] : table_queues_) take_expired(queue);
  std::erase_if(table_queues_, [](const auto& table) { return table.second.empty(); });
  is_shedding_ |= !callbacks.empty();
  for (Callback<bool>& on_shed : callbacks) on_shed(false);
}

}  // namespace tidemark::coordination

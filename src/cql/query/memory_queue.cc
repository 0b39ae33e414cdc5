#include "cql/query/memory_queue.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tidemark::cql {

void MemoryQueue::add_waiter(const void* tenant_id, Waiter waiter) {
  if (std::ranges::find(queues_, waiter.use, &TenantQueue::use) == queues_.end() && waiter.try_reserve())
    return waiter.on_done(true);
  auto queue = std::ranges::find_if(
      queues_, [&](const TenantQueue& other) { return other.tenant_id == tenant_id && other.use == waiter.use; });
  if (queue == queues_.end()) queue = queues_.insert(queue, {tenant_id, waiter.use});
  const MonotonicTime deadline = scheduler_.get_time() + waiter.timeout;
  queue->waiters.emplace_back(deadline, std::move(waiter));
  schedule_retry();
}

void MemoryQueue::resume_waiters() {
  // Before the attempts, so that no release falls between the two.
  if (!std::exchange(is_listening_, true)) {
    memory_.notify_on_release([this, post_task = post_task_] {
      post_task([this] {
        is_listening_ = false;
        schedule_retry();
      });
    });
  }
  // The callbacks run last, because they may call add_waiter.
  std::vector<std::pair<Callback<bool>, bool>> completions;
  std::list<TenantQueue> blocked_queues;
  const MonotonicTime now = scheduler_.get_time();
  MonotonicTime next_deadline = MonotonicTime::max();
  while (!queues_.empty()) {
    auto& waiters = queues_.front().waiters;
    auto& [deadline, waiter] = waiters.front();
    const bool is_reserved = waiter.try_reserve();
    if (!is_reserved && now < deadline) {
      next_deadline = std::min(next_deadline, deadline);
      blocked_queues.splice(blocked_queues.end(), queues_, queues_.begin());
      continue;
    }
    completions.emplace_back(std::move(waiter.on_done), is_reserved);
    waiters.pop_front();
    waiters.empty() ? queues_.pop_front() : queues_.splice(queues_.end(), queues_, queues_.begin());
  }
  queues_.swap(blocked_queues);
  if (!queues_.empty()) timer_.start_timer(next_deadline - now);
  for (auto& [on_done, is_reserved] : completions) on_done(is_reserved);
}

}  // namespace tidemark::cql

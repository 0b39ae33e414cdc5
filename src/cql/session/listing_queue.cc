#include "cql/session/listing_queue.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tidemark::cql {
namespace {

// Other loops release memory without notifying this one.
constexpr Duration kListingPollInterval = std::chrono::milliseconds(2);
constexpr Duration kListingQueueTimeout = std::chrono::seconds(10);

}  // namespace

void ListingQueue::reserve_memory(uint64_t role_id, size_t size_bytes, Callback<Reservation> on_done) {
  if (queues_.empty()) {
    if (Reservation reservation = try_reserving(size_bytes)) return on_done(std::move(reservation));
  }
  auto queue = std::ranges::find(queues_, role_id, &RoleQueue::role_id);
  if (queue == queues_.end()) {
    queue = queues_.emplace(queues_.end());
    queue->role_id = role_id;
  }
  queue->waiters.push_back({size_bytes, scheduler_.get_time() + kListingQueueTimeout, std::move(on_done)});
  schedule_poll();
}

ListingQueue::Reservation ListingQueue::try_reserving(size_t size_bytes) {
  auto reservation = std::make_shared<MemoryReservation>(memory_);
  return reservation->try_resize(size_bytes) ? reservation : nullptr;
}

void ListingQueue::schedule_poll() {
  if (!queues_.empty() && !poll_timer_.is_running()) poll_timer_.start_timer(kListingPollInterval);
}

void ListingQueue::resume_waiters() {
  // The callbacks run last, because they may call reserve_memory.
  std::vector<std::pair<Callback<Reservation>, Reservation>> completions;
  while (!queues_.empty()) {
    std::deque<Waiter>& waiters = queues_.front().waiters;
    Reservation reservation = try_reserving(waiters.front().size_bytes);
    if (reservation == nullptr) break;
    completions.emplace_back(std::move(waiters.front().on_done), std::move(reservation));
    waiters.pop_front();
    waiters.empty() ? queues_.pop_front() : queues_.splice(queues_.end(), queues_, queues_.begin());
  }
  const MonotonicTime now = scheduler_.get_time();
  for (RoleQueue& queue : queues_) {
    for (; !queue.waiters.empty() && queue.waiters.front().deadline <= now; queue.waiters.pop_front())
      completions.emplace_back(std::move(queue.waiters.front().on_done), nullptr);
  }
  queues_.remove_if([](const RoleQueue& queue) { return queue.waiters.empty(); });
  schedule_poll();
  for (auto& [on_done, reservation] : completions) on_done(std::move(reservation));
}

}  // namespace tidemark::cql

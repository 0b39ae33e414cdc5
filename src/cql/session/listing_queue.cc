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

void ListingQueue::reserve_memory(uint64_t role_id, size_t size_bytes, Callback<Reservation> on_done,
                                  const MemoryOwner* owner) {
  if (queues_.empty()) {
    if (Reservation reservation = try_reserving(size_bytes, owner)) return on_done(std::move(reservation));
  }
  auto queue = std::ranges::find(queues_, role_id, &RoleQueue::role_id);
  if (queue == queues_.end()) {
    queue = queues_.emplace(queues_.end());
    queue->role_id = role_id;
  }
  queue->waiters.push_back({size_bytes, scheduler_.get_time() + kListingQueueTimeout, std::move(on_done), owner});
  schedule_poll();
}

ListingQueue::Reservation ListingQueue::try_reserving(size_t size_bytes, const MemoryOwner* owner) {
  auto reservation = std::make_shared<MemoryReservation>(memory_, owner);
  return reservation->try_resize(size_bytes) ? reservation : nullptr;
}

void ListingQueue::schedule_poll() {
  if (!queues_.empty() && !poll_timer_.is_running()) poll_timer_.start_timer(kListingPollInterval);
}

void ListingQueue::resume_waiters() {
  // The callbacks run last, because they may call reserve_memory.
  std::vector<std::pair<Callback<Reservation>, Reservation>> completions;
  std::list<RoleQueue> blocked_queues;
  while (!queues_.empty()) {
    std::deque<Waiter>& waiters = queues_.front().waiters;
    Reservation reservation = try_reserving(waiters.front().size_bytes, waiters.front().owner);
    if (reservation == nullptr) {
      blocked_queues.splice(blocked_queues.end(), queues_, queues_.begin());
      continue;
    }
    completions.emplace_back(std::move(waiters.front().on_done), std::move(reservation));
    waiters.pop_front();
    waiters.empty() ? queues_.pop_front() : queues_.splice(queues_.end(), queues_, queues_.begin());
  }
  queues_.swap(blocked_queues);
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

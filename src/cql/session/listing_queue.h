#pragma once

#include <deque>
#include <list>
#include <memory>

#include "base/timer.h"
#include "cql/query/statement_memory.h"

namespace tidemark::cql {

// Delays the schema listings, or the schema changes, of one event loop until the node has memory for them. Drivers do
// not retry either, so they wait much longer than other statements. Roles are served round-robin.
class ListingQueue {
 public:
  using Reservation = std::shared_ptr<MemoryReservation>;

  ListingQueue(Scheduler& scheduler, StatementMemory& memory) : scheduler_(scheduler), memory_(memory) {}

  // Calls `on_done`, possibly inside the call, with a reservation of `size_bytes`, or with null after a timeout.
  // `owner`, which must be valid until then, gives access to the fallback pool.
  void reserve_memory(uint64_t role_id, size_t size_bytes, Callback<Reservation> on_done,
                      const MemoryOwner* owner = nullptr);

 private:
  struct Waiter {
    size_t size_bytes = 0;
    MonotonicTime deadline;
    Callback<Reservation> on_done;
    const MemoryOwner* owner = nullptr;
  };
  struct RoleQueue {
    uint64_t role_id = 0;
    std::deque<Waiter> waiters;
  };

  Reservation try_reserving(size_t size_bytes, const MemoryOwner* owner);
  void schedule_poll();
  void resume_waiters();

  Scheduler& scheduler_;
  StatementMemory& memory_;
  std::list<RoleQueue> queues_;  // None is empty. The first is served next.
  Timer poll_timer_{scheduler_, [this] { resume_waiters(); }};
};

}  // namespace tidemark::cql

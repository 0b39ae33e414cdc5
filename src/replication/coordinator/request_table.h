#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <queue>
#include <vector>

#include "base/prefetch.h"
#include "base/scheduler.h"
#include "replication/messages.h"

namespace tidemark::replication {

// The open requests of one coordinator, each with one timer. Most requests finish before their timer, so all share one
// scheduler timer. `Request` has a member `MonotonicTime timer_time`.
template <typename Request>
class RequestTable {
 public:
  RequestTable(Scheduler& scheduler, Callback<RequestId, Request&> on_timer)
      : scheduler_(scheduler), on_timer_(std::move(on_timer)) {}

  Request& insert_request(RequestId id, Request request) {
    return requests_.emplace(id, std::move(request)).first->second;
  }

  // Returns null if the request has finished.
  Request* find_request(RequestId id) {
    const auto found = requests_.find(id);
    if (found == requests_.end()) return nullptr;
    prefetch_objects(found->second);
    return &found->second;
  }

  void erase_request(RequestId id) {
    requests_.erase(id);
    while (!timers_.empty() && find_timer_owner(timers_.top()) == nullptr) timers_.pop();
  }

  // Replaces the request's timer.
  void set_timer(RequestId id, Request& request, MonotonicTime time) {
    request.timer_time = time;
    timers_.emplace(time, id);
    schedule_wakeup();
  }

 private:
  using Timer = std::pair<MonotonicTime, RequestId>;

  Request* find_timer_owner(const Timer& timer) {
    Request* request = find_request(timer.second);
    return request != nullptr && request->timer_time == timer.first ? request : nullptr;
  }

  void schedule_wakeup() {
    if (timers_.empty() || timers_.top().first >= wakeup_time_) return;
    wakeup_time_ = timers_.top().first;
    scheduler_.schedule_task(wakeup_time_ - scheduler_.get_time(), [this, time = wakeup_time_] {
      if (time == wakeup_time_) run_due_timers();
    });
  }

  void run_due_timers() {
    const MonotonicTime now = std::max(wakeup_time_, scheduler_.get_time());
    while (!timers_.empty()) {
      const Timer timer = timers_.top();
      Request* request = find_timer_owner(timer);
      if (request != nullptr && timer.first > now) break;
      timers_.pop();
      if (request != nullptr) on_timer_(timer.second, *request);
    }
    wakeup_time_ = MonotonicTime::max();
    schedule_wakeup();
  }

  Scheduler& scheduler_;
  Callback<RequestId, Request&> on_timer_;
  // A new node reuses the memory of the last finished request, which is still cached.
  absl::node_hash_map<RequestId, Request> requests_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  MonotonicTime wakeup_time_ = MonotonicTime::max();
};

}  // namespace tidemark::replication

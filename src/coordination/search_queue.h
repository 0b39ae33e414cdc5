#pragma once

#include <deque>
#include <map>

#include "base/timer.h"

namespace tidemark::coordination {

// Limits the conflict searches of one event loop to what its spare CPU time permits. A search costs several writes, and
// a busy node makes writes late, so without a limit searches sustain the overload that causes them. Tables take turns.
class SearchQueue {
 public:
  static constexpr size_t kMinLimit = 8;  // A busy loop still runs this many searches.
  static constexpr size_t kMaxRunningRedundantCount = 2;
  static constexpr size_t kInitialLimit = 256;
  static constexpr size_t kMaxWaitingRedundantCount = 256;

  struct Search {
    uint64_t table_id = 0;
    size_t part_count = 1;
    MonotonicTime deadline;     // For its start.
    bool is_redundant = false;  // An earlier attempt of the write is logged, and probably answers the client.
  };

  explicit SearchQueue(Scheduler& scheduler) : scheduler_(scheduler), timer_(scheduler, [this] { handle_tick(); }) {}

  // Passes true to `on_ready` once the search may start, possibly inside the call, or false if it is shed.
  void enqueue_search(const Search& search, Callback<bool> on_ready);
  // Call it once for each search that has started.
  void finish_search(const Search& search);

  // Whether a search has passed its deadline, and others have been waiting ever since.
  [[nodiscard]] bool is_shedding() const { return is_shedding_; }

 private:
  struct WaitingSearch {
    Search search;
    Callback<bool> on_ready;
  };
  using Queue = std::deque<WaitingSearch>;

  [[nodiscard]] bool has_waiting_search() const { return !table_queues_.empty() || !redundant_queue_.empty(); }
  WaitingSearch take_next_search();
  // Sheds those whose deadline is at most `expiry_time` instead.
  void start_searches(MonotonicTime expiry_time);
  void handle_tick();
  void adjust_limit();
  void shed_expired_searches(MonotonicTime now);

  Scheduler& scheduler_;
  Timer timer_;                             // Runs while the limit matters. Its lateness measures the loop's backlog.
  std::map<uint64_t, Queue> table_queues_;  // None is empty.
  Queue redundant_queue_;
  uint64_t last_table_id_ = 0;
  size_t limit_ = kInitialLimit;
  size_t running_count_ = 0;  // Of parts.
  size_t running_redundant_count_ = 0;
  bool is_shedding_ = false;
  bool is_starting_ = false;  // Keeps searches that end inside their call from recursing.
  MonotonicTime tick_time_;   // When the timer is or was due.
  // Since the last adjustment.
  int tick_count_ = 0;
  Duration total_lateness_{};
};

}  // namespace tidemark::coordination

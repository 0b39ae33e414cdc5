#pragma once

#include <cstddef>

#include "base/scheduler.h"

namespace tidemark::cql {

// The queued requests and incomplete frames of a node.
struct InputUsage {
  size_t size_bytes = 0;
  size_t max_bytes = 0;
};

// Decides what happens to a connection's further requests while too many of its earlier ones wait in tenant queues.
//
// At first its small requests are still read, up to half a second of work: one that waits in the client's socket
// becomes a late write, which costs several times as much. Beyond that the connection is not read, which slows down a
// client that limits its requests in flight, such as a bulk loader. Any other client's backlog keeps growing. The
// connection then sheds load for a while: it is read, and requests that find its queue full, or are late, are refused
// at once. journal/overload.md has the measurements.
class ConnectionBacklog {
 public:
  void add_request(size_t size_bytes, MonotonicTime now, InputUsage input);
  void remove_request(size_t size_bytes);

  // Call before the requests of each read. `is_socket_backlogged` means that the read left bytes behind.
  void begin_input(bool is_socket_backlogged);

  // Call for arriving requests while was_recently_full. `age` is the time since the client started one.
  void record_age(Duration age, MonotonicTime now);

  [[nodiscard]] bool should_pause() const { return is_full() && !is_shedding_ && !is_reading_ahead_; }
  [[nodiscard]] bool should_refuse() const { return is_skipping_input_ || (is_shedding_ && is_full()); }
  [[nodiscard]] bool was_recently_full(MonotonicTime now) const { return now < recovery_time_; }

 private:
  static constexpr size_t kMaxQueuedCount = 256;
  static constexpr size_t kMaxQueuedBytes = size_t{256} << 10;

  [[nodiscard]] bool is_full() const { return queued_count_ >= kMaxQueuedCount || queued_bytes_ >= kMaxQueuedBytes; }

  // For a request that joins the full queue now. Zero until the queue has been full for long enough to tell.
  Duration estimate_queue_delay(MonotonicTime now);
  [[nodiscard]] bool is_relapse(MonotonicTime now) const;
  void begin_shedding(MonotonicTime now);

  size_t queued_count_ = 0;
  size_t queued_bytes_ = 0;
  // The requests that have left the queue since `rate_start_time_`. Older ones decay.
  size_t removed_count_ = 0;
  MonotonicTime rate_start_time_;
  bool is_reading_ahead_ = false;
  bool is_shedding_ = false;
  bool is_socket_backlogged_ = false;
  bool is_skipping_input_ = false;  // The rest of the current read.
  MonotonicTime recovery_time_;
  MonotonicTime shedding_end_time_;
  Duration shedding_duration_{};
};

}  // namespace tidemark::cql

#pragma once

#include <absl/status/status.h>

#include <atomic>
#include <functional>

#include "base/delay_window.h"
#include "cql/scheduling/limits.h"
#include "cql/scheduling/scheduled_request.h"

namespace tidemark::cql {

// One loop's part of a byte count of the whole node. The other loops see it in steps, which keeps the shared cache line
// unchanged by most requests.
class SharedByteCount {
 public:
  explicit SharedByteCount(std::atomic<size_t>& node_bytes) : node_bytes_(node_bytes) {}
  SharedByteCount(const SharedByteCount&) = delete;
  SharedByteCount& operator=(const SharedByteCount&) = delete;
  ~SharedByteCount() { node_bytes_ -= published_bytes_; }

  void add_bytes(size_t size_bytes) { set_loop_bytes(loop_bytes_ + size_bytes); }
  void remove_bytes(size_t size_bytes) { set_loop_bytes(loop_bytes_ - size_bytes); }

  [[nodiscard]] size_t get_node_bytes() const {
    return node_bytes_.load(std::memory_order_relaxed) - published_bytes_ + loop_bytes_;
  }

 private:
  void set_loop_bytes(size_t loop_bytes);

  std::atomic<size_t>& node_bytes_;
  size_t loop_bytes_ = 0;
  size_t published_bytes_ = 0;  // At most loop_bytes_.
};

// What the AdmissionControl of all loops share. Thread-safe.
struct NodeAdmission {
  explicit NodeAdmission(const AdmissionLimits& node_limits);

  const AdmissionLimits limits;
  DelayWindow write_window;
  // The mean latency of the plain writes that started while few others ran.
  std::atomic<Duration> unloaded_write_latency;
  std::atomic<bool> is_memory_scarce = false;
  alignas(64) std::atomic<size_t> running_bytes = 0;
  std::atomic<size_t> fallback_bytes = 0;  // Of the requests that started although running_bytes was at its limit.
  std::atomic<size_t> write_bytes = 0;
  std::atomic<size_t> input_bytes = 0;
};

// Keeps the work that a node's clients have in progress within its memory, and within what its replicas complete well
// before the request timeout. What may not start yet waits in its tenant's queue, and then in its socket. Three rules
// apply, and a tenant with little in progress is affected by the first two only if very many are like it:
//
// - The bodies and expected responses of all running requests stay within AdmissionLimits::max_running_bytes.
//   Once that is used up, tenants that hold at most half as much start from a fallback budget of the same size.
// - Running writes stay within a window that shrinks when they take longer than on an idle node. While a worker thread
// evaluates one, it
//   counts only for its own tenant.
// - While flushes or compactions are behind, each tenant's writes are paced, more strongly the further behind they are.
//
// journal/overload.md has the measurements. Used on one event loop only.
class AdmissionControl {
 public:
  AdmissionControl(NodeAdmission& node, std::function<double()> get_write_pressure);

  // Whether `request`, whose tenant is set, may start now.
  [[nodiscard]] bool may_start_request(const ScheduledRequest& request, MonotonicTime now);
  void start_request(ScheduledRequest& request);
  // Makes the count of a started request cover `size_bytes` that it has built. Returns false if a request of that size
  // could not start now.
  [[nodiscard]] bool try_grow_request(ScheduledRequest& request, size_t size_bytes);
  // Call before and after each computation of a started request on a worker thread.
  void begin_computation(ScheduledRequest& request);
  void end_computation(ScheduledRequest& request);
  // Releases the write window of a started request that has turned out not to be a write.
  void release_write_window(ScheduledRequest& request);
  void finish_request(const ScheduledRequest& request, const absl::Status& status, size_t response_bytes,
                      MonotonicTime now);

  // Count queued requests and incomplete frames.
  void add_input(size_t size_bytes) { input_.add_bytes(size_bytes); }
  void remove_input(size_t size_bytes) { input_.remove_bytes(size_bytes); }

  // Whether connections with queued requests must not be read. Until then they are, because a write that waits in its
  // client's socket becomes late, which costs several times as much.
  [[nodiscard]] bool is_input_scarce() const { return input_.get_node_bytes() >= node_.limits.max_input_bytes / 2; }

  // Whether `request` may join its tenant's queue.
  [[nodiscard]] bool may_grow_queue(const ScheduledRequest& request) const;
  // Whether a frame that already holds `own_bytes` of the input may grow.
  // `tenant_bytes` is the size of all incomplete frames of the frame's tenant.
  [[nodiscard]] bool may_grow_frame(size_t own_bytes, size_t added_bytes, size_t tenant_bytes) const;

 private:
  // The most that one request counts. It suffices to hold back all large requests, and leaves room for small ones.
  [[nodiscard]] size_t get_max_charged_bytes() const;
  [[nodiscard]] bool may_use_fallback(const Tenant& tenant, size_t added_bytes) const;
  [[nodiscard]] bool may_grow_small_input() const;
  // Whether the writes that count for `tenant` fill the window, apart from `own_bytes`.
  [[nodiscard]] bool is_window_full(const Tenant& tenant, size_t own_bytes) const;
  // These add and remove ScheduledRequest::running_bytes. The last two ignore a request without a part of the window.
  void add_running(ScheduledRequest& request);
  void remove_running(const ScheduledRequest& request);
  void add_write(const ScheduledRequest& request);
  void remove_write(const ScheduledRequest& request);
  void record_write_latency(const ScheduledRequest& request, Duration latency);
  void pace_write(Tenant& tenant, size_t size_bytes);
  void update_write_rate(MonotonicTime now);

  NodeAdmission& node_;
  std::function<double()> get_write_pressure_;
  SharedByteCount running_;
  SharedByteCount writes_;
  SharedByteCount input_;
  size_t small_write_bytes_ = 0;  // Of this loop.

  MonotonicTime rate_time_;
  double write_bytes_per_second_ = 0;  // For each tenant. Zero means no pacing.
  // The integral of that rate: how much a tenant may have written. Jumps past every tenant while there is no pacing.
  uint64_t allowed_position_ = 0;
  uint64_t max_tenant_position_ = 0;
};

}  // namespace tidemark::cql

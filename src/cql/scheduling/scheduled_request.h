#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/scheduler.h"
#include "clock/request_start.h"
#include "cql/scheduling/statement_profile.h"

namespace tidemark::cql {

struct Tenant;

// No request starts at a greater age, which includes its wait in sockets.
inline constexpr Duration kMaxRequestAge = clock::kMaxWriteAge;
// The longest wait of a conditional write or a schema change, which must end within the shortest default timeout of a
// driver, 2 s, and the longest wait of a write for a worker thread.
inline constexpr Duration kMaxQueueDelay = std::chrono::seconds(1);

// What the TenantScheduler and AdmissionControl know of a request.
class ScheduledRequest {
 public:
  // About the size of a derived object.
  static constexpr size_t kOverheadBytes = 320;

  // `body` is borrowed until retain_body() is called.
  ScheduledRequest(MonotonicTime now, std::string_view body) : arrival_time(now), body_(body) {}
  ScheduledRequest(const ScheduledRequest&) = delete;
  ScheduledRequest& operator=(const ScheduledRequest&) = delete;
  virtual ~ScheduledRequest() = default;

  // Copies the body. Required before the request is set aside to use get_body() later.
  void retain_body() {
    if (body_.data() == retained_body_.data()) return;
    retained_body_ = body_;
    body_ = retained_body_;
  }

  [[nodiscard]] std::string_view get_body() const { return body_; }
  // The memory that is charged to the request while it is pending.
  [[nodiscard]] size_t get_size_bytes() const { return kOverheadBytes + body_.size(); }

  // Estimates when the client sent the request, on the clock of `arrival_time`.
  [[nodiscard]] virtual MonotonicTime estimate_send_time() const = 0;

  // The request has entered or left its tenant's queue.
  virtual void handle_enqueue() = 0;
  virtual void handle_dequeue() = 0;
  // Answers with kOverloaded. The request has not started.
  virtual void send_refusal() = 0;
  // Whether it is the oldest unanswered request of its connection, of which a later one waits for its turn.
  [[nodiscard]] virtual bool blocks_later_request() const = 0;
  // Such a request stays in its queue however old it is.
  [[nodiscard]] virtual bool is_topology_query() const { return false; }

  const MonotonicTime arrival_time;
  const void* connection_id = nullptr;
  std::shared_ptr<Tenant> tenant;       // Null in the handshake.
  StatementProfile* profile = nullptr;  // Null until the statement is known.
  bool may_be_write = true;
  bool is_late = false;           // As a write, it needs a search for conflicts.
  bool needs_claim = false;       // It is late because its arrival is an interval, which a write claims.
  bool is_retry = false;          // It is late, and its connection has sent much younger requests.
  bool has_several_steps = true;  // It is a batch, a conditional write or a schema change, or is not parsed yet.

  // Set by the TenantScheduler.
  MonotonicTime send_time;  // Only of a request that does not start at once.
  bool is_started = false;
  size_t weight = 1;         // Its share of the tenant's concurrency limit.
  int64_t prepaid_cost = 0;  // What the tenant was charged in advance for the response.

  mutable std::optional<size_t> syntax_bytes;  // Cached by AdmissionControl.

  // Set by AdmissionControl at the start; the last two only for a write.
  bool was_unprepared = false;
  bool was_write = false;       // may_be_write at the start.
  bool is_large = false;        // Counted in TenantAccount::large_request_bytes.
  bool uses_fallback = false;   // Counted in NodeAdmission::fallback_bytes.
  bool is_small_write = false;  // Its tenant had little in progress.
  bool had_min_window = false;
  size_t running_bytes = 0;
  size_t start_write_bytes = 0;
  MonotonicTime start_time;

  // Set by AdmissionControl while the request runs.
  size_t built_bytes = 0;        // What it has built beyond its body, if that is much.
  size_t computation_count = 0;  // Of those that wait for a worker thread, or run on one.

 private:
  std::string_view body_;
  std::string retained_body_;
};
using ScheduledPointer = std::shared_ptr<ScheduledRequest>;

}  // namespace tidemark::cql

#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/scheduler.h"
#include "cql/scheduling/node_load.h"
#include "cql/scheduling/rate_quota.h"
#include "cql/session/session_options.h"
#include "cql/session/statistics.h"
#include "cql/session/topology.h"

namespace tidemark::catalog {
class Catalog;
}

namespace tidemark::coordination {
class Database;
}

namespace tidemark::cql {

class ClientState;
class PasswordService;
struct LoopState;
struct NodeState;

// What all event loops of a node share: the texts of prepared statements, quota counters and the password hashing
// threads. Thread-safe. Must outlive every SessionHost.
class SessionService {
 public:
  // `post_password_task` replaces the password hashing threads unless it is null. It must not run a task inside the
  // call.
  explicit SessionService(SessionOptions options, std::function<void(Task)> post_password_task = nullptr);
  ~SessionService();

  // While set, few requests run at once.
  void set_memory_scarce(bool is_scarce);

  PasswordService& get_password_service();

 private:
  friend class SessionHost;
  std::unique_ptr<NodeState> state_;
};

// The references must outlive the SessionHost, and belong to its event loop.
struct SessionEnvironment {
  Scheduler& scheduler;
  coordination::Database& database;
  catalog::Catalog& catalog;
  // Runs a task on the event loop. Called from other threads, never after the SessionHost's destructor has returned.
  std::function<void(Task)> post_task;
  std::function<NodeLoad()> get_node_load;
  // Runs the first task on another thread, then the second on the event loop, which also destroys both.
  std::function<void(Task, Task)> run_on_worker;
  // Returns RowStore::get_write_pressure.
  std::function<double()> get_write_pressure = [] { return 0.0; };
  // Until the given time, all loops prefer the sessions that are within their share.
  std::function<void(MonotonicTime)> enable_preemption = [](MonotonicTime /*end_time*/) {};
  RateQuota::DemandReporter report_demand = [](const auto& /*demand*/, auto /*on_share*/) {};
  // Reads the wall clock of this node; null selects that of the operating system.
  std::function<ClockMicros()> read_wall_clock;
};

// What the sessions of one event loop share: compiled statements, tenant queues and event subscriptions. Used on that
// loop only. Destroy it after its Sessions, and only once the loop runs no further callbacks.
class SessionHost {
 public:
  SessionHost(SessionService& service, SessionEnvironment environment, std::shared_ptr<const Topology> topology);
  ~SessionHost();

  // Replaces the topology, and sends the differences as events to the sessions that registered for them.
  void update_topology(std::shared_ptr<const Topology> topology);

  // Sends an UP event for a node that has begun to accept clients, so that drivers reconnect at once.
  void publish_node_start(NodeId node_id);

  // As TenantScheduler::start_draining.
  void start_draining();

  // Whether unread responses hold so much of their budget that the node refuses results.
  [[nodiscard]] bool lacks_output_memory() const;

  [[nodiscard]] SessionStatistics get_statistics() const;
  TrafficSample take_traffic_sample();

 private:
  friend class Session;
  std::unique_ptr<LoopState> state_;
};

enum class Admission : uint8_t {
  kAccept,
  // As kRefuseLater for statements without a timestamp, whose age is unknown, and as kAccept for the others. For bytes
  // that waited while the connection was not read.
  kAcceptDated,
  // Statements get an Unavailable error and are not executed, while handshakes and heartbeats still work. For a node
  // that is draining.
  kRefuse,
  // The same, but the error is delayed. For bytes that waited in the socket while the node was stalled.
  kRefuseLater,
  // As kRefuse, with an IsBootstrapping error, after which some drivers try every other node instead of one.
  kRedirect,
};

// The CQL native protocol for one client connection, without I/O. Used on its host's event loop only. It may be
// destroyed at any time outside its own calls: running requests finish, and their responses are discarded.
class Session {
 public:
  // `on_change` is called when has_output(), is_accepting_input() or is_finished() may have become true; check the last
  // two after each take_output. It may be called inside receive_bytes, and must not call or destroy the session: defer
  // a task instead, which also lets one write carry many responses.
  // `client_address` appears in log lines. The caller limits the time until is_logged_in().
  Session(SessionHost& host, Task on_change, std::string client_address = "");
  ~Session();
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  // Consumes all of `bytes`, which may end inside a frame and need not outlive the call.
  // They reached this machine between `min_receive_time` and `receive_time`, by default now. With `has_exact_end`, the
  // last one did at `receive_time`.
  void receive_bytes(std::string_view bytes, Admission admission = Admission::kAccept,
                     MonotonicTime receive_time = MonotonicTime::max(),
                     MonotonicTime min_receive_time = MonotonicTime::max(), bool has_exact_end = false);

  // Clears `buffer` and swaps it with the pending output. Call it only when the previous output has been written, so
  // that a client that does not read is subject to backpressure.
  void take_output(std::string& buffer);
  // Call when that output has been written. Until then, or until the next take_output, it counts as unread.
  void release_output();

  [[nodiscard]] bool has_output() const;
  // Whether its unread responses count toward SessionHost::lacks_output_memory.
  [[nodiscard]] bool holds_output_memory() const;

  // False while too many requests or output bytes are pending, and after a fatal protocol error. The caller then stops
  // reading from the socket.
  [[nodiscard]] bool is_accepting_input() const;

  // How many bytes the caller should pass to the next receive_bytes at most. Small before the login, while the
  // queues are nearly full, and while the tenant is paced or has too many unread responses.
  [[nodiscard]] size_t get_input_limit() const;

  // Whether the connection has no backlog, and its tenant does not dominate the loop.
  [[nodiscard]] bool is_within_share() const;

  // True after a fatal protocol error or a failed login, once no statement is running: write the remaining
  // output, then close.
  [[nodiscard]] bool is_finished() const;

  // Whether a request awaits its response. A draining node closes a connection once this and has_output() are false.
  [[nodiscard]] bool has_pending_requests() const;

  // Whether STARTUP, and authentication if it is enabled, have succeeded.
  [[nodiscard]] bool is_logged_in() const;

  // As DriverProfile::drain_admission; kAccept before STARTUP.
  [[nodiscard]] Admission get_drain_admission() const;

 private:
  std::shared_ptr<ClientState> client_;  // Shared with the pending requests.
};

}  // namespace tidemark::cql

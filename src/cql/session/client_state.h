#pragma once

#include <absl/types/span.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/timer.h"
#include "cql/protocol/frame.h"
#include "cql/session/driver_profile.h"
#include "cql/session/loop_state.h"
#include "cql/session/request_sequencer.h"
#include "cql/session/request_stamper.h"
#include "cql/session/stale_id_tracker.h"
#include "cql/session/unanswered_writes.h"

namespace tidemark::cql {

enum class HandshakeState : uint8_t { kAwaitingStartup, kAwaitingCredentials, kVerifyingCredentials, kReady };

// The state of one connection. Pending requests keep it alive after its Session is destroyed.
class ClientState final : public std::enable_shared_from_this<ClientState>, private MemoryOwner {
 public:
  ClientState(LoopState& loop_state, Task on_change) : loop(loop_state), on_change_(std::move(on_change)) {}

  // Appends a response or an event to the output, unless the connection is closed.
  void send_frame(StreamId stream_id, Opcode opcode, std::string_view body,
                  absl::Span<const std::string> warnings = {});
  // Appends a complete `frame` whose stream id is replaced.
  void send_prebuilt_frame(StreamId stream_id, std::string_view frame);
  // Sends `error` once a speculative attempt on another node has had time to succeed. A driver that has no host left
  // for a retry fails the request without waiting for that attempt. The latest `error` answers all that wait.
  void send_delayed_refusal(StreamId stream_id, const absl::Status& error);
  // Sends the error `body` once the present unanswered_writes have been answered. A retry is then late and finds them
  // in its conflict search, whereas an immediate one could succeed on another connection against the order of sending.
  void send_error_after_writes(StreamId stream_id, std::string_view body);
  // As those of Session.
  void take_output(std::string& buffer);
  void release_output();

  // Releases everything that the connection holds on its loop and node.
  void close_connection();

  // Makes `new_role` the connection's role, or a later revision of it current.
  void set_role(catalog::RolePointer new_role);

  // Whether `role` is the latest revision that this node knows.
  [[nodiscard]] bool is_role_current() const;
  // Loads the latest revision. Fails with kUnauthorized if the role was dropped or may no longer log in.
  void refresh_role(Callback<absl::Status> on_done);

  // Ends a connection that has not logged in, without a response to its pending request.
  void abort_handshake();

  // Counts the connection against the quota of `role_tenant`. Returns false if that is exhausted.
  bool reserve_connection();

  // Returns the tenant that is charged for `statement`, which may be null.
  [[nodiscard]] const std::shared_ptr<Tenant>& select_tenant(const CompiledStatement* statement) const {
    if (role_tenant != nullptr) return role_tenant;
    return statement != nullptr && statement->keyspace_tenant != nullptr ? statement->keyspace_tenant : recent_tenant;
  }

  void record_statement(const CompiledStatement& statement) {
    if (statement.keyspace_tenant != nullptr) recent_tenant = statement.keyspace_tenant;
  }

  // Count the connection's requests in tenant queues.
  void add_queued_request(size_t size_bytes);
  void remove_queued_request(size_t size_bytes);

  // For how long the connection has been read only intermittently, or zero.
  [[nodiscard]] Duration get_backpressure_duration() const;

  [[nodiscard]] bool may_grow_frame(size_t added_bytes) const;
  // All changes of partial_frame go through these, which account for its memory.
  void extend_partial_frame(std::string_view bytes);
  std::string take_partial_frame();

  [[nodiscard]] bool is_accepting_input() const;
  [[nodiscard]] size_t get_input_limit() const;
  [[nodiscard]] bool is_closed() const { return on_change_ == nullptr; }
  [[nodiscard]] bool has_output() const { return !output_.empty(); }
  [[nodiscard]] bool holds_output_memory() const;
  [[nodiscard]] bool is_output_backlogged() const;
  // Returns false if the node has no memory for a response of `size_bytes`. Otherwise the caller sends it at once.
  [[nodiscard]] bool try_reserve_output(size_t size_bytes);

  LoopState& loop;
  RequestStamper stamper{loop.database, loop.read_wall_clock};
  RequestSequencer sequencer;
  UnansweredWrites unanswered_writes;
  MonotonicTime arrival_time;      // Of the bytes that are being handled, on the hardware clock.
  Duration arrival_uncertainty{};  // They may have arrived this much earlier.
  HandshakeState handshake_state = HandshakeState::kAwaitingStartup;
  std::string address;
  DriverProfile driver;
  bool is_lz4_enabled = false;
  bool has_failed = false;   // Further input is ignored, and the connection closes.
  size_t pending_bytes = 0;  // Nonzero while a request awaits its response.
  std::string partial_frame;
  size_t missing_bytes = 0;    // Of the header or body in partial_frame.
  size_t discarded_bytes = 0;  // How much of a refused frame's body has yet to arrive.
  size_t queued_count = 0;     // Of its requests in tenant queues.
  StaleIdTracker stale_ids{loop.node.memory, this};
  catalog::RolePointer role;            // Set once the handshake is complete.
  std::shared_ptr<Tenant> role_tenant;  // Null for a superuser, whose requests belong to keyspaces.
  // For a superuser: the tenant of the previous statement, which is charged for whatever names no table.
  std::shared_ptr<Tenant> recent_tenant;

 private:
  [[nodiscard]] std::shared_ptr<TenantMemory> get_tenant_memory() const override;
  // Whether the connection may accumulate only a few unread responses.
  [[nodiscard]] bool is_output_restricted() const;
  void count_output();
  void refuse_stalled_frame();
  void flush_delayed_refusals();

  Task on_change_;
  bool is_input_paused_ = false;  // Until its queued requests have started, or the node has room for more.
  // Of the current series of pauses.
  MonotonicTime first_pause_time_;
  MonotonicTime last_pause_time_ = MonotonicTime::min();
  std::string output_;
  size_t unsent_bytes_ = 0;  // Of the output that was taken, until release_output.
  MemoryPermit output_permit_{loop.node.memory, this};
  std::shared_ptr<TenantAccount> frame_account_;  // Pays for partial_frame. Null if it began before the login.
  Timer frame_timer_{loop.scheduler, [this] { refuse_stalled_frame(); }};
  std::vector<StreamId> refused_stream_ids_;  // They count in pending_bytes.
  absl::Status refusal_error_;
  Timer refusal_timer_{loop.scheduler, [this] { flush_delayed_refusals(); }};
  std::shared_ptr<TenantAccount> connection_account_;
};

}  // namespace tidemark::cql

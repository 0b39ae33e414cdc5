#pragma once

#include <absl/types/span.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/scheduler.h"
#include "cql/protocol/frame.h"
#include "cql/scheduling/scheduled_request.h"
#include "cql/session/compiled_statement.h"
#include "cql/session/request_sequencer.h"
#include "cql/session/request_stamper.h"
#include "cql/session/unanswered_writes.h"

namespace tidemark::cql {

class ClientState;

// One request from its arrival to its response. Exactly one send function is called, unless the loop stops first.
class ClientRequest final : public ScheduledRequest, public WorkScheduler, private MemoryOwner {
 public:
  using Stage = RequestSequencer::Stage;

  // `body` is borrowed until retain_body() is called.
  ClientRequest(std::shared_ptr<ClientState> client_state, const FrameHeader& header, std::string_view body);

  // Call before the statement is authorized.
  void record_role_revision();
  void set_statement(CompiledPointer compiled);

  // As the functions of the connection's RequestSequencer.
  void set_footprint(Footprint footprint);
  [[nodiscard]] bool has_footprint() const { return has_footprint_; }
  // Runs `step` once the request may enter `stage`, possibly inside the call. `step` keeps the request alive.
  void run_in_order(Stage stage, Task step);
  [[nodiscard]] bool is_blocked(Stage stage) const;
  // Requires that the request has entered Stage::kParsing.
  [[nodiscard]] const std::string& get_keyspace() const { return *get_context().keyspace; }

  // Fails if the footprint is that of a conditional write or a schema change, and the request was queued for too long.
  [[nodiscard]] absl::Status check_queue_delay() const;

  [[nodiscard]] MonotonicTime estimate_send_time() const override;
  void handle_enqueue() override;
  void handle_dequeue() override;
  void send_refusal() override;
  [[nodiscard]] bool blocks_later_request() const override;
  [[nodiscard]] bool is_topology_query() const override;

  // Prefetches the request's entries in the connection's order, and then those that their removal changes.
  void prefetch_order() const;
  void prefetch_neighbors() const;

  // Whether a statement whose table changed between its compilation and its execution may be compiled again.
  bool allow_retry() { return ++retry_count_ <= kMaxRetryCount; }

  // Counts the memory of a statement that was compiled for this request. After an error, the caller frees it.
  absl::Status count_compiled_statement(const CompiledStatement& compiled);

  void send_response(Opcode response_opcode, std::string_view body, absl::Span<const std::string> warnings = {});
  void send_error(const absl::Status& error);
  void send_encoded_error(const absl::Status& error, std::string_view body);
  // See ClientState::send_delayed_refusal.
  void send_delayed_refusal(const absl::Status& error);
  void send_result(const absl::StatusOr<QueryResult>& result);

  // These require that the request has started.
  MemoryPermit& get_permit() override { return permit_; }
  void wait_for_memory(MemoryQueue::Waiter waiter) override;
  [[nodiscard]] bool try_reserve_state(size_t size_bytes) override;
  absl::Status retain_definition(const std::shared_ptr<const void>& definition, size_t size_bytes) override;
  void prefetch_state() const override;
  void charge_cost(int64_t cost) override;
  void sample_partition(const TableSchema& table, std::string_view partition_key) override;
  [[nodiscard]] TenantId get_tenant_id() const override;
  [[nodiscard]] bool has_credit() const override;
  void schedule_step(Task step) override;
  void run_on_worker(Task computation, Task on_done) override;
  [[nodiscard]] bool is_expired() const override { return worker_delay_ > kMaxQueueDelay; }
  [[nodiscard]] Duration get_processing_time() const override;
  std::optional<clock::AssignedVersion> get_version() override { return stamp.get_version(); }
  absl::StatusOr<Duration> check_timestamp(bool is_write) override;
  bool try_order_write(const Version& version, std::span<const uint64_t> partition_hashes) override;
  [[nodiscard]] std::optional<IncrementId> get_request_id() const override { return request_id; }
  bool try_start_list_accesses(const ListAccesses& accesses, Task retry) override;
  void mark_write_submitted(ListAccess::Kind kind) override;
  [[nodiscard]] bool is_refutation_outdated() const override { return get_context().is_refutation_outdated; }
  [[nodiscard]] uint64_t get_overtaking_column_mask() const override { return get_context().overtaking_column_mask; }
  [[nodiscard]] bool follows_pipelined_truncation() const override { return get_context().follows_truncation; }

  [[nodiscard]] ObjectRevision get_role_revision() const override { return role_revision_; }
  void renew_authorization(std::set<uint64_t> keyspace_ids, uint32_t permissions,
                           Callback<absl::Status> on_done) override;

  const std::shared_ptr<ClientState> client;
  const StreamId stream_id;
  const Opcode opcode;
  RequestStamp stamp;
  std::optional<IncrementId> request_id;
  CompiledPointer statement;  // Of a QUERY or EXECUTE, once it is known.
  PreparedId prepared_id{};   // Of an EXECUTE.
  SentWrite sent_write;       // While a write of QueryEngine::try_send_write awaits its result.
  bool is_sampled = false;    // See HotKeySampler::select_statement.

 private:
  static constexpr int kMaxRetryCount = 3;

  [[nodiscard]] const RequestSequencer::Context& get_context() const;
  [[nodiscard]] std::shared_ptr<TenantMemory> get_tenant_memory() const override;
  Task bind_to_step(Task task);
  void begin_sequencer_wait();
  [[nodiscard]] bool may_change_keyspace() const;
  void finish_request(const absl::Status& status, size_t response_bytes);

  const RequestSequencer::RequestId sequence_id_;
  UnansweredWrites::WriteId write_id_ = 0;  // Nonzero once try_order_write has succeeded.
  bool is_inverted_ = false;                // try_order_write has failed.
  bool has_footprint_ = false;
  bool has_short_deadline_ = false;  // It is a conditional write or a schema change.
  Duration queue_delay_{};           // From its decoding to its latest dequeuing.
  int retry_count_ = 0;
  MonotonicTime resumption_time_;  // Of its decoding or its latest dequeuing.
  Duration processing_time_{};     // Up to its latest enqueuing.
  ObjectRevision role_revision_;   // At most the revision that authorized the request.
  Duration worker_delay_{};        // The total wait of its computations, without the time that they ran.
  size_t compiled_bytes_ = 0;
  size_t type_bytes_ = 0;  // The part of compiled_bytes_ that admission cannot foresee from the text.
  MemoryPermit permit_;
  std::vector<std::shared_ptr<MemoryPermit>> definition_permits_;  // Shared with the other requests of the loop.
  size_t held_bytes_ = 0;                                          // QueryResult::held_bytes
};
using RequestPointer = std::shared_ptr<ClientRequest>;

// Whether a statement that failed with `status` had no effect, and may succeed after a schema or role change.
bool depends_on_schema(const absl::Status& status);

}  // namespace tidemark::cql

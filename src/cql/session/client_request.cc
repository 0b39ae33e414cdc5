#include "cql/session/client_request.h"

#include <absl/algorithm/container.h>

#include "base/prefetch.h"
#include "cql/error.h"
#include "cql/protocol/request.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/schema/catalog_error.h"
#include "cql/session/client_state.h"
#include "cql/session/frame_preview.h"
#include "cql/session/request_recorder.h"

namespace tidemark::cql {
namespace {

// No node accepts a write of this age.
constexpr Duration kRetryExclusionAge = clock::kMaxWriteAge + 2 * clock::kMaxTimelyAge;

const UseKeyspace* find_use_statement(const CompiledStatement& statement) {
  return std::get_if<UseKeyspace>(statement.schema_statement.get());
}

bool is_transient_error(const absl::Status& error) {
  using enum ErrorCode;
  return absl::c_linear_search(std::array{kUnavailable, kOverloaded, kIsBootstrapping, kWriteTimeout, kReadTimeout},
                               get_error_code(error));
}

}  // namespace

ClientRequest::ClientRequest(std::shared_ptr<ClientState> client_state, const FrameHeader& header,
                             std::string_view body)
    : ScheduledRequest(client_state->loop.scheduler.get_time(), body),
      client(std::move(client_state)),
      stream_id(header.stream_id),
      opcode(header.opcode),
      stamp(client->stamper, peek_timestamp(opcode, body), client->arrival_time, client->arrival_uncertainty),
      sequence_id_(client->sequencer.add_request()),
      resumption_time_(arrival_time),
      permit_(client->loop.node.memory, this) {
  connection_id = client.get();
  may_be_write = opcode != Opcode::kPrepare;
  const std::optional<clock::AssignedVersion> version = stamp.get_version();
  needs_claim = version && version->has_uncertain_arrival();
  is_late = needs_claim || (version && !version->is_certain());
  is_retry = is_late && version->start.is_retry;
  client->pending_bytes += get_size_bytes();
}

void ClientRequest::record_role_revision() {
  role_revision_ = {client->role->descriptor.role_id(), client->role->revision};
}

void ClientRequest::set_statement(CompiledPointer compiled) {
  statement = std::move(compiled);
  profile = &statement->profile;
  may_be_write = statement->dml != nullptr && !statement->dml->is_select();
  stamp.classify_request(may_be_write);
}

void ClientRequest::set_footprint(Footprint footprint) {
  has_footprint_ = true;
  has_short_deadline_ = footprint.is_conditional || footprint.changes_schema;
  has_several_steps = has_short_deadline_ || opcode == Opcode::kBatch;
  client->sequencer.set_footprint(sequence_id_, std::move(footprint));
}

void ClientRequest::run_in_order(Stage stage, Task step) {
  // The earlier changes may need this memory.
  if (stage == Stage::kRepetition) {
    definition_permits_.clear();
    permit_.release_bytes(MemoryUse::kSchemaChanges);
  }
  if (!is_blocked(stage)) [[likely]] {
    return step();
  }
  begin_sequencer_wait();
  // A repetition follows other waits, after which a borrowed body is invalid. A caller that needs it has retained it.
  if (stage != Stage::kRepetition) retain_body();
  client->sequencer.try_start_stage(sequence_id_, stage, bind_to_step([this, stage, step = std::move(step)]() mutable {
                                      run_in_order(stage, std::move(step));
                                    }));
}

bool ClientRequest::is_blocked(Stage stage) const {
  return !client->sequencer.try_start_stage(sequence_id_, stage, nullptr);
}

bool ClientRequest::try_start_list_accesses(const ListAccesses& accesses, Task retry) {
  RequestSequencer& sequencer = client->sequencer;
  sequencer.set_accesses(sequence_id_, accesses);
  const bool may_wait = retry != nullptr;
  const bool has_started = sequencer.try_start_stage(sequence_id_, Stage::kCellAccess,
                                                     may_wait ? bind_to_step(std::move(retry)) : nullptr, accesses);
  if (!has_started && may_wait) begin_sequencer_wait();
  return has_started;
}

// The earlier request may still be in another tenant's queue, behind a write that needs the window.
void ClientRequest::begin_sequencer_wait() { client->loop.admission.release_write_window(*this); }

void ClientRequest::mark_write_submitted(ListAccess::Kind kind) {
  client->sequencer.set_access_kind(sequence_id_, kind);
}

const RequestSequencer::Context& ClientRequest::get_context() const {
  return RequestSequencer::get_context(sequence_id_);
}

Task ClientRequest::bind_to_step(Task task) {
  return [this, task = std::move(task)]() mutable { schedule_step(std::move(task)); };
}

Duration ClientRequest::get_processing_time() const {
  return processing_time_ + (client->loop.scheduler.get_time() - resumption_time_);
}

absl::Status ClientRequest::check_queue_delay() const {
  if (!has_short_deadline_ || queue_delay_ <= kMaxQueueDelay) return absl::OkStatus();
  return make_error(ErrorCode::kOverloaded,
                    "The statement waited too long in its tenant's queue, and was not executed");
}

MonotonicTime ClientRequest::estimate_send_time() const {
  // A timestamp also ages when the client's clock steps back.
  return arrival_time - std::min(stamp.get_queue_delay(), client->get_backpressure_duration());
}

void ClientRequest::handle_enqueue() {
  processing_time_ = get_processing_time();
  tenant->account->queued_bytes += get_size_bytes();
  client->add_queued_request(get_size_bytes());
}

void ClientRequest::handle_dequeue() {
  prefetch_order();
  prefetch_bytes(get_body().data(), 3 * kCacheLineBytes);
  resumption_time_ = client->loop.scheduler.get_time();
  queue_delay_ = resumption_time_ - arrival_time;
  tenant->account->queued_bytes -= get_size_bytes();
  client->remove_queued_request(get_size_bytes());
}

bool ClientRequest::blocks_later_request() const { return client->sequencer.blocks_later_request(sequence_id_); }

bool ClientRequest::is_topology_query() const { return cql::is_topology_query(opcode, get_body()); }

void ClientRequest::send_refusal() {
  static const absl::Status kError =
      make_error(ErrorCode::kOverloaded,
                 "The tenant exceeds its request rate quota or its share of the node; the request was not executed");
  static const std::string kBody = encode_error(kError);
  send_encoded_error(kError, kBody);
}

std::shared_ptr<TenantMemory> ClientRequest::get_tenant_memory() const {
  return {tenant->account, &tenant->account->memory};
}

void ClientRequest::wait_for_memory(MemoryQueue::Waiter waiter) {
  client->loop.memory_queue.add_waiter(tenant.get(), std::move(waiter));
}

bool ClientRequest::try_reserve_state(size_t size_bytes) {
  return permit_.try_resize(MemoryUse::kState,
                            client->loop.admission.try_grow_request(*this, size_bytes) ? 0 : size_bytes);
}

absl::Status ClientRequest::retain_definition(const std::shared_ptr<const void>& definition, size_t size_bytes) {
  auto reservation = client->loop.retained_definitions.try_reserve(definition, size_bytes, *this);
  if (reservation == nullptr) {
    return make_error(ErrorCode::kOverloaded,
                      "The definitions of the tables and types in use exceed the node's memory for them");
  }
  if (!absl::c_linear_search(definition_permits_, reservation)) definition_permits_.push_back(std::move(reservation));
  return absl::OkStatus();
}

absl::StatusOr<Duration> ClientRequest::check_timestamp(bool is_write) {
  absl::StatusOr<Duration> hold_time = stamp.check_timestamp(is_write);
  if (hold_time.ok()) start_time += *hold_time;  // Admission control must not take a hold for congestion.
  return hold_time;
}

void ClientRequest::prefetch_state() const {
  prefetch_objects(*this);
  prefetch_order();
}

void ClientRequest::prefetch_order() const {
  RequestSequencer::prefetch_request(sequence_id_);
  stamp.prefetch_group();
}

void ClientRequest::prefetch_neighbors() const { RequestSequencer::prefetch_neighbors(sequence_id_); }

void ClientRequest::charge_cost(int64_t cost) { client->loop.tenant_scheduler.charge_cost(*tenant, cost); }

void ClientRequest::sample_partition(const TableSchema& table, std::string_view partition_key) {
  if (std::exchange(is_sampled, false)) client->loop.hot_key_sampler.count_partition(table, partition_key);
}

TenantId ClientRequest::get_tenant_id() const { return tenant->id; }

bool ClientRequest::has_credit() const { return tenant->credit > 0; }

void ClientRequest::schedule_step(Task step) { client->loop.tenant_scheduler.schedule_step(tenant, std::move(step)); }

void ClientRequest::run_on_worker(Task computation, Task on_done) {
  const auto run_time = std::make_shared<Duration>();
  client->loop.admission.begin_computation(*this);
  client->loop.tenant_scheduler.run_on_worker(
      tenant,
      [run_time, &clock = client->loop.database, computation = std::move(computation)]() mutable {
        const MonotonicTime start_time = clock.get_hardware_time();
        computation();
        *run_time = clock.get_hardware_time() - start_time;
      },
      [this, run_time, queue_time = client->loop.scheduler.get_time(), on_done = std::move(on_done)]() mutable {
        worker_delay_ += client->loop.scheduler.get_time() - queue_time - *run_time;
        client->loop.admission.end_computation(*this);
        on_done();
      });
}

void ClientRequest::renew_authorization(std::set<uint64_t> keyspace_ids, uint32_t permissions,
                                        Callback<absl::Status> on_done) {
  if (role_revision_.object_id == 0) return on_done(absl::OkStatus());
  client->loop.catalog.load_role(
      client->role->descriptor.name(), catalog::Freshness::kStrong,
      [this, keyspace_ids = std::move(keyspace_ids), permissions,
       on_done = std::move(on_done)](const absl::StatusOr<catalog::RolePointer>& role) mutable {
        const absl::Status status = check_role_current(client->role->descriptor, role);
        if (!status.ok()) return on_done(convert_catalog_error(status));
        for (const uint64_t keyspace_id : keyspace_ids) {
          if ((catalog::get_permissions((*role)->descriptor, keyspace_id) & permissions) == permissions) continue;
          return on_done(make_error(
              ErrorCode::kUnauthorized,
              fmt::format("User {} no longer has permission for the statement", (*role)->descriptor.name())));
        }
        role_revision_.revision = (*role)->revision;
        on_done(absl::OkStatus());
      });
}

absl::Status ClientRequest::count_compiled_statement(const CompiledStatement& compiled) {
  if (compiled.dml == nullptr) return absl::OkStatus();
  // The first statement has its own limits.
  const size_t max_bytes = 2 * client->loop.engine.get_limits().max_result_bytes;
  if (std::exchange(compiled_bytes_, compiled_bytes_ + estimate_compiled_bytes(compiled)) > max_bytes &&
      opcode == Opcode::kBatch) {
    return make_invalid_error("Batch too large: its unprepared statements exceed the limit of {} bytes", max_bytes);
  }
  type_bytes_ += compiled.dml->get_type_bytes();
  if (permit_.try_resize(MemoryUse::kTypes, type_bytes_)) return absl::OkStatus();
  return make_error(ErrorCode::kOverloaded, "Other statements hold the node's memory for large types and results");
}

bool ClientRequest::try_order_write(const Version& version, std::span<const uint64_t> partition_hashes) {
  is_inverted_ = !stamp.try_order_write(version, partition_hashes);
  if (!is_inverted_ && write_id_ == 0) write_id_ = client->unanswered_writes.add_write();
  return !is_inverted_;
}

bool ClientRequest::may_change_keyspace() const {
  const UseKeyspace* use = statement != nullptr ? find_use_statement(*statement) : nullptr;
  if (use == nullptr && (statement != nullptr || !is_use_frame(*client, opcode, get_body()))) return false;
  if (is_blocked(Stage::kParsing)) return true;  // By an earlier USE.
  const std::string& keyspace = *get_context().keyspace;
  return use != nullptr ? use->keyspace != keyspace : !is_use_of_keyspace(opcode, get_body(), keyspace);
}

void ClientRequest::finish_request(const absl::Status& status, size_t response_bytes) {
  LoopState& loop = client->loop;
  const MonotonicTime now = loop.scheduler.get_time();
  if (is_started) {
    loop.tenant_scheduler.finish_request(*this, status, response_bytes, now);
    loop.admission.finish_request(*this, status, std::max(response_bytes, held_bytes_), now);
    permit_.release_all();
    definition_permits_.clear();
    loop.memory_queue.schedule_retry();
  }
  if (tenant != nullptr) record_request(*this, status, now - arrival_time, loop.statistics);
  client->pending_bytes -= get_size_bytes();
  if (!status.ok() && get_error_code(status) == ErrorCode::kWriteTimeout) {
    stamp.retain_write();
    // The search of a refused write's retry would miss this write, so that retry must be too old.
    if (write_id_ != 0) {
      loop.scheduler.schedule_task(std::max<Duration>(kRetryExclusionAge - stamp.get_age(), Duration::zero()),
                                   [weak_client = std::weak_ptr(client), id = std::exchange(write_id_, 0)] {
                                     if (const auto state = weak_client.lock())
                                       state->unanswered_writes.remove_write(id);
                                   });
    }
  }
  if (write_id_ != 0) client->unanswered_writes.remove_write(write_id_);
  RequestSequencer::Result result;
  if (statement != nullptr && statement->schema_statement != nullptr) {
    const UseKeyspace* use = find_use_statement(*statement);
    if (use != nullptr && status.ok()) result.keyspace = use->keyspace;
    result.object_exists = status.ok() || get_error_code(status) == ErrorCode::kAlreadyExists;
  }
  // The client may already have sent requests for the new keyspace, which must not run in the previous one. Its driver
  // takes that one to be still selected, and selects it again on a new connection.
  if (!status.ok() && is_transient_error(status) && may_change_keyspace()) {
    result.keyspace.emplace();
    client->has_failed = true;
  }
  has_footprint_ = true;
  client->sequencer.remove_request(sequence_id_, result);
}

void ClientRequest::send_response(Opcode response_opcode, std::string_view body,
                                  absl::Span<const std::string> warnings) {
  finish_request(absl::OkStatus(), body.size());
  client->send_frame(stream_id, response_opcode, body, warnings);
}

void ClientRequest::send_error(const absl::Status& error) { send_encoded_error(error, encode_error(error)); }

void ClientRequest::send_encoded_error(const absl::Status& error, std::string_view body) {
  // The first attempt is probably still running.
  if (is_retry && is_started && may_be_write && get_error_code(error) == ErrorCode::kOverloaded) [[unlikely]] {
    return send_delayed_refusal(error);
  }
  finish_request(error, 0);
  if (is_inverted_) return client->send_error_after_writes(stream_id, body);
  client->send_frame(stream_id, Opcode::kError, body);
}

void ClientRequest::send_delayed_refusal(const absl::Status& error) {
  finish_request(error, 0);
  client->send_delayed_refusal(stream_id, error);
}

void ClientRequest::send_result(const absl::StatusOr<QueryResult>& result) {
  if (!result.ok()) return send_error(result.status());
  held_bytes_ = result->held_bytes;
  // Only a read has a large result, so refusing it loses nothing.
  if (!client->try_reserve_output(result->body.size())) {
    return send_error(make_error(ErrorCode::kOverloaded,
                                 "The responses that clients have not read yet exceed the node's memory for them"));
  }
  send_response(Opcode::kResult, result->body, result->warnings);
}

bool depends_on_schema(const absl::Status& status) {
  return !status.ok() &&
         (get_error_code(status) == ErrorCode::kInvalid || get_error_code(status) == ErrorCode::kUnauthorized);
}

}  // namespace tidemark::cql

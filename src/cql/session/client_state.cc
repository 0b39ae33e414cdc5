#include "cql/session/client_state.h"

#include <algorithm>

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"

namespace tidemark::cql {
namespace {

constexpr size_t kMaxPendingBytes = size_t{32} << 20;
// While its tenant is paced, a connection is read in portions that take about 100 microseconds to decode or copy.
constexpr size_t kPacedReadBytes = size_t{32} << 10;
constexpr size_t kPacedFrameReadBytes = size_t{64} << 10;
// While input is scarce, each connection adds at most this much to the queues before it is paused.
constexpr size_t kScarceReadBytes = size_t{8} << 10;
constexpr size_t kBacklogBytes = size_t{4} << 20;
// Output is counted in whole multiples of this size. The connection limit bounds the remainders.
constexpr size_t kOutputStepBytes = size_t{4} << 10;
constexpr size_t kSmallResponseBytes = 1024;
// While is_output_restricted. Tiny requests have responses of about ten times their size, which cannot be refused.
constexpr size_t kRestrictedBacklogBytes = 1024;
constexpr size_t kRestrictedReadBytes = 1024;
// An incomplete frame above this size is refused once none of its bytes have arrived for this time.
constexpr size_t kMaxStalledFrameBytes = size_t{64} << 10;
constexpr Duration kStalledFrameTimeout = std::chrono::seconds(15);
// Covers a write whose coordinator first waits for the stalled replica.
constexpr Duration kRefusalDelay = std::chrono::seconds(1);
constexpr size_t kMaxDelayedRefusalCount = 2048;
constexpr const char* kDroppedRolesTenantName = "dropped roles";

bool is_role_dropped(const catalog::RoleDescriptor& role, const absl::StatusOr<catalog::RolePointer>& latest) {
  return latest.ok() ? (*latest)->descriptor.role_id() != role.role_id() : absl::IsNotFound(latest.status());
}

}  // namespace

void ClientState::send_frame(StreamId stream_id, Opcode opcode, std::string_view body,
                             absl::Span<const std::string> warnings) {
  if (is_closed()) return;
  const size_t frame_offset = begin_frame(output_, stream_id, opcode, warnings.empty() ? 0 : kWarningFlag);
  if (!warnings.empty()) append_string_list(output_, warnings);
  output_.append(body);
  finish_frame(output_, frame_offset, is_lz4_enabled);
  count_output();
  if (frame_offset == 0) on_change_();
}

void ClientState::send_prebuilt_frame(StreamId stream_id, std::string_view frame) {
  constexpr size_t kStreamIdOffset = 2;
  const size_t frame_offset = output_.size();
  output_.append(frame);
  output_[frame_offset + kStreamIdOffset] = static_cast<char>(stream_id >> 8);
  output_[frame_offset + kStreamIdOffset + 1] = static_cast<char>(stream_id);
  count_output();
  if (frame_offset == 0) on_change_();
}

void ClientState::send_delayed_refusal(StreamId stream_id, const absl::Status& error) {
  if (refused_stream_ids_.size() == kMaxDelayedRefusalCount) flush_delayed_refusals();
  refused_stream_ids_.push_back(stream_id);
  refusal_error_ = error;
  pending_bytes += sizeof(StreamId);
  if (!refusal_timer_.is_running()) refusal_timer_.start_timer(kRefusalDelay);
}

void ClientState::send_error_after_writes(StreamId stream_id, std::string_view body) {
  pending_bytes += body.size();
  unanswered_writes.run_after_writes([this, stream_id, body = std::string(body)] {
    pending_bytes -= body.size();
    send_frame(stream_id, Opcode::kError, body);
  });
}

void ClientState::flush_delayed_refusals() {
  pending_bytes -= refused_stream_ids_.size() * sizeof(StreamId);
  const std::string body = encode_error(refusal_error_);
  for (const StreamId stream_id : std::exchange(refused_stream_ids_, {})) send_frame(stream_id, Opcode::kError, body);
}

void ClientState::take_output(std::string& buffer) {
  unsent_bytes_ = output_.size();
  buffer.clear();
  buffer.swap(output_);
  count_output();
}

void ClientState::release_output() {
  unsent_bytes_ = 0;
  count_output();
}

void ClientState::count_output() {
  output_permit_.force_resize(MemoryUse::kResponses,
                              (unsent_bytes_ + output_.size()) / kOutputStepBytes * kOutputStepBytes);
}

bool ClientState::holds_output_memory() const { return unsent_bytes_ + output_.size() >= kOutputStepBytes; }

void ClientState::close_connection() {
  std::string discarded;
  take_output(discarded);
  release_output();
  take_partial_frame();
  stale_ids.clear_refusals();
  on_change_ = nullptr;
  loop.event_publisher.remove_subscription(*this);
  if (connection_account_ != nullptr) --connection_account_->connection_count;
}

void ClientState::set_role(catalog::RolePointer new_role) {
  role = std::move(new_role);
  if (role->descriptor.is_superuser()) {
    role_tenant = nullptr;
    recent_tenant = loop.tenant_scheduler.get_tenant(kSystemTenantName);
  } else {
    role_tenant = loop.tenant_scheduler.get_tenant("role:" + role->descriptor.name());
    role_tenant->quotas = get_role_quotas(role->descriptor, loop.node.options.tenant_quotas);
  }
  loop.event_publisher.update_watches(*this);
}

bool ClientState::is_role_current() const {
  if (role->descriptor.role_id() == 0) return true;
  const catalog::RolePointer* cached_role = loop.catalog.find_role(role->descriptor.name());
  return cached_role != nullptr && *cached_role == role;
}

void ClientState::refresh_role(Callback<absl::Status> on_done) {
  loop.catalog.load_role(role->descriptor.name(), catalog::Freshness::kCached,
                         [self = shared_from_this(),
                          on_done = std::move(on_done)](const absl::StatusOr<catalog::RolePointer>& latest) mutable {
                           const absl::Status status = check_role_current(self->role->descriptor, latest);
                           if (status.ok()) self->set_role(*latest);
                           // Its refused requests must not use the quotas of a later role with its name.
                           if (is_role_dropped(self->role->descriptor, latest))
                             self->role_tenant = self->loop.tenant_scheduler.get_tenant(kDroppedRolesTenantName);
                           on_done(status);
                         });
}

void ClientState::abort_handshake() {
  if (is_closed()) return;
  has_failed = true;
  on_change_();
}

bool ClientState::reserve_connection() {
  if (role_tenant == nullptr || is_closed()) return true;
  // By id, because the connections of a dropped role with the same name may still be open.
  std::shared_ptr<TenantAccount> account =
      loop.node.tenant_accounts.get_account(fmt::format("role id:{}", role->descriptor.role_id()));
  if (++account->connection_count > role_tenant->quotas.max_connections) {
    --account->connection_count;
    return false;
  }
  connection_account_ = std::move(account);
  return true;
}

void ClientState::add_queued_request(size_t size_bytes) {
  ++queued_count;
  loop.admission.add_input(size_bytes);
  is_input_paused_ |= loop.admission.is_input_scarce();
  if (is_accepting_input()) return;
  const MonotonicTime now = loop.scheduler.get_time();
  if (last_pause_time_ < now - kMaxRequestAge) first_pause_time_ = now;
  last_pause_time_ = now;
}

Duration ClientState::get_backpressure_duration() const {
  const MonotonicTime now = loop.scheduler.get_time();
  return last_pause_time_ < now - kMaxRequestAge ? Duration::zero() : now - first_pause_time_;
}

void ClientState::remove_queued_request(size_t size_bytes) {
  --queued_count;
  loop.admission.remove_input(size_bytes);
  if (!is_input_paused_ || (queued_count > 0 && loop.admission.is_input_scarce())) return;
  is_input_paused_ = false;
  if (!is_closed()) on_change_();
}

bool ClientState::may_grow_frame(size_t added_bytes) const {
  const size_t tenant_bytes = role == nullptr ? 0 : select_tenant(nullptr)->account->partial_frame_bytes.load();
  return loop.admission.may_grow_frame(partial_frame.size(), added_bytes, tenant_bytes);
}

void ClientState::extend_partial_frame(std::string_view bytes) {
  if (partial_frame.empty() && role != nullptr) frame_account_ = select_tenant(nullptr)->account;
  if (frame_account_ != nullptr) frame_account_->partial_frame_bytes += bytes.size();
  partial_frame.append(bytes);
  loop.admission.add_input(bytes.size());
  if (partial_frame.size() > kMaxStalledFrameBytes) frame_timer_.start_timer(kStalledFrameTimeout);
}

std::string ClientState::take_partial_frame() {
  frame_timer_.cancel_timer();
  if (frame_account_ != nullptr) frame_account_->partial_frame_bytes -= partial_frame.size();
  loop.admission.remove_input(partial_frame.size());
  return std::exchange(partial_frame, {});
}

void ClientState::refuse_stalled_frame() {
  discarded_bytes = missing_bytes;
  send_frame(std::max<StreamId>(decode_frame_header(take_partial_frame()).stream_id, 0), Opcode::kError,
             encode_error(make_error(ErrorCode::kOverloaded,
                                     "The rest of the request did not arrive in time; the request was not executed")));
}

size_t ClientState::get_input_limit() const {
  const auto limit_read = [this](size_t min_bytes) {
    return std::clamp(partial_frame.empty() ? discarded_bytes : missing_bytes, min_bytes, kPacedFrameReadBytes);
  };
  if (is_output_restricted()) return limit_read(kRestrictedReadBytes);
  if (loop.admission.is_input_scarce()) return limit_read(kScarceReadBytes);
  return loop.tenant_scheduler.is_paced(*select_tenant(nullptr)) ? limit_read(kPacedReadBytes) : SIZE_MAX;
}

bool ClientState::is_accepting_input() const {
  return !has_failed && pending_bytes < kMaxPendingBytes && !is_input_paused_ && !is_output_backlogged() &&
         (output_.size() <= kRestrictedBacklogBytes || !is_output_restricted());
}

bool ClientState::is_output_backlogged() const { return output_.size() > kBacklogBytes; }

bool ClientState::is_output_restricted() const {
  const MemoryBudget& budget = loop.node.memory.get_budget(MemoryUse::kResponses);
  const size_t max_bytes = budget.max_bytes;
  return role == nullptr ||
         (budget.reserved_bytes.load(std::memory_order_relaxed) >= max_bytes &&
          (unsent_bytes_ > 0 ||
           select_tenant(nullptr)->account->memory[get_budget_index(MemoryUse::kResponses)] > max_bytes / 2));
}

std::shared_ptr<TenantMemory> ClientState::get_tenant_memory() const {
  if (role == nullptr) return nullptr;
  const std::shared_ptr<TenantAccount>& account = select_tenant(nullptr)->account;
  return {account, &account->memory};
}

bool ClientState::try_reserve_output(size_t size_bytes) {
  const size_t held_bytes = unsent_bytes_ + output_.size();
  if (size_bytes <= kSmallResponseBytes) return true;
  const MemoryBudget& budget = loop.node.memory.get_budget(MemoryUse::kResponses);
  const size_t max_bytes = budget.max_bytes;
  // Large results alone never reach twice the budget.
  if (held_bytes + size_bytes <= kUncountedStatementBytes && budget.reserved_bytes < 2 * max_bytes) return true;
  // A connection that stops reading leaves a part of the budget to its tenant's other connections.
  if (held_bytes >= max_bytes / 4 * 3) return false;
  if (output_permit_.try_resize(MemoryUse::kResponses, held_bytes + size_bytes)) return true;
  loop.node.output_refusal_time = loop.scheduler.get_time();
  return false;
}

}  // namespace tidemark::cql

// How a WriteCoordinator checks a late write without reading the store. Every visible write is durable on two replicas,
// so one of any two with equal epochs has seen it arrive.
#include <algorithm>

#include "replication/coordinator/write_coordinator.h"

namespace tidemark::replication {
namespace {

// After this time without an answer, the remaining replicas are asked. It exceeds the usual commit of an earlier
// attempt.
constexpr Duration kCheckHedgeDelay = std::chrono::milliseconds(100);
constexpr Duration kCheckTimeout = std::chrono::seconds(1);

MessageType select_check_type(const WriteRequest& request, const format::FormatGate& format_gate) {
  if (request.awaits_successor) return MessageType::kSuccessorWatch;
  const bool is_gated = request.is_retry && format_gate.is_active(format::kFormat6);
  return is_gated ? MessageType::kRetryCheck : MessageType::kLateWriteCheck;
}

}  // namespace

void WriteCoordinator::start_check(RequestId id, Write& write) {
  if (write.request.awaits_successor) {
    writes_.set_timer(id, write, write.start_time + context_.options.request_timeout);
    return check_remote_replicas(id, write, 2);
  }
  const NodeId home_id = shards_[to_underlying(write.shard_id)].routes[context_.region];
  const auto refusal = context_.retry_refusal_times.find(home_id);
  if (write.request.is_retry && refusal != context_.retry_refusal_times.end() &&
      write.start_time - refusal->second < RetryGate::kBackoffDuration) {
    return finish_write(id, write, Outcome::kOverloaded);
  }
  writes_.set_timer(id, write, write.start_time + kCheckHedgeDelay);
  const HomeMonitor* home = context_.find_home(home_id);
  const bool has_home_stopped =
      home != nullptr && home->has_stopped(write.start_time, uncapped_write_latency_.get_average());
  if (!send_check(id, write, context_.region) || has_home_stopped) check_remote_replicas(id, write, 2);
}

bool WriteCoordinator::send_check(RequestId id, Write& write, RegionIndex region) {
  if (std::exchange(write.is_tried[region], true)) return false;
  const WriteRequest& request = write.request;
  if (region != context_.region && request.mutation.size() > kMaxRemoteCheckBytes) return false;
  const LateWriteCheckMessage message{
      request.max_visible_micros, {id, 0, ReplyMode::kNone, request.version_micros, request.mutation, context_.region}};
  const NodeId replica_id = shards_[to_underlying(write.shard_id)].select_route(context_, region);
  const MessageType type = select_check_type(request, context_.format_gate);
  if (!context_.send_message(replica_id, write.shard_id, type, message)) return false;
  write.open_attempts |= uint64_t{1} << region;
  return true;
}

void WriteCoordinator::check_remote_replicas(RequestId id, Write& write, size_t max_count) {
  for (const RegionIndex region : shards_[to_underlying(write.shard_id)].get_remote_regions(context_)) {
    if (max_count > 0 && send_check(id, write, region)) --max_count;
  }
  if (write.open_attempts == 0) finish_write(id, write, Outcome::kUnavailable);
}

void WriteCoordinator::handle_check_reply(RequestId id, Write& write, const WriteReplyMessage& reply) {
  if (reply.state == WriteState::kSuperseded) {
    shards_[to_underlying(write.shard_id)].record_commit(reply.region, reply.sequence);
    return finish_write(id, write, Outcome::kSuccess);
  }
  write.open_attempts &= ~(uint64_t{1} << reply.region);
  if (reply.state == WriteState::kContested) {
    if (reply.region != context_.region && !write.receipt_epochs[context_.region])
      write.late_check = LateCheck::kContestedRemotely;
    if (reply.sequence != 0) write.late_check = LateCheck::kRedundant;
    return finish_write(id, write, Outcome::kUnavailable);
  }
  if (reply.state == WriteState::kOverloaded) {
    context_.retry_refusal_times[shards_[to_underlying(write.shard_id)].routes[context_.region]] =
        context_.scheduler.get_time();
    return finish_write(id, write, Outcome::kOverloaded);
  }
  if (reply.state != WriteState::kUncontested) return check_remote_replicas(id, write, 2);
  write.receipt_epochs[reply.region] = reply.epoch;
  if (std::ranges::count(write.receipt_epochs, std::optional(reply.epoch)) < 2)
    return check_remote_replicas(id, write, 1);
  write.late_check = LateCheck::kUncontested;
  finish_write(id, write, Outcome::kUnavailable);
}

void WriteCoordinator::handle_check_timer(RequestId id, Write& write) {
  const MonotonicTime now = context_.scheduler.get_time();
  if (now - write.start_time >= kCheckTimeout) return finish_write(id, write, Outcome::kTimeout);
  writes_.set_timer(id, write, now + kCheckHedgeDelay);
  if (std::ranges::count(write.is_tried, false) > 0 && try_take_retry(write)) check_remote_replicas(id, write, 2);
}

}  // namespace tidemark::replication

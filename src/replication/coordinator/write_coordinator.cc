#include "replication/coordinator/write_coordinator.h"

#include <algorithm>

#include "base/callback_prefetch.h"
#include "base/counter.h"
#include "model/mutation_extensions.h"

namespace tidemark::replication {
namespace {

constexpr uint8_t kMaxAttemptCount = 64;  // The width of Write::open_attempts.

constexpr int kLatencyMultiplier = 3;
constexpr Duration kBudgetPollInterval = std::chrono::milliseconds(75);

// The peers' replies save a second round trip for the writes that a failing home replica holds. In a larger region
// those are under 1% of a second's writes, and the replies would connect every node to every other.
constexpr size_t kMaxHomeCountForCopies = 5;

const Counter kHedgedWrites("hedged_writes_total", "Write attempts that were sent to a replica in another region");
const Counter kPostponedHedges("postponed_hedges_total", "Intervals for which a hedge waited for the retry budget.");
const Counter kRepeatedWrites("repeated_writes_total", "Write attempts that were sent to the home replica again.");

}  // namespace

WriteCoordinator::WriteCoordinator(HostContext& context, CoordinatedShards& shards)
    : context_(context),
      shards_(shards),
      writes_(context.scheduler, [this](RequestId id, Write& write) { handle_timer(id, write); }) {
  unsent_local_writes_.handle_items = [this](std::span<const LocalWriteIndex> indexes) { send_local_writes(indexes); };
  context.local_commits.handle_items = [this](std::span<const LocalCommit> commits) { finish_local_writes(commits); };
}

void WriteCoordinator::start_write(ShardId shard_id, WriteRequest request, Callback<WriteResult> on_done) {
  if (is_local_write(shard_id, request)) return start_local_write(shard_id, std::move(request), std::move(on_done));
  const RequestId id = context_.allocate_request_id();
  Write& write =
      writes_.insert_request(id, {shard_id, std::move(request), std::move(on_done), context_.scheduler.get_time()});
  if (write.request.is_check()) return start_check(id, write);
  context_.retry_budget.record_write();
  const bool is_sent = send_attempt(id, write, context_.region);
  const CoordinatedShard& shard = shards_[to_underlying(shard_id)];
  const std::optional<Duration> hedge_delay = find_hedge_delay(shard);
  if (hedge_delay) {
    write.home = &context_.homes[shard.routes[context_.region]];
    if (!is_sent) suspect_home(*write.home);
    if (!write.home->is_suspected(write.start_time) || !try_take_retry(write))
      return writes_.set_timer(id, write, write.start_time + *hedge_delay);
  }
  if (!is_sent || hedge_delay) send_to_remote_replicas(id, write, 2);
  wait_for_replies(id, write);
}

// A home replica that is cut off has logged entries that never left its region.
void WriteCoordinator::suspect_home(HomeMonitor& home) {
  home.record_failure(context_.scheduler.get_time());
  for (std::deque<RequestId>& ids = home.get_unhedged_writes(); !ids.empty(); ids.pop_front()) {
    Write* write = writes_.find_request(ids.front());
    if (write != nullptr && !write->durable_time && write->attempt_count == 1 && try_take_retry(*write))
      send_to_remote_replicas(ids.front(), *write, 2);
  }
}

bool WriteCoordinator::try_take_retry(const Write& write) {
  const MonotonicTime now = context_.scheduler.get_time();
  const NodeId home_id = shards_[to_underlying(write.shard_id)].routes[context_.region];
  const Duration usual_latency = uncapped_write_latency_.get_average();
  const bool has_failed = write.open_attempts == 0 || RetryBudget::is_overdue(now - write.start_time, usual_latency) ||
                          (write.home != nullptr && write.home->has_stopped(now, usual_latency)) ||
                          !context_.is_reachable(home_id);
  return has_failed || context_.retry_budget.try_take_retries(1, now);
}

// Hedging early pays only if the home replica is another node, and the other replicas are much further away.
std::optional<Duration> WriteCoordinator::find_hedge_delay(const CoordinatedShard& shard) {
  if (shard.routes[context_.region] == context_.node_id) return std::nullopt;
  const Duration delay = std::max(context_.get_min_hedge_delay(),
                                  kLatencyMultiplier * receipt_latency_.get_average(context_.scheduler.get_time()));
  if (!shard.has_distant_replicas(context_, 2 * delay)) return std::nullopt;
  return delay;
}

Duration WriteCoordinator::get_retry_delay(const CoordinatedShard& shard) {
  if (!find_hedge_delay(shard)) return kMinRetryDelay + kLatencyMultiplier * write_latency_.get_average();
  // A home replica that is cut off after its receipt is noticed once even the further region would have answered.
  const Duration round_trip = shard.get_round_trip(context_, shard.get_remote_regions(context_)[1]);
  return std::max(round_trip, write_latency_.get_average()) * 5 / 4;
}

bool WriteCoordinator::send_attempt(RequestId id, Write& write, RegionIndex region) {
  const NodeId replica_id = shards_[to_underlying(write.shard_id)].select_route(context_, region);
  const bool is_local = replica_id == context_.node_id;
  write.is_tried[region] = true;
  if (write.attempt_count == kMaxAttemptCount || (is_local && write.is_local_attempt_open)) return false;
  if (write.is_local_attempt_open && context_.relay_transport.has_unanswered_backlog(replica_id)) return false;
  WriteRequestMessage message{id,
                              write.attempt_count,
                              select_reply_mode(write, replica_id, region),
                              write.request.version_micros,
                              write.request.mutation,
                              context_.region};
  if (!write.request.checked_barriers.empty()) [[unlikely]] {
    message.revision_guards.emplace();
    message.checked_barriers = write.request.checked_barriers;
  }
  const MessageType type = write.request.is_batch_part ? MessageType::kBatchPartRequest : MessageType::kWriteRequest;
  if (!context_.send_message(replica_id, write.shard_id, type, message)) return false;
  write.open_attempts |= uint64_t{1} << write.attempt_count++;
  write.is_local_attempt_open |= is_local;
  if (region != context_.region) {
    write.is_hedged = true;
    kHedgedWrites.add_count();
  } else if (write.attempt_count > 1) {
    kRepeatedWrites.add_count();
  }
  return true;
}

ReplyMode WriteCoordinator::select_reply_mode(const Write& write, NodeId replica_id, RegionIndex region) {
  if (replica_id == context_.node_id) return ReplyMode::kNone;
  if (region != context_.region || write.attempt_count > 0) return ReplyMode::kReceipt;
  return context_.homes.size() <= kMaxHomeCountForCopies ? ReplyMode::kAcceptanceAndCopies : ReplyMode::kAcceptance;
}

void WriteCoordinator::send_to_remote_replicas(RequestId id, Write& write, size_t max_count) {
  for (const RegionIndex region : shards_[to_underlying(write.shard_id)].get_remote_regions(context_)) {
    if (max_count > 0 && !write.is_tried[region] && send_attempt(id, write, region)) --max_count;
  }
}

void WriteCoordinator::wait_for_replies(RequestId id, Write& write, std::optional<MonotonicTime> send_time) {
  const MonotonicTime now = send_time ? *send_time : context_.scheduler.get_time();
  const Duration timeout = context_.options.request_timeout;
  Duration delay = get_retry_delay(shards_[to_underlying(write.shard_id)]) * (write.round_count + 1) +
                   get_transfer_allowance(write.request.mutation.size());
  if (write.open_attempts == 0) {
    if (write.barriers) return finish_write(id, write, Outcome::kTimeout);
    if (write.is_overloaded) return finish_write(id, write, Outcome::kOverloaded);
    if (now - write.start_time >= timeout / kRefusalTimeoutDivisor) {
      return finish_write(id, write, Outcome::kUnavailable);
    }
    delay = kRefusalRetryDelay;
  } else if (std::ranges::count(write.is_tried, false) == 0) {
    delay = std::max(delay, context_.relay_transport.get_min_repeat_delay());
  }
  writes_.set_timer(id, write, std::min(now + delay, write.start_time + timeout));
}

void WriteCoordinator::handle_timer(RequestId id, Write& write) {
  if (write.on_done && write.durable_time) return acknowledge_durable_write(id, write);
  if (write.request.is_check()) return handle_check_timer(id, write);
  if (!write.on_done || write.timer_time >= write.start_time + context_.options.request_timeout) {
    return finish_write(id, write, write.open_attempts == 0 ? Outcome::kUnavailable : Outcome::kTimeout);
  }
  const MonotonicTime now = context_.scheduler.get_time();
  const bool has_untried_replica = std::ranges::count(write.is_tried, false) > 0;
  if (has_untried_replica) {
    if (const auto delay = find_hedge_postponement(write.start_time, write.timer_time, now)) {
      return writes_.set_timer(id, write, now + *delay);
    }
    if (write.home != nullptr && write.home->is_silent_since(write.start_time)) suspect_home(*write.home);
  }
  if (!try_take_retry(write)) {
    kPostponedHedges.add_count();
    return writes_.set_timer(id, write, now + kBudgetPollInterval);
  }
  if (has_untried_replica) {
    send_to_remote_replicas(id, write, 2);
  } else {
    const bool was_refused = write.open_attempts == 0;
    write.is_tried = {};
    if (!was_refused) ++write.round_count;
    if (!send_attempt(id, write, context_.region) || !was_refused) send_to_remote_replicas(id, write, 2);
  }
  wait_for_replies(id, write);
}

void WriteCoordinator::handle_reply(NodeId sender_id, const WriteReplyMessage& reply) {
  const MonotonicTime now = context_.scheduler.get_time();
  if (HomeMonitor* home = context_.find_home(sender_id)) home->record_reply(now);
  if (sender_id == context_.node_id) convert_local_write(reply.request_id);
  Write* write = writes_.find_request(reply.request_id);
  if (write == nullptr || reply.region >= kReplicaCount || reply.attempt >= kMaxAttemptCount) return;
  prefetch_callback(write->on_done);
  write->replica_clock_micros = std::max(write->replica_clock_micros, reply.clock_micros);
  write->ballot_micros = std::max(write->ballot_micros, reply.ballot_micros.value_or(0));
  if (write->request.is_check() && reply.state != WriteState::kCommitted)
    return handle_check_reply(reply.request_id, *write, reply);
  switch (reply.state) {
    case WriteState::kCommitted:
      return handle_commit(reply.request_id, *write, reply);
    case WriteState::kCopied:
      return handle_copy(reply.request_id, *write, reply);
    case WriteState::kAccepted:
      return handle_home_receipt(reply.request_id, *write);
    case WriteState::kFenced:
      // A replica that meets the fence before it logs the write replies without a sequence.
      if (reply.sequence == 0) write->open_attempts &= ~(uint64_t{1} << reply.attempt);
      return finish_write(reply.request_id, *write, Outcome::kFenced);
    case WriteState::kLogged:
      write->lease_wait.record_reply(reply, context_.region, now);
      return handle_receipt(reply.request_id, *write, reply);
    case WriteState::kContested:
    case WriteState::kUncontested:
    case WriteState::kSuperseded:
      return;
    case WriteState::kUnavailable:
      shards_[to_underlying(write->shard_id)].avoid_node(sender_id);
      [[fallthrough]];
    case WriteState::kOverloaded:
    case WriteState::kBelowBarrier:
      return handle_refusal(reply.request_id, *write, reply);
  }
}

void WriteCoordinator::handle_commit(RequestId id, Write& write, const WriteReplyMessage& reply) {
  const MonotonicTime now = context_.scheduler.get_time();
  shards_[to_underlying(write.shard_id)].record_commit(reply.region, reply.sequence);
  if (!std::exchange(write.is_in_floor, true) && !write.request.is_check())
    record_write_latency(now - write.start_time);
  if (!write.on_done) return finish_write(id, write, Outcome::kSuccess);
  write.lease_wait.confirm_receipt(reply.region, reply.sequence, context_.region);
  write.lease_wait.record_reply(reply, context_.region, now);
  acknowledge_durable_write(id, write);
}

void WriteCoordinator::record_write_latency(Duration latency) {
  write_latency_.add_sample(std::min(latency, kMinRetryDelay));
  uncapped_write_latency_.add_sample(latency);
}

void WriteCoordinator::handle_copy(RequestId id, Write& write, const WriteReplyMessage& reply) {
  if (reply.region != context_.region || !reply.lease) return;
  const std::optional<WriteReplyMessage> other = std::exchange(write.first_copy, reply);
  if (!other || other->sequence != reply.sequence || other->epoch != reply.epoch ||
      other->lease->sender_region == reply.lease->sender_region) {
    return;
  }
  write.lease_wait.record_reply(*other, context_.region, context_.scheduler.get_time());
  handle_commit(id, write, reply);
}

void WriteCoordinator::handle_home_receipt(RequestId id, Write& write) {
  const MonotonicTime now = context_.scheduler.get_time();
  if (write.home == nullptr || !write.home->is_suspected(now)) receipt_latency_.add_sample(now - write.start_time, now);
  if (write.home != nullptr) {
    write.home->record_receipt(now);
    std::deque<RequestId>& ids = write.home->get_unhedged_writes();
    while (!ids.empty() && writes_.find_request(ids.front()) == nullptr) ids.pop_front();
    if (write.attempt_count == 1) ids.push_back(id);
  }
  if (!write.durable_time) wait_for_replies(id, write);
}

void WriteCoordinator::handle_receipt(RequestId id, Write& write, const WriteReplyMessage& reply) {
  if (!write.on_done) return;
  if (reply.attempt == 0 && reply.region == context_.region) handle_home_receipt(id, write);
  write.receipt_epochs[reply.region] = reply.epoch;
  write.receipt_sequences[reply.region] = reply.sequence;
  // A replica that replaces one of the two is certain to copy the write only if both logged it in the same epoch.
  // A seal voids an origin's entry, but ensures a second copy only of the entries that precede its peers' fences.
  const Vector& terms = write.receipt_terms[reply.region] = reply.terms.value_or(Vector{});
  bool has_two_receipts = false;
  for (const RegionIndex other : get_other_regions(reply.region)) {
    const Vector& other_terms = write.receipt_terms[other];
    const bool have_equal_terms =
        other_terms[other] == terms[other] && other_terms[reply.region] == terms[reply.region];
    if (write.receipt_epochs[other] != reply.epoch || !have_equal_terms) continue;
    has_two_receipts = true;
    for (const RegionIndex region : {other, reply.region})
      write.lease_wait.confirm_receipt(region, write.receipt_sequences[region], context_.region);
  }
  if (has_two_receipts) write.quorum_epoch = reply.epoch;
  if (write.durable_time || (has_two_receipts && write.request.version_micros != 0))
    acknowledge_durable_write(id, write);
}

void WriteCoordinator::acknowledge_durable_write(RequestId id, Write& write) {
  if (!write.durable_time && write.request.version_micros != 0 && write.ballot_micros >= write.request.version_micros) {
    write.contended_mutation = std::make_shared<std::string>(std::exchange(write.request.mutation, {}));
  }
  // No regional read concerns an unversioned mutation.
  if (write.is_in_floor && (write.lease_wait.is_skipped() || write.request.version_micros == 0)) {
    return finish_write(id, write, Outcome::kSuccess);
  }
  const MonotonicTime now = context_.scheduler.get_time();
  if (!write.durable_time) write.durable_time = now;
  write.request.mutation = {};
  const MonotonicTime end_time = write.lease_wait.get_end_time(*write.durable_time);
  const MonotonicTime next_time = shorten_lease_wait(id, write, end_time);
  const MonotonicTime deadline = write.start_time + context_.options.request_timeout;
  if (now < end_time) {
    if (now >= deadline) return finish_write(id, write, Outcome::kTimeout);
    return writes_.set_timer(id, write, std::min(next_time, deadline));
  }
  if (write.is_in_floor) return finish_write(id, write, Outcome::kSuccess);
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (write.receipt_epochs[region] != write.quorum_epoch) write.receipt_sequences[region] = 0;
  }
  shards_[to_underlying(write.shard_id)].receipt_floor.add_write(write.receipt_sequences,
                                                                 write.quorum_epoch.value_or(0));
  writes_.set_timer(id, write, deadline);
  take_callback(id, write)(
      {Outcome::kSuccess, Effect::kCommitted, write.replica_clock_micros, std::move(write.contended_mutation)});
}

MonotonicTime WriteCoordinator::shorten_lease_wait(RequestId id, Write& write, MonotonicTime end_time) {
  const MonotonicTime now = context_.scheduler.get_time();
  LeaseWait& wait = write.lease_wait;
  if (wait.can_revoke_grants() && now < end_time) {
    const bool has_home_failed = write.home != nullptr && write.home->has_failed();
    const MonotonicTime due_time = *write.durable_time + (has_home_failed ? Duration{} : kGrantRevocationDelay);
    if (now < due_time) return std::min(due_time, end_time);
    const WitnessSet& witnesses = wait.begin_revocation();
    for (size_t index = 0; index < witnesses.node_ids.size(); ++index) {
      context_.send_message(witnesses.node_ids[index], witnesses.shard_id, MessageType::kGrantRevocation,
                            GrantRevocationMessage{id, witnesses.tokens[index], write.shard_id});
    }
  }
  // After a revocation at the witnesses alone, a holder that was only slow is back in one round trip.
  if (wait.is_skipped() || end_time == wait.get_grant_end_time()) return end_time;
  const MonotonicTime revocation_time = std::min(end_time, *write.durable_time + kRevocationDelay);
  if (now < revocation_time) return revocation_time;
  shards_[to_underlying(write.shard_id)].revoke_lease(context_, write.shard_id, now);
  return end_time;
}

void WriteCoordinator::handle_revocation_reply(const GrantRevocationReplyMessage& reply) {
  Write* write = writes_.find_request(reply.request_id);
  if (write == nullptr || !write->on_done || !write->durable_time) return;
  write->lease_wait.record_revocation(reply, context_.scheduler.get_time());
  acknowledge_durable_write(reply.request_id, *write);
}

void WriteCoordinator::handle_refusal(RequestId id, Write& write, const WriteReplyMessage& reply) {
  if (write.durable_time) return;
  write.open_attempts &= ~(uint64_t{1} << reply.attempt);
  write.is_local_attempt_open &= reply.region != context_.region;
  const bool is_overloaded = reply.state == WriteState::kOverloaded;
  write.is_overloaded |= is_overloaded;
  const std::string_view barriers = reply.barriers.value_or("");
  if (reply.state == WriteState::kBelowBarrier) write.barriers = write.barriers.value_or("").append(barriers);
  // Two origins double the work, so an overloaded replica is replaced by one. All have the barriers that need a check.
  if (barriers.empty()) send_to_remote_replicas(id, write, is_overloaded ? 1 : 2);
  wait_for_replies(id, write);
}

void WriteCoordinator::report_open_writes(NodeId sender_id, ShardId shard_id, const OpenWritesQueryMessage& query) {
  const Duration age = std::chrono::microseconds(query.age_micros);
  const MonotonicTime read_time = context_.scheduler.get_time() - subtract_drift_allowance(age);
  const RequestId finished_id = std::max(boot_id_, finished_hedges_[shard_id].find_max_id(read_time));
  context_.send_message(
      sender_id, shard_id, MessageType::kOpenWritesReply,
      OpenWritesReplyMessage{query.request_id, {context_.node_id, finished_id + 1, context_.next_id}});
}

Callback<WriteResult> WriteCoordinator::take_callback(RequestId id, Write& write) {
  if (write.is_hedged && write.on_done) finished_hedges_[write.shard_id].add_write(id, context_.scheduler.get_time());
  return std::exchange(write.on_done, nullptr);
}

void WriteCoordinator::finish_write(RequestId id, Write& write, Outcome outcome) {
  CoordinatedShard& shard = shards_[to_underlying(write.shard_id)];
  Callback<WriteResult> on_done = take_callback(id, write);
  const bool is_committed = outcome == Outcome::kSuccess || (outcome == Outcome::kTimeout && write.durable_time);
  const Effect failure_effect = write.open_attempts == 0 ? Effect::kNone : Effect::kUnknown;
  WriteResult result{outcome, is_committed ? Effect::kCommitted : failure_effect, write.replica_clock_micros,
                     std::move(write.contended_mutation)};
  result.late_check = write.late_check;
  if (outcome == Outcome::kTimeout && result.effect == Effect::kNone && write.barriers && !write.barriers->empty()) {
    result.contended_mutation = std::make_shared<std::string>(std::move(write.request.mutation));
    result.barriers = std::make_shared<std::string>(*std::move(write.barriers));
  }
  writes_.erase_request(id);
  if (on_done) return on_done(result);
  shard.receipt_floor.remove_write();
  if (outcome == Outcome::kSuccess) return;
  ++shard.probe_demand;
  shard.probe_demand_time = context_.scheduler.get_time();
}

}  // namespace tidemark::replication

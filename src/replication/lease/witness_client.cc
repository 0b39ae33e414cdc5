#include "replication/lease/witness_client.h"

#include <algorithm>

#include "base/counter.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {
namespace {

using namespace std::chrono_literals;

// By witness: a read asks it once the grants end this soon. The second is thus asked only if the first is slow.
constexpr std::array<Duration, 2> kRenewalLeads{15ms, 8ms};
// A witness that is silent for this long is not named.
constexpr Duration kAnswerTimeout = 100ms;
// If a read waits this long for both, the leases name none for the second duration, as on an overloaded cluster.
constexpr Duration kGrantTimeout = 20ms;
constexpr Duration kSuspensionDuration = 10s;

const Counter kGrantWaits("grant_waits_total", "Regional reads that waited for the grant of a witness.");
const Counter kDiscards("lease_discards_total",
                        "Times that an event loop gave up its read leases for lack of a grant.");

}  // namespace

WitnessClient::WitnessClient(HostContext& context, Task renew_leases)
    : context_(context),
      renew_leases_(std::move(renew_leases)),
      timer_(context.scheduler, [this] { handle_timeout(); }) {
  context.witness_client = this;
}

void WitnessClient::set_witnesses(ShardId shard_id, const std::vector<NodeId>& node_ids) {
  shard_id_ = shard_id;
  for (size_t index = 0; index < witnesses_.size(); ++index) {
    const NodeId node_id = node_ids.size() == witnesses_.size() ? node_ids[index] : NodeId{};
    if (witnesses_[index].node_id != node_id) witnesses_[index] = {.node_id = node_id};
  }
}

std::optional<WitnessSet> WitnessClient::name_witnesses(MonotonicTime now) {
  if (witnesses_[0].node_id == NodeId{} || !context_.format_gate.is_active(format::kFormat5)) return std::nullopt;
  WitnessSet result{shard_id_};
  bool is_complete = now >= suspension_time_ + kSuspensionDuration;
  for (size_t index = 0; index < witnesses_.size(); ++index) {
    Witness& witness = witnesses_[index];
    const bool is_answering = witness.request.token != 0 && now < witness.answer_deadline;
    if (!is_answering || now - witness.request_time >= kTokenRefreshInterval) request_grant(witness, now);
    is_complete &= is_answering;
    result.node_ids[index] = witness.node_id;
    result.tokens[index] = witness.request.token;
  }
  if (!is_complete) return std::nullopt;
  witnessed_lease_end_ = now + kMaxLeaseDuration;
  return result;
}

bool WitnessClient::check_grant(MonotonicTime arrival_time) {
  if (arrival_time >= witnessed_lease_end_) return true;
  const MonotonicTime expiry_time = std::max(witnesses_[0].expiry_time, witnesses_[1].expiry_time);
  for (size_t index = 0; index < witnesses_.size() && arrival_time + kRenewalLeads[index] >= expiry_time; ++index)
    request_grant(witnesses_[index], context_.scheduler.get_time());
  return arrival_time < expiry_time;
}

void WitnessClient::request_grant(Witness& witness, MonotonicTime now) {
  const bool is_in_flight = witness.request.request_id != 0 && now - witness.request_time < kGrantDuration;
  if (witness.node_id == NodeId{} || is_in_flight || now < witness.usable_time) return;
  witness.request.request_id = context_.allocate_request_id();
  witness.request_time = now;
  witness.answer_deadline = std::min(witness.answer_deadline, now + kAnswerTimeout);
  context_.send_message(witness.node_id, shard_id_, MessageType::kGrantRequest, witness.request);
}

void WitnessClient::await_grant(Task on_change) {
  kGrantWaits.add_count();
  waiters_.push_back(std::move(on_change));
  if (timer_.is_running()) return;
  wait_start_time_ = context_.scheduler.get_time();
  timer_.set_deadline(timer_time_ = wait_start_time_ + kGrantTimeout);
}

void WitnessClient::handle_reply(const GrantMessage& reply) {
  const auto witness =
      std::ranges::find(witnesses_, reply.request_id, [](const Witness& other) { return other.request.request_id; });
  if (reply.request_id == 0 || witness == witnesses_.end()) return;
  const GrantMessage request = std::exchange(witness->request, {0, reply.token, reply.revocation_count});
  witness->answer_deadline = MonotonicTime::max();
  if (reply.token == request.token && reply.revocation_count == request.revocation_count) {
    witness->expiry_time = witness->request_time + kGrantDuration;
    return notify_waiters();
  }
  witness->expiry_time = {};
  witness->usable_time = witnessed_lease_end_;
  if (std::min(witnesses_[0].usable_time, witnesses_[1].usable_time) <= context_.scheduler.get_time()) return;
  discard_leases(context_.next_id);
  renew_leases_();
  notify_waiters();
}

// The leases are first replaced by ones without witnesses, so that the reads of a busy region need not probe.
void WitnessClient::handle_timeout() {
  const MonotonicTime now = context_.scheduler.get_time();
  if (const auto delay = find_hedge_postponement(wait_start_time_, timer_time_, now))
    return timer_.set_deadline(timer_time_ = now + *delay);
  if (now >= suspension_time_ + kSuspensionDuration) {
    suspension_time_ = now;
    last_witnessed_id_ = context_.next_id;
    renew_leases_();
  }
  Duration round_trip{};
  for (const RegionIndex region : get_other_regions(context_.region))
    round_trip = std::max(round_trip, context_.relay_transport.get_region_round_trip(region));
  timer_time_ = suspension_time_ + round_trip + kGrantTimeout;
  if (now < timer_time_) return timer_.set_deadline(timer_time_);
  discard_leases(last_witnessed_id_);
  notify_waiters();
}

void WitnessClient::discard_leases(RequestId request_id) {
  kDiscards.add_count();
  for (ReplicaState* replica : context_.replicas) {
    if (replica != nullptr) replica->read_lease.discard_leases(request_id);
  }
  witnessed_lease_end_ = {};
  for (Witness& witness : witnesses_) witness.usable_time = {};
}

void WitnessClient::notify_waiters() {
  timer_.cancel_timer();
  for (Task& on_change : std::exchange(waiters_, {})) on_change();
}

}  // namespace tidemark::replication

#include "replication/lease/lease_keeper.h"

#include <algorithm>
#include <span>

namespace tidemark::replication {
namespace {

// After a partition, a replica can vouch for the read floor of each neighbor that started this long before it.
constexpr Duration kIdleProbeInterval = std::chrono::seconds(2);
static_assert(kIdleProbeInterval + Options{}.status_interval + 2 * kRenewalMargin < kMaxForeignWriteLag,
              "an idle replica must be able to serve a RegionalProbe at once");

}  // namespace

void start_peer_probe(ReplicaState& replica) {
  HostContext& context = replica.context;
  const RequestId request_id = context.allocate_request_id();
  replica.read_lease.start_renewal(request_id, replica.peers.get_epoch(), replica.streams.get_logged(),
                                   context.scheduler.get_time(), Duration{});
  for (const RegionIndex region : get_other_regions(context.region)) {
    context.send_message(replica.peers.get_holder(region).node_id, replica.shard_id, MessageType::kProbeRequest,
                         ProbeRequestMessage{request_id});
  }
}

ProbeReplyMessage answer_partition_probe(ReplicaState& replica, NodeId sender_id, const PartitionProbeMessage& probe) {
  const StreamSet& streams = replica.streams;
  ProbeReplyMessage reply{probe.request_id, replica.context.region, !replica.lifecycle.is_active(),
                          replica.peers.get_epoch(), streams.find_logged_for_partition(probe.partition)};
  if (probe.regional && !reply.is_refused) {
    reply.published = replica.lease_grants.get_published(streams.get_logged());
    reply.regional = streams.make_regional_report(probe.partition, *probe.regional);
  }
  replica.context.send_message(sender_id, replica.shard_id, MessageType::kProbeReply, reply);
  return reply;
}

LeaseKeeper::LeaseKeeper(HostContext& context)
    : context_(context), renewal_timer_(context.scheduler, [this] { renew_leases(); }) {
  context.lease_demand.on_demand = [this] { renewal_timer_.start_timer({}); };
}

void LeaseKeeper::handle_tick() {
  const MonotonicTime now = context_.scheduler.get_time();
  absl::erase_if(revocation_deadlines_, [now](const auto& element) { return element.second <= now; });
  for (ReplicaState* replica : context_.replicas) {
    if (replica != nullptr && replica->lifecycle.is_replicating()) replica->lease_grants.start_granting(now);
  }
  // The renewals of an idle loop share their packets with the statuses.
  if (!renewal_timer_.is_running()) renew_leases();
  for (ReplicaState* replica : context_.replicas) {
    if (replica == nullptr || !replica->lifecycle.is_active()) continue;
    replica->read_lease.retain_complete_renewal(replica->streams.get_applied());
    if (replica->read_lease.get_renewal_time() <= now - kIdleProbeInterval) start_peer_probe(*replica);
  }
}

void LeaseKeeper::renew_leases() {
  const MonotonicTime now = context_.scheduler.get_time();
  if (context_.is_draining || !context_.lease_demand.needs_leases(now)) return;
  const bool is_busy = now < context_.last_append_time + kMaxLeaseDuration &&
                       context_.append_interval.get_average() < kBusyWriteInterval;
  if (is_busy) renewal_timer_.start_timer(kBusyRenewalInterval);
  const std::optional<WitnessSet> witnesses = witness_client_.name_witnesses(now);
  const RequestId request_id = context_.allocate_request_id();
  for (ReplicaState* replica : context_.replicas) {
    if (replica == nullptr || !replica->lifecycle.is_active()) continue;
    renew_lease(*replica, request_id, now, is_busy ? kBusyRenewalInterval : context_.options.status_interval,
                witnesses);
  }
}

void LeaseKeeper::renew_lease(ReplicaState& replica, RequestId request_id, MonotonicTime now, Duration interval,
                              const std::optional<WitnessSet>& witnesses) {
  const auto [first, second] = get_other_regions(context_.region);
  std::array peer_ids{replica.peers.get_holder(first).node_id, replica.peers.get_holder(second).node_id};
  const std::array round_trips{context_.get_link_status(peer_ids[0]).round_trip,
                               context_.get_link_status(peer_ids[1]).round_trip};
  if (round_trips[1] < round_trips[0]) std::swap(peer_ids[0], peer_ids[1]);
  const Duration round_trip = std::ranges::max(round_trips);
  // If the nearer peer fails, the few reads of an idle loop probe until the next renewal.
  const size_t peer_count = interval != kBusyRenewalInterval && replica.read_lease.was_last_renewal_granted() &&
                                    context_.is_reachable(peer_ids[0]) && replica.peers[first].is_active &&
                                    replica.peers[second].is_active
                                ? 1
                                : 2;
  const auto duration = std::chrono::floor<std::chrono::milliseconds>(
      std::min(interval + round_trip + kRenewalMargin, kMaxLeaseDuration));
  replica.read_lease.start_renewal(request_id, replica.peers.get_epoch(), replica.streams.get_logged(), now, duration);
  release_time_ = std::max(release_time_, now + duration + round_trip / 2);
  const ProbeRequestMessage probe{request_id, LeaseRequest{context_.region, static_cast<uint32_t>(duration.count())},
                                  witnesses};
  for (const NodeId peer_id : std::span(peer_ids).first(peer_count)) {
    context_.send_message(peer_id, replica.shard_id, MessageType::kProbeRequest, probe);
  }
}

bool LeaseKeeper::handle_reply(ShardId shard_id, const ProbeReplyMessage& reply) {
  ReplicaState* replica = context_.replicas[to_underlying(shard_id)];
  return replica != nullptr && replica->read_lease.record_reply(reply);
}

void LeaseKeeper::handle_probe(NodeId sender_id, ShardId shard_id, const ProbeRequestMessage& probe) {
  ReplicaState* replica = context_.replicas[to_underlying(shard_id)];
  if (replica == nullptr) return;
  const bool is_refused = !replica->lifecycle.is_active() || (probe.lease && !grant_lease(sender_id, *replica, probe));
  ProbeReplyMessage reply{probe.request_id, context_.region, is_refused, replica->peers.get_epoch(),
                          replica->streams.get_logged()};
  if (probe.lease && !is_refused) reply.published = replica->lease_grants.get_published(reply.logged);
  context_.send_message(sender_id, shard_id, MessageType::kProbeReply, reply);
}

bool LeaseKeeper::grant_lease(NodeId sender_id, ReplicaState& replica, const ProbeRequestMessage& probe) {
  const LeaseRequest& request = *probe.lease;
  const MonotonicTime now = context_.scheduler.get_time();
  const Duration duration = std::chrono::milliseconds(request.duration_millis);
  const auto revocation = revocation_deadlines_.find(sender_id);
  if (request.holder_region >= kReplicaCount || duration > kMaxLeaseDuration ||
      replica.lease_grants.is_suspended(now) ||
      (revocation != revocation_deadlines_.end() && now < revocation->second)) {
    return false;
  }
  replica.lease_grants.record_grant(request.holder_region, now, duration, probe.witnesses);
  return true;
}

void LeaseKeeper::handle_revocation(ShardId shard_id, const LeaseRevocationMessage& revocation) {
  const ReplicaState* replica = context_.replicas[to_underlying(shard_id)];
  if (replica == nullptr || revocation.holder_region >= kReplicaCount) return;
  revocation_deadlines_[replica->peers.get_holder(revocation.holder_region).node_id] =
      context_.scheduler.get_time() + kRevocationDuration;
}

}  // namespace tidemark::replication

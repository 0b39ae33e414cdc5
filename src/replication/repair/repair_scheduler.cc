#include "replication/repair/repair_scheduler.h"

namespace tidemark::replication {
namespace {

Sequence get_available_sequence(const ReplicaState& replica, RegionIndex source, RegionIndex stream) {
  const Peer& peer = replica.peers[source];
  // A source whose log is damaged too may hold the lost entries beyond a gap of its own.
  if (replica.lifecycle.is_joined() && replica.streams.is_log_damaged()) {
    return std::max(peer.applied[stream], peer.logged[stream]);
  }
  if (replica.lifecycle.is_joined() || replica.peers.get_own_holder().generation == 0) return peer.applied[stream];
  // A replica that has claimed its region also takes what cannot spread until it votes: entries beyond a gap, and a
  // peer's pending entries, as their second copy. Those of the outgoing replica are inherited instead.
  const bool is_inherited = source == replica.context.region && stream == source;
  return std::max(peer.applied[stream], is_inherited ? 0 : peer.logged[stream]);
}

}  // namespace

void RepairScheduler::plan_repairs() {
  if (context_.is_disk_overloaded()) return;
  // One shard at a time, so that each becomes readable as early as possible, and repeated keys merge in memory.
  std::optional<size_t> first_served_index;
  for (size_t offset = 0; offset < kShardCount; ++offset) {
    const size_t shard_index = (first_shard_index_ + offset) % kShardCount;
    ReplicaState* replica = context_.replicas[shard_index];
    if (replica == nullptr || !replica->lifecycle.can_catch_up()) continue;
    // A fenced copy with later entries would seem to conflict with a recovery that left it out.
    if (replica->lifecycle.is_joined() && !replica->peers.is_own_holder_current()) continue;
    for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
      if (repair_stream(*replica, stream) && !first_served_index) first_served_index = shard_index;
    }
  }
  first_shard_index_ = first_served_index.value_or(first_shard_index_);
  scan_client_.start_scans();
  start_snapshots_();
  if (!timeout_timer_.is_running()) check_timeouts();
}

bool RepairScheduler::repair_stream(ReplicaState& replica, RegionIndex stream) {
  if (!replica.streams.is_behind(stream) || replica.snapshot_demand.needs_all_records()) {
    scan_client_.forget_misses(replica.shard_id, stream);
    return false;
  }
  for (bool has_requested = false;; has_requested = true) {
    const std::optional<RepairStep> step = plan_repair_step(describe_deficit(replica, stream));
    if (!step) return has_requested;
    const NodeId source_id = replica.peers.get_holder(step->source).node_id;
    switch (step->method) {
      case RepairMethod::kBacklog:
        backlog_client_.send_request(source_id, replica.shard_id, stream, step->range,
                                     replica.peers[step->source].backlog_jumps[stream]);
        break;
      case RepairMethod::kLogScan:
        scan_client_.add_range(source_id, replica.shard_id, stream, step->range);
        return has_requested;
      case RepairMethod::kSnapshot:
        replica.snapshot_demand.request_snapshot(step->source, SnapshotScope::kAllRecords);
        return has_requested;
    }
  }
}

StreamDeficit RepairScheduler::describe_deficit(const ReplicaState& replica, RegionIndex stream) {
  StreamDeficit deficit{.applied = replica.streams[stream].get_applied(),
                        .requested = backlog_client_.get_requested(replica.shard_id, stream),
                        .is_scanned = scan_client_.is_scanned(replica.shard_id, stream)};
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (!replica.can_reach_peer(region)) continue;
    const Peer& peer = replica.peers[region];
    const NodeId source_id = replica.peers.get_holder(region).node_id;
    deficit.sources.push_back({.region = region,
                               .round_trip = context_.get_link_status(source_id).round_trip,
                               .available = get_available_sequence(replica, region, stream),
                               .backlog = peer.backlog_runs[stream],
                               .snapshot_end = peer.is_active ? peer.applied[stream] : 0,
                               .has_snapshot_failed = replica.snapshot_demand.has_failed(region),
                               .is_missing_in_log = scan_client_.has_missed(source_id, replica.shard_id, stream),
                               .is_window_full = backlog_client_.is_window_full(source_id),
                               .is_scan_running = scan_client_.is_scan_running(source_id)});
  }
  return deficit;
}

void RepairScheduler::check_timeouts() {
  backlog_client_.check_timeouts();
  scan_client_.check_timeouts();
  if (!backlog_client_.is_idle() || !scan_client_.is_idle()) timeout_timer_.start_timer(kTimeoutCheckInterval);
}

}  // namespace tidemark::replication

#include "replication/replica/peer_set.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/check.h"

namespace tidemark::replication {

void PeerSet::create_own_holder(const Holder& holder) {
  TIDEMARK_CHECK(own_holder_.disk_id == 0 && holder.disk_id != 0 && holder.generation == 0,
                 "shard={} own_disk_id={:x} disk_id={:x} generation={}", to_underlying(shard_id_), own_holder_.disk_id,
                 holder.disk_id, holder.generation);
  own_holder_ = holder;
}

void PeerSet::claim_generation(uint64_t generation) {
  TIDEMARK_CHECK(generation > own_holder_.generation, "shard={} generation={} previous_claim={}",
                 to_underlying(shard_id_), generation, own_holder_.generation);
  spdlog::debug("claiming a replica: shard={} generation={}", to_underlying(shard_id_), generation);
  own_holder_.generation = generation;
}

void PeerSet::install_own_holder() {
  TIDEMARK_CHECK(own_holder_.disk_id != 0, "shard={} has no own holder", to_underlying(shard_id_));
  holders_[own_region_] = own_holder_;
  forget_report(own_region_);
}

void PeerSet::adopt_move_count(uint32_t move_count) {
  TIDEMARK_CHECK(is_own_holder_current() && move_count > own_holder_.move_count,
                 "shard={} move_count={} own_move_count={}", to_underlying(shard_id_), move_count,
                 own_holder_.move_count);
  own_holder_.move_count = move_count;
  holders_[own_region_].adopt_successor(own_holder_);
}

void PeerSet::install_holders(const Holders& holders) {
  TIDEMARK_CHECK(holders[own_region_].supersedes(own_holder_), "shard={} rank={} own_rank={}", to_underlying(shard_id_),
                 holders[own_region_].get_rank(), own_holder_.get_rank());
  own_holder_ = holders[own_region_];
  for (RegionIndex region = 0; region < kReplicaCount; ++region) adopt_holder(region, holders[region]);
  forget_report(own_region_);
}

void PeerSet::mark_inactive(RegionIndex region) {
  peers_[region].is_active = false;
  peers_[region].phase = ReplicaPhase::kRecovering;
}

bool PeerSet::adopt_holder(RegionIndex region, const Holder& holder) {
  if (!holders_[region].adopt_successor(holder)) return false;
  spdlog::debug("holder adopted: shard={} region={} node={} generation={} move_count={}", to_underlying(shard_id_),
                region, to_underlying(holder.node_id), holder.generation, holder.move_count);
  forget_report(region);
  return true;
}

void PeerSet::record_status(const proto::Status& status, MonotonicTime now) {
  TIDEMARK_CHECK(status.region() < kReplicaCount && make_holder(status.sender()) == holders_[status.region()],
                 "shard={}: node={} is not the holder of region={}", to_underlying(shard_id_),
                 status.sender().node_id(), status.region());
  Peer& peer = peers_[status.region()];
  if (std::exchange(peer.boot_id, status.boot_id()) != status.boot_id()) peer.applied = {};
  raise_vector(peer.applied, make_vector(status.applied()));
  peer.status_time = now;
  peer.logged = make_vector(status.logged());
  peer.tail_fences = make_vector(status.tail_fences());
  peer.backlog_runs = {};
  for (const proto::EntryRange& run : status.backlog_runs()) {
    if (run.stream() < kReplicaCount) peer.backlog_runs[run.stream()] = {run.after(), run.through()};
  }
  peer.backlog_jumps = {};
  for (const proto::EntryRange& jump : status.backlog_jumps()) {
    if (jump.stream() < kReplicaCount) peer.backlog_jumps[jump.stream()].push_back({jump.after(), jump.through()});
  }
  peer.phase = static_cast<ReplicaPhase>(status.phase());
  peer.is_verified = (peer.is_verified || status.is_joined()) && !is_displaced(peer.phase);
  peer.has_skipped_own_entries = status.has_skipped_recipient_entries();
  peer.is_active = status.is_active();
  peer.has_checked_mark = status.log_position() != 0;
  peer.mark_id_offset = status.mark_id_offset();
  peer.unclaimed_move_count =
      status.has_unclaimed_move_count() ? std::optional(status.unclaimed_move_count()) : std::nullopt;
  peer.is_intact = !status.has_is_intact() || status.is_intact();
  peer.is_overloaded = status.is_overloaded();
  peer.flushed_closed_micros = std::max(peer.flushed_closed_micros, status.flushed_closed_micros());
  peer.closable_micros = status.closable_micros();
  peer.holders = make_holders(status.holders());
  peer.clock_micros = status.clock_micros();
  peer.voting_peers = status.voting_peer_mask();
  peer.evictable_peers = status.evictable_peer_mask();
  peer.seals = make_seal_reports(status);
  raise_vector(peer.fork_counts, make_vector(status.fork_counts()));
}

void PeerSet::load_state(const proto::ShardState& state) {
  const Holders holders = make_holders(state.holders());
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (holders[region].supersedes(holders_[region])) holders_[region] = holders[region];
  }
  if (const Holder holder = make_holder(state.own_holder()); holder.supersedes(own_holder_)) own_holder_ = holder;
  durable_holders_ = holders_;
}

void PeerSet::store_state(proto::ShardState& state) const {
  store_holders(holders_, state.mutable_holders());
  store_holder(own_holder_, *state.mutable_own_holder());
}

}  // namespace tidemark::replication

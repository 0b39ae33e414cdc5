#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/scheduler.h"
#include "replication/holder.h"
#include "replication/replica/stream_seals.h"
#include "replication/replica_phase.h"
#include "replication/vector.h"

namespace tidemark::replication {

// What the holder of a region last reported. Reset when the holder changes.
struct Peer {
  uint32_t boot_id = 0;      // Zero until it has reported during this boot.
  bool is_verified = false;  // During this boot, it has confirmed that it knows no later state of this disk.
  ReplicaPhase phase = ReplicaPhase::kRecovering;
  bool is_active = false;                // It exchanges entries and serves snapshots.
  bool has_skipped_own_entries = false;  // A jump of its streams passed over entries that this replica has applied.
  bool has_checked_mark = false;         // Its log contains the disk mark that this replica remembers of it.
  bool is_overloaded = false;
  bool is_intact = false;                        // As in proto::Status.
  uint64_t mark_id_offset = 0;                   // As in proto::Status.
  std::optional<uint32_t> unclaimed_move_count;  // As in proto::Status.
  MonotonicTime status_time;
  Vector applied{};
  Vector logged{};
  Vector tail_fences{};                                                   // Durable when it reported `logged`.
  std::array<SequenceRange, kReplicaCount> backlog_runs{};                // By stream.
  std::array<std::vector<SequenceRange>, kReplicaCount> backlog_jumps{};  // By stream, ascending.
  Vector fork_counts{};
  ClockMicros flushed_closed_micros = 0;
  ClockMicros closable_micros = 0;  // As in proto::Status.
  SealReports seals{};
  Holders holders{};  // Durable on the peer.
  // These are as in proto::Status.
  ClockMicros clock_micros = 0;
  std::bitset<kReplicaCount> voting_peers;
  std::bitset<kReplicaCount> evictable_peers;

  [[nodiscard]] bool accepts_entries() const { return is_active && !is_overloaded; }
};

// One replica's view of who holds its shard, and of what the holders have reported. Until the replica has joined, its
// own region's holder is the outgoing replica that it copies, if any.
// Invariant: the rank of a region's holder never decreases.
class PeerSet {
 public:
  PeerSet(ShardId shard_id, RegionIndex own_region) : shard_id_(shard_id), own_region_(own_region) {}

  // A join calls these in this order. A founder claims no generation.
  void create_own_holder(const Holder& holder);
  void claim_generation(uint64_t generation);
  void install_own_holder();

  // Makes the current own holder the target of the move `move_count`. The generation, and so the epoch, stays.
  void adopt_move_count(uint32_t move_count);

  // `tidemark recover` replaces all holders at once.
  void install_holders(const Holders& holders);

  // Returns false unless `holder` supersedes the region's holder.
  bool adopt_holder(RegionIndex region, const Holder& holder);
  // `holders`, an earlier result of get_holders, is in the log.
  void mark_durable(const Holders& holders) { durable_holders_ = holders; }

  // `status` is from the holder of its region, and was created during this boot.
  void record_status(const proto::Status& status, MonotonicTime now);
  // An entry from the region's holder carried this commit index.
  void record_commit_index(RegionIndex region, Sequence sequence) {
    peers_[region].applied[region] = std::max(peers_[region].applied[region], sequence);
  }
  void mark_inactive(RegionIndex region);
  void forget_report(RegionIndex region) { peers_[region] = {}; }
  void forget_backlog(RegionIndex region, RegionIndex stream) { peers_[region].backlog_runs[stream] = {}; }

  void load_state(const proto::ShardState& state);
  void store_state(proto::ShardState& state) const;

  // Prefetches what a message to or from the holder of `region` uses.
  void prefetch_peer(RegionIndex region) const {
    prefetch_objects(own_holder_, holders_[region], peers_[region].is_verified, peers_[region].applied);
  }

  [[nodiscard]] const Peer& operator[](RegionIndex region) const { return peers_[region]; }
  [[nodiscard]] const Holder& get_own_holder() const { return own_holder_; }
  [[nodiscard]] const Holder& get_holder(RegionIndex region) const { return holders_[region]; }
  [[nodiscard]] const Holders& get_holders() const { return holders_; }
  [[nodiscard]] const Holders& get_durable_holders() const { return durable_holders_; }
  // Whether this replica is the holder of its region.
  [[nodiscard]] bool is_own_holder_current() const { return holders_[own_region_] == own_holder_; }
  [[nodiscard]] uint64_t get_epoch() const { return compute_epoch(holders_); }

 private:
  const ShardId shard_id_;
  const RegionIndex own_region_;
  Holder own_holder_;
  Holders holders_{};
  Holders durable_holders_{};
  std::array<Peer, kReplicaCount> peers_;
};

}  // namespace tidemark::replication

#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/ids.h"
#include "replication/control.pb.h"

namespace tidemark::replication {

// Marks a region that `tidemark recover` left without a replica.
inline constexpr uint64_t kVacantDiskId = 1;
// Marks a region whose replica the other two have evicted after a long absence. Since format 5.
inline constexpr uint64_t kEvictedDiskId = 2;

// A recovery raises the generation by a multiple of this, which exceeds the generations that absent copies may have
// taken since the kept ones last heard of them.
inline constexpr uint64_t kGenerationStep = 256;

// Orders ranks by recovery first, so that a recovery also fences the targets of moves that it does not know.
constexpr std::pair<uint64_t, uint64_t> get_rank_order(uint64_t rank) {
  return {static_cast<uint32_t>(rank) / kGenerationStep, rank};
}

// The disk that holds one region's replica of a shard. Generation 0 founded the shard; each rebuild or move takes a
// higher one.
struct Holder {
  uint64_t generation = 0;
  NodeId node_id{};
  uint64_t disk_id = 0;  // Zero if the holder is unknown.
  uint32_t move_count = 0;
  // The rank of the previous holder known to this replica. Not part of the holder's identity.
  uint64_t predecessor_rank = 0;

  bool operator==(const Holder& other) const {
    return generation == other.generation && get_replica_id() == other.get_replica_id();
  }

  // Identifies one copy of the shard, also across the claims that it makes and if a node holds the shard twice.
  [[nodiscard]] uint64_t get_replica_id() const { return disk_id + move_count; }

  [[nodiscard]] bool is_vacant() const { return disk_id == kVacantDiskId || is_evicted(); }
  [[nodiscard]] bool is_evicted() const { return disk_id == kEvictedDiskId; }

  [[nodiscard]] uint64_t get_rank() const { return (uint64_t{move_count} << 32) + generation; }

  // An eviction fences every lower generation, also if the evicted copy has adopted a move in place.
  [[nodiscard]] bool evicts(const Holder& other) const { return is_evicted() && generation > other.generation; }

  [[nodiscard]] bool supersedes(const Holder& other) const {
    if (evicts(other) || other.evicts(*this)) return evicts(other);
    return disk_id != 0 && (other.disk_id == 0 || get_rank_order(get_rank()) > get_rank_order(other.get_rank()));
  }

  // Whether this replica knows of no holder between `earlier` and this one.
  [[nodiscard]] bool directly_follows(const Holder& earlier) const {
    return get_rank_order(predecessor_rank) <= get_rank_order(earlier.get_rank()) &&
           static_cast<uint32_t>(predecessor_rank) <= earlier.generation;
  }

  // Becomes `successor` if that supersedes this holder, and returns whether this holder has changed. An eviction takes
  // the move count of a holder that it fences, so that it also has the higher rank, which release 0.6 compares.
  bool adopt_successor(Holder successor) {
    if (evicts(successor) && successor.move_count > move_count) {
      move_count = successor.move_count;
      return true;
    }
    if (!successor.supersedes(*this)) return false;
    if (successor.evicts(*this)) successor.move_count = std::max(successor.move_count, move_count);
    const uint64_t previous_rank = successor.get_replica_id() == get_replica_id() ? predecessor_rank : get_rank();
    *this = successor;
    predecessor_rank = previous_rank;
    return true;
  }
};

using Holders = std::array<Holder, kReplicaCount>;

// Changes with every holder.
inline uint64_t compute_epoch(const Holders& holders) {
  constexpr uint64_t kEpochMultiplier = (uint64_t{1} << 21) + 1;
  uint64_t epoch = 0;
  for (const Holder& holder : holders) epoch = epoch * kEpochMultiplier + holder.generation;
  return epoch;
}

// Whether the two views prove that the shard was founded twice.
inline bool have_different_founders(const Holders& left, const Holders& right) {
  for (size_t region = 0; region < kReplicaCount; ++region) {
    const auto is_founder = [](const Holder& holder) { return holder.disk_id != 0 && holder.get_rank() == 0; };
    if (is_founder(left[region]) && is_founder(right[region]) && left[region] != right[region]) return true;
  }
  return false;
}

inline Holder make_holder(const proto::Holder& holder) {
  return {holder.generation(), NodeId{holder.node_id()}, holder.disk_id(), holder.move_count(),
          holder.predecessor_rank()};
}

inline void store_holder(const Holder& holder, proto::Holder& output) {
  output.set_generation(holder.generation);
  output.set_node_id(to_underlying(holder.node_id));
  output.set_disk_id(holder.disk_id);
  output.set_move_count(holder.move_count);
  output.set_predecessor_rank(holder.predecessor_rank);
}

inline Holders make_holders(const google::protobuf::RepeatedPtrField<proto::Holder>& repeated) {
  Holders holders{};
  for (int index = 0; index < std::min<int>(repeated.size(), kReplicaCount); ++index) {
    holders[index] = make_holder(repeated[index]);
  }
  return holders;
}

inline void store_holders(const Holders& holders, google::protobuf::RepeatedPtrField<proto::Holder>* repeated) {
  for (const Holder& holder : holders) store_holder(holder, *repeated->Add());
}

}  // namespace tidemark::replication

#pragma once

#include <optional>
#include <string_view>

#include "replication/replica/replica_state.h"

// The only rule by which a complete copy is deleted without an operator (P12).
namespace tidemark::replication {

// Returns why the joined replica can never vote again, or nullopt if it can or is being handed over.
[[nodiscard]] std::optional<std::string_view> find_displacement(const ReplicaState& state);

enum class Redundancy : uint8_t {
  kUnknown,    // Fewer than two voting replicas have reported that they hold its entries.
  kUnchecked,  // Two have, but no replica has read the whole shard since; see IntegrityCheck.
  kRedundant,  // Two voting replicas hold all its committed entries, and one replica has read all its rows.
  kUnique,     // The voting replicas continued without some of them.
};

[[nodiscard]] Redundancy get_redundancy(const ReplicaState& outdated);

// Whether the region's holder votes, and has applied up to all committed entries of `outdated`.
[[nodiscard]] bool is_covered_by(const ReplicaState& outdated, RegionIndex region);

// Whether a move targets the node of this voting copy, and no target of an earlier move has claimed it or still can.
[[nodiscard]] bool can_adopt_move(const ReplicaState& state);

}  // namespace tidemark::replication

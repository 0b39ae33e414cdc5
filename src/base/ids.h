#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace tidemark {

inline constexpr size_t kShardCount = 256;
inline constexpr size_t kReplicaCount = 3;

// A member of the cluster. Ids start at 1 and are never reused.
enum class NodeId : uint32_t {};

// One of the kShardCount equal token ranges.
enum class ShardId : uint8_t {};

// The index of a region in the cluster's region list, below kReplicaCount. It also identifies the replica of a shard
// in that region.
using RegionIndex = uint8_t;

// A reading of the version clock: microseconds since the Unix epoch.
using ClockMicros = uint64_t;

template <typename Enum>
constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

}  // namespace tidemark

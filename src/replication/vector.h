#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/ids.h"

namespace tidemark::replication {

// A position in the stream of one replica. Sequences grow by one, except that they jump at each boot of the origin.
using Sequence = uint64_t;

// The first sequence of a boot is the clock reading times this. A stream grows by less per microsecond, so a boot never
// reuses a sequence, not even one that a lost or restored disk has forgotten.
inline constexpr uint64_t kSequencesPerMicrosecond = 16;

// The sequences in (after, through].
struct SequenceRange {
  Sequence after = 0;
  Sequence through = 0;

  bool operator==(const SequenceRange&) const = default;

  [[nodiscard]] bool is_empty() const { return through <= after; }
  // Whether the sequence that follows `sequence` is in the range.
  [[nodiscard]] bool contains_successor(Sequence sequence) const { return after <= sequence && sequence < through; }
};

// One sequence per stream, indexed by the origin's region.
using Vector = std::array<Sequence, kReplicaCount>;

inline bool covers_vector(const Vector& vector, const Vector& required) {
  return vector[0] >= required[0] && vector[1] >= required[1] && vector[2] >= required[2];
}

inline void raise_vector(Vector& vector, const Vector& other) {
  for (size_t index = 0; index < kReplicaCount; ++index) vector[index] = std::max(vector[index], other[index]);
}

// Converts a repeated protobuf field; missing elements are zero.
template <typename Repeated>
Vector make_vector(const Repeated& repeated) {
  Vector vector{};
  std::copy_n(repeated.begin(), std::min<size_t>(repeated.size(), kReplicaCount), vector.begin());
  return vector;
}

template <typename Repeated>
void store_vector(const Vector& vector, Repeated* repeated) {
  repeated->Assign(vector.begin(), vector.end());
}

// The two regions other than `region`.
constexpr std::array<RegionIndex, 2> get_other_regions(RegionIndex region) {
  return {static_cast<RegionIndex>((region + 1) % kReplicaCount),
          static_cast<RegionIndex>((region + 2) % kReplicaCount)};
}

constexpr RegionIndex get_third_region(RegionIndex first, RegionIndex second) {
  return static_cast<RegionIndex>(kReplicaCount - first - second);
}

}  // namespace tidemark::replication

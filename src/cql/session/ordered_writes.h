#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>

#include "model/version.h"

namespace tidemark::cql {

// Writes of one connection that have been sent to the replicas, with their final versions.
class OrderedWrites {
 public:
  struct Position {
    uint64_t request_index = 0;  // In the order of arrival.
    Version version;
  };

  [[nodiscard]] bool is_empty() const { return writes_.empty(); }

  // Whether `position` and that of a write to one of the partitions have their versions against the order of arrival.
  [[nodiscard]] bool has_inversion(const Position& position, std::span<const uint64_t> partition_hashes) const {
    if (!is_below(position, max_position_)) return false;
    return is_below(position, max_evicted_position_) || std::ranges::any_of(writes_, [&](const Write& write) {
             const Position& other = write.position;
             return other.request_index != position.request_index &&
                    (other.request_index < position.request_index) != (other.version < position.version) &&
                    std::ranges::find(partition_hashes, write.partition_hash) != partition_hashes.end();
           });
  }

  // Keeps at least the last `min_count` pairs of a write and a partition, and at most twice as many. The evicted writes
  // count as writes of every partition.
  void add_write(const Position& position, std::span<const uint64_t> partition_hashes, size_t min_count) {
    raise_position(max_position_, position);
    for (const uint64_t hash : partition_hashes) {
      if (writes_.size() >= 2 * min_count) evict_writes(writes_.size() - min_count);
      writes_.push_back({hash, position});
    }
  }

 private:
  struct Write {
    uint64_t partition_hash = 0;
    Position position;
  };

  static bool is_below(const Position& position, const Position& max_position) {
    return position.request_index < max_position.request_index || position.version < max_position.version;
  }

  static void raise_position(Position& max_position, const Position& position) {
    max_position = {std::max(max_position.request_index, position.request_index),
                    std::max(max_position.version, position.version)};
  }

  void evict_writes(size_t count) {
    for (size_t index = 0; index < count; ++index) raise_position(max_evicted_position_, writes_[index].position);
    writes_ = {writes_.begin() + count, writes_.end()};
  }

  absl::InlinedVector<Write, 1> writes_;
  Position max_position_;  // These two are the maxima of each member.
  Position max_evicted_position_;
};

}  // namespace tidemark::cql

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>
#include <utility>

#include "model/version.h"

namespace tidemark::cql {

// Writes of one connection that have been sent to the replicas, with their final versions.
class OrderedWrites {
 public:
  struct Position {
    uint64_t request_index = 0;  // In the order of arrival.
    Version version;
  };

  // Whether `position` and that of a write to one of the partitions have their versions against the order of arrival.
  [[nodiscard]] bool has_inversion(const Position& position, std::span<const uint64_t> partition_hashes) const {
    if (!is_below(position, max_position_)) return false;
    const auto is_below_evicted_write = [&](uint64_t hash) {
      const auto evicted = evicted_positions_.find(hash);
      return evicted != evicted_positions_.end() && is_below(position, evicted->second);
    };
    if (is_below(position, max_evicted_position_) || std::ranges::any_of(partition_hashes, is_below_evicted_write))
      return true;
    return std::ranges::any_of(writes_, [&](const Write& write) {
      const Position& other = write.position;
      return other.request_index != position.request_index &&
             (other.request_index < position.request_index) != (other.version < position.version) &&
             std::ranges::find(partition_hashes, write.partition_hash) != partition_hashes.end();
    });
  }

  // Keeps at least the last `min_count` pairs of a write and a partition, and at most twice as many. Evicted writes
  // leave one position for each of up to `max_partition_count` partitions. Beyond that they count as writes of every
  // partition.
  void add_write(const Position& position, std::span<const uint64_t> partition_hashes, size_t min_count,
                 size_t max_partition_count) {
    raise_position(max_position_, position);
    for (const uint64_t hash : partition_hashes) {
      if (writes_.size() >= 2 * min_count) evict_writes(writes_.size() - min_count, max_partition_count);
      writes_.push_back({hash, position});
    }
  }

  // Keeps the last `max_count` pairs, and frees the memory of all others, which then count as writes of every
  // partition.
  void shrink_writes(size_t max_count) {
    if (writes_.size() > max_count) evict_writes(writes_.size() - max_count, 0);
    writes_.shrink_to_fit();
    for (const auto& [hash, position] : std::exchange(evicted_positions_, {}))
      raise_position(max_evicted_position_, position);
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

  void evict_writes(size_t count, size_t max_partition_count) {
    for (const Write& write : std::span(writes_).first(count)) {
      const bool has_entry =
          evicted_positions_.size() < max_partition_count || evicted_positions_.contains(write.partition_hash);
      raise_position(has_entry ? evicted_positions_[write.partition_hash] : max_evicted_position_, write.position);
    }
    writes_ = {writes_.begin() + count, writes_.end()};
  }

  absl::InlinedVector<Write, 1> writes_;
  Position max_position_;                                      // These three are the maxima of each member.
  absl::flat_hash_map<uint64_t, Position> evicted_positions_;  // By partition hash.
  Position max_evicted_position_;                              // Of the other evicted writes.
};

}  // namespace tidemark::cql

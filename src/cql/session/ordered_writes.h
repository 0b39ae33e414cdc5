#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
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
    if (evicted_ != nullptr && evicted_->has_higher_write(position, partition_hashes)) return true;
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
    if (evicted_ == nullptr) return;
    for (const auto& [hash, position] : std::exchange(evicted_->positions, {}))
      raise_position(evicted_->max_position, position);
  }

 private:
  struct Write {
    uint64_t partition_hash = 0;
    Position position;
  };

  // Both members hold the maxima of each member of a Position.
  struct EvictedWrites {
    [[nodiscard]] bool has_higher_write(const Position& position, std::span<const uint64_t> partition_hashes) const {
      return is_below(position, max_position) || std::ranges::any_of(partition_hashes, [&](uint64_t hash) {
               const auto evicted = positions.find(hash);
               return evicted != positions.end() && is_below(position, evicted->second);
             });
    }

    absl::flat_hash_map<uint64_t, Position> positions;  // By partition hash.
    Position max_position;                              // Of the other evicted writes.
  };

  static bool is_below(const Position& position, const Position& max_position) {
    return position.request_index < max_position.request_index || position.version < max_position.version;
  }

  static void raise_position(Position& max_position, const Position& position) {
    max_position = {std::max(max_position.request_index, position.request_index),
                    std::max(max_position.version, position.version)};
  }

  void evict_writes(size_t count, size_t max_partition_count) {
    if (evicted_ == nullptr) evicted_ = std::make_unique<EvictedWrites>();
    auto& [positions, max_position] = *evicted_;
    for (const Write& write : std::span(writes_).first(count)) {
      const bool has_entry = positions.size() < max_partition_count || positions.contains(write.partition_hash);
      raise_position(has_entry ? positions[write.partition_hash] : max_position, write.position);
    }
    writes_ = {writes_.begin() + count, writes_.end()};
  }

  absl::InlinedVector<Write, 1> writes_;
  Position max_position_;                   // The maxima of each member.
  std::unique_ptr<EvictedWrites> evicted_;  // Null until the first eviction.
};

}  // namespace tidemark::cql

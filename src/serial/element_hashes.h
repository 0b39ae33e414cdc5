// A removal from a list stores nothing for the elements that it has not found, so the stored cells do not show whether
// a delayed conditional write would undo it. Both therefore name their elements by hashes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace tidemark::serial {

// Each stands for a value in one list of a partition, or for the indexes of that list.
using ElementHashes = std::vector<uint32_t>;

inline constexpr uint32_t kAnyElementHash = 0;  // Matches every hash.

// Replaces all hashes by kAnyElementHash once there are too many.
inline void add_element_hash(ElementHashes& hashes, uint32_t hash) {
  constexpr size_t kMaxHashCount = 64;
  if (std::ranges::count(hashes, hash) > 0 || std::ranges::count(hashes, kAnyElementHash) > 0) return;
  if (hashes.size() < kMaxHashCount) return hashes.push_back(hash);
  hashes = {kAnyElementHash};
}

inline bool do_element_hashes_match(uint32_t left, uint32_t right) {
  return left == right || left == kAnyElementHash || right == kAnyElementHash;
}

}  // namespace tidemark::serial

#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "model/cell_position.h"
#include "model/partition_tombstones.h"
#include "storage/rows/record_key.h"

// A record that outgrows its limits is split: cells move from it to fragments, which are keys of one cell each. Every
// replica splits on its own, and no fragment leaves its node (docs/formats/store.md).
namespace tidemark::storage {

// The values are part of the storage format.
enum class FragmentKind : uint8_t {
  kOwner = 0,       // Holds the key of the split record.
  kCell = 1,        // A value or an element that no kTombstone fragment covers.
  kTombstone = 2,   // An element tombstone, or one of a partition's disjoint range tombstones.
  kBucketSum = 3,   // Since format 5; see storage/rows/bucket_sums.h.
  kRunningSum = 4,  // Since format 6; see storage/rows/running_sums.h.
};

// Follows the token. No partition key has a size that starts with these bytes, or with greater ones.
inline constexpr std::string_view kFragmentTag = "\xff\xff\xff";

inline bool is_fragment_key(std::string_view key) {
  return key.size() > kTokenPrefixBytes && key.substr(kTokenPrefixBytes).starts_with(kFragmentTag);
}

// The lowest key above the partitions and fragments with the token of `key`.
std::string get_token_end(std::string_view key);

// The views point into the parsed key.
struct FragmentKey {
  std::string_view prefix;  // Shared by the fragments of one record.
  FragmentKind kind = FragmentKind::kOwner;
  std::string_view position;
};

// Returns nullopt if `key` is not that of a fragment.
std::optional<FragmentKey> parse_fragment_key(std::string_view key);

std::string make_owner_key(std::string_view fragment_prefix);

// Builds the keys of one record's fragments.
class FragmentKeys {
 public:
  explicit FragmentKeys(std::string_view record_key);

  [[nodiscard]] const std::string& get_prefix() const { return prefix_; }
  [[nodiscard]] std::string get_owner_key() const { return make_owner_key(prefix_); }
  [[nodiscard]] std::string make_cell_key(FragmentKind kind, const Cell& cell) const;
  [[nodiscard]] KeyRange get_range(FragmentKind kind, const CellRange& positions = {}) const;

  // Range tombstones are ordered by their ends, so one seek finds the tombstone over a row. An empty `end` is
  // unbounded.
  [[nodiscard]] std::string make_range_tombstone_key(std::string_view end) const;

  // The range tombstones that end after `clustering_key`.
  [[nodiscard]] KeyRange get_range_tombstones_after(std::string_view clustering_key) const;

 private:
  std::string prefix_;
};

// Returns a split record without cells.
std::string encode_split_mark();

// The value of a fragment is a record of one cell. That of a value, element or element tombstone omits the position.
std::string encode_cell_fragment(const Cell& cell);
std::string encode_range_fragment(const RangeTombstone& range);

// Return nullopt if the fragment is malformed. The views of the results point into the arguments.
std::optional<Cell> decode_cell_fragment(std::string_view key, std::string_view fragment);
std::optional<RangeTombstone> decode_range_fragment(std::string_view fragment);

struct FragmentOwner {
  std::string_view record_key;
  Version swept_version;  // The record's newest row or attribute tombstone when it was last split.
  // By attribute, at least the version of every kCell fragment. Absent if the record was first split before format 4,
  // or if its owner has been lost.
  std::optional<std::map<AttributeId, Version>> version_bounds;
};

std::string encode_owner_fragment(const FragmentOwner& owner);

// The key is empty if `fragment` is empty or malformed.
FragmentOwner decode_owner_fragment(std::string_view fragment);

}  // namespace tidemark::storage

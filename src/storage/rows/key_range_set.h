#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "storage/rows/record_key.h"

namespace tidemark::storage {

// A set of keys, stored as disjoint ranges that do not touch.
class KeyRangeSet {
 public:
  // Both ignore an empty or inverted range.
  void add_range(KeyRange range);
  void remove_range(const KeyRange& range);

  [[nodiscard]] bool is_empty() const { return starts_by_end_.empty(); }
  [[nodiscard]] size_t get_range_count() const { return starts_by_end_.size(); }
  [[nodiscard]] bool contains_key(std::string_view key) const;
  [[nodiscard]] bool overlaps_range(const KeyRange& range) const;

  // Returns the parts of `range` that are in the set, in ascending order.
  [[nodiscard]] std::vector<KeyRange> intersect_range(const KeyRange& range) const;
  [[nodiscard]] std::vector<KeyRange> list_ranges() const;

 private:
  std::map<std::string, std::string, std::less<>> starts_by_end_;
};

}  // namespace tidemark::storage

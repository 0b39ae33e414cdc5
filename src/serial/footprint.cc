#include "serial/footprint.h"

#include <algorithm>

#include "base/check.h"
#include "model/mutation.h"
#include "model/partition_tombstones.h"
#include "model/token.h"

namespace tidemark::serial {
namespace {

constexpr int kMaxRangeCount = 64;
constexpr size_t kMaxKeyBytes = 48;

bool precedes_end(std::string_view key, std::string_view end) { return end.empty() || key < end; }

bool are_distinct_rows(const Footprint::Range& left, const Footprint::Range& right) {
  return left.has_key_hash() && right.has_key_hash() && left.key_hash() != right.key_hash();
}

void extend_range(Footprint::Range& target, const Footprint::Range& other) {
  if (!other.has_key_hash() || are_distinct_rows(target, other)) target.clear_key_hash();
  if (other.start() < target.start()) target.set_start(other.start());
  if (!target.end().empty() && precedes_end(target.end(), other.end())) target.set_end(other.end());
  target.set_column_mask(target.column_mask() | other.column_mask());
}

Footprint::Range make_range(std::string_view start, std::string_view end, uint64_t column_mask) {
  Footprint::Range range;
  range.set_start(std::string(start.substr(0, kMaxKeyBytes)));
  range.set_end(end.size() > kMaxKeyBytes ? get_prefix_end(end.substr(0, kMaxKeyBytes)) : std::string(end));
  range.set_column_mask(column_mask);
  return range;
}

void add_range(Footprint& footprint, Footprint::Range range) {
  auto& ranges = *footprint.mutable_ranges();
  const auto equal = std::find_if(ranges.begin(), ranges.end(), [&range](const Footprint::Range& other) {
    return other.start() == range.start() && other.end() == range.end() &&
           other.has_key_hash() == range.has_key_hash() && !are_distinct_rows(other, range);
  });
  if (equal != ranges.end()) return extend_range(*equal, range);
  if (ranges.size() >= kMaxRangeCount) {
    for (const Footprint::Range& other : ranges) extend_range(range, other);
    ranges.Clear();
  }
  ranges.Add(std::move(range));
}

uint64_t compute_column_mask(std::string_view record) {
  RecordReader reader(record);
  if (reader.get_delete_version() != Version{}) return kAllColumns;
  uint64_t column_mask = 0;
  for (Cell cell; reader.read_cell(cell);) column_mask |= get_column_bit(cell.attribute_id);
  return column_mask;
}

}  // namespace

void add_row_to_footprint(Footprint& footprint, std::optional<std::string_view> clustering_key, uint64_t column_mask) {
  if (!clustering_key) return footprint.set_static_column_mask(footprint.static_column_mask() | column_mask);
  Footprint::Range range = make_range(*clustering_key, make_row_range(*clustering_key).end, column_mask);
  if (clustering_key->size() >= kMaxKeyBytes) range.set_key_hash(static_cast<uint64_t>(compute_token(*clustering_key)));
  add_range(footprint, std::move(range));
}

void add_partition_to_footprint(Footprint& footprint) {
  footprint.set_static_column_mask(kAllColumns);
  add_range(footprint, make_range({}, {}, kAllColumns));
}

void add_to_footprint(Footprint& footprint, std::string_view mutation) {
  const auto add_record = [&footprint](RecordKind kind, std::string_view clustering_key, std::string_view record) {
    if (kind == RecordKind::kRow) return add_row_to_footprint(footprint, clustering_key, compute_column_mask(record));
    if (kind == RecordKind::kStaticRow) return add_row_to_footprint(footprint, {}, compute_column_mask(record));
    PartitionTombstones tombstones;
    if (!tombstones.load_record(record) || tombstones.get_partition_version() != Version{})
      return add_partition_to_footprint(footprint);
    for (const RangeTombstone& range : tombstones.get_ranges())
      add_range(footprint, make_range(range.start, range.end, kAllColumns));
  };
  const bool is_well_formed = expand_mutation(mutation, add_record);
  TIDEMARK_CHECK(is_well_formed, "a mutation of {} bytes is malformed", mutation.size());
}

void merge_footprints(Footprint& target, const Footprint& other) {
  target.set_static_column_mask(target.static_column_mask() | other.static_column_mask());
  for (const Footprint::Range& range : other.ranges()) add_range(target, range);
}

bool do_footprints_overlap(const Footprint& left, const Footprint& right) {
  if ((left.static_column_mask() & right.static_column_mask()) != 0) return true;
  for (const Footprint::Range& first : left.ranges()) {
    for (const Footprint::Range& second : right.ranges()) {
      if ((first.column_mask() & second.column_mask()) != 0 && precedes_end(first.start(), second.end()) &&
          precedes_end(second.start(), first.end()) && !are_distinct_rows(first, second)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace tidemark::serial

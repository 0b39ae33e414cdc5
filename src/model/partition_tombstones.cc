#include "model/partition_tombstones.h"

#include <algorithm>
#include <queue>

namespace tidemark {
namespace {

// Building the fragments costs about as much as this many linear searches.
constexpr size_t kMaxLinearSearchCount = 8;

bool is_before_end(std::string_view clustering_key, const RangeTombstone& range) {
  return range.end.empty() || clustering_key < range.end;
}

}  // namespace

void append_range_tombstone_key(std::string& output, std::string_view start, std::string_view end) {
  append_sized(output, start);
  output.append(end);
}

bool PartitionTombstones::load_record(std::string_view record) {
  record_.assign(record);
  ranges_.clear();
  fragments_.clear();
  search_count_ = 0;
  RecordReader reader(record_);
  partition_version_ = reader.get_delete_version();
  for (Cell cell; reader.read_cell(cell);) {
    ByteReader key(cell.element_key);
    ranges_.push_back({.start = key.read_sized(), .end = key.read_remaining(), .version = cell.version});
    if (!key.is_ok()) return false;
  }
  return reader.is_ok();
}

Version PartitionTombstones::search_ranges(std::string_view clustering_key) {
  if (++search_count_ <= kMaxLinearSearchCount) {
    Version version = partition_version_;
    for (const RangeTombstone& range : ranges_) {
      if (range.version > version && range.start <= clustering_key && is_before_end(clustering_key, range)) {
        version = range.version;
      }
    }
    return version;
  }
  if (fragments_.empty()) build_fragments();
  const auto next =
      std::upper_bound(fragments_.begin(), fragments_.end(), clustering_key,
                       [](std::string_view key, const Fragment& fragment) { return key < fragment.start; });
  return std::prev(next)->version;
}

void PartitionTombstones::build_fragments() {
  std::vector<std::string_view> boundaries{std::string_view()};
  for (const RangeTombstone& range : ranges_) boundaries.insert(boundaries.end(), {range.start, range.end});
  std::sort(boundaries.begin(), boundaries.end());
  boundaries.erase(std::unique(boundaries.begin(), boundaries.end()), boundaries.end());

  std::vector<RangeTombstone> sorted_ranges = ranges_;
  std::sort(sorted_ranges.begin(), sorted_ranges.end(),
            [](const RangeTombstone& left, const RangeTombstone& right) { return left.start < right.start; });
  const auto is_older = [](const RangeTombstone& left, const RangeTombstone& right) {
    return left.version < right.version;
  };
  std::priority_queue<RangeTombstone, std::vector<RangeTombstone>, decltype(is_older)> open_ranges(is_older);
  auto next_range = sorted_ranges.begin();
  for (const std::string_view boundary : boundaries) {
    while (next_range != sorted_ranges.end() && next_range->start <= boundary) open_ranges.push(*next_range++);
    while (!open_ranges.empty() && !is_before_end(boundary, open_ranges.top())) open_ranges.pop();
    const Version range_version = open_ranges.empty() ? Version{} : open_ranges.top().version;
    fragments_.push_back({.start = boundary, .version = std::max(partition_version_, range_version)});
  }
}

}  // namespace tidemark

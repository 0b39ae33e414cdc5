#include "storage/rows/covering_tombstones.h"

#include <algorithm>

#include "base/status_macros.h"

namespace tidemark::storage {
namespace {

// Reading this many consecutive fragments costs about as much as the seek to the first.
constexpr size_t kWindowFragmentCount = 16;

bool is_before_end(std::string_view clustering_key, const ClusteringRange& range) {
  return range.end.empty() || clustering_key < range.end;
}

}  // namespace

absl::Status CoveringTombstones::load_record(std::string_view partition_prefix, std::string_view record) {
  fragment_keys_.reset();
  if (is_split_record(record)) {
    fragment_keys_.emplace(make_record_key(partition_prefix, RecordKind::kPartitionTombstones));
    window_.reset();
  }
  return inline_tombstones_.load_record(record) ? absl::OkStatus() : make_malformed_record_error(partition_prefix);
}

absl::StatusOr<Version> CoveringTombstones::search_fragments(const FragmentKeys& keys, std::string_view clustering_key,
                                                             const Version& inline_version) {
  if (!window_ || clustering_key < window_->start || !is_before_end(clustering_key, *window_)) {
    TIDEMARK_RETURN_IF_ERROR(load_window(keys, clustering_key));
  }
  const auto fragment = std::find_if(fragments_.begin(), fragments_.end(), [&](const Fragment& candidate) {
    return is_before_end(clustering_key, candidate.range);
  });
  const bool is_covered = fragment != fragments_.end() && fragment->range.start <= clustering_key;
  return is_covered ? std::max(inline_version, fragment->version) : inline_version;
}

absl::Status CoveringTombstones::load_window(const FragmentKeys& keys, std::string_view clustering_key) {
  const bool is_descending = window_ && clustering_key < window_->start;
  const bool is_ascending = window_ && !is_descending;
  window_.reset();
  fragments_.clear();
  ClusteringRange window{.start = std::string(clustering_key)};
  const KeyRange later_keys = keys.get_range_tombstones_after(clustering_key);
  if (is_descending) {
    const KeyRange earlier_keys{.start = keys.get_range(FragmentKind::kTombstone).start, .end = later_keys.start};
    TIDEMARK_ASSIGN_OR_RETURN(const bool has_earlier_fragments,
                              append_fragments(earlier_keys, ScanDirection::kDescending, kWindowFragmentCount));
    // Not its start: a fragment that a lost block has uncovered may overlap earlier ones.
    window.start = has_earlier_fragments ? fragments_.back().range.end : "";
    std::reverse(fragments_.begin(), fragments_.end());
  }
  TIDEMARK_ASSIGN_OR_RETURN(const bool has_later_fragments, append_fragments(later_keys, ScanDirection::kAscending,
                                                                             is_ascending ? kWindowFragmentCount : 1));
  if (has_later_fragments) window.end = fragments_.back().range.end;
  window_ = std::move(window);
  return absl::OkStatus();
}

absl::StatusOr<bool> CoveringTombstones::append_fragments(const KeyRange& keys, ScanDirection direction,
                                                          size_t max_count) {
  bool is_well_formed = true;
  TIDEMARK_RETURN_IF_ERROR(source_.scan_records(keys, direction, [&](std::string_view, std::string_view fragment) {
    const std::optional<RangeTombstone> range = decode_range_fragment(fragment);
    is_well_formed = range.has_value();
    if (!range) return false;
    fragments_.push_back({{std::string(range->start), std::string(range->end)}, range->version});
    return --max_count > 0;
  }));
  if (!is_well_formed) return make_malformed_record_error(keys.start);
  return max_count == 0;
}

absl::StatusOr<Version> read_covering_version(RecordSource& source, std::string_view key) {
  const std::optional<RecordKey> parsed = parse_record_key(key);
  if (!parsed) return make_malformed_record_error(key);
  TIDEMARK_ASSIGN_OR_RETURN(
      const std::string_view record,
      source.get_record(make_record_key(parsed->partition_prefix, RecordKind::kPartitionTombstones)));
  CoveringTombstones tombstones(source);
  TIDEMARK_RETURN_IF_ERROR(tombstones.load_record(parsed->partition_prefix, record));
  if (parsed->kind != RecordKind::kRow) return tombstones.get_partition_version();
  return tombstones.find_covering_version(parsed->clustering_key);
}

}  // namespace tidemark::storage

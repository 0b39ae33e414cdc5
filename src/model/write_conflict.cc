#include "model/write_conflict.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/check.h"
#include "model/ballot_version.h"
#include "model/big_endian.h"
#include "model/explicit_timestamp.h"
#include "model/list_element_key.h"
#include "model/logical_counter.h"
#include "model/mutation.h"
#include "model/partition_tombstones.h"

namespace tidemark {
namespace {

void merge_into(std::string& target, std::string_view record) {
  const std::string previous = std::move(target);
  TIDEMARK_CHECK(merge_records(std::array{std::string_view(previous), record}, target),
                 "cannot merge a mutation's records");
}

bool has_lower_key(const Cell& left, const Cell& right) { return std::is_lt(compare_cell_keys(left, right)); }

bool is_same_change(const Cell& left, const Cell& right) {
  if (left.is_tombstone || right.is_tombstone) return left.is_tombstone == right.is_tombstone;
  const auto get_ttl_micros = [](const Cell& cell) {
    return cell.expiry_micros == 0 ? 0 : cell.expiry_micros - cell.version.clock_micros;
  };
  // The versions of late writes can be seconds apart, and so can the ends of equal TTLs.
  constexpr int64_t kTtlResolutionMicros = 1'000'000;
  return left.element_key == right.element_key && left.value == right.value &&
         get_ttl_micros(left) == get_ttl_micros(right) &&
         std::abs(static_cast<int64_t>(left.expiry_micros - right.expiry_micros)) < kTtlResolutionMicros;
}

bool differs_only_in_expiry(const Cell& left, const Cell& right) {
  return !left.is_tombstone && !right.is_tombstone && left.value == right.value &&
         left.expiry_micros != right.expiry_micros;
}

// Also holds for the tombstone of an assigned collection.
bool is_explicit_version(const Version& version) {
  const Version value_version = make_explicit_version(version.clock_micros, /*is_tombstone=*/false);
  return version == value_version || version == get_previous_version(value_version) ||
         version == make_explicit_version(version.clock_micros, /*is_tombstone=*/true);
}

bool has_lower_attribute_id(const Cell& left, const Cell& right) { return left.attribute_id < right.attribute_id; }

template <typename Cells>
auto find_equal_cells(Cells& sorted_cells, const Cell& stored, bool (*is_before)(const Cell&, const Cell&)) {
  const auto [first, last] = std::equal_range(sorted_cells.begin(), sorted_cells.end(), stored, is_before);
  return std::span(first, last);
}

// Returns the union of `ranges` as ascending, disjoint and nonempty ranges.
std::vector<ClusteringRange> join_ranges(std::vector<ClusteringRange> ranges) {
  std::ranges::sort(ranges, {}, &ClusteringRange::start);
  std::vector<ClusteringRange> joined_ranges;
  for (ClusteringRange& range : ranges) {
    if (!range.end.empty() && range.end <= range.start) continue;
    if (!joined_ranges.empty() && joined_ranges.back().end.empty()) break;
    if (joined_ranges.empty() || joined_ranges.back().end < range.start) {
      joined_ranges.push_back(std::move(range));
    } else if (range.end.empty() || joined_ranges.back().end < range.end) {
      joined_ranges.back().end = std::move(range.end);
    }
  }
  return joined_ranges;
}

// Returns the first of `joined_ranges` that ends above `key`, or null.
const ClusteringRange* find_next_range(const std::vector<ClusteringRange>& joined_ranges, std::string_view key) {
  const auto next = std::ranges::partition_point(
      joined_ranges, [key](const ClusteringRange& range) { return !range.end.empty() && range.end <= key; });
  return next == joined_ranges.end() ? nullptr : &*next;
}

}  // namespace

ConflictDetector::ConflictDetector(std::string_view mutation, ClockMicros max_micros, SendOrder is_sent_later)
    : max_micros_(max_micros), is_sent_later_(std::move(is_sent_later)) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  version_ = header.version;
  is_backfill_store_ = header.store_name.format == kBackfillStoreFormat;
  std::string tombstone_record;
  const auto add_record = [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
    if (kind == RecordKind::kRow) return merge_into(rows_[std::string(clustering_key)].record, record);
    merge_into(kind == RecordKind::kStaticRow ? static_row_.record : tombstone_record, record);
  };
  PartitionTombstones tombstones;
  TIDEMARK_CHECK(expand_mutation(mutation, add_record) && tombstones.load_record(tombstone_record),
                 "a mutation of {} bytes is malformed", mutation.size());
  deletes_partition_ = tombstones.get_partition_version() != Version{};
  if (deletes_partition_) deleted_ranges_.emplace_back();
  for (const RangeTombstone& range : tombstones.get_ranges()) {
    deleted_ranges_.push_back({std::string(range.start), std::string(range.end)});
  }

  size_t cell_count = 0;
  bool deletes_rows = !deleted_ranges_.empty();
  deleted_ranges_ = join_ranges(std::move(deleted_ranges_));
  const auto decode_row = [&](WrittenRow& row) {
    RecordReader reader(row.record);
    row.is_deleted = reader.get_delete_version() != Version{};
    deletes_rows |= row.is_deleted;
    for (Cell cell; reader.read_cell(cell);) {
      row.cells.push_back({cell});
      if (is_added_at(cell.element_key, cell.version) || is_added_at(cell.element_key, version_))
        row.extended_lists.insert(cell.attribute_id);
      if (cell.attribute_id != kRowMarkerId) ++cell_count;
    }
  };
  decode_row(static_row_);
  for (auto& [clustering_key, row] : rows_) decode_row(row);
  changes_one_cell_ = cell_count <= 1 && !deletes_rows;
}

std::vector<ClusteringRange> ConflictDetector::list_row_ranges() const {
  std::vector<ClusteringRange> ranges = deleted_ranges_;
  for (const auto& [clustering_key, row] : rows_) ranges.push_back(make_row_range(clustering_key));
  std::ranges::sort(ranges, {}, &ClusteringRange::start);
  return ranges;
}

bool ConflictDetector::may_follow_mutation(const Version& version) const {
  if (version > version_) return !is_ignored(version);
  const bool is_tied = version.clock_micros == version_.clock_micros &&
                       ((version.logical_counter ^ version_.logical_counter) & kHalfMicrosecond) == 0;
  // A delete beats a tied write, unless that may have followed another attempt of the delete on its connection.
  const bool is_outranked =
      (version_.logical_counter & kDeleteRank) != 0 && (version.logical_counter & (kDeleteRank | kFollowerRank)) == 0;
  return is_tied && !is_outranked && has_same_connection_ && !is_explicit_version(version) &&
         !is_ballot_version(version) && !has_same_connection_(version);
}

bool ConflictDetector::deletes_range_of(std::string_view clustering_key) const {
  const ClusteringRange* range = find_next_range(deleted_ranges_, clustering_key);
  return range != nullptr && range->start <= clustering_key;
}

std::vector<CellRange> ConflictDetector::list_cell_ranges(RecordKind kind, std::string_view clustering_key) const {
  if (kind == RecordKind::kPartitionTombstones) return {CellRange{}};
  const bool is_static = kind == RecordKind::kStaticRow;
  if (is_static ? deletes_partition_ : deletes_range_of(clustering_key)) return {CellRange{}};
  const auto written = rows_.find(clustering_key);
  if (!is_static && written == rows_.end()) return {};
  const WrittenRow& row = is_static ? static_row_ : written->second;
  if (row.is_deleted) return {CellRange{}};
  std::vector<CellRange> ranges;
  for (const Cell& cell : row.cells) {
    ranges.push_back(make_value_range(cell.attribute_id));
    if (cell.attribute_id == kRowMarkerId) continue;
    if (!cell.is_element) {
      ranges.push_back(make_element_range(cell.attribute_id));
    } else if (!is_added_at(cell.element_key, cell.version) && !is_added_at(cell.element_key, version_)) {
      ranges.push_back(make_element_range(cell.attribute_id, cell.element_key, std::string(cell.element_key) + '\0'));
    } else if (cell.element_key.front() == 0) {  // Later prepends have lower keys.
      ranges.push_back(make_element_range(cell.attribute_id, {}, cell.element_key));
    } else {
      ranges.push_back(make_element_range(cell.attribute_id, cell.element_key));
    }
  }
  normalize_cell_ranges(ranges);
  return ranges;
}

void ConflictDetector::add_stored_record(RecordKind kind, std::string_view clustering_key, std::string_view record) {
  if (kind == RecordKind::kPartitionTombstones) return add_stored_tombstones(record);
  if (kind == RecordKind::kStaticRow) return add_stored_row(static_row_, deletes_partition_, record);
  const bool is_in_deleted_range = deletes_range_of(clustering_key);
  const auto written = rows_.find(clustering_key);
  WrittenRow unwritten_row;
  add_stored_row(written == rows_.end() ? unwritten_row : written->second, is_in_deleted_range, record);
}

bool ConflictDetector::has_conflict() const {
  const auto is_omitted = [](const WrittenCell& cell) { return cell.assignment_version > cell.element_version; };
  const auto has_removed_element = [&](const WrittenRow& row) {
    return std::ranges::any_of(row.cells, is_omitted) || std::ranges::any_of(row.element_moves, [](const auto& entry) {
             return entry.second.tombstone_version > entry.second.value_version;
           });
  };
  if (has_removed_element(static_row_) ||
      std::ranges::any_of(rows_, [&](const auto& entry) { return has_removed_element(entry.second); }))
    return true;
  return has_concurrent_write_ || (may_hide_concurrent_write_ && !changes_one_cell_ && !is_superseded());
}

bool ConflictDetector::has_backdated_deletion(ClockMicros min_request_micros) const {
  return max_backdated_deletion_micros_ &&
         (is_backfill_store_ || *max_backdated_deletion_micros_ + kMaxBackdating.count() >= min_request_micros);
}

bool ConflictDetector::is_overwritten() const {
  if (has_concurrent_write_ || first_edit_micros_ <= first_override_micros_ || first_override_micros_ == kNeverMicros)
    return false;
  const auto is_covered = [this](const auto& part) { return part.cover_micros <= first_override_micros_; };
  const auto is_row_covered = [&](const WrittenRow& row) {
    return is_covered(row) || (!row.is_deleted && std::ranges::all_of(row.cells, is_covered));
  };
  return partition_cover_micros_ <= first_override_micros_ ||
         (deleted_ranges_.empty() && is_row_covered(static_row_) &&
          std::ranges::all_of(rows_, [&](const auto& entry) { return is_row_covered(entry.second); }));
}

void ConflictDetector::add_stored_tombstones(std::string_view record) {
  PartitionTombstones tombstones;
  if (!tombstones.load_record(record)) {
    has_concurrent_write_ = true;
    return;
  }
  check_backdated_deletion(tombstones.get_partition_version());
  if (const Version& version = tombstones.get_partition_version(); may_follow_mutation(version)) {
    partition_cover_micros_ = version.clock_micros;
    cover_row(static_row_, version);
    add_stored_range("", "", version);
  }
  for (const RangeTombstone& range : tombstones.get_ranges()) {
    const auto row = rows_.lower_bound(range.start);
    if (row != rows_.end() && (range.end.empty() || row->first < range.end)) check_backdated_deletion(range.version);
    if (may_follow_mutation(range.version)) add_stored_range(range.start, range.end, range.version);
  }
}

void ConflictDetector::add_stored_range(std::string_view start, std::string_view end, const Version& version) {
  has_higher_version_ |= !deleted_ranges_.empty();
  const ClusteringRange* range = find_next_range(deleted_ranges_, start);
  if (range != nullptr && (end.empty() || range->start < end)) record_overwrite(version);
  for (auto row = rows_.lower_bound(start); row != rows_.end() && (end.empty() || row->first < end); ++row) {
    cover_row(row->second, version);
  }
}

void ConflictDetector::add_stored_row(WrittenRow& row, bool is_in_deleted_range, std::string_view record) {
  RecordReader reader(record);
  const bool deletes_row = row.is_deleted || is_in_deleted_range;
  if (may_follow_mutation(reader.get_delete_version())) {
    cover_row(row, reader.get_delete_version());
    if (deletes_row) record_overwrite(reader.get_delete_version());
  }
  if (!row.cells.empty()) check_backdated_deletion(reader.get_delete_version());
  for (Cell stored; reader.read_cell(stored);) {
    if (is_explicit_version(stored.version)) add_backdated_cell(row, stored);
    // An attempt of the same call, also on the same connection, may have been acknowledged with another default TTL.
    const bool is_tied = stored.version.clock_micros == version_.clock_micros && stored.version <= version_;
    if (!is_conditional_ && (is_tied || is_explicit_version(stored.version))) {
      has_concurrent_write_ |= std::ranges::any_of(
          find_equal_cells(row.cells, stored, stored.is_element ? has_lower_key : has_lower_attribute_id),
          [&](const Cell& written) {
            return (is_tied || written.version == stored.version) && differs_only_in_expiry(stored, written);
          });
    }
    if (!may_follow_mutation(stored.version)) continue;
    if (stored.is_element && !stored.is_tombstone && is_updated_by_index(stored.element_key, stored.version) &&
        (deletes_row || !find_equal_cells(row.cells, stored, has_lower_attribute_id).empty())) {
      first_edit_micros_ = std::min(first_edit_micros_, stored.version.clock_micros);
    }
    has_higher_version_ |= deletes_row;
    if (deletes_row) record_overwrite(stored.version);
    if (deletes_row && !stored.is_tombstone) record_override(stored.version);
    add_stored_cell(row, stored);
  }
  has_concurrent_write_ |= !reader.is_ok();
}

void ConflictDetector::add_stored_cell(WrittenRow& row, const Cell& stored) {
  std::span<WrittenCell> cells = find_equal_cells(row.cells, stored, has_lower_attribute_id);
  if (cells.empty()) return;
  has_higher_version_ = true;
  const bool replaces_collection = !cells.front().is_element && cells.front().is_tombstone;
  // Two assignments of a collection commute if they store the same elements.
  const bool compares_elements = !is_conditional_ && !is_ballot_version(stored.version) && replaces_collection &&
                                 stored.version.clock_micros <= std::max(version_.clock_micros, max_micros_);
  if (stored.is_element) {
    if (!cells.front().is_element && !cells.front().is_tombstone) return check_index_shift(row, stored);
    if (is_added_at(stored.element_key, stored.version) && row.extended_lists.contains(stored.attribute_id))
      check_addition_order(stored.version);
    if (replaces_collection) record_overwrite(stored.version);
    cells = find_equal_cells(cells, stored, has_lower_key);
    const bool is_repeated = compares_elements && !cells.empty() && is_same_change(stored, cells.front());
    if (replaces_collection && !stored.is_tombstone && !is_repeated) record_override(stored.version);
  }
  for (WrittenCell& written : cells) {
    written.cover_micros = std::min(written.cover_micros, stored.version.clock_micros);
    if (stored.is_element) written.element_version = std::max(written.element_version, stored.version);
    if (stored.is_element == written.is_element) record_overwrite(stored.version);
    if (is_same_change(stored, written)) continue;
    if (written.is_element && !stored.is_element && is_sent_later_ && !is_ballot_version(stored.version)) {
      // A deletion has its request's version, and the tombstone of an assignment the previous one.
      Version request_version = stored.version;
      if (request_version.writer_id + 1 == version_.writer_id) ++request_version.writer_id;
      if (is_sent_later_(request_version)) {
        record_override(request_version);
        continue;
      }
    }
    if (compares_elements && written.is_element && !stored.is_element) {
      written.assignment_version = std::max(written.assignment_version, stored.version);
      continue;
    }
    // The tombstone of an overwritten collection has the previous version, whose writer_id is another loop's.
    const bool has_wrong_writer =
        written.is_element && !stored.is_element && !is_conditional_ && !is_ballot_version(stored.version);
    record_override(has_wrong_writer ? Version{stored.version.clock_micros} : stored.version);
  }
}

void ConflictDetector::add_backdated_cell(WrittenRow& row, const Cell& stored) {
  const std::span<WrittenCell> cells = find_equal_cells(row.cells, stored, has_lower_attribute_id);
  if (cells.empty()) return;
  if (stored.is_tombstone) return check_backdated_deletion(stored.version);
  if (!stored.is_element) return;
  if (row.extended_lists.contains(stored.attribute_id)) {
    check_addition_order(decode_addition_version(stored.element_key));
  } else if (!cells.front().is_element && !cells.front().is_tombstone &&
             is_prepended_after(stored.element_key, version_)) {
    record_override(decode_addition_version(stored.element_key));
  }
}

void ConflictDetector::check_backdated_deletion(const Version& version) {
  if (is_explicit_version(version))
    max_backdated_deletion_micros_ = std::max(max_backdated_deletion_micros_.value_or(0), version.clock_micros);
}

void ConflictDetector::check_addition_order(const Version& version) {
  if (version <= version_ || is_ignored(version)) return;
  has_higher_version_ = true;
  if (is_conditional_) {
    later_writes_.latest_list_addition = std::max(later_writes_.latest_list_addition, version);
    has_concurrent_write_ |= version.clock_micros <= max_addition_micros_;
  } else {
    has_concurrent_write_ |= !is_successor(version);
  }
}

void ConflictDetector::check_index_shift(WrittenRow& row, const Cell& stored) {
  const std::string_view assigned_key = get_assigned_element_key(stored.element_key);
  if (!assigned_key.empty() && stored.is_tombstone == (assigned_key == stored.element_key)) {
    ElementMove& move = row.element_moves[{stored.attribute_id, std::string(assigned_key)}];
    (stored.is_tombstone ? move.tombstone_version : move.value_version) = stored.version;
  } else if (stored.is_tombstone || is_prepended_after(stored.element_key, version_)) {
    record_override(stored.version);
  }
}

void ConflictDetector::cover_row(WrittenRow& row, const Version& version) {
  has_higher_version_ = true;
  row.cover_micros = std::min(row.cover_micros, version.clock_micros);
  if (!std::ranges::all_of(row.cells, &Cell::is_tombstone)) record_override(version);
}

void ConflictDetector::record_override(const Version& version) {
  if (is_conditional_) later_writes_.overriding_versions.insert(version);
  has_concurrent_write_ |= !is_successor(version);
  first_override_micros_ = std::min(first_override_micros_, version.clock_micros);
  // Replicas apply the writes of one coordinator in the order of logging, so none lacks such a successor.
  may_hide_concurrent_write_ |= version.writer_id != version_.writer_id;
}

void ConflictDetector::record_overwrite(const Version& version) {
  if (is_ballot_version(version)) return;
  later_writes_.max_overwritten_micros = std::max(later_writes_.max_overwritten_micros, version.clock_micros);
  overwrites_tied_write_ |=
      version.clock_micros == version_.clock_micros && has_same_connection_ && !has_same_connection_(version);
}

bool ConflictDetector::is_successor(const Version& version) const {
  if (is_conditional_ || is_ballot_version(version)) return false;
  return version.clock_micros > max_micros_ || (is_sent_later_ && is_sent_later_(version));
}

}  // namespace tidemark

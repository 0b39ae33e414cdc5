#include "storage/rows/counter_rows.h"

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "base/status_macros.h"
#include "model/big_endian.h"
#include "model/counter_cells.h"
#include "storage/rows/covering_tombstones.h"
#include "storage/rows/running_sums.h"

namespace tidemark::storage {
namespace {

CellRange make_range_below(AttributeId attribute_id, const Version& version) {
  return make_element_range(attribute_id, {}, make_first_increment_key(version.clock_micros));
}

// The increments below each own cell, where a scan would pass the deleted keys of the folded fragments.
std::vector<CellRange> list_covered_ranges(std::string_view record) {
  std::vector<CellRange> ranges;
  if (!is_split_record(record)) return ranges;
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (!cell.is_element) ranges.push_back(make_range_below(cell.attribute_id, cell.version));
  }
  return ranges;
}

// Extends each of `ranges` to the increments of its last counter.
std::vector<CellRange> include_increments(std::span<const CellRange> ranges) {
  std::vector<CellRange> extended_ranges;
  for (CellRange range : ranges) {
    if (Cell last; range.end.size() > sizeof(AttributeId) && read_cell_position(range.end, last))
      range.end = make_element_range(last.attribute_id).end;
    if (!extended_ranges.empty()) range.start = std::max(range.start, extended_ranges.back().end);
    extended_ranges.push_back(std::move(range));
  }
  return extended_ranges;
}

// Reads the sums that stand for the fragments of a split row.
class FragmentSumReader {
 public:
  // `row.record` must not be a result of `source.get_record`.
  FragmentSumReader(RecordSource& source, const StoredRow& row)
      : source_(source), row_(row), keys_(row.key), covering_versions_(row) {}

  // Removes from `ranges` the increments that are covered or are part of a sum. Returns the sums, in order.
  absl::StatusOr<std::vector<FragmentSum>> read_sums(std::vector<CellRange>& ranges, size_t& scanned_bytes) {
    std::vector<FragmentSum> sums;
    std::vector<CellRange> omitted_ranges = list_covered_ranges(row_.record);
    const auto visit_sum = [&](AttributeId attribute_id, const RunningSum& running) {
      const Version version = covering_versions_.get_version(attribute_id);
      const bool is_valid = running.base_version == version;
      omitted_ranges.push_back(is_valid ? make_element_range(attribute_id) : make_range_below(attribute_id, version));
      if (is_valid) sums.push_back({attribute_id, omitted_ranges.back(), running.sum});
      return true;
    };
    for (const CellRange& range : ranges) TIDEMARK_RETURN_IF_ERROR(scan_running_sums(source_, keys_, range, visit_sum));
    ranges = subtract_cell_ranges(ranges, std::exchange(omitted_ranges, {}));
    for (const CellRange& range : ranges) {
      TIDEMARK_ASSIGN_OR_RETURN(const size_t size_bytes,
                                read_bucket_sums(source_, keys_, covering_versions_, range, sums));
      scanned_bytes += size_bytes;
    }
    std::ranges::sort(sums, {}, &FragmentSum::increments);
    for (const FragmentSum& sum : sums) omitted_ranges.push_back(sum.increments);
    ranges = subtract_cell_ranges(ranges, std::move(omitted_ranges));
    TIDEMARK_RETURN_IF_ERROR(add_record_increments(sums));
    scanned_bytes += row_.record.size();
    return sums;
  }

 private:
  // Adds the increments in the record to the sums whose ranges hold them.
  absl::Status add_record_increments(std::vector<FragmentSum>& sums) {
    RecordReader reader(row_.record);
    Cell cell;
    bool has_cell = reader.read_cell(cell);
    for (FragmentSum& summed : sums) {
      const Version covering_version = covering_versions_.get_version(summed.attribute_id);
      const ClockMicros max_fragment_micros = summed.sum.get_version().clock_micros;
      for (; has_cell && is_cell_below(cell, summed.increments.end); has_cell = reader.read_cell(cell)) {
        if (is_cell_below(cell, summed.increments.start) || cell.version <= covering_version) continue;
        std::optional<Cell> earlier_attempt;
        const bool may_be_repeated = cell.version.clock_micros <= max_fragment_micros;
        const std::string key = may_be_repeated ? keys_.make_cell_key(FragmentKind::kCell, cell) : std::string();
        if (may_be_repeated) {
          TIDEMARK_ASSIGN_OR_RETURN(const std::string_view fragment, source_.get_record(key));
          if (!fragment.empty() && !(earlier_attempt = decode_cell_fragment(key, fragment)))
            return make_malformed_record_error(key);
        }
        if (earlier_attempt && !is_cell_before(cell, *earlier_attempt)) continue;
        const bool is_replacement = earlier_attempt && earlier_attempt->version > covering_version;
        if (!summed.sum.add_cell(cell) || (is_replacement && !summed.sum.subtract_cell(*earlier_attempt)))
          return make_malformed_record_error(row_.key);
      }
    }
    return reader.is_ok() ? absl::OkStatus() : make_malformed_record_error(row_.key);
  }

  RecordSource& source_;
  const StoredRow& row_;
  const FragmentKeys keys_;
  const CoveringVersions covering_versions_;
};

// Ascends with the positions of increments.
using FoldPosition = std::pair<AttributeId, ClockMicros>;

FoldPosition get_fold_position(const Cell& cell) { return {cell.attribute_id, cell.version.clock_micros}; }

std::string make_fold_key(const FragmentKeys& keys, const FoldPosition& position) {
  const std::string element_key = make_first_increment_key(position.second);
  return keys.make_cell_key(FragmentKind::kCell,
                            {.attribute_id = position.first, .is_element = true, .element_key = element_key});
}

// Within a counter the position follows from the stored total, because a repair may replace the row between two steps.
FoldPosition get_resume_position(std::string_view cursor, const CoveringVersions& covering_versions) {
  Cell next;
  if (!read_cell_position(parse_fragment_key(cursor).value_or(FragmentKey{}).position, next)) return {};
  ByteReader element_key(next.element_key);
  return {next.attribute_id, std::min(read_big_endian<ClockMicros>(element_key),
                                      covering_versions.get_version(next.attribute_id).clock_micros)};
}

// Takes the fragments up to a horizon out of a row, in order.
class FragmentCollector {
 public:
  FragmentCollector(RecordEditor& editor, const FragmentKeys& keys, ClockMicros horizon, RecordBudget& budget)
      : editor_(editor), keys_(keys), horizon_(horizon), budget_(budget) {}

  absl::Status collect_fragments(const FoldPosition& start) {
    for (KeyRange keys{make_fold_key(keys_, start), keys_.get_range(FragmentKind::kCell).end}; !keys.start.empty();) {
      TIDEMARK_RETURN_IF_ERROR(editor_.get_source().scan_records(
          keys, ScanDirection::kAscending,
          [this](std::string_view key, std::string_view fragment) { return visit_fragment(key, fragment); }));
      keys.start = std::exchange(seek_key_, {});
    }
    return status_;
  }

  // Set if the budget is exhausted. The fragments from there on remain.
  [[nodiscard]] const std::optional<FoldPosition>& get_end_position() const { return end_position_; }

  [[nodiscard]] std::span<const Cell> get_cells(AttributeId attribute_id) const {
    return {std::ranges::lower_bound(cells_, attribute_id, {}, &Cell::attribute_id),
            std::ranges::upper_bound(cells_, attribute_id, {}, &Cell::attribute_id)};
  }

  std::string encode_cells() {
    std::string record;
    append_record(record, kCompactStoreFormat, Version{}, cells_);
    return record;
  }

 private:
  bool visit_fragment(std::string_view key, std::string_view fragment) {
    if (editor_.get_current_record(key, fragment).empty()) return true;
    const std::string& stored_key = stored_bytes_.emplace_back(key);
    const std::optional<Cell> cell = decode_cell_fragment(stored_key, stored_bytes_.emplace_back(fragment));
    if (!cell) {
      status_ = make_malformed_record_error(key);
      return false;
    }
    if (cell->version.clock_micros > horizon_) {
      seek_key_ = keys_.get_range(FragmentKind::kCell, make_element_range(cell->attribute_id)).end;
      return false;
    }
    // Within a microsecond, the keys of increments are not ordered as their versions are.
    if (budget_.is_exhausted() && !cells_.empty() && get_fold_position(cells_.back()) != get_fold_position(*cell)) {
      end_position_ = get_fold_position(*cell);
      return false;
    }
    budget_.charge_record(fragment);
    cells_.push_back(*cell);
    editor_.remove_record(key);
    return true;
  }

  RecordEditor& editor_;
  const FragmentKeys& keys_;
  const ClockMicros horizon_;
  RecordBudget& budget_;

  std::deque<std::string> stored_bytes_;  // To which `cells_` refer.
  std::vector<Cell> cells_;
  std::string seek_key_;
  std::optional<FoldPosition> end_position_;
  absl::Status status_;
};

// Replaces the record of `row` by the fold of `record`, which holds its cells and the collected fragments.
absl::Status store_folded_record(RecordEditor& editor, const StoredRow& row, std::string_view record,
                                 absl::FunctionRef<bool(const Cell&)> is_folded) {
  std::string folded_record;
  if (!fold_increments(record, row.covering_version, is_folded, folded_record))
    return make_malformed_record_error(row.key);
  if (folded_record != row.record) editor.replace_record(row.key, std::move(folded_record));
  return absl::OkStatus();
}

// Returns the key of the fragment at which to continue, or an empty string.
absl::StatusOr<std::string> fold_fragments(RecordEditor& editor, const FragmentKeys& keys, const StoredRow& row,
                                           ClockMicros horizon, std::string_view cursor, RecordBudget& budget) {
  const CoveringVersions old_versions(row);
  const FoldPosition start = get_resume_position(cursor, old_versions);
  FragmentCollector collector(editor, keys, horizon, budget);
  TIDEMARK_RETURN_IF_ERROR(collector.collect_fragments(start));
  const std::optional<FoldPosition>& end = collector.get_end_position();
  std::string joined_record;
  if (!merge_records(std::array<std::string_view, 2>{row.record, collector.encode_cells()}, joined_record))
    return make_malformed_record_error(row.key);
  TIDEMARK_RETURN_IF_ERROR(store_folded_record(editor, row, joined_record, [&](const Cell& cell) {
    return cell.version.clock_micros <= horizon && cell.attribute_id >= start.first &&
           (!end || get_fold_position(cell) < *end);
  }));
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view folded_record, editor.get_record(row.key));
  RecordReader reader(folded_record);
  for (Cell cell; reader.read_cell(cell);) {
    const Version old_version = old_versions.get_version(cell.attribute_id);
    if (cell.is_element || cell.version <= old_version) continue;
    TIDEMARK_RETURN_IF_ERROR(subtract_folded_fragments(editor, keys, cell.attribute_id, old_version, cell.version,
                                                       collector.get_cells(cell.attribute_id)));
  }
  return end ? make_fold_key(keys, *end) : std::string();
}

}  // namespace

std::vector<CellRange> list_unfolded_ranges(std::string_view record, const CellRange& range) {
  return subtract_cell_ranges({&range, 1}, list_covered_ranges(record));
}

absl::StatusOr<size_t> sum_counter_row(RecordSource& source, StoredRow row, std::string& output) {
  const CellRange all_cells;
  return sum_counters(source, row, {&all_cells, 1}, output);
}

absl::StatusOr<size_t> sum_counters(RecordSource& source, StoredRow row, std::span<const CellRange> ranges,
                                    std::string& output) {
  std::vector<CellRange> unsummed_ranges = include_increments(ranges);
  std::string split_record;
  std::vector<FragmentSum> sums;
  size_t scanned_bytes = 0;
  if (is_split_record(row.record)) {
    row.record = split_record = row.record;
    TIDEMARK_ASSIGN_OR_RETURN(sums, FragmentSumReader(source, row).read_sums(unsummed_ranges, scanned_bytes));
  }
  output.clear();
  RecordWriter writer(output, kCompactStoreFormat, Version{}, 0);
  TotalWriter totals(writer);
  bool are_values_valid = true;
  const auto add_cell = [&](const Cell& cell) {
    scanned_bytes += kVersionBytes + cell.element_key.size() + cell.value.size();
    are_values_valid &= totals.add_cell(cell);
  };
  auto next_sum = sums.begin();
  const auto add_sums_through = [&](AttributeId attribute_id) {
    for (; next_sum != sums.end() && next_sum->attribute_id <= attribute_id; ++next_sum) {
      const CounterSum& sum = next_sum->sum;
      if (!sum.is_empty())
        add_cell({.attribute_id = next_sum->attribute_id, .value = sum.encode_value(), .version = sum.get_version()});
    }
  };
  TIDEMARK_RETURN_IF_ERROR(scan_cells(source, row, unsummed_ranges, [&](const Cell& cell) {
    add_sums_through(cell.attribute_id);
    add_cell(cell);
    return are_values_valid;
  }));
  add_sums_through(kRowMarkerId);
  if (!are_values_valid) return make_malformed_record_error(row.key);
  totals.finish_counter();
  writer.finish_record();
  return scanned_bytes;
}

// A split row is folded in the order of its keys: the increments, the bucket sums, and the running sums.
absl::StatusOr<std::string> fold_counter_row(RecordEditor& editor, std::string_view key, ClockMicros horizon,
                                             const std::string& cursor, RecordBudget& budget) {
  StoredRow row{.key = key};
  // A tombstone that this step has purged is still in the source.
  TIDEMARK_ASSIGN_OR_RETURN(row.covering_version, read_covering_version(editor.get_source(), key));
  TIDEMARK_ASSIGN_OR_RETURN(row.record, editor.get_record(key));
  std::string next_cursor;
  if (!is_split_record(row.record)) {
    TIDEMARK_RETURN_IF_ERROR(store_folded_record(
        editor, row, row.record, [horizon](const Cell& cell) { return cell.version.clock_micros <= horizon; }));
    return next_cursor;
  }
  const FragmentKeys keys(key);
  if (cursor < keys.get_range(FragmentKind::kCell).end) {
    TIDEMARK_ASSIGN_OR_RETURN(next_cursor, fold_fragments(editor, keys, row, horizon, cursor, budget));
    if (!next_cursor.empty()) return next_cursor;
    TIDEMARK_ASSIGN_OR_RETURN(row.record, editor.get_record(key));
  }
  TIDEMARK_ASSIGN_OR_RETURN(next_cursor, remove_covered_sums(editor, keys, CoveringVersions(row), cursor, budget));
  if (!next_cursor.empty()) return next_cursor;
  return recompute_running_sums(editor, row, horizon, cursor, budget);
}

}  // namespace tidemark::storage

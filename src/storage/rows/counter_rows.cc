#include "storage/rows/counter_rows.h"

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "base/status_macros.h"
#include "model/counter_cells.h"
#include "storage/rows/bucket_sums.h"
#include "storage/rows/covering_tombstones.h"

namespace tidemark::storage {
namespace {

// Omits the buckets of `sums`, and the increments below each total, where a scan would pass the deleted keys of the
// folded fragments.
std::vector<CellRange> list_unsummed_ranges(std::string_view record, std::span<const BucketSum> sums = {}) {
  std::vector<CellRange> ranges(1);
  if (!is_split_record(record)) return ranges;
  std::vector<CellRange> omitted_ranges;
  for (const BucketSum& sum : sums) omitted_ranges.push_back(sum.increments);
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.is_element || cell.is_tombstone) continue;
    omitted_ranges.push_back(
        make_element_range(cell.attribute_id, {}, make_first_increment_key(cell.version.clock_micros)));
  }
  normalize_cell_ranges(omitted_ranges);
  for (CellRange& omitted : omitted_ranges) {
    ranges.back().end = std::move(omitted.start);
    ranges.push_back({.start = std::move(omitted.end)});
  }
  return ranges;
}

// Ascends with the positions of increments.
using FoldPosition = std::pair<AttributeId, ClockMicros>;

FoldPosition get_fold_position(const Cell& cell) { return {cell.attribute_id, cell.version.clock_micros}; }

// Takes the fragments up to a horizon out of a row, in order.
class FragmentCollector {
 public:
  FragmentCollector(RecordEditor& editor, std::string_view key, ClockMicros horizon, RecordBudget& budget)
      : editor_(editor), keys_(key), horizon_(horizon), budget_(budget) {}

  absl::Status collect_range(const CellRange& range) {
    for (KeyRange keys = keys_.get_range(FragmentKind::kCell, range); !keys.start.empty() && !end_position_;) {
      TIDEMARK_RETURN_IF_ERROR(editor_.get_source().scan_records(
          keys, ScanDirection::kAscending,
          [this](std::string_view key, std::string_view fragment) { return visit_fragment(key, fragment); }));
      keys.start = std::exchange(seek_key_, {});
    }
    return status_;
  }

  // Set if the budget is exhausted. The fragments from there on remain.
  [[nodiscard]] const std::optional<FoldPosition>& get_end_position() const { return end_position_; }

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
  const FragmentKeys keys_;
  const ClockMicros horizon_;
  RecordBudget& budget_;

  std::deque<std::string> stored_bytes_;  // To which `cells_` refer.
  std::vector<Cell> cells_;
  std::string seek_key_;
  std::optional<FoldPosition> end_position_;
  absl::Status status_;
};

}  // namespace

std::vector<CellRange> list_unfolded_ranges(std::string_view record, const CellRange& range) {
  std::vector<CellRange> parts;
  for (CellRange& part : list_unsummed_ranges(record)) {
    part.start = std::max(part.start, range.start);
    if (part.end.empty() || (!range.end.empty() && range.end < part.end)) part.end = range.end;
    if (part.end.empty() || part.start < part.end) parts.push_back(std::move(part));
  }
  return parts;
}

absl::StatusOr<size_t> sum_counter_row(RecordSource& source, StoredRow row, std::string& output) {
  std::string split_record;
  std::vector<BucketSum> sums;
  if (is_split_record(row.record)) {
    row.record = split_record = row.record;
    TIDEMARK_ASSIGN_OR_RETURN(sums, read_bucket_sums(source, row));
  }
  output.clear();
  RecordWriter writer(output, kCompactStoreFormat, Version{}, 0);
  TotalWriter totals(writer);
  size_t scanned_bytes = 0;
  bool are_values_valid = true;
  const auto add_cell = [&](const Cell& cell) {
    scanned_bytes += kVersionBytes + cell.element_key.size() + cell.value.size();
    are_values_valid &= totals.add_cell(cell);
  };
  auto next_sum = sums.begin();
  const auto add_sums_through = [&](AttributeId attribute_id) {
    for (; next_sum != sums.end() && next_sum->attribute_id <= attribute_id; ++next_sum)
      add_cell({.attribute_id = next_sum->attribute_id, .value = next_sum->value, .version = next_sum->version});
  };
  TIDEMARK_RETURN_IF_ERROR(scan_cells(source, row, list_unsummed_ranges(row.record, sums), [&](const Cell& cell) {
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

absl::StatusOr<bool> fold_counter_row(RecordEditor& editor, std::string_view key, ClockMicros horizon, bool is_resumed,
                                      RecordBudget& budget) {
  // A tombstone that this step has purged is still in the source.
  TIDEMARK_ASSIGN_OR_RETURN(const Version covering_version, read_covering_version(editor.get_source(), key));
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view stored_record, editor.get_record(key));
  std::string_view record = stored_record;
  std::optional<FoldPosition> end_position;
  std::string joined_record;
  if (is_split_record(record)) {
    // The first step also removes the fragments under a total that came from another replica.
    FragmentCollector collector(editor, key, horizon, budget);
    for (const CellRange& range : is_resumed ? list_unsummed_ranges(record) : std::vector<CellRange>(1))
      TIDEMARK_RETURN_IF_ERROR(collector.collect_range(range));
    end_position = collector.get_end_position();
    if (!end_position) TIDEMARK_RETURN_IF_ERROR(remove_folded_sums(editor, FragmentKeys(key), horizon));
    if (!merge_records(std::array<std::string_view, 2>{record, collector.encode_cells()}, joined_record))
      return make_malformed_record_error(key);
    record = joined_record;
  }
  const auto is_folded = [&](const Cell& cell) {
    return cell.version.clock_micros <= horizon && (!end_position || get_fold_position(cell) < *end_position);
  };
  std::string folded_record;
  if (!fold_increments(record, covering_version, is_folded, folded_record)) return make_malformed_record_error(key);
  if (folded_record != stored_record) editor.replace_record(key, std::move(folded_record));
  return !end_position;
}

}  // namespace tidemark::storage

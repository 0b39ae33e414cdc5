#include "storage/rows/cell_scan.h"

#include <algorithm>
#include <optional>

#include "base/status_macros.h"
#include "storage/rows/counter_rows.h"
#include "storage/rows/fragment_key.h"

namespace tidemark::storage {
namespace {

// After each such number of covered fragments, a scan checks whether it can skip the rest of their attribute.
constexpr size_t kSkipCheckFragmentCount = 16;
// Passing this many takes a few milliseconds.
constexpr size_t kReportedFragmentCount = 16384;

// Joins the cells of a record with those of its fragments.
class CellScanner {
 public:
  CellScanner(RecordSource& source, const StoredRow& row, CellVisitor visit_cell)
      : source_(source),
        key_(row.key),
        visit_cell_(visit_cell),
        reader_(row.record),
        row_version_(std::max(row.covering_version, reader_.get_delete_version())) {
    if (is_split_record(row.record)) fragment_keys_.emplace(row.key);
    read_inline_cell();
  }

  [[nodiscard]] bool is_running() const { return is_requested_ && status_.ok(); }
  [[nodiscard]] const absl::Status& get_status() const { return status_; }

  void scan_range(const CellRange& range) {
    while (has_inline_cell_ && is_cell_below(inline_cell_, range.start)) read_inline_cell();
    if (fragment_keys_) {
      KeyRange keys = fragment_keys_->get_range(FragmentKind::kCell, range);
      while (is_running() && !keys.start.empty()) {
        status_.Update(scan_fragments(keys));
        keys.start = std::exchange(resume_key_, {});
      }
    }
    while (is_running() && has_inline_cell_ && (range.end.empty() || is_cell_below(inline_cell_, range.end))) {
      visit_inline_cell();
    }
  }

 private:
  absl::Status scan_fragments(const KeyRange& keys) {
    if (keys.end != get_next_key(keys.start)) {
      return source_.scan_records(keys, ScanDirection::kAscending,
                                  [this](std::string_view key, std::string_view fragment) {
                                    visit_fragment(key, fragment);
                                    return is_running() && resume_key_.empty();
                                  });
    }
    TIDEMARK_ASSIGN_OR_RETURN(const std::string_view fragment, source_.get_record(keys.start));
    if (!fragment.empty()) visit_fragment(keys.start, std::string(fragment));
    return absl::OkStatus();
  }

  void visit_fragment(std::string_view key, std::string_view fragment) {
    const std::optional<Cell> cell = decode_cell_fragment(key, fragment);
    if (!cell) return status_.Update(make_malformed_record_error(key));
    while (is_running() && has_inline_cell_ && std::is_lt(compare_cell_keys(inline_cell_, *cell))) visit_inline_cell();
    if (!is_running()) return;
    if (has_inline_cell_ && std::is_eq(compare_cell_keys(inline_cell_, *cell))) {
      if (is_cell_before(inline_cell_, *cell)) return visit_inline_cell();
      read_inline_cell();
    }
    if (is_covered(*cell)) return handle_covered_fragment(*cell);
    is_requested_ = visit_cell_(*cell);
  }

  void handle_covered_fragment(Cell cell) {
    if (++covered_count_ == kReportedFragmentCount) source_.report_covered_fragments(key_);
    if (covered_count_ % kSkipCheckFragmentCount != 0 || !fragment_keys_) return;
    if (covered_count_ == kSkipCheckFragmentCount) {
      const absl::StatusOr<std::string_view> owner = source_.get_record(fragment_keys_->get_owner_key());
      status_.Update(owner.status());
      if (auto bounds = decode_owner_fragment(owner.value_or("")).version_bounds) version_bounds_ = *std::move(bounds);
    }
    const auto bound = version_bounds_.find(cell.attribute_id);
    if (bound == version_bounds_.end()) return;
    cell.version = bound->second;
    if (is_covered(cell))
      resume_key_ = fragment_keys_->get_range(FragmentKind::kCell, make_element_range(cell.attribute_id)).end;
  }

  void visit_inline_cell() {
    if (!is_covered(inline_cell_) && !has_tombstone_fragment(inline_cell_)) is_requested_ = visit_cell_(inline_cell_);
    read_inline_cell();
  }

  void read_inline_cell() {
    if (has_inline_cell_ && !inline_cell_.is_element) attribute_cell_ = inline_cell_;
    has_inline_cell_ = reader_.read_cell(inline_cell_);
    if (!reader_.is_ok()) status_.Update(make_malformed_record_error(key_));
  }

  [[nodiscard]] bool is_covered(const Cell& cell) const {
    return cell.version <= row_version_ || (cell.is_element && cell.attribute_id == attribute_cell_.attribute_id &&
                                            cell.version <= attribute_cell_.version);
  }

  // An element may arrive after its tombstone has moved to a fragment. Also true after an error.
  bool has_tombstone_fragment(const Cell& cell) {
    // No statement deletes a single increment.
    if (!fragment_keys_ || !cell.is_element || cell.is_tombstone || is_counter_key(key_)) return false;
    const std::string key = fragment_keys_->make_cell_key(FragmentKind::kTombstone, cell);
    const absl::StatusOr<std::string_view> fragment = source_.get_record(key);
    status_.Update(fragment.status());
    if (!fragment.ok() || fragment->empty()) return !fragment.ok();
    const std::optional<Cell> tombstone = decode_cell_fragment(key, *fragment);
    if (!tombstone) status_.Update(make_malformed_record_error(key));
    return !tombstone || is_cell_before(*tombstone, cell);
  }

  RecordSource& source_;
  std::string_view key_;
  CellVisitor visit_cell_;
  RecordReader reader_;
  Version row_version_;  // Covers every cell.
  std::optional<FragmentKeys> fragment_keys_;
  size_t covered_count_ = 0;                       // Of the visited fragments.
  std::map<AttributeId, Version> version_bounds_;  // Those of the FragmentOwner, once it has been read.
  std::string resume_key_;                         // If not empty, the scan of fragments continues there.

  Cell inline_cell_;  // The record's next cell.
  bool has_inline_cell_ = false;
  Cell attribute_cell_;  // The record's last cell before it that is not an element.
  bool is_requested_ = true;
  absl::Status status_;
};

}  // namespace

absl::Status scan_cells(RecordSource& source, const StoredRow& row, std::span<const CellRange> ranges,
                        CellVisitor visit_cell) {
  CellScanner scanner(source, row, visit_cell);
  for (size_t index = 0; index < ranges.size() && scanner.is_running(); ++index) scanner.scan_range(ranges[index]);
  return scanner.get_status();
}

std::vector<CellRange> subtract_cell_ranges(std::span<const CellRange> ranges, std::vector<CellRange> omitted_ranges) {
  normalize_cell_ranges(omitted_ranges);
  std::vector<CellRange> parts;
  for (CellRange rest : ranges) {
    const auto is_before_end = [&](const std::string& position) { return rest.end.empty() || position < rest.end; };
    for (auto omitted = std::ranges::upper_bound(omitted_ranges, rest.start, {}, &CellRange::end);
         omitted != omitted_ranges.end() && is_before_end(omitted->start); ++omitted) {
      if (rest.start < omitted->start) parts.push_back({rest.start, omitted->start});
      rest.start = omitted->end;
    }
    if (is_before_end(rest.start)) parts.push_back(std::move(rest));
  }
  return parts;
}

}  // namespace tidemark::storage

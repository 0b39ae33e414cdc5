#include "storage/rows/fragment_removal.h"

#include <algorithm>
#include <map>

#include "base/status_macros.h"
#include "storage/rows/covering_tombstones.h"

namespace tidemark::storage {
namespace {

// Each range deletion slows all reads until it is compacted.
constexpr size_t kMinRangeFragmentCount = 1024;

// `attribute_cells` are the cells of the record that are not elements.
bool is_fragment_covered(const Cell& cell, const Version& row_version,
                         const std::map<AttributeId, Cell>& attribute_cells) {
  if (cell.version <= row_version) return true;
  const auto attribute = attribute_cells.find(cell.attribute_id);
  if (attribute == attribute_cells.end()) return false;
  return cell.is_element ? cell.version <= attribute->second.version : !is_cell_before(cell, attribute->second);
}

}  // namespace

absl::Status sweep_covered_fragments(RecordEditor& editor, const FragmentKeys& keys, std::string_view record,
                                     FragmentSweep& sweep, RecordBudget& budget) {
  RecordReader reader(record);
  const bool sweeps_whole_row = reader.get_delete_version() > sweep.min_version;
  std::vector<KeyRange> ranges;
  if (sweeps_whole_row) ranges.push_back(keys.get_range(FragmentKind::kCell));
  std::map<AttributeId, Cell> attribute_cells;
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.is_element || cell.attribute_id == kRowMarkerId || cell.version <= sweep.min_version) continue;
    attribute_cells.emplace(cell.attribute_id, cell);
    if (sweeps_whole_row) continue;
    ranges.push_back(keys.get_range(FragmentKind::kCell, {.start = make_value_range(cell.attribute_id).start,
                                                          .end = make_element_range(cell.attribute_id).end}));
  }
  bool is_well_formed = reader.is_ok();
  const auto visit_fragment = [&](std::string_view key, std::string_view fragment) {
    if (budget.is_exhausted()) {
      sweep.cursor = key;
      return false;
    }
    budget.charge_record(fragment);
    const std::optional<Cell> cell = decode_cell_fragment(key, fragment);
    is_well_formed &= cell.has_value();
    if (cell && is_fragment_covered(*cell, reader.get_delete_version(), attribute_cells)) editor.remove_record(key);
    return is_well_formed;
  };
  const std::string cursor = std::exchange(sweep.cursor, {});
  for (KeyRange& range : ranges) {
    range.start = std::max(range.start, cursor);
    TIDEMARK_RETURN_IF_ERROR(editor.get_source().scan_records(range, ScanDirection::kAscending, visit_fragment));
    if (!sweep.cursor.empty()) break;
  }
  return is_well_formed ? absl::OkStatus() : make_malformed_record_error(keys.get_owner_key());
}

absl::StatusOr<CoveredFragments> find_covered_fragments(RecordSource& source, std::string_view key,
                                                        const std::string& cursor, RecordBudget budget) {
  TIDEMARK_ASSIGN_OR_RETURN(const Version covering_version, read_covering_version(source, key));
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record, source.get_record(key));
  CoveredFragments covered;
  if (!is_split_record(record)) return covered;
  RecordReader reader(record);
  const Version row_version = std::max(covering_version, reader.get_delete_version());
  std::map<AttributeId, Cell> attribute_cells;
  for (Cell cell; reader.read_cell(cell);) {
    if (!cell.is_element) attribute_cells.emplace(cell.attribute_id, cell);
  }
  size_t run_count = 0;  // The last so many of covered.keys are adjacent fragments.
  const auto finish_run = [&] {
    if (const size_t count = std::exchange(run_count, 0); count >= kMinRangeFragmentCount) {
      covered.ranges.push_back({covered.keys[covered.keys.size() - count], get_next_key(covered.keys.back())});
      covered.keys.resize(covered.keys.size() - count);
    }
  };
  absl::Status status = reader.is_ok() ? absl::OkStatus() : make_malformed_record_error(key);
  KeyRange range = FragmentKeys(key).get_range(FragmentKind::kCell);
  range.start = std::max(range.start, cursor);
  TIDEMARK_RETURN_IF_ERROR(source.scan_records(
      range, ScanDirection::kAscending, [&](std::string_view fragment_key, std::string_view fragment) {
        if (const std::optional<Cell> cell = decode_cell_fragment(fragment_key, fragment); !cell) {
          status = make_malformed_record_error(key);
        } else if (is_fragment_covered(*cell, row_version, attribute_cells)) {
          covered.keys.emplace_back(fragment_key);
          ++run_count;
        } else {
          finish_run();
        }
        budget.charge_record(fragment_key.size() > fragment.size() ? fragment_key : fragment);
        if (budget.is_exhausted()) covered.cursor = get_next_key(fragment_key);
        return status.ok() && covered.cursor.empty();
      }));
  TIDEMARK_RETURN_IF_ERROR(status);
  finish_run();
  return covered;
}

absl::Status remove_hidden_fragment(RecordEditor& editor, const FragmentKeys& keys, const Cell& cell) {
  const std::string key = keys.make_cell_key(FragmentKind::kCell, cell);
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view fragment, editor.get_record(key));
  if (fragment.empty()) return absl::OkStatus();
  const std::optional<Cell> stored_cell = decode_cell_fragment(key, fragment);
  if (!stored_cell) return make_malformed_record_error(key);
  if (!is_cell_before(*stored_cell, cell)) editor.remove_record(key);
  return absl::OkStatus();
}

absl::Status remove_hidden_cell(RecordEditor& editor, std::string_view record_key, const Cell& cell) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record, editor.get_record(record_key));
  const auto is_visible = [&](const Cell& candidate) {
    return std::is_neq(compare_cell_keys(candidate, cell)) || is_cell_before(candidate, cell);
  };
  RecordReader reader(record);
  for (Cell candidate; reader.read_cell(candidate);) {
    if (is_visible(candidate)) continue;
    std::string remainder;
    if (!filter_cells(record, is_visible, remainder)) return make_malformed_record_error(record_key);
    editor.replace_record(record_key, std::move(remainder));
    return absl::OkStatus();
  }
  return reader.is_ok() ? absl::OkStatus() : make_malformed_record_error(record_key);
}

absl::StatusOr<std::string> find_split_record(RecordSource& source, std::string_view fragment_prefix,
                                              const KeyRange& range) {
  const std::string token_start(fragment_prefix.substr(0, kTokenPrefixBytes));
  std::string record_key;
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records({.start = std::max(range.start, token_start),
                           .end = std::min(range.end, token_start + std::string(kFragmentTag))},
                          ScanDirection::kAscending, [&](std::string_view key, std::string_view record) {
                            if (is_split_record(record) && FragmentKeys(key).get_prefix() == fragment_prefix)
                              record_key = key;
                            return record_key.empty();
                          }));
  return record_key;
}

absl::StatusOr<bool> has_records(const RecordEditor& editor, const KeyRange& range) {
  bool has_record = false;
  TIDEMARK_RETURN_IF_ERROR(editor.get_source().scan_records(
      range, ScanDirection::kAscending, [&](std::string_view key, std::string_view record) {
        has_record = !editor.get_current_record(key, record).empty();
        return !has_record;
      }));
  return has_record;
}

absl::StatusOr<bool> has_fragments(const RecordEditor& editor, const FragmentKeys& keys) {
  return has_records(editor, {keys.get_range(FragmentKind::kCell).start, get_prefix_end(keys.get_prefix())});
}

}  // namespace tidemark::storage

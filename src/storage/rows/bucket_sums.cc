#include "storage/rows/bucket_sums.h"

#include <algorithm>

#include "base/status_macros.h"
#include "storage/rows/fragment_removal.h"

namespace tidemark::storage {
namespace {

// At 10,000 increments per second, a minute has about as many buckets as a bucket has increments.
constexpr ClockMicros kBucketMicros = 1 << 16;

ClockMicros get_bucket_start(const Version& version) { return version.clock_micros / kBucketMicros * kBucketMicros; }

// `sum` is the cell of a bucket's sum.
CellRange get_bucket_range(const Cell& sum) {
  return make_element_range(sum.attribute_id, sum.element_key,
                            make_first_increment_key(get_bucket_start(sum.version) + kBucketMicros));
}

absl::Status remove_covered_sum(RecordEditor& editor, const FragmentKeys& keys, std::string_view key, const Cell& sum,
                                ClockMicros covered_micros) {
  bool is_needed = false;
  if (get_bucket_start(sum.version) + kBucketMicros > covered_micros) {
    const CellRange uncovered{make_element_range(sum.attribute_id, make_first_increment_key(covered_micros)).start,
                              get_bucket_range(sum).end};
    TIDEMARK_ASSIGN_OR_RETURN(is_needed, has_records(editor, keys.get_range(FragmentKind::kCell, uncovered)));
  }
  if (!is_needed) {
    editor.remove_record(key);
  } else if (!sum.is_tombstone) {
    // A new sum would lack the bucket's remaining fragments.
    editor.replace_record(key, encode_cell_fragment({.is_tombstone = true, .version = sum.version}));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status add_to_bucket_sum(RecordEditor& editor, const FragmentKeys& keys, const Cell& increment,
                               std::string_view earlier_attempt) {
  const std::string bucket_key = make_first_increment_key(get_bucket_start(increment.version));
  const std::string key =
      keys.make_cell_key(FragmentKind::kBucketSum,
                         {.attribute_id = increment.attribute_id, .is_element = true, .element_key = bucket_key});
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view stored_sum, editor.get_record(key));
  CounterSum sum;
  bool is_well_formed = sum.add_cell(increment);
  Cell cell;
  if (RecordReader(stored_sum).read_cell(cell)) {
    if (cell.is_tombstone) return absl::OkStatus();
    is_well_formed &= sum.add_cell(cell);
  }
  if (RecordReader(earlier_attempt).read_cell(cell)) is_well_formed &= sum.subtract_cell(cell);
  if (!is_well_formed) return make_malformed_record_error(key);
  editor.replace_record(key, encode_cell_fragment({.value = sum.encode_value(), .version = sum.get_version()}));
  return absl::OkStatus();
}

absl::StatusOr<std::string> remove_covered_sums(RecordEditor& editor, const FragmentKeys& keys,
                                                const CoveringVersions& covering_versions, const std::string& cursor,
                                                RecordBudget& budget) {
  absl::Status status;
  std::string next_cursor;
  std::string seek_key;
  const auto visit_sum = [&](std::string_view key, std::string_view fragment) {
    const std::optional<Cell> sum = decode_cell_fragment(key, fragment);
    if (!sum) {
      status = make_malformed_record_error(key);
    } else if (budget.is_exhausted()) {
      next_cursor = key;
    } else if (const ClockMicros covered_micros = covering_versions.get_version(sum->attribute_id).clock_micros;
               get_bucket_start(sum->version) <= covered_micros) {
      status = remove_covered_sum(editor, keys, key, *sum, covered_micros);
    } else {
      seek_key = keys.get_range(FragmentKind::kBucketSum, make_element_range(sum->attribute_id)).end;
    }
    budget.charge_record(fragment);
    return status.ok() && next_cursor.empty() && seek_key.empty();
  };
  KeyRange range = keys.get_range(FragmentKind::kBucketSum);
  for (range.start = std::max(range.start, cursor); !range.start.empty(); range.start = std::exchange(seek_key, {}))
    TIDEMARK_RETURN_IF_ERROR(editor.get_source().scan_records(range, ScanDirection::kAscending, visit_sum));
  TIDEMARK_RETURN_IF_ERROR(status);
  return next_cursor;
}

absl::StatusOr<size_t> read_bucket_sums(RecordSource& source, const FragmentKeys& keys,
                                        const CoveringVersions& covering_versions, const CellRange& range,
                                        std::vector<FragmentSum>& sums) {
  size_t scanned_bytes = 0;
  bool is_well_formed = true;
  bool is_in_run = false;
  const auto visit_sum = [&](std::string_view key, std::string_view fragment) {
    const std::optional<Cell> sum = decode_cell_fragment(key, fragment);
    if (!sum) return is_well_formed = false;
    scanned_bytes += fragment.size();
    if (sum->is_tombstone ||
        get_bucket_start(sum->version) <= covering_versions.get_version(sum->attribute_id).clock_micros) {
      is_in_run = false;
      return true;
    }
    CellRange increments = get_bucket_range(*sum);
    if (!std::exchange(is_in_run, true) || sums.back().attribute_id != sum->attribute_id)
      sums.push_back({.attribute_id = sum->attribute_id, .increments = {.start = std::move(increments.start)}});
    sums.back().increments.end = std::move(increments.end);
    return is_well_formed = sums.back().sum.add_cell(*sum);
  };
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(keys.get_range(FragmentKind::kBucketSum, range), ScanDirection::kAscending, visit_sum));
  if (!is_well_formed) return make_malformed_record_error(keys.get_owner_key());
  return scanned_bytes;
}

}  // namespace tidemark::storage

#include "storage/rows/running_sums.h"

#include <algorithm>

#include "base/status_macros.h"

namespace tidemark::storage {
namespace {

// Scanning this much takes about as long as removing one record.
constexpr size_t kScannedBytesPerRecord = 256;

std::string make_sum_key(const FragmentKeys& keys, AttributeId attribute_id) {
  return keys.make_cell_key(FragmentKind::kRunningSum, {.attribute_id = attribute_id});
}

// The base version is stored as the row tombstone.
std::string encode_sum(const RunningSum& running) {
  std::string record;
  RecordWriter writer(record, kCompactStoreFormat, running.base_version, 0);
  if (running.sum.get_version() > running.base_version)
    writer.append_cell({.value = running.sum.encode_value(), .version = running.sum.get_version()});
  writer.finish_record();
  return record;
}

absl::StatusOr<RunningSum> decode_sum(std::string_view key, std::string_view record) {
  RecordReader reader(record);
  RunningSum running{.base_version = reader.get_delete_version()};
  Cell cell;
  if ((reader.read_cell(cell) && !running.sum.add_cell(cell)) || !reader.is_ok())
    return make_malformed_record_error(key);
  return running;
}

// Adds about the stored size of what it reads to `scanned_bytes`.
absl::StatusOr<RunningSum> compute_sum(RecordSource& source, const FragmentKeys& keys, std::string_view row_key,
                                       AttributeId attribute_id, const Version& base_version, size_t& scanned_bytes) {
  const std::string split_mark = encode_split_mark();
  const StoredRow fragments{row_key, split_mark, base_version};
  const CellRange range = make_element_range(attribute_id, make_first_increment_key(base_version.clock_micros));
  std::vector<FragmentSum> runs;
  TIDEMARK_ASSIGN_OR_RETURN(const size_t bucket_bytes,
                            read_bucket_sums(source, keys, CoveringVersions(fragments), range, runs));
  scanned_bytes += bucket_bytes;
  RunningSum running{.base_version = base_version};
  std::vector<CellRange> summed_ranges;
  for (FragmentSum& run : runs) {
    running.sum.add_sum(run.sum);
    summed_ranges.push_back(std::move(run.increments));
  }
  bool is_well_formed = true;
  TIDEMARK_RETURN_IF_ERROR(
      scan_cells(source, fragments, subtract_cell_ranges({&range, 1}, std::move(summed_ranges)), [&](const Cell& cell) {
        scanned_bytes += kVersionBytes + cell.value.size();
        return is_well_formed = running.sum.add_cell(cell);
      }));
  if (!is_well_formed) return make_malformed_record_error(row_key);
  return running;
}

}  // namespace

absl::Status scan_running_sums(RecordSource& source, const FragmentKeys& keys, const CellRange& range,
                               absl::FunctionRef<bool(AttributeId, const RunningSum&)> visit_sum) {
  absl::Status status;
  const auto visit_record = [&](std::string_view key, std::string_view record) {
    const absl::StatusOr<RunningSum> running = decode_sum(key, record);
    status = running.status();
    Cell counter;
    if (!read_cell_position(parse_fragment_key(key).value_or(FragmentKey{}).position, counter))
      status = make_malformed_record_error(key);
    return status.ok() && visit_sum(counter.attribute_id, *running);
  };
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(keys.get_range(FragmentKind::kRunningSum, range), ScanDirection::kAscending, visit_record));
  return status;
}

absl::Status RunningSumWriter::add_increment(const Cell& increment, std::string_view earlier_attempt) {
  if (attribute_id_ != increment.attribute_id) TIDEMARK_RETURN_IF_ERROR(load_sum(increment.attribute_id));
  if (!running_sum_ || increment.version <= running_sum_->base_version) return absl::OkStatus();
  bool is_well_formed = running_sum_->sum.add_cell(increment);
  if (Cell cell; RecordReader(earlier_attempt).read_cell(cell) && cell.version > running_sum_->base_version)
    is_well_formed &= running_sum_->sum.subtract_cell(cell);
  return is_well_formed ? absl::OkStatus() : make_malformed_record_error(row_key_);
}

void RunningSumWriter::store_sum() {
  if (attribute_id_ && running_sum_)
    editor_.replace_record(make_sum_key(keys_, *attribute_id_), encode_sum(*running_sum_));
}

// The source shows all changes of the counter, because the split has not yet moved any of its increments.
absl::Status RunningSumWriter::load_sum(AttributeId attribute_id) {
  store_sum();
  attribute_id_ = attribute_id;
  running_sum_.reset();
  const std::string key = make_sum_key(keys_, attribute_id);
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record, editor_.get_source().get_record(key));
  if (record.empty() && !creates_sums_) return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(RunningSum running, decode_sum(key, record));
  if (const Version version = covering_versions_.get_version(attribute_id);
      record.empty() || running.base_version != version) {
    size_t scanned_bytes = 0;
    TIDEMARK_ASSIGN_OR_RETURN(running,
                              compute_sum(editor_.get_source(), keys_, row_key_, attribute_id, version, scanned_bytes));
  }
  running_sum_ = std::move(running);
  return absl::OkStatus();
}

absl::Status subtract_folded_fragments(RecordEditor& editor, const FragmentKeys& keys, AttributeId attribute_id,
                                       const Version& old_version, const Version& new_version,
                                       std::span<const Cell> fragments) {
  const std::string key = make_sum_key(keys, attribute_id);
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record, editor.get_record(key));
  TIDEMARK_ASSIGN_OR_RETURN(RunningSum running, decode_sum(key, record));
  if (record.empty() || running.base_version != old_version) return absl::OkStatus();
  for (const Cell& fragment : fragments) {
    if (fragment.version > old_version && !running.sum.subtract_cell(fragment)) return make_malformed_record_error(key);
  }
  running.base_version = new_version;
  editor.replace_record(key, encode_sum(running));
  return absl::OkStatus();
}

// Valid sums are computed again too, so that one which has outlived an accepted loss of its fragments does not remain.
absl::StatusOr<std::string> recompute_running_sums(RecordEditor& editor, const StoredRow& row, ClockMicros horizon,
                                                   const std::string& cursor, RecordBudget& budget) {
  const FragmentKeys keys(row.key);
  const CoveringVersions covering_versions(row);
  const std::string first_key = keys.get_range(FragmentKind::kRunningSum).start;
  const CellRange range{.start = cursor.starts_with(first_key) ? cursor.substr(first_key.size()) : ""};
  absl::Status status;
  std::string next_cursor;
  const auto visit_sum = [&](AttributeId attribute_id, const RunningSum& /*stored*/) {
    const std::string key = make_sum_key(keys, attribute_id);
    if (budget.is_exhausted()) {
      next_cursor = key;
      return false;
    }
    const Version version = covering_versions.get_version(attribute_id);
    size_t scanned_bytes = 0;
    const absl::StatusOr<RunningSum> running =
        compute_sum(editor.get_source(), keys, row.key, attribute_id, version, scanned_bytes);
    status = running.status();
    if (!status.ok()) return false;
    budget.charge_records(1 + scanned_bytes / kScannedBytesPerRecord);
    // An empty sum still spares reads the fragments under a tombstone above `horizon`.
    const bool is_needed = !running->sum.is_empty() || version.clock_micros > horizon;
    editor.replace_record(key, is_needed ? encode_sum(*running) : std::string());
    return true;
  };
  TIDEMARK_RETURN_IF_ERROR(scan_running_sums(editor.get_source(), keys, range, visit_sum));
  TIDEMARK_RETURN_IF_ERROR(status);
  return next_cursor;
}

}  // namespace tidemark::storage

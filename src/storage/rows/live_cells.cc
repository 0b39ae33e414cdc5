#include "storage/rows/live_cells.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status_macros.h"
#include "model/record_filter.h"
#include "storage/rows/counter_rows.h"

namespace tidemark::storage {
namespace {

// Returning a record of up to this size whole is cheaper than selecting its cells.
constexpr size_t kMaxUnselectedBytes = 1024;

constexpr size_t kMinCellBytes = 2;
constexpr size_t kMaxCostPerByte = kCellOverheadBytes / kMinCellBytes;

size_t compute_cost(std::string_view record) {
  size_t cost_bytes = 0;
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) cost_bytes += get_cell_cost(cell);
  return cost_bytes;
}

// Like scan_cells, but applies ReadRequest::list_ranges. The scan of a list ends after its last selected element.
absl::Status scan_list_slices(RecordSource& source, const StoredRow& row, std::span<const CellRange> ranges,
                              const ReadRequest& request, CellVisitor visit_cell) {
  std::span list_ranges(request.list_ranges);
  while (!ranges.empty()) {
    const auto list = std::ranges::find_if(
        ranges, [&](const CellRange& range) { return !list_ranges.empty() && list_ranges.front().start < range.end; });
    TIDEMARK_RETURN_IF_ERROR(scan_cells(source, row, {ranges.begin(), list}, visit_cell));
    if (list == ranges.end()) break;
    const auto slices_end = std::ranges::lower_bound(list_ranges, list->end, {}, &CellRange::start);
    auto slice = list_ranges.begin();
    uint32_t index = 0;
    TIDEMARK_RETURN_IF_ERROR(scan_cells(source, row, {list, 1}, [&](Cell cell) {
      if (!is_live_cell(cell, Version{}, request.now_micros)) return true;
      const std::string key = encode_list_index(index++);
      cell.element_key = key;
      while (slice != slices_end && !is_cell_below(cell, slice->end)) ++slice;
      return slice != slices_end && (is_cell_below(cell, slice->start) || visit_cell(cell));
    }));
    ranges = {list + 1, ranges.end()};
    list_ranges = {slices_end, list_ranges.end()};
  }
  return absl::OkStatus();
}

// Appends the cell of ReadRequest::reads_newest_prefix, unless `row` has no live cell. Returns
// LiveCells::scanned_bytes, or OutOfRange if `row` has more than `max_cell_count` live cells.
absl::StatusOr<size_t> append_newest_prefix(RecordSource& source, const StoredRow& row, ClockMicros now_micros,
                                            size_t max_cell_count, RecordWriter& writer) {
  const CellRange all_cells;
  Version version;
  std::string prefix;
  size_t cell_count = 0;
  size_t scanned_bytes = 0;
  TIDEMARK_RETURN_IF_ERROR(scan_cells(source, row, {&all_cells, 1}, [&](const Cell& cell) {
    if (!is_live_cell(cell, Version{}, now_micros)) return true;
    if (cell.attribute_id != kRowMarkerId && ++cell_count > max_cell_count) return false;
    scanned_bytes += kMinCellBytes + cell.element_key.size() + cell.value.size();
    if (cell.version < version) return true;
    version = cell.version;
    prefix.clear();
    append_sized(prefix, ByteReader(cell.value).read_sized());
    return true;
  }));
  if (cell_count > max_cell_count)
    return absl::OutOfRangeError(fmt::format("a row has more than {} live cells", max_cell_count));
  if (!prefix.empty()) writer.append_cell({.value = prefix, .version = version});
  return scanned_bytes;
}

// Appends cells to a record, and applies ReadRequest::packed_collections.
class PackingWriter {
 public:
  PackingWriter(RecordWriter& writer, std::span<const PackedCollection> collections)
      : writer_(writer), collections_(collections) {}

  // Adds the cost of `cell` to `cost_bytes`. Returns false, without appending it, if the sum exceeds `max_cost_bytes`.
  bool append_cell(Cell cell, size_t& cost_bytes, size_t max_cost_bytes) {
    while (!collections_.empty() && collections_.front().attribute_id < cell.attribute_id) finish_collection();
    const bool is_packed =
        cell.is_element && !collections_.empty() && collections_.front().attribute_id == cell.attribute_id;
    if (is_packed && collections_.front().omits_keys) cell.element_key = {};
    cost_bytes +=
        is_packed ? kPackedElementOverheadBytes + cell.element_key.size() + cell.value.size() : get_cell_cost(cell);
    if (++cell_count_ > kMaxCellCount) cost_bytes = max_cost_bytes + 1;
    if (cost_bytes > max_cost_bytes) return false;
    if (is_packed) {
      append_sized(elements_, cell.element_key);
      append_sized(elements_, cell.value);
      version_ = cell.version;
    } else {
      writer_.append_cell(cell);
    }
    return true;
  }

  // Must follow the last cell.
  void finish_collection() {
    if (collections_.empty()) return;
    if (!elements_.empty()) {
      writer_.append_cell({.attribute_id = collections_.front().attribute_id,
                           .is_element = true,
                           .value = elements_,
                           .version = version_});
    }
    elements_.clear();
    collections_ = collections_.subspan(1);
  }

 private:
  static constexpr size_t kPackedElementOverheadBytes = 4;
  // Bounds the duration of a read: more cells exceed every cost limit, as they do without packing.
  static constexpr size_t kMaxCellCount = kMaxRowCostBytes / kCellOverheadBytes;

  RecordWriter& writer_;
  std::span<const PackedCollection> collections_;  // Those that are not finished.
  std::string elements_;                           // Of the first of them.
  Version version_;
  size_t cell_count_ = 0;
};

absl::StatusOr<LiveCells> copy_live_cells(RecordSource& source, StoredRow row, const ReadRequest& request,
                                          size_t max_cost_bytes, std::string& buffer, bool is_static) {
  std::string split_record;
  if (is_split_record(row.record)) row.record = split_record = row.record;
  const CellRange all_cells;
  LiveCells cells;
  buffer.clear();
  RecordWriter writer(buffer, get_record_format(row.record), Version{},
                      std::min(row.record.size(), request.cell_ranges ? kMaxUnselectedBytes : max_cost_bytes));
  if (request.reads_newest_prefix && !is_static) {
    TIDEMARK_ASSIGN_OR_RETURN(cells.scanned_bytes, append_newest_prefix(source, row, request.now_micros,
                                                                        max_cost_bytes / kCellOverheadBytes, writer));
  }
  PackingWriter packing_writer(writer, request.packed_collections);
  const auto copy_cell = [&](const Cell& cell) {
    if (!is_live_cell(cell, Version{}, request.now_micros)) return true;
    cells.is_live = true;
    if (cell.attribute_id == kRowMarkerId && !request.keeps_row_markers) return true;
    if (cell.attribute_id == 0 && request.reads_newest_prefix) return true;
    return packing_writer.append_cell(cell, cells.cost_bytes, max_cost_bytes);
  };
  const std::span ranges = request.cell_ranges ? std::span(*request.cell_ranges) : std::span(&all_cells, 1);
  TIDEMARK_RETURN_IF_ERROR(request.list_ranges.empty() ? scan_cells(source, row, ranges, copy_cell)
                                                       : scan_list_slices(source, row, ranges, request, copy_cell));
  if (cells.cost_bytes <= max_cost_bytes) packing_writer.finish_collection();
  writer.finish_record();
  cells.record = buffer;
  if (!request.cell_ranges || cells.is_live) return cells;
  // The marker is the last cell, and spares the search through the others.
  for (const CellRange& range : {make_value_range(kRowMarkerId), all_cells}) {
    TIDEMARK_RETURN_IF_ERROR(scan_cells(source, row, {&range, 1}, [&](const Cell& cell) {
      cells.is_live = is_live_cell(cell, Version{}, request.now_micros);
      return !cells.is_live;
    }));
    if (cells.is_live) break;
  }
  return cells;
}

bool has_live_cell(std::string_view totals) {
  RecordReader reader(totals);
  for (Cell cell; reader.read_cell(cell);) {
    if (!cell.is_tombstone) return true;
  }
  return false;
}

absl::StatusOr<LiveCells> copy_totals(RecordSource& source, StoredRow row, const ReadRequest& request,
                                      size_t max_cost_bytes, std::string& buffer, bool is_static) {
  std::string totals;
  std::string split_record;
  size_t scanned_bytes = 0;
  if (is_split_record(row.record) && request.cell_ranges && !request.reads_newest_prefix) {
    row.record = split_record = row.record;
    TIDEMARK_ASSIGN_OR_RETURN(scanned_bytes, sum_counters(source, row, *request.cell_ranges, totals));
  }
  // Without a live selected counter, the others decide whether the row exists.
  if (!has_live_cell(totals)) {
    TIDEMARK_ASSIGN_OR_RETURN(scanned_bytes, sum_counter_row(source, row, totals));
  }
  TIDEMARK_ASSIGN_OR_RETURN(LiveCells cells,
                            copy_live_cells(source, {row.key, totals}, request, max_cost_bytes, buffer, is_static));
  cells.scanned_bytes = scanned_bytes;
  return cells;
}

}  // namespace

absl::StatusOr<LiveCells> read_live_cells(RecordSource& source, const StoredRow& row, const ReadRequest& request,
                                          size_t max_cost_bytes, std::string& buffer, bool is_static) {
  LiveCells cells;
  const bool has_counters = is_counter_store(request.store_name);
  const bool selects_stored_cells = !request.cell_ranges && request.packed_collections.empty();
  if (!has_counters && !request.keeps_row_markers &&
      (selects_stored_cells || row.record.size() <= kMaxUnselectedBytes)) {
    cells.record = find_live_prefix(row.record, row.covering_version, request.now_micros);
    cells.is_live = !cells.record.empty();
  }
  if (!cells.is_live) {
    const auto copy_cells = has_counters ? copy_totals : copy_live_cells;
    TIDEMARK_ASSIGN_OR_RETURN(cells, copy_cells(source, row, request, max_cost_bytes, buffer, is_static));
  } else if (request.cell_ranges && request.cell_ranges->empty() && !request.reads_newest_prefix) {
    cells.record = {};
  } else if (cells.record.size() * kMaxCostPerByte > max_cost_bytes) {
    cells.cost_bytes = compute_cost(cells.record);
  }
  if (cells.cost_bytes <= max_cost_bytes) return cells;
  return absl::OutOfRangeError(fmt::format("the selected cells of a row exceed {} bytes", max_cost_bytes));
}

}  // namespace tidemark::storage

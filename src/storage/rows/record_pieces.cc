#include "storage/rows/record_pieces.h"

#include <optional>
#include <vector>

#include "base/status_macros.h"
#include "storage/rows/counter_rows.h"
#include "storage/rows/fragment_key.h"

namespace tidemark::storage {
namespace {

constexpr size_t kPieceBytes = size_t{512} << 10;

// A cursor with a position ends with a zero byte, the size of the position and this tag.
constexpr std::string_view kCursorTag =
    "\xff\xfe"
    "cursor";
constexpr size_t kCursorTrailerBytes = 1 + sizeof(uint32_t) + kCursorTag.size();

// Returns the part of `positions` that has `kind`, without that byte.
std::optional<CellRange> select_kind(const CellRange& positions, FragmentKind kind) {
  const std::string prefix(1, static_cast<char>(kind));
  if (positions.start >= get_prefix_end(prefix) || (!positions.end.empty() && positions.end <= prefix)) {
    return std::nullopt;
  }
  return CellRange{.start = positions.start.starts_with(prefix) ? positions.start.substr(1) : "",
                   .end = positions.end.starts_with(prefix) ? positions.end.substr(1) : ""};
}

class PieceScanner {
 public:
  PieceScanner(RecordSource& source, const StoredRow& row, size_t max_bytes,
               absl::FunctionRef<bool(std::string_view)> visit_piece)
      : source_(source), row_(row), header_(row.record), max_bytes_(max_bytes), visit_piece_(visit_piece) {}

  absl::StatusOr<std::string> scan_positions(const CellRange& positions) {
    if (const std::optional<CellRange> range = select_kind(positions, FragmentKind::kCell)) {
      begin_piece();  // For the row tombstone, also if no cell follows.
      std::span<const CellRange> ranges(&*range, 1);
      std::vector<CellRange> unfolded_ranges;
      if (is_counter_key(row_.key)) {
        repeat_total(range->start);
        ranges = unfolded_ranges = list_unfolded_ranges(row_.record, *range);
      }
      TIDEMARK_RETURN_IF_ERROR(scan_cells(source_, row_, ranges, [this](const Cell& cell) {
        if (is_full()) append_cell_position(next_position_ = static_cast<char>(FragmentKind::kCell), cell);
        return next_position_.empty() && append_cell(cell);
      }));
      finish_piece();
    }
    const std::optional<CellRange> range = select_kind(positions, FragmentKind::kTombstone);
    if (range && next_position_.empty() && is_split_record(row_.record)) {
      TIDEMARK_RETURN_IF_ERROR(scan_tombstones(FragmentKeys(row_.key).get_range(FragmentKind::kTombstone, *range)));
      finish_piece();
    }
    if (!is_well_formed_) return make_malformed_record_error(row_.key);
    return next_position_;
  }

 private:
  [[nodiscard]] bool is_full() const { return scanned_bytes_ > 0 && scanned_bytes_ >= max_bytes_; }

  // Since the previous scan, the counter at `position` may have folded increments that no piece has held.
  void repeat_total(std::string_view position) {
    Cell next_cell;
    if (!read_cell_position(position, next_cell) || !next_cell.is_element) return;
    RecordReader reader(row_.record);
    for (Cell cell; reader.read_cell(cell);) {
      if (cell.attribute_id == next_cell.attribute_id && !cell.is_element) return begin_piece().append_cell(cell);
    }
  }

  // The scan continues right after the last visited position, because a split may meanwhile divide the next range
  // tombstone, whose first part then has a lower position.
  absl::Status scan_tombstones(const KeyRange& keys) {
    std::string last_position;
    return source_.scan_records(keys, ScanDirection::kAscending, [&](std::string_view key, std::string_view fragment) {
      if (is_full() && !last_position.empty()) {
        next_position_ = static_cast<char>(FragmentKind::kTombstone) + get_next_key(last_position);
        return false;
      }
      const std::string_view position = parse_fragment_key(key).value_or(FragmentKey{}).position;
      last_position = position;
      Cell cell;
      is_well_formed_ &= RecordReader(fragment).read_cell(cell) &&
                         (cell.attribute_id == kRangeTombstoneId || read_cell_position(position, cell));
      if (!is_well_formed_ || cell.version <= header_.get_delete_version()) return is_well_formed_;
      return cell.attribute_id == kRangeTombstoneId ? append_range(fragment) : append_cell(cell);
    });
  }

  RecordWriter& begin_piece() {
    if (!writer_) writer_.emplace(piece_, header_.get_format(), header_.get_delete_version(), 0);
    return *writer_;
  }

  bool append_cell(const Cell& cell) {
    begin_piece().append_cell(cell);
    return count_bytes(kVersionBytes + cell.element_key.size() + cell.value.size());
  }

  // Fragments are ordered by the end of their range, and the cells of a record by its start.
  bool append_range(std::string_view fragment) {
    range_fragments_.emplace_back(fragment);
    return count_bytes(fragment.size());
  }

  bool count_bytes(size_t size_bytes) {
    scanned_bytes_ += size_bytes;
    if (scanned_bytes_ - finished_bytes_ >= kPieceBytes) finish_piece();
    return is_well_formed_;
  }

  void finish_piece() {
    if (writer_) writer_->finish_record();
    if (!range_fragments_.empty()) {
      is_well_formed_ &=
          merge_records(std::vector<std::string_view>(range_fragments_.begin(), range_fragments_.end()), piece_);
    }
    is_well_formed_ = is_well_formed_ && (piece_.empty() || visit_piece_(piece_));
    writer_.reset();
    piece_.clear();
    range_fragments_.clear();
    finished_bytes_ = scanned_bytes_;
  }

  RecordSource& source_;
  const StoredRow& row_;
  const RecordReader header_;
  const size_t max_bytes_;
  absl::FunctionRef<bool(std::string_view)> visit_piece_;

  std::string piece_;
  std::optional<RecordWriter> writer_;
  std::vector<std::string> range_fragments_;
  size_t scanned_bytes_ = 0;
  size_t finished_bytes_ = 0;  // In the pieces that were visited.
  std::string next_position_;
  bool is_well_formed_ = true;
};

}  // namespace

std::string encode_record_cursor(const RecordCursor& cursor) {
  std::string bytes(cursor.key);
  if (cursor.position.empty() && !cursor.key.ends_with(kCursorTag)) return bytes;
  bytes.append(cursor.position).push_back('\0');
  append_fixed(bytes, static_cast<uint32_t>(cursor.position.size()));
  return bytes.append(kCursorTag);
}

RecordCursor decode_record_cursor(std::string_view bytes) {
  if (bytes.size() < kCursorTrailerBytes || !bytes.ends_with(kCursorTag)) return {.key = bytes};
  const size_t body_bytes = bytes.size() - kCursorTrailerBytes;
  const size_t position_bytes = ByteReader(bytes.substr(body_bytes + 1)).read_fixed<uint32_t>();
  if (position_bytes > body_bytes) return {.key = bytes};
  return {.key = bytes.substr(0, body_bytes - position_bytes),
          .position = bytes.substr(body_bytes - position_bytes, position_bytes)};
}

absl::StatusOr<std::string> scan_pieces(RecordSource& source, const StoredRow& row, const CellRange& positions,
                                        size_t max_bytes, absl::FunctionRef<bool(std::string_view)> visit_piece) {
  return PieceScanner(source, row, max_bytes, visit_piece).scan_positions(positions);
}

}  // namespace tidemark::storage

#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "storage/rows/cell_scan.h"

// A record that is split, or too large for a message, leaves its node in pieces: ordinary records whose merge holds
// its data. A piece position is a FragmentKind followed by the position of a cell or range tombstone. The record's own
// cells count as kCell, so cells only ever move to a later position.
namespace tidemark::storage {

// Where a scan of a shard starts or ends.
struct RecordCursor {
  std::string_view key;
  std::string_view position;  // Empty: before the record.

  auto operator<=>(const RecordCursor&) const = default;
};

// Without a position, the cursor is the key. Compare cursors only decoded: the bytes of one within a record sort after
// get_next_key of that record.
std::string encode_record_cursor(const RecordCursor& cursor);

// Accepts any bytes. The views point into `bytes`.
RecordCursor decode_record_cursor(std::string_view bytes);

// Visits the part of `row` in `positions`, and stops once the pieces hold `max_bytes`. Returns the position at which to
// continue, or an empty string at the end. `visit_piece` returns false for a malformed piece, which yields DataLoss.
absl::StatusOr<std::string> scan_pieces(RecordSource& source, const StoredRow& row, const CellRange& positions,
                                        size_t max_bytes, absl::FunctionRef<bool(std::string_view piece)> visit_piece);

}  // namespace tidemark::storage

#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/tenant_id.h"
#include "model/cell_position.h"
#include "model/row_key.h"
#include "model/store_name.h"
#include "model/token.h"

namespace tidemark {

inline constexpr uint32_t kNoRowLimit = std::numeric_limits<uint32_t>::max();
inline constexpr uint32_t kDeadRowLimit = 10000;

// What a cell counts toward the limits of a row and of a write: about its memory once it is decoded.
inline constexpr size_t kCellOverheadBytes = 64;
inline size_t get_cell_cost(const Cell& cell) {
  return kCellOverheadBytes + cell.element_key.size() + cell.value.size();
}

// A page with such a row still fits into one message between nodes.
inline constexpr uint32_t kMaxRowCostBytes = uint32_t{56} << 20;

// A collection whose live elements a replica may return as one element with an empty key. Its value has the sized key
// and the sized value of each.
struct PackedCollection {
  AttributeId attribute_id = 0;
  bool omits_keys = false;  // The keys in that value are empty.

  bool operator==(const PackedCollection&) const = default;
};

// The terms of one index (model/secondary_index.h) in [start_term, end_term), or only `start_term`.
struct IndexLookup {
  uint64_t index_id = 0;
  bool is_single_term = false;
  std::string start_term;
  std::string end_term;  // Empty: no upper bound.

  bool operator==(const IndexLookup&) const = default;
};

// Selects one page of live rows from one store in one shard. model/read_result.h decodes the answer.
struct ReadRequest {
  StoreName store_name;

  // The partition to read. If absent, the shard's partitions in [first_token, last_token] are read in token order.
  std::optional<std::string> partition_key;
  Token first_token = std::numeric_limits<Token>::min();
  Token last_token = std::numeric_limits<Token>::max();

  // The rows to read in each partition: ascending and disjoint, also if `is_reversed`. No ranges: all rows. Use
  // make_row_range for a complete primary key, also in a table without clustering columns.
  absl::InlinedVector<ClusteringRange, 1> ranges;
  bool is_reversed = false;  // Descending clustering order. Requires `partition_key`.

  bool reads_static_cells = false;

  // With `reads_static_cells`: a partition with live static cells and no selected live row yields one row.
  bool returns_static_only_rows = false;

  // Keeps each live row marker as the last cell of its row.
  bool keeps_row_markers = false;

  // The cells to read of each row and static row: ascending, disjoint and with upper bounds. Absent: all cells. A
  // result may hold further cells, and has every live row, also one without a selected cell.
  std::optional<std::vector<CellRange>> cell_ranges;

  // Narrows `cell_ranges` for the lists that it selects whole: ascending, disjoint ranges whose element keys are
  // encode_list_index of an index among the live elements. A result has either just those elements of a list, with
  // such keys, or all of them with their stored keys, which are longer.
  std::vector<CellRange> list_ranges;

  // With `cell_ranges`, from format 4 on: a row of which cells are omitted starts with a cell of attribute 0. It has
  // the version of the row's newest live cell, and the sized prefix of its value (docs/formats/keys.md).
  bool reads_newest_prefix = false;

  std::vector<PackedCollection> packed_collections;  // Ascending.

  // Format 5: the result may omit each row that has no term of one of these. Excludes `returns_static_only_rows`.
  std::vector<IndexLookup> index_lookups;
  // Instead of the selection, the result has one empty row if the replica has built the index of the first lookup.
  bool reads_index_state = false;

  // If the cells read of one row and its static row cost more, the result is kOversizedResult. Zero stands for
  // kMaxRowCostBytes, and makes the read fail instead.
  uint32_t row_cost_limit = 0;

  // The previous page's resume position, or empty. It may come from a client: it cannot widen the selection.
  std::string resume_position;

  // Asks the replica to keep the state that it reads, for the reads that continue at the resume position. A replica of
  // release 0.5 ignores both fields, and returns no snapshot id.
  bool opens_snapshot = false;
  // If nonzero, selects that state. The request may differ from the opening one only in its position and limits. A
  // replica without the snapshot refuses the read.
  uint64_t snapshot_id = 0;

  // A page ends at the first of these limits, which are nonzero. It may then be short or empty and still have a resume
  // position. `byte_limit` is exceeded by at most one row. `dead_row_limit` bounds the stored rows and partitions
  // that are examined without yielding a live row; each 4 KiB of a stored row count as another.
  uint32_t row_limit = kNoRowLimit;
  uint32_t byte_limit = uint32_t{1} << 20;
  uint32_t dead_row_limit = kDeadRowLimit;

  uint32_t partition_row_limit = kNoRowLimit;  // Nonzero. Counted across pages.

  ClockMicros now_micros = 0;  // The coordinator's time, at which expiry is evaluated.

  std::string revision_guards;  // See model/revision_floor.h.

  TenantId tenant_id{};  // A replica of release 0.6 ignores it.

  bool operator==(const ReadRequest&) const = default;
};

std::string encode_list_index(uint32_t index);

// Returns the index of the list element that is at `offset` among its list's cells in a result.
uint32_t get_list_index(const Cell& cell, size_t offset);

std::string encode_read_request(const ReadRequest& request);

// Returns InvalidArgument for malformed bytes, a zero limit, and ranges that overlap or descend. Drops empty ranges,
// except that one remains if all are empty.
absl::StatusOr<ReadRequest> decode_read_request(std::string_view bytes);

}  // namespace tidemark

#include "storage/indexes/shard_index.h"

#include <array>

#include "base/counter.h"
#include "base/status_macros.h"
#include "model/big_endian.h"
#include "storage/rows/cell_scan.h"
#include "storage/rows/record_pieces.h"
#include "storage/rows/shard_scan.h"

namespace tidemark::storage {
namespace {

// The lookup of a row takes about as long as a backfill does for this size.
constexpr size_t kRowLookupBytes = 256;
// After this many consecutive entries that it has kept, a sampled sweep examines only one in each interval.
constexpr uint64_t kMinSkippedRunCount = 8;
constexpr uint64_t kSampleInterval = 64;

const Counter kBackfilledEntries("index_backfilled_entries_total", "Index entries that were added for existing rows");
const Counter kRemovedEntries("index_stale_entries_removed_total", "Index entries that were removed as stale");

using Changes = std::vector<RecordReplacement>;

KeyRange make_row_cursors(std::string_view key) {
  return {encode_record_cursor({.key = key}), encode_record_cursor({.key = get_next_key(key)})};
}

// Each returns the start of the remaining range, or an empty string.
absl::StatusOr<std::string> add_entries(IndexPass& pass, RecordSource& source, size_t max_bytes, Changes& changes) {
  const auto add_entry = [&changes](std::string key) {
    changes.push_back({std::move(key), ""});
    return true;
  };
  const auto add_row = [&](const ScannedRecord& row) {
    if (row.parsed_key.kind != RecordKind::kRow) return true;
    pass.has_omitted_entries |= !pass.index.visit_entries(row.key, row.record, add_entry);
    return true;
  };
  const ShardScanLimits limits{.max_bytes = max_bytes, .max_record_bytes = max_bytes};
  TIDEMARK_ASSIGN_OR_RETURN(std::string cursor, scan_shard(source, pass.index.shard_id, pass.range, limits, add_row));
  pass.entry_count += changes.size();
  kBackfilledEntries.add_count(changes.size());
  return pass.has_omitted_entries ? "" : cursor;
}

absl::StatusOr<std::string> remove_stale_entries(IndexPass& pass, RecordSource& source, size_t max_bytes,
                                                 Changes& changes) {
  size_t size_bytes = 0;
  std::string record;
  const auto examine_entry = [&](std::string_view key) -> absl::Status {
    const bool is_skipped = pass.kind == IndexPass::Kind::kSampledSweep && pass.kept_run_count >= kMinSkippedRunCount &&
                            pass.kept_run_count % kSampleInterval != 0;
    bool is_stale = false;
    if (!is_skipped) {
      const std::optional<EntryKey> entry = parse_entry_key(key);
      if (!entry) return make_malformed_record_error(key);
      TIDEMARK_ASSIGN_OR_RETURN(record, source.get_record(entry->row_key));
      TIDEMARK_ASSIGN_OR_RETURN(is_stale, pass.index.is_entry_stale(source, *entry, record));
    }
    size_bytes += is_skipped ? key.size() / 4 : kRowLookupBytes + key.size() + record.size() / 16;
    if (is_stale) changes.push_back({.key = std::string(key)});
    pass.kept_run_count = is_stale ? 0 : pass.kept_run_count + 1;
    pass.entry_count += is_stale ? 0 : 1;
    return absl::OkStatus();
  };
  absl::Status status;
  std::string cursor;
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(pass.range, ScanDirection::kAscending, [&](std::string_view key, std::string_view /*value*/) {
        status = examine_entry(key);
        if (size_bytes >= max_bytes) cursor = get_next_key(key);
        return status.ok() && cursor.empty();
      }));
  TIDEMARK_RETURN_IF_ERROR(status);
  kRemovedEntries.add_count(changes.size());
  return cursor;
}

}  // namespace

KeyRange ShardIndex::get_entry_range() const {
  const std::string prefix = make_prefix();
  return {get_next_key(make_marker_key(prefix)), get_prefix_end(prefix)};
}

bool ShardIndex::visit_entries(std::string_view row_key, std::string_view record,
                               absl::FunctionRef<bool(std::string)> visit_entry) const {
  std::string prefix;
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell) && cell.attribute_id <= encoder->attribute_id;) {
    if (cell.attribute_id != encoder->attribute_id || cell.is_tombstone) continue;
    const std::string term = encoder->encode_term(cell);
    if (term.empty()) continue;
    if (row_key.size() > kStorePrefixBytes + kMaxIndexedKeyBytes) return false;
    if (prefix.empty()) prefix = make_prefix();
    if (!visit_entry(make_entry_key(prefix, term, row_key, cell.element_key))) return false;
  }
  return true;
}

absl::StatusOr<bool> ShardIndex::is_built_in(RecordSource& source) const {
  bool is_built = false;
  TIDEMARK_RETURN_IF_ERROR(source.scan_records({make_prefix(), get_entry_range().start}, ScanDirection::kAscending,
                                               [&](std::string_view key, std::string_view /*value*/) {
                                                 is_built = is_marker_key(key);
                                                 return false;
                                               }));
  return is_built;
}

absl::StatusOr<bool> ShardIndex::is_entry_stale(RecordSource& source, const EntryKey& entry,
                                                std::string_view record) const {
  const AttributeId attribute_id = encoder->attribute_id;
  const std::array ranges{entry.element_key.empty()
                              ? make_value_range(attribute_id)
                              : make_element_range(attribute_id, entry.element_key, get_next_key(entry.element_key))};
  bool is_stale = true;
  TIDEMARK_RETURN_IF_ERROR(scan_cells(source, {entry.row_key, record}, ranges, [&](const Cell& cell) {
    is_stale = cell.is_tombstone || encoder->encode_term(cell) != entry.term;
    return is_stale;
  }));
  return is_stale;
}

IndexPass IndexPass::create_pass(const ShardIndex& index, Kind kind, KeyRange partial_range) {
  if (kind >= Kind::kSampledSweep) return {index, kind, index.get_entry_range()};
  if (kind == Kind::kPartialSweep) return {index, kind, std::move(partial_range)};
  std::string table_prefix(1, static_cast<char>(index.shard_id));
  append_big_endian(table_prefix, index.table_id);
  const StoreName last_store{index.table_id, UINT32_MAX, UINT8_MAX};
  return {index, kind, {table_prefix, make_store_prefix(index.shard_id, last_store)}};
}

IndexPass IndexPass::create_row_backfill(const ShardIndex& index, std::vector<std::string> row_keys,
                                         uint64_t entry_count) {
  KeyRange range = make_row_cursors(row_keys.front());
  return {.index = index,
          .kind = Kind::kBackfill,
          .range = std::move(range),
          .entry_count = entry_count,
          .row_keys = std::move(row_keys)};
}

absl::StatusOr<Changes> IndexPass::run_step(RecordSource& source, size_t max_bytes) {
  Changes changes;
  const auto examine_range = kind == Kind::kBackfill ? add_entries : remove_stale_entries;
  TIDEMARK_ASSIGN_OR_RETURN(range.start, examine_range(*this, source, max_bytes, changes));
  if (range.start.empty() && row_index + 1 < row_keys.size()) range = make_row_cursors(row_keys[++row_index]);
  is_finished = range.start.empty();
  if (is_finished && kind != Kind::kPartialSweep && !has_omitted_entries) {
    std::string marker;
    append_varint(marker, entry_count);
    changes.push_back({make_marker_key(index.make_prefix()), std::move(marker)});
    if (!row_keys.empty()) changes.push_back({.key = index.make_prefix()});
  }
  return changes;
}

uint64_t decode_marker(std::string_view marker) { return ByteReader(marker).read_varint(); }

}  // namespace tidemark::storage

#include "backup/shard_view.h"

#include <fmt/format.h>

#include "backup/clustering_scales.h"
#include "backup/shard_file.h"
#include "backup/store.h"
#include "base/status_macros.h"
#include "model/big_endian.h"
#include "model/mutation.h"
#include "model/record_filter.h"
#include "storage/rows/shard_scan.h"

namespace tidemark::backup {
namespace {

// A page ends with the partition that reaches this size.
constexpr size_t kPageBytes = size_t{256} << 10;

// A non-null `scales` replaces the clustering scales of every cell. Raises `max_version_micros` to the cells' versions.
std::string extract_live_cells(const storage::ScannedRecord& scanned, ClockMicros now_micros, const std::string* scales,
                               ClockMicros& max_version_micros) {
  std::string cells;
  RecordReader reader(scanned.record);
  RecordWriter writer(cells, reader.get_format(), Version{}, scanned.record.size());
  for (Cell cell; reader.read_cell(cell);) {
    if (!is_live_cell(cell, scanned.covering_version, now_micros)) continue;
    max_version_micros = std::max(max_version_micros, cell.version.clock_micros);
    std::string value;
    if (scales != nullptr && cell.attribute_id != kRowMarkerId)
      cell.value = value = replace_scales(cell.value, *scales);
    writer.append_cell(cell);
  }
  writer.finish_record();
  return cells;
}

Token get_cursor_token(std::string_view cursor) {
  ByteReader reader(cursor.substr(storage::kStorePrefixBytes));
  return static_cast<Token>(get_token_offset(read_big_endian<Token>(reader)));
}

}  // namespace

absl::Status ShardView::merge_part(std::string_view mutation) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  // Merging it again could restore data whose tombstone has been purged.
  if (header.version.clock_micros <= closed_micros_) return absl::OkStatus();
  std::string prefix;
  storage::append_partition_prefix(prefix, shard_id_, header.store_name, header.partition_key);
  storage::WriteBuffer& buffer = *parts_.front();
  const bool is_well_formed =
      expand_mutation(mutation, [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
        buffer.merge_record(storage::make_record_key(prefix, kind, clustering_key), record);
      });
  buffer.update_order();
  if (is_well_formed) return absl::OkStatus();
  return absl::InternalError(fmt::format("shard {} has a malformed batch part", to_underlying(shard_id_)));
}

template <typename Result, typename Read>
absl::StatusOr<Result> ShardView::read_merged_records(Read read) const {
  Result result;
  TIDEMARK_RETURN_IF_ERROR(shard_->read_records([&](storage::RecordSource& base) -> absl::Status {
    storage::BufferedSource source(base, parts_);
    TIDEMARK_ASSIGN_OR_RETURN(result, read(source));
    return absl::OkStatus();
  }));
  return result;
}

absl::StatusOr<std::vector<StoreName>> ShardView::list_stores() const {
  return read_merged_records<std::vector<StoreName>>(
      [this](storage::RecordSource& source) { return storage::list_user_stores(source, shard_id_); });
}

absl::StatusOr<bool> ShardView::copy_page(const Store& store, ClockMicros now_micros, ScanPosition& position,
                                          RowBlockWriter& writer, size_t partition_page_bytes) const {
  const StoreName store_name = get_store_name(store);
  Token token = position.first_token();
  std::string cursor = storage::make_token_prefix(shard_id_, store_name, token);
  if (position.record_cursor().empty()) {
    TIDEMARK_ASSIGN_OR_RETURN(cursor, copy_records(store, {cursor, storage::get_store_range(shard_id_, store_name).end},
                                                   std::min(kPageBytes, partition_page_bytes), now_micros, writer));
    if (cursor.empty()) return true;
    token = get_cursor_token(cursor);
  } else {
    cursor = std::max(cursor, position.record_cursor());
  }
  const std::string token_end = get_prefix_end(storage::make_token_prefix(shard_id_, store_name, token));
  TIDEMARK_ASSIGN_OR_RETURN(cursor, copy_records(store, {cursor, token_end}, partition_page_bytes, now_micros, writer));
  if (cursor.empty() && token >= get_last_token(shard_id_)) return true;
  position.Clear();
  position.set_first_token(cursor.empty() ? token + 1 : token);
  position.set_record_cursor(std::move(cursor));
  return false;
}

absl::StatusOr<std::string> ShardView::copy_records(const Store& store, const storage::KeyRange& cursors,
                                                    size_t max_bytes, ClockMicros now_micros,
                                                    RowBlockWriter& writer) const {
  bool is_row_counted = true;  // A row that began in an earlier page counts there.
  RowScales row_scales;
  const auto copy_record = [&](const storage::ScannedRecord& scanned) {
    const storage::RecordKey& key = scanned.parsed_key;
    const bool is_row = key.kind == RecordKind::kRow;
    const auto scales = row_scales.find(scanned.key);
    ClockMicros max_version_micros = 0;
    const std::string cells =
        extract_live_cells(scanned, keeps_expired_cells_ ? 0 : now_micros,
                           scales == row_scales.end() ? nullptr : &scales->second, max_version_micros);
    writer.observe_version(max_version_micros);
    if (!scanned.is_later_piece) is_row_counted = false;
    writer.append_record(key.store_name.table_id, key.partition_key,
                         is_row ? std::optional(key.clustering_key) : std::nullopt, cells,
                         is_row && !cells.empty() && !std::exchange(is_row_counted, true));
    return is_valid_record(scanned.record);
  };
  const storage::ShardScanLimits limits{.max_bytes = max_bytes,
                                        .max_record_bytes = max_bytes,
                                        .sums_counters = true,
                                        .sums_every_store = store.has_wrong_counter_store()};
  return read_merged_records<std::string>([&](storage::RecordSource& source) -> absl::StatusOr<std::string> {
    if (store.has_clustering_scales()) {
      TIDEMARK_ASSIGN_OR_RETURN(row_scales, read_newest_scales(source, shard_id_, cursors, limits, now_micros));
    }
    return storage::scan_shard(source, shard_id_, cursors, limits, copy_record);
  });
}

absl::StatusOr<ShardFile> ShardView::write_files(const std::vector<Store>& stores, ClockMicros now_micros,
                                                 ClockMicros min_read_micros, const std::string& directory) const {
  constexpr size_t kBlockBytes = size_t{2} << 20;
  ShardFileWriter file(directory, to_underlying(shard_id_));
  for (const Store& store : stores) {
    ScanPosition position;
    position.set_first_token(get_first_token(shard_id_));
    for (bool is_exhausted = false; !is_exhausted;) {
      RowBlockWriter writer;
      while (!is_exhausted && writer.get_size_bytes() < kBlockBytes) {
        TIDEMARK_ASSIGN_OR_RETURN(is_exhausted, copy_page(store, now_micros, position, writer));
      }
      TIDEMARK_ASSIGN_OR_RETURN(const RowBlock block, writer.finish_block(min_read_micros));
      TIDEMARK_RETURN_IF_ERROR(file.append_block(block));
    }
  }
  return file.finish_files();
}

}  // namespace tidemark::backup

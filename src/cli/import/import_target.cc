#include "cli/import/import_target.h"

#include "backup/import.pb.h"
#include "cli/archive/record_scan.h"
#include "cql/query/limits.h"
#include "cql/types/wire.h"
#include "model/import_state.h"
#include "model/mutation.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::cli {
namespace {

constexpr size_t kRequestBytes = size_t{512} << 10;
// Exceeds the cost of any one cell.
constexpr uint32_t kRowCostLimit = cql::kMaxWriteBytes + (uint32_t{1} << 20);
// Ends a bisection that cannot separate the cells.
constexpr size_t kMaxPositionBytes = 4096;

// Returns the mean of two cell positions, as fractions in base 256.
std::string compute_midpoint(std::string start, std::string end) {
  const size_t size_bytes = std::max(start.size(), end.size()) + 1;
  start.resize(size_bytes);
  end.resize(size_bytes);
  std::string midpoint(size_bytes, '\0');
  unsigned carry = 0;
  for (size_t index = size_bytes; index-- > 0; carry >>= 8) {
    carry += static_cast<uint8_t>(start[index]) + static_cast<uint8_t>(end[index]);
    midpoint[index] = static_cast<char>(carry);
  }
  for (char& byte : midpoint) {
    const unsigned sum = carry << 8 | static_cast<uint8_t>(byte);
    byte = static_cast<char>(sum >> 1);
    carry = sum & 1;
  }
  midpoint.erase(midpoint.find_last_not_of('\0') + 1);
  return midpoint;
}

}  // namespace

absl::Status ImportTarget::begin_import(const std::vector<StoreName>& store_names) const {
  TIDEMARK_ASSIGN_OR_RETURN(const ImportProgress progress, read_progress());
  MutationBuilder builder(kImportStore, kImportPartitionKey);
  for (const StoreName& store_name : store_names) {
    builder.begin_row(make_import_row_key(store_name));
    builder.set_cell(kImportHoldId, cql::encode_number(keyspace_id_));
    if (!progress.contains(store_name)) builder.delete_cell(kImportProgressId);
  }
  return write_mutations({builder.finish_mutation()});
}

absl::Status ImportTarget::end_import() const {
  TIDEMARK_ASSIGN_OR_RETURN(const ImportProgress progress, read_progress());
  MutationBuilder builder(kImportStore, kImportPartitionKey);
  for (const auto& [store_name, next_token] : progress) {
    builder.begin_row(make_import_row_key(store_name));
    builder.set_cell(kImportHoldId, cql::encode_number(keyspace_id_), kImportHoldTtlSeconds);
    builder.delete_cell(kImportProgressId);
  }
  return progress.empty() ? absl::OkStatus() : write_mutations({builder.finish_mutation()});
}

absl::StatusOr<ImportProgress> ImportTarget::read_progress() const {
  ImportProgress progress;
  const Token token = compute_token(kImportPartitionKey);
  for (RangeCursor cursor{token, token}; !cursor.is_exhausted;) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::vector<ImportRow> rows, read_page(kImportStore, cursor));
    for (const ImportRow& row : rows) {
      RecordReader reader(row.record);
      Cell cell;
      if (!reader.read_cell(cell) || cell.attribute_id != kImportHoldId || cell.expiry_micros != 0 ||
          cql::decode_number<uint64_t>(cell.value) != keyspace_id_) {
        continue;
      }
      const std::string row_key = row.key.clustering_key.value_or("");
      ByteReader key_reader(row_key);
      std::optional<Token>& next_token = progress[read_store_name(key_reader)];
      if (!reader.read_cell(cell)) {
        next_token = get_first_token(shard_id_);
      } else if (!cell.value.empty()) {
        next_token = cql::decode_number<Token>(cell.value);
      }
    }
  }
  return progress;
}

absl::Status ImportTarget::save_progress(const StoreName& store_name, std::optional<Token> next_token) const {
  MutationBuilder builder(kImportStore, kImportPartitionKey);
  builder.begin_row(make_import_row_key(store_name));
  builder.set_cell(kImportProgressId, next_token ? cql::encode_number(*next_token) : "");
  return write_mutations({builder.finish_mutation()});
}

absl::Status ImportTarget::write_mutations(std::vector<std::string> mutations) const {
  for (auto mutation = mutations.begin(); mutation != mutations.end();) {
    backup::ImportWriteRequest request;
    request.set_shard(to_underlying(shard_id_));
    for (size_t size_bytes = 0; mutation != mutations.end() && size_bytes < kRequestBytes; ++mutation) {
      size_bytes += mutation->size();
      request.add_mutations(std::move(*mutation));
    }
    TIDEMARK_RETURN_IF_ERROR(
        client_
            .call_replica<backup::ImportWriteReply>({to_underlying(shard_id_)}, "/v1/import/write", std::move(request))
            .status());
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<ImportRow>> ImportTarget::read_page(const StoreName& store_name, RangeCursor& cursor) const {
  ReadRequest request{.store_name = store_name,
                      .first_token = cursor.first_token,
                      .last_token = cursor.last_token,
                      .reads_static_cells = true,
                      .returns_static_only_rows = true,
                      .row_cost_limit = kRowCostLimit,
                      .resume_position = cursor.paging_state};
  absl::StatusOr<Page> page = read_rows(request);
  for (request.row_limit = 256; absl::IsOutOfRange(page.status()) && request.row_limit > 0; request.row_limit /= 16)
    page = read_rows(request);
  if (absl::IsOutOfRange(page.status())) page = read_large_row(std::move(request));
  TIDEMARK_RETURN_IF_ERROR(page.status());
  cursor.paging_state = page->resume_position;
  cursor.is_exhausted = cursor.paging_state.empty();
  std::erase_if(page->rows, [](const ImportRow& row) { return !row.key.clustering_key && row.record.empty(); });
  return std::move(page->rows);
}

// A read returns no tombstones, so this exports the stored record. Its first piece has the row's tombstone.
absl::StatusOr<Version> ImportTarget::read_delete_version(const StoreName& store_name, const ImportRowKey& key) const {
  std::string prefix;
  storage::append_partition_prefix(prefix, shard_id_, store_name, key.partition_key);
  const std::string record_key = storage::make_record_key(
      prefix, key.clustering_key ? RecordKind::kRow : RecordKind::kStaticRow, key.clustering_key.value_or(""));
  RecordScan scan(shard_id_, {{record_key, storage::get_next_key(record_key)}}, /*min_closed_micros=*/0);
  TIDEMARK_ASSIGN_OR_RETURN(const backup::ArchiveReadReply reply,
                            scan.read_chunks(*create_archive_source(client_, /*keyspace_name=*/"")));
  for (const std::string& chunk : reply.chunks()) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto records, storage::decode_chunk(shard_id_, chunk));
    for (const storage::ChunkRecord& record : records) {
      if (record.key == record_key) return RecordReader(record.record).get_delete_version();
    }
  }
  return Version{};
}

absl::StatusOr<ImportTarget::Page> ImportTarget::read_large_row(ReadRequest request) const {
  request.row_limit = 1;
  request.cell_ranges.emplace();
  TIDEMARK_ASSIGN_OR_RETURN(Page page, read_rows(request));
  if (page.rows.empty()) return page;
  const ImportRowKey key = std::exchange(page.rows, {}).back().key;
  request.partition_key = key.partition_key;
  request.ranges = {make_row_range(key.clustering_key.value_or(""))};
  request.resume_position.clear();
  std::map<ImportRowKey, std::vector<std::string>> pieces;
  for (std::vector<CellRange> ranges{{"", make_value_range(kRangeTombstoneId).start}}; !ranges.empty();) {
    const CellRange range = std::move(ranges.back());
    ranges.pop_back();
    request.cell_ranges = std::vector{range};
    absl::StatusOr<Page> piece = read_rows(request);
    if (absl::IsOutOfRange(piece.status()) && std::max(range.start.size(), range.end.size()) < kMaxPositionBytes) {
      const std::string midpoint = compute_midpoint(range.start, range.end);
      ranges.insert(ranges.end(), {{midpoint, range.end}, {range.start, midpoint}});
      continue;
    }
    TIDEMARK_RETURN_IF_ERROR(piece.status());
    for (ImportRow& row : piece->rows) pieces[row.key].push_back(std::move(row.record));
  }
  for (const auto& [row_key, records] : pieces) {
    page.rows.push_back({row_key});
    if (!merge_records(std::vector<std::string_view>(records.begin(), records.end()), page.rows.back().record))
      return absl::InternalError("a node returned a malformed record");
  }
  return page;
}

absl::StatusOr<ImportTarget::Page> ImportTarget::read_rows(const ReadRequest& read) const {
  backup::ImportReadRequest request;
  request.set_shard(to_underlying(shard_id_));
  request.set_read_request(encode_read_request(read));
  TIDEMARK_ASSIGN_OR_RETURN(const auto reply, client_.call_replica<backup::ImportReadReply>(
                                                  {to_underlying(shard_id_)}, "/v1/import/read", std::move(request)));
  if (reply.rows() == kOversizedResult) return absl::OutOfRangeError("a row exceeds the size of a read result");
  ReadResultReader reader(reply.rows());
  std::vector<ImportRow> rows;
  for (ResultRow row; reader.read_row(row);) {
    ImportRowKey key{compute_token(row.partition_key), std::string(row.partition_key)};
    if ((row.is_static_only || !row.static_cells.empty()) && (rows.empty() || rows.back().key < key))
      rows.push_back({key, std::string(row.static_cells)});
    key.clustering_key = row.clustering_key;
    if (!row.is_static_only) rows.push_back({std::move(key), std::string(row.cells)});
  }
  if (!reader.is_ok()) return absl::InternalError("a node returned a malformed read result");
  return Page{std::move(rows), std::string(reader.get_resume_position())};
}

}  // namespace tidemark::cli

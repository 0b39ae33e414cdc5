#include "storage/rows/shard_scan.h"

#include <xxhash.h>

#include <algorithm>

#include "base/status_macros.h"
#include "model/record_filter.h"
#include "storage/rows/counter_rows.h"
#include "storage/rows/covering_tombstones.h"
#include "storage/rows/record_pieces.h"

namespace tidemark::storage {
namespace {

// A scan reads all of a record that is not split, wherever in it it starts. It therefore takes a large share of one.
constexpr size_t kMaxScansPerRecord = 16;
constexpr size_t kMaxRecordShareBytes = size_t{6} << 20;

// Returns the store of the first record in `range`, or nullopt if there is no record.
absl::StatusOr<std::optional<StoreName>> find_first_store(RecordSource& source, const KeyRange& range) {
  std::optional<StoreName> store_name;
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(range, ScanDirection::kAscending, [&](std::string_view key, std::string_view) {
        ByteReader reader(key.substr(1));
        store_name = read_store_name(reader);
        return false;
      }));
  return store_name;
}

class ShardScanner {
 public:
  ShardScanner(RecordSource& source, ShardId shard_id, const KeyRange& cursors, const ShardScanLimits& limits,
               absl::FunctionRef<bool(const ScannedRecord&)> visit_record)
      : source_(source),
        shard_id_(shard_id),
        start_(decode_record_cursor(cursors.start)),
        end_(decode_record_cursor(cursors.end)),
        limits_(limits),
        visit_record_(visit_record) {}

  absl::StatusOr<std::string> scan_shard() {
    KeyRange range{.start = std::max(std::string(start_.key), make_store_prefix(shard_id_, kFenceStore)),
                   .end = get_shard_range(shard_id_).end};
    if (!end_.key.empty()) {
      range.end = std::min(range.end, end_.position.empty() ? std::string(end_.key) : get_next_key(end_.key));
    }
    while (!range.start.empty()) {
      TIDEMARK_RETURN_IF_ERROR(
          source_.scan_records(range, ScanDirection::kAscending, [this](std::string_view key, std::string_view record) {
            status_ = scan_record(key, record);
            return status_.ok() && seek_key_.empty() && next_cursor_.empty();
          }));
      TIDEMARK_RETURN_IF_ERROR(status_);
      range.start = std::exchange(seek_key_, {});
    }
    return next_cursor_;
  }

 private:
  absl::Status scan_record(std::string_view key, std::string_view record) {
    if (is_fragment_key(key)) {
      seek_key_ = get_token_end(key);
      return absl::OkStatus();
    }
    if (scanned_bytes_ > 0 && scanned_bytes_ >= limits_.max_bytes) {
      next_cursor_ = encode_record_cursor({.key = key});
      return absl::OkStatus();
    }
    const std::optional<RecordKey> parsed = parse_record_key(key);
    if (!parsed) return make_malformed_record_error(key);
    if (parsed->store_name != store_name_) {
      store_name_ = parsed->store_name;
      TIDEMARK_ASSIGN_OR_RETURN(const std::string_view fence,
                                source_.get_record(make_fence_key(shard_id_, store_name_)));
      if (!fence.empty()) {
        seek_key_ = get_store_range(shard_id_, store_name_).end;
        return absl::OkStatus();
      }
    }
    if (parsed->partition_prefix != partition_prefix_) TIDEMARK_RETURN_IF_ERROR(begin_partition(*parsed, record));

    ScannedRecord scanned{.key = key, .parsed_key = *parsed, .record = record};
    if (parsed->kind == RecordKind::kStaticRow) scanned.covering_version = tombstones_.get_partition_version();
    if (parsed->kind == RecordKind::kRow) {
      TIDEMARK_ASSIGN_OR_RETURN(scanned.covering_version, tombstones_.find_covering_version(parsed->clustering_key));
    }
    scanned_bytes_ += key.size();
    const std::string_view start_position = get_position(start_, key);
    const std::string_view end_position = get_position(end_, key);
    if (limits_.sums_counters && (limits_.sums_every_store || is_counter_store(store_name_)) &&
        parsed->kind != RecordKind::kPartitionTombstones)
      return start_position.empty() ? visit_totals(scanned) : absl::OkStatus();
    if (is_split_record(record) || record.size() > limits_.max_record_bytes || !start_position.empty() ||
        !end_position.empty()) {
      return visit_pieces(scanned, {std::string(start_position), std::string(end_position)});
    }
    scanned_bytes_ += record.size();
    return visit_record_(scanned) ? absl::OkStatus() : make_malformed_record_error(key);
  }

  static std::string_view get_position(const RecordCursor& cursor, std::string_view key) {
    return !cursor.position.empty() && cursor.key == key ? cursor.position : std::string_view();
  }

  absl::Status visit_totals(ScannedRecord scanned) {
    std::string totals;
    TIDEMARK_ASSIGN_OR_RETURN(
        const size_t size_bytes,
        sum_counter_row(source_, {scanned.key, scanned.record, scanned.covering_version}, totals));
    scanned_bytes_ += size_bytes;
    scanned.record = totals;
    return visit_record_(scanned) ? absl::OkStatus() : make_malformed_record_error(scanned.key);
  }

  absl::Status visit_pieces(ScannedRecord scanned, const CellRange& positions) {
    const StoredRow row{scanned.key, scanned.record, scanned.covering_version};
    const size_t max_bytes = std::max(limits_.max_bytes - std::min(limits_.max_bytes, scanned_bytes_),
                                      std::min(row.record.size() / kMaxScansPerRecord, kMaxRecordShareBytes));
    scanned.is_later_piece = !positions.start.empty();
    const auto visit_piece = [&](std::string_view piece) {
      scanned.record = piece;
      scanned_bytes_ += piece.size();
      const bool is_well_formed = visit_record_(scanned);
      scanned.is_later_piece = true;
      return is_well_formed;
    };
    TIDEMARK_ASSIGN_OR_RETURN(const std::string position, scan_pieces(source_, row, positions, max_bytes, visit_piece));
    if (!position.empty()) next_cursor_ = encode_record_cursor({row.key, position});
    return absl::OkStatus();
  }

  absl::Status begin_partition(const RecordKey& key, std::string_view record) {
    std::string_view tombstone_record;
    if (key.kind == RecordKind::kPartitionTombstones) {
      tombstone_record = record;
    } else if (partition_prefix_.empty()) {  // The scan may have started within this partition.
      TIDEMARK_ASSIGN_OR_RETURN(tombstone_record, source_.get_record(make_record_key(
                                                      key.partition_prefix, RecordKind::kPartitionTombstones)));
    }
    partition_prefix_ = key.partition_prefix;
    return tombstones_.load_record(partition_prefix_, tombstone_record);
  }

  RecordSource& source_;
  ShardId shard_id_;
  RecordCursor start_;
  RecordCursor end_;
  ShardScanLimits limits_;
  absl::FunctionRef<bool(const ScannedRecord&)> visit_record_;

  absl::Status status_;
  size_t scanned_bytes_ = 0;
  std::string seek_key_;  // Not empty: the scan continues there.
  std::string next_cursor_;
  StoreName store_name_;
  std::string partition_prefix_;
  CoveringTombstones tombstones_{source_};
};

// Sums the hashes of rows. That of a row does not depend on how it is divided into pieces.
class DigestBuilder {
 public:
  explicit DigestBuilder(ClockMicros now_micros) : now_micros_(now_micros) {}

  // Returns false for a malformed record.
  bool add_record(const ScannedRecord& row) {
    if (!row.is_later_piece) {
      finish_row();
      counts_row_ = true;
    }
    seed_ = XXH3_64bits(row.key.data(), row.key.size());
    RecordReader reader(row.record);
    for (Cell cell; reader.read_cell(cell);) {
      if (is_live_cell(cell, row.covering_version, now_micros_)) add_cell(cell);
    }
    return reader.is_ok();
  }

  DigestResult finish_digest(std::string next_cursor) {
    finish_row();
    result_.next_cursor = std::move(next_cursor);
    return result_;
  }

 private:
  static constexpr size_t kMaxBufferedBytes = size_t{256} << 10;

  // In a form that does not depend on the store format.
  void add_cell(const Cell& cell) {
    if (cells_.size() >= kMaxBufferedBytes) hash_buffered_cells();
    append_varint(cells_, uint64_t{cell.attribute_id} << 1 | static_cast<uint64_t>(cell.is_element));
    append_version(cells_, cell.version);
    append_varint(cells_, cell.expiry_micros);
    append_sized(cells_, cell.element_key);
    append_sized(cells_, cell.value);
  }

  XXH3_state_t* hash_buffered_cells() {
    if (state_ == nullptr) {
      state_.reset(XXH3_createState());
      XXH3_64bits_reset_withSeed(state_.get(), seed_);
    }
    XXH3_64bits_update(state_.get(), cells_.data(), cells_.size());
    cells_.clear();
    return state_.get();
  }

  void finish_row() {
    if (cells_.empty()) return;
    result_.digest += state_ == nullptr ? XXH3_64bits_withSeed(cells_.data(), cells_.size(), seed_)
                                        : XXH3_64bits_digest(hash_buffered_cells());
    result_.row_count += counts_row_ ? 1 : 0;
    cells_.clear();
    state_.reset();
  }

  ClockMicros now_micros_;
  DigestResult result_;
  bool counts_row_ = false;  // False for a row that began in an earlier scan.
  uint64_t seed_ = 0;
  std::string cells_;  // Those of the current row that `state_` lacks.
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{nullptr, XXH3_freeState};
};

}  // namespace

absl::StatusOr<std::string> scan_shard(RecordSource& source, ShardId shard_id, const KeyRange& cursors,
                                       const ShardScanLimits& limits,
                                       absl::FunctionRef<bool(const ScannedRecord&)> visit_record) {
  return ShardScanner(source, shard_id, cursors, limits, visit_record).scan_shard();
}

absl::StatusOr<std::vector<StoreName>> list_user_stores(RecordSource& source, ShardId shard_id) {
  std::vector<StoreName> store_names;
  KeyRange range{.start = make_store_prefix(shard_id, {.table_id = kFirstUserTableId}),
                 .end = get_shard_range(shard_id).end};
  while (true) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::optional<StoreName> store_name, find_first_store(source, range));
    if (!store_name) return store_names;
    store_names.push_back(*store_name);
    range.start = get_store_range(shard_id, *store_name).end;
  }
}

absl::StatusOr<std::vector<StoreName>> list_fenced_stores(RecordSource& source, ShardId shard_id, size_t max_count) {
  std::vector<StoreName> store_names;
  absl::Status status;
  TIDEMARK_RETURN_IF_ERROR(source.scan_records(
      get_store_range(shard_id, kFenceStore), ScanDirection::kAscending, [&](std::string_view key, std::string_view) {
        const std::optional<RecordKey> parsed = parse_record_key(key);
        if (!parsed) {
          status = make_malformed_record_error(key);
        } else if (const std::optional<StoreName> store_name = get_fenced_store(*parsed)) {
          store_names.push_back(*store_name);
        }
        return status.ok() && store_names.size() < max_count;
      }));
  TIDEMARK_RETURN_IF_ERROR(status);
  return store_names;
}

absl::Status load_revision_floors(RecordSource& source, ShardId shard_id, RevisionFloors& floors) {
  absl::Status status;
  const auto add_floor = [&](std::string_view key, std::string_view record) {
    const std::optional<RecordKey> parsed = parse_record_key(key);
    if (parsed) floors.add_record(parsed->partition_key, record);
    if (!parsed) status = make_malformed_record_error(key);
    return status.ok();
  };
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(get_store_range(shard_id, kFloorStore), ScanDirection::kAscending, add_floor));
  return status;
}

absl::StatusOr<DigestResult> compute_live_digest(RecordSource& source, ShardId shard_id, const DigestRequest& request) {
  DigestBuilder builder(request.now_micros);
  const auto hash_record = [&](const ScannedRecord& row) {
    return is_acceptor_store(row.parsed_key.store_name) || builder.add_record(row);
  };
  TIDEMARK_ASSIGN_OR_RETURN(std::string next_cursor,
                            scan_shard(source, shard_id, {.start = request.start_cursor, .end = request.end_cursor},
                                       {.max_bytes = request.max_bytes, .sums_counters = true}, hash_record));
  return builder.finish_digest(std::move(next_cursor));
}

}  // namespace tidemark::storage

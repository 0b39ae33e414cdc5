#include "storage/rows/page_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status_macros.h"
#include "model/read_result.h"
#include "model/record_filter.h"
#include "model/resume_position.h"
#include "storage/rows/covering_tombstones.h"
#include "storage/rows/live_cells.h"

namespace tidemark::storage {
namespace {

// Visiting this much of a record counts as a dead row, so that a selection of small cells from large rows ends too.
constexpr size_t kBytesPerDeadRow = 4096;

// Whether a read at any time finds the row dead. Its record must not be split.
bool is_deleted(const StoredRow& row) {
  RecordReader reader(row.record);
  for (Cell cell; reader.read_cell(cell);) {
    if (is_live_cell(cell, row.covering_version, /*now_micros=*/0)) return false;
  }
  return true;
}

class PageReader {
 public:
  PageReader(RecordSource& source, ShardId shard_id, const ReadRequest& request, DeadRangeTracker* tracker,
             const size_t* extra_row_count)
      : source_(source),
        shard_id_(shard_id),
        request_(request),
        tracker_(tracker),
        extra_row_count_(extra_row_count),
        max_row_cost_bytes_(request.row_cost_limit == 0 ? kMaxRowCostBytes : request.row_cost_limit) {}

  absl::StatusOr<std::string> read_page() {
    if (!request_.resume_position.empty()) TIDEMARK_RETURN_IF_ERROR(resume_partition());
    TIDEMARK_RETURN_IF_ERROR(request_.partition_key ? read_partition() : read_token_range());
    TIDEMARK_RETURN_IF_ERROR(status_);
    std::string resume_position;
    if (has_more_records_) {
      const RecordKey key = *parse_record_key(last_key_);
      resume_position = encode_resume_position({partition_row_count_, key.partition_key, key.kind, key.clustering_key});
    } else {
      finish_partition();
    }
    return writer_.finish_result(resume_position);
  }

 private:
  absl::Status resume_partition() {
    const std::optional<ResumePosition> position = decode_resume_position(request_.resume_position);
    if (!position || !is_selected_partition(*position)) {
      return absl::InvalidArgumentError("the resume position is malformed or belongs to another query");
    }
    append_partition_prefix(partition_prefix_, shard_id_, request_.store_name, position->partition_key);
    last_key_ = make_record_key(partition_prefix_, position->kind, position->clustering_key);
    partition_key_size_ = position->partition_key.size();
    partition_row_count_ = position->partition_row_count;
    return load_partition_records();
  }

  [[nodiscard]] bool is_selected_partition(const ResumePosition& key) const {
    const Token token = compute_token(key.partition_key);
    if (request_.partition_key) return key.partition_key == *request_.partition_key && key.kind == RecordKind::kRow;
    return token >= request_.first_token && token <= request_.last_token;
  }

  // Loads the tombstones and the static row of the current partition by point lookups.
  absl::Status load_partition_records() {
    for (const RecordKind kind : {RecordKind::kPartitionTombstones, RecordKind::kStaticRow}) {
      if (kind == RecordKind::kStaticRow && !request_.reads_static_cells) break;
      partition_prefix_.push_back(static_cast<char>(kind));
      const absl::StatusOr<std::string_view> record = source_.get_record(partition_prefix_);
      partition_prefix_.pop_back();
      TIDEMARK_RETURN_IF_ERROR(record.status());
      if (!record->empty()) load_partition_record(kind, *record);
    }
    return status_;
  }

  void load_partition_record(RecordKind kind, std::string_view record) {
    if (kind == RecordKind::kPartitionTombstones)
      return status_.Update(tombstones_.load_record(partition_prefix_, record));
    if (!request_.reads_static_cells) return;
    const absl::StatusOr<LiveCells> cells = read_live_cells(
        source_, {make_record_key(partition_prefix_, kind), record, tombstones_.get_partition_version()}, request_,
        max_row_cost_bytes_, static_cells_, /*is_static=*/true);
    status_.Update(cells.status());
    if (!cells.ok()) return;
    static_row_ = *cells;
    static_row_.record = static_cells_.assign(cells->record);
  }

  absl::Status read_partition() {
    if (partition_prefix_.empty()) {
      partition_key_size_ = request_.partition_key->size();
      partition_prefix_.reserve(kTokenPrefixBytes + kMaxVarintBytes + partition_key_size_);
      append_partition_prefix(partition_prefix_, shard_id_, request_.store_name, *request_.partition_key);
      TIDEMARK_RETURN_IF_ERROR(load_partition_records());
    }
    const size_t range_count = request_.ranges.size();
    if (range_count == 0 && !is_partition_full()) return read_clustering_range({});
    for (size_t index = 0; index < range_count && !has_more_records_ && !is_partition_full(); ++index) {
      TIDEMARK_RETURN_IF_ERROR(
          read_clustering_range(request_.ranges[request_.is_reversed ? range_count - 1 - index : index]));
    }
    return absl::OkStatus();
  }

  absl::Status read_clustering_range(const ClusteringRange& range) {
    const auto visit_row = [this](std::string_view key, std::string_view record) {
      if (is_partition_full() || !begin_record(key, record)) return false;
      status_ = read_row(key, record);
      return status_.ok();
    };
    if (is_row_range(range)) {
      const std::string key = make_record_key(partition_prefix_, RecordKind::kRow, range.start);
      if (!last_key_.empty() && (request_.is_reversed ? key >= last_key_ : key <= last_key_)) return absl::OkStatus();
      TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record, source_.get_record(key));
      if (!record.empty()) visit_row(key, record);
      end_dead_range();
      return status_;
    }
    KeyRange keys = get_row_range(partition_prefix_, range.start, range.end);
    if (!last_key_.empty() && request_.is_reversed) keys.end = std::min(keys.end, last_key_);
    if (!last_key_.empty() && !request_.is_reversed) keys.start = std::max(keys.start, get_next_key(last_key_));
    const ScanDirection direction = request_.is_reversed ? ScanDirection::kDescending : ScanDirection::kAscending;
    if (tracker_ != nullptr) tracker_->begin_scan(keys, direction);
    TIDEMARK_RETURN_IF_ERROR(source_.scan_records(keys, direction, visit_row));
    if (tracker_ != nullptr) has_more_records_ ? tracker_->end_range() : tracker_->end_scan(keys);
    return status_;
  }

  absl::Status read_token_range() {
    KeyRange keys{.start = last_key_.empty() ? make_token_prefix(shard_id_, request_.store_name, request_.first_token)
                                             : get_next_key(last_key_),
                  .end = get_prefix_end(make_token_prefix(shard_id_, request_.store_name, request_.last_token))};
    while (!keys.start.empty()) {
      std::string next_start;
      TIDEMARK_RETURN_IF_ERROR(
          source_.scan_records(keys, ScanDirection::kAscending, [&](std::string_view key, std::string_view record) {
            if (is_fragment_key(key)) next_start = get_token_end(key);
            if (is_partition_full() && key.starts_with(partition_prefix_))
              next_start = get_partition_end(partition_prefix_);
            return next_start.empty() && visit_scanned_record(key, record);
          }));
      end_dead_range();
      keys.start = std::move(next_start);
    }
    return absl::OkStatus();
  }

  void end_dead_range() {
    if (tracker_ != nullptr) tracker_->end_range();
  }

  bool visit_scanned_record(std::string_view key, std::string_view record) {
    const std::optional<RecordKey> parsed = parse_record_key(key);
    if (!parsed) {
      status_ = make_malformed_record_error(key);
      return false;
    }
    const bool starts_partition = parsed->partition_prefix != partition_prefix_;
    if (starts_partition) finish_partition();
    if (!begin_record(key, record)) return false;
    if (starts_partition) begin_partition(*parsed);
    if (parsed->kind != RecordKind::kRow) {
      load_partition_record(parsed->kind, record);
      ++dead_row_count_;
    } else if (is_selected_row(parsed->clustering_key)) {
      status_ = read_row(key, record);
    } else {
      end_dead_range();
      ++dead_row_count_;
    }
    return status_.ok();
  }

  void begin_partition(const RecordKey& key) {
    partition_prefix_ = key.partition_prefix;
    partition_key_size_ = key.partition_key.size();
    partition_row_count_ = 0;
    is_partition_in_result_ = false;
    static_row_ = {};
    end_dead_range();
    load_partition_record(RecordKind::kPartitionTombstones, {});
  }

  void finish_partition() {
    if (static_row_.is_live && partition_row_count_ == 0 && request_.returns_static_only_rows) {
      append_row({.is_static_only = true});
    }
  }

  [[nodiscard]] bool is_selected_row(std::string_view clustering_key) const {
    if (request_.ranges.empty()) return true;
    const auto* range = std::partition_point(
        request_.ranges.begin(), request_.ranges.end(),
        [&](const ClusteringRange& candidate) { return !candidate.end.empty() && candidate.end <= clustering_key; });
    return range != request_.ranges.end() && range->start <= clustering_key;
  }

  [[nodiscard]] bool is_partition_full() const { return partition_row_count_ >= request_.partition_row_limit; }

  // Returns false if the page ends before the record at `key`.
  bool begin_record(std::string_view key, std::string_view record) {
    const uint32_t row_count = writer_.get_row_count();
    const size_t extra_count = extra_row_count_ != nullptr && row_count + dead_row_count_ > 0 ? *extra_row_count_ : 0;
    has_more_records_ = row_count >= request_.row_limit || dead_row_count_ + extra_count >= request_.dead_row_limit ||
                        (row_count > 0 && std::max(writer_.get_size_bytes(), scanned_bytes_) >= request_.byte_limit);
    if (has_more_records_) return false;
    last_key_.assign(key);
    dead_row_count_ += record.size() / kBytesPerDeadRow;
    return true;
  }

  absl::Status read_row(std::string_view key, std::string_view record) {
    const std::string_view clustering_key = key.substr(partition_prefix_.size() + 1);
    StoredRow row{.key = key, .record = record};
    const bool is_split = is_split_record(record);  // If so, the lookups of its fragments invalidate `record`.
    TIDEMARK_ASSIGN_OR_RETURN(row.covering_version, tombstones_.find_covering_version(clustering_key));
    TIDEMARK_ASSIGN_OR_RETURN(
        const LiveCells cells,
        read_live_cells(source_, row, request_, max_row_cost_bytes_ - static_row_.cost_bytes, cells_));
    scanned_bytes_ += cells.scanned_bytes;
    if (cells.is_live) {
      if (tracker_ != nullptr) tracker_->end_before_row(key);
      append_row({.clustering_key = clustering_key, .cells = cells.record});
    } else {
      if (tracker_ != nullptr) tracker_->add_dead_row(key, !is_split && is_deleted(row) ? 0 : request_.now_micros);
      ++dead_row_count_;
    }
    return absl::OkStatus();
  }

  void append_row(ResultRow row) {
    row.partition_key = std::string_view(partition_prefix_).substr(partition_prefix_.size() - partition_key_size_);
    row.static_cells = static_row_.record;
    writer_.append_row(row, !std::exchange(is_partition_in_result_, true));
    ++partition_row_count_;
  }

  RecordSource& source_;
  ShardId shard_id_;
  const ReadRequest& request_;
  DeadRangeTracker* tracker_;
  const size_t* extra_row_count_;
  size_t max_row_cost_bytes_;

  ReadResultWriter writer_;
  absl::Status status_;  // Set by visitors, which cannot return an error.
  std::string last_key_;
  std::string cells_;
  size_t scanned_bytes_ = 0;
  uint32_t dead_row_count_ = 0;
  bool has_more_records_ = false;

  std::string partition_prefix_;  // Empty before the first partition.
  size_t partition_key_size_ = 0;
  uint64_t partition_row_count_ = 0;
  bool is_partition_in_result_ = false;
  CoveringTombstones tombstones_{source_};
  LiveCells static_row_;
  std::string static_cells_;
};

}  // namespace

absl::StatusOr<std::string> read_page(RecordSource& source, ShardId shard_id, const ReadRequest& request,
                                      DeadRangeTracker* tracker, const size_t* extra_row_count) {
  absl::StatusOr<std::string> page = PageReader(source, shard_id, request, tracker, extra_row_count).read_page();
  if (page.ok()) return page;
  if (tracker != nullptr) *tracker = {};
  if (absl::IsOutOfRange(page.status()) && request.row_cost_limit != 0) return std::string(kOversizedResult);
  return page;
}

absl::Status make_fenced_error(const StoreName& store_name) {
  return absl::FailedPreconditionError(fmt::format("store {} was dropped", format_store_name(store_name)));
}

}  // namespace tidemark::storage

#include <fmt/format.h>

#include <algorithm>
#include <forward_list>
#include <vector>

#include "model/big_endian.h"
#include "model/explicit_timestamp.h"
#include "model/mutation.h"
#include "model/mutation_operation.h"
#include "model/partition_tombstones.h"
#include "model/token.h"

namespace tidemark {
namespace {

constexpr ClockMicros kMicrosPerSecond = 1'000'000;

// A thread keeps its decoding buffers between mutations unless one mutation exceeded this size.
constexpr size_t kMaxRetainedBytes = size_t{64} * 1024;

void read_header(ByteReader& reader, MutationHeader& header) {
  header.version.clock_micros = reader.read_fixed<ClockMicros>();
  header.version.logical_counter = reader.read_fixed<uint32_t>();
  header.version.writer_id = reader.read_fixed<uint64_t>();
  header.store_name.table_id = read_big_endian<uint64_t>(reader);
  header.store_name.generation = read_big_endian<uint32_t>(reader);
  header.store_name.format = reader.read_fixed<StoreFormat>();
  header.partition_key = reader.read_sized();
}

[[gnu::flatten]] MutationHeader read_header(ByteReader& reader) {
  MutationHeader header;
  read_header(reader, header);
  return header;
}

struct DecodingBuffers {
  std::vector<Cell> cells;
  std::string record;
};

enum class DecodingMode : uint8_t { kCheck, kSummarize, kExpand };

bool is_valid_attachment(std::string_view attachment);

// Only kExpand keeps the cells, so the other modes allocate nothing.
template <DecodingMode kMode>
class MutationDecoder {
 public:
  // kExpand requires `consume_record` and `buffers`.
  explicit MutationDecoder(std::string_view mutation, const RecordConsumer* consume_record = nullptr,
                           StoreFormat min_format = kPlainStoreFormat, DecodingBuffers* buffers = nullptr)
      : reader_(mutation),
        header_(read_header(reader_)),
        format_(std::clamp(header_.store_name.format, min_format, kCompactStoreFormat)),
        consume_record_(consume_record),
        buffers_(buffers) {}

  [[nodiscard]] const MutationHeader& get_header() const { return header_; }
  [[nodiscard]] const MutationSummary& get_summary() const { return summary_; }

  bool decode_operations() {
    if (header_.store_name.table_id == 0 || !is_supported_store_format(header_.store_name.format)) return false;
    if constexpr (kIsExpanding) buffers_->cells.clear();
    while (!reader_.is_at_end()) decode_operation(static_cast<MutationOperation>(reader_.read_fixed<uint8_t>()));
    finish_version();
    return reader_.is_ok();
  }

 private:
  static constexpr bool kIsExpanding = kMode == DecodingMode::kExpand;

  // Returns the version with which a change at `version` is stored.
  [[nodiscard]] Version get_stored_version(const Version& version, bool is_tombstone) const {
    return timestamp_micros_ ? make_explicit_version(*timestamp_micros_, is_tombstone) : version;
  }

  // Emits the remaining records of the changes that carry header_.version.
  void finish_version() {
    finish_timestamp();
    list_element_count_ = 0;
    ttl_start_micros_.reset();
  }

  // The same for timestamp_micros_.
  void finish_timestamp() {
    finish_row();
    if (deletes_partition_ || deletes_range_) {
      emit_record(RecordKind::kPartitionTombstones, {},
                  deletes_partition_ ? get_stored_version(header_.version, /*is_tombstone=*/true) : Version{});
    }
    has_row_ = deletes_partition_ = deletes_range_ = false;
    range_tombstones_.clear();
  }

  void check_attachment() {
    if (is_system_store(header_.store_name) || !is_valid_attachment(reader_.read_sized())) reader_.set_failed();
  }

  void decode_operation(MutationOperation operation) {
    switch (operation) {
      case MutationOperation::kRevisionGuards:
        reader_.read_sized();
        return;
      case MutationOperation::kKeepHistory:
        reader_.read_fixed<uint64_t>();
        read_number(UINT32_MAX);
        return;
      case MutationOperation::kAttachment:
        return check_attachment();
      case MutationOperation::kSetVersion:
        finish_version();
        header_.version = read_version(reader_);
        return;
      case MutationOperation::kAdvanceVersion:
        finish_version();
        ++header_.version.logical_counter;
        return;
      case MutationOperation::kSetTimestamp:
        finish_timestamp();
        timestamp_micros_ = reader_.read_varint() - 1;
        if (timestamp_micros_ == UINT64_MAX) timestamp_micros_.reset();
        return;
      case MutationOperation::kSetTtlStart:
        ttl_start_micros_ = reader_.read_varint();
        return;
      case MutationOperation::kDeletePartition:
        deletes_partition_ = true;
        return;
      case MutationOperation::kDeleteRange:
        return decode_range_tombstone();
      case MutationOperation::kBeginRow:
        return begin_row(RecordKind::kRow, reader_.read_sized());
      case MutationOperation::kBeginStaticRow:
        return begin_row(RecordKind::kStaticRow, {});
      case MutationOperation::kBeginVersionedStaticRow:
        begin_row(RecordKind::kStaticRow, {});
        row_version_ = read_version(reader_);
        return;
      case MutationOperation::kBeginVersionedRow:
        begin_row(RecordKind::kRow, reader_.read_sized());
        row_version_ = read_version(reader_);
        return;
      default:
        if (!has_row_) return reader_.set_failed();
        return decode_row_operation(operation);
    }
  }

  void decode_row_operation(MutationOperation operation) {
    if (operation == MutationOperation::kDeleteRow) {
      deletes_row_ = true;
      return;
    }
    if constexpr (kIsExpanding) return decode_cell(operation, buffers_->cells.emplace_back());
    Cell cell;
    decode_cell(operation, cell);
    row_column_mask_ |= uint32_t{1} << cell.attribute_id % 32;
    summary_.cells.commutes &= cell.is_element && !cell.is_tombstone;
  }

  void decode_cell(MutationOperation operation, Cell& cell) {
    cell.version = get_stored_version(
        row_version_, operation == MutationOperation::kDeleteCell || operation == MutationOperation::kDeleteElement);
    if (operation == MutationOperation::kSetRowMarker) {
      cell.attribute_id = kRowMarkerId;
      return read_expiry(cell);
    }
    cell.attribute_id = read_number(kRangeTombstoneId - 1);
    switch (operation) {
      case MutationOperation::kSetCell:
        break;
      case MutationOperation::kOverwriteCollection:
        cell.version = get_previous_version(cell.version);
        [[fallthrough]];
      case MutationOperation::kDeleteCell:
        cell.is_tombstone = true;
        break;
      case MutationOperation::kDeleteElement:
        cell.is_tombstone = true;
        [[fallthrough]];
      case MutationOperation::kSetElement:
        cell.is_element = true;
        cell.element_key = reader_.read_sized();
        break;
      case MutationOperation::kAppendListElement:
      case MutationOperation::kPrependListElement:
        cell.is_element = true;
        if constexpr (kIsExpanding)
          cell.element_key = make_list_key(operation == MutationOperation::kAppendListElement);
        summary_.has_list_addition = true;
        break;
      default:
        return reader_.set_failed();
    }
    if (cell.is_tombstone) return;
    cell.value = reader_.read_sized();
    read_expiry(cell);
  }

  uint32_t read_number(uint32_t max_value) {
    const uint64_t value = reader_.read_varint();
    if (value > max_value) reader_.set_failed();
    return static_cast<uint32_t>(value);
  }

  void read_expiry(Cell& cell) {
    const uint32_t ttl_seconds = read_number(UINT32_MAX);
    if (ttl_seconds == 0) return;
    const ClockMicros start_micros = ttl_start_micros_.value_or(row_version_.clock_micros);
    cell.expiry_micros = std::max(start_micros + ttl_seconds * kMicrosPerSecond, row_version_.clock_micros);
  }

  // Prepended keys precede appended keys and descend with the version.
  std::string_view make_list_key(bool is_append) {
    const uint64_t mask = is_append ? 0 : UINT64_MAX;
    std::string& key = element_keys_.emplace_front(1, static_cast<char>(is_append));
    append_big_endian(key, row_version_.clock_micros ^ mask);
    append_big_endian(key, static_cast<uint32_t>(row_version_.logical_counter ^ mask));
    append_big_endian(key, row_version_.writer_id ^ mask);
    append_big_endian(key, static_cast<uint32_t>(list_element_count_++ ^ mask));
    return key;
  }

  void decode_range_tombstone() {
    const std::string_view start = reader_.read_sized();
    const std::string_view end = reader_.read_sized();
    deletes_range_ = true;
    summary_.cells.commutes = false;
    if constexpr (!kIsExpanding) return;
    std::string& key = element_keys_.emplace_front();
    append_range_tombstone_key(key, start, end);
    range_tombstones_.push_back({.attribute_id = kRangeTombstoneId,
                                 .is_element = true,
                                 .is_tombstone = true,
                                 .element_key = key,
                                 .version = get_stored_version(header_.version, /*is_tombstone=*/true)});
  }

  void begin_row(RecordKind kind, std::string_view clustering_key) {
    finish_row();
    has_row_ = true;
    row_kind_ = kind;
    clustering_key_ = clustering_key;
    row_version_ = header_.version;
  }

  void finish_row() {
    if (!has_row_) return;
    emit_record(row_kind_, clustering_key_,
                deletes_row_ ? get_stored_version(row_version_, /*is_tombstone=*/true) : Version{});
    if constexpr (kIsExpanding) buffers_->cells.clear();
    deletes_row_ = false;
    row_column_mask_ = 0;
  }

  void emit_record(RecordKind kind, std::string_view clustering_key, const Version& delete_version) {
    if constexpr (kMode == DecodingMode::kSummarize)
      summarize_record(kind, clustering_key, delete_version != Version{});
    if (!kIsExpanding || !reader_.is_ok()) return;
    buffers_->record.clear();
    append_record(buffers_->record, format_, delete_version,
                  kind == RecordKind::kPartitionTombstones ? range_tombstones_ : buffers_->cells);
    if (!buffers_->record.empty()) (*consume_record_)(kind, clustering_key, buffers_->record);
  }

  void summarize_record(RecordKind kind, std::string_view clustering_key, bool is_deleted) {
    const bool is_row = kind != RecordKind::kPartitionTombstones;
    const uint32_t row_hash = is_row ? static_cast<uint32_t>(compute_token(clustering_key)) | 1 : ChangedCells::kAnyRow;
    ChangedCells& changed = summary_.cells;
    changed.row_hash = changed.column_mask == 0 || changed.row_hash == row_hash ? row_hash : ChangedCells::kAnyRow;
    changed.column_mask |= is_deleted || !is_row ? UINT32_MAX : row_column_mask_;
    changed.commutes &= is_counter_store(header_.store_name) && !is_deleted;
    const ClockMicros version_micros = is_row ? row_version_.clock_micros : header_.version.clock_micros;
    summary_.has_other_versions |= timestamp_micros_ || version_micros != header_micros_;
  }

  ByteReader reader_;
  MutationHeader header_;
  const ClockMicros header_micros_ = header_.version.clock_micros;
  StoreFormat format_;
  const RecordConsumer* consume_record_;
  DecodingBuffers* buffers_;
  MutationSummary summary_{.cells = {.commutes = true}};

  std::optional<ClockMicros> timestamp_micros_;  // The explicit one of the current changes.
  std::optional<ClockMicros> ttl_start_micros_;
  bool deletes_partition_ = false;
  bool deletes_range_ = false;
  std::vector<Cell> range_tombstones_;
  std::forward_list<std::string> element_keys_;  // Owns the keys that the mutation does not contain.
  uint32_t list_element_count_ = 0;

  bool has_row_ = false;
  bool deletes_row_ = false;
  RecordKind row_kind_ = RecordKind::kRow;
  std::string_view clustering_key_;
  Version row_version_;
  uint32_t row_column_mask_ = 0;
};

[[gnu::noinline]] bool is_valid_attachment(std::string_view attachment) {
  MutationDecoder<DecodingMode::kCheck> decoder(attachment);
  return is_system_store(decoder.get_header().store_name) && decoder.decode_operations();
}

}  // namespace

// Flattened and filled in place. Copying the fields just after storing them would defeat store forwarding.
[[gnu::flatten]] std::optional<MutationHeader> read_mutation_header(std::string_view mutation) {
  std::optional<MutationHeader> header(std::in_place);
  ByteReader reader(mutation);
  read_header(reader, *header);
  if (!reader.is_ok()) header.reset();
  return header;
}

std::optional<StoreName> get_fenced_store(const MutationHeader& header) {
  if (header.store_name != kFenceStore || header.partition_key.size() != kStoreNameBytes) return std::nullopt;
  ByteReader reader(header.partition_key);
  return read_store_name(reader);
}

bool expand_mutation(std::string_view mutation, RecordConsumer consume_record, StoreFormat min_format) {
  thread_local DecodingBuffers retained_buffers;
  DecodingBuffers temporary_buffers;
  return MutationDecoder<DecodingMode::kExpand>(
             mutation, &consume_record, min_format,
             mutation.size() > kMaxRetainedBytes ? &temporary_buffers : &retained_buffers)
      .decode_operations();
}

// Both are flattened, which keeps the reader in registers and removes what the mode does not use.
[[gnu::flatten]] bool is_well_formed_mutation(std::string_view mutation) {
  return MutationDecoder<DecodingMode::kCheck>(mutation).decode_operations();
}

[[gnu::flatten]] MutationSummary summarize_mutation(std::string_view mutation) {
  MutationDecoder<DecodingMode::kSummarize> decoder(mutation);
  decoder.decode_operations();
  return decoder.get_summary();
}

absl::Status validate_mutation(std::string_view mutation) {
  size_t max_clustering_key_bytes = 0;
  const auto measure_key = [&](RecordKind, std::string_view clustering_key, std::string_view) {
    max_clustering_key_bytes = std::max(max_clustering_key_bytes, clustering_key.size());
  };
  const std::optional<MutationHeader> header = read_mutation_header(mutation);
  if (!header || !expand_mutation(mutation, measure_key)) {
    return absl::InvalidArgumentError(
        fmt::format("mutation of {} bytes is malformed or has an unsupported store format", mutation.size()));
  }
  if (header->partition_key.size() > kMaxPartitionKeyBytes) {
    return absl::InvalidArgumentError(fmt::format("partition key of {} bytes exceeds the limit of {} bytes",
                                                  header->partition_key.size(), kMaxPartitionKeyBytes));
  }
  if (max_clustering_key_bytes > kMaxClusteringKeyBytes) {
    return absl::InvalidArgumentError(fmt::format("clustering key of {} bytes exceeds the limit of {} bytes",
                                                  max_clustering_key_bytes, kMaxClusteringKeyBytes));
  }
  return absl::OkStatus();
}

}  // namespace tidemark

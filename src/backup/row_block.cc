#include "backup/row_block.h"

#include <fmt/format.h>
#include <zstd.h>

#include <memory>

#include "backup/store.h"
#include "backup/timeouts.h"
#include "base/check.h"
#include "base/status_macros.h"
#include "model/mutation.h"
#include "model/token.h"

namespace tidemark::backup {
namespace {

constexpr size_t kMutationBytes = size_t{64} << 10;
constexpr size_t kCombinedBlockBytes = size_t{1} << 20;
constexpr ClockMicros kMicrosPerSecond = 1'000'000;

// The values are part of the backup format.
enum class Tag : uint8_t { kTable = 1, kPartition, kStaticRow, kRow, kValue, kElement, kRowMarker };

class BlockDecoder {
 public:
  BlockDecoder(std::string_view bytes, const WriteRequest& request, ClockMicros now_micros)
      : reader_(bytes), size_bytes_(bytes.size()), request_(request), now_micros_(now_micros) {}

  absl::StatusOr<BlockMutations> decode_items() {
    while (!reader_.is_at_end()) decode_item(reader_.read_fixed<Tag>());
    finish_mutation();
    if (!reader_.is_ok()) return absl::InvalidArgumentError("the row block is malformed");
    if (has_increment_) {
      return absl::InvalidArgumentError(
          "the backup has unsummed increments of a counter table that was restored through release 0.5; take another "
          "once all nodes run this release, or select the other tables");
    }
    return std::move(result_);
  }

 private:
  void decode_item(Tag tag) {
    switch (tag) {
      case Tag::kTable:
        return select_table(reader_.read_fixed<uint64_t>());
      case Tag::kPartition:
        finish_mutation();
        partition_key_ = reader_.read_sized();
        return;
      case Tag::kStaticRow:
        return select_row(std::nullopt);
      case Tag::kRow:
        return select_row(reader_.read_sized());
      case Tag::kValue:
      case Tag::kElement:
      case Tag::kRowMarker:
        return decode_cell(tag);
    }
    reader_.set_failed();
  }

  void select_table(uint64_t table_id) {
    finish_mutation();
    const auto target = request_.targets().find(table_id);
    store_name_ = target == request_.targets().end() ? std::nullopt : std::optional(get_store_name(target->second));
  }

  void select_row(std::optional<std::string_view> clustering_key) {
    clustering_key_ = clustering_key;
    is_row_begun_ = false;
    is_row_counted_ = !clustering_key;
  }

  void decode_cell(Tag tag) {
    const auto expiry_micros = static_cast<ClockMicros>(reader_.read_varint());
    const auto attribute_id = static_cast<AttributeId>(tag == Tag::kRowMarker ? 0 : reader_.read_varint());
    const std::string_view element_key = tag == Tag::kElement ? reader_.read_sized() : "";
    const std::string_view value = tag == Tag::kRowMarker ? "" : reader_.read_sized();
    if (!store_name_ || (expiry_micros != 0 && expiry_micros <= now_micros_)) return;
    has_increment_ |= tag == Tag::kElement && is_counter_store(*store_name_);
    if (!std::exchange(is_row_counted_, true)) count_row();
    if (get_offset() < request_.start_offset()) return;
    const auto ttl_seconds = static_cast<uint32_t>(
        expiry_micros == 0 ? 0
                           : (expiry_micros - now_micros_ - 1) / kMicrosPerSecond + 1 + kRestoredVersionAge.count());
    MutationBuilder& builder = begin_row();
    if (tag == Tag::kRowMarker) return builder.set_row_marker(ttl_seconds);
    if (tag == Tag::kValue) return builder.set_cell(attribute_id, value, ttl_seconds);
    builder.set_element(attribute_id, element_key, value, ttl_seconds);
  }

  // The pieces of a large row are adjacent.
  void count_row() {
    std::string key;
    append_fixed(key, store_name_->table_id);
    append_sized(key, partition_key_);
    const auto row_hash = static_cast<uint64_t>(compute_token(key.append(clustering_key_.value_or(""))));
    if (std::exchange(result_.last_row_hash, row_hash) == row_hash) return;
    if (result_.row_count++ == 0) result_.first_row_hash = row_hash;
  }

  [[nodiscard]] size_t get_offset() const { return size_bytes_ - reader_.get_remaining().size(); }

  // Returns a builder in which the current row is selected.
  MutationBuilder& begin_row() {
    if (builder_ && builder_->get_size_bytes() >= kMutationBytes) finish_mutation();
    if (!builder_) {
      builder_.emplace(*store_name_, partition_key_);
      result_.offsets.push_back(get_offset());
    }
    if (!std::exchange(is_row_begun_, true)) {
      clustering_key_ ? builder_->begin_row(*clustering_key_) : builder_->begin_static_row();
    }
    return *builder_;
  }

  void finish_mutation() {
    if (builder_) result_.mutations.push_back(builder_->finish_mutation());
    builder_.reset();
    is_row_begun_ = false;
  }

  ByteReader reader_;
  size_t size_bytes_;
  const WriteRequest& request_;
  ClockMicros now_micros_;
  BlockMutations result_;

  std::optional<StoreName> store_name_;  // Absent while a table is skipped.
  std::string_view partition_key_;
  std::optional<std::string_view> clustering_key_;  // Absent for the static row.
  std::optional<MutationBuilder> builder_;
  bool is_row_begun_ = false;
  bool is_row_counted_ = true;
  bool has_increment_ = false;  // A counter store would sum it wrongly under a new version.
};

}  // namespace

void RowBlockWriter::append_record(uint64_t table_id, std::string_view partition_key,
                                   std::optional<std::string_view> clustering_key, std::string_view record,
                                   bool counts_row) {
  if (record.empty()) return;
  if (partition_key_ != partition_key || *block_.table_ids().rbegin() != table_id) {
    if (block_.table_ids().empty() || *block_.table_ids().rbegin() != table_id) {
      block_.add_table_ids(table_id);
      append_fixed(bytes_, Tag::kTable);
      append_fixed(bytes_, table_id);
    }
    partition_key_ = partition_key;
    append_fixed(bytes_, Tag::kPartition);
    append_sized(bytes_, partition_key);
  }
  append_fixed(bytes_, clustering_key ? Tag::kRow : Tag::kStaticRow);
  if (clustering_key) append_sized(bytes_, *clustering_key);
  if (counts_row) block_.set_row_count(block_.row_count() + 1);
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    const bool is_marker = cell.attribute_id == kRowMarkerId;
    append_fixed(bytes_, is_marker ? Tag::kRowMarker : cell.is_element ? Tag::kElement : Tag::kValue);
    append_varint(bytes_, cell.expiry_micros);
    if (is_marker) continue;
    append_varint(bytes_, cell.attribute_id);
    if (cell.is_element) append_sized(bytes_, cell.element_key);
    append_sized(bytes_, cell.value);
  }
  TIDEMARK_CHECK(reader.is_ok(), "the store returned a malformed record of {} bytes", record.size());
}

absl::StatusOr<RowBlock> RowBlockWriter::finish_block(ClockMicros read_time_micros) {
  if (bytes_.size() > kMaxBlockBytes) {
    return absl::OutOfRangeError(fmt::format("a row of table id {:016x} makes a block of {} bytes; the limit is {}",
                                             *block_.table_ids().rbegin(), bytes_.size(), kMaxBlockBytes));
  }
  block_.set_compressed_rows(compress_bytes(bytes_));
  observe_version(read_time_micros);
  return std::move(block_);
}

absl::Status BlockCombiner::add_block(RowBlock block) {
  const std::string& frame = block.compressed_rows();
  if (ZSTD_getFrameContentSize(frame.data(), frame.size()) >= kCombinedBlockBytes)
    return consume_block_(std::move(block));
  TIDEMARK_ASSIGN_OR_RETURN(const std::string bytes, decompress_bytes(frame));
  bytes_ += bytes;
  block_.mutable_table_ids()->MergeFrom(block.table_ids());
  block_.set_row_count(block_.row_count() + block.row_count());
  block_.set_read_time_micros(std::max(block_.read_time_micros(), block.read_time_micros()));
  return bytes_.size() >= kCombinedBlockBytes ? flush_blocks() : absl::OkStatus();
}

absl::Status BlockCombiner::flush_blocks() {
  if (bytes_.empty()) return absl::OkStatus();
  block_.set_compressed_rows(compress_bytes(std::exchange(bytes_, {})));
  return consume_block_(std::exchange(block_, {}));
}

absl::Status shift_expiry_times(int64_t shift_micros, RowBlock& block) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string bytes, decompress_bytes(block.compressed_rows()));
  std::string shifted_bytes;
  ByteReader reader(bytes);
  while (!reader.is_at_end()) {
    const auto tag = reader.read_fixed<Tag>();
    append_fixed(shifted_bytes, tag);
    if (tag < Tag::kTable || tag > Tag::kRowMarker) reader.set_failed();
    if (tag == Tag::kTable) append_fixed(shifted_bytes, reader.read_fixed<uint64_t>());
    if (tag == Tag::kPartition || tag == Tag::kRow) append_sized(shifted_bytes, reader.read_sized());
    if (tag < Tag::kValue) continue;
    const auto expiry_micros = static_cast<int64_t>(reader.read_varint());
    append_varint(shifted_bytes, expiry_micros == 0 ? 0 : std::max<int64_t>(expiry_micros + shift_micros, 1));
    if (tag == Tag::kRowMarker) continue;
    append_varint(shifted_bytes, reader.read_varint());
    if (tag == Tag::kElement) append_sized(shifted_bytes, reader.read_sized());
    append_sized(shifted_bytes, reader.read_sized());
  }
  if (!reader.is_ok()) return absl::InvalidArgumentError("the row block is malformed");
  block.set_compressed_rows(compress_bytes(shifted_bytes));
  return absl::OkStatus();
}

absl::StatusOr<BlockMutations> decode_row_block(const WriteRequest& request, ClockMicros now_micros) {
  for (const auto& [table_id, store] : request.targets()) {
    if (!is_system_store(get_store_name(store))) continue;
    return absl::InvalidArgumentError(fmt::format("the target table_id={} is a system store", store.table_id()));
  }
  TIDEMARK_ASSIGN_OR_RETURN(const std::string bytes, decompress_bytes(request.block().compressed_rows()));
  TIDEMARK_ASSIGN_OR_RETURN(BlockMutations result, BlockDecoder(bytes, request, now_micros).decode_items());
  for (const std::string& mutation : result.mutations) TIDEMARK_RETURN_IF_ERROR(validate_mutation(mutation));
  return result;
}

}  // namespace tidemark::backup

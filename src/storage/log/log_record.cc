#include "storage/log/log_record.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/status_macros.h"
#include "storage/disk_errors.h"
#include "storage/log/log_options.h"

namespace tidemark::storage {
namespace {

enum class RecordType : uint16_t { kBatch = 1, kSeal = 2 };

struct RecordHeader {
  uint64_t header_checksum = 0;
  uint64_t data_checksum = 0;
  LogPosition synced_position = 0;  // Everything before it was durable when this record was written.
  uint32_t data_bytes = 0;
  uint16_t padding_bytes = 0;
  RecordType type{};
};
constexpr size_t kHeaderBytes = 32;
static_assert(sizeof(RecordHeader) == kHeaderBytes);

// The seed rejects the records of another disk, and those that a recycled file held at an earlier position.
uint64_t compute_header_checksum(const RecordHeader& header, uint64_t disk_id, LogPosition position) {
  constexpr size_t kSkippedBytes = sizeof(header.header_checksum);
  return XXH3_64bits_withSeed(reinterpret_cast<const char*>(&header) + kSkippedBytes, kHeaderBytes - kSkippedBytes,
                              disk_id ^ position);
}

std::optional<RecordHeader> decode_header(std::string_view bytes, uint64_t disk_id, LogPosition position) {
  if (bytes.size() < kHeaderBytes) return std::nullopt;
  RecordHeader header;
  std::memcpy(&header, bytes.data(), kHeaderBytes);
  if (header.type == RecordType{} || header.header_checksum != compute_header_checksum(header, disk_id, position))
    return std::nullopt;
  return header;
}

}  // namespace

std::string encode_seal(LogPosition group_position, std::span<const LogPosition> positions,
                        std::span<const std::string> indexes) {
  std::string data;
  append_varint(data, group_position);
  for (size_t batch_index = 0; batch_index < indexes.size(); ++batch_index) {
    if (indexes[batch_index].empty()) continue;
    append_varint(data, positions[batch_index] - group_position);
    append_sized(data, indexes[batch_index]);
  }
  return data;
}

std::optional<Seal> decode_seal(std::string_view data) {
  ByteReader reader(data);
  Seal seal{.group_position = reader.read_varint()};
  while (reader.is_ok() && !reader.is_at_end()) {
    const LogPosition position = seal.group_position + reader.read_varint();
    seal.indexes.emplace_back(position, reader.read_sized());
  }
  return reader.is_ok() ? std::optional(std::move(seal)) : std::nullopt;
}

size_t get_group_size(std::span<const std::string> batches, std::string_view seal) {
  size_t size_bytes = kHeaderBytes + seal.size();
  for (const std::string& batch : batches) size_bytes += kHeaderBytes + batch.size();
  return round_up_to_block(size_bytes);
}

std::vector<LogPosition> encode_group(uint64_t disk_id, LogPosition group_position,
                                      std::span<const std::string> batches, std::string_view seal,
                                      std::span<char> output) {
  size_t offset = 0;
  const auto encode_record = [&](RecordType type, std::string_view data) {
    TIDEMARK_CHECK(data.size() <= kMaxLogBatchBytes, "batch_bytes={}", data.size());
    const size_t end_offset = offset + kHeaderBytes + data.size();
    RecordHeader header{.data_checksum = compute_checksum(data),
                        .synced_position = group_position,
                        .data_bytes = static_cast<uint32_t>(data.size()),
                        .padding_bytes = static_cast<uint16_t>(
                            type == RecordType::kSeal ? round_up_to_block(end_offset) - end_offset : 0),
                        .type = type};
    header.header_checksum = compute_header_checksum(header, disk_id, group_position + offset);
    std::memcpy(output.data() + offset, &header, kHeaderBytes);
    std::copy(data.begin(), data.end(), output.data() + offset + kHeaderBytes);
    offset = end_offset;
  };
  std::vector<LogPosition> positions;
  positions.reserve(batches.size());
  for (const std::string& batch : batches) {
    positions.push_back(group_position + offset);
    encode_record(RecordType::kBatch, batch);
  }
  encode_record(RecordType::kSeal, seal);
  std::memset(output.data() + offset, 0, output.size() - offset);
  return positions;
}

std::string reencode_record(uint64_t disk_id, LogPosition position, const LogRecord& record) {
  RecordHeader header{
      .data_checksum = compute_checksum(record.data),
      .synced_position = record.group_position,
      .data_bytes = static_cast<uint32_t>(record.data.size()),
      .padding_bytes = static_cast<uint16_t>(record.next_position - position - kHeaderBytes - record.data.size()),
      .type = record.is_batch ? RecordType::kBatch : RecordType::kSeal};
  header.header_checksum = compute_header_checksum(header, disk_id, position);
  std::string bytes;
  append_fixed(bytes, header);
  return bytes.append(record.data);
}

SegmentReader::SegmentReader(std::unique_ptr<File> file, uint64_t disk_id, LogPosition base_position,
                             LogPosition limit_position, size_t window_bytes)
    : file_(std::move(file)),
      disk_id_(disk_id),
      base_position_(base_position),
      limit_position_(limit_position),
      window_bytes_(window_bytes) {}

absl::StatusOr<std::optional<LogRecord>> SegmentReader::read_record(LogPosition position) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view header_bytes, read_bytes(position, kHeaderBytes));
  const std::optional<RecordHeader> header = decode_header(header_bytes, disk_id_, position);
  if (!header) return std::nullopt;
  const LogPosition data_position = position + kHeaderBytes;
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view data, read_bytes(data_position, header->data_bytes));
  if (data.size() != header->data_bytes || compute_checksum(data) != header->data_checksum) {
    return std::nullopt;
  }
  return LogRecord{.is_batch = header->type == RecordType::kBatch,
                   .data = data,
                   .group_position = header->synced_position,
                   .next_position = data_position + data.size() + header->padding_bytes};
}

absl::StatusOr<LogPosition> SegmentReader::find_next_record(LogPosition position) {
  while (++position < limit_position_) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::optional<LogRecord> record, read_record(position));
    if (record) break;
  }
  return position;
}

absl::StatusOr<std::optional<LogPosition>> SegmentReader::find_continuation(LogPosition position) {
  const auto block = unreadable_blocks_.lower_bound(round_down_to_block(position));
  const bool is_unreadable = block != unreadable_blocks_.end() && *block < read_end_position_;
  for (LogPosition candidate = round_up_to_block(position + 1); candidate < limit_position_; candidate += kBlockBytes) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::string_view header_bytes, read_bytes(candidate, kHeaderBytes));
    const std::optional<RecordHeader> header = decode_header(header_bytes, disk_id_, candidate);
    if (header && header->synced_position > position) return candidate;
  }
  return is_unreadable ? std::optional(*block + kBlockBytes) : std::nullopt;
}

absl::Status SegmentReader::read_single_blocks(std::span<char> blocks, const absl::Status& error) {
  const auto read_block = [&](LogPosition position, std::span<char> block) {
    for (int count = 0; count <= kMaxReadRetryCount; ++count) {
      std::fill(block.begin(), block.end(), '\0');
      if (file_->read_at(position - base_position_, block).ok()) return true;
    }
    std::fill(block.begin(), block.end(), '\0');
    return false;
  };
  AlignedBuffer probe;
  for (size_t offset = 0; offset < blocks.size(); offset += kBlockBytes) {
    const LogPosition position = window_position_ + offset;
    const std::span<char> block = blocks.subspan(offset, kBlockBytes);
    if (read_block(position, block)) continue;
    // The block is bad only if it fails before and after another one is readable.
    TIDEMARK_ASSIGN_OR_RETURN(const uint64_t size_bytes, file_->get_size());
    if (!read_block(base_position_, probe.acquire_bytes(kBlockBytes)) &&
        !read_block(base_position_ + round_down_to_block(size_bytes - 1), probe.acquire_bytes(kBlockBytes))) {
      return error;
    }
    if (!read_block(position, block)) unreadable_blocks_.insert(position);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string_view> SegmentReader::read_bytes(LogPosition position, size_t size_bytes) {
  if (position >= limit_position_) return std::string_view();
  size_bytes = std::min(size_bytes, limit_position_ - position);
  read_end_position_ = position + size_bytes;
  if (position < window_position_ || position + size_bytes > window_position_ + window_.size()) {
    window_position_ = round_down_to_block(position);
    window_ = {};
    const LogPosition window_end = std::min(position + std::max(size_bytes, window_bytes_), limit_position_);
    const std::span<char> blocks = buffer_.acquire_bytes(round_up_to_block(window_end) - window_position_);
    const absl::StatusOr<size_t> count = file_->read_at(window_position_ - base_position_, blocks);
    if (!count.ok()) TIDEMARK_RETURN_IF_ERROR(read_single_blocks(blocks, count.status()));
    window_ = {blocks.data(), count.value_or(blocks.size())};
  }
  return window_.substr(std::min(position - window_position_, window_.size()), size_bytes);
}

}  // namespace tidemark::storage

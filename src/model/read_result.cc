#include "model/read_result.h"

#include <algorithm>
#include <cstring>

namespace tidemark {
namespace {

constexpr uint8_t kStartsPartition = 0x01;
constexpr uint8_t kIsStaticOnly = 0x02;

// The row count and the size of the resume position, which follows the rows.
constexpr size_t kHeaderBytes = 2 * sizeof(uint32_t);
// A bit of that size. The id precedes the resume position.
constexpr uint32_t kHasSnapshotId = uint32_t{1} << 31;

// Doubling would copy a result of a few dozen rows about twice, in five allocations.
constexpr size_t kSmallGrowthFactor = 16;
constexpr size_t kMaxSmallResultBytes = size_t{14} << 10;

}  // namespace

ReadResultReader::ReadResultReader(std::string_view result) : reader_(result) {
  row_count_ = reader_.read_fixed<uint32_t>();
  const auto size_field = reader_.read_fixed<uint32_t>();
  const size_t id_bytes = (size_field & kHasSnapshotId) != 0 ? sizeof(snapshot_id_) : 0;
  // The subtraction wraps for an excessive size, which fails the read.
  const std::string_view rows =
      reader_.read_bytes(reader_.get_remaining().size() - (size_field & ~kHasSnapshotId) - id_bytes);
  if (id_bytes != 0) snapshot_id_ = reader_.read_fixed<uint64_t>();
  resume_position_ = reader_.read_remaining();
  if (reader_.is_ok()) reader_ = ByteReader(rows);
}

bool ReadResultReader::read_row(ResultRow& row) {
  if (reader_.is_at_end()) return false;
  const auto flags = reader_.read_fixed<uint8_t>();
  if ((flags & kStartsPartition) != 0) {
    partition_key_ = reader_.read_sized();
    static_cells_ = reader_.read_sized();
  }
  row = {.partition_key = partition_key_,
         .static_cells = static_cells_,
         .clustering_key = reader_.read_sized(),
         .cells = reader_.read_sized(),
         .is_static_only = (flags & kIsStaticOnly) != 0};
  return reader_.is_ok();
}

bool attach_snapshot_id(std::string& result, uint64_t snapshot_id) {
  if (result == kOversizedResult) return true;
  const size_t position_bytes = ReadResultReader(result).get_resume_position().size();
  if (position_bytes == 0) return false;
  std::string id_bytes;
  append_fixed(id_bytes, snapshot_id);
  result.insert(result.size() - position_bytes, id_bytes);
  const uint32_t size_field = static_cast<uint32_t>(position_bytes) | kHasSnapshotId;
  std::memcpy(result.data() + sizeof(uint32_t), &size_field, sizeof(size_field));
  return true;
}

ReadResultWriter::ReadResultWriter() : bytes_(kHeaderBytes, '\0') {}

void ReadResultWriter::append_row(const ResultRow& row, bool starts_partition) {
  const size_t end_bytes = bytes_.size() + 2 * kMaxVarintBytes + row.partition_key.size() + row.static_cells.size() +
                           row.clustering_key.size() + row.cells.size();
  if (row_count_++ == 0) {
    bytes_.reserve(end_bytes);
  } else if (end_bytes > bytes_.capacity()) {
    bytes_.reserve(std::max(end_bytes, std::min(kSmallGrowthFactor * end_bytes, kMaxSmallResultBytes)));
  }
  bytes_.push_back(
      static_cast<char>((starts_partition ? kStartsPartition : 0) | (row.is_static_only ? kIsStaticOnly : 0)));
  if (starts_partition) {
    append_sized(bytes_, row.partition_key);
    append_sized(bytes_, row.static_cells);
  }
  append_sized(bytes_, row.clustering_key);
  append_sized(bytes_, row.cells);
}

std::string ReadResultWriter::finish_result(std::string_view resume_position) {
  const auto position_bytes = static_cast<uint32_t>(resume_position.size());
  std::memcpy(bytes_.data(), &row_count_, sizeof(row_count_));
  std::memcpy(bytes_.data() + sizeof(row_count_), &position_bytes, sizeof(position_bytes));
  bytes_.append(resume_position);
  return std::move(bytes_);
}

}  // namespace tidemark

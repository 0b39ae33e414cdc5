#include "model/read_result.h"

#include <cstring>

namespace tidemark {
namespace {

constexpr uint8_t kStartsPartition = 0x01;
constexpr uint8_t kIsStaticOnly = 0x02;

// The row count and the size of the resume position, which follows the rows.
constexpr size_t kHeaderBytes = 2 * sizeof(uint32_t);

}  // namespace

ReadResultReader::ReadResultReader(std::string_view result) : reader_(result) {
  row_count_ = reader_.read_fixed<uint32_t>();
  const auto position_bytes = reader_.read_fixed<uint32_t>();
  // The subtraction wraps for an excessive `position_bytes`, which fails the read.
  const std::string_view rows = reader_.read_bytes(reader_.get_remaining().size() - position_bytes);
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

ReadResultWriter::ReadResultWriter() : bytes_(kHeaderBytes, '\0') {}

void ReadResultWriter::append_row(const ResultRow& row, bool starts_partition) {
  if (row_count_++ == 0) {
    bytes_.reserve(kHeaderBytes + 2 * kMaxVarintBytes + row.partition_key.size() + row.static_cells.size() +
                   row.clustering_key.size() + row.cells.size());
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

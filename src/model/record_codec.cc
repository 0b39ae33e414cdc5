// The byte encoding of records. No other file depends on it.

#include <algorithm>
#include <cstring>

#include "model/record.h"

namespace tidemark {
namespace {

// The first byte of a record holds the format in its high four bits.
constexpr int kFormatShift = 4;
constexpr uint8_t kHasDeleteVersion = 0x01;

constexpr uint8_t kIsElement = 0x01;
constexpr uint8_t kIsTombstone = 0x02;
constexpr uint8_t kHasExpiry = 0x04;
constexpr uint8_t kKnownCellFlags = kIsElement | kIsTombstone | kHasExpiry;

constexpr size_t kMaxHeaderBytes = 1 + 2 * kVersionBytes;
constexpr size_t kMaxCellOverheadBytes = 1 + 3 * kMaxVarintBytes + kVersionBytes + sizeof(ClockMicros);

char* store_varint(char* position, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *position++ = static_cast<char>(value | 0x80);
  *position++ = static_cast<char>(value);
  return position;
}

char* store_sized(char* position, std::string_view bytes) {
  return std::copy(bytes.begin(), bytes.end(), store_varint(position, bytes.size()));
}

}  // namespace

RecordReader::RecordReader(std::string_view record) : reader_(record) {
  if (record.empty()) return;
  const auto header = reader_.read_fixed<uint8_t>();
  format_ = header >> kFormatShift;
  if (!is_supported_store_format(format_) || (header & 0x0f & ~kHasDeleteVersion) != 0) reader_.set_failed();
  stamp_ = read_version(reader_);
  if ((header & kHasDeleteVersion) != 0) delete_version_ = read_version(reader_);
}

bool RecordReader::read_cell(Cell& cell) {
  if (reader_.is_at_end()) return false;
  ByteReader reader = reader_;  // A local copy stays in registers.
  const auto flags = reader.read_fixed<uint8_t>();
  if ((flags & ~kKnownCellFlags) != 0) reader.set_failed();
  cell.attribute_id = static_cast<AttributeId>(reader.read_varint() - 1);
  cell.is_element = (flags & kIsElement) != 0;
  cell.is_tombstone = (flags & kIsTombstone) != 0;
  cell.version = read_version(reader);
  cell.expiry_micros = (flags & kHasExpiry) != 0 ? reader.read_fixed<ClockMicros>() : 0;
  cell.element_key = cell.is_element ? reader.read_sized() : std::string_view();
  cell.value = cell.is_tombstone ? std::string_view() : reader.read_sized();
  reader_ = reader;
  return reader.is_ok();
}

RecordWriter::RecordWriter(std::string& output, StoreFormat format, const Version& delete_version,
                           size_t size_hint_bytes)
    : output_(output),
      start_offset_(output.size()),
      end_offset_(start_offset_ + 1 + kVersionBytes),
      stamp_(delete_version) {
  output_.resize(start_offset_ + kMaxHeaderBytes + kMaxCellOverheadBytes + size_hint_bytes);
  const bool has_delete_version = delete_version != Version{};
  output_[start_offset_] = static_cast<char>(format << kFormatShift | (has_delete_version ? kHasDeleteVersion : 0));
  if (has_delete_version) {
    store_version(&output_[end_offset_], delete_version);
    end_offset_ += kVersionBytes;
  }
}

void RecordWriter::append_cell(const Cell& cell) {
  const size_t max_end_offset = end_offset_ + kMaxCellOverheadBytes + cell.element_key.size() + cell.value.size();
  if (max_end_offset > output_.size()) output_.resize(max_end_offset);
  char* const begin = output_.data();
  char* position = begin + end_offset_;
  *position++ = static_cast<char>((cell.is_element ? kIsElement : 0) | (cell.is_tombstone ? kIsTombstone : 0) |
                                  (cell.expiry_micros != 0 ? kHasExpiry : 0));
  position = store_varint(position, static_cast<AttributeId>(cell.attribute_id + 1));  // The row marker takes one byte.
  store_version(position, cell.version);
  position += kVersionBytes;
  if (cell.expiry_micros != 0) {
    std::memcpy(position, &cell.expiry_micros, sizeof(ClockMicros));
    position += sizeof(ClockMicros);
  }
  if (cell.is_element) position = store_sized(position, cell.element_key);
  if (!cell.is_tombstone) position = store_sized(position, cell.value);
  end_offset_ = position - begin;
  stamp_ = std::max(stamp_, cell.version);
}

void RecordWriter::finish_record() {
  store_version(&output_[start_offset_ + 1], stamp_);
  output_.resize(stamp_ == Version{} ? start_offset_ : end_offset_);
}

}  // namespace tidemark

// The byte encodings of records. No other file depends on them.

#include <algorithm>
#include <cstring>
#include <utility>

#include "model/record.h"

namespace tidemark {
namespace {

// The first byte of a record holds the format in its high four bits.
constexpr int kFormatShift = 4;
constexpr uint8_t kHasDeleteVersion = 0x01;
constexpr uint8_t kIsSplit = 0x02;  // Only in the compact format.

constexpr uint8_t kIsElement = 0x01;
constexpr uint8_t kIsTombstone = 0x02;
constexpr uint8_t kHasExpiry = 0x04;
constexpr uint8_t kPlainCellFlags = kIsElement | kIsTombstone | kHasExpiry;

// In the compact format, two further bits of a cell's flags select its version.
constexpr uint8_t kVersionMask = 0x18;
constexpr uint8_t kCurrentVersion = 0x00;
constexpr uint8_t kAlternateVersion = 0x08;
constexpr uint8_t kNewVersionOfSameWriter = 0x10;
constexpr uint8_t kNewVersion = 0x18;

// The high three bits are the distance from the previous cell's attribute id, or one of these codes.
constexpr int kAttributeShift = 5;
constexpr uint32_t kRowMarkerCode = 6;
constexpr uint32_t kLongDistanceCode = 7;

// Bounds for both formats.
constexpr size_t kMaxHeaderBytes = 1 + 2 * kVersionBytes;
constexpr size_t kMaxZeroFillBytes = size_t{16}
                                     << 10;  // A larger value is appended, which spares the fill of a resize.
constexpr size_t kMaxCellOverheadBytes = 1 + 7 * kMaxVarintBytes;

template <typename Integer>
char* store_fixed(char* position, Integer value) {
  std::memcpy(position, &value, sizeof(value));
  return position + sizeof(value);
}

char* store_sized(char* position, std::string_view bytes) {
  return std::copy(bytes.begin(), bytes.end(), store_varint(position, bytes.size()));
}

// Maps a difference modulo 2^64 to a number that is small if the difference is near zero.
uint64_t encode_zigzag(uint64_t difference) { return difference << 1 ^ (0 - (difference >> 63)); }
uint64_t decode_zigzag(uint64_t number) { return number >> 1 ^ (0 - (number & 1)); }

// Copies field by field. The wider loads of an assignment would stall until the preceding stores have retired.
void copy_version(const Version& source, Version& target) {
  target.clock_micros = source.clock_micros;
  target.logical_counter = source.logical_counter;
  target.writer_id = source.writer_id;
}

// Makes `version` the current one, and the current one the alternate. `version` may be the alternate.
void select_version(const Version& version, CellContext& context) {
  Version selected;
  copy_version(version, selected);
  copy_version(context.current_version, context.alternate_version);
  copy_version(selected, context.current_version);
}

// Stores `version` relative to the current one, which it replaces.
char* store_new_version(char* position, const Version& version, bool has_writer, CellContext& context) {
  const ClockMicros base_micros = context.current_version.clock_micros;
  position = base_micros == 0 ? store_fixed(position, version.clock_micros)
                              : store_varint(position, encode_zigzag(version.clock_micros - base_micros));
  position = store_varint(position, version.logical_counter);
  // The low half of a writer id is random, and the high half is small.
  if (has_writer) {
    position = store_varint(store_fixed(position, static_cast<uint32_t>(version.writer_id)), version.writer_id >> 32);
  }
  select_version(version, context);
  return position;
}

void read_new_version(ByteReader& reader, bool has_writer, CellContext& context) {
  const ClockMicros base_micros = context.current_version.clock_micros;
  Version version{.clock_micros = base_micros == 0 ? reader.read_fixed<ClockMicros>()
                                                   : base_micros + decode_zigzag(reader.read_varint()),
                  .logical_counter = static_cast<uint32_t>(reader.read_varint()),
                  .writer_id = has_writer ? reader.read_fixed<uint32_t>() : context.current_version.writer_id};
  if (has_writer) version.writer_id |= reader.read_varint() << 32;
  select_version(version, context);
}

// A cell's prefix is its flags, attribute id, version and expiry.
char* store_plain_prefix(char* position, uint8_t flags, const Cell& cell) {
  *position++ = static_cast<char>(flags);
  position = store_varint(position, static_cast<AttributeId>(cell.attribute_id + 1));  // The row marker takes one byte.
  store_version(position, cell.version);
  position += kVersionBytes;
  return cell.expiry_micros == 0 ? position : store_fixed(position, cell.expiry_micros);
}

void read_plain_prefix(ByteReader& reader, uint8_t flags, Cell& cell) {
  if ((flags & ~kPlainCellFlags) != 0) reader.set_failed();
  cell.attribute_id = static_cast<AttributeId>(reader.read_varint() - 1);
  cell.version = read_version(reader);
  cell.expiry_micros = (flags & kHasExpiry) != 0 ? reader.read_fixed<ClockMicros>() : 0;
}

char* store_compact_prefix(char* position, uint8_t flags, const Cell& cell, CellContext& context) {
  char* const flags_position = position++;
  const uint32_t distance = cell.attribute_id - std::exchange(context.attribute_id, cell.attribute_id);
  uint32_t attribute_code = distance;
  if (cell.attribute_id == kRowMarkerId) {
    attribute_code = kRowMarkerCode;
  } else if (distance >= kRowMarkerCode) {
    attribute_code = kLongDistanceCode;
    position = store_varint(position, distance);
  }
  uint8_t selector = kCurrentVersion;
  if (cell.version != context.current_version) {
    if (cell.version == context.alternate_version) {
      selector = kAlternateVersion;
      select_version(context.alternate_version, context);
    } else {
      selector = cell.version.writer_id == context.current_version.writer_id ? kNewVersionOfSameWriter : kNewVersion;
      position = store_new_version(position, cell.version, selector == kNewVersion, context);
    }
  }
  *flags_position = static_cast<char>(flags | selector | attribute_code << kAttributeShift);
  return cell.expiry_micros == 0 ? position : store_varint(position, cell.expiry_micros - cell.version.clock_micros);
}

void read_compact_prefix(ByteReader& reader, uint8_t flags, Cell& cell, CellContext& context) {
  const uint32_t attribute_code = flags >> kAttributeShift;
  if (attribute_code == kRowMarkerCode) {
    context.attribute_id = kRowMarkerId;
  } else {
    context.attribute_id +=
        attribute_code == kLongDistanceCode ? static_cast<uint32_t>(reader.read_varint()) : attribute_code;
  }
  if (const uint8_t selector = flags & kVersionMask; selector == kAlternateVersion) {
    select_version(context.alternate_version, context);
  } else if (selector != kCurrentVersion) {
    read_new_version(reader, selector == kNewVersion, context);
  }
  cell.attribute_id = context.attribute_id;
  copy_version(context.current_version, cell.version);
  cell.expiry_micros = (flags & kHasExpiry) != 0 ? cell.version.clock_micros + reader.read_varint() : 0;
}

}  // namespace

StoreFormat get_record_format(std::string_view record) {
  return record.empty() ? kPlainStoreFormat : static_cast<uint8_t>(record.front()) >> kFormatShift;
}

bool is_split_record(std::string_view record) { return !record.empty() && (record.front() & kIsSplit) != 0; }

RecordReader::RecordReader(std::string_view record) : reader_(record), format_(get_record_format(record)) {
  if (record.empty()) return;
  const auto header = reader_.read_fixed<uint8_t>();
  const uint8_t known_flags = format_ == kPlainStoreFormat ? kHasDeleteVersion : kHasDeleteVersion | kIsSplit;
  if ((format_ != kPlainStoreFormat && format_ != kCompactStoreFormat) || (header & 0x0f & ~known_flags) != 0)
    reader_.set_failed();
  const bool has_delete_version = (header & kHasDeleteVersion) != 0;
  if (format_ == kPlainStoreFormat) {
    reader_.read_bytes(kVersionBytes);  // The stamp.
    if (has_delete_version) delete_version_ = read_version(reader_);
  } else if (has_delete_version) {
    read_new_version(reader_, /*has_writer=*/true, context_);
    delete_version_ = context_.current_version;
  } else if (reader_.is_at_end() && (header & kIsSplit) == 0) {
    reader_.set_failed();
  }
}

[[gnu::flatten]] bool RecordReader::read_cell(Cell& cell) {
  if (reader_.is_at_end()) return false;
  ByteReader reader(reader_.get_remaining());  // A local copy stays in registers.
  const auto flags = reader.read_fixed<uint8_t>();
  if (format_ == kPlainStoreFormat) {
    read_plain_prefix(reader, flags, cell);
  } else {
    read_compact_prefix(reader, flags, cell, context_);
  }
  cell.is_element = (flags & kIsElement) != 0;
  cell.is_tombstone = (flags & kIsTombstone) != 0;
  cell.element_key = cell.is_element ? reader.read_sized() : std::string_view();
  cell.value = cell.is_tombstone ? std::string_view() : reader.read_sized();
  reader_ = reader;
  return reader.is_ok();
}

RecordWriter::RecordWriter(std::string& output, StoreFormat format, const Version& delete_version,
                           size_t size_hint_bytes)
    : output_(output), start_offset_(output.size()), format_(format), stamp_(delete_version) {
  const size_t min_size_bytes = start_offset_ + kMaxHeaderBytes + kMaxCellOverheadBytes;
  if (size_hint_bytes > kMaxZeroFillBytes) output_.reserve(min_size_bytes + size_hint_bytes);
  output_.resize(min_size_bytes + std::min(size_hint_bytes, kMaxZeroFillBytes));
  const bool has_delete_version = delete_version != Version{};
  char* position = &output_[start_offset_];
  *position++ = static_cast<char>(format << kFormatShift | (has_delete_version ? kHasDeleteVersion : 0));
  if (format == kPlainStoreFormat) {
    position += kVersionBytes;  // The stamp.
    if (has_delete_version) {
      store_version(position, delete_version);
      position += kVersionBytes;
    }
  } else if (has_delete_version) {
    position = store_new_version(position, delete_version, /*has_writer=*/true, context_);
  }
  end_offset_ = position - output_.data();
}

[[gnu::flatten]] void RecordWriter::append_cell(const Cell& cell) {
  const bool is_large = cell.value.size() > kMaxZeroFillBytes && !cell.is_tombstone;
  const size_t max_end_offset =
      end_offset_ + kMaxCellOverheadBytes + cell.element_key.size() + (is_large ? 0 : cell.value.size());
  if (max_end_offset > output_.size()) output_.resize(max_end_offset);
  char* const begin = output_.data();
  const uint8_t flags = (cell.is_element ? kIsElement : 0) | (cell.is_tombstone ? kIsTombstone : 0) |
                        (cell.expiry_micros != 0 ? kHasExpiry : 0);
  char* position = format_ == kPlainStoreFormat ? store_plain_prefix(begin + end_offset_, flags, cell)
                                                : store_compact_prefix(begin + end_offset_, flags, cell, context_);
  if (cell.is_element) position = store_sized(position, cell.element_key);
  if (is_large) [[unlikely]] {
    output_.resize(position - begin);
    append_sized(output_, cell.value);
    end_offset_ = output_.size();
  } else {
    if (!cell.is_tombstone) position = store_sized(position, cell.value);
    end_offset_ = position - begin;
  }
  if (cell.version > stamp_) copy_version(cell.version, stamp_);
}

void RecordWriter::mark_split() { output_[start_offset_] |= kIsSplit; }

void RecordWriter::finish_record() {
  if (format_ == kPlainStoreFormat) store_version(&output_[start_offset_ + 1], stamp_);
  output_.resize(stamp_ == Version{} && (output_[start_offset_] & kIsSplit) == 0 ? start_offset_ : end_offset_);
}

bool convert_record(std::string_view record, StoreFormat format, std::string& output) {
  output.clear();
  RecordReader reader(record);
  RecordWriter writer(output, format, reader.get_delete_version(), record.size());
  for (Cell cell; reader.read_cell(cell);) writer.append_cell(cell);
  writer.finish_record();
  return reader.is_ok();
}

}  // namespace tidemark

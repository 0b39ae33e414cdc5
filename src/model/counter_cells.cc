#include "model/counter_cells.h"

#include <xxhash.h>

#include <algorithm>

#include "model/big_endian.h"
#include "model/record_filter.h"

namespace tidemark {

IncrementId hash_request_id(std::string_view request_id) {
  const XXH128_hash_t hash = XXH3_128bits(request_id.data(), request_id.size());
  return {hash.high64, hash.low64};
}

std::string make_first_increment_key(ClockMicros version_micros) {
  std::string key;
  append_big_endian(key, version_micros);
  return key;
}

std::string make_increment_key(ClockMicros version_micros, const IncrementId& id, uint32_t index) {
  std::string key = make_first_increment_key(version_micros);
  append_varint(key, id.high);
  append_fixed(key, id.low);
  append_varint(key, index);
  return key;
}

bool TotalWriter::add_cell(const Cell& cell) {
  if (total_ && total_->attribute_id != cell.attribute_id) finish_counter();
  if (!total_) total_ = Cell{.attribute_id = cell.attribute_id, .is_tombstone = true};
  const bool is_newest = cell.version > total_->version;
  if (is_newest) total_->version = cell.version;
  if (cell.is_tombstone) return true;
  if (cell.value.size() < sizeof(sum_)) return false;
  const size_t prefix_bytes = cell.value.size() - sizeof(sum_);
  ByteReader number(cell.value.substr(prefix_bytes));
  sum_ += read_big_endian<uint64_t>(number);
  total_->is_tombstone = false;
  if (is_newest) value_prefix_ = cell.value.substr(0, prefix_bytes);
  return true;
}

void TotalWriter::finish_counter() {
  if (!total_) return;
  append_big_endian(value_prefix_, std::exchange(sum_, 0));
  if (!total_->is_tombstone) total_->value = value_prefix_;
  writer_.append_cell(*total_);
  total_.reset();
  value_prefix_.clear();
}

bool fold_increments(std::string_view record, const Version& covering_version,
                     absl::FunctionRef<bool(const Cell&)> is_folded, std::string& output) {
  output.clear();
  RecordReader reader(record);
  RecordWriter writer(output, reader.get_format(), reader.get_delete_version(), record.size());
  if (is_split_record(record)) writer.mark_split();
  TotalWriter totals(writer);
  bool are_values_valid = true;
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.version <= covering_version) continue;
    if (!cell.is_element || is_folded(cell)) {
      are_values_valid &= totals.add_cell(cell);
    } else {
      totals.finish_counter();
      writer.append_cell(cell);
    }
  }
  totals.finish_counter();
  writer.finish_record();
  return are_values_valid && reader.is_ok();
}

ClockMicros get_fold_time(std::string_view record) {
  ClockMicros fold_time = kNeverPurged;
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.is_element) fold_time = std::min(fold_time, cell.version.clock_micros);
  }
  return fold_time;
}

}  // namespace tidemark

#include "model/counter_cells.h"

#include <xxhash.h>

#include <algorithm>

#include "model/big_endian.h"
#include "model/record_filter.h"

namespace tidemark {
namespace {

// Removes the number from the end of `value`. Returns nullopt if `value` is too short.
std::optional<uint64_t> take_amount(std::string_view& value) {
  if (value.size() < sizeof(uint64_t)) return std::nullopt;
  ByteReader number(value.substr(value.size() - sizeof(uint64_t)));
  value.remove_suffix(sizeof(uint64_t));
  return read_big_endian<uint64_t>(number);
}

}  // namespace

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

bool CounterSum::add_cell(const Cell& cell) {
  std::string_view value = cell.value;
  const std::optional<uint64_t> amount = take_amount(value);
  if (amount) add_amount(cell.version, value, *amount);
  return amount.has_value();
}

bool CounterSum::subtract_cell(const Cell& cell) {
  std::string_view value = cell.value;
  const std::optional<uint64_t> amount = take_amount(value);
  amount_ -= amount.value_or(0);
  return amount.has_value();
}

void CounterSum::add_sum(const CounterSum& other) { add_amount(other.version_, other.value_prefix_, other.amount_); }

void CounterSum::add_amount(const Version& version, std::string_view value_prefix, uint64_t amount) {
  amount_ += amount;
  if (version <= version_) return;
  version_ = version;
  value_prefix_ = value_prefix;
}

std::string CounterSum::encode_value() const {
  std::string value = value_prefix_;
  append_big_endian(value, amount_);
  return value;
}

bool TotalWriter::add_cell(const Cell& cell) {
  if (total_ && total_->attribute_id != cell.attribute_id) finish_counter();
  if (!total_) total_ = Cell{.attribute_id = cell.attribute_id, .is_tombstone = true};
  total_->version = std::max(total_->version, cell.version);
  total_->is_tombstone &= cell.is_tombstone;
  return cell.is_tombstone || sum_.add_cell(cell);
}

void TotalWriter::finish_counter() {
  if (!total_) return;
  const std::string value = std::exchange(sum_, {}).encode_value();
  if (!total_->is_tombstone) total_->value = value;
  writer_.append_cell(*total_);
  total_.reset();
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

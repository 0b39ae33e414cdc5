#include "storage/engine/write_buffer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"
#include "base/prefetch.h"
#include "model/big_endian.h"
#include "model/record.h"
#include "storage/spill_heap.h"

namespace tidemark::storage {
namespace {

constexpr size_t kMinBlockBytes = 1024;
constexpr size_t kMaxBlockBytes = size_t{16} * 1024;

// An operand up to this size absorbs every write. A larger one absorbs only operands of at least half its size, so
// growing a collection or a list of range tombstones costs amortized logarithmic time.
constexpr size_t kSmallOperandBytes = 2048;

bool absorbs_record(const WriteBuffer::Operand& operand, size_t record_bytes) {
  return operand.size_bytes <= std::max(kSmallOperandBytes, 2 * record_bytes);
}

bool is_appendable_record(const WriteBuffer::Row& row, size_t record_bytes) {
  return record_bytes <= AppendedRecords::kMaxRecordBytes && row.operand.size_bytes <= kSmallOperandBytes;
}

// Merges row.operand, its appended records and `record`, which may be empty.
void merge_row(const WriteBuffer::Row& row, std::string_view record, std::string& result) {
  absl::InlinedVector<std::string_view, AppendedRecords::kMaxCount + 2> records;
  row.visit_latest_records([&](std::string_view input) { records.push_back(input); });
  if (!record.empty()) records.push_back(record);
  TIDEMARK_CHECK(merge_records(records, result), "one of {} records is malformed", records.size());
}

// A mutation of many small rows expands to ten times its size. The blocks of its buffer are large enough to spill.
size_t get_block_size(size_t allocated_bytes, size_t row_count) {
  constexpr size_t kMinSpillableRowCount = 1024;
  return row_count >= kMinSpillableRowCount ? SpillHeap::kMinBufferBytes
                                            : std::clamp(allocated_bytes, kMinBlockBytes, kMaxBlockBytes);
}

// Whether merging the records gives `newer`, because it overwrites each cell of `older`. May miss some such cases.
bool overwrites_record(std::string_view newer, std::string_view older) {
  RecordReader newer_reader(newer);
  RecordReader older_reader(older);
  if (older_reader.get_format() > newer_reader.get_format() || is_split_record(older) ||
      older_reader.get_delete_version() > newer_reader.get_delete_version()) {
    return false;
  }
  Cell newer_cell;
  for (Cell older_cell; older_reader.read_cell(older_cell);) {
    if (!newer_reader.read_cell(newer_cell) || std::is_neq(compare_cell_keys(newer_cell, older_cell)) ||
        newer_cell.version <= older_cell.version) {
      return false;
    }
  }
  return true;
}

}  // namespace

WriteBuffer::Entry::Entry(const Row& target) : row(&target) {
  const std::string_view key = target.key;
  std::array<uint64_t, 2> words{};
  if (key.size() > sizeof(words)) [[likely]] {
    std::memcpy(words.data(), key.data() + 1, sizeof(words));
  } else {
    std::memcpy(words.data(), key.data() + 1, key.size() - 1);
  }
  high = swap_bytes(words[0]);
  low = swap_bytes(words[1]);
}

void WriteBuffer::prefetch_slot(size_t hash) const {
  slots_.prefetch(Slot{hash, nullptr});
  __builtin_prefetch(free_begin_, 1);
  __builtin_prefetch(entries_.data() + entries_.size(), 1);
}

const WriteBuffer::Row* WriteBuffer::prefetch_row(size_t hash) const {
  const auto slot = slots_.find(Slot{hash, nullptr});
  if (slot == slots_.end()) return nullptr;
  prefetch_bytes(slot->row, 2 * kCacheLineBytes);
  return slot->row;
}

void WriteBuffer::prefetch_record(const Row& row, size_t record_bytes, const RecordCoverage& coverage) {
  const AppendedRecords& appended = row.appended;
  const bool needs_merge = !is_appendable_record(row, record_bytes) ||
                           (appended.count == AppendedRecords::kMaxCount && coverage.attribute_mask == 0);
  if (needs_merge) prefetch_bytes(row.operand.data, std::min<size_t>(row.operand.size_bytes, kSmallOperandBytes));
  prefetch_bytes(appended.data,
                 std::min<size_t>(appended.size_bytes + record_bytes + kCacheLineBytes, appended.capacity_bytes));
}

std::string_view WriteBuffer::merge_latest_records(const Row& row, std::string& storage) {
  if (row.appended.count == 0) return row.operand.get_record();
  merge_row(row, {}, storage);
  return storage;
}

size_t WriteBuffer::merge_record(size_t hash, std::string_view key, std::string_view record,
                                 const RecordCoverage& coverage) {
  const size_t previous_bytes = get_size_bytes();
  insert_record(hash, key, record, coverage);
  return get_size_bytes() - previous_bytes;
}

void WriteBuffer::insert_record(size_t hash, std::string_view key, std::string_view record,
                                const RecordCoverage& coverage) {
  Row probe{.key = key};
  const auto [slot, is_new] = slots_.insert(Slot{hash, &probe});
  if (!is_new) {
    if (!try_append_record(*slot->row, record, coverage)) merge_operand(*slot->row, record);
    return;
  }
  char* const storage = allocate_bytes(sizeof(Row) + key.size());
  slot->row = new (storage) Row{.key = {storage + sizeof(Row), key.size()}};
  std::copy(key.begin(), key.end(), storage + sizeof(Row));
  assign_record(slot->row->operand, record, record.size());
  entries_.emplace_back(*slot->row);
}

bool WriteBuffer::try_append_record(Row& row, std::string_view record, const RecordCoverage& coverage) {
  if (record.empty()) return true;
  if (!is_appendable_record(row, record.size())) return false;
  AppendedRecords& appended = row.appended;
  if (appended.try_replace_record(record, coverage)) return true;
  if (appended.count == AppendedRecords::kMaxCount) return false;
  if (const size_t capacity_bytes = appended.get_needed_capacity(record.size()))
    appended.move_records(allocate_bytes(capacity_bytes), capacity_bytes);
  appended.add_record(record, coverage);
  return true;
}

void WriteBuffer::merge_operand(Row& row, std::string_view record) {
  Operand& operand = row.operand;
  // An operand with appended records is small, and so absorbs every record.
  if (!absorbs_record(operand, record.size())) {
    operand = {.larger = new (allocate_bytes(sizeof(Operand))) Operand(operand)};
    return assign_record(operand, record, record.size());
  }
  if (record.size() > kMaxBlockBytes && row.appended.count == 0 && overwrites_record(record, operand.get_record())) {
    return assign_record(operand, record, record.size() + kSmallOperandBytes);
  }
  thread_local std::string small_result;
  std::string large_result;
  std::string& result = operand.size_bytes + record.size() <= kMaxBlockBytes ? small_result : large_result;
  merge_row(row, record, result);
  row.appended.clear_records();
  if (operand.larger != nullptr && absorbs_record(*operand.larger, result.size())) {
    const std::string merged = result;
    operand = *operand.larger;
    return merge_operand(row, merged);
  }
  assign_record(operand, result, result.size() + std::min(result.size() / 2, kSmallOperandBytes));
}

// Allocates `capacity_bytes` if `record` does not fit.
void WriteBuffer::assign_record(Operand& operand, std::string_view record, size_t capacity_bytes) {
  if (record.size() > operand.capacity_bytes) {
    operand.data = allocate_bytes(capacity_bytes);
    operand.capacity_bytes = static_cast<uint32_t>(capacity_bytes);
  }
  std::copy(record.begin(), record.end(), operand.data);
  operand.size_bytes = static_cast<uint32_t>(record.size());
}

char* WriteBuffer::allocate_bytes(size_t size_bytes) {
  size_bytes = (size_bytes + alignof(Row) - 1) / alignof(Row) * alignof(Row);
  if (size_bytes > free_bytes_) {
    const size_t block_bytes = std::max(size_bytes, get_block_size(allocated_bytes_, entries_.size()));
    // NOLINTNEXTLINE(modernize-avoid-c-arrays): uninitialized storage.
    char* const block = blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(block_bytes)).get();
    allocated_bytes_ += block_bytes;
    if (block_bytes - size_bytes < free_bytes_) return block;
    free_begin_ = block;
    free_bytes_ = block_bytes;
  }
  free_bytes_ -= size_bytes;
  return std::exchange(free_begin_, free_begin_ + size_bytes);
}

const WriteBuffer::Row* WriteBuffer::find_row(std::string_view key) const {
  Row probe{.key = key};
  const auto slot = slots_.find(Slot{hash_key(key), &probe});
  return slot == slots_.end() ? nullptr : slot->row;
}

std::vector<WriteBuffer::Entry> WriteBuffer::list_entries() const {
  std::vector<Entry> entries = entries_;
  std::sort(entries.begin(), entries.end());
  return entries;
}

void WriteBuffer::update_order() {
  for (size_t index = ordered_entries_.size(); index < entries_.size(); ++index)
    ordered_entries_.insert(entries_[index]);
}

WriteBuffer::Iterator WriteBuffer::find_lower_bound(std::string_view key) const {
  const Row probe{.key = key};
  return ordered_entries_.lower_bound(Entry(probe));
}

}  // namespace tidemark::storage

#include "storage/engine/buffered_source.h"

#include "base/prefetch.h"
#include "base/status_macros.h"
#include "model/record.h"
#include "storage/engine/engine_file_system.h"
#include "storage/engine/large_read_scope.h"
#include "storage/rows/fragment_key.h"

namespace tidemark::storage {
namespace {

// The fixed cost of a record, in bytes copied.
constexpr size_t kRecordCostBytes = 1024;

// A read that has joined this many bytes of fragments counts as that of a large row.
constexpr size_t kLargeRowFragmentBytes = size_t{1} << 20;

constexpr size_t kPrefetchedRowCount = 24;
constexpr size_t kPrefetchedRowBytes = 4 * kCacheLineBytes;

template <typename RecordList>
void append_operands(const WriteBuffer::Row& row, RecordList& records) {
  row.visit_records([&](std::string_view record) { records.push_back(record); });
}

// Iterates over the rows of several buffers in a key range, in scan order.
class BufferCursor {
 public:
  BufferCursor(const WriteBufferList& buffers, const KeyRange& range, ScanDirection direction)
      : is_ascending_(direction == ScanDirection::kAscending) {
    for (const auto& buffer : buffers) {
      buffer->update_order();
      spans_.emplace_back(buffer->find_lower_bound(range.start), buffer->find_lower_bound(range.end));
      prefetch_rows(spans_.back());
    }
    find_next_row();
  }

  // Returns null at the end.
  [[nodiscard]] const WriteBuffer::Row* get_row() const { return row_; }

  [[nodiscard]] bool is_before(std::string_view left, std::string_view right) const {
    return is_ascending_ ? left < right : left > right;
  }

  // Appends the records of `key`, which is not after the current row, and advances past it.
  template <typename RecordList>
  void take_records(std::string_view key, RecordList& records) {
    while (row_ != nullptr && row_->key == key) {
      append_operands(*row_, records);
      is_ascending_ ? ++span_->first : --span_->second;
      find_next_row();
    }
  }

 private:
  using Span = std::pair<WriteBuffer::Iterator, WriteBuffer::Iterator>;

  // A row is usually followed by its key and its record. Without this, each would miss the cache in series.
  void prefetch_rows(Span span) const {
    for (size_t count = 0; count < kPrefetchedRowCount && span.first != span.second; ++count)
      prefetch_bytes((is_ascending_ ? span.first++ : --span.second)->row, kPrefetchedRowBytes);
  }

  void find_next_row() {
    row_ = nullptr;
    for (Span& span : spans_) {
      if (span.first == span.second) continue;
      const WriteBuffer::Row* row = (is_ascending_ ? span.first : std::prev(span.second))->row;
      if (row_ == nullptr || is_before(row->key, row_->key)) {
        row_ = row;
        span_ = &span;
      }
    }
  }

  bool is_ascending_;
  absl::InlinedVector<Span, 2> spans_;
  const WriteBuffer::Row* row_ = nullptr;
  Span* span_ = nullptr;  // Holds `row_`.
};

}  // namespace

absl::StatusOr<std::string_view> BufferedSource::merge_and_charge(std::string_view key, const RecordList& records,
                                                                  std::string& storage) {
  size_t cost_bytes = kRecordCostBytes;
  for (const std::string_view record : records) cost_bytes += record.size();
  if (remaining_bytes_ == 0 || NonblockingReadScope::refuses_size(cost_bytes))
    return absl::ResourceExhaustedError("the read exceeds its work limit");
  // A long key is copied, hashed and compared, even if it has no record.
  remaining_bytes_ -= std::min(remaining_bytes_, std::max(cost_bytes, key.size()));
  if (is_fragment_key(key)) fragment_bytes_ += key.size() + cost_bytes - kRecordCostBytes;
  LargeReadScope::reserve_bytes(fragment_bytes_ < kLargeRowFragmentBytes ? cost_bytes : fragment_bytes_);
  if (records.size() <= 1) return records.empty() ? std::string_view() : records.front();
  if (!merge_records(records, storage)) return make_malformed_record_error(key);
  return storage;
}

absl::StatusOr<std::string_view> BufferedSource::get_record(std::string_view key) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view base_record, base_.get_record(key));
  RecordList records;
  if (!base_record.empty()) records.push_back(base_record);
  for (const auto& buffer : buffers_) {
    if (const WriteBuffer::Row* row = buffer->find_row(key)) append_operands(*row, records);
  }
  return merge_and_charge(key, records, merged_record_);
}

absl::Status BufferedSource::scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) {
  if (range.start >= range.end) return absl::OkStatus();
  BufferCursor cursor(buffers_, range, direction);
  absl::Status status;
  bool continues = true;
  std::string storage;
  const auto visit_key = [&](std::string_view key, RecordList records) {
    cursor.take_records(key, records);
    const absl::StatusOr<std::string_view> record = merge_and_charge(key, records, storage);
    if (!record.ok()) status = record.status();
    continues = record.ok() && visit_record(key, *record);
  };
  TIDEMARK_RETURN_IF_ERROR(base_.scan_records(range, direction, [&](std::string_view key, std::string_view record) {
    while (continues && cursor.get_row() != nullptr && cursor.is_before(cursor.get_row()->key, key)) {
      visit_key(cursor.get_row()->key, {});
    }
    if (continues) visit_key(key, {record});
    return continues;
  }));
  while (continues && cursor.get_row() != nullptr) visit_key(cursor.get_row()->key, {});
  return status;
}

}  // namespace tidemark::storage

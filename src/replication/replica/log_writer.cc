#include "replication/replica/log_writer.h"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"

namespace tidemark::replication {
namespace {

// A batch is submitted early at this size, which bounds it by this plus one record.
constexpr size_t kMaxBatchBytes = size_t{512} << 10;
// For a record's header and the disk marks, which must not make a large batch move.
constexpr size_t kSpareBytes = 128;
constexpr size_t kPrefetchDistanceBytes = 512;
constexpr size_t kMaxSpareBatchCount = 2;
// The cache misses of this many completions overlap.
constexpr size_t kCompletionGroupSize = 8;
constexpr size_t kTypicalRecordBytes = 256;

size_t get_field_size(uint64_t number) { return (std::bit_width(number | 1) + 6) / 7; }
size_t get_field_size(std::string_view bytes) { return get_field_size(bytes.size()) + bytes.size(); }

}  // namespace

Entry decode_logged_entry(std::string_view body, LogPosition position) {
  Entry entry;
  TIDEMARK_CHECK(decode_body(body, entry), "cannot decode the entry logged at position={}", position);
  return entry;
}

void LogWriter::append_record(const ShardRecord& record, Completion on_durable, Duration max_delay) {
  prepare_record(record.body.size());
  encode_value(open_batch_.data, record);
  if (EntryId entry_id; is_entry_record(record.type) && decode_body(record.body, entry_id))
    encode_value(open_batch_.index, IndexedEntry{record.shard_id, entry_id});
  finish_record(std::move(on_durable), max_delay);
}

void LogWriter::append_record(RecordType type, ShardId shard_id, const Entry& entry, Completion on_durable,
                              Duration max_delay) {
  const size_t body_bytes =
      std::apply([](const auto&... fields) { return (get_field_size(fields) + ...); }, entry.tie_fields());
  prepare_record(body_bytes);
  encode_value(open_batch_.data, type, shard_id, body_bytes, entry);
  encode_value(open_batch_.index, IndexedEntry{shard_id, {entry.stream, entry.sequence}});
  finish_record(std::move(on_durable), max_delay);
}

void LogWriter::prepare_record(size_t body_bytes) {
  std::string& data = open_batch_.data;
  if (const size_t size_bytes = data.size() + body_bytes + kSpareBytes; size_bytes > data.capacity())
    data.reserve(size_bytes);
  // A store that misses the cache stalls the next load of a value that was just stored in pieces.
  prefetch_bytes(data.data() + data.size() + kPrefetchDistanceBytes, std::min(body_bytes, kPrefetchDistanceBytes));
  prefetch_bytes(open_batch_.index.data() + open_batch_.index.size() + kCacheLineBytes, 1);
  prefetch_bytes(open_batch_.completions.data() + open_batch_.completions.size() + 2, 1);
}

void LogWriter::finish_record(Completion on_durable, Duration max_delay) {
  open_batch_.max_delay = std::min(open_batch_.max_delay, max_delay);
  if (!std::exchange(is_submission_deferred_, true)) {
    scheduler_.defer_task([this] {
      is_submission_deferred_ = false;
      submit_batch();
    });
  }
  open_batch_.completions.push_back(std::move(on_durable));
  if (open_batch_.data.size() >= kMaxBatchBytes && !is_atomic_) submit_batch();
}

void LogWriter::append_atomically(absl::FunctionRef<void()> append_records) {
  is_atomic_ = true;
  append_records();
  is_atomic_ = false;
}

void LogWriter::submit_batch() {
  if (open_batch_.completions.empty()) return;
  for (const uint64_t disk_id : unlogged_disk_ids_) {
    PeerDisk& disk = disk_marks_[disk_id];
    disk.is_logged = true;
    std::string body;
    encode_value(body, DiskMarkRecord{disk_id, disk.mark});
    encode_value(open_batch_.data, ShardRecord{RecordType::kDiskMark, ShardId{}, body});
  }
  unlogged_disk_ids_.clear();
  open_batch_.min_position = log_.get_end_position();
  Batch& batch = submitted_batches_.emplace_back(std::exchange(open_batch_, {}));
  if (!spare_batches_.empty()) {
    open_batch_ = std::move(spare_batches_.back());
    spare_batches_.pop_back();
  }
  open_batch_.data.reserve(std::min(batch.data.size(), kMaxBatchBytes) + kSpareBytes);
  open_batch_.completions.reserve(batch.completions.size());
  open_batch_.index.reserve(batch.index.size());
  log_.append_batch(std::move(batch.data), batch.index, batch.max_delay,
                    [this](LogPosition position, std::string data) { complete_batch(position, std::move(data)); });
}

void LogWriter::complete_batch(LogPosition position, std::string data) {
  disk_evidence_.record_position(position + 1);
  Batch& batch = submitted_batches_.front();
  ByteReader reader(data);
  std::array<ShardRecord, kCompletionGroupSize> records;
  for (size_t first_index = 0; first_index < batch.completions.size(); first_index += records.size()) {
    const std::span group(records.data(), std::min(records.size(), batch.completions.size() - first_index));
    for (ShardRecord& record : group) {
      decode_value(reader, record);
      if (is_entry_record(record.type))
        prefetch_members(record.shard_id, static_cast<RegionIndex>(record.body.front()));
    }
    for (const ShardRecord& record : group) {
      if (is_entry_record(record.type)) prefetch_queues(record.shard_id, static_cast<RegionIndex>(record.body.front()));
    }
    for (size_t index = 0; index < group.size(); ++index) {
      const std::string_view next_bytes = reader.get_remaining();
      prefetch_bytes(next_bytes.data() + std::min(next_bytes.size(), index * kTypicalRecordBytes), kTypicalRecordBytes);
      batch.completions[first_index + index](position, group[index].body);
    }
  }
  std::vector<Task> final_tasks = std::move(batch.final_tasks);
  if (spare_batches_.size() < kMaxSpareBatchCount && data.capacity() <= 2 * kMaxBatchBytes) {
    data.clear();
    batch.index.clear();
    batch.completions.clear();
    spare_batches_.push_back({std::move(data), std::move(batch.index), std::move(batch.completions)});
  }
  submitted_batches_.pop_front();
  for (Task& task : final_tasks) task();
}

void LogWriter::call_when_durable(Task task) {
  if (open_batch_.completions.empty() && submitted_batches_.empty()) return task();
  (open_batch_.completions.empty() ? submitted_batches_.back() : open_batch_).final_tasks.push_back(std::move(task));
}

LogPosition LogWriter::get_completed_position() const {
  return submitted_batches_.empty() ? log_.get_end_position() : submitted_batches_.front().min_position;
}

bool LogWriter::record_mark(uint64_t disk_id, DurableMark mark) {
  PeerDisk& disk = disk_marks_[disk_id];
  if (mark.position <= disk.mark.position) return false;
  disk.mark = mark;
  if (std::exchange(disk.is_logged, false)) unlogged_disk_ids_.push_back(disk_id);
  return true;
}

void LogWriter::store_mark(uint64_t disk_id, proto::DiskMark& disk) const {
  const auto found = disk_marks_.find(disk_id);
  if (found == disk_marks_.end() || found->second.mark.boot_id == 0) return;
  disk.set_disk_id(disk_id);
  disk.set_boot_id(found->second.mark.boot_id);
  disk.set_position(found->second.mark.position);
}

}  // namespace tidemark::replication

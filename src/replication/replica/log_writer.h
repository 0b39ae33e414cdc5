#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <vector>

#include "base/log.h"
#include "base/timer.h"
#include "replication/codec.h"
#include "replication/control.pb.h"
#include "replication/disk_evidence.h"
#include "replication/messages.h"

namespace tidemark::replication {

// The values are part of the log format.
enum class RecordType : uint8_t {
  kEntry = 1,             // An Entry of any stream.
  kLocal = 2,             // A LocalRecord.
  kState = 3,             // A proto::ShardState.
  kDiskMark = 4,          // A DiskMarkRecord; its shard id is unused.
  kUnconfirmedEntry = 5,  // Since format 3. An Entry that arrived before its origin had synced it.
};

constexpr bool is_entry_record(RecordType type) {
  return type == RecordType::kEntry || type == RecordType::kUnconfirmedEntry;
}

// A log batch is a sequence of these.
struct ShardRecord {
  RecordType type{};
  ShardId shard_id{};
  std::string_view body;
  TIDEMARK_FIELDS(type, shard_id, body)
};

// A mutation that belongs to no stream.
struct LocalRecord {
  std::string_view mutation;
  TIDEMARK_FIELDS(mutation)
};

struct DiskMarkRecord {
  uint64_t disk_id = 0;
  DurableMark mark;
  TIDEMARK_FIELDS(disk_id, mark.boot_id, mark.position)
};

// The first fields of an Entry.
struct EntryId {
  RegionIndex stream = 0;
  Sequence sequence = 0;
  TIDEMARK_FIELDS(stream, sequence)
  auto operator<=>(const EntryId&) const = default;
};

// A batch's index has one of these for each of its entries.
struct IndexedEntry {
  ShardId shard_id{};
  EntryId entry_id;
  TIDEMARK_FIELDS(shard_id, entry_id)
};

// Calls `visit` for each record of `batch`. Returns false if the batch is malformed or `visit` returns false.
template <typename Visitor>
[[nodiscard]] bool visit_records(std::string_view batch, Visitor&& visit) {
  ByteReader reader(batch);
  while (!reader.is_at_end()) {
    ShardRecord record;
    decode_value(reader, record);
    if (!reader.is_ok() || !visit(record)) return false;
  }
  return true;
}

// For the completion of an entry's record. Views in the result point into `body`.
Entry decode_logged_entry(std::string_view body, LogPosition position);

// Collects the records of one loop iteration into a log batch. Each batch also
// records what this loop has newly seen of its peers' disks.
class LogWriter {
 public:
  // Receives the batch's position and the record's body.
  using Completion = Callback<LogPosition, std::string_view>;

  LogWriter(Scheduler& scheduler, Log& log, DiskEvidence& disk_evidence)
      : scheduler_(scheduler), log_(log), disk_evidence_(disk_evidence) {}

  // Completions run in call order, once the record is durable. It waits up to `max_delay` to share a sync.
  void append_record(const ShardRecord& record, Completion on_durable, Duration max_delay = {});

  // Copies the mutation only once.
  void append_record(RecordType type, ShardId shard_id, const Entry& entry, Completion on_durable,
                     Duration max_delay = {});

  template <typename Body>
  void append_record(RecordType type, ShardId shard_id, const Body& body, Completion on_durable,
                     Duration max_delay = {}) {
    body_buffer_.clear();
    encode_body(body_buffer_, body);
    append_record({type, shard_id, body_buffer_}, std::move(on_durable), max_delay);
  }

  // The records that `append_records` appends survive a crash together or not at all.
  void append_atomically(absl::FunctionRef<void()> append_records);

  // Calls `task` after the completion of the last appended record, or at once if that has run.
  void call_when_durable(Task task);

  // Every record of this loop before the returned position has completed.
  [[nodiscard]] LogPosition get_completed_position() const;

  // Remembers `mark` if it is the latest one seen of that disk, and returns whether it is.
  bool record_mark(uint64_t disk_id, DurableMark mark);

  // Fills `disk` with the latest mark of that disk, or leaves it empty.
  void store_mark(uint64_t disk_id, proto::DiskMark& disk) const;

  // Called in this order with the shard and the stream of an entry, shortly before its completion.
  Callback<ShardId, RegionIndex> prefetch_members = [](ShardId, RegionIndex) {};
  Callback<ShardId, RegionIndex> prefetch_queues = [](ShardId, RegionIndex) {};

 private:
  struct Batch {
    std::string data;
    std::string index;
    std::vector<Completion> completions;
    std::vector<Task> final_tasks;
    LogPosition min_position = 0;
    Duration max_delay = Duration::max();
  };
  struct PeerDisk {
    DurableMark mark;
    bool is_logged = true;
  };

  void prepare_record(size_t body_bytes);
  void finish_record(Completion on_durable, Duration max_delay);
  void submit_batch();
  void complete_batch(LogPosition position, std::string data);

  Scheduler& scheduler_;
  Log& log_;
  DiskEvidence& disk_evidence_;
  bool is_submission_deferred_ = false;
  Batch open_batch_;
  bool is_atomic_ = false;
  std::deque<Batch> submitted_batches_;
  std::vector<Batch> spare_batches_;  // Empty ones, whose buffers are still mapped and probably cached.
  std::string body_buffer_;
  std::map<uint64_t, PeerDisk> disk_marks_;
  std::vector<uint64_t> unlogged_disk_ids_;
};

}  // namespace tidemark::replication

#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "base/scratch_space.h"

namespace tidemark {

// An offset in a node's log, in bytes. It grows across segments and boots, and may skip values.
using LogPosition = uint64_t;

// Identifies a durable state of one disk. Peers remember it to detect a disk that was restored from an old copy.
struct DurableMark {
  uint32_t boot_id = 0;  // Random and nonzero.
  LogPosition position = 0;
};

struct LogBatch {
  LogPosition position = 0;
  std::string data;
};

// A run of damaged records.
struct LogGap {
  LogPosition start_position = 0;
  LogPosition end_position = 0;
  LogPosition boot_end_position = 0;  // Of the boot that wrote the records.
  std::string index;                  // The concatenated indexes of the lost batches, as far as they survive.
  bool is_index_complete = false;
};

struct LogChunk {
  std::vector<LogBatch> batches;
  LogPosition next_position = 0;
  bool is_end = false;  // No durable batch lay at or after next_position when the read ran.
  absl::Status damage;  // DataLoss if the read has skipped damaged batches.
  std::vector<LogGap> gaps;
};

// One event loop's handle on the node's group-committed log, which all loops share. Callbacks run on that loop, never
// inside the call. A failed write or sync ends the process.
class Log {
 public:
  // Receives the batch's position, which is nonzero, and its data back.
  using AppendCallback = Callback<LogPosition, std::string>;

  virtual ~Log() = default;

  // Appends `data` atomically. `on_durable` runs once the batch survives power
  // loss; callbacks run in call order. On a full disk the batch waits until space returns. `index`, a short
  // description of the data, is stored with the next write, and is returned in the LogGap if the batch is damaged.
  // The batch waits up to `max_delay` to share the sync of a later one, of any loop.
  virtual void append_batch(std::string data, std::string index, Duration max_delay, AppendCallback on_durable) = 0;

  // Reads the durable batches of all loops from `start`, which is the position of a batch, a next_position, or at
  // most get_begin_position() for the oldest batch. Stops after about `max_bytes`. An error is an I/O
  // error that may end, or DataLoss for a missing file.
  virtual void read_batches(LogPosition start, size_t max_bytes, Callback<absl::StatusOr<LogChunk>> on_done) = 0;

  // This loop no longer needs the batches before `position`. A segment is removed once every loop has released it.
  virtual void release_before(LogPosition position) = 0;

  // On the log's volume.
  virtual ScratchSpace& get_scratch_space() = 0;

  [[nodiscard]] virtual LogPosition get_begin_position() const = 0;

  // The end of the durable batches. Every batch appended after this call has at least this position.
  [[nodiscard]] virtual LogPosition get_end_position() const = 0;

  // True while the disk is nearly full or too many bytes await a sync; the caller then refuses new writes.
  [[nodiscard]] virtual bool is_overloaded() const = 0;

  // True from well before the disk is nearly full; the caller then retains no batch for the sake of other nodes.
  [[nodiscard]] virtual bool is_space_low() const = 0;

  // Whether a read has found damage in a part of the log that is still retained.
  [[nodiscard]] virtual bool has_damage() const = 0;

  // Random and nonzero, chosen when the log was created.
  [[nodiscard]] virtual uint64_t get_disk_id() const = 0;
  [[nodiscard]] virtual uint32_t get_boot_id() const = 0;

  // Whether this log's history includes boot `mark.boot_id` and that boot's end position reached `mark.position`.
  [[nodiscard]] virtual bool contains_mark(DurableMark mark) const = 0;
};

}  // namespace tidemark

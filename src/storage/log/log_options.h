#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/thread_options.h"

namespace tidemark::storage {

// The largest batch that a log accepts.
inline constexpr size_t kMaxLogBatchBytes = size_t{1} << 30;

// An idle log seals its last group after this time, until which a power loss makes damage to that group look like a
// torn write. It is below the time that an acknowledgement takes between regions. See journal/damage-repair.md.
inline constexpr std::chrono::milliseconds kSealDelay{20};

struct LogOptions {
  // A new segment holds a quarter of the retained bytes, within these bounds, or one larger group.
  uint64_t min_segment_bytes = uint64_t{2} << 20;
  uint64_t max_segment_bytes = uint64_t{64} << 20;
  // A small write that reaches unwritten space is extended by this many zeros, so that the following writes change no
  // file metadata.
  size_t zero_fill_bytes = size_t{256} << 10;
  // Released segments that are kept for reuse while the log is busy.
  size_t max_spare_segments = 16;
  // The log is overloaded while the volume has less free space than this, and less than an eighth of its size. That
  // leaves room for flushes of the row store.
  uint64_t min_free_bytes = uint64_t{256} << 20;
  // The log is overloaded while more bytes await a sync.
  size_t max_queued_bytes = size_t{128} << 20;
  // The shortest time between the starts of two commits. One millisecond saves CPU at medium load, but adds up to that
  // much to each of a write's two syncs, so it is off. Set it where CPU or disk operations are scarcer than latency.
  // See journal/replication-log.md.
  std::chrono::microseconds min_commit_interval{0};
  ThreadOptions writer_thread;
};

}  // namespace tidemark::storage

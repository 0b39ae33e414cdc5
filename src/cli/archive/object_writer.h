// Collects items from several threads into consecutively numbered objects.
#pragma once

#include <functional>

#include "backup/archive_store.h"
#include "base/mutex.h"

namespace tidemark::cli {

class ObjectWriter {
 public:
  // Every object but the one of flush_items has `complete_micros`. `store` must outlive the writer.
  ObjectWriter(backup::ArchiveStore& store, std::function<std::string(uint64_t index)> get_name, uint64_t first_index,
               ClockMicros complete_micros)
      : store_(store), get_name_(std::move(get_name)), complete_micros_(complete_micros), next_index_(first_index) {}

  // Writes an object once it has reached `max_object_bytes`.
  absl::Status add_item(ShardId shard_id, std::string data, size_t max_object_bytes, bool is_movable_part = false);

  // Writes the remaining items, and returns the index of the next object.
  absl::StatusOr<uint64_t> flush_items(ClockMicros complete_micros);

 private:
  backup::ArchiveObject take_object(ClockMicros complete_micros) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  backup::ArchiveStore& store_;
  const std::function<std::string(uint64_t)> get_name_;
  const ClockMicros complete_micros_;
  Mutex mutex_;
  backup::ArchiveObject object_ ABSL_GUARDED_BY(mutex_);
  size_t size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t next_index_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::cli

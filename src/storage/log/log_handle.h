#pragma once

#include "base/log.h"
#include "storage/log/segmented_log.h"

namespace tidemark::storage {

// The methods of Log that every driver of a SegmentedLog answers from memory.
class LogHandle : public Log {
 public:
  // `log` must outlive the handle.
  explicit LogHandle(const SegmentedLog& log) : log_(log) {}

  [[nodiscard]] LogPosition get_begin_position() const final { return log_.get_begin_position(); }
  [[nodiscard]] LogPosition get_end_position() const final { return log_.get_end_position(); }
  [[nodiscard]] bool has_damage() const final { return log_.has_damage(); }
  [[nodiscard]] uint64_t get_disk_id() const final { return log_.get_disk_id(); }
  [[nodiscard]] uint32_t get_boot_id() const final { return log_.get_boot_id(); }
  [[nodiscard]] bool contains_mark(DurableMark mark) const final { return log_.contains_mark(mark); }

 private:
  const SegmentedLog& log_;
};

}  // namespace tidemark::storage

#pragma once

#include "base/bytes.h"
#include "clock/clock_synchronizer.h"

namespace tidemark::clock {

// The contents of the state file kCeilingFileName. A missing value counts as zero.
class ClockFile {
 public:
  // `environment` must outlive the object.
  explicit ClockFile(ClockEnvironment& environment) : environment_(environment) {
    ByteReader reader(environment.stored_ceiling);
    ceiling = reader.read_fixed<uint64_t>();
    reading_limit = reader.read_fixed<uint64_t>();
    kernel_boot_id_ = reader.read_fixed<uint64_t>();
    kernel_boot_micros_ = reader.read_fixed<uint64_t>();
  }

  // Relates a time server's present `time` to the machine's uptime.
  void record_time(ClockMicros time) {
    const BootTime boot_time = environment_.read_boot_time();
    kernel_boot_id_ = boot_time.kernel_boot_id;
    kernel_boot_micros_ = time - boot_time.uptime_micros;
  }

  // Returns the last recorded time plus the uptime since, or zero if the machine has rebooted.
  [[nodiscard]] ClockMicros measure_time() const {
    const BootTime boot_time = environment_.read_boot_time();
    const bool is_same_boot = kernel_boot_id_ != 0 && kernel_boot_id_ == boot_time.kernel_boot_id;
    return is_same_boot ? kernel_boot_micros_ + boot_time.uptime_micros : 0;
  }

  void persist_values(Task on_durable) const {
    std::string bytes;
    append_fixed(bytes, ceiling);
    append_fixed(bytes, reading_limit);
    append_fixed(bytes, kernel_boot_id_);
    append_fixed(bytes, kernel_boot_micros_);
    environment_.persist_ceiling(std::move(bytes), std::move(on_durable));
  }

  // Exceeds every time that this node has vouched for as a time server.
  ClockMicros ceiling = 0;
  // Exceeds every reading of this node that no time server's lease covered.
  ClockMicros reading_limit = 0;

 private:
  ClockEnvironment& environment_;
  uint64_t kernel_boot_id_ = 0;
  ClockMicros kernel_boot_micros_ = 0;  // The cluster time at an uptime of zero.
};

}  // namespace tidemark::clock

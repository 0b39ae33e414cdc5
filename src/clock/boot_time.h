#pragma once

#include <cstdint>

namespace tidemark::clock {

// A reading of CLOCK_BOOTTIME, which runs on across restarts of a process and cannot be set.
struct BootTime {
  uint64_t kernel_boot_id = 0;  // Readings are comparable if their ids are equal and nonzero.
  uint64_t uptime_micros = 0;
};

BootTime read_boot_time();

}  // namespace tidemark::clock

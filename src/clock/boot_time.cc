#include "clock/boot_time.h"

#include <ctime>
#include <fstream>
#include <string>

#include "base/checksum.h"

namespace tidemark::clock {
namespace {

uint64_t read_kernel_boot_id() {
  std::string text;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
  return text.empty() ? 0 : compute_checksum(text);
}

}  // namespace

BootTime read_boot_time() {
  static const uint64_t kKernelBootId = read_kernel_boot_id();
  timespec time{};
  if (clock_gettime(CLOCK_BOOTTIME, &time) != 0) return {};
  return {kKernelBootId, static_cast<uint64_t>(time.tv_sec * 1'000'000 + time.tv_nsec / 1000)};
}

}  // namespace tidemark::clock

#include "server/memory_monitor.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <algorithm>
#include <ctime>
#include <system_error>

#include "storage/process_memory.h"

namespace tidemark::server {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPurgePercent = 82;
constexpr size_t kScarcityPercent = 85;

// Pages are touched at no more than about one byte per nanosecond.
constexpr Duration kTimePerByte = 1ns;
constexpr Duration kMinCheckInterval = 5ms;
constexpr Duration kMaxCheckInterval = 1s;
constexpr Duration kWarningInterval = 1min;

// Each partly used huge page is wholly resident, which a smaller limit cannot afford.
constexpr size_t kMinHugePageLimitBytes = size_t{1} << 30;

// Returning a free page splits its huge page, so a node does that only near its limit, or when it has been idle: it
// has used less than this much CPU time in an interval. See journal/write-cost.md.
constexpr Duration kIdleInterval = 10s;
constexpr Duration kMaxIdleCpuTime = 1s;

Duration read_cpu_time() { return std::chrono::microseconds(std::clock() / (CLOCKS_PER_SEC / 1'000'000)); }

}  // namespace

MemoryMonitor::MemoryMonitor(size_t limit_bytes, const std::string& spill_directory,
                             std::function<void(bool)> on_scarcity)
    : limit_bytes_(limit_bytes),
      on_scarcity_(std::move(on_scarcity)),
      spill_heap_(storage::SpillHeap::install_heap(limit_bytes, spill_directory)),
      thread_("memory-monitor", kMaxCheckInterval, [] {}) {
  if (limit_bytes < kMinHugePageLimitBytes) {
    ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  } else {
    storage::retain_free_pages();
  }
  thread_.post_task([this] {
    while (thread_.sleep_for(check_memory())) {
    }
  });
}

void MemoryMonitor::release_pages_if_idle() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (limit_bytes_ < kMinHugePageLimitBytes || now < next_idle_check_time_) return;
  next_idle_check_time_ = now + kIdleInterval;
  const Duration cpu_time = read_cpu_time();
  if (cpu_time - std::exchange(checked_cpu_time_, cpu_time) < kMaxIdleCpuTime) storage::release_free_pages();
}

Duration MemoryMonitor::check_memory() {
  release_pages_if_idle();
  const size_t purge_bytes = limit_bytes_ / 100 * kPurgePercent;
  const size_t spilled_bytes = spill_heap_.get_region().get_allocated_bytes();
  size_t resident_bytes = storage::read_resident_bytes();
  if (resident_bytes + spilled_bytes > purge_bytes) {
    spill_heap_.get_region().evict_pages();
    storage::release_free_pages();
    resident_bytes = storage::read_resident_bytes();
  }
  spill_heap_.record_resident_bytes(resident_bytes);
  report_scarcity(resident_bytes, spilled_bytes);
  const auto free_bytes =
      static_cast<Duration::rep>(purge_bytes - std::min(purge_bytes, resident_bytes + spilled_bytes));
  return std::clamp(kTimePerByte * free_bytes, kMinCheckInterval, kMaxCheckInterval);
}

void MemoryMonitor::report_scarcity(size_t resident_bytes, size_t spilled_bytes) {
  const bool is_scarce = resident_bytes > limit_bytes_ / 100 * kScarcityPercent;
  if (std::exchange(is_scarce_, is_scarce) != is_scarce) on_scarcity_(is_scarce);
  const MonotonicTime now = std::chrono::steady_clock::now();
  if ((!is_scarce && spilled_bytes == 0) || now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  spdlog::warn(
      "memory is near its limit, so large requests are slower: resident_mib={} spilled_mib={} memory_limit_mib={}",
      resident_bytes >> 20, spilled_bytes >> 20, limit_bytes_ >> 20);
  if (const int error_number = spill_heap_.take_error_number()) {
    spdlog::warn("cannot spill buffers to the data directory: {}", std::generic_category().message(error_number));
  }
}

}  // namespace tidemark::server

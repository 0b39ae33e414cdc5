#include "server/memory_monitor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/check.h"

// jemalloc's control interface. Null in unit tests and with a sanitizer, which use another allocator.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace tidemark::server {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPurgePercent = 82;
constexpr size_t kScarcityPercent = 90;

// Pages are touched at no more than about one byte per nanosecond.
constexpr Duration kTimePerByte = 1ns;
constexpr Duration kMinCheckInterval = 5ms;
constexpr Duration kMaxCheckInterval = 1s;
constexpr Duration kWarningInterval = 1min;

// Each partly used huge page is wholly resident, which a smaller limit cannot afford.
constexpr size_t kMinHugePageLimitBytes = size_t{1} << 30;

void release_free_pages() {
  constexpr const char* kPurgeAllArenas = "arena.4096.purge";  // 4096 is MALLCTL_ARENAS_ALL.
  if (mallctl != nullptr) mallctl(kPurgeAllArenas, nullptr, nullptr, nullptr, 0);
}

}  // namespace

void retain_free_pages() {
  if (mallctl == nullptr) return;
  ssize_t never = -1;
  unsigned arena_count = 0;
  size_t size_bytes = sizeof(arena_count);
  TIDEMARK_CHECK(mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &never, sizeof(never)) == 0 &&
                     mallctl("arenas.narenas", &arena_count, &size_bytes, nullptr, 0) == 0,
                 "cannot configure jemalloc");
  for (unsigned index = 0; index < arena_count; ++index) {
    // Fails for an arena that is not initialized yet, to which the default above applies.
    mallctl(fmt::format("arena.{}.dirty_decay_ms", index).c_str(), nullptr, nullptr, &never, sizeof(never));
  }
}

MemoryMonitor::MemoryMonitor(size_t limit_bytes, std::function<void(bool)> on_scarcity)
    : limit_bytes_(limit_bytes),
      on_scarcity_(std::move(on_scarcity)),
      statistics_file_(::open("/proc/self/statm", O_RDONLY | O_CLOEXEC)),
      thread_("memory-monitor", kMaxCheckInterval, [] {}) {
  if (limit_bytes < kMinHugePageLimitBytes) ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  thread_.post_task([this] {
    while (thread_.sleep_for(check_memory())) {
    }
  });
}

size_t MemoryMonitor::read_resident_bytes() const {
  std::array<char, 128> text{};
  const ssize_t size_bytes = ::pread(statistics_file_.get_value(), text.data(), text.size(), 0);
  TIDEMARK_CHECK(size_bytes > 0, "cannot read /proc/self/statm: errno={}", errno);
  const std::pair<absl::string_view, absl::string_view> fields =
      absl::StrSplit(absl::string_view(text.data(), size_bytes), ' ');
  size_t page_count = 0;
  TIDEMARK_CHECK(absl::SimpleAtoi(fields.second, &page_count), "/proc/self/statm has no resident page count");
  return page_count * ::getpagesize();
}

Duration MemoryMonitor::check_memory() {
  const size_t purge_bytes = limit_bytes_ / 100 * kPurgePercent;
  size_t resident_bytes = read_resident_bytes();
  if (resident_bytes > purge_bytes) {
    release_free_pages();
    resident_bytes = read_resident_bytes();
  }
  const bool is_scarce = resident_bytes > limit_bytes_ / 100 * kScarcityPercent;
  if (std::exchange(is_scarce_, is_scarce) != is_scarce) on_scarcity_(is_scarce);
  if (const MonotonicTime now = std::chrono::steady_clock::now(); is_scarce && now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn("memory is near its limit, so fewer requests run at once: resident_mib={} memory_limit_mib={}",
                 resident_bytes >> 20, limit_bytes_ >> 20);
  }
  const auto free_bytes = static_cast<Duration::rep>(purge_bytes - std::min(purge_bytes, resident_bytes));
  return std::clamp(kTimePerByte * free_bytes, kMinCheckInterval, kMaxCheckInterval);
}

}  // namespace tidemark::server

// Subtracts an offset from CLOCK_MONOTONIC_RAW: the 64-bit count of nanoseconds in the file TIDEMARK_CLOCK_STOP_FILE.
// A test that raises the offset while the process is paused emulates a stop of the hardware clock.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const std::atomic<int64_t>* map_offset_file() {
  const char* path = std::getenv("TIDEMARK_CLOCK_STOP_FILE");  // NOLINT(concurrency-mt-unsafe): nothing sets it.
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  const void* address = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  return static_cast<const std::atomic<int64_t>*>(address);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  if (clock_id != CLOCK_MONOTONIC_RAW) return static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  static const std::atomic<int64_t>* stopped_nanos = map_offset_file();
  int64_t offset_nanos = -1;
  while (offset_nanos != *stopped_nanos) {  // The process may be paused between the two reads.
    offset_nanos = *stopped_nanos;
    if (syscall(SYS_clock_gettime, clock_id, time) != 0) return -1;
  }
  constexpr int64_t kNanosPerSecond = 1'000'000'000;
  const int64_t nanos = time->tv_sec * kNanosPerSecond + time->tv_nsec - offset_nanos;
  *time = {.tv_sec = nanos / kNanosPerSecond, .tv_nsec = nanos % kNanosPerSecond};
  return 0;
}

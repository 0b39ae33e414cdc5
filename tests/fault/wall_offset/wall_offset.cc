// Adds an offset to CLOCK_REALTIME: the 64-bit count of nanoseconds in the file TIDEMARK_WALL_OFFSET_FILE, which is
// read at every call. It replaces libfaketime, under which the server hangs at start-up.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  if (syscall(SYS_clock_gettime, clock_id, time) != 0) return -1;
  if (clock_id != CLOCK_REALTIME) return 0;
  const char* path = std::getenv("TIDEMARK_WALL_OFFSET_FILE");  // NOLINT(concurrency-mt-unsafe): nothing sets it.
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  int64_t offset_nanos = 0;
  if (read(descriptor, &offset_nanos, sizeof(offset_nanos)) != sizeof(offset_nanos)) std::abort();
  close(descriptor);
  constexpr int64_t kNanosPerSecond = 1'000'000'000;
  const int64_t nanos = time->tv_sec * kNanosPerSecond + time->tv_nsec + offset_nanos;
  *time = {.tv_sec = nanos / kNanosPerSecond, .tv_nsec = nanos % kNanosPerSecond};
  return 0;
}

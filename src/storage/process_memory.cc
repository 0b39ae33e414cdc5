#include "storage/process_memory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "base/check.h"

// jemalloc's control interface. Null in unit tests and with a sanitizer, which use another allocator.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace tidemark::storage {

size_t read_resident_bytes() {
  static const int descriptor = ::open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  const ssize_t size_bytes = ::pread(descriptor, text.data(), text.size(), 0);
  TIDEMARK_CHECK(size_bytes > 0, "cannot read /proc/self/statm: errno={}", errno);
  const std::pair<absl::string_view, absl::string_view> fields =
      absl::StrSplit(absl::string_view(text.data(), size_bytes), ' ');
  size_t page_count = 0;
  TIDEMARK_CHECK(absl::SimpleAtoi(fields.second, &page_count), "/proc/self/statm has no resident page count");
  return page_count * ::getpagesize();
}

void release_free_pages() {
  constexpr const char* kPurgeAllArenas = "arena.4096.purge";  // 4096 is MALLCTL_ARENAS_ALL.
  if (mallctl != nullptr) mallctl(kPurgeAllArenas, nullptr, nullptr, nullptr, 0);
}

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

}  // namespace tidemark::storage

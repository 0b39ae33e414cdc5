#include "storage/spill_region.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "base/check.h"

namespace tidemark::storage {
namespace {

constexpr size_t kRegionBytes = size_t{256} << 30;
constexpr int kReservationFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

// Each eviction visits every buffer.
constexpr size_t kMaxBufferCount = 4096;

// Ignored by default, so one that is pending at an exec is harmless.
constexpr int kEvictionSignal = SIGURG;
// The kernel rounds it up to its tick.
constexpr timespec kEvictionInterval{.tv_sec = 0, .tv_nsec = 1'000'000};

// Returns an invalid descriptor before Linux 6.7, and where a sandbox forbids userfaultfd.
net::FileDescriptor open_fault_descriptor() {
  constexpr uint64_t kAsynchronousWriteProtection = 1 << 15;  // UFFD_FEATURE_WP_ASYNC.
  net::FileDescriptor descriptor(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  uffdio_api request{.api = UFFD_API, .features = kAsynchronousWriteProtection};
  if (descriptor.is_valid() && ::ioctl(descriptor.get_value(), UFFDIO_API, &request) != 0) return {};
  return descriptor;
}

void handle_eviction_signal(int /*signal_number*/, siginfo_t* signal, void* /*context*/) {
  const int error_number = errno;
  if (signal->si_code == SI_TIMER) static_cast<const SpillRegion*>(signal->si_value.sival_ptr)->evict_pages();
  errno = error_number;
}

}  // namespace

SpillRegion::SpillRegion(std::string directory)
    : directory_(std::move(directory)), fault_descriptor_(open_fault_descriptor()) {
  struct sigaction action {};
  action.sa_sigaction = handle_eviction_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = kEvictionSignal;
  event.sigev_value.sival_ptr = this;
  if (::sigaction(kEvictionSignal, &action, nullptr) != 0 ||
      ::timer_create(CLOCK_PROCESS_CPUTIME_ID, &event, &eviction_timer_) != 0) {
    return;
  }
  void* start = ::mmap(nullptr, kRegionBytes, PROT_NONE, kReservationFlags, -1, 0);
  if (start == MAP_FAILED) return;
  start_ = static_cast<char*>(start);
  capacity_bytes_ = kRegionBytes;
}

void* SpillRegion::allocate_buffer(size_t size_bytes) {
  const size_t page_bytes = ::getpagesize();
  size_bytes = (size_bytes + page_bytes - 1) / page_bytes * page_bytes;
  const net::FileDescriptor file(::open(directory_.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  // Without allocated blocks, a full disk would raise SIGBUS at the first write to a page.
  if (!file.is_valid() || ::fallocate(file.get_value(), 0, 0, static_cast<off_t>(size_bytes)) != 0) return nullptr;
  char* buffer = reserve_addresses(size_bytes);
  if (buffer != nullptr &&
      ::mmap(buffer, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get_value(), 0) == buffer) {
    limit_mapping_rate(buffer, size_bytes);
    return buffer;
  }
  if (buffer != nullptr) release_buffer(buffer);
  errno = ENOMEM;
  return nullptr;
}

// Takes the first gap that fits.
char* SpillRegion::reserve_addresses(size_t size_bytes) {
  const MutexLock lock(mutex_);
  size_t offset = 0;
  for (const auto& [buffer, buffer_bytes] : buffer_sizes_) {
    const size_t buffer_offset = buffer - start_;
    if (buffer_offset - offset >= size_bytes) break;
    offset = buffer_offset + buffer_bytes;
  }
  if (capacity_bytes_ - offset < size_bytes || buffer_sizes_.size() == kMaxBufferCount) return nullptr;
  buffer_sizes_.emplace(start_ + offset, size_bytes);
  allocated_bytes_ += size_bytes;
  if (buffer_sizes_.size() == 1) update_eviction_timer();
  return start_ + offset;
}

// Makes each fault map one page. Otherwise a scan maps 50 MB within one tick (journal/memory-limit.md).
void SpillRegion::limit_mapping_rate(void* buffer, size_t size_bytes) const {
  ::madvise(buffer, size_bytes, MADV_RANDOM);  // Read-ahead would create huge pages.
  // The registration disables the kernel's fault-around. No page is ever protected.
  uffdio_register request{.range = {reinterpret_cast<uintptr_t>(buffer), size_bytes}, .mode = UFFDIO_REGISTER_MODE_WP};
  if (fault_descriptor_.is_valid()) ::ioctl(fault_descriptor_.get_value(), UFFDIO_REGISTER, &request);
}

void SpillRegion::release_buffer(void* buffer) {
  const size_t size_bytes = get_buffer_size(buffer);
  // munmap would let an unrelated mapping into the region, whose contents an eviction would destroy.
  TIDEMARK_CHECK(::mmap(buffer, size_bytes, PROT_NONE, kReservationFlags | MAP_FIXED, -1, 0) == buffer,
                 "cannot unmap a spilled buffer: size_bytes={} errno={}", size_bytes, errno);
  const MutexLock lock(mutex_);
  buffer_sizes_.erase(static_cast<char*>(buffer));
  allocated_bytes_ -= size_bytes;
  if (buffer_sizes_.empty()) update_eviction_timer();
}

size_t SpillRegion::get_buffer_size(void* buffer) const {
  const MutexLock lock(mutex_);
  return buffer_sizes_.at(static_cast<char*>(buffer));
}

void SpillRegion::evict_pages() const { ::madvise(start_, capacity_bytes_, MADV_DONTNEED); }

void SpillRegion::update_eviction_timer() {
  const itimerspec schedule = buffer_sizes_.empty() ? itimerspec{} : itimerspec{kEvictionInterval, kEvictionInterval};
  ::timer_settime(eviction_timer_, 0, &schedule, nullptr);
}

}  // namespace tidemark::storage

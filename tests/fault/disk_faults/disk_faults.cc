// Injects disk faults into the process that preloads this library, for the files below $DISK_FAULT_ROOT.
// tests/support/faulty_disk.py controls it through these files in $DISK_FAULT_CONTROL:
//
//   full       While it exists, no file can be created or grow, and the volume reports no free space.
//   free-bytes Holds the free space that the volume reports. Writes are not limited.
//   quota      While it exists, a write that extends a path that contains its text fails with EDQUOT.
//   fail-read  Holds a count, a space and a text. That many reads of paths that contain the text fail with EIO.
//   bad-block  Holds an inode number, an offset, and 1 if only one read is affected. A read of that byte fails with
//              EIO. As in Linux, a buffered read that starts in an earlier page is short instead.
//   fail-sync  The next sync or synchronous write of a path that contains its text fails with EIO, and removes it.
//   slow-sync  Holds milliseconds, a space and a text. Each sync or synchronous write of a path that contains the
//              text takes that much longer.
//   crash      The process kills itself after as many further file operations as its text says.
//   events     Written here, before each operation: what is needed to undo the operation if it is never synced.
//
// If $DISK_FAULT_CRASH_INDEX is set, the process kills itself before the file operation with that index. Appends
// to the replication log are not counted, because they would outnumber everything else.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <climits>
#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

// The C library's definition of a function that this file overrides.
#define REAL(name) reinterpret_cast<decltype(&::name)>(dlsym(RTLD_NEXT, #name))

namespace {

std::string read_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing calls setenv.
  return value == nullptr ? "" : value;
}

std::string get_control_path(const std::string& name) { return read_variable("DISK_FAULT_CONTROL") + "/" + name; }
std::string get_descriptor_path(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }
bool is_below_root(const std::string& path) { return (path + "/").starts_with(read_variable("DISK_FAULT_ROOT") + "/"); }
bool is_disk_full() { return access(get_control_path("full").c_str(), F_OK) == 0; }

int fail_with(int error_number) {
  errno = error_number;
  return -1;
}

void count_operation() {
  static std::atomic<uint64_t> operation_count;
  static std::atomic<uint64_t> armed_operation_count;
  uint64_t armed_limit = 0;
  const bool is_armed = static_cast<bool>(std::ifstream(get_control_path("crash")) >> armed_limit);
  if (std::to_string(operation_count++) == read_variable("DISK_FAULT_CRASH_INDEX") ||
      (is_armed && armed_operation_count++ == armed_limit)) {
    kill(getpid(), SIGKILL);
    pause();
  }
}

// Appends a line of tab-separated fields, then `data`, atomically.
void record_event(const std::string& fields, const std::string& data = "") {
  static const int descriptor =
      REAL(open)(get_control_path("events").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  const std::string event = fields + "\t" + std::to_string(data.size()) + "\n" + data;
  if (REAL(write)(descriptor, event.data(), event.size()) != static_cast<ssize_t>(event.size())) std::abort();
}

struct TrackedFile {
  std::string path;
  struct stat attributes {};
};

std::optional<TrackedFile> find_tracked_file(int descriptor) {
  TrackedFile file;
  if (fstat(descriptor, &file.attributes) != 0) return std::nullopt;
  if (!S_ISREG(file.attributes.st_mode) && !S_ISDIR(file.attributes.st_mode)) return std::nullopt;
  std::array<char, PATH_MAX> path{};
  if (readlink(get_descriptor_path(descriptor).c_str(), path.data(), path.size() - 1) < 0) return std::nullopt;
  file.path = path.data();
  return is_below_root(file.path) ? std::optional(file) : std::nullopt;
}

void delay_sync(const TrackedFile& file) {
  int delay_milliseconds = 0;
  std::string pattern;
  if (std::ifstream(get_control_path("slow-sync")) >> delay_milliseconds >> pattern &&
      file.path.find(pattern) != std::string::npos) {
    std::this_thread::sleep_for(std::chrono::milliseconds(delay_milliseconds));
  }
}

bool matches_control_file(const std::string& name, const TrackedFile& file) {
  std::string pattern;
  return std::getline(std::ifstream(get_control_path(name)), pattern) && file.path.find(pattern) != std::string::npos;
}

// Returns whether the read fails, and may shorten it instead.
bool hits_bad_block(int descriptor, const TrackedFile& file, off_t offset, size_t& size_bytes) {
  constexpr off_t kPageBytes = 4096;
  ino_t inode = 0;
  off_t bad_offset = 0;
  bool is_transient = false;
  if (!(std::ifstream(get_control_path("bad-block")) >> inode >> bad_offset >> is_transient) ||
      inode != file.attributes.st_ino || bad_offset < offset || bad_offset >= offset + static_cast<off_t>(size_bytes)) {
    return false;
  }
  if (is_transient) unlink(get_control_path("bad-block").c_str());
  const off_t page_offset = bad_offset - bad_offset % kPageBytes;
  if (page_offset <= offset || (fcntl(descriptor, F_GETFL) & O_DIRECT) != 0) return true;
  size_bytes = page_offset - offset;
  return false;
}

// Returns whether the read fails, and may shorten it instead. One that must not wait for the disk does not count.
bool inject_read_faults(int descriptor, off_t offset, size_t& size_bytes, bool is_counted) {
  const auto exists = [](const char* name) { return access(get_control_path(name).c_str(), F_OK) == 0; };
  const auto file = exists("fail-read") || exists("bad-block") ? find_tracked_file(descriptor) : std::nullopt;
  if (!file) return false;
  if (hits_bad_block(descriptor, *file, offset, size_bytes)) return true;
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const std::string control_path = get_control_path("fail-read");
  std::fstream control(control_path);
  uint64_t count = 0;
  std::string pattern;
  if (!(control >> count >> pattern) || file->path.find(pattern) == std::string::npos) return false;
  if (is_counted && count == 1) unlink(control_path.c_str());
  control.seekg(0);
  if (is_counted) control << count - 1 << ' ' << pattern << ' ';
  return true;
}

// Returns whether the sync fails.
bool inject_sync_faults(const TrackedFile& file) {
  delay_sync(file);
  return matches_control_file("fail-sync", file) && unlink(get_control_path("fail-sync").c_str()) == 0;
}

// Returns the error number with which the write fails, or zero. A negative `offset` is the descriptor's own.
int prepare_write(int descriptor, off_t offset, size_t size_bytes) {
  const std::optional<TrackedFile> file = find_tracked_file(descriptor);
  if (!file) return 0;
  if (file->path.find("/log/segment-") == std::string::npos) count_operation();
  const int flags = fcntl(descriptor, F_GETFL);
  const off_t file_bytes = file->attributes.st_size;
  if (offset < 0) offset = (flags & O_APPEND) != 0 ? file_bytes : lseek(descriptor, 0, SEEK_CUR);
  const bool extends_file = offset + static_cast<off_t>(size_bytes) > file_bytes;
  if (extends_file && is_disk_full()) return ENOSPC;
  if (extends_file && matches_control_file("quota", *file)) return EDQUOT;
  if ((flags & O_DSYNC) != 0) return inject_sync_faults(*file) ? EIO : 0;

  std::string old_bytes(std::clamp<off_t>(file_bytes - offset, 0, static_cast<off_t>(size_bytes)), '\0');
  std::ifstream(get_descriptor_path(descriptor))
      .seekg(offset)
      .read(old_bytes.data(), static_cast<std::streamsize>(old_bytes.size()));
  record_event("write\t" + std::to_string(file->attributes.st_ino) + "\t" + std::to_string(offset) + "\t" +
                   std::to_string(file_bytes),
               old_bytes);
  return 0;
}

int sync_descriptor(int descriptor, int (*sync_function)(int)) {
  if (const std::optional<TrackedFile> file = find_tracked_file(descriptor)) {
    count_operation();
    if (inject_sync_faults(*file)) return fail_with(EIO);
    record_event(S_ISDIR(file->attributes.st_mode) ? "sync_directory\t" + file->path
                                                   : "sync_file\t" + std::to_string(file->attributes.st_ino));
  }
  return sync_function(descriptor);
}

int open_path(const char* path, int flags, va_list arguments) {
  const mode_t mode = (flags & (O_CREAT | O_TMPFILE)) != 0 ? va_arg(arguments, mode_t) : 0;
  if ((flags & O_CREAT) == 0 || !is_below_root(path) || access(path, F_OK) == 0) return REAL(open)(path, flags, mode);
  count_operation();
  if (is_disk_full()) return fail_with(ENOSPC);
  record_event(std::string("create\t") + path);
  const int descriptor = REAL(open)(path, flags, mode);
  // The inode may have belonged to a removed file with unsynced writes.
  if (const auto file = find_tracked_file(descriptor))
    record_event("sync_file\t" + std::to_string(file->attributes.st_ino));
  return descriptor;
}

bool is_allocation_refused(int descriptor, off_t end_offset) {
  const std::optional<TrackedFile> file = find_tracked_file(descriptor);
  if (file) count_operation();
  return file && end_offset > file->attributes.st_size && is_disk_full();
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name,cert-dcl50-cpp): these override the C library.
extern "C" {

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int descriptor = open_path(path, flags, arguments);
  va_end(arguments);
  return descriptor;
}

ssize_t write(int descriptor, const void* data, size_t size_bytes) {
  static const auto real_write = REAL(write);
  const int error_number = prepare_write(descriptor, -1, size_bytes);
  return error_number != 0 ? fail_with(error_number) : real_write(descriptor, data, size_bytes);
}

ssize_t pwrite(int descriptor, const void* data, size_t size_bytes, off_t offset) {
  const int error_number = prepare_write(descriptor, offset, size_bytes);
  return error_number != 0 ? fail_with(error_number) : REAL(pwrite)(descriptor, data, size_bytes, offset);
}

ssize_t pread(int descriptor, void* data, size_t size_bytes, off_t offset) {
  static const auto real_pread = REAL(pread);
  return inject_read_faults(descriptor, offset, size_bytes, true) ? fail_with(EIO)
                                                                  : real_pread(descriptor, data, size_bytes, offset);
}

ssize_t preadv2(int descriptor, const iovec* buffers, int buffer_count, off_t offset, int flags) {
  static const auto real_preadv2 = REAL(preadv2);
  const bool may_wait = (flags & RWF_NOWAIT) == 0;
  iovec first = *buffers;
  if (inject_read_faults(descriptor, offset, first.iov_len, may_wait)) return fail_with(may_wait ? EIO : EAGAIN);
  if (first.iov_len < buffers->iov_len) return real_preadv2(descriptor, &first, 1, offset, flags);
  return real_preadv2(descriptor, buffers, buffer_count, offset, flags);
}

int fsync(int descriptor) { return sync_descriptor(descriptor, REAL(fsync)); }
int fdatasync(int descriptor) { return sync_descriptor(descriptor, REAL(fdatasync)); }

int fallocate(int descriptor, int mode, off_t offset, off_t size_bytes) {
  return is_allocation_refused(descriptor, offset + size_bytes) ? fail_with(ENOSPC)
                                                                : REAL(fallocate)(descriptor, mode, offset, size_bytes);
}

int posix_fallocate(int descriptor, off_t offset, off_t size_bytes) {
  return is_allocation_refused(descriptor, offset + size_bytes) ? ENOSPC
                                                                : REAL(posix_fallocate)(descriptor, offset, size_bytes);
}

int rename(const char* source_path, const char* target_path) noexcept {
  if (is_below_root(target_path)) {
    count_operation();
    static std::atomic<uint64_t> rename_count;
    // Keeps the file that the rename replaces. Fails, harmlessly, if there is none.
    const std::string backup_path =
        get_control_path("replaced-" + std::to_string(getpid()) + "-" + std::to_string(rename_count++));
    const bool has_backup = link(target_path, backup_path.c_str()) == 0;
    record_event(std::string("rename\t") + source_path + "\t" + target_path + "\t" + (has_backup ? backup_path : ""));
  }
  return REAL(rename)(source_path, target_path);
}

int statvfs(const char* path, struct statvfs* result) noexcept {
  const int status = REAL(statvfs)(path, result);
  if (status != 0 || !is_below_root(path)) return status;
  uint64_t free_bytes = 0;
  if (is_disk_full() || std::ifstream(get_control_path("free-bytes")) >> free_bytes)
    result->f_bavail = result->f_bfree = free_bytes / result->f_frsize;
  return status;
}

// On 64-bit Linux these have the same signatures.
int open64(const char* path, int flags, ...) __attribute__((alias("open")));
ssize_t pwrite64(int descriptor, const void* data, size_t size_bytes, off_t offset) __attribute__((alias("pwrite")));

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name,cert-dcl50-cpp)

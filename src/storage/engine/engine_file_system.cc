#include "storage/engine/engine_file_system.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/uio.h>

#include <system_error>
#include <thread>

#include "net/file_descriptor.h"
#include "storage/engine/block_check_scope.h"

namespace tidemark::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::chrono::milliseconds kFullDiskRetryInterval{100};

thread_local NonblockingReadScope* current_scope = nullptr;

IOStatus make_io_error(const std::string& path, int error_number) {
  const std::string message = std::generic_category().message(error_number);
  return error_number == ENOENT ? IOStatus::PathNotFound(path, message) : IOStatus::IOError(path, message);
}

// Appends by offset, which makes the repetition of a partial write harmless.
class RetryingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  RetryingFile(std::unique_ptr<rocksdb::FSWritableFile> file, EngineFileSystem& file_system)
      : FSWritableFileOwnerWrapper(std::move(file)), file_system_(file_system) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    IOStatus status =
        file_system_.retry_while_full([&] { return PositionedAppend(data, size_bytes_, options, context); });
    if (status.ok()) size_bytes_ += data.size();
    return status;
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, const rocksdb::DataVerificationInfo& /*info*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }

 private:
  EngineFileSystem& file_system_;
  uint64_t size_bytes_ = 0;
};

}  // namespace

class NonblockingFile final : public rocksdb::FSRandomAccessFile {
 public:
  NonblockingFile(std::string path, net::FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  IOStatus Read(uint64_t offset, size_t size_bytes, const IOOptions& /*options*/, rocksdb::Slice* result, char* scratch,
                IODebugContext* /*context*/) const override {
    IOStatus status = read_range(offset, size_bytes, result, scratch);
    BlockCheckScope::check_read(path_, offset, status, result->ToStringView());
    return status;
  }

  // Read-ahead stays in the kernel; without this method RocksDB would copy ahead into buffers of its own.
  IOStatus Prefetch(uint64_t offset, size_t size_bytes, const IOOptions& /*options*/,
                    IODebugContext* /*context*/) override {
    if (current_scope == nullptr) ::readahead(descriptor_.get_value(), static_cast<off_t>(offset), size_bytes);
    return IOStatus::OK();
  }

 private:
  IOStatus read_range(uint64_t offset, size_t size_bytes, rocksdb::Slice* result, char* scratch) const {
    *result = {};
    size_t read_bytes = 0;
    while (read_bytes < size_bytes) {
      const iovec buffer{.iov_base = scratch + read_bytes, .iov_len = size_bytes - read_bytes};
      const ssize_t count = ::preadv2(descriptor_.get_value(), &buffer, 1, static_cast<off_t>(offset + read_bytes),
                                      current_scope != nullptr ? RWF_NOWAIT : 0);
      if (count > 0) {
        read_bytes += count;
      } else if (current_scope != nullptr) {
        // Also covers file systems without RWF_NOWAIT, and Linux 5.9 and 5.10, which may return 0 before the end.
        current_scope->has_refused_read_ = true;
        return make_io_error(path_, EAGAIN);
      } else if (count == 0) {
        break;
      } else if (errno != EINTR) {
        return make_io_error(path_, errno);
      }
    }
    *result = {scratch, read_bytes};
    return IOStatus::OK();
  }

  std::string path_;
  net::FileDescriptor descriptor_;
};

NonblockingReadScope::NonblockingReadScope() { current_scope = this; }
NonblockingReadScope::~NonblockingReadScope() { current_scope = nullptr; }

IOStatus EngineFileSystem::retry_while_full(absl::FunctionRef<IOStatus()> write) {
  IOStatus status = write();
  if (!status.IsNoSpace()) return status;
  if (waiting_write_count_++ == 0) spdlog::warn("row store: waiting for disk space: {}", status.ToString());
  while (status.IsNoSpace() && !is_stopping_) {
    std::this_thread::sleep_for(kFullDiskRetryInterval);
    status = write();
  }
  --waiting_write_count_;
  return status;
}

IOStatus EngineFileSystem::NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                               IODebugContext* /*context*/) {
  net::FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_io_error(path, errno);
  ::posix_fadvise(descriptor.get_value(), 0, 0, POSIX_FADV_RANDOM);
  *file = std::make_unique<NonblockingFile>(path, std::move(descriptor));
  return IOStatus::OK();
}

IOStatus EngineFileSystem::NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* context) {
  IOStatus status = retry_while_full([&] { return target()->NewWritableFile(path, options, file, context); });
  if (status.ok()) *file = std::make_unique<RetryingFile>(std::move(*file), *this);
  return status;
}

IOStatus EngineFileSystem::RenameFile(const std::string& source, const std::string& destination,
                                      const IOOptions& options, IODebugContext* context) {
  return retry_while_full([&] { return target()->RenameFile(source, destination, options, context); });
}

}  // namespace tidemark::storage

#include "storage/engine/table_file_reader.h"

#include <fcntl.h>
#include <rocksdb/compression_type.h>
#include <sys/uio.h>
#include <unistd.h>

#include <system_error>
#include <thread>

#include "base/backoff.h"
#include "base/bytes.h"
#include "storage/disk_errors.h"
#include "storage/engine/block_check_scope.h"
#include "storage/engine/engine_file_system.h"
#include "storage/spill_region.h"

namespace tidemark::storage {
namespace {

using rocksdb::IOStatus;

constexpr std::string_view kReadErrorPrefix = "cannot read ";

// A flush or an ingestion cannot be repeated, so its reads wait for about 30 s. A request goes to another replica.
constexpr int kMaxBackgroundRetryCount = 300;
constexpr Backoff kReadBackoff{.first_delay = std::chrono::milliseconds(1),
                               .max_delay = std::chrono::milliseconds(100)};

constexpr size_t kMaxNonblockingBytes = size_t{2} << 20;

thread_local NonblockingReadScope* current_scope = nullptr;

// A stored block ends with its compression type and a checksum. One compressed with LZ4 starts with its original size.
size_t get_decompressed_size(std::string_view block) {
  constexpr size_t kTrailerBytes = 5;
  const bool is_compressed =
      block.size() > kTrailerBytes && block[block.size() - kTrailerBytes] == rocksdb::kLZ4Compression;
  return is_compressed ? ByteReader(block).read_varint() : block.size();
}

}  // namespace

NonblockingReadScope::NonblockingReadScope() { current_scope = this; }
NonblockingReadScope::~NonblockingReadScope() { current_scope = nullptr; }

bool NonblockingReadScope::refuses_size(size_t size_bytes) {
  if (size_bytes <= kMaxNonblockingBytes || current_scope == nullptr) return false;
  current_scope->has_refused_read_ = true;
  return true;
}

IOStatus make_io_error(const std::string& path, int error_number) {
  const std::string message = std::generic_category().message(error_number);
  return error_number == ENOENT ? IOStatus::PathNotFound(path, message) : IOStatus::IOError(path, message);
}

bool is_table_read_error(const rocksdb::Status& status) {
  return status.IsIOError() && status.ToString().find(kReadErrorPrefix) != std::string::npos;
}

TableFileReader::TableFileReader(EngineFileSystem& file_system, std::string path, net::FileDescriptor descriptor)
    : file_system_(file_system),
      path_(std::move(path)),
      descriptor_(std::move(descriptor)),
      opened_size_bytes_(std::max<off_t>(0, ::lseek(descriptor_.get_value(), 0, SEEK_END))) {
  file_system_.add_reader(*this);
}

TableFileReader::~TableFileReader() { file_system_.remove_reader(*this); }

IOStatus TableFileReader::Read(uint64_t offset, size_t size_bytes, const rocksdb::IOOptions& /*options*/,
                               rocksdb::Slice* result, char* scratch, rocksdb::IODebugContext* /*context*/) const {
  if (current_scope == nullptr && BlockCheckScope::is_active()) ++file_system_.disk_read_count_;
  if (NonblockingReadScope::refuses_size(size_bytes)) return make_io_error(path_, EAGAIN);
  IOStatus status = read_range(offset, size_bytes, result, scratch);
  if (NonblockingReadScope::refuses_size(get_decompressed_size(result->ToStringView()))) {
    return make_io_error(path_, EAGAIN);
  }
  for (int retry_count = 0; !status.ok() && current_scope == nullptr; ++retry_count) {
    if (retry_count == kMaxReadRetryCount) file_system_.report_read_failure(path_, status);
    const bool is_background_read = !BlockCheckScope::is_active() && file_system_.retries_background_reads();
    if (retry_count >= (is_background_read ? kMaxBackgroundRetryCount : kMaxReadRetryCount)) break;
    std::this_thread::sleep_for(kReadBackoff.get_delay(retry_count));
    status = read_range(offset, size_bytes, result, scratch);
  }
  // RocksDB reads ahead past the end of a file, but its FilePrefetchBuffer asserts that no block is cut short.
  if (status.ok() && result->size() < size_bytes && offset + result->size() < opened_size_bytes_) {
    status = IOStatus::Corruption("truncated table file", path_);
  }
  const rocksdb::Status block_status = BlockCheckScope::check_read(path_, offset, status, result->ToStringView());
  if (block_status.IsCorruption()) file_system_.report_read_failure(path_, block_status);
  return status;
}

IOStatus TableFileReader::Prefetch(uint64_t offset, size_t size_bytes, const rocksdb::IOOptions& /*options*/,
                                   rocksdb::IODebugContext* /*context*/) {
  // Opening the store would otherwise read the last 512 KiB of every file.
  if (current_scope == nullptr && file_system_.is_started_)
    ::readahead(descriptor_.get_value(), static_cast<off_t>(offset), size_bytes);
  return IOStatus::OK();
}

IOStatus TableFileReader::read_range(uint64_t offset, size_t size_bytes, rocksdb::Slice* result, char* scratch) const {
  *result = {};
  size_t read_bytes = 0;
  while (read_bytes < size_bytes) {
    const iovec buffer{.iov_base = scratch + read_bytes,
                       .iov_len = std::min(size_bytes - read_bytes, kMaxTransferBytes)};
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
    } else if (const int error_number = errno; error_number != EINTR) {
      return make_io_error(std::string(kReadErrorPrefix) + path_, error_number);
    }
  }
  *result = {scratch, read_bytes};
  return IOStatus::OK();
}

}  // namespace tidemark::storage

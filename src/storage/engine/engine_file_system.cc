#include "storage/engine/engine_file_system.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <system_error>
#include <thread>

#include "net/file_descriptor.h"
#include "storage/disk_errors.h"
#include "storage/engine/engine_errors.h"
#include "storage/engine/manifest_mirror.h"
#include "storage/engine/table_file_reader.h"
#include "storage/spill_region.h"

namespace tidemark::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::string_view kCompactionOutOfSpace = "the disk has no space for a compaction's output";

thread_local bool is_next_file_compaction_output = false;

// RocksDB reports EDQUOT as a general I/O error.
bool is_out_of_space(const IOStatus& status) {
  return status.IsNoSpace() ||
         (status.IsIOError() && status.ToString().ends_with(std::generic_category().message(EDQUOT)));
}

// Appends by offset, which makes the repetition of a partial write harmless.
class RetryingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  RetryingFile(std::unique_ptr<rocksdb::FSWritableFile> file, EngineFileSystem& file_system)
      : FSWritableFileOwnerWrapper(std::move(file)), file_system_(file_system) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    IOStatus status;
    for (size_t offset = 0; offset < data.size() && status.ok(); offset += kMaxTransferBytes) {
      const std::string_view part = data.ToStringView().substr(offset, kMaxTransferBytes);
      status = file_system_.retry_while_full([&] {
        const IOStatus result = PositionedAppend(part, size_bytes_, options, context);
        return is_compaction_output_ && is_out_of_space(result) ? IOStatus::IOError(kCompactionOutOfSpace) : result;
      });
      if (status.ok()) size_bytes_ += part.size();
    }
    file_system_.count_written_bytes(data.size());
    return status;
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, const rocksdb::DataVerificationInfo& /*info*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }

 private:
  EngineFileSystem& file_system_;
  const bool is_compaction_output_ = std::exchange(is_next_file_compaction_output, false);
  uint64_t size_bytes_ = 0;
};

}  // namespace

void announce_table_file(bool is_compaction_output) { is_next_file_compaction_output = is_compaction_output; }

bool is_compaction_out_of_space(const rocksdb::Status& status) {
  return status.IsIOError() && status.ToString().find(kCompactionOutOfSpace) != std::string::npos;
}

void EngineFileSystem::add_reader(const TableFileReader& reader) {
  const MutexLock lock(mutex_);
  readers_.insert(&reader);
}

void EngineFileSystem::remove_reader(const TableFileReader& reader) {
  const MutexLock lock(mutex_);
  readers_.erase(&reader);
}

absl::Status EngineFileSystem::redirect_reads(const std::string& path, const std::string& copy_path) {
  const net::FileDescriptor copy(::open(copy_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!copy.is_valid()) return convert_engine_status(make_io_error(copy_path, errno));
  const MutexLock lock(mutex_);
  for (const TableFileReader* reader : readers_) {
    if (std::filesystem::path(reader->get_path()).filename() != std::filesystem::path(path).filename()) continue;
    if (::dup3(copy.get_value(), reader->get_descriptor(), O_CLOEXEC) < 0) {
      return convert_engine_status(make_io_error(copy_path, errno));
    }
  }
  return absl::OkStatus();
}

IOStatus EngineFileSystem::retry_while_full(absl::FunctionRef<IOStatus()> write) {
  IOStatus status = write();
  if (!is_out_of_space(status)) return status;
  if (waiting_write_count_++ == 0) spdlog::warn("row store: waiting for disk space: {}", status.ToString());
  while (is_out_of_space(status) && !is_stopping_) {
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
  *file = std::make_unique<TableFileReader>(*this, path, std::move(descriptor));
  return IOStatus::OK();
}

IOStatus EngineFileSystem::NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* context) {
  IOStatus status = retry_while_full([&] { return target()->NewWritableFile(path, options, file, context); });
  if (!status.ok()) return status;
  *file = std::make_unique<RetryingFile>(std::move(*file), *this);
  const std::optional<std::string> mirror_path = get_mirror_path(path);
  if (!mirror_path) return status;
  std::unique_ptr<rocksdb::FSWritableFile> mirror;
  status = NewWritableFile(*mirror_path, options, &mirror, context);
  if (status.ok()) *file = make_mirrored_file(std::move(*file), std::move(mirror));
  return status;
}

void EngineFileSystem::finish_start_up() {
  const MutexLock lock(mutex_);
  is_started_ = true;
  for (const std::string& path : std::exchange(obsolete_paths_, {}))
    target()->DeleteFile(path, {}, nullptr).PermitUncheckedError();
}

IOStatus EngineFileSystem::DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* context) {
  if (const MutexLock lock(mutex_); !is_started_ && path.ends_with(".sst")) {
    obsolete_paths_.push_back(path);
    return IOStatus::OK();
  }
  // Release 0.3 writes no mirror.
  if (const auto mirror_path = get_mirror_path(path))
    target()->DeleteFile(*mirror_path, options, context).PermitUncheckedError();
  return target()->DeleteFile(path, options, context);
}

IOStatus EngineFileSystem::LinkFile(const std::string& source, const std::string& destination, const IOOptions& options,
                                    IODebugContext* context) {
  return retry_while_full([&] { return target()->LinkFile(source, destination, options, context); });
}

IOStatus EngineFileSystem::RenameFile(const std::string& source, const std::string& destination,
                                      const IOOptions& options, IODebugContext* context) {
  return retry_while_full([&] { return target()->RenameFile(source, destination, options, context); });
}

}  // namespace tidemark::storage

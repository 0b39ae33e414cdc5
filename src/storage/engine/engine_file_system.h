#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/file_system.h>

#include <atomic>
#include <memory>

namespace tidemark::storage {

// While it exists, the calling thread's reads of table files fail unless the page cache holds the bytes.
class NonblockingReadScope {
 public:
  NonblockingReadScope();
  NonblockingReadScope(const NonblockingReadScope&) = delete;
  NonblockingReadScope& operator=(const NonblockingReadScope&) = delete;
  ~NonblockingReadScope();

  // True once a read was refused. The results obtained in this scope are then void, whatever their status.
  [[nodiscard]] bool has_refused_read() const { return has_refused_read_; }

 private:
  friend class NonblockingFile;
  bool has_refused_read_ = false;
};

// The file system that RocksDB sees. It implements NonblockingReadScope and BlockCheckScope, and it retries writes that
// find the disk full, so RocksDB never enters its error state for ENOSPC. A failed sync is never retried. Thread-safe.
class EngineFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit EngineFileSystem(const std::shared_ptr<rocksdb::FileSystem>& target) : FileSystemWrapper(target) {}

  [[nodiscard]] bool is_disk_full() const { return waiting_write_count_.load(std::memory_order_relaxed) > 0; }

  // Makes waiting and later writes return their error.
  void stop_retries() { is_stopping_ = true; }

  // Repeats the idempotent `write` while it returns NoSpace.
  rocksdb::IOStatus retry_while_full(absl::FunctionRef<rocksdb::IOStatus()> write);

  [[nodiscard]] const char* Name() const override { return "TidemarkFileSystem"; }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus RenameFile(const std::string& source, const std::string& destination,
                               const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override;

 private:
  std::atomic<int> waiting_write_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace tidemark::storage

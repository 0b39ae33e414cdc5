#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <absl/status/status.h>
#include <rocksdb/file_system.h>

#include <atomic>
#include <functional>
#include <memory>

#include "base/mutex.h"

namespace tidemark::storage {

class TableFileReader;

// While it exists, the calling thread's reads of table files fail unless the page cache holds the bytes. So do
// reads and merges of several megabytes.
class NonblockingReadScope {
 public:
  NonblockingReadScope();
  NonblockingReadScope(const NonblockingReadScope&) = delete;
  NonblockingReadScope& operator=(const NonblockingReadScope&) = delete;
  ~NonblockingReadScope();

  // Called before a block or record is read or merged. Always false outside a scope.
  [[nodiscard]] static bool refuses_size(size_t size_bytes);

  // True once a read was refused. The results obtained in this scope are then void, whatever their status.
  [[nodiscard]] bool has_refused_read() const { return has_refused_read_; }

 private:
  friend class TableFileReader;
  bool has_refused_read_ = false;
};

// Tells whether the table file that the calling thread creates next is the output of a compaction. A full disk fails
// its writes instead of delaying them, since a waiting compaction would keep its output, and the disk full, for good.
void announce_table_file(bool is_compaction_output);
[[nodiscard]] bool is_compaction_out_of_space(const rocksdb::Status& status);

// The file system that RocksDB sees. It reads through TableFileReader, mirrors the MANIFEST, and retries writes that
// find the disk or the quota full, so RocksDB never enters its error state for them. A failed sync is never retried.
// Thread-safe.
class EngineFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using ReadFailureHandler = std::function<void(const std::string& path, const rocksdb::Status& status)>;

  EngineFileSystem(const std::shared_ptr<rocksdb::FileSystem>& target, ReadFailureHandler on_read_failure)
      : FileSystemWrapper(target), on_read_failure_(std::move(on_read_failure)) {}

  [[nodiscard]] bool is_disk_full() const { return waiting_write_count_.load(std::memory_order_relaxed) > 0; }

  // Since the store was opened. Reads count if the page cache may have lacked their block, and not for compactions.
  [[nodiscard]] uint64_t get_disk_read_count() const { return disk_read_count_; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  void count_written_bytes(size_t size_bytes) { written_bytes_ += size_bytes; }

  // The store is known to be complete. Removes the table files that RocksDB found obsolete when it was opened; with a
  // truncated MANIFEST, they are the newest ones. From now on, the reads of flushes and compactions wait for an I/O
  // error to end.
  void finish_start_up();

  // Makes waiting and later reads and writes return their error.
  void stop_retries() { is_stopping_ = true; }

  // Repeats the idempotent `write` while it finds the disk or the quota full.
  rocksdb::IOStatus retry_while_full(absl::FunctionRef<rocksdb::IOStatus()> write);

  // Makes the open readers of the table file at `path` read the file at `copy_path` instead.
  absl::Status redirect_reads(const std::string& path, const std::string& copy_path);

  [[nodiscard]] const char* Name() const override { return "TidemarkFileSystem"; }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus RenameFile(const std::string& source, const std::string& destination,
                               const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus LinkFile(const std::string& source, const std::string& destination,
                             const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override;

 private:
  friend class TableFileReader;

  void add_reader(const TableFileReader& reader);
  void remove_reader(const TableFileReader& reader);
  void report_read_failure(const std::string& path, const rocksdb::Status& status) { on_read_failure_(path, status); }
  [[nodiscard]] bool retries_background_reads() const { return is_started_ && !is_stopping_; }

  const ReadFailureHandler on_read_failure_;
  Mutex mutex_;
  absl::flat_hash_set<const TableFileReader*> readers_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::string> obsolete_paths_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> is_started_ = false;
  std::atomic<uint64_t> disk_read_count_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::atomic<int> waiting_write_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace tidemark::storage

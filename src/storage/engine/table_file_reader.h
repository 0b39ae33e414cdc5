#pragma once

#include <rocksdb/file_system.h>

#include <string>

#include "net/file_descriptor.h"

namespace tidemark::storage {

class EngineFileSystem;

// A file that RocksDB reads at random offsets. It implements NonblockingReadScope and BlockCheckScope, repeats a read
// after an I/O error, and reports each failure to its file system. Thread-safe.
class TableFileReader final : public rocksdb::FSRandomAccessFile {
 public:
  TableFileReader(EngineFileSystem& file_system, std::string path, net::FileDescriptor descriptor);
  TableFileReader(const TableFileReader&) = delete;
  TableFileReader& operator=(const TableFileReader&) = delete;
  ~TableFileReader() override;

  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }

  rocksdb::IOStatus Read(uint64_t offset, size_t size_bytes, const rocksdb::IOOptions& options, rocksdb::Slice* result,
                         char* scratch, rocksdb::IODebugContext* context) const override;

  // Read-ahead stays in the kernel; without this method RocksDB would copy ahead into buffers of its own.
  rocksdb::IOStatus Prefetch(uint64_t offset, size_t size_bytes, const rocksdb::IOOptions& options,
                             rocksdb::IODebugContext* context) override;

 private:
  rocksdb::IOStatus read_range(uint64_t offset, size_t size_bytes, rocksdb::Slice* result, char* scratch) const;

  EngineFileSystem& file_system_;
  const std::string path_;
  const net::FileDescriptor descriptor_;
  const uint64_t opened_size_bytes_;
};

rocksdb::IOStatus make_io_error(const std::string& path, int error_number);

// Whether `status` is that of a failed TableFileReader::Read.
bool is_table_read_error(const rocksdb::Status& status);

}  // namespace tidemark::storage

#pragma once

#include <rocksdb/db.h>

#include <map>
#include <set>

#include "base/mutex.h"
#include "base/scheduler.h"
#include "storage/engine/damage_registry.h"
#include "storage/engine/engine_file_system.h"
#include "storage/salvage/salvage_options.h"
#include "storage/salvage/table_survey.h"

namespace tidemark::storage {

// Ascending in severity.
enum class SalvageOutcome : uint8_t {
  kIntact,
  kReplaced,        // RocksDB reads the replacements.
  kUndecided,       // A file has I/O errors that may end. It remains a suspect.
  kNeedsReopening,  // A replacement has new metadata, which RocksDB reads only when it is opened.
};

// Examines the table files whose reads have failed. It replaces a damaged one with a copy of its intact blocks, after
// it has registered the key ranges of the others. The original is kept until all ranges are repaired.
class TableSalvager {
 public:
  // The arguments must outlive the object.
  TableSalvager(SalvageOptions options, EngineFileSystem& engine_files, DamageRegistry& registry,
                FileSystem& file_system = get_posix_file_system())
      : options_(options), file_system_(file_system), engine_files_(engine_files), registry_(registry) {}

  // Thread-safe. Returns whether the file is a new suspect.
  bool add_suspect(const std::string& path);

  // The other methods block, and one thread at a time calls them.

  // Examines each suspect once.
  absl::StatusOr<SalvageOutcome> salvage_suspects(rocksdb::DB& database);

  // For a store whose start-up has failed. Also examines the files that RocksDB cannot open.
  absl::StatusOr<SalvageOutcome> salvage_closed_store(rocksdb::Options options, const std::string& directory);

 private:
  struct ReadFailure {
    MonotonicTime start_time;
    std::vector<uint64_t> intact_offsets;
    bool is_partly_readable = false;
  };

  absl::StatusOr<SalvageOutcome> salvage_table(rocksdb::DB& database, const TableDescription& table);
  bool is_failure_permanent(const TableFile& file, const TableSurvey& survey);
  absl::Status replace_table(rocksdb::DB& database, TableFile& file, const TableSurvey& survey);

  const SalvageOptions options_;
  FileSystem& file_system_;
  EngineFileSystem& engine_files_;
  DamageRegistry& registry_;
  std::map<std::string, ReadFailure> read_failures_;  // By path.

  Mutex mutex_;
  std::set<std::string> suspect_names_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::storage

#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/log.h"
#include "base/scheduler.h"
#include "format/format_gate.h"
#include "format/manifest.h"
#include "lifecycle/journaled_store.h"
#include "lifecycle/part_stamp.h"
#include "lifecycle/store_report.h"
#include "storage/log/log_options.h"
#include "storage/row_store.h"

namespace tidemark::storage {
struct SyncStatistics;
}

namespace tidemark::lifecycle {

// How a data directory reaches one event loop.
struct LoopBinding {
  Scheduler& scheduler;
  // Runs a task on the loop, in call order. Thread-safe, and callable until the DataDirectory is destroyed.
  std::function<void(Task)> post_task;
};

struct DataDirectoryOptions {
  std::string path;
  // The format of a directory that does not exist yet.
  format::FormatVersion initial_format = format::kOldestActiveFormat;
  DirectoryOwner owner;
  // The id of a log that has to be created. Zero draws one.
  uint64_t new_disk_id = 0;
  storage::LogOptions log;
  storage::RowStoreOptions row_store;
};

// A node's locked data directory: format manifest, log, lifecycle journal, row store and small state files. The methods
// are thread-safe. Destroy it after the loops have stopped and before they are destroyed.
class DataDirectory {
 public:
  // Locks and opens the directory, creating it if it is missing or empty. `loops` is indexed by get_loop_index.
  // Call survey_directory first: this replaces the stamps, without checking them.
  // Corrupt or missing files are a lost disk: they are set aside, and the node starts empty under a new disk id.
  // Waits while the disk is full. Returns FailedPrecondition, having changed no byte, if another process holds the
  // lock, if the manifest needs another release, or if the directory holds other files and no manifest.
  static absl::StatusOr<std::unique_ptr<DataDirectory>> open_directory(DataDirectoryOptions options,
                                                                       std::vector<LoopBinding> loops);

  virtual ~DataDirectory() = default;

  // The handles are used on their loop only.
  virtual Log& get_log(size_t loop_index) = 0;
  virtual JournaledStore& get_replica_store(size_t loop_index) = 0;

  // For metrics and scans. Mutations must go through get_replica_store.
  virtual storage::RowStore& get_row_store() = 0;

  [[nodiscard]] virtual storage::SyncStatistics get_sync_statistics() const = 0;

  [[nodiscard]] virtual const format::FormatGate& get_format_gate() const = 0;
  [[nodiscard]] virtual format::Manifest get_manifest() const = 0;

  // Follows the cluster record: replaces the manifest, then advances the gate. Does nothing unless `format` is above
  // the active one. Blocks. Returns FailedPrecondition, having changed no byte, if this binary does not support it.
  virtual absl::Status activate_format(format::FormatVersion format) = 0;

  // Adds the features of `format` to the manifest without activating it, so that releases that lack them can neither
  // open this directory nor connect to this node. Blocks. Fails as activate_format does.
  virtual absl::Status require_format(format::FormatVersion format) = 0;

  // Completes DataDirectoryOptions::owner. Blocks. Fails as StampWriter::record_founding_id does.
  virtual absl::Status record_founding_id(uint64_t founding_id) = 0;
  [[nodiscard]] virtual uint64_t get_founding_id() const = 0;

  // Returns what write_state_file stored, NotFound or DataLoss. Blocks. State files survive a lost disk.
  virtual absl::StatusOr<std::string> read_state_file(const std::string& name) = 0;

  // Atomically and durably replaces a small checksummed file. Blocks. Returns ResourceExhausted on a full disk.
  virtual absl::Status write_state_file(const std::string& name, std::string_view contents) = 0;

  // Passes `contents` to the file's StateFileWriter, and calls `on_durable` on its thread. write_state_file must
  // not be called for that file afterwards.
  virtual void write_state_file_async(std::string name, std::string contents, Task on_durable) = 0;

  // Compares the lifecycle journal with the row store, for `verify`. Repairs nothing. Blocks for O(stores) seeks that
  // run through the loops, so call it on another thread while they run.
  virtual absl::StatusOr<StoreReport> check_stores() = 0;

  // Whether the lifecycle journal records the store's creation, and has not quarantined it. Thread-safe.
  [[nodiscard]] virtual bool is_store_explained(const StoreName& store_name) const = 0;

  // Durably marks the log, journal and row store as lost, so that the next open_directory sets them aside. Blocks.
  virtual absl::Status mark_lost(const std::string& reason) = 0;

  // Whether anything has been set aside. Blocks.
  [[nodiscard]] virtual absl::StatusOr<bool> has_lost_data() const = 0;

  // Durably makes remove_lost_data do nothing, until an operator removes what was set aside. Blocks.
  virtual absl::Status protect_lost_data() = 0;

  // Removes, in the background, what was set aside. Call once every replica of this node has been rebuilt.
  virtual void remove_lost_data() = 0;

  // For a process that exits without the destructor: stops and seals the log, and syncs the journal. Blocks. Omitting
  // it loses no data.
  virtual void prepare_exit() = 0;
};

}  // namespace tidemark::lifecycle

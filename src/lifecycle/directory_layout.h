#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <optional>
#include <string>

#include "format/manifest.h"
#include "storage/file_system.h"

namespace tidemark::lifecycle {

// The entries of a data directory (docs/formats/manifest.md) and the steps that create and reset them. Each step may be
// repeated after a crash or an error at any point. The caller holds the directory's lock. Thread-safe.
class DirectoryLayout {
 public:
  // `file_system` must outlive this object.
  DirectoryLayout(storage::FileSystem& file_system, std::string path);

  [[nodiscard]] std::string get_log_path() const;
  [[nodiscard]] std::string get_journal_path() const;
  [[nodiscard]] std::string get_rows_path() const;
  [[nodiscard]] std::string get_state_path() const;
  [[nodiscard]] std::string get_lost_path() const;

  // Changes nothing. Returns nullopt if the directory is unused, DataLoss if the manifest is damaged, unreadable or
  // missing, and FailedPrecondition if the directory holds other files than a node's. Does not call
  // format::check_manifest.
  [[nodiscard]] absl::StatusOr<std::optional<format::Manifest>> read_manifest() const;

  // As read_manifest, but also returns FailedPrecondition if the manifest needs another release.
  [[nodiscard]] absl::StatusOr<std::optional<format::Manifest>> read_supported_manifest() const;

  // The activation of the newest format needs no free space if there was some at the last write or prepare_contents.
  absl::Status write_manifest(const format::Manifest& manifest);

  // Whether the manifest has the feature with which release 0.5, before format 3, marks a log that it has given a
  // renewed disk id. read_manifest omits that feature, so no peer learns of it.
  [[nodiscard]] absl::StatusOr<bool> is_log_relabeled() const;

  // Durably sets the id under which prepare_contents will create the log. The directory has no used contents.
  absl::Status reserve_disk_id(uint64_t disk_id);

  // Starts to use an unused directory. prepare_contents completes it.
  absl::Status begin_initialization(const format::Manifest& manifest);

  // Makes the next prepare_contents set the log, the journal and the rows aside.
  absl::Status mark_lost(const std::string& reason);

  // Whether contents have been set aside, or are about to be.
  [[nodiscard]] absl::StatusOr<bool> has_lost_contents() const;

  // Removes what was set aside, unless protect_lost_contents has been called.
  absl::Status remove_lost_contents();
  absl::Status protect_lost_contents();

  // Whether the next prepare_contents will create an empty log, journal and row store.
  [[nodiscard]] absl::StatusOr<bool> is_reset_pending() const;

  // Completes a pending reset or initialization, with `disk_id` unless one is reserved. `create_row_store` fills
  // get_rows_path().
  absl::Status prepare_contents(uint64_t disk_id, const std::function<absl::Status()>& create_row_store);

 private:
  [[nodiscard]] std::string get_entry_path(const std::string& name) const { return path_ + "/" + name; }
  [[nodiscard]] absl::StatusOr<std::optional<format::Manifest>> read_manifest_file() const;
  absl::Status reserve_next_manifest(const format::Manifest& manifest);
  absl::Status create_marker(const std::string& name);
  [[nodiscard]] absl::StatusOr<bool> has_used_contents() const;
  absl::Status set_contents_aside();
  absl::Status create_contents(uint64_t disk_id, const std::function<absl::Status()>& create_row_store);

  storage::FileSystem& file_system_;
  const std::string path_;
};

}  // namespace tidemark::lifecycle

// The objects of an archive, in a directory (docs/formats/archive.md). All methods block and are thread-safe.
#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <string>
#include <vector>

#include "backup/archive.pb.h"
#include "base/ids.h"
#include "net/file_descriptor.h"

namespace tidemark::backup {

// Names of objects, relative to the archive.
std::string get_segment_name(const Series& series, uint64_t index);
std::string get_generation_object_name(const Series& series, uint64_t index);
std::string get_base_object_name(const Series& series, const BaseCopy& base, uint64_t index);

// RFC 3339, in UTC.
std::string format_time(ClockMicros micros);

class ArchiveStore {
 public:
  explicit ArchiveStore(std::string directory) : directory_(std::move(directory)) {}

  static bool is_archive(const std::string& directory);

  // Creates the archive if the directory is missing or empty, and excludes other writers until the result is closed.
  [[nodiscard]] absl::StatusOr<net::FileDescriptor> open_for_writing(const std::string& cluster_id) const;

  // Fails unless the directory is an archive that this release reads.
  [[nodiscard]] absl::StatusOr<ArchiveLabel> read_label() const;
  // Durable. Sets the format version.
  absl::Status write_label(ArchiveLabel label);

  [[nodiscard]] absl::StatusOr<std::vector<std::string>> list_keyspace_names() const;
  [[nodiscard]] absl::StatusOr<std::vector<Series>> list_series(const std::string& keyspace_name) const;

  // Durably replaces the head, which makes the objects that it counts a part of the archive. Precedes the first object.
  absl::Status write_series(const Series& series);
  absl::Status write_object(const ArchiveObject& object);

  // Returns DataLoss, naming the object, if it is missing, damaged or misplaced.
  [[nodiscard]] absl::StatusOr<ArchiveObject> read_object(const std::string& name) const;

  // Removes the objects that no restore from `series` reads.
  [[nodiscard]] absl::Status remove_unused_objects(const Series& series) const;
  [[nodiscard]] absl::Status remove_series(const Series& series) const;

  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  absl::Status write_message(const std::string& name, const google::protobuf::MessageLite& message);
  absl::Status read_message(const std::string& name, google::protobuf::MessageLite& message) const;

  std::string directory_;
  std::atomic<uint64_t> written_bytes_ = 0;
};

}  // namespace tidemark::backup

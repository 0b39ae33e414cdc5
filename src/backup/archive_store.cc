#include "backup/archive_store.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <set>

#include "backup/compression.h"
#include "base/status_macros.h"
#include "storage/file_system.h"

namespace tidemark::backup {
namespace {

constexpr uint32_t kFormatVersion = 1;
// No keyspace's name has a hyphen.
constexpr const char* kLabelName = "tidemark-archive";
constexpr const char* kHeadName = "head";

std::string get_series_directory(const Series& series) {
  return fmt::format("{}/series-{:016x}", series.keyspace().name(), series.series_id());
}

absl::Status make_object_error(const std::string& name, std::string_view problem) {
  return absl::DataLossError(fmt::format("the archive is damaged: {} {}", name, problem));
}

}  // namespace

std::string get_segment_name(const Series& series, uint64_t index) {
  return fmt::format("{}/history-{:010}", get_series_directory(series), index);
}

std::string get_base_object_name(const Series& series, const BaseCopy& base, uint64_t index) {
  return fmt::format("{}/base-{}-{:07}", get_series_directory(series), base.start_micros(), index);
}

std::string format_time(ClockMicros micros) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(static_cast<int64_t>(micros)),
                          absl::UTCTimeZone());
}

absl::StatusOr<bool> ArchiveStore::is_archive(const Directory& directory) { return directory.has_entry(kLabelName); }

absl::StatusOr<std::unique_ptr<VolumeLock>> ArchiveStore::open_for_writing(const std::string& cluster_id) const {
  TIDEMARK_RETURN_IF_ERROR(directory_.volume->create_directory(directory_.path));
  TIDEMARK_ASSIGN_OR_RETURN(const auto keyspace_names, list_keyspace_names());
  TIDEMARK_ASSIGN_OR_RETURN(bool has_label, is_archive(directory_));
  if (!has_label && !keyspace_names.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("the directory {:?} is neither empty nor an archive", directory_.path));
  }
  TIDEMARK_ASSIGN_OR_RETURN(auto lock, directory_.lock_directory(fmt::format("{}.lock", kLabelName)));
  TIDEMARK_ASSIGN_OR_RETURN(has_label, is_archive(directory_));
  if (!has_label) {
    ArchiveLabel label;
    label.set_format_version(kFormatVersion);
    label.set_cluster_id(cluster_id);
    TIDEMARK_RETURN_IF_ERROR(ArchiveStore(directory_).write_message(kLabelName, label, Precondition::kAbsent));
  }
  TIDEMARK_ASSIGN_OR_RETURN(const ArchiveLabel label, read_label());
  if (label.cluster_id() == cluster_id) return lock;
  return absl::FailedPreconditionError(
      fmt::format("{:?} is the archive of cluster {}, not of {}", directory_.path, label.cluster_id(), cluster_id));
}

absl::StatusOr<ArchiveLabel> ArchiveStore::read_label() const {
  TIDEMARK_ASSIGN_OR_RETURN(const bool has_label, is_archive(directory_));
  if (!has_label) return absl::NotFoundError(fmt::format("{:?} is no result of `tidemark archive`", directory_.path));
  ArchiveLabel label;
  TIDEMARK_RETURN_IF_ERROR(read_message(kLabelName, label));
  if (label.format_version() == kFormatVersion) return label;
  return absl::FailedPreconditionError(fmt::format("the archive has format version {}, but this release reads only {}",
                                                   label.format_version(), kFormatVersion));
}

absl::StatusOr<std::vector<std::string>> ArchiveStore::list_names(const std::string& name) const {
  return directory_.volume->list_names(directory_.get_path(name));
}

absl::StatusOr<std::vector<std::string>> ArchiveStore::list_keyspace_names() const {
  TIDEMARK_ASSIGN_OR_RETURN(auto names, directory_.volume->list_names(directory_.path));
  std::erase_if(names, [](const std::string& name) { return name.starts_with(kLabelName) || name == "lost+found"; });
  return names;
}

absl::StatusOr<std::vector<Series>> ArchiveStore::list_series(const std::string& keyspace_name) const {
  std::vector<Series> all_series;
  if (keyspace_name.find_first_of("./") != std::string::npos) return all_series;
  TIDEMARK_ASSIGN_OR_RETURN(const auto series_names, list_names(keyspace_name));
  for (const std::string& series_name : series_names) {
    const std::string path = fmt::format("{}/{}", keyspace_name, series_name);
    Series series;
    if (const absl::Status status = read_message(path + "/" + kHeadName, series); !status.ok()) {
      TIDEMARK_ASSIGN_OR_RETURN(const auto object_names, list_names(path));
      // A crash has interrupted its creation or its removal.
      if (std::ranges::all_of(object_names, [](const std::string& object) { return object.ends_with(".tmp"); }))
        continue;
      return status;
    }
    if (get_series_directory(series) != path) return make_object_error(path + "/" + kHeadName, "is misplaced");
    all_series.push_back(std::move(series));
  }
  return all_series;
}

absl::Status ArchiveStore::write_series(const Series& series) {
  for (const std::string& name : {series.keyspace().name(), get_series_directory(series)})
    TIDEMARK_RETURN_IF_ERROR(directory_.volume->create_directory(directory_.get_path(name)));
  return write_message(get_series_directory(series) + "/" + kHeadName, series, Precondition::kUnchanged);
}

absl::Status ArchiveStore::write_object(const ArchiveObject& object) {
  return write_message(object.name(), object, Precondition::kAbsent);
}

absl::StatusOr<ArchiveObject> ArchiveStore::read_object(const std::string& name) const {
  ArchiveObject object;
  TIDEMARK_RETURN_IF_ERROR(read_message(name, object));
  if (object.name() != name) return make_object_error(name, "is misplaced");
  return object;
}

absl::Status ArchiveStore::remove_unused_objects(const Series& series) const {
  const std::string path = get_series_directory(series);
  std::set<std::string> used_names{path + "/" + kHeadName};
  for (const BaseCopy& base : series.base_copies()) {
    for (uint64_t index = 0; index < base.object_count(); ++index)
      used_names.insert(get_base_object_name(series, base, index));
  }
  const uint64_t first_index = series.base_copies().empty() ? 0 : series.base_copies(0).first_segment_index();
  for (uint64_t index = first_index; index < series.segment_count(); ++index)
    used_names.insert(get_segment_name(series, index));
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, list_names(path));
  for (const std::string& name : names) {
    if (used_names.contains(fmt::format("{}/{}", path, name))) continue;
    TIDEMARK_RETURN_IF_ERROR(directory_.volume->remove_entry(fmt::format("{}/{}/{}", directory_.path, path, name)));
  }
  return absl::OkStatus();
}

absl::Status ArchiveStore::remove_series(const Series& series) const {
  // The head is removed last, so that an interruption leaves a series that is removed again.
  Series empty = series;
  empty.clear_base_copies();
  empty.clear_segment_count();
  TIDEMARK_RETURN_IF_ERROR(remove_unused_objects(empty));
  return directory_.volume->remove_entry(directory_.get_path(get_series_directory(series)));
}

absl::Status ArchiveStore::write_message(const std::string& name, const google::protobuf::MessageLite& message,
                                         Precondition precondition) {
  const std::string bytes = message.SerializeAsString();
  if (bytes.size() > kMaxBlockBytes)
    return absl::OutOfRangeError(
        fmt::format("{} has {} bytes, above the limit of {}", name, bytes.size(), kMaxBlockBytes));
  const std::string contents = storage::add_checksum(compress_bytes(bytes));
  written_bytes_ += contents.size();
  return directory_.volume->write_file(directory_.get_path(name), contents, precondition);
}

absl::Status ArchiveStore::read_message(const std::string& name, google::protobuf::MessageLite& message) const {
  const auto frame = directory_.read_checksummed_file(name);
  if (absl::IsNotFound(frame.status())) return make_object_error(name, "is missing");
  if (absl::IsDataLoss(frame.status())) return make_object_error(name, "does not match its checksum");
  TIDEMARK_RETURN_IF_ERROR(frame.status());
  const absl::StatusOr<std::string> bytes = decompress_bytes(*frame);
  return bytes.ok() && message.ParseFromString(*bytes) ? absl::OkStatus() : make_object_error(name, "is malformed");
}

}  // namespace tidemark::backup

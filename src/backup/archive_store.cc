#include "backup/archive_store.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <filesystem>
#include <set>

#include "backup/compression.h"
#include "backup/format_check.h"
#include "base/status_macros.h"
#include "storage/file_system.h"

namespace tidemark::backup {
namespace {

using storage::get_posix_file_system;

constexpr uint32_t kFormatVersion = 1;
// Release 0.6 would ignore cluster_format.
constexpr uint32_t kClusterFormatVersion = 2;
// No keyspace's name has a hyphen.
constexpr const char* kLabelName = "tidemark-archive";
constexpr const char* kHeadName = "head";

std::string get_series_directory(const Series& series) {
  return fmt::format("{}/series-{:016x}", series.keyspace().name(), series.series_id());
}

absl::Status make_object_error(const std::string& name, std::string_view problem) {
  return absl::DataLossError(fmt::format("the archive is damaged: {} {}", name, problem));
}

absl::Status create_durable_directory(const std::string& path) {
  if (std::error_code error; std::filesystem::exists(path, error)) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(get_posix_file_system().create_directory(path));
  return get_posix_file_system().sync_directory(path + "/..");
}

// Returns no names if `path` is missing or a file.
absl::StatusOr<std::vector<std::string>> list_names(const std::string& path) {
  if (std::error_code error; !std::filesystem::is_directory(path, error)) return std::vector<std::string>();
  return get_posix_file_system().list_directory(path);
}

}  // namespace

std::string get_segment_name(const Series& series, uint64_t index) {
  return fmt::format("{}/history-{:010}", get_series_directory(series), index);
}

std::string get_generation_object_name(const Series& series, uint64_t index) {
  return fmt::format("{}/generations-{:010}", get_series_directory(series), index);
}

std::string get_base_object_name(const Series& series, const BaseCopy& base, uint64_t index) {
  return fmt::format("{}/base-{}-{:07}", get_series_directory(series), base.start_micros(), index);
}

std::string format_time(ClockMicros micros) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(static_cast<int64_t>(micros)),
                          absl::UTCTimeZone());
}

bool ArchiveStore::is_archive(const std::string& directory) {
  return has_entry(get_posix_file_system(), directory, kLabelName).value_or(false);
}

absl::StatusOr<net::FileDescriptor> ArchiveStore::open_for_writing(const std::string& cluster_id) const {
  TIDEMARK_RETURN_IF_ERROR(create_durable_directory(directory_));
  net::FileDescriptor lock(::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid() || ::flock(lock.get_value(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return absl::ErrnoToStatus(errno, "cannot lock " + directory_);
    return absl::FailedPreconditionError(fmt::format("another command is writing {:?}", directory_));
  }
  if (!is_archive(directory_)) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto names, list_names(directory_));
    if (!std::ranges::all_of(names,
                             [](const auto& name) { return name.starts_with(kLabelName) || name == "lost+found"; }))
      return absl::FailedPreconditionError(
          fmt::format("the directory {:?} is neither empty nor an archive", directory_));
    ArchiveLabel label;
    label.set_cluster_id(cluster_id);
    TIDEMARK_RETURN_IF_ERROR(ArchiveStore(directory_).write_label(label));
  }
  TIDEMARK_ASSIGN_OR_RETURN(const ArchiveLabel label, read_label());
  if (label.cluster_id() == cluster_id) return lock;
  return absl::FailedPreconditionError(
      fmt::format("{:?} is the archive of cluster {}, not of {}", directory_, label.cluster_id(), cluster_id));
}

absl::StatusOr<ArchiveLabel> ArchiveStore::read_label() const {
  if (!is_archive(directory_))
    return absl::NotFoundError(fmt::format("{:?} is no result of `tidemark archive`", directory_));
  ArchiveLabel label;
  TIDEMARK_RETURN_IF_ERROR(read_message(kLabelName, label));
  TIDEMARK_RETURN_IF_ERROR(
      check_file_format("archive", label.format_version(), kClusterFormatVersion, label.cluster_format()));
  return label;
}

absl::Status ArchiveStore::write_label(ArchiveLabel label) {
  label.set_format_version(label.cluster_format() >= format::kFormat6 ? kClusterFormatVersion : kFormatVersion);
  return write_message(kLabelName, label);
}

absl::StatusOr<std::vector<std::string>> ArchiveStore::list_keyspace_names() const {
  TIDEMARK_ASSIGN_OR_RETURN(std::vector<std::string> names, list_names(directory_));
  std::erase_if(names, [](const std::string& name) { return name == "lost+found" || name.starts_with(kLabelName); });
  return names;
}

absl::StatusOr<std::vector<Series>> ArchiveStore::list_series(const std::string& keyspace_name) const {
  TIDEMARK_RETURN_IF_ERROR(read_label().status());
  std::vector<Series> all_series;
  if (keyspace_name.find_first_of("/.") != std::string::npos) return all_series;  // No keyspace's name has them.
  TIDEMARK_ASSIGN_OR_RETURN(const auto series_names, list_names(directory_ + "/" + keyspace_name));
  for (const std::string& series_name : series_names) {
    const std::string path = fmt::format("{}/{}", keyspace_name, series_name);
    TIDEMARK_ASSIGN_OR_RETURN(const auto object_names, list_names(directory_ + "/" + path));
    // A crash has interrupted its creation or its removal.
    if (std::ranges::all_of(object_names, [](const std::string& object) { return object.ends_with(".tmp"); })) continue;
    Series& series = all_series.emplace_back();
    TIDEMARK_RETURN_IF_ERROR(read_message(path + "/" + kHeadName, series));
    if (get_series_directory(series) != path) return make_object_error(path + "/" + kHeadName, "is misplaced");
  }
  return all_series;
}

absl::Status ArchiveStore::write_series(const Series& series) {
  TIDEMARK_RETURN_IF_ERROR(create_durable_directory(directory_ + "/" + series.keyspace().name()));
  TIDEMARK_RETURN_IF_ERROR(create_durable_directory(directory_ + "/" + get_series_directory(series)));
  return write_message(get_series_directory(series) + "/" + kHeadName, series);
}

absl::Status ArchiveStore::write_object(const ArchiveObject& object) { return write_message(object.name(), object); }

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
  const BaseCopy& first_base = series.base_copies().empty() ? BaseCopy::default_instance() : series.base_copies(0);
  for (uint64_t index = first_base.first_segment_index(); index < series.segment_count(); ++index)
    used_names.insert(get_segment_name(series, index));
  for (uint64_t index = first_base.first_generation_object_index(); index < series.generation_object_count(); ++index)
    used_names.insert(get_generation_object_name(series, index));
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, list_names(directory_ + "/" + path));
  for (const std::string& name : names) {
    if (used_names.contains(fmt::format("{}/{}", path, name))) continue;
    TIDEMARK_RETURN_IF_ERROR(get_posix_file_system().remove_entry(fmt::format("{}/{}/{}", directory_, path, name)));
  }
  return absl::OkStatus();
}

absl::Status ArchiveStore::remove_series(const Series& series) const {
  // The head is removed last, so that an interruption leaves a series that is removed again.
  Series empty = series;
  empty.clear_base_copies();
  empty.clear_segment_count();
  empty.clear_generation_object_count();
  TIDEMARK_RETURN_IF_ERROR(remove_unused_objects(empty));
  return get_posix_file_system().remove_entry(directory_ + "/" + get_series_directory(series));
}

absl::Status ArchiveStore::write_message(const std::string& name, const google::protobuf::MessageLite& message) {
  const std::string bytes = message.SerializeAsString();
  if (bytes.size() > kMaxBlockBytes)
    return absl::OutOfRangeError(
        fmt::format("{} has {} bytes, above the limit of {}", name, bytes.size(), kMaxBlockBytes));
  const std::string contents = storage::add_checksum(compress_bytes(bytes));
  written_bytes_ += contents.size();
  const std::filesystem::path path = directory_ + "/" + name;
  return replace_file(get_posix_file_system(), path.parent_path(), path.filename(), contents);
}

absl::Status ArchiveStore::read_message(const std::string& name, google::protobuf::MessageLite& message) const {
  const auto frame = read_checksummed_file(get_posix_file_system(), directory_ + "/" + name);
  if (absl::IsNotFound(frame.status())) return make_object_error(name, "is missing");
  if (absl::IsDataLoss(frame.status())) return make_object_error(name, "does not match its checksum");
  TIDEMARK_RETURN_IF_ERROR(frame.status());
  const absl::StatusOr<std::string> bytes = decompress_bytes(*frame);
  return bytes.ok() && message.ParseFromString(*bytes) ? absl::OkStatus() : make_object_error(name, "is malformed");
}

}  // namespace tidemark::backup

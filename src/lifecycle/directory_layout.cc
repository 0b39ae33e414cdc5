#include "lifecycle/directory_layout.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/status_macros.h"
#include "storage/log/segmented_log.h"

namespace tidemark::lifecycle {
namespace {

constexpr const char* kManifestName = "manifest.json";
constexpr const char* kSpareManifestName = "manifest.json.tmp";
constexpr const char* kLogName = "log";
constexpr const char* kJournalName = "journal";
constexpr const char* kRowsName = "rows";
constexpr const char* kLostName = "lost";
constexpr std::array kContentNames{kLogName, kJournalName, kRowsName};

// The contents are lost, and are set aside.
constexpr const char* kLostMarkerName = "reset-pending";
// The contents have never been used, and are removed. The file is empty, or holds a reserved disk id.
constexpr const char* kInitializingMarkerName = "initializing";
// In the directory of lost contents, which may be the only copy of their data.
constexpr const char* kProtectionMarkerName = "keep";

format::Feature make_renewal_feature() { return {.name = "disk_renewal", .first_release = "0.5"}; }

bool is_allowed_without_manifest(const std::string& name) {
  return name == kInitializingMarkerName || name == kSpareManifestName || name == "lost+found";
}

// Needs no space if the file has the size of `contents`. Does not sync the directory.
absl::Status overwrite_file(storage::FileSystem& file_system, const std::string& path, std::string_view contents) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, storage::OpenMode::kWrite));
  TIDEMARK_RETURN_IF_ERROR(file->write_at(0, contents));
  return file->sync_contents();
}

}  // namespace

DirectoryLayout::DirectoryLayout(storage::FileSystem& file_system, std::string path)
    : file_system_(file_system), path_(std::move(path)) {}

std::string DirectoryLayout::get_log_path() const { return get_entry_path(kLogName); }
std::string DirectoryLayout::get_journal_path() const { return get_entry_path(kJournalName); }
std::string DirectoryLayout::get_rows_path() const { return get_entry_path(kRowsName); }
std::string DirectoryLayout::get_state_path() const { return get_entry_path("state"); }
std::string DirectoryLayout::get_lost_path() const { return get_entry_path(kLostName); }

absl::StatusOr<std::optional<format::Manifest>> DirectoryLayout::read_manifest_file() const {
  const std::string path = get_entry_path(kManifestName);
  const auto text = storage::convert_read_error(file_system_, path, storage::read_file(file_system_, path));
  if (absl::IsNotFound(text.status())) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(path_));
    const auto other = std::find_if_not(names.begin(), names.end(), is_allowed_without_manifest);
    if (other == names.end()) return std::nullopt;
    const auto is_present = [&](const char* name) { return std::ranges::binary_search(names, std::string(name)); };
    if (std::ranges::all_of(kContentNames, is_present)) return absl::DataLossError(path + " is missing");
    return absl::FailedPreconditionError(
        fmt::format("{} is not a data directory: it contains {:?} but no {}", path_, *other, kManifestName));
  }
  TIDEMARK_RETURN_IF_ERROR(text.status());
  const absl::StatusOr<format::Manifest> manifest = format::decode_manifest(*text);
  if (!manifest.ok()) return absl::DataLossError(fmt::format("{}: {}", path, std::string(manifest.status().message())));
  if (!is_manifest_consistent(*manifest)) return absl::DataLossError(path + ": the features do not match the format");
  return *manifest;
}

absl::StatusOr<std::optional<format::Manifest>> DirectoryLayout::read_manifest() const {
  TIDEMARK_ASSIGN_OR_RETURN(std::optional<format::Manifest> manifest, read_manifest_file());
  if (manifest) std::erase(manifest->features, make_renewal_feature());
  return manifest;
}

absl::StatusOr<std::optional<format::Manifest>> DirectoryLayout::read_supported_manifest() const {
  TIDEMARK_ASSIGN_OR_RETURN(std::optional<format::Manifest> manifest, read_manifest());
  const absl::Status status = manifest ? format::check_manifest(*manifest) : absl::OkStatus();
  if (status.ok()) return manifest;
  return absl::FailedPreconditionError(fmt::format("data directory {}: {}", path_, std::string(status.message())));
}

absl::Status DirectoryLayout::write_manifest(const format::Manifest& manifest) {
  const std::string text = format::encode_manifest(manifest);
  const std::string spare_path = get_entry_path(kSpareManifestName);
  const auto spare = file_system_.open_file(spare_path, storage::OpenMode::kRead);
  if (spare.ok() && (*spare)->get_size().value_or(0) == text.size()) {
    TIDEMARK_RETURN_IF_ERROR(overwrite_file(file_system_, spare_path, text));
    TIDEMARK_RETURN_IF_ERROR(file_system_.rename_entry(spare_path, get_entry_path(kManifestName)));
    TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(path_));
  } else {
    TIDEMARK_RETURN_IF_ERROR(storage::replace_file(file_system_, path_, kManifestName, text));
  }
  return reserve_next_manifest(manifest);
}

// A node reads no message of a format that its manifest lacks, so it must be able to list that format on a full disk.
absl::Status DirectoryLayout::reserve_next_manifest(const format::Manifest& manifest) {
  if (manifest.active_format >= format::kNewestFormat) return absl::OkStatus();
  const size_t size_bytes = format::encode_manifest(format::upgrade_manifest(manifest, format::kNewestFormat)).size();
  const absl::Status status =
      overwrite_file(file_system_, get_entry_path(kSpareManifestName), std::string(size_bytes, ' '));
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

absl::StatusOr<bool> DirectoryLayout::is_log_relabeled() const {
  const absl::StatusOr<std::optional<format::Manifest>> manifest = read_manifest_file();
  if (absl::IsDataLoss(manifest.status())) return false;
  TIDEMARK_RETURN_IF_ERROR(manifest.status());
  return *manifest && std::ranges::count((*manifest)->features, make_renewal_feature()) > 0;
}

absl::Status DirectoryLayout::reserve_disk_id(uint64_t disk_id) {
  std::string payload;
  append_fixed<uint64_t>(payload, disk_id);
  TIDEMARK_RETURN_IF_ERROR(
      overwrite_file(file_system_, get_entry_path(kInitializingMarkerName), storage::add_checksum(payload)));
  return file_system_.sync_directory(path_);
}

absl::Status DirectoryLayout::begin_initialization(const format::Manifest& manifest) {
  TIDEMARK_RETURN_IF_ERROR(create_marker(kInitializingMarkerName));
  return write_manifest(manifest);
}

absl::Status DirectoryLayout::mark_lost(const std::string& reason) {
  spdlog::error("the log, journal and rows will be moved to {}: {}", get_lost_path(), reason);
  return create_marker(kLostMarkerName);
}

absl::StatusOr<bool> DirectoryLayout::has_lost_contents() const {
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_marked, storage::has_entry(file_system_, path_, kLostMarkerName));
  if (is_marked) return true;
  return storage::has_entry(file_system_, path_, kLostName);
}

absl::Status DirectoryLayout::remove_lost_contents() {
  const absl::StatusOr<bool> is_protected = storage::has_entry(file_system_, get_lost_path(), kProtectionMarkerName);
  if (absl::IsNotFound(is_protected.status())) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(is_protected.status());
  return *is_protected ? absl::OkStatus() : file_system_.remove_entry(get_lost_path());
}

absl::Status DirectoryLayout::protect_lost_contents() {
  TIDEMARK_RETURN_IF_ERROR(file_system_.create_directory(get_lost_path()));
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(path_));
  return storage::replace_file(file_system_, get_lost_path(), kProtectionMarkerName, "");
}

absl::StatusOr<bool> DirectoryLayout::is_reset_pending() const {
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_lost, storage::has_entry(file_system_, path_, kLostMarkerName));
  if (is_lost) return true;
  return storage::has_entry(file_system_, path_, kInitializingMarkerName);
}

absl::Status DirectoryLayout::prepare_contents(uint64_t disk_id,
                                               const std::function<absl::Status()>& create_row_store) {
  // The previous process may have died before it synced the manifest or the removal of a marker.
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(path_));
  TIDEMARK_RETURN_IF_ERROR(file_system_.create_directory(get_state_path()));
  if (const auto manifest = read_manifest(); manifest.ok() && *manifest)
    TIDEMARK_RETURN_IF_ERROR(reserve_next_manifest(**manifest));
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(path_));
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_lost, storage::has_entry(file_system_, path_, kLostMarkerName));
  if (is_lost) TIDEMARK_RETURN_IF_ERROR(set_contents_aside());
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_pending, is_reset_pending());
  if (!is_pending) return absl::OkStatus();
  // An operator may have put parts back beside the marker of an interrupted initialization.
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_used, has_used_contents());
  if (is_used) {
    TIDEMARK_RETURN_IF_ERROR(mark_lost("they hold data, but the directory is marked as initializing"));
    TIDEMARK_RETURN_IF_ERROR(set_contents_aside());
  }
  const auto reserved_id = storage::read_checksummed_file(file_system_, get_entry_path(kInitializingMarkerName));
  if (!storage::is_missing_or_damaged(reserved_id.status())) TIDEMARK_RETURN_IF_ERROR(reserved_id.status());
  return create_contents(reserved_id.ok() ? ByteReader(*reserved_id).read_fixed<uint64_t>() : disk_id,
                         create_row_store);
}

absl::StatusOr<bool> DirectoryLayout::has_used_contents() const {
  const auto is_data_file = [](const std::string& name) {
    return name.starts_with(storage::kSegmentNamePrefix) || name.ends_with(".sst");
  };
  for (const char* part_name : kContentNames) {
    const absl::StatusOr<std::vector<std::string>> names = file_system_.list_directory(get_entry_path(part_name));
    if (absl::IsNotFound(names.status())) continue;
    TIDEMARK_RETURN_IF_ERROR(names.status());
    if (std::any_of(names->begin(), names->end(), is_data_file)) return true;
  }
  return false;
}

absl::Status DirectoryLayout::create_marker(const std::string& name) {
  TIDEMARK_RETURN_IF_ERROR(file_system_.open_file(get_entry_path(name), storage::OpenMode::kWrite).status());
  return file_system_.sync_directory(path_);
}

absl::Status DirectoryLayout::set_contents_aside() {
  TIDEMARK_RETURN_IF_ERROR(file_system_.create_directory(get_lost_path()));
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(path_));
  TIDEMARK_ASSIGN_OR_RETURN(const auto lost_names, file_system_.list_directory(get_lost_path()));
  size_t number = 1;
  while (std::binary_search(lost_names.begin(), lost_names.end(), std::to_string(number))) ++number;
  const std::string target_path = fmt::format("{}/{}", get_lost_path(), number);
  TIDEMARK_RETURN_IF_ERROR(file_system_.create_directory(target_path));
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(get_lost_path()));
  for (const char* name : kContentNames) {
    const absl::Status status = file_system_.rename_entry(get_entry_path(name), target_path + "/" + name);
    if (!absl::IsNotFound(status)) TIDEMARK_RETURN_IF_ERROR(status);
  }
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(target_path));
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(path_));
  TIDEMARK_RETURN_IF_ERROR(
      file_system_.rename_entry(get_entry_path(kLostMarkerName), get_entry_path(kInitializingMarkerName)));
  return file_system_.sync_directory(path_);
}

absl::Status DirectoryLayout::create_contents(uint64_t disk_id, const std::function<absl::Status()>& create_row_store) {
  for (const char* name : kContentNames) TIDEMARK_RETURN_IF_ERROR(file_system_.remove_entry(get_entry_path(name)));
  TIDEMARK_RETURN_IF_ERROR(storage::SegmentedLog::create_log(file_system_, get_log_path(), disk_id));
  TIDEMARK_RETURN_IF_ERROR(storage::SegmentedLog::create_log(file_system_, get_journal_path(), disk_id));
  TIDEMARK_RETURN_IF_ERROR(file_system_.create_directory(get_rows_path()));
  TIDEMARK_RETURN_IF_ERROR(create_row_store());
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory(path_));
  TIDEMARK_RETURN_IF_ERROR(file_system_.remove_entry(get_entry_path(kInitializingMarkerName)));
  return file_system_.sync_directory(path_);
}

}  // namespace tidemark::lifecycle

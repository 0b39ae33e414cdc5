#include "backup/backup_files.h"

#include <fmt/format.h>

#include "backup/required_format.h"
#include "backup/store.h"
#include "base/status_macros.h"
#include "catalog/recovery_ids.h"
#include "storage/file_system.h"

namespace tidemark::backup {
namespace {

constexpr uint32_t kFormatVersion = 1;
// Release 0.4 would restore the columns with derived ids as empty.
constexpr uint32_t kDerivedIdFormatVersion = 2;
// Release 0.5 would restore a counter table as an ordinary one.
constexpr uint32_t kFormat5SchemaVersion = 3;
constexpr const char* kManifestName = "manifest";
constexpr const char* kPlanName = "plan";
constexpr const char* kTemporaryName = "unfinished";

Directory get_temporary_directory(const Directory& directory) {
  return {directory.volume, directory.get_path(kTemporaryName)};
}

std::string get_store_list_name(uint64_t snapshot_id) { return fmt::format("stores-{:016x}", snapshot_id); }

absl::Status write_message(const Directory& directory, const std::string& name,
                           const google::protobuf::MessageLite& message,
                           Precondition precondition = Precondition::kAbsent) {
  return directory.volume->write_file(directory.get_path(name), storage::add_checksum(message.SerializeAsString()),
                                      precondition);
}

template <typename Message>
absl::StatusOr<Message> read_message(const Directory& directory, const std::string& name) {
  const auto payload = directory.read_checksummed_file(name);
  if (absl::IsDataLoss(payload.status())) return make_damage_error(std::string(payload.status().message()));
  TIDEMARK_RETURN_IF_ERROR(payload.status());
  Message message;
  if (!message.ParseFromString(*payload)) return make_damage_error(directory.get_path(name) + " is malformed");
  return message;
}

}  // namespace

absl::Status make_damage_error(const std::string& detail) {
  return absl::DataLossError("the backup is damaged: " + detail);
}

absl::StatusOr<std::unique_ptr<InputFile>> open_backup_file(const Directory& directory, const std::string& name) {
  auto file = directory.volume->open_file(directory.get_path(name));
  if (absl::IsNotFound(file.status())) return make_damage_error(directory.get_path(name) + " is missing");
  return file;
}

absl::Status create_backup_directory(const Directory& directory, const BackupPlan& plan, const StoreSelection& stores) {
  TIDEMARK_RETURN_IF_ERROR(directory.volume->create_directory(directory.path));
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, directory.volume->list_names(directory.path));
  if (!names.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("the directory {:?} is not empty; --resume continues an interrupted backup", directory.path));
  }
  const Directory temporary_directory = get_temporary_directory(directory);
  TIDEMARK_RETURN_IF_ERROR(directory.volume->create_directory(temporary_directory.path));
  StoresReply store_list;
  for (const auto& [store_name, store] : stores) *store_list.add_stores() = store;
  TIDEMARK_RETURN_IF_ERROR(
      write_message(temporary_directory, get_store_list_name(plan.snapshot().snapshot_id()), store_list));
  return write_message(temporary_directory, kPlanName, plan);
}

absl::StatusOr<std::unique_ptr<VolumeLock>> lock_unfinished_backup(const Directory& directory) {
  TIDEMARK_ASSIGN_OR_RETURN(const bool has_plan, get_temporary_directory(directory).has_entry(kPlanName));
  if (!has_plan) return absl::NotFoundError(fmt::format("{:?} holds no unfinished backup", directory.path));
  return directory.lock_directory(fmt::format("{}/lock", kTemporaryName));
}

absl::StatusOr<BackupPlan> read_plan(const Directory& directory) {
  return read_message<BackupPlan>(get_temporary_directory(directory), kPlanName);
}

absl::StatusOr<StoreSelection> read_selected_stores(const Directory& directory, uint64_t snapshot_id) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto store_list, read_message<StoresReply>(get_temporary_directory(directory),
                                                                             get_store_list_name(snapshot_id)));
  StoreSelection stores;
  for (const Store& store : store_list.stores()) stores.emplace(get_store_name(store), store);
  return stores;
}

std::string get_staging_directory(const std::string& directory, uint32_t node_id) {
  return fmt::format("{}/node-{}", get_temporary_directory(directory).path, node_id);
}

absl::Status write_manifest(const Directory& directory, Manifest manifest) {
  const bool has_derived_ids = std::ranges::any_of(manifest.schema().tables(), catalog::has_derived_attribute_ids);
  manifest.set_format_version(has_derived_ids ? kDerivedIdFormatVersion : kFormatVersion);
  if (!find_format_5_feature(manifest.schema()).empty()) manifest.set_format_version(kFormat5SchemaVersion);
  TIDEMARK_RETURN_IF_ERROR(directory.volume->sync_directory(directory.path));
  return write_message(directory, kManifestName, manifest, Precondition::kNone);
}

absl::Status remove_temporary_files(const Directory& directory) {
  return directory.volume->remove_entry(directory.get_path(kTemporaryName));
}

absl::StatusOr<Manifest> read_manifest(const Directory& directory) {
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_complete, directory.has_entry(kManifestName));
  if (!is_complete) {
    return absl::NotFoundError(
        fmt::format("{:?} has no manifest: it is not a backup, or the backup was interrupted", directory.path));
  }
  TIDEMARK_ASSIGN_OR_RETURN(Manifest manifest, read_message<Manifest>(directory, kManifestName));
  if (manifest.format_version() >= kFormatVersion && manifest.format_version() <= kFormat5SchemaVersion)
    return manifest;
  return absl::FailedPreconditionError(
      fmt::format("the backup has format version {}, but this release reads only {} to {}", manifest.format_version(),
                  kFormatVersion, kFormat5SchemaVersion));
}

}  // namespace tidemark::backup

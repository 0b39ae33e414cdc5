#include "backup/backup_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "backup/format_check.h"
#include "backup/store.h"
#include "base/status_macros.h"
#include "catalog/recovery_ids.h"
#include "storage/file_system.h"

namespace tidemark::backup {
namespace {

using storage::get_posix_file_system;

constexpr uint32_t kFormatVersion = 1;
// Release 0.4 would restore the columns with derived ids as empty.
constexpr uint32_t kDerivedIdFormatVersion = 2;
// Release 0.6 would ignore cluster_format.
constexpr uint32_t kClusterFormatVersion = 3;
constexpr const char* kManifestName = "manifest";
constexpr const char* kPlanName = "plan";

std::string get_temporary_directory(const std::string& directory) { return directory + "/unfinished"; }

std::string get_store_list_name(uint64_t snapshot_id) { return fmt::format("stores-{:016x}", snapshot_id); }

absl::Status write_message(const std::string& directory, const std::string& name,
                           const google::protobuf::MessageLite& message) {
  return replace_file(get_posix_file_system(), directory, name, storage::add_checksum(message.SerializeAsString()));
}

template <typename Message>
absl::StatusOr<Message> read_message(const std::string& path) {
  const auto payload = read_checksummed_file(get_posix_file_system(), path);
  if (absl::IsDataLoss(payload.status())) return make_damage_error(std::string(payload.status().message()));
  TIDEMARK_RETURN_IF_ERROR(payload.status());
  Message message;
  if (!message.ParseFromString(*payload)) return make_damage_error(path + " is malformed");
  return message;
}

}  // namespace

absl::Status make_damage_error(const std::string& detail) {
  return absl::DataLossError("the backup is damaged: " + detail);
}

absl::Status create_backup_directory(const std::string& directory, const BackupPlan& plan,
                                     const StoreSelection& stores) {
  storage::FileSystem& file_system = get_posix_file_system();
  TIDEMARK_RETURN_IF_ERROR(file_system.create_directory(directory));
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  if (!names.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("the directory {:?} is not empty; --resume continues an interrupted backup", directory));
  }
  const std::string temporary_directory = get_temporary_directory(directory);
  TIDEMARK_RETURN_IF_ERROR(file_system.create_directory(temporary_directory));
  StoresReply store_list;
  for (const auto& [store_name, store] : stores) *store_list.add_stores() = store;
  TIDEMARK_RETURN_IF_ERROR(
      write_message(temporary_directory, get_store_list_name(plan.snapshot().snapshot_id()), store_list));
  TIDEMARK_RETURN_IF_ERROR(write_message(temporary_directory, kPlanName, plan));
  TIDEMARK_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return file_system.sync_directory(directory + "/..");
}

absl::StatusOr<net::FileDescriptor> lock_unfinished_backup(const std::string& directory) {
  const std::string path = get_temporary_directory(directory) + "/lock";
  net::FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file.is_valid() && ::flock(file.get_value(), LOCK_EX | LOCK_NB) == 0) return file;
  if (errno == ENOENT) return absl::NotFoundError(fmt::format("{:?} holds no unfinished backup", directory));
  if (errno == EWOULDBLOCK)
    return absl::FailedPreconditionError(fmt::format("another command is writing {:?}", directory));
  return absl::ErrnoToStatus(errno, "cannot lock " + path);
}

absl::StatusOr<BackupPlan> read_plan(const std::string& directory) {
  return read_message<BackupPlan>(get_temporary_directory(directory) + "/" + kPlanName);
}

absl::StatusOr<StoreSelection> read_selected_stores(const std::string& directory, uint64_t snapshot_id) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto store_list, read_message<StoresReply>(get_temporary_directory(directory) + "/" +
                                                                             get_store_list_name(snapshot_id)));
  StoreSelection stores;
  for (const Store& store : store_list.stores()) stores.emplace(get_store_name(store), store);
  return stores;
}

std::string get_staging_directory(const std::string& directory, uint32_t node_id) {
  return fmt::format("{}/node-{}", get_temporary_directory(directory), node_id);
}

absl::Status write_manifest(const std::string& directory, Manifest manifest) {
  const bool has_derived_ids = std::ranges::any_of(manifest.schema().tables(), catalog::has_derived_attribute_ids);
  manifest.set_format_version(has_derived_ids ? kDerivedIdFormatVersion : kFormatVersion);
  if (manifest.cluster_format() >= format::kFormat6) manifest.set_format_version(kClusterFormatVersion);
  TIDEMARK_RETURN_IF_ERROR(get_posix_file_system().sync_directory(directory));
  return write_message(directory, kManifestName, manifest);
}

absl::Status remove_temporary_files(const std::string& directory) {
  return get_posix_file_system().remove_entry(get_temporary_directory(directory));
}

absl::StatusOr<Manifest> read_manifest(const std::string& directory) {
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_complete, has_entry(get_posix_file_system(), directory, kManifestName));
  if (!is_complete) {
    return absl::NotFoundError(
        fmt::format("{:?} has no manifest: it is not a backup, or the backup was interrupted", directory));
  }
  TIDEMARK_ASSIGN_OR_RETURN(Manifest manifest, read_message<Manifest>(directory + "/" + kManifestName));
  TIDEMARK_RETURN_IF_ERROR(
      check_file_format("backup", manifest.format_version(), kClusterFormatVersion, manifest.cluster_format()));
  return manifest;
}

}  // namespace tidemark::backup

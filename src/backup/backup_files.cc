#include "backup/backup_files.h"

#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include "base/bytes.h"
#include "base/status_macros.h"

namespace tidemark::backup {
namespace {

using storage::get_posix_file_system;

constexpr uint32_t kFormatVersion = 1;
constexpr const char* kManifestName = "manifest";
constexpr size_t kBlockHeaderBytes = sizeof(uint32_t) + sizeof(uint64_t);

std::string get_shard_path(const std::string& directory, uint32_t shard) {
  return fmt::format("{}/shard-{:03}.rows", directory, shard);
}

// Chaining makes the last checksum cover the whole file and the order of its blocks.
uint64_t compute_checksum(std::string_view payload, uint64_t previous_checksum) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), previous_checksum);
}

absl::StatusOr<std::string> read_bytes(storage::File& file, uint64_t offset, size_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  TIDEMARK_ASSIGN_OR_RETURN(const size_t read_count, file.read_at(offset, bytes));
  bytes.resize(read_count);
  return bytes;
}

absl::Status make_damage_error(const std::string& detail) {
  return absl::DataLossError("the backup is damaged: " + detail);
}

}  // namespace

absl::Status create_backup_directory(const std::string& directory) {
  TIDEMARK_RETURN_IF_ERROR(get_posix_file_system().create_directory(directory));
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, get_posix_file_system().list_directory(directory));
  if (!names.empty()) return absl::FailedPreconditionError(fmt::format("the directory {:?} is not empty", directory));
  return get_posix_file_system().sync_directory(directory + "/..");
}

absl::Status write_manifest(const std::string& directory, Manifest manifest) {
  manifest.set_format_version(kFormatVersion);
  TIDEMARK_RETURN_IF_ERROR(get_posix_file_system().sync_directory(directory));
  return replace_file(get_posix_file_system(), directory, kManifestName,
                      storage::add_checksum(manifest.SerializeAsString()));
}

absl::StatusOr<Manifest> read_manifest(const std::string& directory) {
  TIDEMARK_ASSIGN_OR_RETURN(const bool is_complete, has_entry(get_posix_file_system(), directory, kManifestName));
  if (!is_complete) {
    return absl::NotFoundError(
        fmt::format("{:?} has no manifest: it is not a backup, or the backup was interrupted", directory));
  }
  const auto payload = read_checksummed_file(get_posix_file_system(), directory + "/" + kManifestName);
  if (absl::IsDataLoss(payload.status())) return make_damage_error(std::string(payload.status().message()));
  TIDEMARK_RETURN_IF_ERROR(payload.status());
  Manifest manifest;
  if (!manifest.ParseFromString(*payload)) return make_damage_error("the manifest is malformed");
  if (manifest.format_version() == kFormatVersion) return manifest;
  return absl::FailedPreconditionError(fmt::format("the backup has format version {}, but this release reads only {}",
                                                   manifest.format_version(), kFormatVersion));
}

ShardFileWriter::ShardFileWriter(std::string directory, uint32_t shard) : directory_(std::move(directory)) {
  description_.set_shard(shard);
}

absl::Status ShardFileWriter::append_block(const RowBlock& block) {
  if (file_ == nullptr) {
    const std::string path = get_shard_path(directory_, description_.shard());
    TIDEMARK_ASSIGN_OR_RETURN(file_, get_posix_file_system().open_file(path, storage::OpenMode::kWrite));
  }
  const std::string payload = block.SerializeAsString();
  description_.set_checksum(compute_checksum(payload, description_.checksum()));
  std::string bytes;
  append_fixed(bytes, static_cast<uint32_t>(payload.size()));
  append_fixed<uint64_t>(bytes, description_.checksum());
  TIDEMARK_RETURN_IF_ERROR(file_->write_at(description_.size_bytes(), bytes.append(payload)));
  description_.set_size_bytes(description_.size_bytes() + bytes.size());
  return absl::OkStatus();
}

absl::Status ShardFileWriter::restore_checkpoint() {
  description_ = checkpoint_;
  const std::string path = get_shard_path(directory_, description_.shard());
  if (file_ == nullptr || ::truncate(path.c_str(), static_cast<off_t>(description_.size_bytes())) == 0)
    return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot truncate " + path);
}

absl::StatusOr<ShardFile> ShardFileWriter::finish_file() {
  if (file_ != nullptr) TIDEMARK_RETURN_IF_ERROR(file_->sync_contents());
  return description_;
}

absl::Status read_shard_file(const std::string& directory, const ShardFile& description,
                             absl::FunctionRef<absl::Status(RowBlock)> consume_block) {
  const std::string path = get_shard_path(directory, description.shard());
  const auto file = get_posix_file_system().open_file(path, storage::OpenMode::kRead);
  if (absl::IsNotFound(file.status())) return make_damage_error(path + " is missing");
  TIDEMARK_RETURN_IF_ERROR(file.status());
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t size_bytes, (*file)->get_size());
  if (size_bytes != description.size_bytes()) {
    return make_damage_error(fmt::format("{} has {} bytes instead of {}", path, size_bytes, description.size_bytes()));
  }
  uint64_t checksum = 0;
  for (uint64_t offset = 0; offset < size_bytes;) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::string header, read_bytes(**file, offset, kBlockHeaderBytes));
    ByteReader reader(header);
    const uint64_t payload_bytes = std::min<uint64_t>(reader.read_fixed<uint32_t>(), size_bytes - offset);
    TIDEMARK_ASSIGN_OR_RETURN(const std::string payload, read_bytes(**file, offset + kBlockHeaderBytes, payload_bytes));
    checksum = compute_checksum(payload, checksum);
    RowBlock block;
    if (payload.size() != payload_bytes || reader.read_fixed<uint64_t>() != checksum ||
        !block.ParseFromString(payload)) {
      return make_damage_error(fmt::format("{}: checksum mismatch at offset {}", path, offset));
    }
    TIDEMARK_RETURN_IF_ERROR(consume_block(std::move(block)));
    offset += kBlockHeaderBytes + payload_bytes;
  }
  if (checksum != description.checksum()) return make_damage_error(path + " does not belong to this manifest");
  return absl::OkStatus();
}

}  // namespace tidemark::backup

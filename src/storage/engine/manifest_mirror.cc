#include "storage/engine/manifest_mirror.h"

#include <spdlog/spdlog.h>

#include <boost/crc.hpp>
#include <set>

#include "base/bytes.h"
#include "base/status_macros.h"

namespace tidemark::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::string_view kManifestPrefix = "MANIFEST-";
constexpr std::string_view kMirrorPrefix = "MIRROR-";
constexpr const char* kCurrentFileName = "CURRENT";

class MirroredFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  MirroredFile(std::unique_ptr<FSWritableFile> manifest, std::unique_ptr<FSWritableFile> mirror)
      : FSWritableFileOwnerWrapper(std::move(manifest)), mirror_(std::move(mirror)) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    unsynced_bytes_.append(data.ToStringView());
    return FSWritableFileOwnerWrapper::Append(data, options, context);
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, const rocksdb::DataVerificationInfo& /*info*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    IOStatus status = FSWritableFileOwnerWrapper::Sync(options, context);
    if (status.ok()) status = mirror_->Append(std::exchange(unsynced_bytes_, {}), options, context);
    return status.ok() ? mirror_->Sync(options, context) : status;
  }

 private:
  std::unique_ptr<FSWritableFile> mirror_;
  std::string unsynced_bytes_;
};

// Returns the size of the intact prefix of a file in RocksDB's log format.
size_t measure_intact_records(std::string_view contents) {
  constexpr size_t kLogBlockBytes = 32768;
  constexpr size_t kHeaderBytes = 7;
  constexpr uint32_t kChecksumMaskDelta = 0xa282ead8;
  size_t intact_bytes = 0;
  for (ByteReader reader(contents);; intact_bytes = contents.size() - reader.get_remaining().size()) {
    const size_t free_bytes = kLogBlockBytes - intact_bytes % kLogBlockBytes;
    if (free_bytes < kHeaderBytes) reader.read_bytes(free_bytes);
    const auto masked_checksum = reader.read_fixed<uint32_t>();
    const std::string_view type_and_data = reader.read_bytes(size_t{1} + reader.read_fixed<uint16_t>());
    boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true> crc32c;
    crc32c.process_bytes(type_and_data.data(), type_and_data.size());
    if (!reader.is_ok() || std::rotr<uint32_t>(crc32c.checksum(), 15) + kChecksumMaskDelta != masked_checksum) {
      return intact_bytes;
    }
  }
}

absl::Status restore_from_mirror(FileSystem& file_system, const std::filesystem::path& path,
                                 absl::Status& mirror_read_error) {
  absl::StatusOr<std::string> contents = read_file(file_system, *get_mirror_path(path));
  if (!absl::IsNotFound(contents.status())) mirror_read_error = contents.status();
  const std::string mirror = std::move(contents).value_or("");
  const absl::StatusOr<std::string> manifest = read_file(file_system, path);
  if (mirror.empty() || (manifest.ok() && manifest->starts_with(mirror))) return absl::OkStatus();
  const size_t intact_bytes = measure_intact_records(mirror);
  if (manifest.ok() ? intact_bytes <= measure_intact_records(*manifest) : intact_bytes < mirror.size()) {
    return absl::OkStatus();
  }
  spdlog::error("{} is damaged, and is restored from its mirror", path.string());
  return replace_file(file_system, path.parent_path(), path.filename(), mirror);
}

std::set<std::string> list_manifest_names(const std::vector<std::string>& file_names) {
  std::set<std::string> manifest_names;
  for (std::string_view name : file_names) {
    if (name.starts_with(kMirrorPrefix)) name.remove_prefix(kMirrorPrefix.size());
    if (name.starts_with(kManifestPrefix) && !name.ends_with(".tmp")) manifest_names.emplace(name);
  }
  return manifest_names;
}

std::string read_current_name(FileSystem& file_system, const std::filesystem::path& directory) {
  std::string name = read_file(file_system, directory / kCurrentFileName).value_or("");
  name.resize(name.ends_with('\n') ? name.size() - 1 : 0);
  return name;
}

}  // namespace

absl::Status check_manifest_copies(FileSystem& file_system, const std::filesystem::path& directory) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory));
  const std::set<std::string> manifest_names = list_manifest_names(names);
  const std::string name =
      manifest_names.size() == 1 ? *manifest_names.begin() : read_current_name(file_system, directory);
  if (!manifest_names.contains(name)) return absl::DataLossError(directory.string() + " has no current MANIFEST");
  const std::string path = directory / name;
  const std::string mirror = read_file(file_system, get_mirror_path(path).value_or("")).value_or("");
  const size_t intact_bytes =
      std::max(measure_intact_records(mirror), measure_intact_records(read_file(file_system, path).value_or("")));
  // The mirror receives only synced records, so a crash leaves at least its size intact in the MANIFEST.
  if (intact_bytes > 0 && intact_bytes >= mirror.size()) return absl::OkStatus();
  return absl::DataLossError(fmt::format("no copy of {} is intact beyond offset {}", path, intact_bytes));
}

std::optional<std::string> get_mirror_path(const std::filesystem::path& path) {
  const std::string name = path.filename();
  if (!name.starts_with(kManifestPrefix)) return std::nullopt;
  return path.parent_path() / (std::string(kMirrorPrefix) + name);
}

std::unique_ptr<rocksdb::FSWritableFile> make_mirrored_file(std::unique_ptr<rocksdb::FSWritableFile> manifest,
                                                            std::unique_ptr<rocksdb::FSWritableFile> mirror) {
  return std::make_unique<MirroredFile>(std::move(manifest), std::move(mirror));
}

absl::Status restore_manifest(FileSystem& file_system, const std::filesystem::path& directory,
                              absl::Status& mirror_read_error) {
  const absl::StatusOr<std::vector<std::string>> names = file_system.list_directory(directory);
  if (!names.ok()) return absl::IsNotFound(names.status()) ? absl::OkStatus() : names.status();
  const std::set<std::string> manifest_names = list_manifest_names(*names);
  std::string current_name = read_current_name(file_system, directory);
  if (!manifest_names.contains(current_name)) {
    if (manifest_names.size() != 1) return absl::OkStatus();
    current_name = *manifest_names.begin();
    spdlog::error("{} is damaged, and is restored to name {}", (directory / kCurrentFileName).string(), current_name);
    TIDEMARK_RETURN_IF_ERROR(replace_file(file_system, directory, kCurrentFileName, current_name + "\n"));
  }
  for (const std::string& name : manifest_names) {
    if (name != current_name) TIDEMARK_RETURN_IF_ERROR(file_system.remove_entry(*get_mirror_path(directory / name)));
  }
  return restore_from_mirror(file_system, directory / current_name, mirror_read_error);
}

}  // namespace tidemark::storage

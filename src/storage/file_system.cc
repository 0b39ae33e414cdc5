#include "storage/file_system.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/status_macros.h"

namespace tidemark::storage {
namespace {

absl::StatusOr<std::string> read_contents(File& file) {
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  std::string contents(size_bytes, '\0');
  TIDEMARK_ASSIGN_OR_RETURN(const size_t read_bytes, file.read_at(0, contents));
  contents.resize(read_bytes);
  return contents;
}

}  // namespace

absl::StatusOr<bool> has_entry(FileSystem& file_system, const std::string& directory, const std::string& name) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  return std::binary_search(names.begin(), names.end(), name);
}

absl::StatusOr<std::string> read_file(FileSystem& file_system, const std::string& path) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::kRead));
  while (true) {
    absl::StatusOr<std::string> contents = read_contents(*file);
    if (!file_system.wait_for_read_retry(path, contents.status())) return contents;
  }
}

absl::Status replace_file(FileSystem& file_system, const std::string& directory, const std::string& name,
                          std::string_view contents) {
  const std::string path = directory + "/" + name;
  const std::string temporary_path = path + ".tmp";
  TIDEMARK_RETURN_IF_ERROR(file_system.remove_entry(temporary_path));
  TIDEMARK_ASSIGN_OR_RETURN(const auto file, file_system.open_file(temporary_path, OpenMode::kWrite));
  TIDEMARK_RETURN_IF_ERROR(file->write_at(0, contents));
  TIDEMARK_RETURN_IF_ERROR(file->sync_contents());
  TIDEMARK_RETURN_IF_ERROR(file_system.rename_entry(temporary_path, path));
  return file_system.sync_directory(directory);
}

std::string add_checksum(std::string_view payload) {
  std::string contents;
  append_fixed<uint64_t>(contents, XXH3_64bits(payload.data(), payload.size()));
  append_sized(contents, payload);
  return contents;
}

absl::StatusOr<std::string> read_checksummed_file(FileSystem& file_system, const std::string& path) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string contents, read_file(file_system, path));
  ByteReader reader(contents);
  const auto checksum = reader.read_fixed<uint64_t>();
  const std::string_view payload = reader.read_sized();
  if (!reader.is_ok() || checksum != XXH3_64bits(payload.data(), payload.size())) {
    return absl::DataLossError(fmt::format("{}: checksum mismatch", path));
  }
  return std::string(payload);
}

absl::StatusOr<std::string> convert_read_error(FileSystem& file_system, const std::string& path,
                                               absl::StatusOr<std::string> contents) {
  if (!absl::IsInternal(contents.status()) || !file_system.open_file(path, OpenMode::kRead).ok()) return contents;
  return absl::DataLossError(contents.status().message());
}

}  // namespace tidemark::storage

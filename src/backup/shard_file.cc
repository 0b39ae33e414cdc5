#include "backup/shard_file.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include "backup/backup_files.h"
#include "base/bytes.h"
#include "base/status_macros.h"

namespace tidemark::backup {
namespace {

using storage::get_posix_file_system;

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

absl::StatusOr<std::unique_ptr<storage::File>> open_shard_file(const std::string& path) {
  auto file = get_posix_file_system().open_file(path, storage::OpenMode::kRead);
  if (absl::IsNotFound(file.status())) return make_damage_error(path + " is missing");
  return file;
}

absl::Status check_size(const std::string& path, uint64_t expected_bytes) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto file, open_shard_file(path));
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
  if (size_bytes == expected_bytes) return absl::OkStatus();
  return make_damage_error(fmt::format("{} has {} bytes instead of {}", path, size_bytes, expected_bytes));
}

absl::Status read_blocks(const std::string& path, FilePosition position, const FilePosition& end,
                         absl::FunctionRef<absl::Status(RowBlock)> consume_block) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto file, open_shard_file(path));
  while (position.offset < end.offset) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::string header, read_bytes(*file, position.offset, kBlockHeaderBytes));
    ByteReader reader(header);
    const uint64_t payload_bytes = std::min<uint64_t>(reader.read_fixed<uint32_t>(), end.offset - position.offset);
    TIDEMARK_ASSIGN_OR_RETURN(const std::string payload,
                              read_bytes(*file, position.offset + kBlockHeaderBytes, payload_bytes));
    position.checksum = compute_checksum(payload, position.checksum);
    RowBlock block;
    if (payload.size() != payload_bytes || reader.read_fixed<uint64_t>() != position.checksum ||
        !block.ParseFromString(payload)) {
      return make_damage_error(fmt::format("{}: checksum mismatch at offset {}", path, position.offset));
    }
    TIDEMARK_RETURN_IF_ERROR(consume_block(std::move(block)));
    position.offset += kBlockHeaderBytes + payload_bytes;
  }
  if (position.checksum != end.checksum) return make_damage_error(path + " does not belong to this manifest");
  return absl::OkStatus();
}

// A node creates its files with its own umask.
absl::Status move_private_file(const std::string& source_path, const std::string& target_path) {
  if (::chmod(source_path.c_str(), S_IRUSR | S_IWUSR) != 0)
    return absl::ErrnoToStatus(errno, "cannot change the mode of " + source_path);
  return get_posix_file_system().rename_entry(source_path, target_path);
}

}  // namespace

absl::Status ShardFileWriter::append_block(const RowBlock& block) {
  if (block.table_ids().empty()) return absl::OkStatus();
  if (file_ == nullptr) {
    const std::string path = get_shard_path(directory_, shard_);
    TIDEMARK_RETURN_IF_ERROR(get_posix_file_system().remove_entry(directory_ + "/" + get_index_name(shard_)));
    TIDEMARK_RETURN_IF_ERROR(get_posix_file_system().remove_entry(path));
    TIDEMARK_ASSIGN_OR_RETURN(file_, get_posix_file_system().open_file(path, storage::OpenMode::kWrite));
  }
  const std::string payload = block.SerializeAsString();
  const FilePosition start = position_;
  position_ = {start.offset + kBlockHeaderBytes + payload.size(), compute_checksum(payload, start.checksum),
               start.row_count + block.row_count()};
  for (const uint64_t table_id : block.table_ids()) {
    if (index_.empty() || index_.back().table_id < table_id) index_.push_back({table_id, start});
    if (index_.back().table_id != table_id) {
      return absl::InternalError(fmt::format("table id {:016x} of shard {} is out of order", table_id, shard_));
    }
    index_.back().end = position_;
  }
  std::string bytes;
  append_fixed(bytes, static_cast<uint32_t>(payload.size()));
  append_fixed(bytes, position_.checksum);
  return file_->write_at(start.offset, bytes.append(payload));
}

absl::Status ShardFileWriter::truncate_file(const FilePosition& position) {
  position_ = position;
  std::erase_if(index_, [&](const IndexEntry& entry) { return entry.start.offset >= position.offset; });
  for (IndexEntry& entry : index_) {
    if (entry.end.offset > position.offset) entry.end = position;
  }
  const std::string path = get_shard_path(directory_, shard_);
  if (file_ == nullptr || ::truncate(path.c_str(), static_cast<off_t>(position.offset)) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot truncate " + path);
}

absl::Status ShardFileWriter::sync_blocks() { return file_ == nullptr ? absl::OkStatus() : file_->sync_contents(); }

absl::StatusOr<ShardFile> ShardFileWriter::finish_files() {
  if (index_.empty()) {
    TIDEMARK_RETURN_IF_ERROR(get_posix_file_system().remove_entry(get_shard_path(directory_, shard_)));
    return ShardFile();
  }
  TIDEMARK_RETURN_IF_ERROR(sync_blocks());
  return write_index(directory_, shard_, index_);
}

std::optional<ShardFile> find_finished_file(const std::string& directory, uint32_t shard) {
  const absl::StatusOr<ShardFile> description = read_file_description(directory, shard);
  if (description.ok() && check_size(get_shard_path(directory, shard), description->size_bytes()).ok())
    return *description;
  return std::nullopt;
}

absl::Status move_shard_files(const std::string& source_directory, const std::string& target_directory,
                              const ShardFile& description) {
  const uint32_t shard = description.shard();
  absl::Status status =
      move_private_file(get_shard_path(source_directory, shard), get_shard_path(target_directory, shard));
  if (absl::IsNotFound(status)) {
    const auto ignore_block = [](const RowBlock& /*block*/) { return absl::OkStatus(); };
    status = read_shard_file(target_directory, description, std::nullopt, ignore_block).status();
  }
  TIDEMARK_RETURN_IF_ERROR(status);
  const std::string index_suffix = "/" + get_index_name(shard);
  return move_private_file(source_directory + index_suffix, target_directory + index_suffix);
}

absl::StatusOr<uint64_t> read_shard_file(const std::string& directory, const ShardFile& description,
                                         const TableSelection& tables,
                                         absl::FunctionRef<absl::Status(RowBlock)> consume_block) {
  const std::string path = get_shard_path(directory, description.shard());
  absl::StatusOr<std::vector<IndexEntry>> entries;
  if (tables) entries = find_index_entries(directory, description, *tables);
  if (!entries.ok()) {
    TIDEMARK_RETURN_IF_ERROR(check_size(path, description.size_bytes()));
    TIDEMARK_RETURN_IF_ERROR(read_blocks(path, {}, {description.size_bytes(), description.checksum()}, consume_block));
    return description.size_bytes();
  }
  uint64_t size_bytes = 0;
  FilePosition position;
  for (const IndexEntry& entry : *entries) {
    // Entries overlap where a node of release 0.3 has put several tables into one block.
    if (entry.start.offset > position.offset) position = entry.start;
    TIDEMARK_RETURN_IF_ERROR(read_blocks(path, position, entry.end, consume_block));
    size_bytes += entry.end.offset - position.offset;
    position = entry.end;
  }
  return size_bytes;
}

}  // namespace tidemark::backup

#include "backup/shard_index.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <optional>

#include "backup/backup_files.h"
#include "base/bytes.h"
#include "base/status_macros.h"
#include "storage/file_system.h"

namespace tidemark::backup {
namespace {

constexpr size_t kEntryFieldBytes = 7 * sizeof(uint64_t);
constexpr size_t kEntryBytes = kEntryFieldBytes + sizeof(uint64_t);

// The seed ties an entry to its shard file and to its position in the index.
std::string encode_entry(const IndexEntry& entry, uint64_t file_checksum, uint64_t entry_index) {
  std::string bytes;
  append_fixed(bytes, entry.table_id);
  for (const FilePosition& position : {entry.start, entry.end}) {
    for (const uint64_t field : {position.offset, position.checksum, position.row_count}) append_fixed(bytes, field);
  }
  append_fixed<uint64_t>(bytes, XXH3_64bits_withSeed(bytes.data(), kEntryFieldBytes, file_checksum + entry_index));
  return bytes;
}

ShardFile describe_file(uint32_t shard, const IndexEntry& last_entry, uint64_t entry_count) {
  ShardFile description;
  description.set_shard(shard);
  description.set_size_bytes(last_entry.end.offset);
  description.set_checksum(last_entry.end.checksum);
  description.set_row_count(last_entry.end.row_count);
  description.set_index_entry_count(entry_count);
  return description;
}

class IndexReader {
 public:
  IndexReader(const std::string& directory, uint32_t shard)
      : path_(directory + "/" + get_index_name(shard)),
        file_(storage::get_posix_file_system().open_file(path_, storage::OpenMode::kRead)) {}

  absl::StatusOr<uint64_t> count_entries() {
    TIDEMARK_RETURN_IF_ERROR(get_open_status());
    TIDEMARK_ASSIGN_OR_RETURN(const uint64_t size_bytes, (*file_)->get_size());
    if (size_bytes == 0 || size_bytes % kEntryBytes != 0) return make_damage_error(path_ + " is truncated");
    return size_bytes / kEntryBytes;
  }

  // Only the last entry can be read without `file_checksum`, which it contains.
  absl::StatusOr<IndexEntry> read_entry(uint64_t entry_index, std::optional<uint64_t> file_checksum) {
    TIDEMARK_RETURN_IF_ERROR(get_open_status());
    std::string bytes(kEntryBytes, '\0');
    TIDEMARK_ASSIGN_OR_RETURN(const size_t read_count, (*file_)->read_at(entry_index * kEntryBytes, bytes));
    ByteReader reader(bytes);
    const auto read_field = [&] { return reader.read_fixed<uint64_t>(); };
    const IndexEntry entry{
        read_field(), {read_field(), read_field(), read_field()}, {read_field(), read_field(), read_field()}};
    if (read_count != kEntryBytes ||
        bytes != encode_entry(entry, file_checksum.value_or(entry.end.checksum), entry_index)) {
      return make_damage_error(fmt::format("{}: checksum mismatch at offset {}", path_, entry_index * kEntryBytes));
    }
    return entry;
  }

  // Appends the entries of `table_ids` within [begin_index, end_index) to `entries`. Reads no entry twice.
  absl::Status search_entries(uint64_t file_checksum, uint64_t begin_index, uint64_t end_index,
                              std::span<const uint64_t> table_ids, std::vector<IndexEntry>& entries) {
    if (begin_index == end_index || table_ids.empty()) return absl::OkStatus();
    const uint64_t middle_index = begin_index + (end_index - begin_index) / 2;
    TIDEMARK_ASSIGN_OR_RETURN(const IndexEntry entry, read_entry(middle_index, file_checksum));
    const auto [lower, upper] = std::equal_range(table_ids.begin(), table_ids.end(), entry.table_id);
    TIDEMARK_RETURN_IF_ERROR(
        search_entries(file_checksum, begin_index, middle_index, {table_ids.begin(), lower}, entries));
    if (lower != upper) entries.push_back(entry);
    return search_entries(file_checksum, middle_index + 1, end_index, {upper, table_ids.end()}, entries);
  }

 private:
  [[nodiscard]] absl::Status get_open_status() const {
    return absl::IsNotFound(file_.status()) ? make_damage_error(path_ + " is missing") : file_.status();
  }

  std::string path_;
  absl::StatusOr<std::unique_ptr<storage::File>> file_;
};

}  // namespace

std::string get_index_name(uint32_t shard) { return fmt::format("index-{:03}", shard); }

absl::StatusOr<ShardFile> write_index(const std::string& directory, uint32_t shard,
                                      std::span<const IndexEntry> entries) {
  ShardFile description = describe_file(shard, entries.back(), entries.size());
  std::string bytes;
  for (size_t index = 0; index < entries.size(); ++index)
    bytes += encode_entry(entries[index], description.checksum(), index);
  TIDEMARK_RETURN_IF_ERROR(replace_file(storage::get_posix_file_system(), directory, get_index_name(shard), bytes));
  return description;
}

absl::StatusOr<ShardFile> read_file_description(const std::string& directory, uint32_t shard) {
  IndexReader reader(directory, shard);
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t entry_count, reader.count_entries());
  TIDEMARK_ASSIGN_OR_RETURN(const IndexEntry last_entry, reader.read_entry(entry_count - 1, std::nullopt));
  return describe_file(shard, last_entry, entry_count);
}

absl::StatusOr<std::vector<IndexEntry>> find_index_entries(const std::string& directory, const ShardFile& description,
                                                           std::span<const uint64_t> table_ids) {
  if (description.index_entry_count() == 0) return absl::NotFoundError("the backup has no index");
  std::vector<IndexEntry> entries;
  IndexReader reader(directory, description.shard());
  TIDEMARK_RETURN_IF_ERROR(
      reader.search_entries(description.checksum(), 0, description.index_entry_count(), table_ids, entries));
  return entries;
}

absl::Status verify_index(const std::string& directory, const ShardFile& description) {
  IndexReader reader(directory, description.shard());
  for (uint64_t index = 0; index < description.index_entry_count(); ++index) {
    TIDEMARK_RETURN_IF_ERROR(reader.read_entry(index, description.checksum()).status());
  }
  return absl::OkStatus();
}

}  // namespace tidemark::backup

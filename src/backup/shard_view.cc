#include "backup/shard_view.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "model/mutation.h"
#include "model/resume_position.h"
#include "storage/rows/page_reader.h"
#include "storage/rows/shard_scan.h"

namespace tidemark::backup {
namespace {

// The unfinished partition at the end of a page is read again, so a page is small unless one partition needs more.
constexpr uint32_t kPageBytes = uint32_t{256} << 10;
constexpr uint32_t kLargePartitionPageBytes = uint32_t{8} << 20;
constexpr uint32_t kLargePartitionDeadRowCount = 100'000;

}  // namespace

absl::Status ShardView::merge_part(std::string_view mutation) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  // Merging it again could restore data whose tombstone has been purged.
  if (header.version.clock_micros <= closed_micros_) return absl::OkStatus();
  std::string prefix;
  storage::append_partition_prefix(prefix, shard_id_, header.store_name, header.partition_key);
  storage::WriteBuffer& buffer = *parts_.front();
  const bool is_well_formed =
      expand_mutation(mutation, [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
        buffer.merge_record(storage::make_record_key(prefix, kind, clustering_key), record);
      });
  buffer.update_order();
  if (is_well_formed) return absl::OkStatus();
  return absl::InternalError(fmt::format("shard {} has a malformed batch part", to_underlying(shard_id_)));
}

template <typename Result, typename Read>
absl::StatusOr<Result> ShardView::read_merged_records(Read read) const {
  Result result;
  TIDEMARK_RETURN_IF_ERROR(shard_->read_records([&](storage::RecordSource& base) -> absl::Status {
    storage::BufferedSource source(base, parts_);
    TIDEMARK_ASSIGN_OR_RETURN(result, read(source));
    return absl::OkStatus();
  }));
  return result;
}

absl::StatusOr<std::vector<StoreName>> ShardView::list_stores() const {
  return read_merged_records<std::vector<StoreName>>(
      [this](storage::RecordSource& source) { return storage::list_user_stores(source, shard_id_); });
}

absl::StatusOr<bool> ShardView::copy_page(const StoreName& store_name, ClockMicros now_micros, ScanPosition& position,
                                          RowBlockWriter& writer) const {
  if (position.copied_cell_count() != 0) now_micros = position.page_time_micros();
  writer.begin_page(position.copied_cell_count());
  const ReadRequest request = make_page_request(store_name, now_micros, position);
  const auto read_rows = [&](storage::RecordSource& source) { return storage::read_page(source, shard_id_, request); };
  TIDEMARK_ASSIGN_OR_RETURN(const std::string page, read_merged_records<std::string>(read_rows));

  ReadResultReader reader(page);
  const std::optional<ResumePosition> resume = decode_resume_position(reader.get_resume_position());
  // The last partition of an ordinary page may be incomplete, so the next page starts with it.
  std::optional<Token> next_token;
  if (resume && !position.is_large_partition()) next_token = compute_token(resume->partition_key);
  for (ResultRow row; reader.read_row(row) && !(next_token && compute_token(row.partition_key) == next_token);) {
    writer.append_row(store_name.table_id, row);
  }
  position.set_copied_cell_count(writer.get_split_cell_count().value_or(0));
  position.set_page_time_micros(now_micros);
  if (writer.get_split_cell_count()) return false;
  if (next_token) {
    position.set_is_large_partition(next_token == position.first_token());
    position.set_first_token(*next_token);
    return false;
  }
  position.set_resume_position(std::string(reader.get_resume_position()));
  if (resume) return false;
  if (!position.is_large_partition() || position.first_token() >= get_last_token(shard_id_)) return true;
  position.set_is_large_partition(false);
  position.set_first_token(position.first_token() + 1);
  return false;
}

ReadRequest ShardView::make_page_request(const StoreName& store_name, ClockMicros now_micros,
                                         const ScanPosition& position) const {
  ReadRequest request{.store_name = store_name,
                      .first_token = position.first_token(),
                      .last_token = get_last_token(shard_id_),
                      .reads_static_cells = true,
                      .returns_static_only_rows = true,
                      .keeps_row_markers = true,
                      .resume_position = position.resume_position(),
                      .byte_limit = kPageBytes,
                      .now_micros = now_micros};
  if (position.is_large_partition()) {
    request.last_token = request.first_token;
    request.byte_limit = kLargePartitionPageBytes;
    request.dead_row_limit = kLargePartitionDeadRowCount;
  }
  return request;
}

}  // namespace tidemark::backup

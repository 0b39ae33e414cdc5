#include "row_store_fixture.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "model/read_result.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::storage {
namespace {

void append_cell_text(RowText& text, std::string_view record) {
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    text += fmt::format(" {}{}={}", cell.attribute_id, cell.is_element ? fmt::format("[{}]", cell.element_key) : "",
                        cell.value);
  }
  EXPECT_TRUE(reader.is_ok());
}

}  // namespace

RowStoreFixture::RowStoreFixture() {
  options_.directory = directory_.get_path() / "store";
  options_.creates_if_missing = true;
  options_.memory_budget_bytes = size_t{16} << 20;
  options_.purge_interval_micros = 1;
  options_.on_failure = [this](const absl::Status& status) {
    const std::lock_guard lock(failure_mutex_);
    failures_.push_back(status);
  };
  EXPECT_EQ(reopen_store(), absl::OkStatus());
  options_.creates_if_missing = false;
}

absl::Status RowStoreFixture::reopen_store() {
  close_store();
  TIDEMARK_ASSIGN_OR_RETURN(row_store_, RowStore::open_store(options_));
  store_ = row_store_->create_handle(loop_, loop_.get_post_function());
  return absl::OkStatus();
}

void RowStoreFixture::close_store() {
  store_.reset();
  row_store_.reset();
}

void RowStoreFixture::flush_store(FlushUrgency urgency) {
  bool is_flushed = false;
  store_->wait_for_flush(urgency, [&] { is_flushed = true; });
  EXPECT_FALSE(is_flushed);
  loop_.run_until([&] { return is_flushed; });
}

void RowStoreFixture::apply_changes(std::string_view partition_key, ClockMicros clock_micros,
                                    const std::function<void(MutationBuilder&)>& add_changes,
                                    const StoreName& store_name) {
  MutationBuilder builder(store_name, partition_key);
  add_changes(builder);
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, {.clock_micros = clock_micros});
  EXPECT_EQ(store_->apply_mutation(kTestShard, mutation), ApplyResult::kApplied);
}

void RowStoreFixture::write_row(std::string_view partition_key, std::string_view clustering_key,
                                ClockMicros clock_micros, std::string_view value, const StoreName& store_name) {
  const auto add_changes = [&](MutationBuilder& builder) {
    builder.begin_row(clustering_key);
    builder.set_cell(1, value);
  };
  apply_changes(partition_key, clock_micros, add_changes, store_name);
}

absl::StatusOr<std::vector<RowText>> RowStoreFixture::read_pages(StoreHandle& store, ReadRequest request) {
  std::vector<RowText> rows;
  page_count_ = 0;
  do {
    TIDEMARK_ASSIGN_OR_RETURN(const std::string page, wait_for_result<absl::StatusOr<std::string>>([&](auto on_done) {
                                store.read_rows(kTestShard, encode_read_request(request), on_done);
                              }));
    ReadResultReader reader(page);
    const size_t expected_row_count = rows.size() + reader.get_row_count();
    for (ResultRow row; reader.read_row(row);) {
      RowText& text = rows.emplace_back(
          fmt::format("{}/{}", row.partition_key, row.is_static_only ? "static" : row.clustering_key));
      append_cell_text(text, row.static_cells);
      append_cell_text(text, row.cells);
    }
    EXPECT_TRUE(reader.is_ok());
    EXPECT_EQ(rows.size(), expected_row_count);
    EXPECT_LE(reader.get_row_count(), request.row_limit);
    request.resume_position = reader.get_resume_position();
    ++page_count_;
  } while (!request.resume_position.empty());
  return rows;
}

std::vector<RowText> RowStoreFixture::read_partition(std::string_view partition_key) {
  return read_pages(*store_, {.store_name = kTestStore, .partition_key = std::string(partition_key)}).value();
}

DigestResult RowStoreFixture::compute_digest(StoreHandle& store, ClockMicros now_micros, size_t max_bytes) {
  DigestResult total;
  do {
    const DigestRequest request{.start_cursor = total.next_cursor, .max_bytes = max_bytes, .now_micros = now_micros};
    const DigestResult part = wait_for_result<absl::StatusOr<DigestResult>>([&](auto on_done) {
                                store.compute_digest(kTestShard, request, on_done);
                              }).value();
    total = {.digest = total.digest + part.digest,
             .row_count = total.row_count + part.row_count,
             .next_cursor = part.next_cursor};
  } while (!total.next_cursor.empty());
  return total;
}

absl::Status RowStoreFixture::copy_shard(StoreHandle& source, StoreHandle& destination, size_t max_chunk_bytes) {
  return transfer_chunks(source, max_chunk_bytes, [&](std::string data, Callback<absl::Status> on_done) {
    destination.import_chunk(kTestShard, std::move(data), std::move(on_done));
  });
}

absl::Status RowStoreFixture::stage_shard(StoreHandle& source, StoreHandle& destination, size_t max_chunk_bytes) {
  return transfer_chunks(source, max_chunk_bytes, [&](std::string data, Callback<absl::Status> on_done) {
    destination.stage_chunk(kTestShard, kTestImportId, std::move(data), std::move(on_done));
  });
}

absl::Status RowStoreFixture::commit_shard(StoreHandle& destination) {
  return wait_for_result<absl::Status>(
      [&](auto on_done) { destination.commit_chunks(kTestShard, kTestImportId, on_done); });
}

absl::Status RowStoreFixture::transfer_chunks(StoreHandle& source, size_t max_chunk_bytes,
                                              const ChunkImporter& import_chunk) {
  SnapshotChunk chunk;
  do {
    TIDEMARK_ASSIGN_OR_RETURN(chunk, wait_for_result<absl::StatusOr<SnapshotChunk>>([&](auto on_done) {
                                source.export_chunk(kTestShard, {chunk.next_cursor, max_chunk_bytes}, on_done);
                              }));
    TIDEMARK_RETURN_IF_ERROR(wait_for_result<absl::Status>([&](auto on_done) { import_chunk(chunk.data, on_done); }));
  } while (!chunk.next_cursor.empty());
  return absl::OkStatus();
}

size_t RowStoreFixture::count_stored_records() {
  const auto chunk = wait_for_result<absl::StatusOr<SnapshotChunk>>([&](auto on_done) {
    store_->export_chunk(kTestShard, {"", SIZE_MAX}, on_done);
  });
  return decode_chunk(kTestShard, chunk.value().data).value().size();
}

std::vector<absl::Status> RowStoreFixture::get_failures() {
  const std::lock_guard lock(failure_mutex_);
  return failures_;
}

}  // namespace tidemark::storage

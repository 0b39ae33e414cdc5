// The work of a read with a small result from a large row, counted in stored bytes.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rocksdb/merge_operator.h>

#include "model/read_result.h"
#include "model/resume_position.h"
#include "row_store_fixture.h"
#include "storage/engine/buffered_source.h"
#include "storage/engine/deadline_source.h"
#include "storage/engine/engine_file_system.h"
#include "storage/engine/engine_options.h"
#include "storage/rows/page_reader.h"
#include "support/open_bugs.h"

namespace tidemark::storage {
namespace {

constexpr AttributeId kValueId = 1;
constexpr AttributeId kCollectionId = 2;
constexpr uint32_t kElementCount = 40'000;
constexpr size_t kElementBytes = 100;
// A tenth of the collection's values.
constexpr size_t kMaxVisitedBytes = kElementCount * kElementBytes / 10;

class CountingSource final : public RecordSource {
 public:
  explicit CountingSource(RecordSource& base) : base_(base) {}

  absl::StatusOr<std::string_view> get_record(std::string_view key) override {
    absl::StatusOr<std::string_view> record = base_.get_record(key);
    visited_bytes += record.value_or("").size();
    return record;
  }

  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override {
    return base_.scan_records(range, direction, [&](std::string_view key, std::string_view record) {
      visited_bytes += record.size();
      return visit_record(key, record);
    });
  }

  size_t visited_bytes = 0;

 private:
  RecordSource& base_;
};

class ReadCostTest : public RowStoreFixture {
 protected:
  // Writes one value and a list, and waits until the row is split.
  void write_large_row(uint32_t ttl_seconds = 0) {
    constexpr uint32_t kElementsPerWrite = 100;
    for (uint32_t write = 1; write <= kElementCount / kElementsPerWrite; ++write) {
      apply_changes("p", write, [&](MutationBuilder& builder) {
        builder.begin_row("");
        builder.set_cell(kValueId, "v");
        for (uint32_t index = 0; index < kElementsPerWrite; ++index)
          builder.append_list_element(kCollectionId, std::string(kElementBytes, '\0'), ttl_seconds);
      });
    }
    loop_.run_until(
        [&] { return read_partition("p").size() == 1 && count_visited_bytes(request_) < kMaxVisitedBytes; });
  }

  size_t count_visited_bytes(const ReadRequest& request) {
    const auto shard =
        wait_for_result<std::unique_ptr<PinnedShard>>([&](auto on_done) { store_->pin_shard(kTestShard, on_done); });
    size_t visited_bytes = 0;
    const auto read_row = [&](RecordSource& base) {
      CountingSource source(base);
      const std::string result = read_page(source, kTestShard, request).value();
      EXPECT_EQ(ReadResultReader(result).get_row_count(), 1);
      visited_bytes = source.visited_bytes;
      return absl::OkStatus();
    };
    EXPECT_EQ(shard->read_records(read_row), absl::OkStatus());
    return visited_bytes;
  }

  size_t count_element_bytes(uint32_t index) {
    ReadRequest request = request_;
    request.cell_ranges = {make_element_range(kCollectionId)};
    request.list_ranges = {make_element_range(kCollectionId, encode_list_index(index), encode_list_index(index + 1))};
    return count_visited_bytes(request);
  }

  ReadRequest request_{.store_name = kTestStore, .partition_key = "p", .cell_ranges = {{make_value_range(kValueId)}}};
};

TEST_F(ReadCostTest, ListElementIsFoundWithoutVisitingTheEarlierOnes) {
  write_large_row();
  loop_.run_until([&] { return count_element_bytes(5) < kMaxVisitedBytes; });
  test::expect_open_bug("K284", count_element_bytes(kElementCount - 1) < kMaxVisitedBytes);
}

TEST_F(ReadCostTest, ScalesOfDecimalKeyAreFoundWithoutVisitingEveryCell) {
  write_large_row();
  request_.reads_newest_prefix = true;
  test::expect_open_bug("K285", count_visited_bytes(request_) < kMaxVisitedBytes);
}

TEST_F(ReadCostTest, ScalesOfDecimalKeyAreFoundWithoutVisitingExpiredCells) {
  write_large_row(/*ttl_seconds=*/1);
  request_.now_micros = 5'000'000;
  EXPECT_LT(count_visited_bytes(request_), kMaxVisitedBytes);
  request_.reads_newest_prefix = true;
  test::expect_open_bug("K285", count_visited_bytes(request_) < kMaxVisitedBytes);
}

TEST_F(ReadCostTest, ReadOfOneRowEndsAtItsDeadline) {
  write_large_row();
  ReadRequest request = request_;
  request.reads_newest_prefix = true;
  const auto shard =
      wait_for_result<std::unique_ptr<PinnedShard>>([&](auto on_done) { store_->pin_shard(kTestShard, on_done); });
  for (const MonotonicTime deadline : {MonotonicTime::min(), MonotonicTime::max()}) {
    const absl::Status status = shard->read_records([&](RecordSource& base) {
      DeadlineSource source(base, deadline);
      return read_page(source, kTestShard, request).status();
    });
    EXPECT_EQ(status.code(),
              deadline == MonotonicTime::max() ? absl::StatusCode::kOk : absl::StatusCode::kResourceExhausted);
  }
}

// K1543
TEST_F(ReadCostTest, PageOfSmallCellsFromLargeRowsEnds) {
  for (int index = 0; index < 100; ++index) write_row("p", fmt::format("{:03}", index), 1, std::string(40'000, 'v'));
  request_.cell_ranges = {make_value_range(kCollectionId)};
  request_.dead_row_limit = 100;
  EXPECT_EQ(read_pages(*store_, request_).value().size(), 100);
  EXPECT_GE(page_count_, 8);
}

// F51, K284 and K285, for a partition and for a scan.
TEST_F(ReadCostTest, ReadOfAnotherTenantPassesABacklog) {
  constexpr size_t kHeavyReadCount = 400;
  for (int index = 0; index < 5000; ++index) write_row("p", fmt::format("{:04}", index), 1, "v");
  for (ReadRequest request : {ReadRequest{kTestStore, "p"}, ReadRequest{kTestStore}}) {
    std::vector<TenantId> finished_ids;
    for (size_t index = 0; index <= kHeavyReadCount; ++index) {
      request.tenant_id = TenantId{index < kHeavyReadCount ? 1U : 2U};
      request.resume_position = encode_resume_position({0, "p", RecordKind::kRow, "0000"});  // Not for the loop.
      store_->read_rows(kTestShard, encode_read_request(request),
                        [&, id = request.tenant_id](const absl::StatusOr<std::string>& rows) {
                          EXPECT_EQ(rows.status(), absl::OkStatus());
                          finished_ids.push_back(id);
                        });
    }
    loop_.run_until([&] { return finished_ids.size() > kHeavyReadCount; });
    EXPECT_LT(std::ranges::find(finished_ids, TenantId{2}) - finished_ids.begin(), kHeavyReadCount * 3 / 4);
  }
}

// K1546
TEST_F(ReadCostTest, ExportOfAnotherTablePassesABacklog) {
  constexpr size_t kHeavyExportCount = 400;
  for (int index = 0; index < 5000; ++index) write_row("p", fmt::format("{:04}", index), 1, "v");
  std::vector<size_t> finished_indexes;
  for (size_t index = 0; index <= kHeavyExportCount; ++index) {
    const KeyRange range = get_store_range(kTestShard, {kTestStore.table_id + index / kHeavyExportCount});
    store_->export_chunk(kTestShard, {.cursor = range.start, .end_cursor = range.end},
                         [&, index](const absl::StatusOr<SnapshotChunk>& chunk) {
                           EXPECT_EQ(chunk.status(), absl::OkStatus());
                           finished_indexes.push_back(index);
                         });
  }
  loop_.run_until([&] { return finished_indexes.size() > kHeavyExportCount; });
  EXPECT_LT(std::ranges::find(finished_indexes, kHeavyExportCount) - finished_indexes.begin(),
            kHeavyExportCount * 3 / 4);
}

// K259: each of these is small enough for an event loop, but their merge is not.
std::vector<std::string> make_operands(size_t count) {
  std::vector<std::string> operands(count);
  for (size_t index = 0; index < count; ++index) {
    const Version version{.clock_micros = index + 1};
    const std::string element_key = fmt::format("{:06}", index);
    const std::string value(200'000, 'v');
    RecordWriter writer(operands[index], kTestStore.format, Version{}, value.size());
    writer.append_cell({.attribute_id = kCollectionId,
                        .is_element = true,
                        .element_key = element_key,
                        .value = value,
                        .version = version});
    writer.finish_record();
  }
  return operands;
}

TEST(LoopReadTest, LeavesMergeOfManyStoredOperandsToWorker) {
  const rocksdb::Options options = make_engine_options(MemoryBudget(size_t{64} << 20, 1), 1);
  for (const size_t count : {2, 50}) {
    const std::vector<std::string> operands = make_operands(count);
    const std::deque<rocksdb::Slice> slices(operands.begin(), operands.end());
    const NonblockingReadScope scope;
    std::string output;
    EXPECT_EQ(options.merge_operator->PartialMergeMulti("key", slices, &output, nullptr), count == 2);
    EXPECT_EQ(scope.has_refused_read(), count > 2);
  }
}

class EmptySource final : public RecordSource {
 public:
  absl::StatusOr<std::string_view> get_record(std::string_view /*key*/) override { return ""; }
  absl::Status scan_records(const KeyRange& /*range*/, ScanDirection /*direction*/,
                            RecordVisitor /*visit_record*/) override {
    return absl::OkStatus();
  }
};

// K1551
TEST(LoopReadTest, AbsentLongKeysCountAsWork) {
  const std::string key = make_store_prefix(kTestShard, kTestStore) + std::string(60'000, 'k');
  const WriteBufferList buffers;
  EmptySource base;
  BufferedSource source(base, buffers);
  source.limit_work(10 * key.size());
  size_t lookup_count = 0;
  while (source.get_record(key).ok()) ++lookup_count;
  EXPECT_EQ(lookup_count, 10);
}

TEST(LoopReadTest, LeavesMergeOfManyBufferedOperandsToWorker) {
  const std::string key = make_store_prefix(kTestShard, kTestStore);
  for (const size_t count : {2, 50}) {
    const WriteBufferList buffers{std::make_shared<WriteBuffer>()};
    for (const std::string& operand : make_operands(count)) buffers[0]->merge_record(key, operand);
    EmptySource base;
    BufferedSource source(base, buffers);
    EXPECT_TRUE(source.get_record(key).ok());
    const NonblockingReadScope scope;
    EXPECT_EQ(source.get_record(key).ok(), count == 2);
  }
}

}  // namespace
}  // namespace tidemark::storage

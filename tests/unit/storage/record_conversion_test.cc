#include <gmock/gmock.h>

#include <map>

#include "row_store_fixture.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::storage {
namespace {

using testing::ElementsAre;
using testing::Pair;

class RecordConversionTest : public RowStoreFixture {
 protected:
  ~RecordConversionTest() override { close_store(); }

  void SetUp() override {
    options_.format_gate = &gate_;
    ASSERT_TRUE(reopen_store().ok());
  }

  void activate_compact_format() { gate_.advance_format(format::kCompactFormat); }

  void compact_store() {
    flush_store();
    ASSERT_TRUE(row_store_->compact_shards(ShardId{0}, kTestShard).ok());
  }

  std::map<StoreFormat, int> count_records_by_format() {
    const auto chunk = wait_for_result<absl::StatusOr<SnapshotChunk>>([&](auto on_done) {
      store_->export_chunk(kTestShard, {"", SIZE_MAX}, on_done);
    });
    const auto records = decode_chunk(kTestShard, chunk.value().data);
    std::map<StoreFormat, int> counts;
    for (const ChunkRecord& record : records.value()) ++counts[get_record_format(record.record)];
    return counts;
  }

 private:
  format::FormatGate gate_{format::kOldestFormat};
};

TEST_F(RecordConversionTest, KeepsPlainFormatUntilActivation) {
  write_row("p", "a", 10, "old");
  compact_store();
  EXPECT_THAT(count_records_by_format(), ElementsAre(Pair(kPlainStoreFormat, 1)));
}

TEST_F(RecordConversionTest, WriteConvertsOnlyItsRow) {
  write_row("p", "a", 10, "old");
  write_row("p", "b", 10, "old");
  compact_store();
  activate_compact_format();
  write_row("p", "a", 20, "new");
  EXPECT_THAT(count_records_by_format(), ElementsAre(Pair(kPlainStoreFormat, 1), Pair(kCompactStoreFormat, 1)));
}

TEST_F(RecordConversionTest, CompactionConvertsValuesAndOperandsButNoCheckpoint) {
  write_row("p", "value", 10, "old");
  compact_store();
  write_row("p", "operand", 10, "old");
  apply_changes("q", 10, [](MutationBuilder& builder) { builder.delete_partition(); });
  std::string checkpoint;  // Has the bytes of a plain record.
  append_record(checkpoint, kPlainStoreFormat, {.clock_micros = 1}, {});
  store_->put_checkpoint(kTestShard, checkpoint);
  const std::vector<RowText> rows = read_partition("p");
  const uint64_t digest = compute_digest(*store_, 100).digest;

  activate_compact_format();
  compact_store();
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_THAT(count_records_by_format(), ElementsAre(Pair(kCompactStoreFormat, 3)));
  EXPECT_EQ(read_partition("p"), rows);
  EXPECT_EQ(compute_digest(*store_, 100).digest, digest);
  EXPECT_EQ(store_->get_checkpoint(kTestShard), checkpoint);
}

}  // namespace
}  // namespace tidemark::storage

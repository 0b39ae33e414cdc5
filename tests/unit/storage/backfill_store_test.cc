#include <gmock/gmock.h>

#include "model/explicit_timestamp.h"
#include "row_store_fixture.h"
#include "support/memory_store.h"

namespace tidemark::storage {
namespace {

constexpr StoreName kBackfillStore{.table_id = 1000, .format = kBackfillStoreFormat};
constexpr ClockMicros kReleaseMicros = 1000;
constexpr ClockMicros kPurgeMicros = kReleaseMicros + kBackfillReleaseDelay / std::chrono::microseconds(1);
constexpr int kRowCount = 20;

class BackfillStoreTest : public RowStoreFixture {
 protected:
  void apply_to_rows(ClockMicros timestamp_micros, const std::function<void(MutationBuilder&)>& add_changes) {
    for (int row = 0; row < kRowCount; ++row) {
      MutationBuilder builder(kBackfillStore, std::to_string(row));
      builder.set_timestamp(timestamp_micros);
      builder.begin_row("r");
      add_changes(builder);
      std::string mutation = builder.finish_mutation();
      stamp_mutation(mutation, {.clock_micros = kReleaseMicros});
      memory_store_.apply_mutation(kTestShard, mutation);
    }
  }

  void backfill_rows() {
    apply_to_rows(5, [](MutationBuilder& builder) {
      for (const char* key : {"a", "b", "c", "d", "e", "f"}) builder.set_element(1, key, "a value of some size");
    });
  }

  void check_rows_stay_deleted(ClockMicros horizon) {
    memory_store_.set_purge_horizon(kTestShard, horizon);
    backfill_rows();
    for (int row = 0; row < kRowCount; ++row) {
      const ReadRequest request{.store_name = kBackfillStore, .partition_key = std::to_string(row)};
      EXPECT_THAT(read_pages(memory_store_, request).value(), testing::IsEmpty());
    }
  }

  format::FormatGate format_gate_{format::kNewestFormat};
  MemoryStore memory_store_{loop_, {.format_gate = &format_gate_}};
};

TEST_F(BackfillStoreTest, KeepsTombstonesUntilItsReleaseIsDueAndThenPurgesAll) {
  backfill_rows();
  int row = 0;
  apply_to_rows(10, [&row](MutationBuilder& builder) {
    if (++row % 3 == 0) return builder.delete_partition();
    row % 3 == 1 ? builder.delete_row() : builder.delete_cell(1);
  });
  check_rows_stay_deleted(kReleaseMicros);
  memory_store_.apply_mutation(kTestShard, make_release_mutation(kBackfillStore, kReleaseMicros));
  check_rows_stay_deleted(kPurgeMicros - 1);
  memory_store_.set_purge_horizon(kTestShard, kPurgeMicros);
  EXPECT_EQ(memory_store_.get_record_count(), 1);  // The release.
}

TEST_F(BackfillStoreTest, TtlCountsFromTheVersionOfTheMutation) {
  apply_to_rows(0, [](MutationBuilder& builder) { builder.set_cell(1, "v", /*ttl_seconds=*/1); });
  ReadRequest request{.store_name = kBackfillStore, .partition_key = "0", .now_micros = kReleaseMicros + 999'999};
  EXPECT_THAT(read_pages(memory_store_, request).value(), testing::ElementsAre("0/r 1=v"));
  ++request.now_micros;
  EXPECT_THAT(read_pages(memory_store_, request).value(), testing::IsEmpty());
}

}  // namespace
}  // namespace tidemark::storage

#include "serial/claim_table.h"

#include <gtest/gtest.h>

#include "base/counter.h"
#include "model/mutation.h"
#include "model/write_conflict.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "support/task_queue.h"

namespace tidemark::serial {
namespace {

constexpr ShardId kShardId{};
constexpr AttributeId kColumn = 5;
constexpr AttributeId kCollection = 6;

using Change = std::function<void(MutationBuilder&)>;

MutationBuilder build_mutation(const std::vector<Change>& changes) {
  MutationBuilder builder({.table_id = kFirstUserTableId}, "key");
  for (const Change& change : changes) {
    builder.begin_row("row");
    change(builder);
  }
  return builder;
}

std::vector<Change> list_sample_changes() {
  std::vector<Change> changes{[](MutationBuilder& builder) { builder.delete_partition(); },
                              [](MutationBuilder& builder) {
                                builder.delete_range({"a", "z"});
                              },
                              [](MutationBuilder& builder) { builder.delete_row(); },
                              [](MutationBuilder& builder) { builder.set_row_marker(); },
                              [](MutationBuilder& builder) { builder.set_row_marker(/*ttl_seconds=*/9); },
                              [](MutationBuilder& builder) { builder.delete_cell(kColumn); },
                              [](MutationBuilder& builder) { builder.set_cell(kColumn, "a", /*ttl_seconds=*/9); },
                              [](MutationBuilder& builder) { builder.delete_cell(kCollection); },
                              [](MutationBuilder& builder) { builder.overwrite_collection(kCollection); },
                              [](MutationBuilder& builder) { builder.delete_element(kCollection, "a"); },
                              [](MutationBuilder& builder) { builder.append_list_element(kCollection, "a"); },
                              [](MutationBuilder& builder) { builder.prepend_list_element(kCollection, "a"); }};
  for (const char* value : {"a", "b"}) {
    changes.emplace_back([value](MutationBuilder& builder) { builder.set_cell(kColumn, value); });
    changes.emplace_back([value](MutationBuilder& builder) { builder.set_element(kCollection, "a", value); });
    changes.emplace_back([value](MutationBuilder& builder) {
      builder.overwrite_collection(kCollection);
      builder.set_element(kCollection, value, "");
    });
    changes.emplace_back([value](MutationBuilder& builder) {
      builder.begin_static_row();
      builder.set_cell(kColumn, value);
    });
  }
  return changes;
}

uint64_t get_comparison_count() {
  for (const Counter* counter : Counter::list_counters()) {
    if (counter->get_name() == std::string_view("claim_comparisons_total")) return counter->get_value();
  }
  ADD_FAILURE() << "claim_comparisons_total is not registered";
  return 0;
}

class ClaimTableTest : public testing::Test {
 protected:
  // `connection_id` also selects the writer.
  static Claim make_claim(uint64_t connection_id, ClockMicros min_micros, ClockMicros max_micros, std::string_view row,
                          std::string_view value) {
    MutationBuilder builder({.table_id = kFirstUserTableId}, "key");
    builder.begin_row(row);
    builder.set_cell(kColumn, value);
    return make_claim(connection_id, min_micros, max_micros, std::move(builder));
  }

  static Claim make_claim(uint64_t connection_id, ClockMicros min_micros, ClockMicros max_micros,
                          MutationBuilder builder) {
    const Version version{.clock_micros = max_micros, .writer_id = connection_id};
    Claim claim;
    claim.set_mutation(builder.finish_mutation());
    stamp_mutation(*claim.mutable_mutation(), version);
    claim.set_version(encode_version(version));
    claim.set_min_micros(min_micros);
    claim.set_connection_id(connection_id);
    claim.set_partition_hash(replication::hash_written_partition(read_mutation_header(claim.mutation()).value()));
    return claim;
  }

  AcceptorReply::ReservationState add_claim(const Claim& claim) { return table_.add_claim(kShardId, claim, 0); }

  [[nodiscard]] bool refuses_write(const Claim& write) {
    return !table_.try_admit_write(kShardId, read_mutation_header(write.mutation()).value(), write.mutation());
  }

  test::TaskQueue scheduler_;
  ClaimTable table_{scheduler_, /*budget_bytes=*/4096};
};

TEST_F(ClaimTableTest, RefusesDifferentValueOfOtherConnectionInOverlappingInterval) {
  ASSERT_EQ(add_claim(make_claim(1, 100, 200, "row", "a")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(1, 100, 200, "row", "a")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(2, 50, 150, "row", "b")), AcceptorReply::OVERTAKEN);
  EXPECT_EQ(add_claim(make_claim(2, 150, 250, "row", "b")), AcceptorReply::OVERTAKEN);
  EXPECT_EQ(add_claim(make_claim(2, 50, 99, "row", "b")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(2, 201, 250, "row", "b")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(2, 100, 190, "other", "b")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(1, 101, 160, "row", "b")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(3, 170, 180, "row", "a")), AcceptorReply::GRANTED);
}

TEST_F(ClaimTableTest, RefusesUnclaimedWriteOnlyWithinInterval) {
  const Claim earlier_claim = make_claim(1, 100, 150, "row", "b");
  ASSERT_EQ(add_claim(earlier_claim), AcceptorReply::GRANTED);
  ASSERT_EQ(add_claim(make_claim(1, 101, 200, "row", "a")), AcceptorReply::GRANTED);
  EXPECT_FALSE(refuses_write(earlier_claim));
  EXPECT_TRUE(refuses_write(make_claim(2, 0, 170, "row", "c")));
  EXPECT_FALSE(refuses_write(make_claim(2, 0, 170, "row", "a")));
  EXPECT_FALSE(refuses_write(make_claim(2, 0, 99, "row", "c")));
  EXPECT_FALSE(refuses_write(make_claim(2, 0, 201, "row", "c")));
}

// K1462
TEST_F(ClaimTableTest, ClaimsOfBulkLoadAreNotCompared) {
  ClaimTable table(scheduler_, /*budget_bytes=*/size_t{1} << 20);
  const uint64_t initial_count = get_comparison_count();
  for (uint64_t index = 0; index < 500; ++index) {
    MutationBuilder builder = build_mutation({});
    builder.begin_row(std::to_string(index));
    builder.set_cell(kColumn, std::to_string(index));
    builder.begin_static_row();
    builder.set_cell(kColumn, "equal");
    builder.set_element(kCollection, std::to_string(index), "");
    const Claim claim = make_claim(1 + index % 4, 100, 200 + index, std::move(builder));
    ASSERT_EQ(table.add_claim(kShardId, claim, 0), AcceptorReply::GRANTED);
  }
  EXPECT_EQ(get_comparison_count(), initial_count);
  EXPECT_EQ(table.add_claim(kShardId, make_claim(5, 100, 900, "7", "other"), 0), AcceptorReply::OVERTAKEN);
  EXPECT_EQ(get_comparison_count(), initial_count + 1);
}

TEST_F(ClaimTableTest, IndexFindsEveryConflict) {
  const std::vector<Change> changes = list_sample_changes();
  for (size_t first_index = 0; first_index < changes.size(); ++first_index) {
    for (size_t second_index = 0; second_index < changes.size(); ++second_index) {
      const Claim first = make_claim(2, 100, 200, build_mutation({changes[first_index]}));
      const Claim second = make_claim(4, 50, 300, build_mutation({changes[second_index]}));
      std::string mutation = second.mutation();
      stamp_mutation(mutation, {.clock_micros = 50, .writer_id = 4});
      ConflictDetector detector(mutation, UINT64_MAX);
      ASSERT_TRUE(
          expand_mutation(first.mutation(), [&](RecordKind kind, std::string_view row, std::string_view record) {
            detector.add_stored_record(kind, row, record);
          }));
      ClaimTable table(scheduler_, /*budget_bytes=*/4096);
      ASSERT_EQ(table.add_claim(kShardId, first, 0), AcceptorReply::GRANTED);
      EXPECT_EQ(table.add_claim(kShardId, second, 0) == AcceptorReply::OVERTAKEN, detector.has_conflict())
          << "first_index=" << first_index << " second_index=" << second_index;
    }
  }
}

TEST_F(ClaimTableTest, FootprintConflictsWithEveryValue) {
  Claim large_claim = make_claim(1, 100, 200, "row", "a");
  add_to_footprint(*large_claim.mutable_footprint(), large_claim.mutation());
  large_claim.clear_mutation();
  ASSERT_EQ(add_claim(large_claim), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(2, 50, 150, "row", "a")), AcceptorReply::OVERTAKEN);
  EXPECT_EQ(add_claim(make_claim(2, 50, 150, "other", "a")), AcceptorReply::GRANTED);
}

TEST_F(ClaimTableTest, EvictedClaimRefusesOnlyLowerClaimsOfItsRow) {
  for (ClockMicros index = 0; index < 100; ++index)
    ASSERT_EQ(add_claim(make_claim(1, 100, 200 + index, std::to_string(index), "a")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(2, 50, 150, "0", "b")), AcceptorReply::OVERLOADED);
  EXPECT_EQ(add_claim(make_claim(2, 50, 150, "other", "b")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(2, 50, 201, "0", "b")), AcceptorReply::GRANTED);
}

// K1460
TEST_F(ClaimTableTest, EvictedClaimRefusesOnlyLowerWritesOfItsRow) {
  for (int index = 0; index < 100; ++index)
    ASSERT_EQ(add_claim(make_claim(1, 100, 200 + index, std::to_string(index), "a")), AcceptorReply::GRANTED);
  EXPECT_TRUE(refuses_write(make_claim(2, 0, 150, "0", "b")));
  EXPECT_FALSE(refuses_write(make_claim(1, 100, 200, "0", "a")));
  EXPECT_FALSE(refuses_write(make_claim(2, 0, 150, "other", "b")));
  EXPECT_FALSE(refuses_write(make_claim(2, 0, 201, "0", "b")));
}

// K1500
TEST_F(ClaimTableTest, WriteThatEqualsClaimRefusesNextClaimOfItsConnection) {
  ASSERT_EQ(add_claim(make_claim(1, 100, 200, "row", "a")), AcceptorReply::GRANTED);
  ASSERT_FALSE(refuses_write(make_claim(2, 0, 150, "row", "a")));
  EXPECT_EQ(add_claim(make_claim(1, 101, 201, "row", "b")), AcceptorReply::OVERTAKEN);
  EXPECT_EQ(add_claim(make_claim(1, 151, 202, "row", "b")), AcceptorReply::GRANTED);
}

TEST_F(ClaimTableTest, UntrackedEvictionRefusesAllLowerClaims) {
  for (ClockMicros index = 0; index < 3000; ++index)
    ASSERT_EQ(add_claim(make_claim(1, 100, 200 + index, std::to_string(index), "a")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(2, 50, 150, "0", "b")), AcceptorReply::OVERLOADED);
}

}  // namespace
}  // namespace tidemark::serial

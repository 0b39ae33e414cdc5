#include "serial/claim_table.h"

#include <gtest/gtest.h>

#include "model/mutation.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "support/task_queue.h"

namespace tidemark::serial {
namespace {

constexpr ShardId kShardId{};
constexpr AttributeId kColumn = 5;

class ClaimTableTest : public testing::Test {
 protected:
  // `connection_id` also selects the writer.
  static Claim make_claim(uint64_t connection_id, ClockMicros min_micros, ClockMicros max_micros, std::string_view row,
                          std::string_view value) {
    MutationBuilder builder({.table_id = kFirstUserTableId}, "key");
    builder.begin_row(row);
    builder.set_cell(kColumn, value);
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

  [[nodiscard]] bool refuses_write(const Claim& write) const {
    return table_.refuses_write(kShardId, read_mutation_header(write.mutation()).value(), write.mutation());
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

TEST_F(ClaimTableTest, UntrackedEvictionRefusesAllLowerClaims) {
  for (ClockMicros index = 0; index < 3000; ++index)
    ASSERT_EQ(add_claim(make_claim(1, 100, 200 + index, std::to_string(index), "a")), AcceptorReply::GRANTED);
  EXPECT_EQ(add_claim(make_claim(2, 50, 150, "0", "b")), AcceptorReply::OVERLOADED);
}

}  // namespace
}  // namespace tidemark::serial

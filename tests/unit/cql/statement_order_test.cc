// K660. The tolerance of a statement is a period of time, in which versions may advance at half the rate.
#include "cql/schema/statement_order.h"

#include <gtest/gtest.h>

#include "catalog/descriptor_records.h"
#include "catalog/statement_times.h"
#include "session_harness.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

// The statement starts while the constant of the timestamps falls by 1 s.
class FallingConstantTest : public testing::Test {
 protected:
  FallingConstantTest() {
    const auto first_timestamp_micros = static_cast<int64_t>(start_micros_) - 1100ms / 1us;
    harness_.database.timestamp_schedule.epochs[0] = {.first_timestamp_micros = first_timestamp_micros,
                                                      .ramp_micros = 1s / 1us};
  }

  catalog::TableDescriptor read_table() {
    const auto start_read = [&](auto on_done) { catalog_.read_table("heavy", "items", on_done); };
    return harness_.cluster.await_result<catalog::TableDescriptor>(start_read).value();
  }

  SessionHarness harness_;
  catalog::Catalog& catalog_ = harness_.cluster.get_catalog(0);
  const ClockMicros start_micros_ = harness_.database.read_clock().value();
  const catalog::StatementPointer statement_ =
      make_catalog_statement({.catalog = catalog_, .database = harness_.database, .start_micros = start_micros_});
};

TEST_F(FallingConstantTest, TruncationRemovesOnlyTheWritesOfItsTolerance) {
  harness_.database.advance_time(1s);
  const catalog::Catalog::TableReference reference{"heavy", read_table().keyspace_id(), "items"};
  const auto start_truncation = [&](auto on_done) { catalog_.truncate_table(reference, on_done, statement_); };
  ASSERT_TRUE(harness_.cluster.await_result<bool>(start_truncation).ok());
  EXPECT_EQ(catalog::find_generation_start(read_table()), start_micros_ + 100ms / 1us);
}

TEST_F(FallingConstantTest, StatementUndoesOnlyTheStatementsOfItsTolerance) {
  EXPECT_TRUE(catalog::check_statement_order(statement_, start_micros_ + 100ms / 1us).ok());
  EXPECT_FALSE(catalog::check_statement_order(statement_, start_micros_ + 101ms / 1us).ok());
}

}  // namespace
}  // namespace tidemark::cql

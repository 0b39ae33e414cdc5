// The accesses that a write declares to its connection's sequencer.
#include <gtest/gtest.h>

#include "query_harness.h"

namespace tidemark::cql {
namespace {

class RowAccessTest : public testing::Test, public QueryHarness {
 protected:
  ListAccess declare_insertion(uint64_t table_id) {
    define_table("items", {"key id int", "name text"}, {table_id, 1});
    EXPECT_TRUE(execute_text("INSERT INTO items (id) VALUES (1)").ok());
    return accesses_.at(0);
  }

  // The table is created again with `columns` while the write is at its proposer. Returns how often it is submitted.
  int count_submissions(const std::vector<std::string>& columns) {
    define_table("items", {"key id int", "name text", "note text"}, {kFirstUserTableId, 1});
    new_columns_ = columns;
    EXPECT_FALSE(execute_text("UPDATE items SET name = 'b' WHERE id = 1 IF name = 'a'").ok());
    return submission_count_;
  }

 private:
  void run_serial_request(const serial::RequestTimes& /*times*/, serial::SerialRequest /*request*/,
                          Callback<serial::SerialResult> on_done) override {
    if (submission_count_++ > 0) return on_done({replication::Outcome::kUnavailable});
    define_table("items", new_columns_, {kFirstUserTableId + 1, 1});
    on_done({replication::Outcome::kFenced});
  }

  bool try_start_list_accesses(const ListAccesses& accesses, Task /*retry*/) override {
    accesses_ = accesses;
    return true;
  }

  ListAccesses accesses_;
  std::vector<std::string> new_columns_;
  int submission_count_ = 0;
};

// K870. The sequencer keeps the accesses of a request's first plan.
TEST_F(RowAccessTest, RowIsTheSameAfterItsTableIsCreatedAgain) {
  const ListAccess before = declare_insertion(kFirstUserTableId);
  const ListAccess after = declare_insertion(kFirstUserTableId + 1);
  EXPECT_EQ(before.partition, after.partition);
  EXPECT_EQ(before.row, after.row);
}

TEST_F(RowAccessTest, ConditionalWriteIsRepeatedInEqualTable) {
  EXPECT_EQ(count_submissions({"key id int", "name text", "note text"}), 2);
}

TEST_F(RowAccessTest, ConditionalWriteIsRefusedInTableWithOtherColumnOrder) {
  EXPECT_EQ(count_submissions({"key id int", "note text", "name text"}), 1);
}

TEST_F(RowAccessTest, ConditionalWriteIsRefusedInTableWithOtherKeyType) {
  EXPECT_EQ(count_submissions({"key id bigint", "name text", "note text"}), 1);
}

}  // namespace
}  // namespace tidemark::cql

// Writes in the seconds after a change of a table's default TTL, which are checked as late ones if they wait.
#include "simulation/cql/scripted_calls.h"
#include "support/open_bugs.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;

class DefaultTtlChangeTest : public ScriptedCalls {
 protected:
  DefaultTtlChangeTest() : ScriptedCalls(/*seed=*/1) {}

  void SetUp() override {
    start_cluster({60ms, 80ms, 140ms});
    start_call(0, fmt::format("ALTER TABLE {} WITH default_time_to_live = 100", table_name_));
    wait_for_calls();
    simulator_.run_for(2s);
  }

  [[nodiscard]] std::string format_update(const std::string& table_name, const std::string& assignments) const {
    return fmt::format("UPDATE {} SET {} WHERE k = {} AND c = 0", table_name, assignments, key_);
  }
};

// K1702. The second timestamp is one microsecond above the first, and the batch waits for its reservation.
TEST_F(DefaultTtlChangeTest, BatchSucceedsBeforeNextWriteOfItsConnection) {
  const std::string other_table_name = workload_.history.tables.back().get_qualified_name();
  const Call& batch = start_call(
      0, {.statements = {{format_update(table_name_, "a = 1, b = 1")}, {format_update(other_table_name, "a = 1")}},
          .batch_type = BatchType::kLogged,
          .consistency = Consistency::kQuorum});
  const Call& write = start_call(0, format_update(table_name_, "a = 2"));
  wait_for_calls();
  EXPECT_EQ(batch.get_outcome(), Outcome::kSuccess) << batch.describe_call();
  EXPECT_EQ(write.get_outcome(), Outcome::kSuccess) << write.describe_call();

  const Call& read = start_call(0, fmt::format("SELECT a, b FROM {} WHERE k = {} AND c = 0", table_name_, key_));
  wait_for_calls();
  ASSERT_NE(read.find_result(), nullptr) << read.describe_call();
  EXPECT_THAT(read.find_result()->rows, testing::ElementsAre(ResultRow{{"a", {2}}, {"b", {1}}}));
}

// The second write, through another node, replaces all that the batch changes in one partition.
TEST_F(DefaultTtlChangeTest, BatchWithHistorySucceedsBeforeOverwriteOfItsPartition) {
  const std::string other_table_name = workload_.history.tables.back().get_qualified_name();
  const auto is_batch_acknowledged = [&] {
    const Call& batch = start_call(
        0, {.statements = {{format_update(table_name_, "a = 1")}, {format_update(other_table_name, "a = 1")}},
            .batch_type = BatchType::kLogged,
            .consistency = Consistency::kQuorum});
    simulator_.run_for(12ms);
    const Call& write = start_call(1, format_update(table_name_, "a = 2"));
    wait_for_calls();
    EXPECT_EQ(write.get_outcome(), Outcome::kSuccess) << write.describe_call();
    return batch.get_outcome() == Outcome::kSuccess;
  };
  ASSERT_TRUE(is_batch_acknowledged());

  const std::string keyspace_name = table_name_.substr(0, table_name_.find('.'));
  const Call& change =
      start_call(0, fmt::format("ALTER KEYSPACE {} WITH history_retention_seconds = 3600", keyspace_name));
  wait_for_calls();
  ASSERT_EQ(change.get_outcome(), Outcome::kSuccess) << change.describe_call();
  simulator_.run_for(2s);
  test::expect_open_bug("K1795", is_batch_acknowledged());
}

// K1806. The tombstone of the second write hides the elements of the first.
TEST_F(DefaultTtlChangeTest, BatchSucceedsBeforeNextAssignmentOfItsCollection) {
  const std::string other_table_name = workload_.history.tables.back().get_qualified_name();
  int batch_number = 0;
  for (const bool is_deletion : {false, true}) {
    const std::string assignments = fmt::format("l = [1], b = {}", ++batch_number);
    const Call& batch = start_call(
        0, {.statements = {{format_update(table_name_, assignments)}, {format_update(other_table_name, "a = 1")}},
            .batch_type = BatchType::kLogged,
            .consistency = Consistency::kQuorum});
    const Call& write = start_call(0, format_update(table_name_, is_deletion ? "l = null" : "l = [2]"));
    wait_for_calls();
    EXPECT_EQ(batch.get_outcome(), Outcome::kSuccess) << batch.describe_call();
    EXPECT_EQ(write.get_outcome(), Outcome::kSuccess) << write.describe_call();

    const Call& read = start_call(0, fmt::format("SELECT b, l FROM {} WHERE k = {} AND c = 0", table_name_, key_));
    wait_for_calls();
    ASSERT_NE(read.find_result(), nullptr) << read.describe_call();
    ASSERT_EQ(read.find_result()->rows.size(), 1);
    ResultRow row = read.find_result()->rows.front();
    EXPECT_EQ(row["b"], Value{batch_number});
    EXPECT_EQ(row["l"], is_deletion ? Value() : Value{2});
  }
}

}  // namespace
}  // namespace tidemark::simulation::application

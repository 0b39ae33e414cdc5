// The result of a statement must not depend on when its attempts run.
#include <absl/strings/str_replace.h>

#include "model/token.h"
#include "simulation/cql/scripted_calls.h"
#include "simulation/slow_faults.h"
#include "support/open_bugs.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr int kEast = 0;
constexpr int kWest = 1;
constexpr int kEurope = 2;

class DelayedStatementTest : public ScriptedCalls {
 protected:
  DelayedStatementTest() : ScriptedCalls(/*seed=*/1) {}

  void SetUp() override { start_cluster({60ms, 80ms, 140ms}); }

  // Replaces {table}, {key}, {row} and {past}, which is one second ago. The request is stamped now.
  Request make_request(const std::string& text) {
    const auto now_micros = static_cast<int64_t>(simulator_.read_wall_clock({}));
    const std::string statement = absl::StrReplaceAll(text, {{"{table}", table_name_},
                                                             {"{row}", fmt::format("k = {} AND c = 0", key_)},
                                                             {"{key}", std::to_string(key_)},
                                                             {"{past}", std::to_string(now_micros - 1'000'000)}});
    return {.statements = {{statement}}, .consistency = Consistency::kQuorum, .timestamp_micros = now_micros};
  }

  // The batch also writes another partition, so that it needs intents.
  Request make_logged_batch(const std::string& text) {
    Request request = make_request(text);
    request.batch_type = BatchType::kLogged;
    request.statements.push_back({fmt::format("UPDATE {} SET a = 1 WHERE k = {} AND c = 0",
                                              workload_.history.tables.back().get_qualified_name(), key_)});
    return request;
  }

  const Call& run_attempt(int node_index, const Request& request) {
    const Call& call = start_call(node_index, request);
    while (call.end_time == kNever) simulator_.run_for(1ms);
    return call;
  }

  Request execute_request(const Request& request, int node_index = kEast) {
    const Call& call = run_attempt(node_index, request);
    EXPECT_EQ(call.get_outcome(), Outcome::kSuccess) << call.describe_call();
    return request;
  }

  Request execute_statement(const std::string& text, int node_index = kEast) {
    return execute_request(make_request(text), node_index);
  }

  Value read_column(const std::string& selector, int node_index = kEast) {
    const Call& call = run_attempt(node_index, make_request("SELECT " + selector + " FROM {table} WHERE {row}"));
    const Response* result = call.find_result();
    EXPECT_NE(result, nullptr) << call.describe_call();
    return result == nullptr || result->rows.empty() ? Value() : result->rows.front().begin()->second;
  }

  void run_until_time(Duration time) { simulator_.run_for(time - simulator_.get_time()); }

  // Stores [1, 2, 3], and returns the start time of the first write that finds the 1 expired.
  Duration store_expiring_list() {
    const Duration start_time = simulator_.get_time();
    execute_statement("UPDATE {table} USING TTL 2 SET l = l + [1] WHERE {row}");
    execute_statement("UPDATE {table} SET l = l + [2, 3] WHERE {row}");
    return start_time + 2s;
  }

  // Stores [1, 2, 3, 4, 5], of which a deletion at {past} removes the first two for the next second.
  void store_list_of_two_ages() {
    execute_statement("UPDATE {table} SET l = l + [1, 2] WHERE {row}");
    simulator_.run_for(2s);
    execute_statement("UPDATE {table} SET l = l + [3, 4, 5] WHERE {row}");
  }

  // Inserts [1, 2, 3] with an explicit timestamp. After `delay`, updates l[0] beside `concurrent_text`.
  const Call& update_backdated_list(Duration delay, const std::string& concurrent_text) {
    execute_statement("INSERT INTO {table} (k, c, l) VALUES ({key}, 0, [1, 2, 3]) USING TIMESTAMP {past}");
    simulator_.run_for(delay);
    const Call& update = start_call(kEurope, make_request("UPDATE {table} SET l[0] = 9 WHERE {row}"));
    simulator_.run_for(10ms);
    execute_statement(concurrent_text, kEurope);
    wait_for_calls();
    return update;
  }

  // A slow batch with `assignments` precedes an acknowledged write of `a`. The returned call starts after that, waits
  // for another round of its partition, and is overtaken by a write of its list.
  const Call& run_overtaken_condition(const std::string& assignments, const std::string& condition) {
    execute_statement("INSERT INTO {table} (k, c, a, b) VALUES ({key}, 0, 0, 0)");
    const Call& batch = start_call(kEurope, make_logged_batch("UPDATE {table} SET " + assignments + " WHERE {row}"));
    simulator_.run_for(5ms);
    execute_statement("UPDATE {table} SET a = 2 WHERE {row}");
    start_call(kEast, make_request("DELETE FROM {table} WHERE k = {key} AND c = 1 IF EXISTS"));
    simulator_.run_for(5ms);
    const Call& call = start_call(kEast, make_request("UPDATE {table} SET l = [1] WHERE {row} IF " + condition));
    simulator_.run_for(60ms);
    execute_statement("UPDATE {table} SET l = [2] WHERE {row}", kWest);
    wait_for_calls();
    EXPECT_EQ(batch.get_outcome(), Outcome::kSuccess);
    return call;
  }

  // The same for a plain write that a fault keeps in its origin. The overtaking write makes `later_assignments`.
  const Call& run_condition_beside_isolated_write(const std::string& later_assignments) {
    execute_statement("INSERT INTO {table} (k, c, a, b) VALUES ({key}, 0, 0, 0)");
    drop_messages(kEurope, 130ms);
    const Call& lower = start_call(kEurope, make_request("UPDATE {table} SET a = 1, b = null WHERE {row}"));
    simulator_.run_for(5ms);
    execute_statement("UPDATE {table} SET a = 2 WHERE {row}");
    start_call(kEast, make_request("DELETE FROM {table} WHERE k = {key} AND c = 1 IF EXISTS"));
    simulator_.run_for(5ms);
    const Call& call = start_call(kEast, make_request("UPDATE {table} SET l = [1] WHERE {row} IF a = 2 AND b = null"));
    simulator_.run_for(60ms);
    execute_statement("UPDATE {table} SET " + later_assignments + " WHERE {row}", kWest);
    wait_for_calls();
    EXPECT_EQ(lower.get_outcome(), Outcome::kSuccess) << lower.describe_call() << call.describe_call();
    return call;
  }

  // Sends two timely attempts of a write at several times during an ALTER TABLE. One waits behind that on its
  // connection. Returns how many values had no TTL when the other was acknowledged, and have one in the end.
  int count_replaced_ttls(const std::string& clause) {
    int replaced_count = 0;
    for (Duration delay = 100ms; delay <= 300ms; delay += 20ms) {
      execute_statement("ALTER TABLE {table} WITH default_time_to_live = 0");
      simulator_.run_for(2s);
      start_call(kEast, make_request("ALTER TABLE {table} WITH default_time_to_live = 100"));
      simulator_.run_for(delay);
      const Request write = make_request("UPDATE {table} " + clause + " SET a = 1 WHERE {row}");
      // These raise the sequence number of the east's attempt.
      for (int index = 0; index < 10; ++index) start_call(kEast, make_request("SELECT a FROM {table} WHERE {row}"));
      start_call(kEast, write);
      const bool is_acknowledged = run_attempt(kWest, write).get_outcome() == Outcome::kSuccess;
      const bool was_permanent = is_acknowledged && read_column("TTL(a)", kWest).empty();
      wait_for_calls();
      replaced_count += static_cast<int>(was_permanent && !read_column("TTL(a)").empty());
    }
    return replaced_count;
  }

  // Drops what the node sends to its peers.
  void drop_messages(int node_index, Duration duration) {
    for (const auto& peer : cluster_.nodes) {
      if (peer != cluster_.nodes[node_index])
        cluster_.network.set_blocked(cluster_.nodes[node_index]->get_id(), peer->get_id(), true);
    }
    simulator_.schedule_event(duration, [this] { cluster_.network.unblock_all(); });
  }

  static bool is_refuted(const Call& call) {
    return call.find_result() != nullptr && call.find_result()->is_refutation();
  }

  void pause_node(int node_index, Duration duration) {
    Node& node = *cluster_.nodes[node_index];
    node.set_paused(true);
    simulator_.schedule_event(duration, [&node] { node.set_paused(false); });
  }
};

// F5
TEST_F(DelayedStatementTest, RepeatedUpdateByIndexSparesElementAfterExpiry) {
  const Duration expiry_time = store_expiring_list();
  const Request update = execute_statement("UPDATE {table} SET l[1] = 9 WHERE {row}");
  run_until_time(expiry_time + 500ms);
  run_attempt(kWest, update);
  EXPECT_THAT(read_column("l"), ElementsAre(9, 3));
}

TEST_F(DelayedStatementTest, RepeatedUpdateByIndexSparesElementAfterOwnExpiry) {
  execute_statement("UPDATE {table} SET l = [1, 2, 3] WHERE {row}");
  const Request update = execute_statement("UPDATE {table} USING TTL 1 SET l[0] = 9 WHERE {row}");
  simulator_.run_for(1500ms);
  run_attempt(kWest, update);
  EXPECT_THAT(read_column("l"), ElementsAre(2, 3));
}

TEST_F(DelayedStatementTest, LateUpdateByIndexIsRefusedOnlyIfExpiryShiftsIt) {
  execute_statement("UPDATE {table} SET l = [0] WHERE {row}");
  const Duration expiry_time = store_expiring_list();
  const Request first_update = make_request("UPDATE {table} SET l[0] = 8 WHERE {row}");
  simulator_.run_for(1ms);
  const Request second_update = make_request("UPDATE {table} SET l[1] = 9 WHERE {row}");
  run_until_time(expiry_time + 500ms);
  execute_request(first_update);
  EXPECT_EQ(run_attempt(kEast, second_update).get_outcome(), Outcome::kRefused);
  EXPECT_THAT(read_column("l"), ElementsAre(8, 2, 3));
}

// K1140
TEST_F(DelayedStatementTest, UpdateByIndexSeesLowerOneThatRemovesExpiry) {
  run_until_time(store_expiring_list() - 10ms);
  const Call& lower = start_call(kEurope, make_request("UPDATE {table} SET l[0] = 7 WHERE {row}"));
  simulator_.run_for(100ms);
  execute_statement("UPDATE {table} SET l[1] = 8 WHERE {row}");
  wait_for_calls();
  EXPECT_EQ(read_column("l"), (lower.find_result() != nullptr ? Value{7, 8, 3} : Value{2, 8}));
}

// F6
TEST_F(DelayedStatementTest, RepeatedUpdateByIndexSparesElementAfterBackdatedPrepend) {
  execute_statement("UPDATE {table} SET l = [1, 2, 3] WHERE {row}");
  simulator_.run_for(2s);
  const Request update = execute_statement("UPDATE {table} SET l[1] = 9 WHERE {row}");
  execute_statement("UPDATE {table} USING TIMESTAMP {past} SET l = [0] + l WHERE {row}");
  run_attempt(kWest, update);
  EXPECT_THAT(read_column("l"), ElementsAre(0, 1, 9, 3));
}

// K1481: the counters of two nodes do not show which of two requests with one timestamp was sent first.
TEST_F(DelayedStatementTest, UpdateByIndexDoesNotIgnorePrependWithItsTimestampOnAnotherNode) {
  for (const auto& [prepend_node, update_node] : {std::pair(kEast, kWest), std::pair(kWest, kEast)}) {
    execute_statement("UPDATE {table} SET l = [1] WHERE {row}");
    simulator_.run_for(1s);
    start_call(prepend_node, make_request("UPDATE {table} SET l = [0] + l WHERE {row}"));
    const Call& update = start_call(update_node, make_request("UPDATE {table} SET l[0] = 9 WHERE {row}"));
    wait_for_calls();
    EXPECT_EQ(update.get_outcome(), Outcome::kRefused) << update.describe_call();
    EXPECT_THAT(read_column("l"), ElementsAre(0, 1));
  }
}

// K1643. Europe's attempt is timely, and reads after the removal that follows the east's.
TEST_F(DelayedStatementTest, PausedAttemptOfUpdateByIndexSparesElementAfterRemovalWithItsTimestamp) {
  for (const std::string text :
       {"DELETE l[0] FROM {table} WHERE {row}", "UPDATE {table} SET l = l - [1] WHERE {row}"}) {
    execute_statement("UPDATE {table} SET l = [1, 2, 3] WHERE {row}");
    const Request update = make_request("UPDATE {table} SET l[1] = 9 WHERE {row}");
    start_call(kEurope, update);
    start_call(kEast, update);
    start_call(kEast, make_request(text));
    simulator_.run_for(5ms);
    pause_node(kEurope, 3s);
    wait_for_calls();
    EXPECT_THAT(read_column("l"), ElementsAre(9, 3)) << text;
    simulator_.run_for(5s);
  }
}

TEST_F(DelayedStatementTest, UpdateByIndexFollowsRemovalOfItsConnectionWithItsTimestamp) {
  execute_statement("UPDATE {table} SET l = [1, 2, 3] WHERE {row}");
  start_call(kEast, make_request("UPDATE {table} SET l = l - [1] WHERE {row}"));
  execute_statement("UPDATE {table} SET l[1] = 9 WHERE {row}");
  EXPECT_THAT(read_column("l"), ElementsAre(2, 9));
}

// K1761. The parameters are the assignments of a write that shifts the indexes, and of the edit that follows it.
class TiedShiftTest : public DelayedStatementTest,
                      public testing::WithParamInterface<std::tuple<std::string, std::string>> {};

INSTANTIATE_TEST_SUITE_P(Assignments, TiedShiftTest,
                         testing::Combine(testing::Values("l = l - [1]", "l[0] = null", "l = [0] + l"),
                                          testing::Values("l[2] = 9", "l[2] = 9, l = l - [7]", "l[2] = null")));

// The speculative attempt of the edit follows no shift on its connection.
TEST_P(TiedShiftTest, AttemptsOfEditByIndexChangeOneElement) {
  const auto& [shift, edit] = GetParam();
  for (const auto& [first_node, second_node] :
       {std::pair(kEast, kWest), std::pair(kEurope, kEast), std::pair(kWest, kEurope)}) {
    for (const Duration delay : {0ms, 10ms, 25ms}) {
      execute_statement("UPDATE {table} SET l = [1, 2, 3, 4, 5] WHERE {row}");
      simulator_.run_for(1s);
      const Request request = make_request("UPDATE {table} SET " + edit + " WHERE {row}");
      start_call(first_node, make_request("UPDATE {table} SET " + shift + " WHERE {row}"));
      start_call(first_node, request);
      simulator_.run_for(delay);
      start_call(second_node, request);
      wait_for_calls();
      const auto unchanged_count =
          std::ranges::count_if(read_column("l"), [](auto element) { return element >= 2 && element <= 5; });
      EXPECT_EQ(unchanged_count, 3) << "first_node=" << first_node << " delay_ms=" << delay / 1ms;
    }
  }
}

// K1761
TEST_F(DelayedStatementTest, TiedListEditsOfIndependentClientsDoNotRefuseEachOther) {
  execute_statement("UPDATE {table} SET l = [1, 2, 3, 4, 5] WHERE {row}");
  simulator_.run_for(1s);
  const Call& removal = start_call(kEast, make_request("UPDATE {table} SET l = l - [5] WHERE {row}"));
  start_call(kEurope, make_request("UPDATE {table} SET l[1] = 9 WHERE {row}"));
  wait_for_calls();
  EXPECT_EQ(removal.get_outcome(), Outcome::kSuccess) << removal.describe_call();
}

class BackdatedElementTest : public DelayedStatementTest, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Statements, BackdatedElementTest,
                         testing::Values("UPDATE {table} USING TIMESTAMP {past} SET l = l + [1] WHERE {row}",
                                         "UPDATE {table} USING TIMESTAMP {past} SET l = [1] + l WHERE {row}",
                                         "UPDATE {table} USING TIMESTAMP {past} SET l = [1] WHERE {row}"));

// K1760
TEST_P(BackdatedElementTest, RepeatedRemovalSparesElementOfLaterRequest) {
  const Request removal = execute_statement("UPDATE {table} SET l = l - [1] WHERE {row}");
  execute_statement(GetParam());
  for (const int node_index : {kEast, kWest, kEurope}) run_attempt(node_index, removal);
  EXPECT_THAT(read_column("l"), ElementsAre(1));
}

TEST_P(BackdatedElementTest, PausedTimelyRemovalSparesElementOfLaterRequest) {
  const Request removal = make_request("UPDATE {table} SET l = l - [1] WHERE {row}");
  start_call(kEurope, removal);
  simulator_.run_for(5ms);
  pause_node(kEurope, 3s);
  execute_request(removal);
  execute_statement(GetParam());
  wait_for_calls();
  EXPECT_THAT(read_column("l"), ElementsAre(1));
}

TEST_P(BackdatedElementTest, RemovalFollowsPipelinedWriteOfItsConnection) {
  for (const bool has_timestamps : {true, false}) {
    for (const char* text : {GetParam(), "UPDATE {table} SET l = l - [1] WHERE {row}"}) {
      Request request = make_request(text);
      if (!has_timestamps) request.timestamp_micros.reset();
      start_call(kEast, request);
    }
    wait_for_calls();
    EXPECT_THAT(read_column("l"), ElementsAre()) << "has_timestamps=" << has_timestamps;
    simulator_.run_for(2s);
  }
}

TEST_P(BackdatedElementTest, LaterRemovalSucceedsBesideOtherWrites) {
  execute_statement(GetParam());
  const Request removal = make_request("UPDATE {table} SET l = l - [1] WHERE {row}");
  simulator_.run_for(100ms);
  execute_statement("UPDATE {table} USING TIMESTAMP {past} SET l = [4] WHERE k = {key} AND c = 1");
  execute_statement("UPDATE {table} SET l = [2] + l WHERE {row}");
  execute_request(removal);
  EXPECT_THAT(read_column("l"), ElementsAre(2));
}

TEST_F(DelayedStatementTest, RemovalFromSeveralRowsIsRefusedOnlyForBackdatedAssignmentOfOne) {
  for (const int row : {2, 1}) {
    execute_statement("UPDATE {table} USING TIMESTAMP {past} SET l = [1] WHERE k = {key} AND c IN (0, 1)");
    const Request removal = make_request("UPDATE {table} SET l = l - [1] WHERE k = {key} AND c IN (0, 1)");
    simulator_.run_for(100ms);
    execute_statement(
        fmt::format("UPDATE {{table}} USING TIMESTAMP {{past}} SET l = [1] WHERE k = {{key}} AND c = {}", row));
    const Call& call = run_attempt(kEast, removal);
    EXPECT_EQ(call.get_outcome(), row == 2 ? Outcome::kSuccess : Outcome::kRefused) << call.describe_call();
    simulator_.run_for(2s);
  }
}

class BackdatedDeletionTest : public DelayedStatementTest, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Statements, BackdatedDeletionTest,
                         testing::Values("DELETE l FROM {table} USING TIMESTAMP {past} WHERE {row}",
                                         "DELETE FROM {table} USING TIMESTAMP {past} WHERE {row}",
                                         "DELETE FROM {table} USING TIMESTAMP {past} WHERE k = {key} AND c < 2",
                                         "DELETE FROM {table} USING TIMESTAMP {past} WHERE k = {key}",
                                         "UPDATE {table} USING TIMESTAMP {past} SET l = [] WHERE {row}"));

TEST_P(BackdatedDeletionTest, RepeatedUpdateByIndexSparesElement) {
  store_list_of_two_ages();
  const Request update = execute_statement("UPDATE {table} SET l[2] = 9 WHERE {row}");
  execute_statement(GetParam());
  run_attempt(kWest, update);
  EXPECT_THAT(read_column("l"), ElementsAre(9, 4, 5));
}

TEST_P(BackdatedDeletionTest, PausedTimelyAttemptSparesElement) {
  store_list_of_two_ages();
  const Request deletion = make_request(GetParam());
  const Request update = make_request("UPDATE {table} SET l[2] = 9 WHERE {row}");
  start_call(kEurope, update);
  simulator_.run_for(5ms);
  pause_node(kEurope, 3s);
  execute_request(update);
  execute_statement(deletion.statements.front().text);
  wait_for_calls();
  EXPECT_THAT(read_column("l"), ElementsAre(9, 4, 5));
}

TEST_P(BackdatedDeletionTest, LaterUpdateByIndexSucceeds) {
  store_list_of_two_ages();
  execute_statement(GetParam());
  execute_statement("UPDATE {table} SET l[2] = 9 WHERE {row}");
  EXPECT_THAT(read_column("l"), ElementsAre(3, 4, 9));
}

// With some of the delays, the deletion falls between the reads of the two attempts.
TEST_P(BackdatedDeletionTest, ConcurrentTimelyAttemptsUpdateOneElement) {
  for (Duration delay = 70ms; delay <= 120ms; delay += 1ms) {
    execute_statement("DELETE FROM {table} WHERE {row}");
    store_list_of_two_ages();
    const Request update = make_request("UPDATE {table} SET l[2] = 9 WHERE {row}");
    start_call(kWest, update);
    start_call(kEurope, update);
    simulator_.run_for(delay);
    execute_statement(GetParam());
    wait_for_calls();
    EXPECT_LE(std::ranges::count(read_column("l"), 9), 1) << "delay_ms=" << delay / 1ms;
  }
}

TEST_P(BackdatedDeletionTest, LaterLateUpdateByIndexSucceeds) {
  store_list_of_two_ages();
  execute_statement(GetParam());
  const Request update = make_request("UPDATE {table} SET l[2] = 9 WHERE {row}");
  simulator_.run_for(100ms);
  execute_statement("UPDATE {table} SET a = 1 WHERE {row}");
  execute_request(update);
  EXPECT_THAT(read_column("l"), ElementsAre(3, 4, 9));
}

TEST_P(BackdatedDeletionTest, UpdateByIndexSucceedsBesideBackdatedWriteOfOtherPartition) {
  store_list_of_two_ages();
  execute_statement(GetParam());
  int other_key = key_ + 1;
  while (get_partition_shard(cql::encode_number(other_key)) != get_partition_shard(cql::encode_number(key_)))
    ++other_key;
  start_call(kEurope, make_request("UPDATE {table} SET l[2] = 9 WHERE {row}"));
  simulator_.run_for(10ms);
  execute_statement(
      fmt::format("UPDATE {{table}} USING TIMESTAMP {{past}} SET a = 1 WHERE k = {} AND c = 0", other_key));
  wait_for_calls();
  EXPECT_THAT(read_column("l"), ElementsAre(3, 4, 9));
}

// K1675
TEST_P(BackdatedDeletionTest, RepeatedUpdateByIndexSparesElementAfterMaximumBackdating) {
  store_list_of_two_ages();
  const Request deletion = make_request(GetParam());
  simulator_.run_for(8500ms);
  const Request update = execute_statement("UPDATE {table} SET l[2] = 9 WHERE {row}");
  execute_statement(deletion.statements.front().text);
  run_attempt(kWest, update);
  EXPECT_THAT(read_column("l"), ElementsAre(9, 4, 5));
}

// K1676: the other rows' writes must not hide the deletion from the replicas' memory, even if they evict it.
TEST_P(BackdatedDeletionTest, RepeatedUpdateByIndexSparesElementAfterEvictionOfDeletion) {
  store_list_of_two_ages();
  const Request update = execute_statement("UPDATE {table} SET l[2] = 9 WHERE {row}");
  execute_statement(GetParam());
  simulator_.run_for(3s);
  for (int index = 2; index < 200; ++index)
    start_call(kEast, make_request(fmt::format("UPDATE {{table}} SET a = 1 WHERE k = {{key}} AND c = {}", index)));
  wait_for_calls();
  run_attempt(kWest, update);
  EXPECT_THAT(read_column("l"), ElementsAre(9, 4, 5));
}

// The replicas remember a write of several rows as one of all rows.
constexpr const char* kBackdatedWriteOfOtherLists =
    "UPDATE {table} USING TIMESTAMP {past} SET l = [4] WHERE k = {key} AND c IN (1, 2)";

// K1675
TEST_F(DelayedStatementTest, UpdateByIndexOfOldListSucceedsBesideBackdatedWriteOfOtherRow) {
  const Call& update = update_backdated_list(/*delay=*/10s, kBackdatedWriteOfOtherLists);
  EXPECT_EQ(update.get_outcome(), Outcome::kSuccess) << update.describe_call();
  EXPECT_THAT(read_column("l"), ElementsAre(9, 2, 3));
}

// K1676
TEST_F(DelayedStatementTest, UpdateByIndexOfRecentListSucceedsBesideBackdatedWriteOfOtherCells) {
  for (const char* text : {"UPDATE {table} USING TIMESTAMP {past} SET a = 1 WHERE k = {key} AND c = 1",
                           "UPDATE {table} USING TIMESTAMP {past} SET l = [4] WHERE k = {key} AND c = 1",
                           "DELETE FROM {table} USING TIMESTAMP {past} WHERE k = {key} AND c = 1",
                           "UPDATE {table} USING TIMESTAMP {past} SET a = 1 WHERE {row}"}) {
    const Call& update = update_backdated_list(/*delay=*/1s, text);
    EXPECT_EQ(update.get_outcome(), Outcome::kSuccess) << text << update.describe_call();
    EXPECT_THAT(read_column("l"), ElementsAre(9, 2, 3)) << text;
    simulator_.run_for(2s);
  }
}

TEST_F(DelayedStatementTest, UpdateByIndexOfRecentListSucceedsBesideBackdatedWriteOfSeveralLists) {
  const Call& update = update_backdated_list(/*delay=*/1s, kBackdatedWriteOfOtherLists);
  const bool is_applied = update.get_outcome() == Outcome::kSuccess;
  EXPECT_THAT(read_column("l"), ElementsAre(is_applied ? 9 : 1, 2, 3));
  test::expect_open_bug("K1676", is_applied);
}

// F7
TEST_F(DelayedStatementTest, RepeatedWriteDoesNotGetLaterDefaultTtl) {
  const Request write = make_request("UPDATE {table} SET a = 1 WHERE {row}");
  const Request write_with_ttl = make_request("UPDATE {table} USING TTL 0 SET b = 2 WHERE {row}");
  simulator_.run_for(200ms);
  execute_request(write);
  execute_statement("ALTER TABLE {table} WITH default_time_to_live = 4");
  for (const int node_index : {kEast, kWest, kEurope}) {
    EXPECT_THAT(run_attempt(node_index, write).describe_call(), HasSubstr("default_time_to_live"));
  }
  execute_request(write_with_ttl);
  execute_statement("UPDATE {table} SET l = [3] WHERE {row}");
  simulator_.run_for(5s);
  EXPECT_THAT(read_column("a"), ElementsAre(1));
  EXPECT_THAT(read_column("b"), ElementsAre(2));
  EXPECT_THAT(read_column("l"), ElementsAre());
}

// K1304
TEST_F(DelayedStatementTest, WriteDuringAlterationKeepsItsFirstDefaultTtl) {
  constexpr int kWriteCount = 12;
  const auto format_row = [](int index) { return fmt::format(" WHERE k = {{key}} AND c = {}", index); };
  start_call(kEast, make_request("ALTER TABLE {table} WITH default_time_to_live = 4"));
  std::vector<Request> writes;
  for (int index = 0; index < kWriteCount; ++index) {
    writes.push_back(make_request("UPDATE {table} SET a = 1" + format_row(index)));
    simulator_.run_for(60ms);
    start_call(kWest, writes.back());
  }
  const auto count_rows = [&] {
    return run_attempt(kEast, make_request("SELECT a FROM {table} WHERE k = {key}")).find_result()->rows.size();
  };
  simulator_.run_for(4500ms);
  const size_t permanent_count = count_rows();
  EXPECT_GT(permanent_count, 0);
  for (const Request& write : writes) start_call(kEurope, write);
  simulator_.run_for(3s);
  EXPECT_EQ(count_rows(), permanent_count);
}

// K1642
TEST_F(DelayedStatementTest, AttemptBehindAlterationKeepsFirstDefaultTtl) { EXPECT_EQ(count_replaced_ttls(""), 0); }

TEST_F(DelayedStatementTest, AttemptWithExplicitTimestampKeepsFirstDefaultTtl) {
  EXPECT_EQ(count_replaced_ttls("USING TIMESTAMP {past}"), 0);
}

TEST_F(DelayedStatementTest, AttemptOfIsolatedNodeKeepsAcknowledgedDefaultTtl) {
  bool has_replaced_ttl = false;
  for (Duration delay = 100ms; delay <= 200ms; delay += 20ms) {
    execute_statement("ALTER TABLE {table} WITH default_time_to_live = 100");
    simulator_.run_for(12s);
    // These raise the sequence number of europe's attempt.
    for (int index = 0; index < 30; ++index) start_call(kEurope, make_request("SELECT a FROM {table} WHERE {row}"));
    wait_for_calls();
    start_call(kEast, make_request("ALTER TABLE {table} WITH default_time_to_live = 0"));
    simulator_.run_for(delay);
    const Request write = make_request("UPDATE {table} SET a = 1 WHERE {row}");
    drop_messages(kEurope, 2s);
    start_call(kEurope, write);
    const bool was_permanent =
        run_attempt(kEast, write).get_outcome() == Outcome::kSuccess && read_column("TTL(a)").empty();
    simulator_.run_for(8s);
    has_replaced_ttl |= was_permanent && !read_column("TTL(a)").empty();
  }
  test::expect_open_bug("K1304", !has_replaced_ttl);
}

// F76
TEST_F(DelayedStatementTest, TtlOfConditionalWriteCountsFromTimestamp) {
  const Duration start_time = simulator_.get_time();
  const Request insert = make_request("INSERT INTO {table} (k, c, a) VALUES ({key}, 0, 1) IF NOT EXISTS USING TTL 2");
  simulator_.run_for(1s);
  execute_request(insert);
  EXPECT_THAT(read_column("a"), ElementsAre(1));
  run_until_time(start_time + 2300ms);
  EXPECT_THAT(read_column("c"), ElementsAre());
}

TEST_F(DelayedStatementTest, ConditionalWriteThatOutlastsItsTtlDeletesCell) {
  execute_statement("INSERT INTO {table} (k, c, a, b) VALUES ({key}, 0, 1, 1)");
  const Request update = make_request("UPDATE {table} USING TTL 1 SET a = 2 WHERE {row} IF a = 1");
  simulator_.run_for(1200ms);
  execute_request(update);
  simulator_.run_for(100ms);
  EXPECT_THAT(read_column("a"), ElementsAre());
  EXPECT_THAT(read_column("b"), ElementsAre(1));
}

// F68
TEST_F(DelayedStatementTest, RepeatedAssignmentOfCollectionSucceeds) {
  const Request batch = execute_request(make_logged_batch("UPDATE {table} SET l = [1, 2] WHERE {row}"));
  execute_request(batch, kWest);
  execute_request(batch, kEast);
  EXPECT_THAT(read_column("l"), ElementsAre(1, 2));
}

TEST_F(DelayedStatementTest, OtherAssignmentWithEqualTimestampIsRefused) {
  Request batch = execute_request(make_logged_batch("UPDATE {table} SET l = [] WHERE {row}"));
  batch.statements.front() = make_request("UPDATE {table} SET l = [1] WHERE {row}").statements.front();
  EXPECT_EQ(run_attempt(kWest, batch).get_outcome(), Outcome::kRefused);
}

// F8
TEST_F(DelayedStatementTest, ConditionalWriteDoesNotUndoLaterRemoval) {
  for (const std::string assignment : {"l = l + [2]", "l = [2] + l", "l = [1, 2]", "l[0] = 2"}) {
    execute_statement("INSERT INTO {table} (k, c, l) VALUES ({key}, 0, [1])");
    const Request write = make_request("UPDATE {table} SET " + assignment + " WHERE {row} IF EXISTS");
    simulator_.run_for(100ms);
    execute_statement("UPDATE {table} SET l = l - [2] WHERE {row}");
    EXPECT_THAT(run_attempt(kWest, write).describe_call(), HasSubstr("WriteTimeout"));
    EXPECT_THAT(read_column("l"), ElementsAre(1)) << assignment;
  }
}

// K1303
TEST_F(DelayedStatementTest, ConditionalWriteDoesNotUndoLaterConditionalRemoval) {
  execute_statement("INSERT INTO {table} (k, c, l) VALUES ({key}, 0, [1])");
  const Request append = make_request("UPDATE {table} SET l = l + [2] WHERE {row} IF EXISTS");
  simulator_.run_for(100ms);
  execute_statement("UPDATE {table} SET l = l - [2] WHERE {row} IF EXISTS");
  EXPECT_THAT(run_attempt(kWest, append).describe_call(), HasSubstr("WriteTimeout"));
  EXPECT_THAT(read_column("l"), ElementsAre(1));
}

TEST_F(DelayedStatementTest, ConditionalAppendPassesEarlierConditionalRemovalWithLaterBallot) {
  execute_statement("INSERT INTO {table} (k, c, l) VALUES ({key}, 0, [1])");
  const Request removal = make_request("UPDATE {table} SET l = l - [2] WHERE {row} IF EXISTS");
  simulator_.run_for(1ms);
  const Request append = make_request("UPDATE {table} SET l = l + [2] WHERE {row} IF EXISTS");
  simulator_.run_for(100ms);
  execute_request(removal);
  execute_request(append);
  EXPECT_THAT(read_column("l"), ElementsAre(1, 2));
}

TEST_F(DelayedStatementTest, ConditionalAssignmentDoesNotUndoLaterDeletionByIndex) {
  execute_statement("UPDATE {table} SET l = l + [1, 2] WHERE {row}");
  const Request write = make_request("UPDATE {table} SET l = [1, 2, 3] WHERE {row} IF EXISTS");
  simulator_.run_for(100ms);
  execute_statement("DELETE l[0] FROM {table} WHERE {row}");
  EXPECT_THAT(run_attempt(kWest, write).describe_call(), HasSubstr("WriteTimeout"));
  EXPECT_THAT(read_column("l"), ElementsAre(2));
}

TEST_F(DelayedStatementTest, ConditionalAppendPassesLaterRemovalsOfOtherElements) {
  execute_statement("INSERT INTO {table} (k, c, l) VALUES ({key}, 0, [1, 2, 3])");
  const Request write = make_request("UPDATE {table} SET l = l + [4] WHERE {row} IF EXISTS");
  simulator_.run_for(100ms);
  execute_statement("UPDATE {table} SET l = l - [2] WHERE {row}");
  execute_statement("DELETE l[0] FROM {table} WHERE {row}");
  execute_request(write, kWest);
  EXPECT_THAT(read_column("l"), ElementsAre(3, 4));
}

// F13. The batch is slower than the write and the condition that follow it.
TEST_F(DelayedStatementTest, RefutationOfListEditSeesLowerWrite) {
  execute_statement("INSERT INTO {table} (k, c, a, b, l) VALUES ({key}, 0, 0, 0, [1])");
  const Call& batch = start_call(kEurope, make_logged_batch("UPDATE {table} SET a = 1, b = 1 WHERE {row}"));
  simulator_.run_for(5ms);
  execute_statement("UPDATE {table} SET a = 2 WHERE {row}");
  execute_statement("UPDATE {table} SET l[0] = 9 WHERE {row} IF a = 2 AND b = 1");
  wait_for_calls();
  ASSERT_EQ(batch.get_outcome(), Outcome::kSuccess);
  EXPECT_THAT(read_column("l"), ElementsAre(9));
}

// F13. The later write of `a` keeps the conditional one from being proposed.
TEST_F(DelayedStatementTest, RefutationOfOvertakenWriteSeesLowerWrite) {
  execute_statement("INSERT INTO {table} (k, c, a, b) VALUES ({key}, 0, 0, 0)");
  const Request lower = make_request("UPDATE {table} SET b = 1 WHERE {row}");
  simulator_.run_for(100ms);
  const Request write = make_request("UPDATE {table} SET a = 1 WHERE {row} IF b = 1");
  simulator_.run_for(100ms);
  execute_statement("UPDATE {table} SET a = 2 WHERE {row}");
  ASSERT_TRUE(is_refuted(run_attempt(kEast, write)));
  EXPECT_EQ(run_attempt(kWest, lower).get_outcome(), Outcome::kRefused);
}

// K1141
TEST_F(DelayedStatementTest, RowsOfArrivalDoNotRefuteWithoutLowerValue) {
  EXPECT_FALSE(is_refuted(run_overtaken_condition("a = 1, b = 1", "a = 2 AND b = 1")));
}

TEST_F(DelayedStatementTest, RowsOfArrivalDoNotRefuteWithoutLowerDeletion) {
  EXPECT_FALSE(is_refuted(run_overtaken_condition("a = 1, b = null", "a = 2 AND b = null")));
}

TEST_F(DelayedStatementTest, RowsOfArrivalDoNotRefuteWithoutLowerWriteOfIsolatedNode) {
  EXPECT_FALSE(is_refuted(run_condition_beside_isolated_write("l = [2]")));
}

TEST_F(DelayedStatementTest, RowsOfArrivalDoNotRefuteWithoutOverwrittenLowerWrite) {
  test::expect_open_bug("K1141", !is_refuted(run_condition_beside_isolated_write("l = [2], b = null")));
}

// K1640. The first conditional write waits for the batch, and then overwrites the plain write, which equals it. The
// second waits in its paused proposer.
TEST_F(DelayedStatementTest, ConditionalWriteDoesNotUndoLaterWriteThatBallotHides) {
  const std::string update = "UPDATE {table} SET a = 2 WHERE {row}";
  const std::string deletion = "DELETE FROM {table} WHERE {row}";
  for (const auto& [hiding_text, plain_text] : std::vector<std::pair<std::string, std::string>>{
           {update, update}, {deletion, deletion}, {deletion, "DELETE a FROM {table} WHERE {row}"}}) {
    execute_statement("UPDATE {table} SET a = 0 WHERE {row}");
    simulator_.run_for(10s);
    start_call(kEurope, make_request("UPDATE {table} SET a = 1 WHERE {row} IF b = null"));
    simulator_.run_for(5ms);
    pause_node(kEurope, 1s);
    start_call(kEast, make_logged_batch("UPDATE {table} SET l = [1] WHERE {row}"));
    simulator_.run_for(1ms);
    const Call& hiding = start_call(kEast, make_request(hiding_text + " IF b = null"));
    simulator_.run_for(70ms);
    execute_statement(plain_text, kWest);
    wait_for_calls();
    ASSERT_TRUE(hiding.get_outcome() == Outcome::kSuccess && !is_refuted(hiding)) << hiding.describe_call();
    EXPECT_EQ(read_column("a"), plain_text == update ? Value{2} : Value()) << plain_text;
  }
}

// K1641
TEST_F(DelayedStatementTest, ReversedRetriesDoNotUndoWriteWithTheirTimestamp) {
  const Request first = make_request("UPDATE {table} SET a = 1 WHERE {row}");
  const Request second = make_request("UPDATE {table} SET a = 2 WHERE {row}");
  const Request unrelated = make_request("UPDATE {table} SET b = 1 WHERE {row}");
  simulator_.run_for(100ms);
  start_call(kEast, first);
  execute_request(second);
  // These raise the rank and the sequence number of the west's next attempts.
  for (int index = 0; index < 100; ++index) start_call(kWest, unrelated);
  wait_for_calls();
  execute_request(second, kWest);
  EXPECT_EQ(run_attempt(kWest, first).get_outcome(), Outcome::kRefused);
  EXPECT_THAT(read_column("a"), ElementsAre(2));
}

// K1142
TEST_F(DelayedStatementTest, AppendWithTimestampOfRemovalDoesNotUndoLaterRemoval) {
  execute_statement("UPDATE {table} SET l = [1, 3] WHERE {row}");
  const Request append = make_request("UPDATE {table} SET l = l + [2] WHERE {row}");
  execute_statement("UPDATE {table} SET l = l - [1] WHERE {row}");
  execute_statement("UPDATE {table} SET l = l - [2] WHERE {row}");
  EXPECT_EQ(run_attempt(kEast, append).get_outcome(), Outcome::kRefused);
  EXPECT_THAT(read_column("l"), ElementsAre(3));
}

// K1143
TEST_F(DelayedStatementTest, RefusedListEditHasWriteTypeSimple) {
  execute_statement("UPDATE {table} SET l = [1, 2] WHERE {row}");
  const Request update = make_request("UPDATE {table} SET l[0] = 9 WHERE {row}");
  simulator_.run_for(100ms);
  execute_statement("UPDATE {table} SET l = l - [1] WHERE {row}");
  EXPECT_THAT(run_attempt(kEast, update).describe_call(), HasSubstr("WriteTimeout SIMPLE"));
}

TEST_F(DelayedStatementTest, RefutationShowsConcurrentWritesInOrder) {
  execute_statement("INSERT INTO {table} (k, c, a, b) VALUES ({key}, 0, 0, 0)");
  const Call& call = start_call(kWest, make_request("DELETE FROM {table} WHERE {row} IF a = 5 AND b = 5"));
  simulator_.run_for(5ms);
  start_call(kEurope, make_logged_batch("UPDATE {table} SET a = 1, b = 1 WHERE {row}"));
  simulator_.run_for(5ms);
  execute_statement("UPDATE {table} SET a = 2 WHERE {row}", kEast);
  wait_for_calls();
  ASSERT_TRUE(is_refuted(call));
  ASSERT_THAT(read_column("b"), ElementsAre(1));
  const ResultRow& row = call.find_result()->rows.front();
  test::expect_open_bug("L15", row.at("a") != Value{2} || row.at("b") == Value{1});
}

TEST_F(DelayedStatementTest, SerialReadSettlesWriteWhoseTimestampIsAhead) {
  Request insert = make_request("INSERT INTO {table} (k, c, a) VALUES ({key}, 0, 1) IF NOT EXISTS");
  insert.timestamp_micros = insert.timestamp_micros.value_or(0) + 900'000;
  start_call(kEast, insert);
  simulator_.run_for(100ms);  // The client's timeout.
  Request read = make_request("SELECT a FROM {table} WHERE {row}");
  read.consistency = Consistency::kSerial;
  const Response* result = run_attempt(kWest, read).find_result();
  ASSERT_NE(result, nullptr);
  wait_for_calls();
  test::expect_open_bug("K58", result->rows.empty() == read_column("a").empty());
}

// F67
TEST_F(DelayedStatementTest, ReservationOfPausedCoordinatorFailsNoLaterStatement) {
  for (const std::string condition : {"", " IF EXISTS"}) {
    execute_statement("UPDATE {table} SET l = [1, 2, 3] WHERE {row}");
    start_call(kEurope, make_request("UPDATE {table} SET l[0] = 7 WHERE {row}"));
    simulator_.run_for(120ms);
    pause_node(kEurope, 5s);
    simulator_.run_for(500ms);
    execute_statement("UPDATE {table} SET l = l - [1] WHERE {row}" + condition);
    wait_for_calls();
    simulator_.run_for(15s);
    EXPECT_THAT(read_column("l"), ElementsAre(2, 3));
  }
}

// K1501. The batch overwrites all that the late write changes, but has read the list without it.
TEST_F(DelayedStatementTest, LateDeletionIsNotSupersededByUpdateByIndex) {
  for (const std::string initial_value : {"[1, 2]", "l + [1, 2]"}) {
    execute_statement("DELETE l FROM {table} WHERE {row}");
    execute_statement("UPDATE {table} SET l = " + initial_value + " WHERE {row}");
    Request deletion = make_request("DELETE l FROM {table} WHERE {row}");
    deletion.timestamp_micros = deletion.timestamp_micros.value_or(0) - 500'000;
    const Call& call = start_call(kWest, deletion);
    simulator_.run_for(200ms);
    execute_statement(
        "BEGIN BATCH UPDATE {table} SET l[1] = 7 WHERE {row}; UPDATE {table} SET l = [8] WHERE {row}; APPLY BATCH");
    wait_for_calls();
    EXPECT_EQ(call.get_outcome(), Outcome::kRefused) << initial_value << call.describe_call();
  }
}

// K1475. The first call is sent 5 ms after the second, as after a PREPARE.
TEST_F(DelayedStatementTest, OvertakenConditionalWriteDoesNotUndoLaterCall) {
  for (const std::string condition : {"", " IF EXISTS"}) {
    execute_statement("INSERT INTO {table} (k, c, a) VALUES ({key}, 0, 0)");
    const Request first = make_request("UPDATE {table} SET a = 1 WHERE {row} IF EXISTS");
    simulator_.run_for(1ms);
    const Call& second = start_call(kEast, make_request("UPDATE {table} SET a = 2 WHERE {row}" + condition));
    simulator_.run_for(5ms);
    start_call(kEast, first);
    wait_for_calls();
    ASSERT_EQ(second.get_outcome(), Outcome::kSuccess) << second.describe_call();
    EXPECT_THAT(read_column("a"), ElementsAre(2)) << condition;
  }
}

// The connection's first request without a timestamp stands for the PREPARE.
TEST_F(DelayedStatementTest, ConditionalWriteAfterPreparationDoesNotUndoCallOnAnotherNode) {
  execute_statement("INSERT INTO {table} (k, c, a) VALUES ({key}, 0, 0)");
  const Request first = make_request("UPDATE {table} SET a = 1 WHERE {row} IF EXISTS");
  simulator_.run_for(1ms);
  const Call& second = start_call(kWest, make_request("UPDATE {table} SET a = 2 WHERE {row}"));
  simulator_.run_for(10ms);
  start_call(kEast, {.statements = {{"SELECT key FROM system.local"}}}, Call::Stamping::kOmitted);
  start_call(kEast, first);
  wait_for_calls();
  ASSERT_EQ(second.get_outcome(), Outcome::kSuccess) << second.describe_call();
  EXPECT_THAT(read_column("a"), ElementsAre(2));
}

// Nothing distinguishes the first call from that of another client, which may be ordered after the second.
TEST_F(DelayedStatementTest, DelayedConditionalWriteDoesNotUndoCallOnAnotherNode) {
  execute_statement("INSERT INTO {table} (k, c, a) VALUES ({key}, 0, 0)");
  const Request first = make_request("UPDATE {table} SET a = 1 WHERE {row} IF EXISTS");
  simulator_.run_for(1ms);
  const Call& second = start_call(kWest, make_request("UPDATE {table} SET a = 2 WHERE {row}"));
  simulator_.run_for(10ms);
  start_call(kEast, first);
  wait_for_calls();
  ASSERT_EQ(second.get_outcome(), Outcome::kSuccess) << second.describe_call();
  test::expect_open_bug("K1475", read_column("a") == Value{2});
}

// The attempts of the first two calls reach the west in their order, and get the rank of the third.
TEST_F(DelayedStatementTest, OverlappingAttemptsDoNotUndoThirdWriteWithTheirTimestamp) {
  std::vector<Request> writes;
  for (const std::string value : {"1", "2", "3"})
    writes.push_back(make_request("UPDATE {table} SET a = " + value + " WHERE {row}"));
  for (const Request& write : writes) start_call(kEast, write);
  const Call& last = calls_.back();
  simulator_.run_for(5ms);
  // Other calls of the connection with that timestamp raise its event loop's sequence number.
  for (int index = 0; index < 100; ++index) start_call(kWest, writes[0]);
  start_call(kWest, writes[1]);
  wait_for_calls();
  ASSERT_EQ(last.get_outcome(), Outcome::kSuccess) << last.describe_call();
  test::expect_open_bug("K1273", read_column("a") == Value{3});
}

// K1276
TEST_F(DelayedStatementTest, RetryOfRefusedWriteDoesNotLoseToTimedOutDelete) {
  execute_statement("UPDATE {table} SET a = 0 WHERE {row}", kEurope);
  for (const int other : {kEast, kWest}) {
    cluster_.network.set_blocked(NodeId{kEurope + 1}, static_cast<NodeId>(other + 1), true);
    cluster_.network.set_blocked(static_cast<NodeId>(other + 1), NodeId{kEurope + 1}, true);
  }
  const Request insert = make_request("UPDATE {table} SET a = 1 WHERE {row}");
  start_call(kEurope, make_request("DELETE FROM {table} WHERE {row}"));
  ASSERT_EQ(run_attempt(kEurope, insert).get_outcome(), Outcome::kRefused);
  const Call& retry = run_attempt(kEast, insert);
  cluster_.network.unblock_all();
  simulator_.run_for(10s);
  EXPECT_TRUE(retry.get_outcome() != Outcome::kSuccess || read_column("a") == Value{1}) << retry.describe_call();
}

TEST_F(DelayedStatementTest, LateWritesOfTwoClientsWithOneTimestampSucceed) {
  const Request first = make_request("UPDATE {table} SET a = 1 WHERE {row}");
  const Request second = make_request("UPDATE {table} SET a = 2 WHERE {row}");
  simulator_.run_for(100ms);
  execute_request(first);
  test::expect_open_bug("K1277", run_attempt(kWest, second).get_outcome() == Outcome::kSuccess);
}

// K1305
TEST_F(DelayedStatementTest, PipelinedUpdatesByIndexNearExpirySucceed) {
  execute_statement("UPDATE {table} USING TTL 8 SET l = [1, 2, 3] WHERE {row}");
  std::vector<const Call*> calls;
  for (const std::string index : {"0", "1", "2"}) {
    calls.push_back(&start_call(kEast, make_request("UPDATE {table} SET l[" + index + "] = 9 WHERE {row}")));
    simulator_.run_for(1ms);
  }
  wait_for_calls();
  for (const Call* call : calls) EXPECT_EQ(call->get_outcome(), Outcome::kSuccess) << call->describe_call();
  simulator_.run_for(9s);
  EXPECT_THAT(read_column("l"), ElementsAre(9, 9, 9));
}

// Calls without a timestamp that wait in a paused node. A read behind each makes its arrival an interval.
class UncertainArrivalTest : public DelayedStatementTest {
 protected:
  UncertainArrivalTest() { servers_.merges_segments = true; }

  void SetUp() override {
    DelayedStatementTest::SetUp();
    for (const int node_index : {kEast, kWest, kEurope})
      execute_statement("INSERT INTO {table} (k, c, a, l) VALUES ({key}, 0, 0, [1])", node_index);
  }

  const Call& start_unstamped(int node_index, const std::string& text) {
    Request request = make_request(text);
    request.timestamp_micros.reset();
    return start_call(node_index, std::move(request), Call::Stamping::kOmitted);
  }

  void extend_interval(int node_index) {
    start_unstamped(node_index, "SELECT a FROM {table} WHERE k = {key} AND c = 9");
  }

  // `second` arrives in the west 200 ms after `first` in Europe, but has the lower version. Returns both calls.
  std::pair<const Call&, const Call&> run_inverted_calls(const std::string& first, const std::string& second,
                                                         Duration europe_pause, Duration west_pause) {
    pause_node(kEurope, europe_pause);
    pause_node(kWest, west_pause);
    const Call& first_call = start_unstamped(kEurope, first);
    simulator_.run_for(200ms);
    const Call& second_call = start_unstamped(kWest, second);
    for (const int node_index : {kWest, kEurope}) {
      simulator_.run_for(50ms);
      extend_interval(node_index);
    }
    wait_for_calls();
    simulator_.run_for(3s);
    return {first_call, second_call};
  }
};

// K1306. The interval ends from before the removal's barrier until after its answer.
TEST_F(UncertainArrivalTest, ListWriteDoesNotUndoLaterRemoval) {
  int acknowledged_count = 0;
  for (const std::string write : {"l + [7] WHERE {row}", "[1, 7] WHERE {row}", "l + [7] WHERE {row} IF EXISTS"}) {
    for (const std::string condition : {"", " IF EXISTS"}) {
      for (const Duration delay : {5ms, 60ms, 150ms, 700ms}) {
        execute_statement("UPDATE {table} SET l = [1] WHERE {row}");
        pause_node(kEurope, 205ms + delay);
        start_unstamped(kEurope, "UPDATE {table} SET l = " + write);
        simulator_.run_for(200ms);
        const Call& removal = start_call(kWest, make_request("UPDATE {table} SET l = l - [7] WHERE {row}" + condition));
        simulator_.run_for(delay);
        extend_interval(kEurope);
        wait_for_calls();
        simulator_.run_for(3s);
        if (removal.get_outcome() != Outcome::kSuccess) continue;
        ++acknowledged_count;
        EXPECT_THAT(read_column("l"), ElementsAre(1)) << write << condition << " delay_ms=" << delay / 1ms;
      }
    }
  }
  EXPECT_GE(acknowledged_count, 12);
}

// K1805. The removal's version is that of the end of its interval, and exceeds that of the later request.
TEST_F(UncertainArrivalTest, RemovalSparesBackdatedElementOfLaterRequest) {
  for (const std::string value : {"[7]", "l + [7]", "[7] + l"}) {
    execute_statement("UPDATE {table} SET l = null WHERE {row}");
    simulator_.run_for(2s);
    pause_node(kEurope, 600ms);
    start_unstamped(kEurope, "UPDATE {table} SET l = l - [7] WHERE {row}");
    simulator_.run_for(200ms);
    execute_statement("UPDATE {table} USING TIMESTAMP {past} SET l = " + value + " WHERE {row}", kWest);
    simulator_.run_for(100ms);
    extend_interval(kEurope);
    wait_for_calls();
    simulator_.run_for(3s);
    EXPECT_THAT(read_column("l"), ElementsAre(7)) << value;
  }
}

// K1307
TEST_F(UncertainArrivalTest, WriteDoesNotUndoLaterOneOfAnotherPausedNode) {
  int acknowledged_count = 0;
  for (const std::string first_condition : {"", " IF a != 9"}) {
    for (const std::string second_condition : {"", " IF a != 9"}) {
      for (const auto& [europe_pause, west_pause] : {std::pair(400ms, 400ms), {400ms, 900ms}, {900ms, 400ms}}) {
        execute_statement("UPDATE {table} SET a = 0 WHERE {row}");
        const auto [first, second] =
            run_inverted_calls("UPDATE {table} SET a = 1 WHERE {row}" + first_condition,
                               "UPDATE {table} SET a = 2 WHERE {row}" + second_condition, europe_pause, west_pause);
        if (second.get_outcome() != Outcome::kSuccess) continue;
        ++acknowledged_count;
        EXPECT_THAT(read_column("a"), ElementsAre(2)) << first.describe_call() << "\n" << second.describe_call();
      }
    }
  }
  EXPECT_GE(acknowledged_count, 4);
}

// K1307. The later write is logged before the claim, and commits only after its search.
TEST_F(UncertainArrivalTest, WriteDoesNotUndoLaterOneThatAwaitsSync) {
  int acknowledged_count = 0;
  for (const int second_node : {kEast, kWest, kEurope}) {
    for (const Duration sync_duration : {200ms, 300ms, 400ms, 500ms}) {
      execute_statement("UPDATE {table} SET a = 0 WHERE {row}");
      for (const auto& node : cluster_.nodes) slow_down_disk(cluster_, node->get_id(), sync_duration);
      pause_node(kEurope, 230ms);
      start_unstamped(kEurope, "UPDATE {table} SET a = 1 WHERE {row}");
      simulator_.run_for(200ms);
      const Call& second = start_call(second_node, make_request("UPDATE {table} SET a = 2 WHERE {row}"));
      simulator_.run_for(10ms);
      extend_interval(kEurope);
      wait_for_calls();
      for (const auto& node : cluster_.nodes) slow_down_disk(cluster_, node->get_id());
      simulator_.run_for(3s);
      if (second.get_outcome() != Outcome::kSuccess) continue;
      ++acknowledged_count;
      EXPECT_THAT(read_column("a"), ElementsAre(2)) << "node=" << second_node << " sync_ms=" << sync_duration / 1ms;
    }
  }
  EXPECT_GE(acknowledged_count, 8);
}

// K1460. The ballot of the later write follows the claim, and precedes the ballot of the claimed one.
TEST_F(UncertainArrivalTest, ConditionalWriteDoesNotUndoLaterStampedOne) {
  int acknowledged_count = 0;
  for (const int second_node : {kEast, kEurope}) {
    for (Duration second_pause = 320ms; second_pause <= 720ms; second_pause += 40ms) {
      execute_statement("UPDATE {table} SET a = 0 WHERE {row}");
      pause_node(kEurope, 400ms);
      if (second_node != kEurope) pause_node(second_node, second_pause);
      const Call& first = start_unstamped(kEurope, "UPDATE {table} SET a = 1 WHERE {row} IF EXISTS");
      simulator_.run_for(200ms);
      const Call& second = start_call(second_node, make_request("UPDATE {table} SET a = 2 WHERE {row} IF EXISTS"));
      simulator_.run_for(100ms);
      extend_interval(kEurope);
      wait_for_calls();
      simulator_.run_for(3s);
      acknowledged_count += first.get_outcome() == Outcome::kSuccess || second.get_outcome() == Outcome::kSuccess;
      if (second.get_outcome() != Outcome::kSuccess) continue;
      EXPECT_THAT(read_column("a"), ElementsAre(2)) << "node=" << second_node << " pause_ms=" << second_pause / 1ms;
    }
  }
  EXPECT_GE(acknowledged_count, 11);
}

// K1500. The second write of the connection searches after the first has overwritten the other connection's.
TEST_F(UncertainArrivalTest, WriteDoesNotUndoLaterOneThatItsPredecessorHides) {
  pause_node(kEurope, 600ms);
  const Call& first = start_unstamped(kEurope, "UPDATE {table} SET a = 1, l = l + [9] WHERE {row}");
  start_unstamped(kEurope, "UPDATE {table} SET a = 2, l = l - [9] WHERE {row}");
  simulator_.run_for(200ms);
  execute_statement("UPDATE {table} SET a = 1 WHERE {row}");
  extend_interval(kEurope);
  wait_for_calls();
  ASSERT_EQ(first.get_outcome(), Outcome::kSuccess) << first.describe_call();
  EXPECT_THAT(read_column("a"), ElementsAre(1));
}

// K1308
TEST_F(UncertainArrivalTest, EditByIndexFollowsAssignmentOfItsConnection) {
  pause_node(kEurope, 300ms);
  std::vector<const Call*> calls;
  for (const std::string assignment : {"l = [1, 2]", "l[0] = 3", "l = [0] + l", "l[2] = 4"})
    calls.push_back(&start_unstamped(kEurope, "UPDATE {table} SET " + assignment + " WHERE {row}"));
  simulator_.run_for(200ms);
  extend_interval(kEurope);
  wait_for_calls();
  for (const Call* call : calls) EXPECT_EQ(call->get_outcome(), Outcome::kSuccess) << call->describe_call();
  EXPECT_THAT(read_column("l"), ElementsAre(0, 3, 4));
}

// The intervals of all writes overlap, and so do their cells, but each order gives the same data. Unlike
// test_bulk_load_of_several_connections_succeeds, this has no stall besides the pause, so no write may be shed.
TEST_F(UncertainArrivalTest, BulkLoadOfSeveralConnectionsSucceedsAtTheFirstAttempt) {
  constexpr int kRowCount = 40;
  execute_statement(
      "CREATE TABLE {table}_bulk (k int, c int, a int STATIC, members set<int> STATIC, PRIMARY KEY (k, c))");
  Client& other_client = workload_.clients.emplace_back(servers_, client_.options);
  simulator_.run_for(2s);
  execute_statement("SELECT c FROM {table}_bulk WHERE k = {key}", kEurope);
  ASSERT_TRUE(other_client.is_connected_to_all());
  const size_t first_call_index = calls_.size();
  pause_node(kEurope, 200ms);
  simulator_.run_for(100ms);
  for (int index = 0; index < kRowCount; ++index) {
    Client& client = index % 2 == 0 ? client_ : other_client;
    for (const std::string& text :
         {fmt::format("INSERT INTO {{table}}_bulk (k, c, a) VALUES ({{key}}, {}, 1)", index),
          fmt::format("UPDATE {{table}}_bulk SET members = members + {{{}}} WHERE k = {{key}}", index)}) {
      Call& call = calls_.emplace_back();
      call.request = make_request(text);
      call.request.timestamp_micros.reset();
      call.stamping = Call::Stamping::kOmitted;
      ++running_count_;
      client.start_call(call, client.find_connection(NodeId{kEurope + 1}), [this] { --running_count_; });
    }
    simulator_.run_for(2ms);
  }
  wait_for_calls();
  for (size_t index = first_call_index; index < calls_.size(); ++index) {
    const Call& call = calls_[index];
    EXPECT_EQ(call.get_outcome(), Outcome::kSuccess) << call.describe_call();
    EXPECT_EQ(call.attempts.size(), 1) << call.describe_call();
  }
  const Call& read = run_attempt(kEurope, make_request("SELECT c FROM {table}_bulk WHERE k = {key}"));
  ASSERT_NE(read.find_result(), nullptr) << read.describe_call();
  EXPECT_EQ(read.find_result()->rows.size(), kRowCount);
}

// A tenant's limit on late writes grows only while claimed writes finish within 500 ms.
TEST_F(UncertainArrivalTest, SlowThirdReplicaDoesNotDelayWrite) {
  const auto finishes_within_target = [this](bool is_west_slow) {
    pause_node(kEurope, 300ms);
    const Call& call = start_unstamped(kEurope, "UPDATE {table} SET a = 1 WHERE {row}");
    simulator_.run_for(200ms);
    extend_interval(kEurope);
    simulator_.run_for(100ms);
    if (is_west_slow) pause_node(kWest, 550ms);
    simulator_.run_for(500ms);
    const bool is_finished = running_count_ == 0;
    wait_for_calls();
    EXPECT_EQ(call.get_outcome(), Outcome::kSuccess) << call.describe_call();
    return is_finished;
  };
  ASSERT_TRUE(finishes_within_target(/*is_west_slow=*/false));
  test::expect_open_bug("K1671", finishes_within_target(/*is_west_slow=*/true));
}

TEST_F(UncertainArrivalTest, WriteSucceedsBesideStoppedReplica) {
  cluster_.nodes[kWest]->crash_node(/*loses_power=*/false);
  pause_node(kEurope, 300ms);
  const Call& call = start_unstamped(kEurope, "UPDATE {table} SET a = 1 WHERE {row}");
  simulator_.run_for(200ms);
  extend_interval(kEurope);
  wait_for_calls();
  EXPECT_EQ(call.get_outcome(), Outcome::kSuccess) << call.describe_call();
}

// K1460
TEST_F(UncertainArrivalTest, WriteDoesNotUndoStampedOneAtOriginThatLacksItsClaim) {
  cluster_.network.set_blocked(NodeId{kEurope + 1}, NodeId{kWest + 1}, true);
  pause_node(kEurope, 400ms);
  start_unstamped(kEurope, "UPDATE {table} SET a = 1 WHERE {row}");
  simulator_.run_for(200ms);
  pause_node(kWest, 700ms);  // After a longer pause the write reserves its cells.
  const Call& second = start_call(kWest, make_request("UPDATE {table} SET a = 2 WHERE {row}"));
  simulator_.run_for(100ms);
  extend_interval(kEurope);
  wait_for_calls();
  cluster_.network.unblock_all();
  EXPECT_TRUE(second.get_outcome() != Outcome::kSuccess || read_column("a") == Value{2});
}

// K1461. The removal finds no element, so its claim has no cells.
TEST_F(UncertainArrivalTest, ConditionalAppendDoesNotUndoLaterConditionalRemoval) {
  int acknowledged_count = 0;
  for (const bool is_stamped : {false, true}) {
    for (const int removal_node : {kEast, kWest}) {
      for (Duration removal_pause = 320ms; removal_pause <= 720ms; removal_pause += 40ms) {
        execute_statement("UPDATE {table} SET l = [1] WHERE {row}");
        pause_node(kEurope, 400ms);
        pause_node(removal_node, removal_pause);
        start_unstamped(kEurope, "UPDATE {table} SET l = l + [7] WHERE {row} IF EXISTS");
        simulator_.run_for(200ms);
        const std::string text = "UPDATE {table} SET l = l - [7] WHERE {row} IF EXISTS";
        const Call& removal =
            is_stamped ? start_call(removal_node, make_request(text)) : start_unstamped(removal_node, text);
        simulator_.run_for(100ms);
        extend_interval(kEurope);
        wait_for_calls();
        simulator_.run_for(3s);
        if (removal.get_outcome() != Outcome::kSuccess) continue;
        ++acknowledged_count;
        EXPECT_THAT(read_column("l"), ElementsAre(1)) << removal.describe_call() << " pause_ms=" << removal_pause / 1ms;
      }
    }
  }
  EXPECT_GE(acknowledged_count, 11);
}

// K1463. The interval ends before the batch has written its parts.
TEST_F(UncertainArrivalTest, WriteDoesNotUndoLaterLoggedBatch) {
  int acknowledged_count = 0;
  for (const std::string condition : {"", " IF EXISTS"}) {
    for (const auto& [paused_node, batch_node] : {std::pair(kWest, kEurope), {kEast, kEurope}, {kEurope, kWest}}) {
      for (const Duration delay : {5ms, 40ms, 80ms, 150ms}) {
        execute_statement("UPDATE {table} SET a = 0 WHERE {row}");
        pause_node(paused_node, 205ms + delay);
        start_unstamped(paused_node, "UPDATE {table} SET a = 1 WHERE {row}" + condition);
        simulator_.run_for(200ms);
        const Call& batch = start_call(batch_node, make_logged_batch("UPDATE {table} SET a = 2 WHERE {row}"));
        simulator_.run_for(delay);
        extend_interval(paused_node);
        wait_for_calls();
        simulator_.run_for(3s);
        if (batch.get_outcome() != Outcome::kSuccess) continue;
        ++acknowledged_count;
        EXPECT_THAT(read_column("a"), ElementsAre(2))
            << condition << " paused_node=" << paused_node << " delay_ms=" << delay / 1ms;
      }
    }
  }
  EXPECT_GE(acknowledged_count, 8);
}

// K1464
TEST_F(UncertainArrivalTest, EqualAssignmentsOfCollectionSucceed) {
  const std::string assignment = "UPDATE {table} SET l = [4, 5] WHERE {row}";
  for (const Duration west_pause : {400ms, 900ms}) {
    const auto [first, second] = run_inverted_calls(assignment, assignment, 400ms, west_pause);
    EXPECT_EQ(first.get_outcome(), Outcome::kSuccess) << first.describe_call();
    EXPECT_EQ(second.get_outcome(), Outcome::kSuccess) << second.describe_call();
  }
}

TEST_F(DelayedStatementTest, LateAssignmentSucceedsOnlyBelowEqualCollection) {
  for (const std::string value : {"[4, 5]", "[4]", "[4, 5, 6]", "[4, 6]", "[]"}) {
    const Request late = make_request("UPDATE {table} SET l = [4, 5] WHERE {row}");
    simulator_.run_for(100ms);
    execute_statement("UPDATE {table} SET l = " + value + " WHERE {row}");
    EXPECT_EQ(run_attempt(kWest, late).get_outcome(), value == "[4, 5]" ? Outcome::kSuccess : Outcome::kRefused)
        << value;
  }
}

// K1464. The claim and the barrier each reach their own region's acceptor first.
TEST_F(UncertainArrivalTest, WriteOrListEditSucceeds) {
  for (const Duration delay : {5ms, 15ms, 25ms, 60ms}) {
    execute_statement("UPDATE {table} SET l = [1] WHERE {row}");
    pause_node(kEurope, 202ms + delay);
    const Call& append = start_unstamped(kEurope, "UPDATE {table} SET l = l + [7] WHERE {row}");
    simulator_.run_for(200ms);
    const Call& removal = start_call(kEast, make_request("UPDATE {table} SET l = l - [7] WHERE {row}"));
    simulator_.run_for(delay);
    extend_interval(kEurope);
    wait_for_calls();
    simulator_.run_for(3s);
    const bool is_removed = removal.get_outcome() == Outcome::kSuccess;
    EXPECT_TRUE(is_removed || append.get_outcome() == Outcome::kSuccess) << "delay_ms=" << delay / 1ms;
    EXPECT_EQ(read_column("l"), (is_removed ? Value{1} : Value{1, 7})) << "delay_ms=" << delay / 1ms;
  }
}

TEST_F(UncertainArrivalTest, WriteSucceedsAfterRefutedConditionalWrite) {
  const auto [first, second] = run_inverted_calls("UPDATE {table} SET a = 1 WHERE {row} IF a = 9",
                                                  "UPDATE {table} SET a = 2 WHERE {row}", 400ms, 900ms);
  ASSERT_TRUE(is_refuted(first)) << first.describe_call();
  test::expect_open_bug("K1465", second.get_outcome() == Outcome::kSuccess);
}

// K1467. The removal finds no element at the end of its interval, so it changes no cells.
TEST_F(UncertainArrivalTest, RemovalPrecedesLaterUpdateByIndex) {
  execute_statement("UPDATE {table} SET l = [1, 2] WHERE {row}");
  pause_node(kEurope, 800ms);
  const Call& removal = start_unstamped(kEurope, "UPDATE {table} SET l = l - [1] WHERE {row}");
  simulator_.run_for(200ms);
  execute_statement("UPDATE {table} SET l[0] = 7 WHERE {row}");
  extend_interval(kEurope);
  wait_for_calls();
  EXPECT_TRUE(removal.get_outcome() != Outcome::kSuccess || read_column("l") == Value{7});
}

TEST_F(UncertainArrivalTest, ConditionalAppendPrecedesLaterAppend) {
  pause_node(kEurope, 800ms);
  const Call& append = start_unstamped(kEurope, "UPDATE {table} SET l = l + [2] WHERE {row} IF EXISTS");
  simulator_.run_for(200ms);
  execute_statement("UPDATE {table} SET l = l + [3] WHERE {row}");
  extend_interval(kEurope);
  wait_for_calls();
  EXPECT_TRUE(append.get_outcome() != Outcome::kSuccess || read_column("l") == (Value{1, 2, 3}));
}

TEST_F(UncertainArrivalTest, WritesThatCommuteSucceed) {
  const std::string update = "UPDATE {table} SET a = 1 WHERE {row}";
  for (const std::string other :
       {update.c_str(), "UPDATE {table} SET b = 2 WHERE {row}", "UPDATE {table} SET a = 2 WHERE k = {key} AND c = 1"}) {
    const auto [first, second] = run_inverted_calls(update, other, 400ms, 400ms);
    EXPECT_EQ(first.get_outcome(), Outcome::kSuccess) << first.describe_call();
    EXPECT_EQ(second.get_outcome(), Outcome::kSuccess) << second.describe_call();
  }
}

TEST_F(UncertainArrivalTest, ListWritesOfOneConnectionSucceed) {
  pause_node(kEurope, 300ms);
  std::vector<const Call*> calls;
  for (const std::string value : {"l - [7]", "l + [7, 8]", "l - [8]", "l + [9]"})
    calls.push_back(&start_unstamped(kEurope, "UPDATE {table} SET l = " + value + " WHERE {row}"));
  simulator_.run_for(200ms);
  extend_interval(kEurope);
  wait_for_calls();
  for (const Call* call : calls) EXPECT_EQ(call->get_outcome(), Outcome::kSuccess) << call->describe_call();
  EXPECT_THAT(read_column("l"), ElementsAre(1, 7, 9));
}

}  // namespace
}  // namespace tidemark::simulation::application

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "cql/protocol/response.h"
#include "cql/scheduling/overload_pacer.h"
#include "cql/session/prepared_cache.h"
#include "cql/syntax/lexer.h"
#include "cql/system/token_ring.h"
#include "model/token.h"
#include "session_harness.h"
#include "support/open_bugs.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class SessionTest : public testing::Test, public SessionHarness {
 protected:
  static std::string encode_inserts(const char* keyspace, size_t count, size_t key_count = 1) {
    std::string frames;
    for (size_t index = 0; index < count; ++index) {
      const std::string text = fmt::format("INSERT INTO {}.items (id) VALUES ({})", keyspace, index % key_count);
      frames += encode_request(static_cast<StreamId>(index), Opcode::kQuery, encode_query_body(text));
    }
    return frames;
  }

  std::vector<std::string> take_events(const Topology& topology) {
    host.update_topology(std::make_shared<const Topology>(topology));
    std::vector<std::string> bodies;
    for (const TestFrame& frame : take_frames(*session_)) bodies.push_back(frame.body);
    return bodies;
  }

  Session& get_session() { return *session_; }
  void close_session() { session_.reset(); }

 private:
  std::unique_ptr<Session> session_ = open_session();
};

TEST_F(SessionTest, UnansweredWriteDelaysOnlyTheDefaultTtlChangeAndLaterWritesOfItsTable) {
  database.holds_writes = true;
  StreamId stream_id = 0;
  for (const char* text :
       {"INSERT INTO heavy.items (id) VALUES (1)", "ALTER TABLE heavy.items WITH default_time_to_live = 9",
        "INSERT INTO heavy.items (id) VALUES (2)", "INSERT INTO heavy.missing (id) VALUES (3)",
        "ALTER TABLE light.items WITH default_time_to_live = 9"}) {
    get_session().receive_bytes(encode_request(stream_id++, Opcode::kQuery, encode_query_body(text)));
  }
  cluster.run_for(5s);
  const std::vector<TestFrame> frames = take_frames(get_session());
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].stream_id, 4);
  EXPECT_EQ(frames[0].opcode, Opcode::kResult);
  ASSERT_EQ(database.held_writes.size(), 1);
  database.holds_writes = false;
  database.held_writes[0]({replication::Outcome::kSuccess});
  EXPECT_EQ(await_frames(get_session()).size(), 4);
}

TEST_F(SessionTest, PreparedWriteContinuesAfterItsFirstResult) {
  using replication::Effect;
  using replication::Outcome;
  std::string text;
  append_value(text, {"INSERT INTO heavy.items (id, name) VALUES (?, 'a')"});
  const std::string id = run_request(get_session(), Opcode::kPrepare, text).body.substr(sizeof(int32_t), 18);
  const auto execute_insert = [&](int32_t key, const replication::WriteResult& first_result) {
    std::string body = id + std::string("\0\1\1\0\1", 5);
    append_value(body, {encode_number(key)});
    std::string frame = encode_request(0, Opcode::kExecute, body);
    database.holds_writes = true;
    get_session().receive_bytes(frame);
    std::ranges::fill(frame, '\xff');
    database.holds_writes = false;
    std::exchange(database.held_writes, {}).at(0)(first_result);
    return await_frames(get_session()).at(0);
  };
  const auto has_row = [&](int32_t key) {
    const std::string query = encode_query_body(fmt::format("SELECT name FROM heavy.items WHERE id = {}", key));
    return run_request(get_session(), Opcode::kQuery, query).body.ends_with(std::string("\0\0\0\1a", 5));
  };
  EXPECT_EQ(execute_insert(1, {Outcome::kSuccess}).body, encode_number(int32_t{1}));
  EXPECT_EQ(execute_insert(1, {Outcome::kTimeout}).get_error_code(), ErrorCode::kWriteTimeout);
  EXPECT_EQ(execute_insert(1, {Outcome::kUnavailable}).get_error_code(), ErrorCode::kUnavailable);
  EXPECT_FALSE(has_row(1));
  EXPECT_EQ(execute_insert(2, {Outcome::kFenced}).opcode, Opcode::kResult);
  EXPECT_TRUE(has_row(2));
  EXPECT_EQ(execute_insert(3, {Outcome::kFenced, Effect::kUnknown}).opcode, Opcode::kResult);
  EXPECT_TRUE(has_row(3));
  // The first attempt may have taken effect, so the driver must not retry.
  database.forced_results = {{Outcome::kUnavailable}};
  EXPECT_EQ(execute_insert(4, {Outcome::kFenced, Effect::kUnknown}).get_error_code(), ErrorCode::kWriteTimeout);
}

TEST_F(SessionTest, BacklogOfOneTenantDoesNotDelayAnother) {
  node_load.lag = 1s;
  get_session().receive_bytes(encode_inserts("heavy", 5000));
  cluster.run_for(100ms);
  const size_t started_count = database.write_count;
  EXPECT_LT(started_count, 1500);
  EXPECT_TRUE(get_session().is_accepting_input());  // Requests that waited in the socket would be late.

  const std::unique_ptr<Session> light = open_session();
  light->receive_bytes(encode_inserts("light", 10));
  EXPECT_EQ(take_frames(*light).size(), 10);

  node_load.lag = 0s;
  const std::vector<TestFrame> frames = await_frames(get_session());
  EXPECT_TRUE(get_session().is_accepting_input());
  ASSERT_EQ(frames.size(), 5000);
  for (size_t index = 0; index < frames.size(); ++index) {
    ASSERT_EQ(frames[index].opcode, Opcode::kResult);
    ASSERT_EQ(frames[index].stream_id, index);
  }
}

// The parameter is whether the node's lag causes the backlog, instead of write pressure.
class SharedConnectionTest : public SessionTest, public testing::WithParamInterface<bool> {};

TEST_P(SharedConnectionTest, UnpreparedStatementIsChargedToItsOwnKeyspaceOnASharedConnection) {
  ASSERT_EQ(run_request(get_session(), Opcode::kQuery, encode_query_body("USE light")).opcode, Opcode::kResult);
  // A statement without a table is charged to the keyspace of the connection's previous one.
  run_request(get_session(), Opcode::kQuery, encode_query_body("SELECT * FROM heavy.items WHERE id = 1"));
  if (GetParam()) {
    node_load.lag = 1s;
  } else {
    write_pressure = 1;
  }
  get_session().receive_bytes(encode_inserts("heavy", 1000));
  // Until it is parsed, this write counts as conditional.
  get_session().receive_bytes(
      encode_request(1000, Opcode::kQuery, encode_query_body("INSERT INTO heavy.items (id, name) VALUES (1, 'if')")));
  take_frames(get_session());

  std::string batch("\1\0\1\0", 4);
  append_value(batch, {"DELETE FROM light.items WHERE id = 1"});
  batch.append("\0\0\0\1\0", 5);
  get_session().receive_bytes(encode_request(1001, Opcode::kBatch, batch));
  StreamId stream_id = 1002;
  for (const char* text :
       {"INSERT INTO light.items (id) VALUES (1)", "update /* heavy.items */ LIGHT . items SET name = '' WHERE id = 1",
        "SELECT name AS \"from\" FROM \"light\".items WHERE id = 1", "DELETE name FROM items WHERE id = 1",
        "\xef\xbb\xbf SELECT * FROM items WHERE id = 1",
        "BEGIN UNLOGGED BATCH INSERT INTO light.items (id) VALUES (2) APPLY BATCH"}) {
    get_session().receive_bytes(encode_request(stream_id++, Opcode::kQuery, encode_query_body(text)));
  }
  const std::vector<TestFrame> frames = take_frames(get_session());
  EXPECT_EQ(frames.size(), 7);
  for (const TestFrame& frame : frames) EXPECT_EQ(frame.opcode, Opcode::kResult) << frame.body;
  node_load.lag = 0s;
  await_frames(get_session());
}

INSTANTIATE_TEST_SUITE_P(Lag, SharedConnectionTest, testing::Bool());

// F69.
TEST(PreparedIdTest, SurvivesTheRecreationOfItsTableButNotOfItsType) {
  SessionHarness harness({}, format::kFormat6);
  const std::unique_ptr<Session> session = harness.open_session();
  const auto run_and_prepare = [&](std::initializer_list<const char*> statements) {
    for (const char* text : statements)
      EXPECT_EQ(harness.run_request(*session, Opcode::kQuery, encode_query_body(text)).opcode, Opcode::kResult) << text;
    std::string text;
    append_value(text, {"INSERT INTO heavy.homes (id, homes) VALUES (?, ?)"});
    const TestFrame response = harness.run_request(*session, Opcode::kPrepare, text);
    EXPECT_EQ(response.opcode, Opcode::kResult);
    return response.body.substr(sizeof(int32_t), 18);
  };
  const char* create_table = "CREATE TABLE heavy.homes (id int PRIMARY KEY, homes list<frozen<address>>)";
  const std::string id = run_and_prepare({"CREATE TYPE heavy.address (number int)", create_table});
  EXPECT_EQ(run_and_prepare({"DROP TABLE heavy.homes", create_table}), id);
  EXPECT_EQ(run_and_prepare({"ALTER TYPE heavy.address ADD city text"}), id);
  EXPECT_NE(run_and_prepare({"DROP TABLE heavy.homes", "DROP TYPE heavy.address",
                             "CREATE TYPE heavy.address (number float)", create_table}),
            id);
}

TEST(TableNameTest, ReturnsNoNameThatTheScanLimitHasTruncated) {
  for (size_t space_count = 4060; space_count < 4100; ++space_count) {
    const std::string text = "UPDATE" + std::string(space_count, ' ') + R"(store."a""b" SET x = 1 WHERE id = 1)";
    const std::optional<QualifiedName> table = find_table_name(text);
    EXPECT_TRUE(table ? table->keyspace == "store" && table->name == "a\"b" : space_count > 4070) << space_count;
  }
  EXPECT_FALSE(find_table_name("REVOKE SELECT ON KEYSPACE store FROM reporter"));
}

// A heavy tenant with a standing backlog, on a node that lags.
class PacingTest : public SessionTest {
 protected:
  // Returns how many of the heavy tenant's requests start in the last 500 ms of `duration`.
  size_t count_heavy_writes(Duration duration, bool has_light_requests, int blocked_percent) {
    size_t count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 4ms) {
      if (has_light_requests) light_->receive_bytes(encode_inserts("light", 1));
      if (get_session().is_accepting_input()) get_session().receive_bytes(frames_);
      node_load.blocked_time += 40us * blocked_percent;
      const size_t initial_count = database.write_count;
      cluster.run_for(4ms);
      if (elapsed >= duration - 500ms) count += database.write_count - initial_count;
      take_frames(get_session());
    }
    return count;
  }

  void SetUp() override { node_load.lag = 3ms; }

 private:
  std::unique_ptr<Session> light_ = open_session();
  std::string frames_ = encode_inserts("heavy", 256);
};

TEST_F(PacingTest, SlowsADominantTenantOnlyWhileAnotherIsActiveAndLoopsAreBlocked) {
  const size_t lone_count = count_heavy_writes(3s, /*has_light_requests=*/false, /*blocked_percent=*/75);
  ASSERT_GT(lone_count, 5000);
  const size_t paced_count = count_heavy_writes(1s, /*has_light_requests=*/true, /*blocked_percent=*/75);
  EXPECT_GT(paced_count, lone_count / (OverloadPacer::kMaxSlowdown + 1));
  EXPECT_LT(paced_count, lone_count / (OverloadPacer::kMaxSlowdown - 1));
  EXPECT_GT(count_heavy_writes(3s, /*has_light_requests=*/true, /*blocked_percent=*/2), lone_count * 9 / 10);
  EXPECT_GT(count_heavy_writes(3s, /*has_light_requests=*/false, /*blocked_percent=*/75), lone_count * 9 / 10);
}

TEST_F(PacingTest, ShortLagHoldsBackOnlyATenantThatDominatesAnother) {
  node_load.lag = 1ms;
  // One quantum in each 5 ms would be 6,400.
  EXPECT_GT(count_heavy_writes(3s, /*has_light_requests=*/false, /*blocked_percent=*/0), 20'000);
  EXPECT_LT(count_heavy_writes(1s, /*has_light_requests=*/true, /*blocked_percent=*/0), 7000);
}

TEST_F(PacingTest, DoesNotSlowAShortBurst) {
  EXPECT_GT(count_heavy_writes(500ms, /*has_light_requests=*/true, /*blocked_percent=*/75), 5000);
}

TEST_F(PacingTest, ReadsOnlyAPacedTenantsConnectionInSmallPortions) {
  count_heavy_writes(3s, /*has_light_requests=*/false, /*blocked_percent=*/75);
  EXPECT_EQ(get_session().get_input_limit(), SIZE_MAX);
  count_heavy_writes(500ms, /*has_light_requests=*/true, /*blocked_percent=*/75);
  EXPECT_LE(get_session().get_input_limit(), 32 << 10);
}

TEST_F(SessionTest, AggregateIsChargedForItsReadsAndWaitsForCredit) {
  ASSERT_EQ(run_request(get_session(), Opcode::kQuery, encode_query_body("USE heavy")).opcode, Opcode::kResult);
  get_session().receive_bytes(encode_inserts("heavy", 1));
  await_frames(get_session());
  node_load.lag = 1s;
  const size_t initial_count = database.read_count;
  get_session().receive_bytes(encode_request(1, Opcode::kQuery, encode_query_body("SELECT count(*) FROM items")));
  cluster.run_for(20ms);
  EXPECT_LT(database.read_count - initial_count, kShardCount / 2);
  // The tenant's own small requests do not wait for the end of the scan.
  get_session().receive_bytes(encode_inserts("heavy", 1));
  cluster.run_for(10ms);
  EXPECT_EQ(take_frames(get_session()).size(), 1);
  EXPECT_EQ(await_frames(get_session()).at(0).opcode, Opcode::kResult);
  EXPECT_EQ(database.read_count - initial_count, kShardCount);
}

TEST_F(SessionTest, TenantUsesOneWorkerAtATime) {
  computation_delay = 10ms;
  const std::unique_ptr<Session> light = open_session();
  const auto send_long_inserts = [](Session& session, const char* keyspace, StreamId count) {
    session.receive_bytes(encode_inserts(keyspace, 1));
    const std::string text =
        fmt::format("INSERT INTO {}.items (id, name) VALUES (1, '{}')", keyspace, std::string(20'000, 'x'));
    for (StreamId id = 1; id <= count; ++id)
      session.receive_bytes(encode_request(id, Opcode::kQuery, encode_query_body(text)));
  };
  send_long_inserts(get_session(), "heavy", 10);
  send_long_inserts(*light, "light", 1);
  EXPECT_EQ(computation_count, 2);
  EXPECT_EQ(await_frames(*light).size(), 2);
  EXPECT_TRUE(get_session().has_pending_requests());
  for (const TestFrame& frame : await_frames(get_session())) EXPECT_EQ(frame.opcode, Opcode::kResult);
  EXPECT_EQ(database.write_count, 13);
}

TEST_F(SessionTest, WriteThatWaitsTooLongForAWorkerIsRefusedAndNotExecuted) {
  computation_delay = 10s;
  const std::string text = "INSERT INTO heavy.items (id, name) VALUES (1, '" + std::string(20'000, 'x') + "')";
  EXPECT_EQ(run_request(get_session(), Opcode::kQuery, encode_query_body(text)).get_error_code(),
            ErrorCode::kOverloaded);
  EXPECT_EQ(database.write_count, 0);
}

TEST_F(SessionTest, LargeBatchOfTextsIsCompiledInSteps) {
  constexpr uint16_t kEntryCount = 3000;
  get_session().receive_bytes(encode_inserts("heavy", 1));
  await_frames(get_session());
  std::string body(1, static_cast<char>(BatchKind::kUnlogged));
  append_big_endian(body, kEntryCount);
  for (uint16_t index = 0; index < kEntryCount; ++index) {
    body += '\0';
    append_value(body, {"INSERT INTO heavy.items (id, name) VALUES (1, '" + std::string(300, 'x') + "')"});
    append_big_endian(body, uint16_t{0});
  }
  body += std::string("\0\1\0", 3);
  node_load.lag = 1s;
  get_session().receive_bytes(encode_request(1, Opcode::kBatch, body));
  cluster.run_for(50ms);
  EXPECT_EQ(database.write_count, 1);
  node_load.lag = 0s;
  EXPECT_EQ(await_frames(get_session()).at(0).opcode, Opcode::kResult);
  EXPECT_EQ(database.write_count, 2);
}

TEST_F(SessionTest, InputFromALongPauseIsExecutedOnlyWithATimestamp) {
  std::string parameters = "\x20";
  append_big_endian(parameters, static_cast<int64_t>(clock::read_wall_clock()));
  const std::string text = "SELECT * FROM heavy.items WHERE id = 1";
  get_session().receive_bytes(encode_request(1, Opcode::kQuery, encode_query_body(text, parameters)) +
                                  encode_request(2, Opcode::kQuery, encode_query_body(text)),
                              Admission::kAcceptDated);
  const std::vector<TestFrame> frames = await_frames(get_session());
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[0].opcode, Opcode::kResult);
  EXPECT_EQ(frames[1].get_error_code(), ErrorCode::kUnavailable);
}

// F64.
TEST_F(SessionTest, TopologyQueryIsAnsweredAfterAStall) {
  const std::string query = encode_query_body("SELECT schema_version FROM system.local WHERE key='local'");
  get_session().receive_bytes(encode_inserts("heavy", 1) + encode_request(1, Opcode::kQuery, query),
                              Admission::kRefuseLater);
  const std::vector<TestFrame> frames = await_frames(get_session());
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[0].opcode, Opcode::kResult);
  EXPECT_EQ(frames[1].get_error_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(database.write_count, 0);
}

TEST_F(SessionTest, RefusedAdmissionAnswersHeartbeatsButExecutesNothing) {
  get_session().receive_bytes(encode_inserts("heavy", 1) + encode_request(1, Opcode::kOptions, ""), Admission::kRefuse);
  const std::vector<TestFrame> frames = take_frames(get_session());
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[0].get_error_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(frames[1].opcode, Opcode::kSupported);
  EXPECT_EQ(database.write_count, 0);
}

TEST_F(SessionTest, RefusedLargeStatementIsAnsweredAtOnceAndSkipped) {
  const std::string frame = encode_request(7, Opcode::kQuery, encode_query_body(std::string(200'000, ' ')));
  get_session().receive_bytes(frame.substr(0, 1000), Admission::kRefuse);
  EXPECT_EQ(take_frames(get_session()).at(0).get_error_code(), ErrorCode::kUnavailable);
  get_session().receive_bytes(frame.substr(1000) + encode_inserts("heavy", 1));
  const std::vector<TestFrame> frames = await_frames(get_session());
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].opcode, Opcode::kResult);
}

TEST_F(SessionTest, UnreadOutputStopsInput) {
  const std::string query = encode_request(1, Opcode::kQuery, encode_query_body("SELECT * FROM system.peers"));
  for (int count = 0; count < 1000 && get_session().is_accepting_input(); ++count) {
    get_session().receive_bytes(query);
    cluster.run_for(1ms);
  }
  EXPECT_FALSE(get_session().is_accepting_input());
  take_frames(get_session());
  EXPECT_TRUE(get_session().is_accepting_input());
}

TEST_F(SessionTest, RunningStatementFinishesAfterItsSessionIsDestroyed) {
  get_session().receive_bytes(
      encode_request(1, Opcode::kQuery, encode_query_body("CREATE TABLE light.late (id int PRIMARY KEY)")));
  ASSERT_TRUE(get_session().has_pending_requests());
  close_session();
  cluster.run_for(2s);
  EXPECT_THAT(run_request(*open_session(), Opcode::kQuery, encode_query_body("DESCRIBE light.late")).body,
              HasSubstr("CREATE TABLE"));
  EXPECT_EQ(host.get_statistics().connection_count, 0);
}

TEST_F(SessionTest, TopologyChangesBecomeEvents) {
  std::string event_types;
  append_string_list(event_types, {"STATUS_CHANGE", "TOPOLOGY_CHANGE"});
  ASSERT_EQ(run_request(get_session(), Opcode::kRegister, event_types).opcode, Opcode::kReady);
  const auto encode_event = [](const char* event_type, const char* change, const char* host_address) {
    return encode_node_event(event_type, change, encode_inet_address(host_address), 9042);
  };
  Topology topology = make_test_topology(3);
  EXPECT_THAT(take_events(topology), ElementsAre());
  topology.nodes[1].is_up = false;
  EXPECT_THAT(take_events(topology), ElementsAre(encode_event("STATUS_CHANGE", "DOWN", "127.0.0.2")));
  topology.nodes.push_back({NodeId{4}, 0, "::1", 9042});
  EXPECT_THAT(take_events(topology), ElementsAre(encode_event("TOPOLOGY_CHANGE", "NEW_NODE", "::1")));
  topology.nodes.pop_back();
  EXPECT_THAT(take_events(topology), ElementsAre(encode_event("TOPOLOGY_CHANGE", "REMOVED_NODE", "::1")));
}

TEST_F(SessionTest, NodeThatReachesNoPeerReportsNoneAsDown) {
  std::string event_types;
  append_string_list(event_types, {"STATUS_CHANGE"});
  ASSERT_EQ(run_request(get_session(), Opcode::kRegister, event_types).opcode, Opcode::kReady);
  Topology topology = make_test_topology(6);
  ASSERT_THAT(take_events(topology), ElementsAre());
  for (TopologyNode& node : topology.nodes) node.is_up = node.node_id == topology.local_node_id;
  test::expect_open_bug("K1794", take_events(topology).empty());
}

// K701
TEST_F(SessionTest, PlainReadWaitsForTheClockWhateverItsTimestamp) {
  std::string parameters = "\x20";
  append_big_endian(parameters, static_cast<int64_t>(*database.read_clock() - 30'000'000));
  database.has_clock_bounds = true;
  database.is_clock_synchronized = false;
  get_session().receive_bytes(
      encode_request(1, Opcode::kQuery, encode_query_body("SELECT * FROM heavy.items WHERE id = 1", parameters)));
  cluster.schedule_task(50ms, [this] { database.is_clock_synchronized = true; });
  const std::vector<TestFrame> frames = await_frames(get_session());
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].opcode, Opcode::kResult) << frames[0].body;
}

// K1620
TEST_F(SessionTest, SchemaChangeNeedsTheClock) {
  const std::string body = encode_query_body("CREATE KEYSPACE undated");
  database.is_clock_synchronized = false;
  EXPECT_EQ(run_request(get_session(), Opcode::kQuery, body).get_error_code(), ErrorCode::kUnavailable);
  cluster.schedule_task(500ms, [this] { database.is_clock_synchronized = true; });
  const TestFrame response = run_request(get_session(), Opcode::kQuery, body);
  EXPECT_EQ(response.opcode, Opcode::kResult) << response.body;
}

TEST_F(SessionTest, StatisticsNameTheHotKeyAndTheSlowRequest) {
  get_session().receive_bytes(encode_inserts("heavy", 5000) + encode_inserts("light", 5000, 5000));
  await_frames(get_session());
  database.read_delay = 1s;
  get_session().receive_bytes(
      encode_request(1, Opcode::kQuery, encode_query_body("SELECT * FROM light.items WHERE id = 1")));
  cluster.run_for(10s);
  database.run_task();

  const SessionStatistics statistics = merge_statistics({host.get_statistics(), {}});
  ASSERT_EQ(statistics.hot_keys.size(), 1);
  EXPECT_EQ(statistics.hot_keys[0].table_name, "heavy.items");
  EXPECT_EQ(statistics.hot_keys[0].token, compute_token(encode_number<int32_t>(0)));
  EXPECT_NEAR(statistics.hot_keys[0].requests_per_second, 500, 200);
  ASSERT_FALSE(statistics.slow_requests.empty());
  EXPECT_EQ(statistics.slow_requests[0].table_name, "light.items");
  EXPECT_EQ(statistics.slow_requests[0].latency, 10s);
  EXPECT_EQ(statistics.tenants.at("keyspace:heavy").request_counts[to_underlying(RequestKind::kWrite)], 5000);
}

TEST(StatisticsTest, MergeKeepsOnlyTheBusiestTenants) {
  SessionStatistics loop;
  for (uint64_t count = 1; count <= 4000; ++count) loop.tenants[std::to_string(count)].request_counts[0] = count;
  const SessionStatistics merged = merge_statistics({loop, loop});
  EXPECT_EQ(merged.tenants.size(), SessionStatistics::kMaxTenantCount);
  EXPECT_EQ(merged.tenants.at("3901").get_request_count(), 7802);
}

TEST(PreparedCacheTest, OwnerAboveItsLimitEvictsOnlyItsOwnUnusedEntries) {
  PreparedCache<uint64_t> cache;
  cache.insert_entry({0, {0}}, 0, 10, {"light", 30}, 1000);
  for (uint64_t index = 1; index <= 100; ++index) {
    cache.insert_entry({1, {index}}, index, 10, {"heavy", 30}, 1000);
    ASSERT_NE(cache.find_entry({1, {1}}), nullptr) << index;
  }
  EXPECT_NE(cache.find_entry({0, {0}}), nullptr);
  EXPECT_EQ(cache.find_entry({1, {50}}), nullptr);
  EXPECT_EQ(cache.get_size_bytes(), 40);
}

TEST(PreparedCacheTest, TotalLimitBoundsManyOwners) {
  PreparedCache<uint64_t> cache;
  for (uint64_t index = 0; index < 100; ++index)
    cache.insert_entry({0, {index}}, index, 10, {std::to_string(index), 30}, 55);
  EXPECT_EQ(cache.get_size_bytes(), 50);
  cache.insert_entry({0, {99}}, 7, 5, {"other", 30}, 55);
  EXPECT_EQ(*cache.find_entry({0, {99}}), 7);
  EXPECT_EQ(cache.get_size_bytes(), 45);
}

TEST(TokenRingTest, DriverWalkFindsTheReplicasOfEveryShard) {
  const Topology topology = make_test_topology(300);
  std::map<int64_t, NodeId> ring;
  for (const auto& [node_id, tokens] : assign_ring_tokens(topology)) {
    ASSERT_FALSE(tokens.empty());
    for (const int64_t token : tokens) ASSERT_TRUE(ring.emplace(token, node_id).second);
  }
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int count = 0; count < 20000; ++count) {
    const auto token = static_cast<int64_t>(random());
    std::set<NodeId> owners;
    for (auto entry = ring.lower_bound(token); owners.size() < kReplicaCount; ++entry) owners.insert(entry->second);
    const auto& replicas = topology.shard_replicas[to_underlying(get_token_shard(token))];
    ASSERT_EQ(owners, std::set(replicas.begin(), replicas.end())) << token;
  }
}

}  // namespace
}  // namespace tidemark::cql

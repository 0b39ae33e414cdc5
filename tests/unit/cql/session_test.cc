#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "cql/protocol/response.h"
#include "cql/session/prepared_cache.h"
#include "cql/system/token_ring.h"
#include "model/token.h"
#include "session_harness.h"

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

TEST_F(SessionTest, BacklogOfOneTenantDoesNotDelayAnother) {
  node_lag = 1s;
  get_session().receive_bytes(encode_inserts("heavy", 5000));
  cluster.run_for(100ms);
  const size_t started_count = database.write_count;
  EXPECT_LT(started_count, 1500);
  EXPECT_FALSE(get_session().is_accepting_input());

  const std::unique_ptr<Session> light = open_session();
  light->receive_bytes(encode_inserts("light", 10));
  EXPECT_EQ(take_frames(*light).size(), 10);

  node_lag = 0s;
  const std::vector<TestFrame> frames = await_frames(get_session());
  EXPECT_TRUE(get_session().is_accepting_input());
  ASSERT_EQ(frames.size(), 5000);
  for (size_t index = 0; index < frames.size(); ++index) {
    ASSERT_EQ(frames[index].opcode, Opcode::kResult);
    ASSERT_EQ(frames[index].stream_id, index);
  }
}

TEST_F(SessionTest, SaturatingTenantIsPacedOnlyWhileAnotherIsActive) {
  const std::unique_ptr<Session> light = open_session();
  // Counts the heavy tenant's requests that start while the node lags for 99 ms and then is idle for 1 ms.
  const auto count_heavy_writes = [&](bool has_light_requests) {
    cluster.run_for(5s);
    node_lag = 1ms;
    if (has_light_requests) light->receive_bytes(encode_inserts("light", 2));
    get_session().receive_bytes(encode_inserts("heavy", 20000));
    cluster.run_for(250ms);
    const size_t initial_count = database.write_count;
    for (int millisecond = 0; millisecond < 100; ++millisecond) {
      node_lag = millisecond < 99 ? 1ms : 0ms;
      cluster.run_for(1ms);
    }
    return database.write_count - initial_count;
  };
  EXPECT_GT(count_heavy_writes(/*has_light_requests=*/false), 10000);
  EXPECT_LT(count_heavy_writes(/*has_light_requests=*/true), 2000);
}

TEST_F(SessionTest, RequestThatWaitsTooLongIsRefusedAndNotExecuted) {
  node_lag = 1s;
  get_session().receive_bytes(encode_inserts("heavy", 20000));
  const std::vector<TestFrame> frames = await_frames(get_session());
  ASSERT_EQ(frames.size(), 20000);
  const size_t refused_count = std::count_if(frames.begin(), frames.end(), [](const TestFrame& frame) {
    return frame.opcode == Opcode::kError && frame.get_error_code() == ErrorCode::kOverloaded;
  });
  EXPECT_GT(refused_count, 5000);
  EXPECT_EQ(database.write_count, 20000 - refused_count);
  EXPECT_EQ(host.get_statistics().tenants["keyspace:heavy"].throttled_count, refused_count);
}

TEST_F(SessionTest, RefusedAdmissionAnswersHeartbeatsButExecutesNothing) {
  get_session().receive_bytes(encode_inserts("heavy", 1) + encode_request(1, Opcode::kOptions, ""), Admission::kRefuse);
  const std::vector<TestFrame> frames = take_frames(get_session());
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[0].get_error_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(frames[1].opcode, Opcode::kSupported);
  EXPECT_EQ(database.write_count, 0);
}

TEST_F(SessionTest, ConnectionWithoutHandshakeTimesOut) {
  bool is_notified = false;
  const Session silent(host, [&] { is_notified = true; });
  cluster.run_for(29s);
  EXPECT_FALSE(silent.is_finished());
  cluster.run_for(2s);
  EXPECT_TRUE(is_notified && silent.is_finished());
  EXPECT_FALSE(get_session().is_finished());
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
  cache.insert_entry({0, 0}, 0, 10, {"light", 30}, 1000);
  for (uint64_t index = 1; index <= 100; ++index) {
    cache.insert_entry({1, index}, index, 10, {"heavy", 30}, 1000);
    ASSERT_NE(cache.find_entry({1, 1}), nullptr) << index;
  }
  EXPECT_NE(cache.find_entry({0, 0}), nullptr);
  EXPECT_EQ(cache.find_entry({1, 50}), nullptr);
  EXPECT_EQ(cache.get_size_bytes(), 40);
}

TEST(PreparedCacheTest, TotalLimitBoundsManyOwners) {
  PreparedCache<uint64_t> cache;
  for (uint64_t index = 0; index < 100; ++index)
    cache.insert_entry({0, index}, index, 10, {std::to_string(index), 30}, 55);
  EXPECT_EQ(cache.get_size_bytes(), 50);
  cache.insert_entry({0, 99}, 7, 5, {"other", 30}, 55);
  EXPECT_EQ(*cache.find_entry({0, 99}), 7);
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

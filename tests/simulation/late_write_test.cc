#include "cql/session/request_stamper.h"
#include "simulation/driver_scenario.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;

class LateWriteTest : public ScriptedCluster {
 protected:
  void SetUp() override {
    for (const auto& node : cluster_.nodes) node->boot_listeners.emplace_back(attach_scrub_service);
    ScriptedCluster::SetUp();
  }

  // Deletes the partition if `value` is nullopt.
  Outcome send_late_write(coordination::NodeDatabase& database, const std::string& key,
                          std::optional<std::string_view> value = std::nullopt) {
    const MonotonicTime now = database.get_hardware_time();
    clock::RequestStart start = database.read_clock_reference().date_arrival(now - 500ms);
    start.arrival_time = now;
    return send_write(database, database.assign_version(start, 0).value(), key, value);
  }

  Outcome send_write(coordination::NodeDatabase& database, const clock::AssignedVersion& assigned,
                     const std::string& key, std::optional<std::string_view> value) {
    MutationBuilder builder(kStore, key);
    if (value) builder.begin_row("");
    value ? builder.set_cell(0, *value) : builder.delete_partition();
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, assigned.version);
    std::optional<Outcome> outcome;
    database.write_mutation(assigned, kShardId, std::move(mutation),
                            [&outcome](const replication::WriteResult& result) { outcome = result.outcome; });
    simulator_.run_until([&outcome] { return outcome.has_value(); }, 5s);
    return outcome.value();
  }

  cql::RequestStamper open_connection(uint32_t node_id) {
    return {*get_node(node_id).get_boot()->database, [this] { return simulator_.read_wall_clock({}); }};
  }

  // For a request that arrives now.
  clock::AssignedVersion stamp_request(cql::RequestStamper& connection, uint32_t node_id, int64_t timestamp_micros) {
    const MonotonicTime now = get_node(node_id).get_boot()->database->get_hardware_time();
    return cql::RequestStamp(connection, timestamp_micros, now).get_version().value();
  }
};

TEST_F(LateWriteTest, AdmitsLateWriteOnlyWithoutAConflict) {
  ASSERT_EQ(write_value(4, "key", "value").outcome, Outcome::kSuccess);
  EXPECT_EQ(send_late_write(*get_node(4).get_boot()->database, "key"), Outcome::kTimeout);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "value");
  EXPECT_EQ(send_late_write(*get_node(4).get_boot()->database, "key"), Outcome::kSuccess);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, std::nullopt);
}

// K760. The search runs on a remote replica, and the home replica has a lease but lacks the successor.
TEST_F(LateWriteTest, SupersededWriteOutlastsLeaseOfHomeReplica) {
  // The lease has a different remaining duration in each round.
  for (int round = 0; round < 8; ++round) {
    const std::string key = std::to_string(round);
    ASSERT_EQ(read_value(1, key, ReadLevel::kRegional).outcome, Outcome::kSuccess);
    cut_link(4, 1);
    simulator_.run_for(3s + round * 70ms);
    ASSERT_EQ(write_value(5, key, "old").outcome, Outcome::kSuccess);
    ASSERT_EQ(read_value(1, key, ReadLevel::kStrong).value, "old");
    set_isolated(1, true);
    get_node(5).get_boot()->process.schedule_task(20ms,
                                                  [&] { start_write(5, key, "successor", [](const Answer&) {}); });
    ASSERT_EQ(send_late_write(*get_node(4).get_boot()->database, key, "late"), Outcome::kSuccess);
    EXPECT_NE(read_value(1, key, ReadLevel::kRegional).value, "old") << "round " << round;
    cluster_.network.unblock_all();
    simulator_.run_for(3s);
  }
}

// K761. The successor reaches the searched replica between the search's strong read and its chunk.
TEST_F(LateWriteTest, SupersededWriteRaisesReadFloorAboveItsSuccessor) {
  for (Duration delay = 20ms; delay < 200ms; delay += 20ms) {
    const std::string key = std::to_string(delay / 1ms);
    cut_link(4, 1);
    simulator_.run_for(3s);
    ASSERT_EQ(write_value(5, key, "old").outcome, Outcome::kSuccess);
    ASSERT_EQ(read_value(1, key, ReadLevel::kStrong).value, "old");
    set_isolated(1, true);
    get_node(5).get_boot()->process.schedule_task(delay,
                                                  [&] { start_write(5, key, "successor", [](const Answer&) {}); });
    ASSERT_EQ(send_late_write(*get_node(4).get_boot()->database, key, "late"), Outcome::kSuccess);
    cluster_.network.unblock_all();
    set_isolated(1, true);
    set_isolated(4, true);
    simulator_.run_for(2s);
    EXPECT_NE(read_value(4, key, ReadLevel::kLocal).value, "old") << key << " ms";
    cluster_.network.unblock_all();
  }
}

// K420. By the stopped clock, the acknowledged write seems to have followed the late one's arrival.
TEST_F(LateWriteTest, StopOfHardwareClockMakesNoEarlierWriteASuccessor) {
  Boot& boot = *get_node(4).get_boot();
  Duration stopped_duration{};
  // It receives no poll after the stop.
  clock::VersionClock stopped_clock([&] { return boot.process.get_time() - stopped_duration; });
  stopped_clock.publish_bounds(boot.clock.get_bounds());
  coordination::NodeDatabase database({.scheduler = boot.process,
                                       .shard_client = *boot.host,
                                       .clock = stopped_clock,
                                       .version_assigner = {stopped_clock, NodeId{4}, 0, 1},
                                       .format_gate = get_node(4).format_gate});
  simulator_.run_for(600ms);
  const MonotonicTime stop_time = boot.process.get_time();
  simulator_.run_for(200ms);
  ASSERT_EQ(write_value(5, "key", "first").outcome, Outcome::kSuccess);
  stopped_duration = boot.process.get_time() - stop_time;
  EXPECT_EQ(send_late_write(database, "key", "second"), Outcome::kTimeout);
  EXPECT_EQ(read_value(5, "key", ReadLevel::kStrong).value, "first");
}

// K700. The attempt on node 4 is stalled until after the delete's arrival, and replaces the version of node 2's.
TEST_F(LateWriteTest, StalledAttemptOfAnAcknowledgedCallIsNoSuccessor) {
  coordination::NodeDatabase& database = *get_node(4).get_boot()->database;
  cql::RequestStamper fast_connection = open_connection(2);
  cql::RequestStamper stalled_connection = open_connection(4);
  cql::RequestStamper lagging_connection = open_connection(4);
  const auto timestamp_micros = static_cast<int64_t>(simulator_.read_wall_clock(-200ms));
  ASSERT_EQ(send_write(*get_node(2).get_boot()->database, stamp_request(fast_connection, 2, timestamp_micros), "key",
                       "value"),
            Outcome::kSuccess);
  const clock::AssignedVersion deletion = stamp_request(lagging_connection, 4, timestamp_micros - 100'000);
  ASSERT_EQ(send_write(database, stamp_request(stalled_connection, 4, timestamp_micros), "key", "value"),
            Outcome::kSuccess);
  EXPECT_EQ(send_write(database, deletion, "key", std::nullopt), Outcome::kTimeout);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "value");
}

TEST_F(LateWriteTest, LaterWriteOfTheSameConnectionIsASuccessor) {
  coordination::NodeDatabase& database = *get_node(4).get_boot()->database;
  cql::RequestStamper connection = open_connection(4);
  const auto timestamp_micros = static_cast<int64_t>(simulator_.read_wall_clock(-500ms));
  const clock::AssignedVersion deletion = stamp_request(connection, 4, timestamp_micros);
  ASSERT_EQ(send_write(database, stamp_request(connection, 4, timestamp_micros + 1), "key", "value"),
            Outcome::kSuccess);
  EXPECT_EQ(send_write(database, deletion, "key", std::nullopt), Outcome::kSuccess);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "value");
}

// Its client's clock has stepped back.
TEST_F(LateWriteTest, EarlierWriteOfTheSameConnectionIsNoSuccessor) {
  coordination::NodeDatabase& database = *get_node(4).get_boot()->database;
  cql::RequestStamper connection = open_connection(4);
  const auto timestamp_micros = static_cast<int64_t>(simulator_.read_wall_clock(-500ms));
  ASSERT_EQ(send_write(database, stamp_request(connection, 4, timestamp_micros), "key", "value"), Outcome::kSuccess);
  EXPECT_EQ(send_write(database, stamp_request(connection, 4, timestamp_micros - 1), "key", std::nullopt),
            Outcome::kTimeout);
}

}  // namespace
}  // namespace tidemark::simulation

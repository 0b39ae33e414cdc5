// Latencies and P10 while a home replica that serves regional reads fails, in virtual time with up to 5% of jitter.
#include "cluster/racks.h"
#include "replication/lease/lease_timeouts.h"
#include "replication/messages.h"
#include "simulation/scripted_cluster.h"
#include "simulation/slow_faults.h"
#include "support/cluster_records.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::MessageType;
using replication::Outcome;
using replication::ReadLevel;

// Node 1 is the home replica. Nodes 4 and 7 hold other shards.
class FailoverTest : public ScriptedCluster {
 protected:
  struct WorstLatencies {
    Duration write{};
    Duration read{};
  };

  FailoverTest()
      : ScriptedCluster({.log = {.max_delay = 200us}, .neighbor_node_count = 9}, /*node_count=*/9, /*shard_count=*/3) {}

  [[nodiscard]] virtual format::FormatVersion get_format() const { return format::kOldestActiveFormat; }

  void SetUp() override {
    for (const auto& node : cluster_.nodes) {
      node->format_gate.advance_format(get_format());
      node->get_disk().record = test::make_record(cluster_.nodes.size());
      node->boot_listeners.emplace_back([](Node& booted) {
        booted.get_boot()->host->set_witnesses(cluster::list_neighbors(booted.get_disk().record, booted.get_id(), 2));
      });
    }
    ScriptedCluster::SetUp();
    cluster_.start_move(ShardId{1}, NodeId{4});
    cluster_.start_move(ShardId{2}, NodeId{7});
    check_convergence(cluster_);
    simulator_.run_for(5s);
    for (const uint32_t reader_id : {1, 4, 7}) run_load(4, reader_id);
  }

  // Writes one key every 5 ms for 2 s. Reads it as often, and after each acknowledgement. Calls `inject_fault` after
  // 0.5 s.
  WorstLatencies run_load(
      uint32_t writer_id, uint32_t reader_id, const std::function<void()>& inject_fault = [] {}) {
    WorstLatencies worst;
    const auto check_read = [&] {
      start_read(reader_id, "key", ReadLevel::kRegional, [&worst, expected = acknowledged_value_](const Answer& read) {
        EXPECT_EQ(read.outcome, Outcome::kSuccess);
        EXPECT_GE(std::stoi(read.value.value_or("0")), expected);
        worst.read = std::max(worst.read, read.latency);
      });
    };
    for (int index = 0; index < 400; ++index) {
      if (index == 100) inject_fault();
      const int value = ++written_value_;
      start_write(writer_id, "key", std::to_string(value), [&, value](const Answer& write) {
        EXPECT_EQ(write.outcome, Outcome::kSuccess);
        acknowledged_value_ = std::max(acknowledged_value_, value);
        worst.write = std::max(worst.write, write.latency);
        check_read();
      });
      check_read();
      simulator_.run_for(5ms);
    }
    simulator_.run_for(4s);
    RecordProperty(fmt::format("write_and_read_ms_{}", written_value_),
                   fmt::format("{} {}", worst.write / 1ms, worst.read / 1ms));
    return worst;
  }

  int written_value_ = 0;
  int acknowledged_value_ = 0;
};

TEST_F(FailoverTest, HealthyReadsStayInRegion) { EXPECT_LT(run_load(4, 1).read, 4ms); }

TEST_F(FailoverTest, ReadSeesBypassWriteThatNearestReplicaHasNotApplied) {
  get_node(1).set_paused(true);
  cluster_.network.set_jitter(NodeId{3}, 60ms);
  for (const uint32_t reader_id : {4, 7}) run_load(4, reader_id);
}

TEST_F(FailoverTest, WriteOutlastsReadLeaseOfUnreachableHome) {
  const WorstLatencies worst = run_load(4, 7, [this] {
    for (const uint32_t node_id : {2, 3, 4}) cut_link(1, node_id);
    cut_link(4, 7);
  });
  EXPECT_GT(worst.write, 80ms + replication::kRenewalMargin);
}

// K1223.
TEST_F(FailoverTest, RegionalProbesStartOnceThePublicationsOfThePreviousReleaseHaveExpired) {
  get_node(1).crash_node(false);
  int regional_count = 0;
  cluster_.network.edit_message = [&](const Route& route, std::string& message) {
    replication::ReadRequestMessage read;
    const bool is_read = route.protocol == Protocol::kReplication &&
                         static_cast<MessageType>(message.front()) == MessageType::kReadRequest &&
                         replication::decode_body(std::string_view(message).substr(1), read);
    regional_count += is_read && read.regional ? 1 : 0;
  };
  const auto read_for = [&](Duration duration) {
    for (const Duration end_time = simulator_.get_time() + duration; simulator_.get_time() < end_time;)
      ASSERT_EQ(read_value(4, "key", ReadLevel::kRegional).outcome, Outcome::kSuccess);
  };
  read_for(5s);
  for (const auto& node : cluster_.nodes) node->format_gate.advance_format(format::kNewestFormat);
  read_for(2800ms);
  EXPECT_EQ(regional_count, 0);
  read_for(2s);
  EXPECT_GT(regional_count, 0);
  cluster_.network.edit_message = nullptr;
}

class RegionalFailoverTest : public FailoverTest {
 protected:
  [[nodiscard]] format::FormatVersion get_format() const override { return format::kNewestFormat; }

  // The home replica then receives nothing from the other regions or from `writer_id`, so only its lease protects P10.
  void hide_writes_from_home(uint32_t writer_id) {
    set_isolated(1, true);
    cut_link(1, writer_id);
    drop_relayed_messages();
  }

  void drop_relayed_messages(const std::function<bool(NodeId, MessageType)>& is_also_dropped = nullptr) {
    cluster_.network.edit_message = [is_also_dropped](const Route& route, std::string& message) {
      if (route.protocol != Protocol::kReplication || message.empty()) return;
      const auto type = static_cast<MessageType>(message.front());
      if (type == MessageType::kRelay || (is_also_dropped && is_also_dropped(route.node_id, type))) message.clear();
    };
  }

  // Node 4 reads a write of west from the home replica and publishes it. West's replica never learns of its commit.
  void expect_published_write_after_crash_of_home() {
    ASSERT_EQ(write_value(4, "key", "old").outcome, Outcome::kSuccess);
    simulator_.run_for(200ms);
    drop_relayed_messages([](NodeId recipient_id, MessageType type) {
      return type == MessageType::kWriteRequest && recipient_id != NodeId{2};
    });
    for (const uint32_t node_id : {1, 3}) cluster_.network.set_blocked(NodeId{node_id}, NodeId{2}, true);
    start_write(2, "key", "new", [](const Answer&) {});
    simulator_.run_for(200ms);
    ASSERT_EQ(read_value(4, "key", ReadLevel::kLocal).value, "new");
    ASSERT_EQ(read_value(4, "", ReadLevel::kPublishing).outcome, Outcome::kSuccess);
    get_node(1).crash_node(false);
    EXPECT_NE(read_value(7, "key", ReadLevel::kRegional).value, "old");
  }

  // Writes once through node 4, and reads through node 1 every millisecond, of which only the successes count.
  void expect_no_stale_read_at_home(const std::function<void()>& inject_fault) {
    int success_count = 0;
    const auto check_read = [&] {
      start_read(1, "key", ReadLevel::kRegional, [&success_count, expected = acknowledged_value_](const Answer& read) {
        if (read.outcome != Outcome::kSuccess) return;
        ++success_count;
        EXPECT_GE(std::stoi(read.value.value_or("0")), expected);
      });
    };
    for (int index = 0; index < 1500; ++index) {
      if (index == 100) {
        inject_fault();
        start_write(4, "key", std::to_string(++written_value_), [&](const Answer& write) {
          EXPECT_EQ(write.outcome, Outcome::kSuccess);
          acknowledged_value_ = written_value_;
          check_read();
        });
      }
      check_read();
      simulator_.run_for(1ms);
    }
    simulator_.run_for(4s);
    EXPECT_EQ(acknowledged_value_, written_value_);
    EXPECT_GE(success_count, 100);
  }
};

TEST_F(RegionalFailoverTest, HomeThatReachesOneNeighborServesNoStaleRead) {
  expect_no_stale_read_at_home([this] { hide_writes_from_home(4); });
}

TEST_F(RegionalFailoverTest, HomeThatReachesNeighborWhichWriterCannotReachServesNoStaleRead) {
  expect_no_stale_read_at_home([this] {
    hide_writes_from_home(4);
    cut_link(4, 7);
  });
}

TEST_F(RegionalFailoverTest, HomeThatLosesItsLastNeighborDuringWriteServesNoStaleRead) {
  expect_no_stale_read_at_home([this] {
    hide_writes_from_home(4);
    simulator_.schedule_event(85ms, [this] { cut_link(1, 7); });
  });
}

TEST_F(RegionalFailoverTest, HomeWhoseNeighborRestartsAfterWriteServesNoStaleRead) {
  expect_no_stale_read_at_home([this] {
    hide_writes_from_home(4);
    simulator_.schedule_event(140ms, [this] {
      get_node(7).crash_node(false);
      get_node(7).start_node();
    });
  });
}

// Until the revocation, the witness grants to a holder that the peers can no longer reach.
TEST_F(RegionalFailoverTest, HomeWithCurrentGrantServesNoStaleRead) {
  for (const Duration delay : {0ms, 10ms, 20ms, 30ms}) {
    simulator_.schedule_event(100ms - delay, [this] { hide_writes_from_home(4); });
    expect_no_stale_read_at_home([] {});
    cluster_.network.unblock_all();
    cluster_.network.edit_message = nullptr;
    run_load(1, 1);
  }
}

TEST_F(RegionalFailoverTest, RemoteReplicaWithDistantPeerServesNoStaleRead) {
  get_node(1).crash_node(false);
  cluster_.network.set_round_trips({60ms, 80ms, 400ms});
  for (const uint32_t reader_id : {4, 7}) run_load(4, reader_id);
}

TEST_F(RegionalFailoverTest, RemoteReplicaWithUnconfirmedCopyServesNoStaleRead) {
  get_node(1).crash_node(false);
  run_load(4, 7);
  drop_relayed_messages([](NodeId /*recipient_id*/, MessageType type) { return type == MessageType::kConfirmation; });
  ASSERT_EQ(write_value(4, "key", "new").outcome, Outcome::kSuccess);
  simulator_.run_for(15ms);
  EXPECT_EQ(read_value(7, "key", ReadLevel::kRegional).value, "new");
}

TEST_F(RegionalFailoverTest, RemoteReplicaThatOmitsAcknowledgedWritesServesNoStaleRead) {
  get_node(1).crash_node(false);
  cluster_.network.set_round_trips({60ms, 80ms, 400ms});
  int edit_count = 0;
  const auto raise_min_age = [&edit_count](auto body, std::string& message) {
    const std::string original = message;
    if (!replication::decode_body(std::string_view(original).substr(1), body) || !body.regional) return;
    body.regional->min_age_micros = 450'000;
    message.resize(1);
    replication::encode_body(message, body);
    ++edit_count;
  };
  cluster_.network.edit_message = [&](const Route& route, std::string& message) {
    if (route.protocol != Protocol::kReplication) return;
    const auto type = static_cast<MessageType>(message.front());
    if (type == MessageType::kReadRequest) raise_min_age(replication::ReadRequestMessage{}, message);
    if (type == MessageType::kPartitionProbe) raise_min_age(replication::PartitionProbeMessage{}, message);
  };
  for (const uint32_t reader_id : {4, 7}) run_load(4, reader_id);
  cluster_.network.edit_message = nullptr;
  EXPECT_GT(edit_count, 1000);
}

TEST_F(RegionalFailoverTest, RemoteReplicaWhosePeerHasPublishedWriteServesNoStaleRead) {
  expect_published_write_after_crash_of_home();
}

TEST_F(RegionalFailoverTest, RemoteReplicaWhosePeerLacksPublishedWriteServesNoStaleRead) {
  for (const uint32_t node_id : {1, 2}) cut_link(node_id, 3);
  expect_published_write_after_crash_of_home();
}

// The bounds of the following tests include the network's jitter.
constexpr Duration kMaxNearLatency = 66ms;
constexpr Duration kMaxFarLatency = 88ms;
constexpr Duration kMaxLocalLatency = 2ms;
constexpr Duration kMaxBusyLease = replication::kBusyRenewalInterval + 80ms + replication::kRenewalMargin;

// The oldest write that the home replica holds at its failure waits for the last grant.
constexpr Duration kMaxHeldWriteLatency = kMaxNearLatency + replication::kGrantDuration;

TEST_F(RegionalFailoverTest, CrashOfHomeAndWitnessDelaysWritesByOneLease) {
  const WorstLatencies worst = run_load(4, 4, [this] {
    for (const uint32_t node_id : {1, 7}) get_node(node_id).crash_node(false);
  });
  EXPECT_LT(worst.write, kMaxFarLatency + kMaxBusyLease + 40ms);
}

TEST_F(RegionalFailoverTest, ReadsReturnToRegionAfterCrashOfBothWitnesses) {
  const WorstLatencies first = run_load(1, 1, [this] {
    for (const uint32_t node_id : {4, 7}) get_node(node_id).crash_node(false);
  });
  EXPECT_LT(first.read, kMaxFarLatency + 40ms);
  // They were time servers too, so the clock's wider bounds delay the reads of new writes.
  EXPECT_LT(run_load(1, 1).read, kMaxNearLatency / 2);
}

TEST_F(RegionalFailoverTest, RestartOfEitherWitnessDelaysNoRead) {
  for (const uint32_t node_id : {4, 7}) {
    const WorstLatencies worst = run_load(1, 1, [this, node_id] {
      get_node(node_id).crash_node(false);
      get_node(node_id).start_node();
    });
    EXPECT_LT(worst.read, kMaxLocalLatency);
  }
}

TEST_F(RegionalFailoverTest, CrashOfHomeDelaysWritesByOneGrant) {
  const WorstLatencies first = run_load(4, 7, [this] { get_node(1).crash_node(false); });
  EXPECT_LT(first.write, kMaxHeldWriteLatency);
  const WorstLatencies later = run_load(4, 7);
  EXPECT_LT(later.write, kMaxFarLatency);
  EXPECT_LT(later.read, kMaxFarLatency);
}

TEST_F(RegionalFailoverTest, ReadWithoutHomeWaitsForNoWriteOfOtherRegions) {
  get_node(1).crash_node(false);
  run_load(4, 7);
  for (int index = 0; index < 200; ++index) {
    simulator_.schedule_event(index * 10ms,
                              [this, index] { start_write(2 + index % 2, "key", "1000000", [](const Answer&) {}); });
  }
  EXPECT_LT(run_load(4, 7).read, kMaxFarLatency);
}

TEST_F(RegionalFailoverTest, FirstReadOfBootWithoutHomeTakesOneRoundTrip) {
  get_node(7).crash_node(false);
  get_node(7).start_node();
  simulator_.run_for(5s);
  get_node(1).crash_node(false);
  simulator_.run_for(1s);
  EXPECT_LT(read_value(7, "key", ReadLevel::kRegional).latency, kMaxFarLatency);
}

TEST_F(RegionalFailoverTest, FirstReadOfBootSucceedsAlthoughNoTwoReplicasAreConnected) {
  drop_relayed_messages();
  get_node(1).crash_node(false);
  cut_link(2, 3);
  get_node(7).crash_node(false);
  get_node(7).start_node();
  simulator_.run_for(3s);
  EXPECT_EQ(read_value(7, "key", ReadLevel::kLocal).value, std::to_string(written_value_));
}

// The jitter has suspended the witnesses.
TEST_F(RegionalFailoverTest, PauseOfHomeSoonAfterJitterDelaysWritesByLessThanLongestLease) {
  cluster_.network.set_jitter(NodeId{1}, 50ms);
  run_load(4, 7);
  cluster_.network.set_jitter(NodeId{1}, {});
  run_load(1, 1);
  get_node(1).set_paused(true);
  EXPECT_LT(run_load(4, 7).write, replication::kMaxLeaseDuration);
}

TEST_F(RegionalFailoverTest, PauseOfHomeAfterJitterCostsOnlyTheFartherRoundTrip) {
  cluster_.network.set_jitter(NodeId{1}, 50ms);
  run_load(4, 7);
  cluster_.network.set_jitter(NodeId{1}, {});
  for (int index = 0; index < 2; ++index) run_load(1, 1);  // Outlasts a suspension of the witnesses.
  get_node(1).set_paused(true);
  EXPECT_LT(run_load(4, 7).write, kMaxFarLatency + 4ms);
}

TEST_F(RegionalFailoverTest, HomeWithoutWanLinksReturnsToItsUsualLatency) {
  EXPECT_LT(run_load(1, 1, [this] { set_isolated(1, true); }).write, 400ms);
  const WorstLatencies later = run_load(1, 1);
  EXPECT_LT(later.write, kMaxNearLatency);
  EXPECT_LT(later.read, kMaxLocalLatency);
}

TEST_F(RegionalFailoverTest, StarvedHomeDelaysRequestsByOnePeriod) {
  const WorstLatencies worst = run_load(4, 7, [this] { starve_cpu(cluster_, NodeId{1}, 100ms); });
  EXPECT_LT(worst.write, kMaxNearLatency + 100ms);
  EXPECT_LT(worst.read, kMaxFarLatency + 100ms);
}

TEST_F(RegionalFailoverTest, SlowDiskOfHomeCostsOnlyTheFartherRoundTrip) {
  const WorstLatencies worst = run_load(4, 7, [this] { slow_down_disk(cluster_, NodeId{1}, 400ms); });
  EXPECT_LT(worst.write, kMaxFarLatency + 4ms);
  EXPECT_LT(worst.read, kMaxLocalLatency);
}

TEST_F(RegionalFailoverTest, CrashOfNeighborDelaysNothing) {
  const WorstLatencies worst = run_load(4, 1, [this] { get_node(7).crash_node(false); });
  EXPECT_LT(worst.write, kMaxNearLatency);
  EXPECT_LT(worst.read, kMaxLocalLatency);
}

TEST_F(RegionalFailoverTest, CrashOfNearerPeerCostsOnlyTheFartherRoundTrip) {
  const WorstLatencies worst = run_load(4, 1, [this] { get_node(2).crash_node(false); });
  EXPECT_LT(worst.write, kMaxFarLatency + 4ms);
  EXPECT_LT(worst.read, kMaxLocalLatency);
}

}  // namespace
}  // namespace tidemark::simulation

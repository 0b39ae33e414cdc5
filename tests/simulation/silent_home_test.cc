// Speculative attempts while their home replica is silent, in virtual time with up to 5% of jitter.
#include "cql/session/request_stamper.h"
#include "replication/messages.h"
#include "replication/replica/successor_watches.h"
#include "simulation/counter_increase.h"
#include "simulation/driver_scenario.h"
#include "simulation/scripted_cluster.h"
#include "support/cluster_records.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::MessageType;
using replication::Outcome;
using replication::ReadLevel;

constexpr Duration kSpeculationDelay = 200ms;
constexpr Duration kFarRoundTrip = 80ms;      // From east to europe.
constexpr Duration kRemoteRoundTrip = 140ms;  // From west to europe.

constexpr Duration add_jitter(Duration duration) { return duration * 21 / 20 + 2ms; }

// Node 4 coordinates the attempts, and node 1 is their home replica.
class SilentHomeTest : public ScriptedCluster {
 protected:
  using Changes = std::function<void(MutationBuilder&)>;
  using PendingAnswer = std::shared_ptr<std::optional<Answer>>;

  [[nodiscard]] virtual format::FormatVersion get_format() const { return format::kNewestFormat; }

  void SetUp() override {
    for (const auto& node : cluster_.nodes) {
      node->format_gate.advance_format(get_format());
      node->get_disk().record = test::make_record(cluster_.nodes.size());
      node->boot_listeners.emplace_back(attach_scrub_service);
    }
    ScriptedCluster::SetUp();
    for (const uint32_t node_id : {1, 2, 3})
      ASSERT_EQ(write_value(node_id, "other", "value").outcome, Outcome::kSuccess);
    simulator_.run_for(3s);
  }

  // Node 4 has noticed the silence, and the read lease has ended.
  void pause_home() {
    get_node(1).set_paused(true);
    ASSERT_EQ(write_value(4, "other", "value").outcome, Outcome::kSuccess);
    simulator_.run_for(2s);
  }

  static Changes set_columns(const std::vector<AttributeId>& attribute_ids, const std::string& value) {
    return [=](MutationBuilder& builder) {
      builder.begin_row("");
      for (const AttributeId attribute_id : attribute_ids) builder.set_cell(attribute_id, value);
    };
  }

  // The request arrives now, and its timestamp has that `age`.
  PendingAnswer send_request(uint32_t node_id, Duration age, const Changes& add_changes, const std::string& key = "key",
                             const StoreName& store_name = kStore) {
    coordination::NodeDatabase& database = *get_node(node_id).get_boot()->database;
    cql::RequestStamper connection(database, [this] { return simulator_.read_wall_clock({}); });
    const auto timestamp_micros = static_cast<int64_t>(simulator_.read_wall_clock(-age));
    const clock::AssignedVersion assigned =
        cql::RequestStamp(connection, timestamp_micros, database.get_hardware_time()).get_version().value();
    MutationBuilder builder(store_name, key);
    add_changes(builder);
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, assigned.version);
    auto answer = std::make_shared<std::optional<Answer>>();
    database.write_mutation(assigned, kShardId, std::move(mutation),
                            [this, answer, start = simulator_.get_time()](const replication::WriteResult& result) {
                              *answer = Answer{result.outcome, simulator_.get_time() - start};
                            });
    return answer;
  }

  Answer await_answer(const PendingAnswer& answer) {
    simulator_.run_until([&] { return answer->has_value(); }, 5s);
    return answer->value();
  }

  // Sends an attempt for two columns, which a write of west has overtaken and acknowledged.
  PendingAnswer send_conflicting_attempt() {
    const Duration start_time = simulator_.get_time();
    EXPECT_EQ(await_answer(send_request(2, 0ms, set_columns({0, 1}, "concurrent"))).outcome, Outcome::kSuccess);
    attempt_age_ = simulator_.get_time() - start_time + 20ms;
    return send_request(4, attempt_age_, set_columns({0, 1}, "late"));
  }

  Duration attempt_age_{};  // Of the last conflicting attempt.
  const CounterIncrease searches_{"conflict_searches_total"};
  const CounterIncrease watches_{"successor_watches_total"};
  const CounterIncrease successors_{"reported_successors_total"};
};

TEST_F(SilentHomeTest, UncontestedAttemptTakesTwoRoundTrips) {
  pause_home();
  const Answer answer = await_answer(send_request(4, kSpeculationDelay, set_columns({0, 1}, "late")));
  EXPECT_EQ(answer.outcome, Outcome::kSuccess);
  EXPECT_LE(answer.latency, add_jitter(2 * kFarRoundTrip));
  EXPECT_EQ(searches_.get_count() + watches_.get_count(), 0U);
}

// The successor's commit, the report to east, and the round trip of the publication.
TEST_F(SilentHomeTest, ConflictingAttemptEndsOneAndAHalfRoundTripsAfterItsSuccessorCommits) {
  pause_home();
  for (Duration delay = 0ms; delay <= 900ms; delay += 100ms) {
    const PendingAnswer attempt = send_conflicting_attempt();
    simulator_.run_for(delay);
    send_request(delay % 200ms == 0ms ? 2 : 3, 0ms, set_columns({0, 1}, "successor"));
    const Answer answer = await_answer(attempt);
    EXPECT_EQ(answer.outcome, Outcome::kSuccess);
    EXPECT_LE(answer.latency - delay, add_jitter(kRemoteRoundTrip + kFarRoundTrip * 3 / 2)) << delay / 1ms << " ms";
    EXPECT_EQ(read_value(4, "key", ReadLevel::kLocal).value, "successor");
    simulator_.run_for(1s);
  }
}

TEST_F(SilentHomeTest, DeleteOfThePartitionIsASuccessor) {
  pause_home();
  const PendingAnswer attempt = send_conflicting_attempt();
  send_request(3, 0ms, &MutationBuilder::delete_partition);
  EXPECT_EQ(await_answer(attempt).outcome, Outcome::kSuccess);
  EXPECT_EQ(successors_.get_count(), 1U);
}

// The attempt may be a new call of a client whose clock has stepped back, which must not lose silently (P6).
TEST_F(SilentHomeTest, OverwriteOfOneColumnIsNoSuccessor) {
  pause_home();
  const PendingAnswer attempt = send_conflicting_attempt();
  send_request(3, 0ms, set_columns({1, 2}, "partial"));
  EXPECT_EQ(await_answer(attempt).outcome, Outcome::kTimeout);
  EXPECT_EQ(watches_.get_count(), 1U);
}

TEST_F(SilentHomeTest, WriteThatPrecedesTheArrivalIsNoSuccessor) {
  pause_home();
  const PendingAnswer attempt = send_conflicting_attempt();
  // It is late too, so it commits after the watch has arrived.
  const PendingAnswer overwrite = send_request(4, attempt_age_ - 30ms, set_columns({0, 1}, "overwrite"));
  EXPECT_EQ(await_answer(overwrite).outcome, Outcome::kSuccess);
  EXPECT_EQ(await_answer(attempt).outcome, Outcome::kTimeout);
  EXPECT_EQ(watches_.get_count(), 1U);
}

TEST_F(SilentHomeTest, WriteOfAnotherGenerationIsNoSuccessor) {
  pause_home();
  const PendingAnswer attempt = send_conflicting_attempt();
  send_request(3, 0ms, set_columns({0, 1}, "other"), "key", {.table_id = kStore.table_id, .generation = 1});
  EXPECT_EQ(await_answer(attempt).outcome, Outcome::kTimeout);
}

// As K760 and K761. The home replica holds a lease and the concurrent write, and lacks the successor.
TEST_F(SilentHomeTest, AcknowledgementOutlastsTheLeaseOfTheHomeReplica) {
  // The lease has a different remaining duration in each round.
  for (int round = 0; round < 8; ++round) {
    read_value(1, "key", ReadLevel::kRegional);
    cut_link(4, 1);
    simulator_.run_for(3s + round * 70ms);
    ASSERT_EQ(write_value(4, "other", "value").outcome, Outcome::kSuccess);
    simulator_.run_for(2s);
    const PendingAnswer attempt = send_conflicting_attempt();
    ASSERT_EQ(read_value(1, "key", ReadLevel::kRegional).value, "concurrent");
    set_isolated(1, true);
    send_request(3, 0ms, set_columns({0, 1}, "successor"));
    ASSERT_EQ(await_answer(attempt).outcome, Outcome::kSuccess);
    EXPECT_NE(read_value(1, "key", ReadLevel::kRegional).value, "concurrent") << "round " << round;
    cluster_.network.unblock_all();
    simulator_.run_for(3s);
  }
  EXPECT_EQ(successors_.get_count(), 8U);
}

TEST_F(SilentHomeTest, ReadFloorCoversTheSuccessor) {
  pause_home();
  const PendingAnswer attempt = send_conflicting_attempt();
  // No search can raise the floor.
  cluster_.network.edit_message = [](const Route& route, std::string& message) {
    if (route.protocol == Protocol::kReplication &&
        static_cast<MessageType>(message.front()) == MessageType::kProbeReply)
      message.clear();
  };
  simulator_.run_for(200ms);
  set_isolated(1, true);
  send_request(3, 0ms, set_columns({0, 1}, "successor"));
  ASSERT_EQ(await_answer(attempt).outcome, Outcome::kSuccess);
  cluster_.network.edit_message = nullptr;
  set_isolated(4, true);
  get_node(1).set_paused(false);
  simulator_.run_for(300ms);
  const Answer read = read_value(4, "key", ReadLevel::kUnprobed);
  EXPECT_NE(read.outcome, Outcome::kSuccess) << read.value.value_or("no value");
}

TEST_F(SilentHomeTest, SearchServesTheAttemptsBeyondTheLimitOfWatches) {
  constexpr size_t kLimit = replication::SuccessorWatches::kMaxWatchCount;
  pause_home();
  std::vector<PendingAnswer> attempts{send_conflicting_attempt()};
  while (attempts.size() < kLimit + 10) attempts.push_back(send_request(4, attempt_age_, set_columns({0}, "late")));
  simulator_.run_for(100ms);
  send_request(3, 0ms, set_columns({0, 1}, "successor"));
  for (const PendingAnswer& attempt : attempts) EXPECT_EQ(await_answer(attempt).outcome, Outcome::kSuccess);
  EXPECT_EQ(successors_.get_count(), kLimit);
}

TEST_F(SilentHomeTest, AnsweringHomeReplicaNeedsNoWatch) {
  const PendingAnswer attempt = send_conflicting_attempt();
  send_request(3, 0ms, set_columns({0, 1}, "successor"));
  EXPECT_EQ(await_answer(attempt).outcome, Outcome::kSuccess);
  EXPECT_EQ(watches_.get_count(), 0U);
}

class UnfinalizedSilentHomeTest : public SilentHomeTest {
 protected:
  [[nodiscard]] format::FormatVersion get_format() const override { return format::kFormat5; }
};

TEST_F(UnfinalizedSilentHomeTest, SearchFindsTheSuccessorWithoutAWatch) {
  pause_home();
  const PendingAnswer attempt = send_conflicting_attempt();
  send_request(3, 0ms, set_columns({0, 1}, "successor"));
  EXPECT_EQ(await_answer(attempt).outcome, Outcome::kSuccess);
  EXPECT_EQ(watches_.get_count(), 0U);
}

}  // namespace
}  // namespace tidemark::simulation

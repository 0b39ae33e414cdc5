// Conditional writes beside a failed replica, in virtual time.
#include "serial/instance_rows.h"
#include "serial/serial.pb.h"
#include "serial/serial_client.h"
#include "serial/serial_service.h"
#include "simulation/serial_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;

class SerialFailoverTest : public SerialClusterInEachFormat {
 protected:
  bool write_conditionally(uint32_t node_id) {
    const auto is_applied = std::make_shared<bool>(false);
    start_conditional_write(node_id,
                            [is_applied](const serial::SerialResult& result) { *is_applied = result.is_applied; });
    simulator_.run_for(4s);
    return *is_applied;
  }

  void run_plain_writes(Duration duration) {
    for (; duration > 0s; duration -= 1s) {
      for (const uint32_t node_id : {5, 6}) start_write(node_id, "other", "value", [](const Answer&) {});
      simulator_.run_for(1s);
    }
  }

  // Node 1 returns with a decision that only it has accepted, and crashes again after the next vote of node 2.
  void restart_holder_of_old_decision(bool is_third_replica_paused) {
    const auto has_accepted = [this](uint32_t node_id) {
      bool is_accepted = false;
      bool is_read = false;
      get_node(node_id).get_boot()->store->read_rows(
          kShardId, serial::make_ballot_read(serial::make_instance_key(kStore, "key")),
          [&](const absl::StatusOr<std::string>& rows) {
            is_accepted = serial::decode_instance(rows).value().accepted_version != Version{};
            is_read = true;
          });
      do simulator_.run_for(1ms);
      while (!is_read);
      return is_accepted;
    };
    const auto wait_for_vote = [&](uint32_t node_id) {
      for (int poll_count = 0; poll_count < 30'000; ++poll_count) {
        if (has_accepted(node_id)) return true;
      }
      return false;
    };
    run_plain_writes(3s);
    // As a proposer that crashes just after its own vote.
    const Version ballot{.clock_micros = get_node(1).get_boot()->clock.read_clock().value_or(0), .writer_id = 1};
    serial::Request request;
    request.set_instance_key(serial::make_instance_key(kStore, "key"));
    request.mutable_accept()->set_ballot(serial::encode_version(ballot));
    request.mutable_accept()->set_decision(serial::make_decision(request.instance_key(), ballot, {}, {}));
    get_node(1).get_boot()->host->call_replica(kShardId,
                                               {0, replication::ServiceId::kSerial, request.SerializeAsString(), 1s},
                                               [](const absl::StatusOr<replication::CallReply>&) {});
    ASSERT_TRUE(wait_for_vote(1));
    get_node(1).crash_node(false);
    run_plain_writes(40s);
    ASSERT_FALSE(has_accepted(2));
    get_node(1).start_node();
    simulator_.run_until([&] { return cluster_.is_replica_active(kShardId, NodeId{1}); }, 30s);
    get_node(3).set_paused(is_third_replica_paused);
    start_conditional_write(2, [](const serial::SerialResult&) {});
    ASSERT_TRUE(wait_for_vote(2));
    get_node(1).crash_node(false);
    get_node(3).set_paused(false);
    run_plain_writes(10s);
  }
};

INSTANTIATE_TEST_SUITE_P(All, SerialFailoverTest, list_active_formats());

TEST_P(SerialFailoverTest, ContendedOverwritesSucceedWithoutTheFirstRegion) {
  get_node(1).crash_node(false);
  simulator_.run_for(5s);
  constexpr int kWarmUpCount = 60;
  constexpr int kWriteCount = 400;
  int applied_count = 0;
  for (int index = -kWarmUpCount; index < kWriteCount; ++index) {
    start_conditional_write(index % 2 == 0 ? 2 : 3, [&applied_count, index](const serial::SerialResult& result) {
      if (index >= 0 && result.is_applied) ++applied_count;
    });
    simulator_.run_for(47ms);
  }
  simulator_.run_for(5s);
  EXPECT_EQ(applied_count, kWriteCount);
}

struct StallCase {
  Duration jitter;
  std::vector<uint32_t> coordinator_ids;
  Duration stall;  // Of the first region's proposer.
};

class SerialStallTest : public SerialCluster,
                        public testing::WithParamInterface<std::tuple<format::FormatVersion, StallCase>> {
  [[nodiscard]] format::FormatVersion get_format() const override { return std::get<0>(GetParam()); }
};

TEST_P(SerialStallTest, ContendedOverwritesSucceedSoonAfterProposerStalls) {
  constexpr Duration kStallStart = 5s;
  constexpr Duration kRecoveryTime = 3s;
  const auto& [jitter, coordinator_ids, stall] = std::get<1>(GetParam());
  for (const uint32_t node_id : {1, 2, 3}) cluster_.network.set_jitter(NodeId{node_id}, jitter);
  int expected_count = 0;
  int applied_count = 0;
  for (size_t index = 0; index < 600; ++index) {
    const Duration time = index * 50ms;
    if (time == kStallStart || time == kStallStart + stall) get_node(1).set_paused(time == kStallStart);
    const bool must_succeed = time >= kStallStart + kRecoveryTime;
    expected_count += must_succeed;
    start_conditional_write(coordinator_ids[index % coordinator_ids.size()],
                            [&applied_count, must_succeed](const serial::SerialResult& result) {
                              applied_count += must_succeed && result.is_applied;
                            });
    simulator_.run_for(50ms);
  }
  simulator_.run_for(5s);
  EXPECT_EQ(applied_count, expected_count);
}

INSTANTIATE_TEST_SUITE_P(
    All, SerialStallTest,
    testing::Combine(list_active_formats(),
                     testing::Values(StallCase{0ms, {4}, 1500ms}, StallCase{0ms, {2, 3}, 60s},
                                     StallCase{20ms, {4}, 1500ms}, StallCase{20ms, {4}, 60s},
                                     StallCase{20ms, {4, 5, 6}, 1500ms}, StallCase{20ms, {4, 5, 6}, 60s},
                                     StallCase{20ms, {2, 3}, 1500ms}, StallCase{20ms, {2, 3}, 60s})));

TEST_P(SerialFailoverTest, WriteAtSilentProposerTimesOutOnceOvertaken) {
  get_node(1).set_paused(true);
  std::optional<replication::Outcome> outcome;
  start_conditional_write(
      4, [&outcome](const serial::SerialResult& result) { outcome = result.outcome; }, "earlier");
  simulator_.run_for(200ms);
  start_conditional_write(
      2, [](const serial::SerialResult& result) { EXPECT_TRUE(result.is_applied); }, "later");
  simulator_.run_for(4s);
  get_node(1).set_paused(false);
  simulator_.run_for(4s);
  EXPECT_EQ(outcome, replication::Outcome::kTimeout);
  EXPECT_EQ(read_value(2, "key", replication::ReadLevel::kStrong).value, "later");
}

TEST_P(SerialFailoverTest, OldDecisionDoesNotBlockThePartition) {
  restart_holder_of_old_decision(/*is_third_replica_paused=*/false);
  EXPECT_TRUE(write_conditionally(2));
}

TEST_P(SerialFailoverTest, OldDecisionDoesNotBlockThePartitionAfterTwoFailures) {
  restart_holder_of_old_decision(/*is_third_replica_paused=*/true);
  EXPECT_TRUE(write_conditionally(2));
  get_node(1).start_node();
  run_plain_writes(10s);
  EXPECT_TRUE(write_conditionally(2));
}

TEST_P(SerialFailoverTest, ProposerListsATableUntilItsWritesAreAnswered) {
  const auto service = std::static_pointer_cast<serial::SerialService>(get_node(1).get_boot()->attachments.back());
  int answer_count = 0;
  for (const uint32_t node_id : {1, 4}) {
    start_conditional_write(node_id, [&answer_count](const serial::SerialResult&) { ++answer_count; });
    simulator_.run_for(50ms);
  }
  for (const int expected_count : {1, 2}) {
    EXPECT_EQ(service->list_pending_tables(), std::vector{kStore.table_id});
    ASSERT_TRUE(simulator_.run_until([&] { return answer_count == expected_count; }, 2s));
  }
  EXPECT_TRUE(service->list_pending_tables().empty());
}

}  // namespace
}  // namespace tidemark::simulation

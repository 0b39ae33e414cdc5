// Writes whose coordinator holds the home replica, in virtual time.
#include "replication/messages.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::MessageType;
using replication::Outcome;
using replication::ReadLevel;

class LocalWriteTest : public ScriptedCluster {
 protected:
  void SetUp() override {
    ScriptedCluster::SetUp();
    ASSERT_EQ(write_value(1, "key", "old").outcome, Outcome::kSuccess);
    cluster_.network.edit_message = [this](const Route& route, std::string& message) {
      if (route.protocol != Protocol::kReplication) return;
      const auto type = static_cast<MessageType>(message.front());
      if (type == MessageType::kWriteRequest) ++request_count_;
      if (type == MessageType::kWriteReply) ++reply_count_;
      if (type == dropped_type_) message.clear();
    };
  }

  // Starts `write_count` writes of different keys through node 1, and collects their answers in answers_.
  void start_writes(int write_count) {
    for (int index = 0; index < write_count; ++index) {
      start_write(1, fmt::format("key{}", started_count_++), "new",
                  [this](const Answer& answer) { answers_.push_back(answer); });
    }
  }

  void expect_answers(Outcome outcome, Duration min_latency, Duration max_latency) {
    ASSERT_EQ(answers_.size(), started_count_);
    for (const Answer& answer : answers_) {
      EXPECT_EQ(answer.outcome, outcome);
      EXPECT_GE(answer.latency, min_latency);
      EXPECT_LE(answer.latency, max_latency);
    }
  }

  std::optional<MessageType> dropped_type_;
  size_t request_count_ = 0;
  size_t reply_count_ = 0;
  size_t started_count_ = 0;
  std::vector<Answer> answers_;
};

TEST_F(LocalWriteTest, NeedsNeitherRequestNorReplyMessage) {
  start_writes(100);
  simulator_.run_for(2s);
  expect_answers(Outcome::kSuccess, 60ms, 70ms);
  EXPECT_EQ(request_count_, 0);
  EXPECT_EQ(reply_count_, 0);
  EXPECT_EQ(read_value(1, "key99", ReadLevel::kLocal).value, "new");
}

TEST_F(LocalWriteTest, RefusedWritesGoToTheOtherReplicasAtOnce) {
  get_node(1).get_boot()->host->set_draining(true);
  start_writes(40);
  simulator_.run_for(2s);
  expect_answers(Outcome::kSuccess, 60ms, 70ms);
  EXPECT_EQ(request_count_, 2 * 40);
  EXPECT_EQ(read_value(1, "key39", ReadLevel::kLocal).value, "new");
}

// The commits arrive after kMinRetryDelay, and before the retry.
TEST_F(LocalWriteTest, SlowWritesSucceedWithTheirOnlyAttempt) {
  cluster_.network.set_round_trips({250ms, 300ms, 300ms});
  start_writes(40);
  simulator_.run_for(2s);
  expect_answers(Outcome::kSuccess, 250ms, 270ms);
  EXPECT_EQ(request_count_, 0);
}

TEST_F(LocalWriteTest, UncommittedWritesAreHedged) {
  cluster_.network.drops_appends_from = NodeId{1};
  for (int round = 0; round < 5; ++round) {
    start_writes(8);
    simulator_.run_for(30ms);
  }
  simulator_.run_for(2s);
  expect_answers(Outcome::kSuccess, 200ms, 1800ms);
  EXPECT_GE(request_count_, 2 * 40);
}

TEST_F(LocalWriteTest, TimeoutCountsFromTheStartOfEachWrite) {
  dropped_type_ = MessageType::kWriteRequest;
  cluster_.network.drops_appends_from = NodeId{1};
  for (int round = 0; round < 5; ++round) {
    start_writes(8);
    simulator_.run_for(70ms);
  }
  simulator_.run_for(2s);
  expect_answers(Outcome::kTimeout, 1795ms, 1805ms);
}

}  // namespace
}  // namespace tidemark::simulation

// K241. The window of the writes that recover batches, in virtual time.
#include <gtest/gtest.h>

#include "batch/paced_shard_client.h"
#include "simulation/simulator.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::WriteResult;

// Holds each write until the test answers it.
struct HeldShardClient final : replication::ShardClient {
  void write_mutation(ShardId /*shard_id*/, replication::WriteRequest /*request*/,
                      Callback<WriteResult> on_done) override {
    running_writes.push_back(std::move(on_done));
  }
  void read_rows(ShardId /*shard_id*/, replication::ReadLevel /*level*/, std::string /*request*/,
                 Callback<replication::ReadResult> /*on_done*/) override {}
  void call_replica(ShardId /*shard_id*/, replication::CallRequest /*request*/,
                    Callback<absl::StatusOr<replication::CallReply>> /*on_done*/) override {}

  std::vector<Callback<WriteResult>> running_writes;
};

class PacedRecoveryTest : public testing::Test {
 protected:
  // An empty mutation counts as 256 bytes, in a window of 8 KiB to 128 KiB.
  static constexpr size_t kInitialWriteCount = 32;
  static constexpr size_t kMaxWriteCount = 512;

  void queue_writes(bool is_batch_part) {
    for (ClockMicros version_micros = 1; version_micros <= 20'000; ++version_micros)
      paced_client_.write_mutation(ShardId{}, {"", version_micros, is_batch_part}, [](const WriteResult&) {});
  }

  // Answers the running writes after `latency`, and returns the number of writes that then run.
  size_t answer_writes(Duration latency, Outcome outcome = Outcome::kSuccess) {
    simulator_.run_for(latency);
    for (Callback<WriteResult>& on_done : std::exchange(client_.running_writes, {})) on_done({outcome});
    simulator_.run_for(10ms);
    return client_.running_writes.size();
  }

  void open_window() {
    queue_writes(/*is_batch_part=*/true);
    for (int round = 0; round < 20; ++round) answer_writes(80ms);
    ASSERT_EQ(client_.running_writes.size(), kMaxWriteCount);
  }

  Simulator simulator_{1};
  Process process_{simulator_};
  HeldShardClient client_;
  batch::PacedShardClient paced_client_{process_, client_};
};

TEST_F(PacedRecoveryTest, WindowCountsOverheadAndGrowsAdditively) {
  queue_writes(/*is_batch_part=*/true);
  EXPECT_EQ(client_.running_writes.size(), kInitialWriteCount);
  for (size_t round = 1; round <= 5; ++round) EXPECT_LE(answer_writes(80ms), (round + 1) * kInitialWriteCount);
}

TEST_F(PacedRecoveryTest, WindowIncludesRemovals) {
  queue_writes(/*is_batch_part=*/false);
  EXPECT_EQ(client_.running_writes.size(), kInitialWriteCount);
}

TEST_F(PacedRecoveryTest, QueueingHalvesWindow) {
  open_window();
  EXPECT_EQ(answer_writes(400ms), kMaxWriteCount / 2);
  EXPECT_EQ(answer_writes(400ms), kMaxWriteCount / 4);
}

TEST_F(PacedRecoveryTest, TimeoutAdmitsOneWrite) {
  open_window();
  EXPECT_EQ(answer_writes(2s, Outcome::kTimeout), 1);
  EXPECT_EQ(answer_writes(2s, Outcome::kTimeout), 1);
}

}  // namespace
}  // namespace tidemark::simulation

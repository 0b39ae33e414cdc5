// P10 and the visibility of future versions, in scripted scenarios.
#include "replication/lease/lease_timeouts.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;

class RegionalReadTest : public ScriptedCluster, public testing::WithParamInterface<format::FormatVersion> {
 protected:
  void SetUp() override {
    for (const auto& node : cluster_.nodes) node->format_gate.advance_format(GetParam());
    ScriptedCluster::SetUp();
    // The first regional read of a boot probes, and starts the renewals.
    for (const uint32_t node_id : {1, 2, 3, 4})
      ASSERT_EQ(read_value(node_id, "", ReadLevel::kRegional).outcome, Outcome::kSuccess);
  }

  // Returns the answer to a read that starts in the same instant as the write is acknowledged.
  Answer read_after_write(uint32_t writer_id, uint32_t reader_id, const std::string& value) {
    Answer read;
    start_write(writer_id, "key", value, [&](const Answer& write) {
      EXPECT_EQ(write.outcome, Outcome::kSuccess);
      start_read(reader_id, "key", ReadLevel::kRegional, [&read](const Answer& answer) { read = answer; });
    });
    simulator_.run_for(4s);
    return read;
  }
};

TEST_P(RegionalReadTest, SeesWriteOfNeighborWithoutLeavingRegion) {
  for (int index = 0; index < 20; ++index) {
    const Answer answer = read_after_write(4, 1, std::to_string(index));
    EXPECT_EQ(answer.value, std::to_string(index));
    EXPECT_LT(answer.latency, 1ms);
  }
}

TEST_P(RegionalReadTest, DoesNotWaitForUnacknowledgedWritesOfHotKey) {
  Duration worst_latency{};
  for (int index = 0; index < 1500; ++index) {
    start_write(1 + index % 6, "key", "value", [](const Answer&) {});
    start_read(1 + index % 4, "key", ReadLevel::kRegional, [&](const Answer& answer) {
      EXPECT_EQ(answer.outcome, Outcome::kSuccess);
      worst_latency = std::max(worst_latency, answer.latency);
    });
    simulator_.run_for(2ms);
  }
  simulator_.run_for(2s);
  EXPECT_LT(worst_latency, 4ms);  // The jitter of the clock's uncertainty.
}

TEST_P(RegionalReadTest, CutOffHomeReplicaRefusesBeforeBypassingWriteIsAcknowledged) {
  set_isolated(1, true);
  cut_link(1, 4);
  EXPECT_NE(read_after_write(4, 1, "new").outcome, Outcome::kSuccess);
  EXPECT_EQ(read_value(1, "key", ReadLevel::kLocal).outcome, Outcome::kSuccess);
}

TEST_P(RegionalReadTest, UnreachableHomeReplicaCannotKeepDelayingWrites) {
  cut_link(1, 4);
  std::vector<Duration> latencies;
  for (int index = 0; index < 400; ++index) {
    start_write(4, "key", "old", [&, index](const Answer& answer) {
      if (index * 10ms > replication::kMaxLeaseDuration) latencies.push_back(answer.latency);
    });
    simulator_.run_for(10ms);
  }
  EXPECT_EQ(read_after_write(4, 1, "new").value, "new");
  EXPECT_LT(std::ranges::max(latencies), 80ms * 1.1);
}

// K762. The home replica keeps its lease, and lacks a write that a neighbor has read elsewhere.
TEST_P(RegionalReadTest, SeesPublishedFloorOfNeighbor) {
  ASSERT_EQ(write_value(4, "key", "old").outcome, Outcome::kSuccess);
  ASSERT_EQ(read_value(1, "key", ReadLevel::kRegional).value, "old");
  cut_link(4, 1);
  simulator_.run_for(3s);
  set_isolated(1, true);
  ASSERT_EQ(write_value(5, "key", "new").outcome, Outcome::kSuccess);
  ASSERT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "new");
  ASSERT_EQ(read_value(1, "key", ReadLevel::kRegional).value, "old");
  ASSERT_EQ(read_value(4, "", ReadLevel::kPublishing).outcome, Outcome::kSuccess);
  EXPECT_NE(read_value(1, "key", ReadLevel::kRegional).value, "old");
}

TEST_P(RegionalReadTest, FloorIsPublishedInOneRoundTrip) {
  ASSERT_EQ(write_value(4, "key", "value").outcome, Outcome::kSuccess);
  EXPECT_LT(read_value(4, "", ReadLevel::kPublishing).latency, 66ms);
  get_node(1).crash_node(false);
  simulator_.run_for(3s);
  EXPECT_LT(read_value(4, "", ReadLevel::kPublishing).latency, 88ms);
}

INSTANTIATE_TEST_SUITE_P(Formats, RegionalReadTest,
                         testing::Values(format::kOldestActiveFormat, format::kNewestFormat));

}  // namespace
}  // namespace tidemark::simulation

// What clients see after faults of the time servers' clocks.
#include "simulation/cql/scripted_calls.h"
#include "support/open_bugs.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;

constexpr std::array<Duration, 3> kRoundTrips{60ms, 80ms, 140ms};

class ClockFaultTest : public ScriptedCalls {
 protected:
  ClockFaultTest() : ScriptedCalls(/*seed=*/1) {}

  const Call& run_call(int node_index, const std::string& text, Duration clock_error = {}) {
    const Call& call =
        start_call(node_index, {.statements = {{text}},
                                .consistency = Consistency::kQuorum,
                                .timestamp_micros = static_cast<int64_t>(simulator_.read_wall_clock(clock_error))});
    while (call.end_time == kNever) simulator_.run_for(100us);
    return call;
  }

  bool write_value(int node_index, int value, const std::string& using_clause = "", Duration clock_error = {}) {
    const std::string text =
        fmt::format("UPDATE {} {} SET a = {} WHERE k = {} AND c = 0", table_name_, using_clause, value, key_);
    return run_call(node_index, text, clock_error).get_outcome() == Outcome::kSuccess;
  }

  Value read_value() {
    const Call& call = run_call(0, fmt::format("SELECT a FROM {} WHERE k = {} AND c = 0", table_name_, key_));
    const Response* result = call.find_result();
    EXPECT_NE(result, nullptr) << call.describe_call();
    return result == nullptr || result->rows.empty() ? Value() : result->rows.front().at("a");
  }

  // All machines are without power for 10 s, and the first returns with `wall_clock_error`.
  bool does_ttl_end_after_outage(Duration wall_clock_error) {
    start_cluster(kRoundTrips);
    const Duration expiry_time = simulator_.get_time() + 30s;
    EXPECT_TRUE(write_value(0, 1, "USING TTL 30"));
    for (const auto& node : cluster_.nodes) node->crash_node(/*loses_power=*/true);
    cluster_.nodes.front()->wall_clock_error = wall_clock_error;
    simulator_.run_for(10s);
    cluster_.start_nodes();
    simulator_.run_for(expiry_time - 1s - simulator_.get_time());
    EXPECT_EQ(read_value(), Value{1});
    simulator_.run_for(2s);
    return read_value().empty();
  }

  // The second node's machine is suspended while the first acknowledges a write. Returns false if it then acknowledges
  // a write of a client whose clock is behind, and that write loses.
  bool is_later_write_kept(Duration stop_duration) {
    Node& node = *cluster_.nodes.at(1);
    simulator_.schedule_event(40ms, [&node] { node.set_paused(true); });
    simulator_.schedule_event(40ms + stop_duration, [&node, stop_duration] {
      node.get_boot()->stopped_duration += stop_duration;
      node.set_paused(false);
    });
    EXPECT_TRUE(write_value(0, 1));
    return !write_value(1, 2, "", /*clock_error=*/-700ms) || read_value() == Value{2};
  }
};

TEST_F(ClockFaultTest, TtlCountsOutage) { EXPECT_TRUE(does_ttl_end_after_outage(0s)); }

TEST_F(ClockFaultTest, TtlCountsOutageBesideWallClockThatIsMinutesBehind) {
  EXPECT_TRUE(does_ttl_end_after_outage(-5min));
}

TEST_F(ClockFaultTest, TtlCountsOutageBesideWallClockThatIsSecondsBehind) {
  test::expect_open_bug("K1782", does_ttl_end_after_outage(-28s));
}

TEST_F(ClockFaultTest, WriteOfLaggingClientWinsOrIsRefused) {
  start_cluster(kRoundTrips, /*startup_time=*/3s);
  EXPECT_TRUE(is_later_write_kept(/*stop_duration=*/0ms));
}

// A new cluster has a version lead of 100 ms, and a node ignores a shorter stop.
TEST_F(ClockFaultTest, WriteOfLaggingClientWinsAfterShortClockStop) {
  start_cluster(kRoundTrips, /*startup_time=*/3s);
  test::expect_open_bug("K1700", is_later_write_kept(/*stop_duration=*/90ms));
}

}  // namespace
}  // namespace tidemark::simulation::application

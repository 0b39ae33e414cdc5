// Scripted calls that show open bugs of the order of writes.
#include "simulation/cql/scripted_calls.h"
#include "support/open_bugs.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;

constexpr int kEast = 0;
constexpr int kWest = 1;
constexpr int kEurope = 2;

class OpenOrderBugTest : public ScriptedCalls {
 protected:
  OpenOrderBugTest() : ScriptedCalls(/*seed=*/1) {}

  void SetUp() override { start_cluster({60ms, 80ms, 140ms}); }

  // The request is stamped now.
  Request make_request(std::string text) {
    return {.statements = {{std::move(text)}},
            .consistency = Consistency::kQuorum,
            .timestamp_micros = static_cast<int64_t>(simulator_.read_wall_clock({}))};
  }

  std::string make_row_clause() const { return fmt::format("WHERE k = {} AND c = 0", key_); }

  Request make_update(int value) {
    return make_request(fmt::format("UPDATE {} SET a = {} {}", table_name_, value, make_row_clause()));
  }

  const Call& run_call(int node_index, const Request& request) {
    const Call& call = start_call(node_index, request,
                                  request.timestamp_micros ? Call::Stamping::kIncreasing : Call::Stamping::kOmitted);
    EXPECT_TRUE(simulator_.run_until([&call] { return call.end_time != kNever; }, 15s));
    return call;
  }

  bool try_request(int node_index, const Request& request) {
    return run_call(node_index, request).get_outcome() == Outcome::kSuccess;
  }

  Value read_value() {
    const Call& call =
        run_call(kEast, make_request(fmt::format("SELECT a FROM {} {}", table_name_, make_row_clause())));
    const Response* result = call.find_result();
    EXPECT_NE(result, nullptr) << call.describe_call();
    return result == nullptr || result->rows.empty() ? Value() : result->rows.front().at("a");
  }

  // Sends a further attempt of an update after a later one. `edit_attempt` does what the driver does to its timestamp.
  Value read_after_retry(const std::function<void(Request&)>& edit_attempt) {
    Request attempt = make_update(1);
    EXPECT_TRUE(try_request(kEast, attempt));
    simulator_.run_for(1s);
    EXPECT_TRUE(try_request(kWest, make_update(2)));
    edit_attempt(attempt);
    run_call(kEurope, attempt);
    return read_value();
  }

  // Reads the value of an acknowledged write that started `delay` after a TRUNCATE.
  Value read_after_truncation(Duration delay) {
    const Call& truncation = start_call(kEurope, make_request("TRUNCATE " + table_name_));
    simulator_.run_for(delay);
    EXPECT_TRUE(try_request(kEast, make_update(1)));
    wait_for_calls();
    EXPECT_EQ(truncation.get_outcome(), Outcome::kSuccess) << truncation.describe_call();
    return read_value();
  }
};

TEST_F(OpenOrderBugTest, RetryWithoutItsTimestampDoesNotUndoLaterWrite) {
  ASSERT_EQ(read_after_retry([](Request& /*attempt*/) {}), Value{2});
  test::expect_open_bug("K63",
                        read_after_retry([](Request& attempt) { attempt.timestamp_micros.reset(); }) == Value{2});
  test::expect_open_bug("K63", read_after_retry([this](Request& attempt) { attempt = make_update(1); }) == Value{2});
}

TEST_F(OpenOrderBugTest, TruncationKeepsWriteThatStartsAfterIt) {
  ASSERT_EQ(read_after_truncation(/*delay=*/2s), Value{1});
  simulator_.run_for(2s);
  test::expect_open_bug("K660", read_after_truncation(/*delay=*/50ms) == Value{1});
}

// The client's clock has stepped back, so the third call has the bytes of the first.
TEST_F(OpenOrderBugTest, CallThatRepeatsEarlierTimestampBeatsAcknowledgedWrite) {
  const Request update = make_update(1);
  ASSERT_TRUE(try_request(kEast, update));
  cluster_.network.set_blocked(NodeId{kWest + 1}, NodeId{kEast + 1}, true);
  ASSERT_TRUE(try_request(kWest, make_update(2)));
  const bool is_acknowledged = try_request(kEast, update);
  cluster_.network.unblock_all();
  test::expect_open_bug("K1781", !is_acknowledged || read_value() == Value{1});
}

}  // namespace
}  // namespace tidemark::simulation::application

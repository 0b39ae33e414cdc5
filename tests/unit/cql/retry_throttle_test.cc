#include "cql/scheduling/retry_throttle.h"

#include <gtest/gtest.h>

#include "session_harness.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

constexpr Duration kTick = 10ms;
constexpr size_t kRetriesPerTick = RetryThrottle::kSamplePeriod;

class RetryThrottleTest : public testing::Test, public SessionHarness {
 protected:
  explicit RetryThrottleTest(SessionOptions options = {}) : SessionHarness(std::move(options)) {
    database.has_clock_bounds = true;
    database.advance_time(1s);
    for (const char* keyspace : {"heavy", "light"}) {
      send_statement(format_insert(keyspace), /*is_retry=*/false);
      EXPECT_EQ(await_frames(*session_).at(0).opcode, Opcode::kResult);
    }
  }

  static std::string format_insert(const char* keyspace) {
    return fmt::format("INSERT INTO {}.items (id) VALUES (1)", keyspace);
  }

  void send_statement(const std::string& text, bool is_retry) {
    database.is_request_late = database.is_request_retry = is_retry;
    std::string parameters(1, 0x20);  // The flag of a timestamp.
    append_big_endian(parameters, static_cast<int64_t>(database.read_clock().value()) - (is_retry ? 900'000 : 0));
    session_->receive_bytes(encode_request(++next_stream_id_, Opcode::kQuery, encode_query_body(text, parameters)));
  }

  void run_tick() {
    if (is_node_busy_) node_load.blocked_time += kTick;
    cluster.run_for(kTick);
    database.advance_time(kTick);
  }

  // Returns how many of the retries of the last tick reached the database. `get_outcome` receives a write's index.
  size_t run_retries(int tick_count, const std::function<Outcome(size_t)>& get_outcome) {
    size_t write_count = 0;
    for (int tick = 0; tick < tick_count; ++tick) {
      database.holds_writes = true;
      for (size_t index = 0; index < kRetriesPerTick; ++index) send_statement(format_insert("heavy"), true);
      run_tick();
      database.holds_writes = false;
      write_count = 0;
      for (auto& on_done : std::exchange(database.held_writes, {})) on_done({get_outcome(write_count++)});
    }
    return write_count;
  }

  size_t run_refused_retries(int tick_count) {
    return run_retries(tick_count, [](size_t) { return Outcome::kOverloaded; });
  }

  bool is_executed(const std::string& text, bool is_retry) {
    take_frames(*session_);
    send_statement(text, is_retry);
    run_tick();
    return std::ranges::any_of(take_frames(*session_), [this](const TestFrame& frame) {
      return frame.stream_id == next_stream_id_ && frame.opcode == Opcode::kResult;
    });
  }

  const std::unique_ptr<Session> session_ = open_session();
  StreamId next_stream_id_ = 0;
  bool is_node_busy_ = true;
};

// K1452.
TEST_F(RetryThrottleTest, OnlyASampleOfRefusedRetriesReachesTheDatabase) {
  EXPECT_EQ(run_refused_retries(30), 1);
  // The refusals are delayed, so that the first attempts answer before them.
  EXPECT_TRUE(take_frames(*session_).empty());
  const std::vector<TestFrame> frames = await_frames(*session_);
  EXPECT_EQ(frames.size(), 30 * kRetriesPerTick);
  for (const TestFrame& frame : frames) ASSERT_EQ(frame.get_error_code(), ErrorCode::kOverloaded);
}

TEST_F(RetryThrottleTest, FirstAttemptsReadsAndOtherTenantsPass) {
  ASSERT_EQ(run_refused_retries(30), 1);
  EXPECT_TRUE(is_executed(format_insert("heavy"), /*is_retry=*/false));
  EXPECT_TRUE(is_executed("SELECT * FROM heavy.items WHERE id = 1", /*is_retry=*/true));
  EXPECT_TRUE(is_executed(format_insert("light"), /*is_retry=*/true));
  EXPECT_FALSE(is_executed(format_insert("heavy"), /*is_retry=*/true));
}

TEST_F(RetryThrottleTest, RetriesThatMostlySucceedAreNotThrottled) {
  const auto get_outcome = [](size_t index) { return index % 3 == 0 ? Outcome::kOverloaded : Outcome::kSuccess; };
  for (int tick = 0; tick < 50; ++tick) ASSERT_EQ(run_retries(1, get_outcome), kRetriesPerTick);
}

// K1540: a silent node's writes need one retry each, and an overloaded replica refuses two for each of its writes.
TEST_F(RetryThrottleTest, RetriesBesideASilentNodePassAlthoughMoreAreRefused) {
  const auto get_outcome = [](size_t index) { return index % 3 == 0 ? Outcome::kSuccess : Outcome::kOverloaded; };
  for (int tick = 0; tick < 50; ++tick) ASSERT_EQ(run_retries(1, get_outcome), kRetriesPerTick);
}

TEST_F(RetryThrottleTest, NodeWithSpareCpuTimeThrottlesNothing) {
  is_node_busy_ = false;
  for (int tick = 0; tick < 50; ++tick) ASSERT_EQ(run_refused_retries(1), kRetriesPerTick);
}

TEST_F(RetryThrottleTest, ThrottlingEndsSoonAfterTheLastRefusal) {
  ASSERT_EQ(run_refused_retries(30), 1);
  const int tick_count = RetryThrottle::kBackoffDuration / kTick + 1;
  EXPECT_EQ(run_retries(tick_count, [](size_t) { return Outcome::kSuccess; }), kRetriesPerTick);
}

// A rate quota stands for the capacity of the node.
class RetriesAfterOverloadTest : public RetryThrottleTest {
 protected:
  RetriesAfterOverloadTest() : RetryThrottleTest({.tenant_quotas = {.max_requests_per_second = 1000}}) {}

  // Returns the number of refused first attempts.
  size_t run_load(Duration duration, int first_attempts_per_tick, int retries_per_tick) {
    size_t refusal_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += kTick) {
      const StreamId first_id = next_stream_id_ + 1;
      for (int index = 0; index < first_attempts_per_tick; ++index) send_statement(format_insert("heavy"), false);
      refusal_count += std::ranges::count_if(take_frames(*session_), [first_id](const TestFrame& frame) {
        return frame.stream_id >= first_id && frame.opcode == Opcode::kError;
      });
      for (int index = 0; index < retries_per_tick; ++index) send_statement(format_insert("heavy"), true);
      run_tick();
    }
    return refusal_count;
  }
};

// K1451.
TEST_F(RetriesAfterOverloadTest, RefusedRetriesDoNotProlongTheShedding) {
  ASSERT_GT(run_load(4s, 30, 0), 0);
  run_load(2s, 5, 10);
  EXPECT_EQ(run_load(kTick, 1000, 0), 0);
}

}  // namespace
}  // namespace tidemark::cql

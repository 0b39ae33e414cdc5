#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "catalog/timeouts.h"
#include "session_harness.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLargeBytes = size_t{256} << 10;
constexpr AdmissionLimits kLimits{
    .max_request_bytes = 4 * kLargeBytes, .max_running_bytes = 16 * kLargeBytes, .max_input_bytes = 64 * kLargeBytes};

std::string encode_inserts(const char* keyspace, size_t count, size_t value_bytes) {
  const std::string body = encode_query_body(
      fmt::format("INSERT INTO {}.items (id, name) VALUES (1, '{}')", keyspace, std::string(value_bytes, 'v')));
  std::string frames;
  for (size_t index = 0; index < count; ++index)
    frames += encode_request(static_cast<StreamId>(index), Opcode::kQuery, body);
  return frames;
}

size_t count_results(const std::vector<TestFrame>& frames) {
  return std::count_if(frames.begin(), frames.end(),
                       [](const TestFrame& frame) { return frame.opcode == Opcode::kResult; });
}

class AdmissionControlTest : public testing::Test, public SessionHarness {
 protected:
  // A superuser's incomplete frames are charged to the keyspace of the connection's previous statement.
  AdmissionControlTest() : SessionHarness({.admission = kLimits}) {
    heavy_->receive_bytes(encode_inserts("heavy", 1, 1));
    light_->receive_bytes(encode_inserts("light", 1, 1));
    await_frames(*heavy_);
    await_frames(*light_);
  }

  // Sends `count` large writes that do not finish, and returns how many start.
  size_t start_large_writes(size_t count) {
    database.holds_writes = true;
    heavy_->receive_bytes(encode_inserts("heavy", count, kLargeBytes));
    cluster.run_for(100ms);
    return database.held_writes.size();
  }

  void finish_writes(replication::Outcome outcome) {
    database.holds_writes = false;
    for (auto& on_done : std::exchange(database.held_writes, {})) on_done({outcome});
  }

  std::unique_ptr<Session> heavy_ = open_session();
  std::unique_ptr<Session> light_ = open_session();
};

TEST_F(AdmissionControlTest, RequestsBeyondTheRunningLimitWaitButSmallOnesOfAnotherTenantStart) {
  EXPECT_EQ(start_large_writes(56), 16);
  EXPECT_FALSE(heavy_->is_accepting_input());
  light_->receive_bytes(encode_inserts("light", 3, 10));
  EXPECT_EQ(database.held_writes.size(), 19);
  finish_writes(replication::Outcome::kSuccess);
  EXPECT_EQ(count_results(await_frames(*heavy_)), 56);
  EXPECT_TRUE(heavy_->is_accepting_input());
}

class AmplifiedWriteTest : public AdmissionControlTest {
 protected:
  static constexpr size_t kRequestCount = 300;

  void run_statement(std::string_view text) {
    ASSERT_EQ(run_request(*heavy_, Opcode::kQuery, encode_query_body(text)).opcode, Opcode::kResult) << text;
  }

  // Returns how many mutations a burst of `text` has in progress at once. All its requests must succeed afterwards.
  size_t count_started_mutations(const std::string& text) {
    run_statement(text);
    database.holds_writes = true;
    for (size_t index = 0; index < kRequestCount; ++index)
      heavy_->receive_bytes(encode_request(static_cast<StreamId>(index), Opcode::kQuery, encode_query_body(text)));
    cluster.run_for(2s);
    const size_t mutation_count = database.held_writes.size();
    light_->receive_bytes(encode_inserts("light", 1, 10));
    EXPECT_EQ(database.held_writes.size(), mutation_count + 1);
    finish_writes(replication::Outcome::kSuccess);
    EXPECT_EQ(count_results(await_frames(*heavy_)), kRequestCount);
    return mutation_count;
  }

  static std::string format_numbers(int count) {
    std::string text = "0";
    for (int number = 1; number < count; ++number) text += fmt::format(",{}", number);
    return text;
  }
};

// F60
TEST_F(AmplifiedWriteTest, EachPartitionOfAWriteCounts) {
  const std::string text = fmt::format("UPDATE heavy.items SET name = 'n' WHERE id IN ({})", format_numbers(100));
  EXPECT_LE(count_started_mutations(text), kLimits.max_running_bytes / 512);
}

TEST_F(AmplifiedWriteTest, SmallWritesAfterALargeOneCountLittle) {
  run_statement(fmt::format("UPDATE heavy.items SET name = 'n' WHERE id IN ({})", format_numbers(1000)));
  database.holds_writes = true;
  heavy_->receive_bytes(encode_inserts("heavy", 100, 1));
  cluster.run_for(100ms);
  EXPECT_EQ(database.held_writes.size(), 100);
  finish_writes(replication::Outcome::kSuccess);
}

// F53
TEST_F(AmplifiedWriteTest, EachIndexEntryOfAWriteCounts) {
  constexpr size_t kKeyBytes = 400;
  run_statement("CREATE TABLE heavy.tags (id text PRIMARY KEY, tags set<int>)");
  const std::string text = fmt::format("UPDATE heavy.tags SET tags = tags + {{{}}} WHERE id = '{}'",
                                       format_numbers(100), std::string(kKeyBytes, 'k'));
  EXPECT_EQ(count_started_mutations(text), kRequestCount);
  run_statement("CREATE INDEX ON heavy.tags (tags)");
  EXPECT_LE(count_started_mutations(text), kLimits.max_running_bytes / (100 * kKeyBytes));
}

// K1549
TEST_F(AmplifiedWriteTest, PartitionKeyCountsForEachRow) {
  constexpr size_t kKeyBytes = 5000;
  run_statement("CREATE TABLE heavy.lines (id text, line int, v int, PRIMARY KEY (id, line))");
  const std::string text = fmt::format("UPDATE heavy.lines SET v = 1 WHERE id = '{}' AND line IN ({})",
                                       std::string(kKeyBytes, 'k'), format_numbers(50));
  EXPECT_LE(count_started_mutations(text), 1 + kLimits.max_running_bytes / (50 * kKeyBytes));
}

// K1545
TEST_F(AmplifiedWriteTest, EachIncrementOfAWriteCounts) {
  constexpr int kCounterCount = 150;
  std::string columns;
  std::string increments;
  for (int index = 0; index < kCounterCount; ++index) {
    columns += fmt::format(", c{} counter", index);
    increments += fmt::format("{0}c{1} = c{1} + 1", index == 0 ? "" : ",", index);
  }
  run_statement(fmt::format("CREATE TABLE heavy.counts (id int PRIMARY KEY{})", columns));
  EXPECT_LE(count_started_mutations(fmt::format("UPDATE heavy.counts SET {} WHERE id = 1", increments)),
            kLimits.max_running_bytes / (160 * kCounterCount));
}

// K1547
TEST_F(AdmissionControlTest, ResultsOfUnpreparedQueriesAreNotPacedAsWrites) {
  light_->receive_bytes(encode_inserts("light", 1, kLargeBytes));
  await_frames(*light_);
  const std::string query = encode_query_body("SELECT name FROM light.items WHERE id = 1");
  ASSERT_GT(run_request(*light_, Opcode::kQuery, query).body.size(), kLargeBytes);
  write_pressure = 1;
  cluster.run_for(1ms);
  for (StreamId id = 0; id < 4; ++id) light_->receive_bytes(encode_request(id, Opcode::kQuery, query));
  cluster.run_for(10ms);
  EXPECT_EQ(count_results(take_frames(*light_)), 4);
  light_->receive_bytes(encode_inserts("light", 10, 100));
  cluster.run_for(10ms);
  EXPECT_EQ(count_results(take_frames(*light_)), 10);
}

// K1542
TEST_F(AdmissionControlTest, EachParallelReadOfAQueryCounts) {
  constexpr size_t kQueryCount = 300;
  std::string body = encode_query_body("SELECT count(*) FROM heavy.items");
  body[body.size() - 2] = static_cast<char>(Consistency::kQuorum);
  database.read_delay = 100ms;
  size_t answered_read_count = database.read_count;
  for (size_t index = 0; index < kQueryCount; ++index)
    heavy_->receive_bytes(encode_request(static_cast<StreamId>(index), Opcode::kQuery, body));
  size_t result_count = 0;
  for (int round = 0; round < 200 && result_count < kQueryCount; ++round) {
    cluster.run_for(100ms);
    const size_t read_count = database.read_count - std::exchange(answered_read_count, database.read_count);
    // The running requests, the budget for their state, and its fallback.
    ASSERT_LE(read_count, 3 * kLimits.max_running_bytes / 1024 + 8 * kQueryCount);
    for (size_t index = 0; index < read_count; ++index) database.run_task();
    for (const TestFrame& frame : take_frames(*heavy_)) {
      ASSERT_EQ(frame.opcode, Opcode::kResult) << frame.body;
      ++result_count;
    }
  }
  EXPECT_EQ(result_count, kQueryCount);
}

TEST_F(AdmissionControlTest, TimeoutsShrinkTheWriteWindowAndFastWritesRestoreIt) {
  start_large_writes(16);
  cluster.run_for(2s);
  finish_writes(replication::Outcome::kTimeout);
  take_frames(*heavy_);
  EXPECT_EQ(start_large_writes(48), 3);
  for (const size_t min_count : {6, 12, 16}) {
    finish_writes(replication::Outcome::kSuccess);
    EXPECT_GE(start_large_writes(0), min_count);
  }
  finish_writes(replication::Outcome::kSuccess);
}

TEST_F(AdmissionControlTest, SmallWritesQueueBehindTheNodeForLittleMoreThanTheirIdleLatency) {
  Duration idle_latency = 100ms;
  constexpr int kCompletionsPerTick = 5;
  database.holds_writes = true;
  std::deque<MonotonicTime> start_times;
  size_t completion_count = 0;
  Duration max_latency{};
  // A closed loop, whose writes pass a bottleneck of 5,000 per second.
  const auto run_writes = [&](Duration duration, size_t concurrency) {
    completion_count = 0;
    max_latency = {};
    heavy_->receive_bytes(encode_inserts("heavy", concurrency, 1));
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      cluster.run_for(1ms);
      start_times.resize(database.held_writes.size(), cluster.get_time());
      for (int index = 0; index < kCompletionsPerTick && !start_times.empty(); ++index) {
        const Duration latency = cluster.get_time() - start_times.front();
        if (latency < idle_latency) break;
        max_latency = std::max(max_latency, latency);
        start_times.pop_front();
        auto on_done = std::move(database.held_writes.front());
        database.held_writes.erase(database.held_writes.begin());
        on_done({replication::Outcome::kSuccess});
      }
      const size_t result_count = count_results(take_frames(*heavy_));
      completion_count += result_count;
      heavy_->receive_bytes(encode_inserts("heavy", result_count, 1));
    }
  };
  run_writes(1s, 20);
  run_writes(3s, 4000);
  run_writes(1s, 0);
  EXPECT_LT(max_latency, idle_latency * 16 / 10);
  EXPECT_GE(completion_count, 4900);

  // A slower link is no queue.
  idle_latency = 300ms;
  run_writes(8s, 0);
  run_writes(2s, 0);
  EXPECT_GE(completion_count, 2 * 4500);
  finish_writes(replication::Outcome::kSuccess);
  await_frames(*heavy_);
}

// The loop itself is idle, as when a driver without token-aware routing writes to a hot shard.
TEST_F(AdmissionControlTest, TenantThatSaturatesARemoteReplicaIsPacedWhileAnotherWrites) {
  constexpr Duration kIdleLatency = 60ms;
  constexpr Duration kServiceTime = 50us;
  struct Write {
    MonotonicTime end_time;
    Callback<replication::WriteResult> on_done;
  };
  std::deque<Write> heavy_writes;
  std::deque<Write> light_writes;
  MonotonicTime replica_idle_time;
  std::vector<Duration> queue_delays;  // Of the replica, in each millisecond.
  size_t completion_count = 0;
  const auto run_writes = [&](Duration duration, bool has_light_tenant) {
    queue_delays.clear();
    completion_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      cluster.run_for(1ms);
      const MonotonicTime now = cluster.get_time();
      queue_delays.push_back(std::max(replica_idle_time, now) - now);
      for (auto& on_done : std::exchange(database.held_writes, {})) {
        replica_idle_time = std::max(replica_idle_time, now) + kServiceTime;
        heavy_writes.push_back({replica_idle_time + kIdleLatency, std::move(on_done)});
      }
      if (has_light_tenant && elapsed % 10ms == 0ms) light_->receive_bytes(encode_inserts("light", 1, 1));
      for (auto& on_done : std::exchange(database.held_writes, {}))
        light_writes.push_back({now + kIdleLatency, std::move(on_done)});
      for (std::deque<Write>* writes : {&heavy_writes, &light_writes}) {
        for (; !writes->empty() && writes->front().end_time <= now; writes->pop_front())
          writes->front().on_done({replication::Outcome::kSuccess});
      }
      take_frames(*light_);
      const size_t result_count = count_results(take_frames(*heavy_));
      completion_count += result_count;
      heavy_->receive_bytes(encode_inserts("heavy", result_count, 1));
    }
    std::ranges::sort(queue_delays);
  };
  database.holds_writes = true;
  heavy_->receive_bytes(encode_inserts("heavy", 5000, 1));
  run_writes(3s, /*has_light_tenant=*/true);
  run_writes(5s, /*has_light_tenant=*/true);
  EXPECT_LE(queue_delays[queue_delays.size() * 99 / 100], kIdleLatency / 10);
  EXPECT_GE(completion_count, 5s / kServiceTime * 7 / 10);

  run_writes(3s, /*has_light_tenant=*/false);
  run_writes(1s, /*has_light_tenant=*/false);
  EXPECT_GE(completion_count, 1s / kServiceTime * 99 / 100);
}

TEST_F(AdmissionControlTest, SlowLateWritesAreLimitedAndDelayNoTimelyWrite) {
  database.holds_writes = database.is_request_late = true;
  database.advance_time(1s);
  heavy_->receive_bytes(encode_inserts("heavy", 2000, 1), Admission::kAccept, cluster.get_time() - 100ms);
  database.is_request_late = false;
  heavy_->receive_bytes(encode_inserts("heavy", 10, 1));
  cluster.run_for(300ms);
  EXPECT_EQ(database.held_writes.size(), 128 + 10);

  const auto count_next_writes = [&](Duration latency) {
    finish_writes(replication::Outcome::kSuccess);
    database.holds_writes = true;
    cluster.run_for(latency);
    return database.held_writes.size();
  };
  EXPECT_EQ(count_next_writes(100ms), 128);
  // The limit grows while they are fast.
  EXPECT_GT(count_next_writes(100ms), 128);
  finish_writes(replication::Outcome::kSuccess);
  EXPECT_EQ(count_results(await_frames(*heavy_)), 2010);
}

class LateWriteLimitTest : public AdmissionControlTest {
 protected:
  // Returns how many late writes run after `duration` on a node with spare CPU time.
  size_t count_writes_on_idle_node(Duration duration, Duration arrival_uncertainty) {
    database.holds_writes = database.is_request_late = true;
    database.advance_time(1s);
    const MonotonicTime receive_time = cluster.get_time() - 100ms;
    heavy_->receive_bytes(encode_inserts("heavy", 3000, 1), Admission::kAccept, receive_time,
                          receive_time - arrival_uncertainty);
    cluster.run_for(duration);
    const size_t started_count = database.held_writes.size();
    finish_writes(replication::Outcome::kSuccess);
    EXPECT_EQ(count_results(await_frames(*heavy_)), 3000);
    return started_count;
  }

  void run_busy_node(Duration duration) {
    for (; duration > Duration::zero(); duration -= 10ms) {
      node_load.blocked_time += 10ms;
      cluster.run_for(10ms);
    }
  }

  // Returns how many late writes start after the first 128 have finished with `latency`.
  size_t count_writes_after_latency(Duration latency, Duration arrival_uncertainty, bool is_node_busy = true) {
    constexpr size_t kWriteCount = 1000;
    const auto run_node = [&](Duration duration) {
      if (is_node_busy) return run_busy_node(duration);
      cluster.run_for(duration);
    };
    database.holds_writes = database.is_request_late = true;
    database.advance_time(1s);
    if (is_node_busy) node_load.blocked_time = cluster.get_time().time_since_epoch();
    const MonotonicTime receive_time = cluster.get_time() - 100ms;
    heavy_->receive_bytes(encode_inserts("heavy", kWriteCount, 1), Admission::kAccept, receive_time,
                          receive_time - arrival_uncertainty);
    run_node(latency);
    EXPECT_EQ(database.held_writes.size(), 128);
    finish_writes(replication::Outcome::kSuccess);
    database.holds_writes = true;
    run_node(100ms);
    const size_t started_count = database.held_writes.size();
    finish_writes(replication::Outcome::kSuccess);
    EXPECT_EQ(count_results(await_frames(*heavy_)), kWriteCount);
    return started_count;
  }
};

// K1670
TEST_F(LateWriteLimitTest, GrowsAtTheWanLatencyOfClaimedWrites) {
  EXPECT_EQ(count_writes_after_latency(400ms, /*arrival_uncertainty=*/150ms), 256);
}

TEST_F(LateWriteLimitTest, DoesNotGrowWhileClaimedWritesAreSlow) {
  EXPECT_EQ(count_writes_after_latency(600ms, /*arrival_uncertainty=*/150ms), 128);
}

TEST_F(LateWriteLimitTest, WritesWithoutAClaimHaveALowerTargetLatency) {
  EXPECT_EQ(count_writes_after_latency(400ms, /*arrival_uncertainty=*/0ms), 128);
}

TEST_F(LateWriteLimitTest, WritesWithoutAClaimHaveALowerTargetLatencyOnAnIdleNode) {
  EXPECT_EQ(count_writes_after_latency(400ms, /*arrival_uncertainty=*/0ms, /*is_node_busy=*/false), 128);
}

// K1671
TEST_F(LateWriteLimitTest, SlowClaimsReachTheMaximumOnAnIdleNode) {
  EXPECT_EQ(count_writes_on_idle_node(600ms, /*arrival_uncertainty=*/150ms), 2176);
}

TEST_F(LateWriteLimitTest, SlowWritesWithoutAClaimKeepTheMinimumOnAnIdleNode) {
  EXPECT_EQ(count_writes_on_idle_node(600ms, /*arrival_uncertainty=*/0ms), 128);
}

TEST_F(AdmissionControlTest, RetriesWaitInTheQueueForOneSecond) {
  database.holds_writes = database.is_request_late = database.is_request_retry = true;
  database.advance_time(1s);
  heavy_->receive_bytes(encode_inserts("heavy", 200, 1), Admission::kAccept, cluster.get_time() - 100ms);
  cluster.run_for(900ms);
  EXPECT_EQ(take_frames(*heavy_).size(), 0);
  cluster.run_for(200ms);
  EXPECT_EQ(take_frames(*heavy_).size(), 200 - database.held_writes.size());
  finish_writes(replication::Outcome::kSuccess);
  EXPECT_EQ(count_results(await_frames(*heavy_)), 128);
}

// A driver without a further host would fail the call, whose first attempt is about to succeed.
TEST_F(AdmissionControlTest, RetryThatItsReplicaRefusesIsAnsweredAfterADelay) {
  database.holds_writes = database.is_request_late = database.is_request_retry = true;
  database.advance_time(1s);
  heavy_->receive_bytes(encode_inserts("heavy", 1, 1), Admission::kAccept, cluster.get_time() - 100ms);
  cluster.run_for(10ms);
  finish_writes(replication::Outcome::kOverloaded);
  cluster.run_for(500ms);
  EXPECT_EQ(take_frames(*heavy_).size(), 0);
  EXPECT_EQ(await_frames(*heavy_).at(0).get_error_code(), ErrorCode::kOverloaded);
}

TEST_F(AdmissionControlTest, RequestsThatPassALateOneAndWaitForItDoNotBlockIt) {
  database.holds_writes = database.is_request_late = true;
  database.advance_time(1s);
  heavy_->receive_bytes(
      encode_inserts("heavy", 200, 1) + encode_request(200, Opcode::kQuery, encode_query_body("USE heavy")),
      Admission::kAccept, cluster.get_time() - 100ms);
  database.is_request_late = false;
  // These wait for the USE, and fill the limit of running requests.
  heavy_->receive_bytes(encode_inserts("heavy", 40, kLargeBytes));
  cluster.run_for(100ms);
  finish_writes(replication::Outcome::kSuccess);
  cluster.run_for(500ms);
  EXPECT_EQ(count_results(take_frames(*heavy_)), 241);
}

TEST_F(AdmissionControlTest, WritesThatWaitForATruncationFailNoRequestForAnotherTable) {
  run_request(*heavy_, Opcode::kQuery, encode_query_body("CREATE TABLE heavy.other (id int PRIMARY KEY)"));
  const std::unique_ptr<Session> other = open_session();
  const std::string insert = encode_query_body("INSERT INTO heavy.other (id) VALUES (1)");
  ASSERT_EQ(run_request(*other, Opcode::kQuery, insert).opcode, Opcode::kResult);
  cluster.get_faults().unavailable_shard = ShardId{7};  // The write block lasts until a request cancels it.
  light_->receive_bytes(encode_request(0, Opcode::kQuery, encode_query_body("TRUNCATE heavy.items")));
  cluster.run_for(300ms);
  ASSERT_EQ(run_request(*other, Opcode::kQuery, insert).opcode, Opcode::kResult);
  ASSERT_EQ(start_large_writes(20), 0);
  database.holds_writes = false;

  database.advance_time(catalog::kWritePauseDuration);  // The cluster's clock, which run_for does not advance.
  EXPECT_EQ(run_request(*other, Opcode::kQuery, insert).opcode, Opcode::kResult);

  cluster.get_faults() = {};
  await_frames(*heavy_);
  await_frames(*light_);
}

TEST_F(AdmissionControlTest, ReadsCountWithTheSizeOfRecentResponses) {
  heavy_->receive_bytes(encode_inserts("heavy", 1, kLargeBytes));
  await_frames(*heavy_);
  const std::string body = encode_query_body("SELECT name FROM heavy.items WHERE id = 1");
  run_request(*heavy_, Opcode::kQuery, body);
  database.read_delay = 1s;
  database.read_count = 0;
  for (StreamId id = 0; id < 40; ++id) heavy_->receive_bytes(encode_request(id, Opcode::kQuery, body));
  cluster.run_for(100ms);
  EXPECT_EQ(database.read_count, 16);
}

TEST_F(AdmissionControlTest, LargeWritesOfAnotherTenantStartBesideSlowUnpreparedReads) {
  heavy_->receive_bytes(encode_inserts("heavy", 1, kLargeBytes));
  await_frames(*heavy_);
  const std::string body = encode_query_body("SELECT name FROM heavy.items WHERE id = 1");
  run_request(*heavy_, Opcode::kQuery, body);
  database.read_delay = 1s;
  for (StreamId id = 0; id < 40; ++id) heavy_->receive_bytes(encode_request(id, Opcode::kQuery, body));
  cluster.run_for(100ms);
  database.holds_writes = true;
  light_->receive_bytes(encode_inserts("light", 16, kLargeBytes));
  cluster.run_for(100ms);
  EXPECT_EQ(database.held_writes.size(), 7);  // Within half of max_running_bytes.
  finish_writes(replication::Outcome::kSuccess);
}

TEST_F(AdmissionControlTest, ScarceMemoryLimitsRunningRequests) {
  service.set_memory_scarce(true);
  EXPECT_EQ(start_large_writes(16), 3);
  finish_writes(replication::Outcome::kSuccess);
}

TEST_F(AdmissionControlTest, WritePressurePacesOnlyTheTenantThatExceedsTheRate) {
  write_pressure = 6.0 / 9;  // 2 MiB/s.
  cluster.run_for(1ms);
  heavy_->receive_bytes(encode_inserts("heavy", 32, kLargeBytes));
  cluster.run_for(600ms);
  EXPECT_EQ(count_results(take_frames(*heavy_)), 6);
  light_->receive_bytes(encode_inserts("light", 10, 100));
  EXPECT_EQ(count_results(take_frames(*light_)), 10);
  write_pressure = 0;
  EXPECT_EQ(count_results(await_frames(*heavy_)), 26);
}

TEST_F(AdmissionControlTest, IncompleteFramesBeyondTheInputLimitAreRefusedAndTheirConnectionsStayUsable) {
  const std::string frame = encode_inserts("heavy", 1, 3 * kLargeBytes);
  const std::string_view first_part = std::string_view(frame).substr(0, 2 * kLargeBytes);
  std::vector<std::unique_ptr<Session>> sessions;
  while (sessions.size() < 34) sessions.emplace_back(open_session())->receive_bytes(first_part);

  Session& refused = *sessions.back();
  refused.receive_bytes(std::string_view(frame).substr(first_part.size()));
  refused.receive_bytes(encode_inserts("light", 1, 1));
  const std::vector<TestFrame> frames = await_frames(refused);
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[0].get_error_code(), ErrorCode::kOverloaded);
  EXPECT_EQ(frames[1].opcode, Opcode::kResult);

  // Closed connections release their frames.
  sessions.resize(1);
  sessions.front()->receive_bytes(std::string_view(frame).substr(first_part.size()));
  EXPECT_EQ(count_results(await_frames(*sessions.front())), 1);
}

// K1548. The reads keep the large write and the USE queued until the other tenant's write has started. That one fills
// the running limit, and waits for the USE.
TEST(PipelinedAdmissionTest, WaitingRequestDoesNotBlockTheEarlierOnesOfItsConnection) {
  SessionHarness harness({.admission = {.max_request_bytes = 4 * kLargeBytes, .max_running_bytes = kLargeBytes}});
  const std::unique_ptr<Session> session = harness.open_session();
  for (const char* keyspace : {"light", "heavy"}) {
    session->receive_bytes(encode_inserts(keyspace, 1, 1));
    harness.await_frames(*session);
  }
  std::vector<std::string> texts(2000, "SELECT id FROM heavy.items WHERE id = 1");
  for (const char* keyspace : {"heavy", "light"}) {
    texts.push_back(
        fmt::format("INSERT INTO {}.items (id, name) VALUES (1, '{}')", keyspace, std::string(2 * kLargeBytes, 'v')));
  }
  texts.insert(texts.end() - 1, "USE heavy");
  for (size_t index = 0; index < texts.size(); ++index)
    session->receive_bytes(
        encode_request(static_cast<StreamId>(index), Opcode::kQuery, encode_query_body(texts[index])));
  harness.cluster.run_for(3s);
  EXPECT_EQ(count_results(harness.take_frames(*session)), texts.size());
  harness.await_frames(*session);
}

TEST_F(AdmissionControlTest, RequestAboveTheSizeLimitIsInvalid) {
  heavy_->receive_bytes(encode_inserts("heavy", 1, kLimits.max_request_bytes));
  EXPECT_EQ(take_frames(*heavy_).at(0).get_error_code(), ErrorCode::kInvalid);
}

}  // namespace
}  // namespace tidemark::cql

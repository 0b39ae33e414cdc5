#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "cql/scheduling/backlog_monitor.h"
#include "cql/scheduling/scheduled_request.h"
#include "session_harness.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 5ms;
// A rate quota stands for the capacity of the node.
constexpr int kCapacity = 1000;
constexpr int kCapacityPerTick = kCapacity / (1s / kTick);

// One client with a socket, which the node reads only while the session accepts input.
class BacklogTest : public testing::Test, public SessionHarness {
 protected:
  struct Totals {
    int success_count = 0;
    int refusal_count = 0;
    Duration max_success_latency{};
    Duration max_refusal_latency{};
    Duration min_refusal_latency = Duration::max();
  };

  explicit BacklogTest(int capacity = kCapacity, AdmissionLimits limits = {})
      : SessionHarness(
            {.tenant_quotas = {.max_requests_per_second = static_cast<uint32_t>(capacity)}, .admission = limits}) {}

  void send_query(std::string_view text) {
    while (send_times_.contains(next_stream_id_))
      next_stream_id_ = static_cast<StreamId>((next_stream_id_ + 1) % INT16_MAX);
    send_times_[next_stream_id_] = cluster.get_time();
    socket_.push_back(encode_request(next_stream_id_, Opcode::kQuery, encode_query_body(text)));
  }

  // `get_send_count` returns how many inserts to send in a tick.
  Totals run_client(Duration duration, const std::function<int()>& get_send_count, size_t value_bytes = 1) {
    const std::string text = "INSERT INTO heavy.items (id, name) VALUES (1, '" + std::string(value_bytes, 'v') + "')";
    Totals totals;
    for (Duration elapsed{}; elapsed < duration; elapsed += kTick) {
      for (int count = get_send_count(); count > 0; --count) send_query(text);
      for (; !socket_.empty() && session_->is_accepting_input(); socket_.pop_front())
        session_->receive_bytes(socket_.front());
      cluster.run_for(kTick);
      for (const TestFrame& frame : take_frames(*session_)) {
        const bool is_success = frame.opcode == Opcode::kResult;
        EXPECT_TRUE(is_success || frame.get_error_code() == ErrorCode::kOverloaded) << frame.body;
        ++(is_success ? totals.success_count : totals.refusal_count);
        Duration& max_latency = is_success ? totals.max_success_latency : totals.max_refusal_latency;
        const Duration latency = cluster.get_time() - send_times_.extract(frame.stream_id).mapped();
        max_latency = std::max(max_latency, latency);
        if (!is_success) totals.min_refusal_latency = std::min(totals.min_refusal_latency, latency);
      }
    }
    return totals;
  }

  Totals run_closed_loop(Duration duration, int concurrency, size_t value_bytes = 1) {
    return run_client(
        duration, [&] { return concurrency - get_pending_count(); }, value_bytes);
  }
  Totals run_open_loop(Duration duration, int count_per_tick) {
    return run_client(duration, [=] { return count_per_tick; });
  }

  [[nodiscard]] int get_pending_count() const { return static_cast<int>(send_times_.size()); }

  std::unique_ptr<Session> session_ = open_session();
  std::deque<std::string> socket_;

 private:
  std::map<StreamId, MonotonicTime> send_times_;
  StreamId next_stream_id_ = 0;
};

TEST_F(BacklogTest, ClosedLoopIsNotRefusedBelowTheAgeLimit) {
  const Totals totals = run_closed_loop(20s, 6500);
  EXPECT_EQ(totals.refusal_count, 0);
  EXPECT_GE(totals.success_count, 20 * kCapacity - kCapacityPerTick);
  EXPECT_GT(totals.max_success_latency, 6s);
}

TEST_F(BacklogTest, ClosedLoopAboveTheAgeLimitIsRefusedOnlyAtThatAge) {
  const Totals totals = run_closed_loop(25s, 9000);
  EXPECT_GT(totals.refusal_count, 0);
  EXPECT_GE(totals.min_refusal_latency, kMaxRequestAge);
  EXPECT_GE(totals.success_count, 25 * kCapacity - kCapacityPerTick);
}

TEST_F(BacklogTest, OpenLoopJustAboveTheCapacityIsShedAtTheAgeLimit) {
  int tick_count = 0;
  const auto get_send_count = [&] { return kCapacityPerTick + (tick_count++ % 4 == 0 ? 1 : 0); };
  run_closed_loop(1s, 6500);
  run_client(15s, get_send_count);
  EXPECT_LE(run_client(2s, get_send_count).max_success_latency, BacklogMonitor::kMaxSheddingDelay);
}

// A loader's requests accumulate at the slowest of its nodes, at a rate that falls as the other nodes' share does.
TEST_F(BacklogTest, ClosedLoopThatApproachesItsConcurrencySlowlyIsNotRefused) {
  constexpr int kTicksPerRoundTrip = 300;
  int remainder = 0;
  const Totals totals = run_client(15s, [&] {
    remainder = remainder % kTicksPerRoundTrip + 6000 - get_pending_count();
    return remainder / kTicksPerRoundTrip;
  });
  EXPECT_EQ(totals.refusal_count, 0);
  EXPECT_GT(totals.max_success_latency, 4s);
}

TEST_F(BacklogTest, ClosedLoopThatSendsAtTwiceTheCapacityUntilItsConcurrencyIsNotRefused) {
  const Totals totals = run_client(15s, [&] { return std::min(2 * kCapacityPerTick, 5500 - get_pending_count()); });
  EXPECT_EQ(totals.refusal_count, 0);
  EXPECT_GT(totals.max_success_latency, 5s);
}

TEST_F(BacklogTest, RequestsAreRefusedWithoutEffectAtTheAgeLimit) {
  const size_t initial_count = database.write_count;
  for (int index = 0; index < 9000; ++index) send_query("INSERT INTO heavy.items (id) VALUES (1)");
  const Totals totals = run_open_loop(8s, 0);
  EXPECT_EQ(totals.success_count + totals.refusal_count, 9000);
  EXPECT_NEAR(totals.success_count, 7 * kCapacity, kCapacity / 5.0);
  EXPECT_EQ(database.write_count - initial_count, totals.success_count);
  EXPECT_EQ(host.get_statistics().tenants["keyspace:heavy"].throttled_count, totals.refusal_count);
}

TEST_F(BacklogTest, OpenLoopKeepsTheCapacityWithAShortQueueAndFastRefusals) {
  const Totals transient = run_open_loop(3s, 3 * kCapacityPerTick);
  EXPECT_LT(transient.max_success_latency, 2s);
  const Totals totals = run_open_loop(10s, 3 * kCapacityPerTick);
  EXPECT_GE(totals.success_count, 10 * kCapacity * 99 / 100);
  EXPECT_LE(totals.max_success_latency, 2 * BacklogMonitor::kTargetDelay + 2 * kTick);
  EXPECT_LE(totals.max_refusal_latency, kTick);

  // After the overload, a burst may wait again.
  run_open_loop(1500ms, kCapacityPerTick / 2);
  EXPECT_EQ(run_closed_loop(5s, 3000).refusal_count, 0);
}

TEST_F(BacklogTest, ExcessOfABurstIsRefusedOnArrival) {
  int tick_count = 0;
  const auto get_send_count = [&] { return tick_count++ % 10 == 0 ? 30 * kCapacityPerTick : 0; };
  run_client(5s, get_send_count);
  const Totals totals = run_client(5s, get_send_count);
  EXPECT_GE(totals.success_count, 5 * kCapacity * 9 / 10);
  EXPECT_LE(totals.max_refusal_latency, kTick);
}

TEST_F(BacklogTest, SheddingRefusesNoRequestOfAnotherTenantOnTheSameConnection) {
  run_open_loop(3s, 3 * kCapacityPerTick);
  for (int index = 0; index < 100; ++index) {
    ASSERT_GT(run_open_loop(20 * kTick, 3 * kCapacityPerTick).refusal_count, 0);
    session_->receive_bytes(
        encode_request(INT16_MAX, Opcode::kQuery, encode_query_body("INSERT INTO light.items (id) VALUES (1)")));
    const std::vector<TestFrame> frames = take_frames(*session_);
    ASSERT_EQ(frames.size(), 1);
    ASSERT_EQ(frames[0].opcode, Opcode::kResult);
  }
}

// K1605. A refusal on arrival would leave the connection open in its previous keyspace.
TEST_F(BacklogTest, UseIsNotShedOnArrival) {
  const auto count_immediate_answers = [this](std::string_view text) {
    session_->receive_bytes(encode_request(INT16_MAX, Opcode::kQuery, encode_query_body(text)));
    return take_frames(*session_).size();
  };
  // Like a USE, this statement is charged to the system tenant.
  constexpr std::string_view kText = "DESCRIBE KEYSPACES";
  for (Duration elapsed{}; elapsed < 4s; elapsed += kTick) {
    for (int index = 0; index < 3 * kCapacityPerTick; ++index) send_query(kText);
    run_open_loop(kTick, 0);
  }
  for (int index = 0; index < 100; ++index) count_immediate_answers(kText);
  ASSERT_EQ(count_immediate_answers(kText), 1);
  EXPECT_EQ(count_immediate_answers("USE light"), 0);
}

TEST_F(BacklogTest, BacklogOfOneConnectionDoesNotDelayAnotherOfItsTenant) {
  const std::unique_ptr<Session> other = open_session();
  const auto expect_prompt_result = [&] {
    other->receive_bytes(
        encode_request(0, Opcode::kQuery, encode_query_body("SELECT * FROM heavy.items WHERE id = 1")));
    run_open_loop(kTick, 0);
    const std::vector<TestFrame> frames = take_frames(*other);
    ASSERT_EQ(frames.size(), 1);
    EXPECT_EQ(frames[0].opcode, Opcode::kResult);
  };
  run_closed_loop(1s, 5000);
  expect_prompt_result();
  ASSERT_GT(run_open_loop(4s, 3 * kCapacityPerTick).refusal_count, 0);
  expect_prompt_result();
}

TEST_F(BacklogTest, ReadsAreNotRefusedAfterTheClientClockStepsBack) {
  for (const Duration lag : {0s, 10s}) {
    std::string parameters(1, 0x20);  // The flag of a timestamp.
    append_big_endian(parameters, static_cast<int64_t>(clock::read_wall_clock()) - lag / 1us);
    const std::string body = encode_query_body("SELECT * FROM heavy.items WHERE id = 1", parameters);
    for (StreamId id = 0; id < 200; ++id) session_->receive_bytes(encode_request(id, Opcode::kQuery, body));
    for (const TestFrame& frame : await_frames(*session_)) ASSERT_EQ(frame.opcode, Opcode::kResult);
  }
}

TEST_F(BacklogTest, DrainAnswersEveryQueuedRequestWithinASecond) {
  run_closed_loop(1s, 5000);
  host.start_draining();
  run_open_loop(kMaxQueueDelay + kTick, 0);
  EXPECT_EQ(get_pending_count(), 0);
}

TEST_F(BacklogTest, ConditionalWriteAndSchemaChangeAreRefusedAfterASecondInTheQueue) {
  for (int index = 0; index < 1500; ++index) send_query("INSERT INTO heavy.items (id, name) VALUES (1, 'what if')");
  send_query("INSERT INTO heavy.items (id) VALUES (2) IF NOT EXISTS");
  send_query("TRUNCATE heavy.items");
  const Totals totals = run_open_loop(3s, 0);
  EXPECT_EQ(totals.success_count, 1500);
  EXPECT_EQ(totals.refusal_count, 2);
}

class LargeWriteBacklogTest : public BacklogTest {
 protected:
  LargeWriteBacklogTest() : BacklogTest(10, {.max_request_bytes = 1 << 20, .max_input_bytes = 1 << 20}) {}
};

TEST_F(LargeWriteBacklogTest, ClosedLoopBeyondTheInputLimitWaitsInItsSocket) {
  cluster.run_for(1s);
  const Totals totals = run_closed_loop(10s, 32, 100'000);
  EXPECT_EQ(totals.refusal_count, 0);
  EXPECT_GE(totals.success_count, 99);
  EXPECT_GT(socket_.size(), 20);
}

// The node reads each request only when an earlier one has started, so the backlog shows in the send times alone.
TEST(BacklogMonitorTest, DetectsAnOpenLoopWhoseBacklogIsInItsSocket) {
  for (const bool is_open_loop : {false, true}) {
    BacklogMonitor monitor;
    const MonotonicTime start_time{1h};
    bool has_shed = false;
    for (Duration elapsed{}; elapsed < 5s; elapsed += 1ms) {
      const Duration send_offset = is_open_loop ? elapsed / 3 : std::max<Duration>(elapsed - 4s, 0s);
      monitor.record_arrival(start_time + send_offset);
      if (monitor.needs_sample(start_time + elapsed)) monitor.add_sample(elapsed - send_offset, start_time + elapsed);
      monitor.record_answer();
      has_shed |= monitor.is_shedding(start_time + elapsed);
    }
    EXPECT_EQ(has_shed, is_open_loop);
  }
}

// Each read takes 400 ms of one connection's requests.
TEST(BacklogMonitorTest, DetectsAnOpenLoopWhoseConnectionsAreReadInTurn) {
  constexpr int kConnectionCount = 4;
  constexpr int kReadCount = 300;
  BacklogMonitor monitor;
  const MonotonicTime start_time{1h};
  std::deque<Duration> queue;
  std::array<Duration, kConnectionCount> send_offsets{};
  size_t read_count = 0;
  Duration elapsed{};
  for (; !monitor.is_shedding(start_time + elapsed) && elapsed < 10s; elapsed += 1ms) {
    if (queue.empty()) {
      Duration& send_offset = send_offsets[read_count++ % kConnectionCount];
      for (int index = 0; index < kReadCount && send_offset <= elapsed; ++index) {
        monitor.record_arrival(start_time + queue.emplace_back(send_offset));
        send_offset += 1333us;
      }
    }
    if (queue.empty()) continue;
    if (monitor.needs_sample(start_time + elapsed)) monitor.add_sample(elapsed - queue.front(), start_time + elapsed);
    queue.pop_front();
    monitor.record_answer();
  }
  EXPECT_LT(elapsed, 5s);
}

class ManyTenantsTest : public testing::Test, public SessionHarness {
 protected:
  explicit ManyTenantsTest(SessionOptions options = {}) : SessionHarness(std::move(options)) {}

  // Returns an insert into the new tenant's table.
  std::string create_tenant(Session& session, int index) {
    std::string insert = fmt::format("INSERT INTO k{}.items (id) VALUES (1)", index);
    for (const std::string& text : {fmt::format("CREATE KEYSPACE k{}", index),
                                    fmt::format("CREATE TABLE k{}.items (id int PRIMARY KEY)", index), insert}) {
      EXPECT_EQ(run_request(session, Opcode::kQuery, encode_query_body(text)).opcode, Opcode::kResult) << text;
    }
    return insert;
  }
};

class ManySlowTenantsTest : public ManyTenantsTest {
 protected:
  ManySlowTenantsTest() : ManyTenantsTest({.tenant_quotas = {.max_requests_per_second = 10}}) {}
};

// One request in each of a tenant's four lanes would wait for 400 ms.
TEST_F(ManySlowTenantsTest, ExcessIsRefusedOnArrival) {
  constexpr int kTenantCount = 80;
  std::array<std::unique_ptr<Session>, 4> sessions;
  for (std::unique_ptr<Session>& session : sessions) session = open_session();
  std::string frames;
  for (int tenant = 0; tenant < kTenantCount; ++tenant) {
    frames += encode_request(static_cast<StreamId>(tenant), Opcode::kQuery,
                             encode_query_body(create_tenant(*sessions[0], tenant)));
  }
  size_t delayed_refusal_count = 0;
  for (int step = 0; step < 250; ++step) {
    Session& session = *sessions[step % sessions.size()];
    for (const TestFrame& frame : take_frames(session))
      delayed_refusal_count += step >= 200 && frame.opcode != Opcode::kResult ? 1 : 0;
    session.receive_bytes(frames);
    take_frames(session);
    cluster.run_for(20ms);
  }
  EXPECT_EQ(delayed_refusal_count, 0);
}

TEST_F(ManyTenantsTest, EachWaitingTenantIsServedInEveryRound) {
  constexpr int kTenantCount = 20;
  constexpr int kRequestCount = 200;
  const std::unique_ptr<Session> session = open_session();
  std::string frames;
  for (int tenant = 0; tenant < kTenantCount; ++tenant) {
    const std::string insert = create_tenant(*session, tenant);
    for (int index = 0; index < kRequestCount; ++index) {
      frames += encode_request(static_cast<StreamId>(tenant * kRequestCount + index), Opcode::kQuery,
                               encode_query_body(insert));
    }
  }
  session->receive_bytes(frames);
  const std::vector<TestFrame> responses = await_frames(*session);
  ASSERT_EQ(responses.size(), kTenantCount * kRequestCount);
  // The budget of one iteration starts on arrival, and that of another in the first round.
  std::set<int> served_tenants;
  for (const TestFrame& frame : std::span(responses).first(2 * 256))
    served_tenants.insert(frame.stream_id / kRequestCount);
  EXPECT_EQ(served_tenants.size(), kTenantCount);
}

}  // namespace
}  // namespace tidemark::cql

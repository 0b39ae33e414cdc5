#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "coordination/node_database.h"
#include "coordination/shard_router.h"
#include "cql/session/request_stamper.h"
#include "model/mutation.h"
#include "server/logging.h"
#include "support/open_bugs.h"

namespace tidemark::server {
namespace {

using namespace std::chrono_literals;
using coordination::NodeDatabase;
using coordination::ShardOwner;
using coordination::ShardRouter;
using replication::Outcome;

constexpr ClockMicros kEarliestMicros = 1'000'000'000;

// Answers at once, and records the calling thread.
struct FakeShardClient final : replication::ShardClient {
  void write_mutation(ShardId /*shard_id*/, replication::WriteRequest /*request*/,
                      Callback<replication::WriteResult> on_done) override {
    on_done(write_result);
  }
  void read_rows(ShardId /*shard_id*/, replication::ReadLevel /*level*/, std::string request,
                 Callback<replication::ReadResult> on_done) override {
    ++read_count;
    read_loop = net::EventLoop::get_running_loop();
    on_done({.outcome = Outcome::kSuccess, .rows = std::move(request)});
  }
  void call_replica(ShardId /*shard_id*/, replication::CallRequest /*request*/,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override {
    on_done(absl::UnavailableError("fake"));
  }

  replication::WriteResult write_result{.outcome = Outcome::kSuccess, .replica_clock_micros = kEarliestMicros};
  const net::EventLoop* read_loop = nullptr;
  size_t read_count = 0;
};

TEST(ShardRouterTest, CallsOwningLoopAndAnswersOnCallingLoop) {
  std::array<FakeShardClient, 2> clients;
  const std::array loops = {net::EventLoop::create_loop().value(), net::EventLoop::create_loop().value()};
  const std::vector<ShardOwner> owners = {{loops[0].get(), clients.data()}, {loops[1].get(), &clients[1]}};
  ShardRouter router(*loops[0], owners);
  for (const auto& loop : loops) loop->start_thread("test");
  for (const uint8_t shard_index : {0, 1}) {
    std::promise<std::string> rows;
    const std::shared_future<std::string> result = rows.get_future();
    loops[0]->run_task_and_wait([&] {
      router.read_rows(ShardId{shard_index}, replication::ReadLevel::kLocal, "request",
                       [&, rows = std::move(rows)](const replication::ReadResult& read) mutable {
                         EXPECT_EQ(net::EventLoop::get_running_loop(), loops[0].get());
                         rows.set_value(read.rows);
                       });
    });
    EXPECT_EQ(result.get(), "request");
    EXPECT_EQ(clients[shard_index].read_loop, loops[shard_index].get());
  }
}

// The clock's bounds are 10 ms wide, and time stands still.
class NodeDatabaseTest : public ::testing::Test, private Scheduler {
 protected:
  NodeDatabaseTest() {
    clock_.publish_bounds({.anchor_time = get_time(),
                           .expiry_time = get_time() + 1s,
                           .earliest = kEarliestMicros,
                           .latest = kEarliestMicros + 10'000});
  }

  void start_write() {
    database_.write_mutation(database_.assign_current_version().value(), ShardId{0}, "",
                             [this](const replication::WriteResult& result) { outcome_ = result.outcome; });
  }

  FakeShardClient client_;
  clock::VersionClock clock_{[this] { return get_time(); }};
  NodeDatabase database_{{.scheduler = *this,
                          .shard_client = client_,
                          .clock = clock_,
                          .version_assigner = {clock_, NodeId{1}, 1, 0},
                          .format_gate = format::kOldestFormatGate}};
  std::optional<Outcome> outcome_;
  Duration timer_delay_{};
  Task timer_task_;

 private:
  [[nodiscard]] MonotonicTime get_time() const override { return MonotonicTime(1h); }
  void schedule_task(Duration delay, Task task) override {
    timer_delay_ = delay;
    timer_task_ = std::move(task);
  }
  void defer_task(Task task) override { schedule_task({}, std::move(task)); }
  uint64_t generate_random() override { return 0; }
};

TEST_F(NodeDatabaseTest, AcknowledgesOnlyAfterTheUncertainty) {
  start_write();
  EXPECT_EQ(outcome_, std::nullopt);
  ASSERT_GE(timer_delay_, 10ms);
  timer_task_();
  EXPECT_EQ(outcome_, Outcome::kSuccess);
}

TEST_F(NodeDatabaseTest, ReportsTimeoutIfReplicaClockContradictsTheVersion) {
  client_.write_result.replica_clock_micros = kEarliestMicros + 5'000'000;
  start_write();
  EXPECT_EQ(outcome_, Outcome::kTimeout);
}

TEST_F(NodeDatabaseTest, PassesRefusalWithoutDelay) {
  client_.write_result = {.outcome = Outcome::kUnavailable};
  start_write();
  EXPECT_EQ(outcome_, Outcome::kUnavailable);
}

TEST_F(NodeDatabaseTest, RefusesOldWriteWithoutEffect) {
  clock::AssignedVersion assigned = database_.assign_current_version().value();
  assigned.start.time -= clock::kMaxWriteAge + 1ms;
  replication::WriteResult result{Outcome::kSuccess};
  database_.write_mutation(assigned, ShardId{0}, "", [&](const auto& value) { result = value; });
  EXPECT_EQ(result.outcome, Outcome::kTimeout);
  EXPECT_EQ(result.effect, replication::Effect::kNone);
}

// A committed write that is not searched for conflicts times out.
TEST_F(NodeDatabaseTest, SearchesWriteWhoseBoundOnlyASlowPollConfirms) {
  const auto is_searched = [this](size_t value_bytes) {
    clock::AssignedVersion assigned = database_.assign_current_version().value();
    assigned.is_suspect = true;
    clock_.record_poll(assigned.assignment_time, assigned.arrival_micros + 150'000);
    MutationBuilder builder({.table_id = kFirstUserTableId}, "key");
    builder.begin_row("");
    builder.set_cell(0, std::string(value_bytes, 'x'));
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, assigned.version);
    client_.read_count = 0;
    database_.write_mutation(assigned, ShardId{0}, std::move(mutation), [](const replication::WriteResult&) {});
    return client_.read_count > 0;
  };
  EXPECT_TRUE(is_searched(100));
  test::expect_open_bug("K219", is_searched(size_t{3} << 20));
}

TEST_F(NodeDatabaseTest, RequestFromBeforeTheFirstSynchronizationHasNoVersionAndBlocksNoOther) {
  cql::RequestStamper stamper(database_, clock::read_wall_clock);
  cql::RequestStamp early_stamp(stamper, std::nullopt, database_.get_hardware_time() - 1s);
  cql::RequestStamp next_stamp(stamper, std::nullopt, database_.get_hardware_time());
  EXPECT_FALSE(early_stamp.get_version());
  EXPECT_TRUE(next_stamp.get_version());
}

TEST(LoggingTest, SeparatesFieldsAndKeepsTextOnOneLine) {
  EXPECT_EQ(format_log_fields("link is down: node_id=2"), R"(message="link is down" node_id=2)");
  EXPECT_EQ(format_log_fields("cannot open: no file"), R"(message="cannot open: no file")");
  EXPECT_EQ(format_log_fields("table: name=a\nlevel=\"x\""), R"(message="table: name=a\nlevel=\"x\"")");
}

}  // namespace
}  // namespace tidemark::server

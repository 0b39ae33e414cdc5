#include "serial/serial_client.h"

#include <gtest/gtest.h>

#include "model/guard_read.h"
#include "model/mutation.h"
#include "model/revision_floor.h"
#include "serial/instance_rows.h"
#include "serial/serial.pb.h"
#include "support/task_queue.h"

namespace tidemark::serial {
namespace {

using replication::Outcome;

constexpr StoreName kStore{.table_id = kFirstUserTableId, .generation = 1};

// Applies an operation slowly, and meanwhile raises the floor that `guard_read` checks.
struct SlowShardClient final : replication::ShardClient {
  void write_mutation(ShardId /*shard_id*/, replication::WriteRequest /*request*/,
                      Callback<replication::WriteResult> on_done) override {
    on_done({Outcome::kSuccess});
  }
  void read_rows(ShardId /*shard_id*/, replication::ReadLevel /*level*/, std::string request,
                 Callback<replication::ReadResult> on_done) override {
    on_done({request == guard_read ? Outcome::kFenced : Outcome::kSuccess});
  }
  void call_replica(ShardId /*shard_id*/, replication::CallRequest /*request*/,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override {
    if (std::exchange(loses_result, false)) return on_done(absl::DeadlineExceededError("no reply"));
    scheduler.schedule_task(call_delay, [on_done = std::move(on_done)]() mutable {
      OperationResult result;
      result.set_code(OperationResult::APPLIED);
      result.set_version(encode_version({.clock_micros = 1000}));
      on_done(replication::CallReply{.payload = result.SerializeAsString()});
    });
  }

  test::TaskQueue scheduler;
  std::string guard_read;
  Duration call_delay{};
  bool loses_result = false;  // Of the next call.
};

Outcome run_write(SlowShardClient& client) {
  std::string guards;
  append_revision_guard(guards, kStore, {kStore.table_id, 1});
  client.guard_read = encode_read_request(make_guard_read(kStore, guards));
  MutationBuilder builder(kStore, "key");
  builder.begin_row("");
  builder.set_cell(1, "value");
  std::optional<SerialResult> result;
  SerialClient{0, client.scheduler, client}.run_request(
      ShardId{},
      {.read_request = {.store_name = kStore, .partition_key = "key", .revision_guards = guards},
       .mutation = builder.finish_mutation()},
      {}, [&](SerialResult value) { result = std::move(value); });
  client.scheduler.run_until([&] { return result.has_value(); });
  return result.value().outcome;
}

TEST(SerialClientTest, SlowWriteIsNotAcknowledgedAfterAWriteBlock) {
  SlowShardClient client;
  EXPECT_EQ(run_write(client), Outcome::kSuccess);
  client.call_delay = replication::kMaxUnguardedTime * 11 / 10;
  EXPECT_EQ(run_write(client), Outcome::kTimeout);
}

TEST(SerialClientTest, WriteOfASecondProposerIsNotAcknowledgedAfterAWriteBlock) {
  SlowShardClient client;
  client.loses_result = true;
  EXPECT_EQ(run_write(client), Outcome::kTimeout);
}

}  // namespace
}  // namespace tidemark::serial

// The order of one event loop's conditional writes when a proposer returns one of them: K411 and K412.

#include <gtest/gtest.h>

#include "serial/instance_rows.h"
#include "serial/serial.pb.h"
#include "serial/serial_client.h"
#include "support/task_queue.h"

namespace tidemark::serial {
namespace {

using replication::Outcome;

OperationResult make_result(OperationResult::Code code, ClockMicros version_micros = 0) {
  OperationResult result;
  result.set_code(code);
  result.set_version(encode_version({.clock_micros = version_micros}));
  return result;
}

class PendingWritesTest : public testing::Test, private replication::ShardClient {
 protected:
  void start_write(ClockMicros start_micros) {
    SerialClient{0, scheduler_, *this, &pending_writes_}.run_request(
        ShardId{},
        {.read_request = {.store_name = {.table_id = kFirstUserTableId, .generation = 1}, .partition_key = "key"},
         .mutation = "mutation",
         .start_version = {.clock_micros = start_micros}},
        {}, [this, start_micros](SerialResult result) { results[start_micros] = std::move(result); });
  }

  void answer_call(size_t call_index, const OperationResult& result) {
    std::exchange(calls.at(call_index), nullptr)(replication::CallReply{.payload = result.SerializeAsString()});
  }

  std::vector<Callback<absl::StatusOr<replication::CallReply>>> calls;
  std::map<ClockMicros, SerialResult> results;  // By start.

 private:
  void write_mutation(ShardId /*shard_id*/, replication::WriteRequest /*request*/,
                      Callback<replication::WriteResult> on_done) override {
    on_done({Outcome::kSuccess});
  }
  void read_rows(ShardId /*shard_id*/, replication::ReadLevel /*level*/, std::string /*request*/,
                 Callback<replication::ReadResult> on_done) override {
    on_done({Outcome::kSuccess});
  }
  void call_replica(ShardId /*shard_id*/, replication::CallRequest /*request*/,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override {
    calls.push_back(std::move(on_done));
  }

  test::TaskQueue scheduler_;
  PendingWrites pending_writes_;
};

TEST_F(PendingWritesTest, SuccessorOfAFencedWriteIsReturnedInsteadOfSentAgain) {
  start_write(1);
  start_write(2);
  answer_call(0, make_result(OperationResult::FENCED));
  answer_call(1, make_result(OperationResult::OUT_OF_ORDER));
  EXPECT_EQ(calls.size(), 2);
  EXPECT_EQ(results.at(1).outcome, Outcome::kFenced);
  EXPECT_EQ(results.at(2).outcome, Outcome::kFenced);
}

// K1480: the second write may have been decided on the strength of the first one's verdict.
TEST_F(PendingWritesTest, FencedWriteIsNotReturnedIfItsRefutationMayPrecedeASuccessor) {
  start_write(1);
  start_write(2);
  OperationResult redirection = make_result(OperationResult::CONTENDED);
  *redirection.mutable_refutation() = make_result(OperationResult::NOT_APPLIED, 7);
  answer_call(0, redirection);
  answer_call(1, redirection);
  answer_call(2, make_result(OperationResult::FENCED));
  answer_call(3, make_result(OperationResult::FENCED));
  EXPECT_EQ(results.at(1).outcome, Outcome::kOverloaded);
  EXPECT_EQ(results.at(2).outcome, Outcome::kFenced);
}

TEST_F(PendingWritesTest, RetiredWriteIsSentAgainOnlyWithoutASuccessor) {
  start_write(1);
  start_write(2);
  answer_call(0, make_result(OperationResult::ID_RETIRED, 7));
  EXPECT_EQ(results.at(1).outcome, Outcome::kOverloaded);
  answer_call(1, make_result(OperationResult::ID_RETIRED, 7));
  EXPECT_FALSE(results.contains(2));
  EXPECT_EQ(calls.size(), 3);
}

TEST_F(PendingWritesTest, RetiredWriteReturnsTheRefutationOfItsVerdict) {
  start_write(1);
  start_write(2);
  start_write(3);
  OperationResult redirection = make_result(OperationResult::CONTENDED);
  *redirection.mutable_refutation() = make_result(OperationResult::NOT_APPLIED, 7);
  redirection.mutable_refutation()->set_rows("rows");
  answer_call(0, redirection);
  answer_call(1, redirection);
  answer_call(3, make_result(OperationResult::ID_RETIRED, 7));
  answer_call(4, make_result(OperationResult::ID_RETIRED, 8));
  EXPECT_EQ(results.at(1).outcome, Outcome::kSuccess);
  EXPECT_FALSE(results.at(1).is_applied);
  EXPECT_EQ(results.at(1).rows, "rows");
  EXPECT_EQ(results.at(2).outcome, Outcome::kOverloaded);
}

}  // namespace
}  // namespace tidemark::serial

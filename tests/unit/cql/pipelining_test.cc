// The order of the frames of one connection, from the bytes to the store (P9.4).

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include "cql/query/limits.h"
#include "session_harness.h"
#include "support/open_bugs.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

struct TestRequest {
  Opcode opcode{};
  std::string body;
};

TestRequest make_query(std::string_view text) { return {Opcode::kQuery, encode_query_body(text)}; }

TestRequest make_preparation(std::string_view text) {
  TestRequest request{Opcode::kPrepare};
  append_value(request.body, {text});
  return request;
}

TestRequest make_execution(const TestFrame& prepared) {
  const std::string id = prepared.body.substr(sizeof(int32_t), sizeof(uint16_t) + 16);
  return {Opcode::kExecute, id + std::string("\0\1\0", 3)};
}

TestRequest make_batch(const std::vector<std::string>& texts) {
  std::string body(1, static_cast<char>(BatchKind::kUnlogged));
  append_big_endian(body, static_cast<uint16_t>(texts.size()));
  for (const std::string& text : texts) {
    body += '\0';
    append_value(body, {text});
    append_big_endian(body, uint16_t{0});
  }
  return {Opcode::kBatch, body + std::string("\0\1\0", 3)};
}

// A worker thread parses the result.
std::string pad_text(std::string_view text) {
  return fmt::format("/*{}*/ {}", std::string(kMaxLoopTextBytes, 'x'), text);
}

class PipeliningTest : public testing::Test, public SessionHarness {
 protected:
  PipeliningTest() { computation_delay = 50ms; }

  // Sends all frames in one packet, and expects results. Returns them in the order of `requests`.
  std::vector<TestFrame> run_pipeline(const std::vector<TestRequest>& requests) {
    std::string bytes;
    StreamId stream_id = 0;
    for (const auto& [opcode, body] : requests) bytes += encode_request(stream_id++, opcode, body);
    session_->receive_bytes(bytes);
    std::vector<TestFrame> frames = await_frames(*session_);
    std::ranges::sort(frames, {}, &TestFrame::stream_id);
    for (const TestFrame& frame : frames) EXPECT_EQ(frame.opcode, Opcode::kResult) << frame.stream_id << frame.body;
    return frames;
  }

  std::string read_rows(std::string_view text) { return run_pipeline({make_query(text)}).at(0).body; }

  int64_t count_rows(std::string_view table) {
    const std::string body = read_rows(fmt::format("SELECT count(*) FROM {} WHERE id IN (1, 2, 3, 4)", table));
    return decode_number<int64_t>(body.substr(body.size() - sizeof(int64_t)));
  }

  std::unique_ptr<Session> session_ = open_session();
};

// K379
TEST_F(PipeliningTest, LaterUseMovesNoEntryOfABatchThatYields) {
  run_pipeline({make_query("USE heavy")});
  std::vector<std::string> texts(3000, "INSERT INTO items (id, name) VALUES (1, '" + std::string(300, 'x') + "')");
  texts.emplace_back("INSERT INTO items (id) VALUES (2)");
  run_pipeline({make_batch(texts), make_query("USE light")});
  EXPECT_EQ(count_rows("heavy.items"), 2);
  EXPECT_EQ(count_rows("light.items"), 0);
}

TEST_F(PipeliningTest, EveryKindOfRequestFollowsASlowUse) {
  run_pipeline({make_query("USE heavy")});
  const std::vector<TestFrame> frames =
      run_pipeline({make_query(pad_text("USE light")), make_query("INSERT INTO items (id) VALUES (1)"),
                    make_batch({"INSERT INTO items (id) VALUES (2)"}),
                    make_preparation("INSERT INTO items (id) VALUES (3)"), make_query("USE heavy")});
  run_pipeline({make_execution(frames.at(3)), make_query("INSERT INTO items (id) VALUES (4)")});
  EXPECT_EQ(count_rows("light.items"), 3);
  EXPECT_EQ(count_rows("heavy.items"), 1);
}

// K1793. A read of the input after receive_bytes() has returned ends the process.
TEST_F(PipeliningTest, PreparationThatWaitsForItsTableReadsNoFreedInput) {
  const std::string creation = pad_text("CREATE TABLE heavy.parcels (id int PRIMARY KEY)");
  session_->receive_bytes(encode_request(0, Opcode::kQuery, encode_query_body(creation)));
  const std::string bytes = encode_request(1, Opcode::kPrepare, make_preparation("SELECT * FROM heavy.parcels").body);
  void* const input = mmap(nullptr, bytes.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(input, MAP_FAILED);
  std::ranges::copy(bytes, static_cast<char*>(input));
  session_->receive_bytes({static_cast<const char*>(input), bytes.size()});
  ASSERT_EQ(mprotect(input, bytes.size(), PROT_NONE), 0);
  const std::vector<TestFrame> frames = await_frames(*session_);
  munmap(input, bytes.size());
  ASSERT_EQ(frames.size(), 2);
  for (const TestFrame& frame : frames) EXPECT_EQ(frame.opcode, Opcode::kResult) << frame.body;
}

// K1605. The keyspace is "heavy", and the first USE of the parameter, if any, is answered after the second is refused.
class RefusedUseTest : public PipeliningTest, public testing::WithParamInterface<std::pair<std::string, std::string>> {
 protected:
  void send_refused_use_and_write() {
    const auto send_query = [this](StreamId stream_id, std::string_view text, Admission admission) {
      session_->receive_bytes(encode_request(stream_id, Opcode::kQuery, encode_query_body(text)), admission);
    };
    const auto& [pending_use, refused_use] = GetParam();
    run_pipeline({make_query("USE heavy")});
    if (!pending_use.empty()) send_query(0, pad_text(pending_use), Admission::kAccept);
    send_query(1, refused_use, Admission::kRefuseLater);
    send_query(2, "INSERT INTO items (id) VALUES (1)", Admission::kAccept);
    cluster.run_for(2s);
    await_frames(*session_);
  }

  int64_t count_rows_on_new_session(std::string_view table) {
    session_ = open_session();
    return count_rows(std::string(table));
  }
};

TEST_P(RefusedUseTest, WriteBehindItEntersNoOtherKeyspace) {
  send_refused_use_and_write();
  const bool keeps_keyspace = GetParam().first.empty() && GetParam().second != "USE light";
  EXPECT_EQ(session_->is_finished(), !keeps_keyspace);
  EXPECT_EQ(count_rows_on_new_session("heavy.items"), keeps_keyspace ? 1 : 0);
  EXPECT_EQ(count_rows_on_new_session("light.items"), 0);
}

INSTANTIATE_TEST_SUITE_P(Keyspaces, RefusedUseTest,
                         testing::Values(std::pair("", "USE light"), std::pair("USE heavy", "USE light"),
                                         std::pair("USE light", "USE heavy"), std::pair("", "use Heavy;"),
                                         std::pair("", "USE \"heavy\"")));

// K1605. The write has arrived before the USE fails, so closing the connection does not stop it.
TEST_F(PipeliningTest, WriteThatWaitsForAFailingUseEntersNoOtherKeyspace) {
  run_pipeline({make_query("USE heavy"), make_query("INSERT INTO items (id) VALUES (2)")});
  // A keyspace that is not cached now cannot be read.
  for (const size_t node_index : {1, 2}) cluster.stop_node(node_index);
  database.holds_writes = true;
  session_->receive_bytes(encode_request(0, Opcode::kQuery, encode_query_body(pad_text("USE uncached"))) +
                          encode_request(1, Opcode::kQuery, encode_query_body("INSERT INTO items (id) VALUES (1)")));
  cluster.run_for(10s);
  ASSERT_EQ(database.held_writes.size(), 0);
  const std::vector<TestFrame> frames = await_frames(*session_);
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[0].get_error_code(), ErrorCode::kUnavailable);
  EXPECT_THAT(frames[1].body, HasSubstr("No keyspace"));
  EXPECT_TRUE(session_->is_finished());
}

TEST_F(PipeliningTest, WriteBehindAnUnpreparedUseEntersNoOtherKeyspace) {
  run_pipeline({make_query("USE heavy")});
  TestRequest use = make_execution(run_pipeline({make_preparation("USE light")}).at(0));
  ++use.body[sizeof(uint16_t)];  // The node does not know this id, like one that only another node has prepared.
  session_->receive_bytes(encode_request(0, use.opcode, use.body) +
                          encode_request(1, Opcode::kQuery, encode_query_body("INSERT INTO items (id) VALUES (1)")));
  ASSERT_EQ(await_frames(*session_).at(0).get_error_code(), ErrorCode::kUnprepared);
  session_ = open_session();
  test::expect_open_bug("K1763", count_rows("heavy.items") == 0);
}

// K1604. The request that they wait for could itself be queued behind the other write.
TEST_F(PipeliningTest, WritesThatWaitForAnEarlierRequestHoldNoWriteWindow) {
  constexpr StreamId kWriteCount = 8000;
  computation_delay = 3s;
  database.holds_writes = true;
  session_->receive_bytes(encode_request(0, Opcode::kQuery, encode_query_body(pad_text("USE heavy"))));
  const std::string body =
      encode_query_body(fmt::format("INSERT INTO heavy.items (id, name) VALUES (1, '{}')", std::string(900, 'x')));
  for (StreamId stream_id = 1; stream_id <= kWriteCount; ++stream_id)
    session_->receive_bytes(encode_request(stream_id, Opcode::kQuery, body));
  cluster.run_for(500ms);
  const std::unique_ptr<Session> other_session = open_session();
  other_session->receive_bytes(encode_request(0, Opcode::kQuery, body));
  cluster.run_for(500ms);
  EXPECT_EQ(database.held_writes.size(), 1);
  database.holds_writes = false;
  for (auto& on_done : std::exchange(database.held_writes, {})) on_done({replication::Outcome::kSuccess});
  EXPECT_EQ(await_frames(*session_).size(), kWriteCount + 1);
  EXPECT_EQ(await_frames(*other_session).size(), 1);
}

TEST_F(PipeliningTest, InvalidUseKeepsTheKeyspace) {
  run_pipeline({make_query("USE heavy")});
  EXPECT_EQ(run_request(*session_, Opcode::kQuery, encode_query_body("USE missing")).opcode, Opcode::kError);
  run_pipeline({make_query("INSERT INTO items (id) VALUES (1)")});
  EXPECT_EQ(count_rows("heavy.items"), 1);
}

TEST_F(PipeliningTest, PreparedUseFollowsAnEarlierUse) {
  const TestRequest use = make_execution(run_pipeline({make_preparation("USE heavy")}).at(0));
  run_pipeline({make_query(pad_text("USE light")), use, make_query("INSERT INTO items (id) VALUES (1)")});
  EXPECT_EQ(count_rows("heavy.items"), 1);
}

TEST_F(PipeliningTest, EveryKindOfRequestFindsThePipelinedKeyspaceAndTable) {
  run_pipeline({make_query("CREATE KEYSPACE fresh"), make_query("USE fresh"),
                make_query(pad_text("CREATE TABLE items (id int PRIMARY KEY)")),
                make_query("INSERT INTO items (id) VALUES (1)"), make_batch({"INSERT INTO items (id) VALUES (2)"}),
                make_preparation("INSERT INTO items (id) VALUES (3)"), make_query("SELECT * FROM items WHERE id = 1")});
  EXPECT_EQ(count_rows("fresh.items"), 2);
}

TEST_F(PipeliningTest, WriteOfAnotherTenantFollowsAQueuedChange) {
  const TestRequest write =
      make_execution(run_pipeline({make_preparation("INSERT INTO light.items (id, name) VALUES (1, 'a')")}).at(0));
  // The texts are charged to the keyspace of the previous statement, whose queue they fill.
  std::vector<TestRequest> requests(2000, make_query("SELECT * FROM heavy.items WHERE id = 1"));
  requests.push_back(make_query("ALTER TABLE light.items WITH default_time_to_live = 100"));
  requests.push_back(write);
  run_pipeline(requests);
  const std::string null_value = encode_number<int32_t>(-1);
  EXPECT_THAT(read_rows("SELECT ttl(name) FROM light.items WHERE id = 1"), Not(testing::EndsWith(null_value)));
}

TEST_F(PipeliningTest, FirstDefinitionOfAColumnWins) {
  run_pipeline({make_query(pad_text("ALTER TABLE heavy.items ADD IF NOT EXISTS extra text")),
                make_query("ALTER TABLE heavy.items ADD IF NOT EXISTS extra int"),
                make_query("UPDATE heavy.items SET extra = 'stored' WHERE id = 1")});
  EXPECT_THAT(read_rows("SELECT extra FROM heavy.items WHERE id = 1"), HasSubstr("stored"));
}

// K410
TEST_F(PipeliningTest, FieldsAreAddedInTheOrderOfSending) {
  const std::unique_ptr<Session> session = open_session();
  const auto advance_time = [this](Duration duration) {
    cluster.run_for(duration);
    database.advance_time(duration);
  };
  for (const std::chrono::milliseconds interval : {1ms, 15ms, 30ms, 50ms, 80ms}) {
    const std::string type = fmt::format("heavy.point_{}", interval.count());
    run_pipeline({make_query(fmt::format("CREATE TYPE {} (x int)", type))});
    std::string expected_fields;
    for (StreamId index = 0; index < 30; ++index) {
      const std::string text = fmt::format("ALTER TYPE {} ADD f{} int", type, index);
      session->receive_bytes(encode_request(index, Opcode::kQuery, encode_query_body(text)));
      expected_fields += fmt::format(",\n    f{} int", index);
      advance_time(interval);
    }
    while (session->has_pending_requests()) advance_time(10ms);
    EXPECT_THAT(read_rows("DESCRIBE TYPE " + type), HasSubstr(expected_fields));
  }
}

TEST_F(PipeliningTest, PlainWritesOfOneKeyDoNotWaitForEachOther) {
  database.holds_writes = true;
  const std::unique_ptr<Session> session = open_session();
  const std::string text = "INSERT INTO heavy.items (id) VALUES (1)";
  session->receive_bytes(encode_request(0, Opcode::kQuery, encode_query_body(pad_text(text))));
  for (StreamId stream_id = 1; stream_id <= 500; ++stream_id)
    session->receive_bytes(encode_request(stream_id, Opcode::kQuery, encode_query_body(text)));
  cluster.run_for(computation_delay / 2);
  EXPECT_EQ(database.held_writes.size(), 500);
}

}  // namespace
}  // namespace tidemark::cql

#include "session_harness.h"

#include "cql/schema/table_compiler.h"

namespace tidemark::cql {

std::string encode_request(StreamId stream_id, Opcode opcode, std::string_view body, uint8_t flags) {
  std::string frame;
  begin_frame(frame, stream_id, opcode, flags);
  frame.append(body);
  finish_frame(frame, 0);
  frame[0] = kProtocolVersion;
  return frame;
}

std::string encode_startup_body(std::string_view compression) {
  std::string body = encode_number<uint16_t>(2);
  for (const std::string_view text : {{"CQL_VERSION"}, {"3.0.0"}, {"COMPRESSION"}, compression})
    append_short_bytes(body, text);
  return body;
}

std::string encode_query_body(std::string_view text, std::string_view parameters) {
  std::string body;
  append_value(body, {text});
  append_big_endian(body, to_underlying(Consistency::kOne));
  return body.append(parameters);
}

Topology make_test_topology(size_t node_count) {
  Topology topology{.cluster_name = "test", .local_node_id = NodeId{1}, .region_names = {"east", "west", "europe"}};
  for (size_t index = 0; index < node_count; ++index) {
    topology.nodes.push_back({static_cast<NodeId>(index + 1), static_cast<RegionIndex>(index % kReplicaCount),
                              fmt::format("127.0.{}.{}", index / 250, index % 250 + 1), 9042});
  }
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    for (size_t region = 0; region < kReplicaCount; ++region) {
      const size_t index = shard / 7 % (node_count / kReplicaCount) * kReplicaCount + region;
      topology.shard_replicas[shard][region] = topology.nodes[index].node_id;
    }
  }
  return topology;
}

SessionHarness::SessionHarness(SessionOptions options, format::FormatVersion active_format)
    : service(std::move(options)),
      cluster(1, {}, compile_table, active_format),
      host(service,
           {.scheduler = cluster,
            .database = database,
            .catalog = cluster.get_catalog(0),
            .get_node_load = [this] { return node_load; },
            .run_on_worker =
                [this](Task computation, Task on_done) {
                  ++computation_count;
                  computation();
                  cluster.schedule_task(computation_delay, std::move(on_done));
                },
            .get_write_pressure = [this] { return write_pressure; }},
           std::make_shared<const Topology>(make_test_topology(3))) {
  // A removal waits for the clock to reach its version.
  cluster.set_clock([this] {
    database.advance_time(std::chrono::microseconds(1));
    return database.read_clock();
  });
  const std::unique_ptr<Session> session = open_session();
  for (const char* keyspace : {"heavy", "light"}) {
    for (const char* statement : {"CREATE KEYSPACE {}", "CREATE TABLE {}.items (id int PRIMARY KEY, name text)",
                                  "SELECT * FROM {}.items WHERE id = 0"}) {
      const TestFrame response =
          run_request(*session, Opcode::kQuery, encode_query_body(fmt::format(fmt::runtime(statement), keyspace)));
      TIDEMARK_CHECK(response.opcode == Opcode::kResult, "statement={} failed: {}", statement, response.body);
    }
  }
}

std::unique_ptr<Session> SessionHarness::open_session(std::string_view compression) {
  auto session = std::make_unique<Session>(host, [] {});
  TIDEMARK_CHECK(run_request(*session, Opcode::kStartup, encode_startup_body(compression)).opcode == Opcode::kReady,
                 "STARTUP failed");
  return session;
}

std::vector<TestFrame> SessionHarness::take_frames(Session& session) {
  std::string output;
  session.take_output(output);
  session.release_output();
  std::vector<TestFrame> frames;
  for (ByteReader reader(output); !reader.is_at_end();) {
    const std::string_view header_bytes = reader.read_bytes(kFrameHeaderBytes);
    TIDEMARK_CHECK(header_bytes.starts_with('\x84'), "frame {} has a malformed header", frames.size());
    const FrameHeader header = decode_frame_header(header_bytes);
    frames.push_back({header.stream_id, header.opcode, std::string(reader.read_bytes(header.body_bytes))});
    TIDEMARK_CHECK(reader.is_ok(), "frame {} is truncated", frames.size() - 1);
    if ((header.flags & kCompressedFlag) != 0)
      frames.back().body = decompress_body(frames.back().body, kMaxRequestBytes).value();
  }
  return frames;
}

std::vector<TestFrame> SessionHarness::await_frames(Session& session) {
  cluster.run_until([&] { return !session.has_pending_requests(); });
  return take_frames(session);
}

TestFrame SessionHarness::run_request(Session& session, Opcode opcode, std::string_view body) {
  session.receive_bytes(encode_request(1, opcode, body));
  const std::vector<TestFrame> frames = await_frames(session);
  TIDEMARK_CHECK(frames.size() == 1, "one request got {} responses", frames.size());
  return frames.front();
}

}  // namespace tidemark::cql

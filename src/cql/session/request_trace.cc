#include "cql/session/request_trace.h"

#include <map>

#include "cql/protocol/request.h"
#include "cql/session/client_state.h"
#include "cql/session/request_description.h"
#include "cql/types/scalar_text.h"
#include "cql/types/temporal.h"

namespace tidemark::cql {
namespace {

constexpr size_t kMaxEventCount = 64;
constexpr int64_t kTicksPerMicrosecond = 10;
constexpr std::array kConsistencyNames = {"ANY",          "ONE",         "TWO",    "THREE",        "QUORUM",   "ALL",
                                          "LOCAL_QUORUM", "EACH_QUORUM", "SERIAL", "LOCAL_SERIAL", "LOCAL_ONE"};

std::string generate_trace_id(LoopState& loop, int64_t start_micros) {
  constexpr uint64_t kVariantBit = uint64_t{1} << 63;
  const uint64_t random_bits = loop.scheduler.generate_random() >> 34 << 32;
  return make_timeuuid(start_micros * kTicksPerMicrosecond,
                       kVariantBit | random_bits | to_underlying(loop.topology->local_node_id));
}

std::string encode_micros(Duration duration) {
  return encode_number(
      static_cast<int32_t>(std::clamp<int64_t>(duration / std::chrono::microseconds(1), 1, INT32_MAX)));
}

const char* describe_opcode(Opcode opcode) {
  if (opcode == Opcode::kQuery) return "Execute CQL3 query";
  if (opcode == Opcode::kExecute) return "Execute CQL3 prepared query";
  return opcode == Opcode::kBatch ? "Execute batch of CQL3 queries" : "Preparing CQL3 query";
}

std::map<std::string, std::string> list_parameters(const ClientRequest& request) {
  std::map<std::string, std::string> parameters;
  const std::string text = request.opcode == Opcode::kPrepare
                               ? std::string(decode_prepare(request.get_body()).value_or(""))
                               : find_statement_text(request);
  // Only a statement that reached execution is known to be no role statement, which may hold a password.
  parameters["query"] = request.details != nullptr ? truncate_text(text) : redact_statement(text);
  if (request.details != nullptr && !request.details->values.empty())
    parameters["bound_values"] = request.details->values;
  StatementMessage message;
  if ((request.opcode == Opcode::kQuery || request.opcode == Opcode::kExecute) &&
      decode_statement_message(request.opcode, request.get_body(), message).ok()) {
    parameters["consistency_level"] = kConsistencyNames.at(to_underlying(message.options.consistency));
    if (message.options.page_size > 0) parameters["page_size"] = std::to_string(message.options.page_size);
  }
  return parameters;
}

}  // namespace

RequestTrace::RequestTrace(const ClientRequest& request)
    : request_(request),
      start_micros_(static_cast<int64_t>(request.client->loop.read_wall_clock())),
      id_(generate_trace_id(request.client->loop, start_micros_)) {
  add_event(fmt::format("Received {} bytes", request.get_body().size()));
}

void RequestTrace::add_event(std::string activity) {
  if (events_.size() == kMaxEventCount) {
    events_.pop_back();
    ++omitted_count_;
  }
  events_.emplace_back(request_.client->loop.scheduler.get_time() - request_.arrival_time, std::move(activity));
}

void RequestTrace::finish_trace(const absl::Status& status, size_t response_bytes) {
  const ClientState& client = *request_.client;
  const Duration duration = client.loop.scheduler.get_time() - request_.arrival_time;
  if (omitted_count_ > 0) events_.emplace_back(duration, fmt::format("{} events were omitted", omitted_count_));
  // A syntax error may quote a password.
  const std::string error = request_.details != nullptr ? ": " + truncate_text(std::string(status.message())) : "";
  events_.emplace_back(duration,
                       status.ok() ? fmt::format("Sending a result of {} bytes", response_bytes) : "Failed" + error);

  const Topology& topology = *client.loop.topology;
  std::optional<std::string> host;
  std::optional<std::string> port;
  for (const TopologyNode& node : topology.nodes) {
    if (node.node_id != topology.local_node_id) continue;
    host = parse_scalar(TypeKind::kInet, node.cql_host);
    port = encode_number<int32_t>(node.cql_port);
  }
  StoredTrace trace{.role_id = client.role->descriptor.role_id()};
  trace.rows.push_back({id_, split_client_address(client.address).first, "QUERY", host, port, encode_micros(duration),
                        encode_map(list_parameters(request_)), describe_opcode(request_.opcode),
                        encode_number<int64_t>(start_micros_ / 1000)});
  int64_t ticks = 0;
  for (auto& [elapsed, activity] : events_) {
    ticks = std::max(ticks + 1, (start_micros_ + elapsed / std::chrono::microseconds(1)) * kTicksPerMicrosecond);
    trace.rows.push_back({id_, make_timeuuid(ticks, decode_number<uint64_t>(id_.substr(8))), std::move(activity), host,
                          encode_micros(elapsed), port, fmt::format("node {}", to_underlying(topology.local_node_id))});
  }
  client.loop.node.trace_store.add_trace(id_, trace);
}

}  // namespace tidemark::cql

#include "cql/session/frame_dispatcher.h"

#include <algorithm>

#include "base/counter.h"
#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/protocol/request.h"
#include "cql/protocol/response.h"
#include "cql/query/outcome_error.h"
#include "cql/session/frame_preview.h"
#include "cql/session/handshake.h"
#include "cql/session/statement_handler.h"

namespace tidemark::cql {
namespace {

using ClientPointer = std::shared_ptr<ClientState>;

// Cassandra's limit. A longer frame is taken for garbage, and ends the connection.
constexpr size_t kMaxDiscardedBytes = size_t{256} << 20;

const Counter kThrottledRetries("throttled_retries_total",
                                "Retried writes that were refused on arrival because most others had been refused.");

size_t get_body_limit(const ClientState& client) {
  return client.handshake_state == HandshakeState::kReady ? client.loop.node.options.admission.max_request_bytes
                                                          : kMaxHandshakeRequestBytes;
}

void send_error(ClientState& client, const FrameHeader& header, const absl::Status& error) {
  client.send_frame(std::max<StreamId>(header.stream_id, 0), Opcode::kError, encode_error(error));
}

absl::Status make_protocol_error(std::string_view message) { return make_error(ErrorCode::kProtocolError, message); }

absl::Status make_refusal_error(Admission admission) {
  if (admission == Admission::kRedirect) {
    return make_error(ErrorCode::kIsBootstrapping, "The node is shutting down; the request was not executed");
  }
  return make_unavailable_error(Consistency::kQuorum,
                                "The node was stalled or is shutting down; the request was not executed");
}

bool is_statement(Opcode opcode) {
  return opcode == Opcode::kQuery || opcode == Opcode::kPrepare || opcode == Opcode::kExecute ||
         opcode == Opcode::kBatch;
}

// Returns true if it has refused the statement. Under overload most requests end here, so it builds no request.
bool shed_statement(ClientState& client, const FrameHeader& header, std::string_view body) {
  TenantScheduler& scheduler = client.loop.tenant_scheduler;
  if (!scheduler.may_shed_requests() || !is_statement(header.opcode)) [[likely]] {
    return false;
  }
  const std::optional<int64_t> timestamp_micros = peek_timestamp(header.opcode, body);
  const bool is_retry = client.stamper.is_retry(timestamp_micros);
  const std::shared_ptr<Tenant> tenant = preview_tenant(client, header.opcode, body);
  static const absl::Status kError = make_error(ErrorCode::kOverloaded, "Too many requests; this one was not executed");
  if (is_retry && is_write_frame(client, header.opcode, body) && scheduler.throttle_retry(*tenant)) {
    kThrottledRetries.add_count();
    // The first attempt is probably still running.
    client.send_delayed_refusal(header.stream_id, kError);
    record_refusal(client.loop, tenant);
    return true;
  }
  const bool is_late = client.stamper.is_probably_late(timestamp_micros, client.arrival_time);
  if (!scheduler.shed_request(*tenant, &client, is_late, is_retry) || is_topology_query(header.opcode, body) ||
      is_use_frame(client, header.opcode, body)) {
    return false;
  }
  static const std::string kFrame = [] {
    std::string frame;
    const size_t frame_offset = begin_frame(frame, 0, Opcode::kError, 0);
    frame += encode_error(kError);
    finish_frame(frame, frame_offset, false);
    return frame;
  }();
  client.send_prebuilt_frame(header.stream_id, kFrame);
  if (!is_retry) client.stamper.record_shed_request(timestamp_micros);
  record_refusal(client.loop, tenant);
  return true;
}

// Answers a frame whose body cannot be accepted, and returns false.
bool check_header(ClientState& client, const FrameHeader& header) {
  if (header.version != kProtocolVersion) [[unlikely]] {
    // Each driver recognizes a different part of this text, and then steps down to version 4.
    client.has_failed = true;
    send_error(client, header,
               make_protocol_error(fmt::format("Invalid or unsupported protocol version ({0}); the lowest supported "
                                               "version is {1} and the greatest is {1}",
                                               header.version, kProtocolVersion)));
    return false;
  }
  if (header.body_bytes > get_body_limit(client)) [[unlikely]] {
    client.has_failed = client.handshake_state != HandshakeState::kReady || header.body_bytes > kMaxDiscardedBytes;
    client.discarded_bytes = header.body_bytes;
    send_error(client, header,
               make_error(client.has_failed ? ErrorCode::kProtocolError : ErrorCode::kInvalid,
                          fmt::format("Request is too big: length {} exceeds maximum allowed length {}",
                                      header.body_bytes, get_body_limit(client))));
    return false;
  }
  return true;
}

absl::Status check_opcode(const FrameHeader& header, HandshakeState state) {
  if (header.stream_id < 0) return make_protocol_error(fmt::format("Invalid negative stream id {}", header.stream_id));
  switch (header.opcode) {
    case Opcode::kOptions:
      return absl::OkStatus();
    case Opcode::kStartup:
      if (state == HandshakeState::kAwaitingStartup) return absl::OkStatus();
      return make_protocol_error("Unexpected message STARTUP, the connection is already initialized");
    case Opcode::kAuthResponse:
      if (state == HandshakeState::kAwaitingCredentials) return absl::OkStatus();
      return make_protocol_error("Unexpected message AUTH_RESPONSE, no credentials were requested");
    case Opcode::kQuery:
    case Opcode::kPrepare:
    case Opcode::kExecute:
    case Opcode::kBatch:
    case Opcode::kRegister:
      if (state == HandshakeState::kReady) return absl::OkStatus();
      return make_protocol_error(
          fmt::format("Unexpected opcode {:#04x}, expecting {}", to_underlying(header.opcode),
                      state == HandshakeState::kAwaitingStartup ? "STARTUP or OPTIONS" : "authentication"));
    default:
      return make_protocol_error(fmt::format("Unknown request opcode {:#04x}", to_underlying(header.opcode)));
  }
}

// Applies the header's flags to `body`, which then may refer to `expanded`, as may `request_id`.
absl::Status unwrap_body(const ClientState& client, const FrameHeader& header, std::string_view& body,
                         std::string& expanded, std::string_view& request_id) {
  if ((header.flags & kCompressedFlag) != 0 && !body.empty()) {
    if (!client.is_lz4_enabled) return make_protocol_error("The frame is compressed, but STARTUP chose no compression");
    absl::StatusOr<std::string> result = decompress_body(body, get_body_limit(client));
    if (!result.ok()) {
      // After a protocol error, drivers close the connection and resend its other requests.
      return make_error(absl::IsResourceExhausted(result.status()) ? ErrorCode::kInvalid : ErrorCode::kProtocolError,
                        std::string(result.status().message()));
    }
    expanded = *std::move(result);
    body = expanded;
  }
  if ((header.flags & kCustomPayloadFlag) != 0) {
    TIDEMARK_ASSIGN_OR_RETURN(body, read_custom_payload(body, request_id));
  }
  return is_statement(header.opcode) && (header.flags & kTracingFlag) != 0 ? make_unsupported_error("Query tracing")
                                                                           : absl::OkStatus();
}

void dispatch_frame(const ClientPointer& client, const FrameHeader& header, std::string_view body,
                    Admission admission) {
  std::string expanded;
  std::string_view request_id;
  absl::Status status = check_opcode(header, client->handshake_state);
  if (header.flags != 0 && status.ok()) status = unwrap_body(*client, header, body, expanded, request_id);
  if (!status.ok()) return send_error(*client, header, status);
  if (shed_statement(*client, header, body)) return;

  const auto request = std::make_shared<ClientRequest>(client, header, body);
  if (!request_id.empty()) request->request_id = hash_request_id(request_id);
  switch (header.opcode) {
    case Opcode::kOptions:
      // A heartbeat lets an idle connection receive the events of a keyspace that was granted meanwhile.
      if (client->role != nullptr && !client->is_role_current()) client->refresh_role([](const absl::Status&) {});
      return request->send_response(Opcode::kSupported, encode_supported());
    case Opcode::kStartup:
      return handle_startup(*request);
    case Opcode::kAuthResponse:
      return handle_auth_response(request);
    case Opcode::kRegister:
      return handle_register(*request);
    default:
      if (admission == Admission::kAcceptDated)
        admission = request->stamp.has_timestamp() ? Admission::kAccept : Admission::kRefuseLater;
      if (admission == Admission::kRefuseLater && request->is_topology_query()) admission = Admission::kAccept;
      if (admission == Admission::kAccept) {
        submit_statement_request(request);
        // The next frame may conflict with a request that is queued, or whose statements are not yet parsed.
        if (!request->has_footprint()) request->set_footprint(preview_footprint(*request));
        return;
      }
      request->tenant = client->select_tenant(nullptr);
      if (admission == Admission::kRefuseLater) return request->send_delayed_refusal(make_refusal_error(admission));
      request->send_error(make_refusal_error(admission));
  }
}

// Handles the frame at the start of `bytes`. Returns how many bytes it consumed, or zero and in `missing_bytes` how
// many more it needs. `has_exact_end` is as for Session::receive_bytes.
size_t consume_frame(const ClientPointer& client, std::string_view bytes, Admission admission, bool has_exact_end,
                     size_t& missing_bytes) {
  size_t frame_bytes = get_header_size(bytes[0]);
  if (bytes.size() >= frame_bytes) {
    const FrameHeader header = decode_frame_header(bytes);
    if (!check_header(*client, header)) return frame_bytes;
    frame_bytes += header.body_bytes;
    if (bytes.size() >= frame_bytes) {
      if (has_exact_end && bytes.size() == frame_bytes) client->arrival_uncertainty = {};
      dispatch_frame(client, header, bytes.substr(kFrameHeaderBytes, header.body_bytes), admission);
      return frame_bytes;
    }
    // A backlog of large statements is refused without being buffered. Only a statement is that large.
    if (admission != Admission::kAccept && admission != Admission::kAcceptDated &&
        header.body_bytes > kMaxHandshakeRequestBytes) {
      client->discarded_bytes = frame_bytes - bytes.size();
      if (admission == Admission::kRefuseLater && header.stream_id >= 0) {
        client->send_delayed_refusal(header.stream_id, make_refusal_error(admission));
      } else {
        send_error(*client, header, make_refusal_error(admission));
      }
      return bytes.size();
    }
  }
  missing_bytes = frame_bytes - bytes.size();
  return 0;
}

// Refuses the frame that starts with `frame_start`, and discards its next `missing_bytes`.
void refuse_partial_frame(ClientState& client, std::string_view frame_start, size_t missing_bytes) {
  client.discarded_bytes = missing_bytes;
  send_error(client, decode_frame_header(frame_start),
             make_error(ErrorCode::kOverloaded,
                        "The node has no memory for a further large request; the request was not executed"));
}

void begin_partial_frame(ClientState& client, std::string_view bytes) {
  if (!client.may_grow_frame(bytes.size())) return refuse_partial_frame(client, bytes, client.missing_bytes);
  client.extend_partial_frame(bytes);
}

// Adds `bytes` to the client's incomplete frame, and handles the frame if they complete it.
void continue_frame(const ClientPointer& client, std::string_view bytes, Admission admission, bool has_exact_end) {
  if (!client->may_grow_frame(bytes.size())) {
    return refuse_partial_frame(*client, client->take_partial_frame(), client->missing_bytes - bytes.size());
  }
  client->extend_partial_frame(bytes);
  client->missing_bytes -= bytes.size();
  if (client->missing_bytes > 0) return;
  const std::string frame = client->take_partial_frame();
  const size_t consumed_bytes = consume_frame(client, frame, admission, has_exact_end, client->missing_bytes);
  // Only the header may have been completed.
  if (consumed_bytes == 0) return client->extend_partial_frame(frame);
  // A refusal consumes only the header. The body that it discards starts in `frame`, and not in the next input.
  client->discarded_bytes -= std::min(client->discarded_bytes, frame.size() - consumed_bytes);
}

}  // namespace

void dispatch_bytes(const ClientPointer& client, std::string_view bytes, Admission admission, bool has_exact_end) {
  size_t& missing_bytes = client->missing_bytes;
  while (!bytes.empty() && !client->has_failed) {
    size_t consumed_bytes = 0;
    if (client->discarded_bytes > 0) {
      consumed_bytes = std::min(client->discarded_bytes, bytes.size());
      client->discarded_bytes -= consumed_bytes;
    } else if (!client->partial_frame.empty()) {
      consumed_bytes = std::min(missing_bytes, bytes.size());
      continue_frame(client, bytes.substr(0, consumed_bytes), admission,
                     has_exact_end && consumed_bytes == bytes.size());
    } else {
      consumed_bytes = consume_frame(client, bytes, admission, has_exact_end, missing_bytes);
      if (consumed_bytes == 0) begin_partial_frame(*client, std::exchange(bytes, {}));
    }
    bytes.remove_prefix(consumed_bytes);
  }
}

}  // namespace tidemark::cql

#include "cql/session/client_request.h"

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/session/client_state.h"

namespace tidemark::cql {

ClientRequest::ClientRequest(std::shared_ptr<ClientState> client_state, const FrameHeader& header,
                             std::string_view body)
    : client(std::move(client_state)),
      stream_id(header.stream_id),
      opcode(header.opcode),
      arrival_time(client->loop.scheduler.get_time()),
      body_(body) {
  client->pending_bytes += get_size_bytes();
}

void ClientRequest::retain_body() {
  if (body_.data() == retained_body_.data()) return;
  retained_body_ = body_;
  body_ = retained_body_;
}

void ClientRequest::send_response(Opcode response_opcode, std::string_view body,
                                  absl::Span<const std::string> warnings) {
  if (is_started) client->loop.tenant_scheduler.finish_request(*this);
  client->pending_bytes -= get_size_bytes();
  client->send_frame(stream_id, response_opcode, body, warnings);
}

void ClientRequest::send_error(const absl::Status& error) { send_response(Opcode::kError, encode_error(error)); }

void ClientRequest::send_result(const absl::StatusOr<QueryResult>& result) {
  if (!result.ok()) return send_error(result.status());
  // Only a read has a large result, so refusing it loses nothing.
  if (!client->has_output_capacity(result->body.size())) {
    return send_error(
        make_error(ErrorCode::kOverloaded, "The client has not read the responses to its earlier requests"));
  }
  send_response(Opcode::kResult, result->body, result->warnings);
}

}  // namespace tidemark::cql

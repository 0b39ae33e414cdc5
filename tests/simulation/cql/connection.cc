#include "simulation/cql/connection.h"

namespace tidemark::simulation::application {

void Connection::open_connection(ServerDirectory& servers, const std::string& role_name) {
  if (const std::shared_ptr<Server> server = servers.find_server(node_id)) {
    socket_ = server->accept_connection(servers.merges_segments, [weak_self = weak_from_this()](std::string bytes) {
      const std::shared_ptr<Connection> self = weak_self.lock();
      if (self == nullptr) return;
      const bool is_server_running = !self->socket_.expired();  // A crash destroys the socket.
      self->schedule_arrival(self->last_response_time_, [self, is_server_running, bytes = std::move(bytes)] {
        self->is_closed_by_server_ |= bytes.empty() && is_server_running && !self->is_closed_;
        self->handle_input(bytes);
      });
    });
  }
  if (socket_.expired()) return close_connection();
  const auto finish_login = [this](const std::optional<Message>& response) {
    if (!response) return;
    if (response->opcode == cql::Opcode::kError) return close_connection();
    is_logged_in_ = true;
  };
  send_message(encode_startup(), [=, this](const std::optional<Message>& response) {
    if (!response || response->opcode != cql::Opcode::kAuthenticate) return finish_login(response);
    send_message(encode_login(role_name, kPassword), finish_login);
  });
}

void Connection::close_connection() {
  if (std::exchange(is_closed_, true)) return;
  schedule_arrival(last_request_time_, [socket = socket_] {
    if (!socket.expired()) socket.lock()->close_socket();
  });
  for (const auto& [stream_id, handler] : std::exchange(handlers_, {})) handler(std::nullopt);
}

void Connection::stall_connection(Duration duration, bool stalls_requests) {
  Duration& arrival_time = stalls_requests ? last_request_time_ : last_response_time_;
  arrival_time = std::max(arrival_time, simulator_.get_time() + duration);
  stalls_.push_back({simulator_.get_time(), arrival_time, stalls_requests});
}

bool Connection::was_stalled(Duration start_time, Duration end_time, bool stalls_requests) const {
  return std::ranges::any_of(stalls_, [&](const Stall& stall) {
    return stall.stalls_requests == stalls_requests && stall.start_time <= end_time && start_time <= stall.end_time;
  });
}

size_t Connection::send_message(const Message& message, Handler on_response) {
  TIDEMARK_CHECK(!is_closed_ && message_count_ < INT16_MAX, "is_closed={} message_count={}", is_closed_,
                 message_count_);
  const auto stream_id = static_cast<cql::StreamId>(message_count_);
  handlers_[stream_id] = std::move(on_response);
  if (output_.empty()) simulator_.schedule_event({}, [self = shared_from_this()] { self->flush_output(); });
  output_ += encode_frame(stream_id, message);
  return message_count_++;
}

void Connection::schedule_arrival(Duration& last_arrival_time, Task on_arrival) {
  const Duration now = simulator_.get_time();
  last_arrival_time = std::max(last_arrival_time, now + simulator_.draw_duration(one_way_delay_, 2 * one_way_delay_));
  simulator_.schedule_event(last_arrival_time - now, std::move(on_arrival));
}

void Connection::flush_output() {
  while (!output_.empty()) {
    const size_t size_bytes = simulator_.draw_chance(0.7) ? output_.size() : 1 + simulator_.draw_index(output_.size());
    schedule_arrival(last_request_time_, [socket = socket_, bytes = output_.substr(0, size_bytes)] {
      if (!socket.expired()) socket.lock()->receive_bytes(bytes);
    });
    output_.erase(0, size_bytes);
  }
}

void Connection::handle_input(const std::string& bytes) {
  if (bytes.empty()) return close_connection();
  for (ByteReader reader(bytes); !reader.is_at_end() && !is_closed_;) {
    const cql::FrameHeader header = cql::decode_frame_header(reader.read_bytes(cql::kFrameHeaderBytes));
    const Message message{header.opcode, std::string(reader.read_bytes(header.body_bytes))};
    const auto handler = handlers_.extract(header.stream_id);
    if (!reader.is_ok() || handler.empty() || header.flags != 0) {
      throw Violation("node {} sent an unexpected frame: stream_id={} flags={} body={:?}", to_underlying(node_id),
                      header.stream_id, header.flags, message.body);
    }
    handler.mapped()(message);
  }
}

}  // namespace tidemark::simulation::application

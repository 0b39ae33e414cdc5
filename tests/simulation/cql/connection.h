#pragma once

#include "simulation/cql/protocol.h"
#include "simulation/cql/server.h"

namespace tidemark::simulation::application {

// The client's end of a TCP connection: bytes arrive in order, after delays, in arbitrary pieces.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Gets nullopt if the connection ends first.
  using Handler = std::function<void(const std::optional<Message>&)>;

  Connection(Simulator& simulator, NodeId node_id, Duration one_way_delay)
      : node_id(node_id), simulator_(simulator), one_way_delay_(one_way_delay) {}

  // Connects and logs in.
  void open_connection(ServerDirectory& servers, const std::string& role_name);
  // As the client, or as a reset by the network.
  void close_connection();
  // Holds back the bytes that are sent in one direction during `duration`.
  void stall_connection(Duration duration, bool stalls_requests);

  // Returns the number of earlier messages on this connection.
  size_t send_message(const Message& message, Handler on_response);

  [[nodiscard]] bool is_ready() const { return is_logged_in_ && !is_closed_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // Whether the server ended the connection first, and not by a crash.
  [[nodiscard]] bool is_closed_by_server() const { return is_closed_by_server_; }
  // Whether a stall of that direction overlapped the period from `start_time` to `end_time`.
  [[nodiscard]] bool was_stalled(Duration start_time, Duration end_time, bool stalls_requests) const;

  const NodeId node_id;
  // The keyspace of the unqualified names in a request that is sent now, or empty if it is not certain.
  std::string keyspace_name;
  bool is_use_pending = false;

 private:
  struct Stall {
    Duration start_time;
    Duration end_time;
    bool stalls_requests = false;
  };

  // Runs `on_arrival` after the connection's delay, and after the earlier arrivals in that direction.
  void schedule_arrival(Duration& last_arrival_time, Task on_arrival);
  void flush_output();
  void handle_input(const std::string& bytes);

  Simulator& simulator_;
  const Duration one_way_delay_;
  std::weak_ptr<ServerSocket> socket_;
  Duration last_request_time_{};
  Duration last_response_time_{};
  std::vector<Stall> stalls_;
  std::string output_;
  std::map<cql::StreamId, Handler> handlers_;
  size_t message_count_ = 0;
  bool is_logged_in_ = false;
  bool is_closed_ = false;
  bool is_closed_by_server_ = false;
};

}  // namespace tidemark::simulation::application

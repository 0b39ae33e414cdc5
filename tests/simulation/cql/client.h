#pragma once

#include "simulation/cql/call.h"
#include "simulation/cql/connection.h"

namespace tidemark::simulation::application {

struct ClientOptions {
  size_t client_index = 0;
  std::string role_name = kSuperuserName;
  Duration one_way_delay = std::chrono::microseconds(100);
  Duration clock_error{};
  bool sends_timestamps = true;
  size_t max_attempt_count = 1;  // Without the repetitions after Unprepared.
  std::optional<Duration> speculation_delay;
};

// A driver with the settings of docs/drivers.md: one connection per node, and one strictly increasing timestamp per
// call. It resends a call that is not idempotent only after a refusal.
class Client {
 public:
  Client(ServerDirectory& servers, ClientOptions options);

  // Returns a ready connection, to `preferred_node_id` if possible, or null if there is none.
  [[nodiscard]] std::shared_ptr<Connection> find_connection(NodeId preferred_node_id) const;
  void close_connections();  // They are opened again.
  [[nodiscard]] bool is_connected_to_all() const;

  // Sends the first attempt on `connection`, which is ready. `call` must outlive the client. A timestamp in its request
  // is kept.
  void start_call(Call& call, const std::shared_ptr<Connection>& connection, std::function<void()> on_done);

  const ClientOptions options;

 private:
  struct RunningCall {
    Call& call;
    std::function<void()> on_done;
    size_t attempt_count = 0;
    size_t pending_count = 0;
    size_t preparation_count = 0;
  };
  using CallPointer = std::shared_ptr<RunningCall>;

  void open_connections();
  void send_attempt(const CallPointer& running, const std::shared_ptr<Connection>& connection);
  // Returns false if the call may not have another attempt.
  bool try_next_node(const CallPointer& running);
  void schedule_speculation(const CallPointer& running);
  void handle_response(const CallPointer& running, size_t attempt_index, Connection& connection);
  void prepare_and_resend(const CallPointer& running, size_t attempt_index, Connection& connection);
  void prepare_statement(const std::string& text, Connection& connection, std::function<void()> on_done);
  void finish_call(RunningCall& running, std::optional<size_t> answer_index);

  ServerDirectory& servers_;
  Simulator& simulator_;
  std::vector<std::shared_ptr<Connection>> connections_;          // By node.
  std::vector<std::shared_ptr<Connection>> closed_connections_;   // Attempts refer to them.
  std::map<std::string, PreparedStatement> prepared_statements_;  // By text.
  int64_t last_timestamp_micros_ = 0;
};

}  // namespace tidemark::simulation::application

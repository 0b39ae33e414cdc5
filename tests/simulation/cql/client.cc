#include "simulation/cql/client.h"

#include <set>

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;
using cql::ErrorCode;

constexpr Duration kCallTimeout = 12s;
constexpr Duration kReconnectionInterval = 300ms;
constexpr size_t kMaxPreparationCount = 3;

// Zero unless the present timestamp of a correct client lies above a node's upper bound on the cluster time.
Duration measure_cluster_clock_lag(const Cluster& cluster) {
  const auto timestamp_micros = static_cast<int64_t>(cluster.simulator.read_wall_clock({}));
  Duration max_lag{};
  for (const auto& node : cluster.nodes) {
    if (node->get_boot() == nullptr) continue;
    const clock::ClockReference reference = node->get_boot()->clock.read_reference();
    const std::chrono::microseconds start(reference.date_timestamp(timestamp_micros, reference.time).start.micros);
    if (start > reference.latest) max_lag = std::max(max_lag, start - reference.estimate_time());
  }
  return max_lag;
}

}  // namespace

Client::Client(ServerDirectory& servers, ClientOptions options)
    : options(std::move(options)),
      servers_(servers),
      simulator_(servers.cluster.simulator),
      connections_(servers.cluster.nodes.size()) {
  open_connections();
}

void Client::open_connections() {
  for (size_t index = 0; index < connections_.size(); ++index) {
    std::shared_ptr<Connection>& connection = connections_[index];
    if (connection != nullptr && !connection->is_closed()) continue;
    closed_connections_.push_back(connection);
    connection = std::make_shared<Connection>(simulator_, static_cast<NodeId>(index + 1), options.one_way_delay);
    connection->open_connection(servers_, options.role_name);
  }
  simulator_.schedule_event(kReconnectionInterval, [this] { open_connections(); });
}

std::shared_ptr<Connection> Client::find_connection(NodeId preferred_node_id) const {
  for (size_t offset = 0; offset < connections_.size(); ++offset) {
    const auto& connection = connections_[(to_underlying(preferred_node_id) - 1 + offset) % connections_.size()];
    if (connection->is_ready()) return connection;
  }
  return nullptr;
}

void Client::close_connections() {
  for (const std::shared_ptr<Connection>& connection : connections_) connection->close_connection();
}

bool Client::is_connected_to_all() const { return std::ranges::all_of(connections_, &Connection::is_ready); }

void Client::start_call(Call& call, const std::shared_ptr<Connection>& connection, std::function<void()> on_done) {
  call.client_index = options.client_index;
  call.start_time = simulator_.get_time();
  call.cluster_clock_lag = measure_cluster_clock_lag(servers_.cluster);
  if (const std::optional<int64_t>& timestamp_micros = call.request.timestamp_micros) {
    call.clock_error =
        std::chrono::microseconds(*timestamp_micros - static_cast<int64_t>(simulator_.read_wall_clock({})));
  } else if (options.sends_timestamps && call.stamping != Call::Stamping::kOmitted) {
    call.clock_error = options.clock_error;
    const auto wall_micros = static_cast<int64_t>(simulator_.read_wall_clock(options.clock_error));
    last_timestamp_micros_ = std::max(wall_micros, last_timestamp_micros_ + 1);
    call.request.timestamp_micros = call.stamping == Call::Stamping::kWallClock ? wall_micros : last_timestamp_micros_;
  }
  const auto running = std::make_shared<RunningCall>(RunningCall{call, std::move(on_done), 1});
  send_attempt(running, connection);
  if (options.speculation_delay && call.is_idempotent) schedule_speculation(running);
  simulator_.schedule_event(kCallTimeout, [this, running] { finish_call(*running, std::nullopt); });
}

void Client::send_attempt(const CallPointer& running, const std::shared_ptr<Connection>& connection) {
  Call& call = running->call;
  std::vector<const PreparedStatement*> prepared;
  std::set<std::string> unprepared_texts;
  for (const Statement& statement : call.request.statements) {
    const auto entry = call.is_prepared ? prepared_statements_.find(statement.text) : prepared_statements_.end();
    prepared.push_back(entry != prepared_statements_.end() ? &entry->second : nullptr);
    if (call.is_prepared && prepared.back() == nullptr) unprepared_texts.insert(statement.text);
  }
  const size_t index = call.attempts.size();
  const auto columns = prepared.front() != nullptr ? prepared.front()->result_columns : std::vector<Column>();
  const auto record_response = [=, this, &connection = *connection](const std::optional<Message>& message) {
    if (message) {
      running->call.attempts[index].response = decode_response(*message, columns);
      running->call.attempts[index].response_time = simulator_.get_time();
    } else {
      running->call.attempts[index].connection_loss_time = simulator_.get_time();
    }
    handle_response(running, index, connection);
  };
  ++running->pending_count;
  call.attempts.push_back({connection->node_id, connection.get(),
                           connection->send_message(encode_request(call.request, prepared), record_response),
                           simulator_.get_time()});
  // These went as text, and are prepared for later calls.
  for (const std::string& text : unprepared_texts) prepare_statement(text, *connection, [] {});
}

bool Client::try_next_node(const CallPointer& running) {
  const Call& call = running->call;
  if (call.end_time != kNever || call.is_pinned || running->attempt_count >= options.max_attempt_count) return false;
  if (call.stamping == Call::Stamping::kOmitted) return false;
  const auto connection = find_connection(static_cast<NodeId>(to_underlying(call.attempts.back().node_id) + 1));
  if (connection == nullptr) return false;
  ++running->attempt_count;
  simulator_.count_event("further attempt");
  send_attempt(running, connection);
  return true;
}

void Client::schedule_speculation(const CallPointer& running) {
  simulator_.schedule_event(options.speculation_delay.value_or(kCallTimeout), [this, running] {
    if (try_next_node(running)) schedule_speculation(running);
  });
}

void Client::handle_response(const CallPointer& running, size_t attempt_index, Connection& connection) {
  const Call& call = running->call;
  const std::optional<Response> response = call.attempts[attempt_index].response;
  --running->pending_count;
  if (call.end_time != kNever) return;
  if (response && !response->error_code) return finish_call(*running, attempt_index);
  const ErrorCode code = response ? response->error_code.value_or(ErrorCode{}) : ErrorCode::kWriteTimeout;
  if (code == ErrorCode::kUnprepared && running->preparation_count++ < kMaxPreparationCount) {
    return prepare_and_resend(running, attempt_index, connection);
  }
  const bool is_timeout = code == ErrorCode::kWriteTimeout || code == ErrorCode::kReadTimeout;
  const bool is_refusal = code == ErrorCode::kUnavailable || code == ErrorCode::kOverloaded;
  if ((is_refusal || (is_timeout && call.is_idempotent)) && try_next_node(running)) return;
  if (running->pending_count == 0) finish_call(*running, response ? std::optional(attempt_index) : std::nullopt);
}

void Client::prepare_and_resend(const CallPointer& running, size_t attempt_index, Connection& connection) {
  simulator_.count_event("statement prepared again");
  std::set<std::string> texts;
  for (const Statement& statement : running->call.request.statements) texts.insert(statement.text);
  ++running->pending_count;
  const auto resend_after_last = [=, this, &connection, count = std::make_shared<size_t>(texts.size())] {
    if (--*count > 0) return;
    --running->pending_count;
    if (running->call.end_time != kNever) return;
    if (!connection.is_closed()) return send_attempt(running, connection.shared_from_this());
    running->call.attempts[attempt_index].connection_loss_time = simulator_.get_time();
    if (!try_next_node(running) && running->pending_count == 0) finish_call(*running, std::nullopt);
  };
  for (const std::string& text : texts) prepare_statement(text, connection, resend_after_last);
}

void Client::prepare_statement(const std::string& text, Connection& connection, std::function<void()> on_done) {
  connection.send_message(encode_prepare(text),
                          [this, text, on_done = std::move(on_done)](const std::optional<Message>& message) {
                            const Response response = message ? decode_response(*message, {}) : Response();
                            if (response.prepared_id.empty()) {
                              prepared_statements_.erase(text);
                            } else {
                              prepared_statements_[text] = {response.prepared_id, response.columns};
                            }
                            on_done();
                          });
}

void Client::finish_call(RunningCall& running, std::optional<size_t> answer_index) {
  Call& call = running.call;
  if (call.end_time != kNever) return;
  call.end_time = simulator_.get_time();
  call.answer_index = answer_index;
  if (simulator_.is_tracing) fmt::print("{}\n", call.describe_call());
  std::exchange(running.on_done, nullptr)();
}

}  // namespace tidemark::simulation::application

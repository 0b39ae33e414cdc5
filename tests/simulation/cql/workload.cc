#include "simulation/cql/workload.h"

#include <absl/strings/str_replace.h>

#include "model/token.h"

namespace tidemark::simulation::application {

using namespace std::chrono_literals;

// Without faults, timestamps lead the cluster time only while the version lead falls, by at most this much.
constexpr Duration kMaxLeadDecrease = 120ms;

bool is_in_used_shard(std::string_view partition_key) {
  return to_underlying(get_partition_shard(partition_key)) < kUsedShardCount;
}

std::string make_catalog_name(const std::string& prefix) {
  for (int number = 0;; ++number) {
    if (std::string name = prefix + std::to_string(number); is_in_used_shard(name)) return name;
  }
}

Workload::Workload(ServerDirectory& servers, Features features)
    : simulator(servers.cluster.simulator), features(std::move(features)), servers_(servers) {
  clients.emplace_back(servers, ClientOptions());
}

ClientOptions Workload::draw_client_options() const {
  ClientOptions options{.client_index = clients.size(),
                        .role_name = draw_feature(Feature::kRoles, 0.7) ? tenant_name : kSuperuserName,
                        .one_way_delay = simulator.draw_duration(50us, simulator.draw_chance(0.3) ? 10ms : 1ms),
                        .sends_timestamps = !draw_feature(Feature::kNoTimestamps, 0.3)};
  if (draw_feature(Feature::kClockErrors, 0.5)) {
    const Duration max_error = std::array<Duration, 4>{20ms, 200ms, 1s, 9s}.at(simulator.draw_index(4));
    options.clock_error = simulator.draw_duration(-max_error, max_error);
  }
  // Without a timestamp, each attempt is a write of its own.
  if (options.sends_timestamps && draw_feature(Feature::kRetries, 0.8)) {
    options.max_attempt_count = 3;
    if (simulator.draw_chance(0.7)) options.speculation_delay = simulator.draw_duration(5ms, 400ms);
  }
  return options;
}

void Workload::add_clients() {
  for (size_t count = 2 + simulator.draw_index(3); count > 0; --count)
    clients.emplace_back(servers_, draw_client_options());
}

void Workload::start_call(Client& client, const std::shared_ptr<Connection>& connection, Record& record,
                          std::function<void()> on_done) {
  using enum Operation::Kind;
  Call& call = record.call;
  for (const auto& [table, partition, operation] : record.parts) {
    if (operation.kind != kDrop) record.requirements.push_back({&table->exists, cql::ErrorCode::kInvalid});
    if (client.options.role_name != tenant_name) continue;
    if (operation.kind != kRead)
      record.requirements.push_back({&table->keyspace.may_modify, cql::ErrorCode::kUnauthorized});
    if (operation.kind == kRead || operation.kind == kConditionalWrite)
      record.requirements.push_back({&table->keyspace.may_select, cql::ErrorCode::kUnauthorized});
  }
  if (!record.parts.empty() && record.parts.front().operation.kind == kPlainWrite &&
      draw_feature(Feature::kEqualTimestamps, 0.9)) {
    call.stamping = Call::Stamping::kWallClock;
  }
  if (!call.request.timestamp_micros && draw_feature(Feature::kMixedTimestamps, 0.3))
    call.stamping = Call::Stamping::kOmitted;
  if (std::ranges::any_of(record.parts, &Operation::has_increment, &Record::Part::operation)) {
    call.is_idempotent = client.options.sends_timestamps && call.stamping != Call::Stamping::kOmitted &&
                         draw_feature(Feature::kRetries, 0.7);
    call.request.request_id = call.is_idempotent ? std::to_string(++last_value) : "";
  }
  const bool is_data_call = !record.parts.empty() && record.parts.front().partition != nullptr;
  if (is_data_call && !connection->keyspace_name.empty() && call.request.page_size == 0 && simulator.draw_chance(0.7)) {
    call.is_pinned = true;
    for (Statement& statement : call.request.statements)
      absl::StrReplaceAll({{connection->keyspace_name + ".", ""}}, &statement.text);
  } else {
    call.is_prepared = is_data_call && draw_feature(Feature::kPrepared, 0.7);
  }
  ++activity_count;
  client.start_call(call, connection, [this, on_done = std::move(on_done)] {
    on_done();
    --activity_count;
  });
  const Duration injected_lag = servers_.cluster.fault_history.get_max_cluster_time_lag(call.start_time);
  call.cluster_clock_lag = std::min(call.cluster_clock_lag, kMaxLeadDecrease + injected_lag);
}

void Workload::run_later(Duration delay, std::function<void()> task) {
  ++activity_count;
  simulator.schedule_event(delay, [this, task = std::move(task)] {
    task();
    --activity_count;
  });
}

void Workload::wait_for_connection(Client& client, NodeId preferred_node_id,
                                   std::function<void(const std::shared_ptr<Connection>&)> on_connected) {
  if (const auto connection = client.find_connection(preferred_node_id)) return on_connected(connection);
  run_later(100ms, [this, &client, preferred_node_id, on_connected = std::move(on_connected)] {
    wait_for_connection(client, preferred_node_id, on_connected);
  });
}

}  // namespace tidemark::simulation::application

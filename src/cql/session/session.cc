#include "cql/session/session.h"

#include "cql/session/frame_dispatcher.h"
#include "cql/session/statement_handler.h"
#include "cql/system/system_tables.h"

namespace tidemark::cql {
namespace {

catalog::RolePointer make_superuser(const SessionOptions& options) {
  auto role = std::make_shared<catalog::CachedRole>();
  role->descriptor.set_name(options.is_authentication_enabled ? options.superuser_name : "anonymous");
  role->descriptor.set_can_login(true);
  role->descriptor.set_is_superuser(true);
  return role;
}

}  // namespace

NodeState::NodeState(SessionOptions session_options, std::function<void(Task)> post_password_task)
    : options(std::move(session_options)),
      superuser(make_superuser(options)),
      admission(options.admission),
      password_service(std::move(post_password_task)) {
  const auto set_budget = [this](MemoryUse use, size_t max_bytes, size_t uncounted_bytes) {
    memory.get_budget(use).max_bytes = max_bytes;
    memory.get_budget(use).uncounted_bytes = uncounted_bytes;
  };
  // The minimum admits the four listings that a driver sends when it connects.
  const size_t listing_bytes = std::max(memory.limits.max_reserved_bytes, size_t{8} << 20);
  set_budget(MemoryUse::kListings, listing_bytes, kUncountedStatementBytes);
  memory.get_budget(MemoryUse::kListings).has_fallback = false;
  set_budget(MemoryUse::kDefinitions, 5 * listing_bytes, 0);
  set_budget(MemoryUse::kState, options.admission.max_running_bytes, 0);
  set_budget(MemoryUse::kResponses, options.admission.max_output_bytes, 0);
  set_budget(MemoryUse::kStaleIds, options.max_prepared_bytes / 8, size_t{16} << 10);
}

LoopState::LoopState(NodeState& node_state, SessionEnvironment environment,
                     std::shared_ptr<const Topology> initial_topology)
    : node(node_state),
      scheduler(environment.scheduler),
      catalog(environment.catalog),
      read_wall_clock(environment.read_wall_clock ? std::move(environment.read_wall_clock) : clock::read_wall_clock),
      mailbox(std::make_shared<Mailbox>(std::move(environment.post_task))),
      topology(std::move(initial_topology)),
      database(environment.database),
      engine(scheduler, database, catalog, node.memory),
      admission(node.admission, std::move(environment.get_write_pressure)),
      tenant_scheduler(scheduler, admission, node.tenant_accounts, node.options.tenant_quotas,
                       std::move(environment.get_node_load), std::move(environment.enable_preemption),
                       std::move(environment.run_on_worker), std::move(environment.report_demand),
                       run_statement_request) {
  ++node.loop_count;
  for (const std::shared_ptr<const TableSchema>& table : get_system_table_schemas())
    engine.register_virtual_table(table);
}

LoopState::~LoopState() {
  mailbox->close_mailbox();
  --node.loop_count;
}

SessionService::SessionService(SessionOptions options, std::function<void(Task)> post_password_task)
    : state_(std::make_unique<NodeState>(std::move(options), std::move(post_password_task))) {}

SessionService::~SessionService() = default;

void SessionService::set_memory_scarce(bool is_scarce) { state_->admission.is_memory_scarce = is_scarce; }

PasswordService& SessionService::get_password_service() { return state_->password_service; }

SessionHost::SessionHost(SessionService& service, SessionEnvironment environment,
                         std::shared_ptr<const Topology> topology)
    : state_(std::make_unique<LoopState>(*service.state_, std::move(environment), std::move(topology))) {}

SessionHost::~SessionHost() = default;

void SessionHost::update_topology(std::shared_ptr<const Topology> topology) {
  const std::shared_ptr<const Topology> previous = std::exchange(state_->topology, std::move(topology));
  state_->event_publisher.publish_topology_change(*previous, *state_->topology);
}

void SessionHost::publish_node_start(NodeId node_id) {
  for (const TopologyNode& node : state_->topology->nodes) {
    if (node.node_id == node_id) state_->event_publisher.publish_node_event(/*is_status_event=*/true, "UP", node);
  }
}

void SessionHost::start_draining() { state_->tenant_scheduler.start_draining(); }

bool SessionHost::lacks_output_memory() const {
  constexpr Duration kRecentRefusalAge = std::chrono::seconds(2);
  NodeState& node = state_->node;
  const bool has_refused = node.output_refusal_time.load() > state_->scheduler.get_time() - kRecentRefusalAge;
  const MemoryBudget& budget = node.memory.get_budget(MemoryUse::kResponses);
  return budget.reserved_bytes >= budget.max_bytes / (has_refused ? 2 : 1);
}

SessionStatistics SessionHost::get_statistics() const {
  SessionStatistics statistics = state_->statistics;
  statistics.prepared_bytes = state_->prepared_statements.get_size_bytes();
  statistics.tenants = state_->tenant_scheduler.get_tenant_counters();
  statistics.hot_keys = state_->hot_key_sampler.get_hot_keys();
  return statistics;
}

TrafficSample SessionHost::take_traffic_sample() { return state_->traffic_sampler.take_sample(); }

Session::Session(SessionHost& host, Task on_change, std::string client_address)
    : client_(std::make_shared<ClientState>(*host.state_, std::move(on_change))) {
  ++client_->loop.statistics.connection_count;
  client_->address = std::move(client_address);
}

Session::~Session() {
  --client_->loop.statistics.connection_count;
  client_->close_connection();
}

void Session::receive_bytes(std::string_view bytes, Admission admission, MonotonicTime receive_time,
                            MonotonicTime min_receive_time, bool has_exact_end) {
  const MonotonicTime now = client_->loop.scheduler.get_time();
  receive_time = std::min(now, receive_time);
  client_->arrival_time = client_->loop.database.get_hardware_time() - (now - receive_time);
  client_->arrival_uncertainty = receive_time - std::min(receive_time, min_receive_time);
  dispatch_bytes(client_, bytes, admission, has_exact_end);
}

void Session::take_output(std::string& buffer) { client_->take_output(buffer); }

void Session::release_output() { client_->release_output(); }

bool Session::has_output() const { return client_->has_output(); }

bool Session::holds_output_memory() const { return client_->holds_output_memory(); }

bool Session::is_accepting_input() const { return client_->is_accepting_input(); }

size_t Session::get_input_limit() const { return client_->get_input_limit(); }

bool Session::is_within_share() const {
  constexpr size_t kMaxQueuedCount = 64;
  return is_logged_in() && !client_->loop.tenant_scheduler.is_dominant(*client_->select_tenant(nullptr)) &&
         client_->queued_count <= kMaxQueuedCount;
}

bool Session::is_finished() const { return client_->has_failed && !(is_logged_in() && has_pending_requests()); }

bool Session::is_logged_in() const { return client_->handshake_state == HandshakeState::kReady; }

Admission Session::get_drain_admission() const { return client_->driver.drain_admission; }

bool Session::has_pending_requests() const { return client_->pending_bytes > 0; }

}  // namespace tidemark::cql

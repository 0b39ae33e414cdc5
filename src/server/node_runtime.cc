#include "server/node_runtime.h"

#include <algorithm>
#include <thread>

#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "cluster/racks.h"
#include "cql/query/index_terms.h"
#include "lifecycle/renewed_disk_id.h"
#include "net/socket.h"
#include "server/cluster_view.h"
#include "server/startup/stored_record.h"
#include "server/startup/waiting_endpoint.h"
#include "storage/process_memory.h"

namespace tidemark::server {
namespace {

constexpr Duration kDepositTimeout = std::chrono::milliseconds(300);
constexpr Duration kDepositPollInterval = std::chrono::milliseconds(2);

cql::SessionOptions make_session_options(cql::SessionOptions options, const MemoryPlan& memory_plan) {
  options.max_prepared_bytes = memory_plan.prepared_statement_bytes;
  options.admission = memory_plan.admission;
  return options;
}

// `thread_index` is a loop's index, or the loop count for the log writer.
ThreadOptions make_thread_options(const Config& config, size_t thread_index) {
  ThreadOptions options{.poll_duration = config.poll_duration};
  if (!config.dedicated_cores.empty()) options.core = config.dedicated_cores[thread_index];
  return options;
}

}  // namespace

NodeRuntime::NodeRuntime(const Config& config, StopSignal& stop_signal)
    : config_(config),
      memory_plan_(config.memory_limit_bytes, config.loop_count),
      stop_signal_(stop_signal),
      session_service_(make_session_options(config.session, memory_plan_)),
      memory_monitor_(config.memory_limit_bytes, config.data_directory,
                      [this](bool is_scarce) { session_service_.set_memory_scarce(is_scarce); }) {}

NodeRuntime::~NodeRuntime() {
  admin_server_.reset();
  for (const auto& loop : loops_) loop->stop_thread();
  if (control_loop_) control_loop_->stop_thread();
}

absl::StatusOr<std::unique_ptr<NodeRuntime>> NodeRuntime::open_runtime(const Config& config, StopSignal& stop_signal) {
  if (const absl::Status status = reserve_cores(config.dedicated_cores); !status.ok()) {
    return absl::InvalidArgumentError(fmt::format("cannot use dedicated_cores: {}", std::string(status.message())));
  }
  if (!config.dedicated_cores.empty()) storage::retain_free_pages();
  std::unique_ptr<NodeRuntime> node(new NodeRuntime(config, stop_signal));
  TIDEMARK_ASSIGN_OR_RETURN(node->security_, NodeSecurity::load_security(config));
  while (node->loops_.size() < config.loop_count) {
    TIDEMARK_ASSIGN_OR_RETURN(node->loops_.emplace_back(), net::EventLoop::create_loop());
  }
  TIDEMARK_ASSIGN_OR_RETURN(node->control_loop_, net::EventLoop::create_loop());
  WaitingEndpoint waiting_endpoint(config, *node->security_);
  TIDEMARK_ASSIGN_OR_RETURN(const StartupPlan plan, plan_startup(config, waiting_endpoint, stop_signal));
  const cluster::ClusterRecord& record = plan.record;
  TIDEMARK_RETURN_IF_ERROR(run_interruptible_step([&] { return node->open_data_directory(plan); }));
  // Only a check: until the node is ready, clients get a refused connection and use another node.
  TIDEMARK_RETURN_IF_ERROR(net::open_listening_socket(make_socket_address(config.cql_address)).status());
  // The loops would log before start_admin_server fails.
  if (!waiting_endpoint.is_listening())
    TIDEMARK_RETURN_IF_ERROR(net::open_listening_socket(make_socket_address(config.admin_address)).status());
  TIDEMARK_RETURN_IF_ERROR(node->open_network(record));
  TIDEMARK_RETURN_IF_ERROR(node->create_loop_services(record));
  TIDEMARK_RETURN_IF_ERROR(node->create_cluster_services(record));
  for (size_t index = 0; index < config.loop_count; ++index) {
    node->loops_[index]->start_thread(fmt::format("loop-{}", index), make_thread_options(config, index));
  }
  node->control_loop_->start_thread("control");
  TIDEMARK_RETURN_IF_ERROR(node->start_admin_server(waiting_endpoint));
  return node;
}

absl::Status NodeRuntime::open_data_directory(const StartupPlan& plan) {
  is_lineage_known_ = plan.is_lineage_known;
  founding_id_ = std::max(plan.owner.founding_id, plan.record.founding_id());  // Equal, unless one is zero.
  lifecycle::DataDirectoryOptions options{.path = config_.data_directory,
                                          .initial_format = plan.record.active_format(),
                                          .owner = plan.owner,
                                          .new_disk_id = plan.new_disk_id};
  options.row_store.memory_budget_bytes = memory_plan_.row_store_bytes;
  options.log.max_queued_bytes = memory_plan_.log_queue_bytes;
  options.log.min_commit_interval = config_.log_commit_interval;
  options.log.writer_thread = make_thread_options(config_, config_.loop_count);
  options.row_store.max_read_queue_delay = std::chrono::seconds(1);
  options.row_store.indexes.compile_index = cql::compile_index;
  options.row_store.indexes.max_write_entry_bytes = memory_plan_.row_store_bytes / 16;
  options.row_store.indexes.max_index_count =
      memory_plan_.row_store_bytes / 4 / storage::kShardIndexBytes / config_.loop_count;
  options.row_store.loop_count = config_.loop_count;
  options.row_store.on_failure = [this](const absl::Status& failure) { stop_signal_.report_failure(failure); };
  std::vector<lifecycle::LoopBinding> bindings;
  bindings.reserve(loops_.size());
  for (const auto& loop : loops_) {
    bindings.push_back(
        {.scheduler = *loop, .post_task = [&loop = *loop](Task task) { loop.post_task(std::move(task)); }});
  }
  TIDEMARK_ASSIGN_OR_RETURN(data_directory_,
                            lifecycle::DataDirectory::open_directory(std::move(options), std::move(bindings)));
  return store_record(config_, plan.record, *data_directory_);
}

absl::Status NodeRuntime::open_network(const cluster::ClusterRecord& record) {
  std::vector<net::EventLoop*> loops(loops_.size());
  std::transform(loops_.begin(), loops_.end(), loops.begin(), [](const auto& loop) { return loop.get(); });
  loops.push_back(control_loop_.get());
  const net::PeerIdentity identity{
      .cluster_id = record.cluster_id(),
      .node_id = config_.node_id,
      .listen_address = make_socket_address(config_.peer_address),
      .tls_context = security_->get_peer_context(),
      .get_manifest = [this] { return data_directory_->get_manifest(); },
      .on_unsupported_format = [this](const absl::Status& failure) { stop_signal_.report_failure(failure); },
      .format_gate = &data_directory_->get_format_gate(),
      .activate_format = std::bind_front(&NodeRuntime::activate_format, this),
      .get_founding_id = [this] { return founding_id_.load(); },
      .max_queued_bytes = memory_plan_.message_queue_bytes};
  const auto handler = [this](const net::IncomingMessage& message) { handle_message(message); };
  TIDEMARK_ASSIGN_OR_RETURN(network_, net::PeerNetwork::open_network(identity, loops, handler));
  if (is_lineage_known_) network_->get_directory().set_addresses(make_peer_addresses(record));
  member_tokens_ = std::make_unique<MemberTokens>(*loops_.front(), network_->get_transport(0));
  return absl::OkStatus();
}

absl::Status NodeRuntime::create_loop_services(const cluster::ClusterRecord& record) {
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t disk_id,
                            lifecycle::load_disk_id(*data_directory_, data_directory_->get_log(0).get_disk_id()));
  disk_identity_ =
      std::make_unique<DiskIdentity>(config_, record.cluster_id(), disk_id, *data_directory_, stop_signal_);
  catalog_cache_ = catalog::create_node_cache({.max_cache_bytes = memory_plan_.catalog_cache_bytes});
  const SharedServices shared{.config = config_,
                              .memory_plan = memory_plan_,
                              .stop_signal = stop_signal_,
                              .data_directory = *data_directory_,
                              .disk_identity = *disk_identity_,
                              .network = *network_,
                              .clock = clock_,
                              .session_service = session_service_,
                              .shard_owners = shard_owners_,
                              .catalog_cache = catalog_cache_,
                              .client_tls_context = security_->get_client_context(),
                              // Clients must not exhaust the descriptors that storage and peers need.
                              .max_client_count = raise_descriptor_limit() / 2 / loops_.size()};
  for (const auto& loop : loops_) {
    services_.push_back(std::make_unique<LoopServices>(shared, *loop, services_.size(), record));
    services_.back()->shard_host->set_rack_members(cluster::list_rack_members(record, config_.node_id));
    services_.back()->shard_host->set_witnesses(cluster::list_neighbors(record, config_.node_id, 2));
    shard_owners_.push_back({.loop = loop.get(), .client = services_.back()->shard_host.get()});
  }
  return absl::OkStatus();
}

absl::Status NodeRuntime::create_cluster_services(const cluster::ClusterRecord& record) {
  TIDEMARK_ASSIGN_OR_RETURN(std::string stored_ceiling,
                            read_state_file(storage::get_posix_file_system(), config_, clock::kCeilingFileName));
  const auto make_file_writer = [this](const char* name, net::EventLoop& loop) {
    return [this, name, &loop](std::string contents, Task on_durable) {
      data_directory_->write_state_file_async(
          name, std::move(contents),
          [&loop, on_durable = std::move(on_durable)]() mutable { loop.post_task(std::move(on_durable)); });
    };
  };
  membership_ = std::make_unique<cluster::Membership>(
      cluster::MembershipEnvironment{
          .node_id = config_.node_id,
          .scheduler = *loops_.front(),
          .transport = network_->get_transport(0),
          .persist_record = make_file_writer(cluster::kRecordFileName, *loops_.front()),
          .on_change = [this] { handle_membership_change(); },
          .on_unsupported_format = [this](const absl::Status& failure) { stop_signal_.report_failure(failure); },
          .on_member_start = [this](NodeId node_id) { handle_member_start(node_id); },
          .on_adoption = std::bind_front(&NodeRuntime::update_routes, this)},
      record);
  clock_synchronizer_ = clock::ClockSynchronizer::start_synchronizer(
      {.node_id = config_.node_id,
       .scheduler = *control_loop_,
       .transport = network_->get_transport(loops_.size()),
       .clock = clock_,
       .stored_ceiling = std::move(stored_ceiling),
       .persist_ceiling = make_file_writer(clock::kCeilingFileName, *control_loop_),
       .read_boot_time = clock::read_boot_time,
       .link_settings = {config_.timely_age, config_.link_floor}},
      record);
  server_replacer_ = std::make_unique<clock::ServerReplacer>(
      clock::ServerReplacerEnvironment{.node_id = config_.node_id,
                                       .scheduler = *loops_.front(),
                                       .membership = *membership_,
                                       .synchronizer = *clock_synchronizer_,
                                       .register_client = {*loops_.front(), services_.front()->router}});
  rebalancer_ = std::make_unique<cluster::Rebalancer>(cluster::RebalancerEnvironment{
      .node_id = config_.node_id,
      .scheduler = *loops_.front(),
      .transport = network_->get_transport(0),
      .membership = *membership_,
      .register_client = {*loops_.front(), services_.front()->router},
      .visit_replica_statuses = [this](const auto& visitor) { visit_replica_statuses(visitor); },
      .options = config_.rebalance,
      .rack = config_.rack,
      .measure_disk_usage = std::bind_front(&NodeRuntime::measure_disk_usage, this)});
  const cluster::NeighborEnvironment neighbor_environment{
      .node_id = config_.node_id,
      .scheduler = *loops_.front(),
      .transport = network_->get_transport(0),
      .log = data_directory_->get_log(0),
      .disk_evidence = disk_identity_->get_evidence(),
      .report_old_disk = std::bind_front(&DiskIdentity::report_old_disk, disk_identity_.get())};
  mark_exchange_ = std::make_unique<cluster::MarkExchange>(neighbor_environment, record);
  password_exchange_ = std::make_unique<PasswordExchange>(*loops_.front(), network_->get_transport(0),
                                                          session_service_.get_password_service());
  token_exchange_ = std::make_unique<cluster::TokenExchange>(neighbor_environment, record);
  if (!disk_identity_->trusts_earlier_boots()) token_exchange_->ignore_token();
  return absl::OkStatus();
}

void NodeRuntime::visit_replica_statuses(const cluster::ReplicaStatusVisitor& visitor) {
  for (const auto& services : services_) {
    services->loop.post_task([this, &host = *services->shard_host, visitor] {
      loops_.front()->post_task([visitor, statuses = host.get_replica_statuses()] { visitor(statuses); });
    });
  }
}

void NodeRuntime::measure_disk_usage(Callback<cluster::DiskUsage> on_done) {
  disk_usage_reader_.post_task([this, on_done = std::move(on_done)]() mutable {
    const auto space = storage::get_posix_file_system().get_volume_space(config_.data_directory);
    if (!space.ok()) return;
    const cluster::DiskUsage usage{static_cast<double>(data_directory_->get_row_store().get_statistics().disk_bytes),
                                   static_cast<double>(space->free_bytes)};
    loops_.front()->post_task([usage, on_done = std::move(on_done)]() mutable { on_done(usage); });
  });
}

absl::Status NodeRuntime::start_admin_server(WaitingEndpoint& waiting_endpoint) {
  NodeHandles handles{.config = config_,
                      .data_directory = *data_directory_,
                      .clock = clock_,
                      .control_loop = *control_loop_,
                      .clock_synchronizer = *clock_synchronizer_,
                      .membership = *membership_,
                      .security = *security_,
                      .member_tokens = *member_tokens_,
                      .is_accepting_clients = [this] { return is_accepting_clients_.load(); },
                      .is_connected = [this] { return is_connected_.load(); },
                      .catalog_cache = catalog_cache_};
  for (size_t index = 0; index < services_.size(); ++index) {
    LoopServices& services = *services_[index];
    handles.loops.push_back(
        {.loop = services.loop,
         .transport = network_->get_transport(index),
         .list_unreachable_nodes = [this, index] { return network_->list_unreachable_nodes(index); },
         .shard_host = *services.shard_host,
         .router = services.router,
         .scrubber = services.scrubber,
         .session_host = services.session_host,
         .catalog = services.statements.catalog_host->get_catalog(),
         .database = services.statements.database,
         .clients = services.clients});
  }
  handles_ = std::make_unique<NodeHandles>(std::move(handles));
  TIDEMARK_ASSIGN_OR_RETURN(admin_server_, AdminServer::start_server(*handles_, waiting_endpoint.release_server()));
  return absl::OkStatus();
}

void NodeRuntime::connect_peers() {
  // The directory may have missed the finalization. Until its lineage is known, it may be of another cluster.
  if (const absl::Status status = data_directory_->activate_format(format::kOldestActiveFormat); !status.ok())
    return stop_signal_.report_failure(status);
  loops_.front()->run_task_and_wait([this] {
    update_peer_addresses();
    network_->start_accepting();
    membership_->start_gossip();
    rebalancer_->start_rounds();
    server_replacer_->start_rounds();
    mark_exchange_->start_rounds();
    token_exchange_->start_redeeming();
    if (config_.session.is_authentication_enabled) {
      password_exchange_->request_digests(membership_->get_record(), config_.node_id);
    }
  });
  is_connected_ = true;
  identity_monitor_ = std::make_unique<IdentityMonitor>(*handles_, stop_signal_);
}

void NodeRuntime::start_replay() {
  size_t loop_index = 0;
  run_on_all_loops([&](LoopServices& services) {
    services.shard_host->start_recovery([this, &services, shard_ids = list_loop_shards(loop_index++, loops_.size())] {
      services.scrubber.get_damage_repairer().start_repairs(shard_ids);
      ++recovered_loop_count_;
    });
  });
}

absl::Status NodeRuntime::start_accepting_clients() {
  TIDEMARK_ASSIGN_OR_RETURN(net::FileDescriptor socket,
                            net::open_listening_socket(make_socket_address(config_.cql_address)));
  loops_.front()->run_task_and_wait([&] {
    client_listener_ =
        std::make_unique<net::Listener>(*loops_.front(), std::move(socket),
                                        [this](net::FileDescriptor client) { distribute_client(std::move(client)); });
    membership_->announce_start();
  });
  is_accepting_clients_ = true;
  return absl::OkStatus();
}

void NodeRuntime::stop_accepting_clients() {
  is_accepting_clients_ = false;
  loops_.front()->run_task_and_wait([this] { client_listener_.reset(); });
}

void NodeRuntime::deposit_shutdown_token() {
  loops_.front()->run_task_and_wait([this] { token_exchange_->deposit_token(); });
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kDepositTimeout;
  for (bool is_pending = true; is_pending && std::chrono::steady_clock::now() < deadline;) {
    std::this_thread::sleep_for(kDepositPollInterval);
    loops_.front()->run_task_and_wait([&] { is_pending = token_exchange_->is_deposit_pending(); });
  }
}

void NodeRuntime::distribute_client(net::FileDescriptor socket) {
  LoopServices& services = *services_[next_client_loop_index_++ % services_.size()];
  services.loop.post_task(
      [&services, socket = std::move(socket)]() mutable { services.clients.add_connection(std::move(socket)); });
}

bool NodeRuntime::check_all_loops(const std::function<bool(LoopServices&)>& predicate) {
  bool holds = true;
  run_on_all_loops([&](LoopServices& services) { holds = holds && predicate(services); });
  return holds;
}

void NodeRuntime::run_on_all_loops(const std::function<void(LoopServices&)>& action) {
  for (const auto& services : services_) services->loop.run_task_and_wait([&] { action(*services); });
}

void NodeRuntime::handle_message(const net::IncomingMessage& message) {
  // Protocol::kClock arrives on the control loop, which has no element in services_.
  switch (message.protocol) {
    case Protocol::kReplication:
      services_[message.loop_index]->shard_host->handle_message(message.sender_id, message.shard_id, message.payload);
      break;
    case Protocol::kCatalog:
      services_[message.loop_index]->statements.catalog_host->handle_message(message.payload);
      break;
    case Protocol::kClock:
      clock_synchronizer_->handle_message(message.sender_id, message.payload);
      break;
    case Protocol::kGossip:
      if (message.loop_index == 0) membership_->handle_message(message.sender_id, message.payload);
      break;
    case Protocol::kRebalance:
      if (message.loop_index == 0) rebalancer_->handle_message(message.sender_id, message.payload);
      break;
    case Protocol::kShutdownToken:
      if (message.loop_index == 0) token_exchange_->handle_message(message.sender_id, message.payload);
      break;
    case Protocol::kDiskMark:
      if (message.loop_index == 0) mark_exchange_->handle_message(message.sender_id, message.payload);
      break;
    case Protocol::kVerifiedPasswords:
      if (message.loop_index == 0) password_exchange_->handle_message(message.sender_id, message.payload);
      break;
    case Protocol::kMemberToken:
      if (message.loop_index == 0) member_tokens_->handle_message(message.sender_id, message.payload);
      break;
    default:  // Of a later release.
      break;
  }
}

void NodeRuntime::handle_member_start(NodeId node_id) {
  for (const auto& services : services_) {
    services->loop.post_task([&host = services->session_host, node_id] { host.publish_node_start(node_id); });
  }
}

void NodeRuntime::activate_format(format::FormatVersion format, Task on_done) {
  format_activator_.post_task([this, format, on_done = std::move(on_done)]() mutable {
    const absl::Status status = data_directory_->activate_format(format);
    // On a full disk, the next message in that format causes another attempt.
    if (!status.ok() && !absl::IsResourceExhausted(status)) stop_signal_.report_failure(status);
    on_done();
  });
}

void NodeRuntime::update_peer_addresses() {
  absl::flat_hash_map<NodeId, net::SocketAddress> addresses = adopted_addresses_;
  addresses.merge(make_peer_addresses(membership_->get_record()));
  network_->get_directory().set_addresses(std::move(addresses));
}

// Does not wait for the record to be durable, so that a node with a full disk still reaches replicas that have moved.
void NodeRuntime::update_routes(const cluster::ClusterRecord& adopted_record) {
  adopted_addresses_ = make_peer_addresses(adopted_record);
  update_peer_addresses();
  for (size_t loop_index = 0; loop_index < services_.size(); ++loop_index) {
    services_[loop_index]->loop.post_task(
        [&host = *services_[loop_index]->shard_host,
         assignments = make_loop_assignments(adopted_record, loop_index, services_.size())] {
          for (const auto& [shard_id, assignment] : assignments) host.update_routes(shard_id, assignment);
        });
  }
}

void NodeRuntime::handle_membership_change() {
  const cluster::ClusterRecord& record = membership_->get_record();
  if (const absl::Status removal = cluster::check_not_removed(record, config_.node_id); !removal.ok()) {
    // A departed member still serves its clients while it drains.
    if (cluster::find_member(record, config_.node_id) == nullptr) return stop_signal_.report_failure(removal);
    has_departed_ = true;
  }
  control_loop_->post_task([this, record] { clock_synchronizer_->update_servers(record); });
  mark_exchange_->select_neighbors(record);
  token_exchange_->select_holders(record);
  if (founding_id_ == 0) founding_id_ = record.founding_id();
  update_peer_addresses();
  if (!data_directory_->get_format_gate().is_active(record.active_format())) {
    activate_format(record.active_format(), [] {});
  }
  const std::shared_ptr<const cql::Topology> topology = make_topology(
      record, config_.node_id, [this](NodeId node_id) { return membership_->is_live(node_id); }, topology_.get());
  topology_ = topology;
  const std::vector<NodeId> witness_ids = cluster::list_neighbors(record, config_.node_id, 2);
  for (size_t loop_index = 0; loop_index < services_.size(); ++loop_index) {
    LoopServices& services = *services_[loop_index];
    services.loop.post_task([this, &services, topology,
                             assignments = make_loop_assignments(record, loop_index, services_.size()),
                             rack_member_ids = cluster::list_rack_members(record, config_.node_id), witness_ids] {
      services.shard_host->set_rack_members(rack_member_ids);
      services.shard_host->set_witnesses(witness_ids);
      // A member that `tidemark recover` has removed may hold the last copy of some writes, so it deletes nothing.
      if (!has_departed_) services.update_assignments(assignments);
      services.session_host.update_topology(topology);
    });
  }
}

}  // namespace tidemark::server

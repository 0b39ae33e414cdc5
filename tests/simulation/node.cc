#include "simulation/node.h"

#include "base/status_macros.h"
#include "cql/query/index_terms.h"
#include "support/cluster_records.h"

namespace tidemark::simulation {

Node::Node(Simulator& simulator, Network& network, NodeId node_id, NodeOptions options, Assignments assignments)
    : simulator_(simulator),
      network_(network),
      node_id_(node_id),
      options_(std::move(options)),
      offline_process_(simulator),
      disk_{.assignments = std::move(assignments), .record = test::make_record(kReplicaCount)} {
  options_.store.format_gate = &format_gate;
  options_.store.indexes.compile_index = cql::compile_index;
  erase_disk();
  disk_.is_founding_disk = true;
}

void Node::erase_disk() {
  disk_.files = std::make_unique<storage::MemoryFileSystem>(simulator_.generate_random());
  disk_.store.reset();
  disk_.renewed_disk_id = 0;
  disk_.is_founding_disk = false;
}

Disk Node::copy_disk() {
  std::unique_ptr<storage::MemoryStore> store = capture_store();
  Disk copy{disk_.files->clone_disk(), std::move(store), disk_.assignments, disk_.clock_ceiling, disk_.record};
  copy.files->simulate_power_loss();
  // A copy that is restored in place keeps the directory's inode.
  copy.directory_id = simulator_.draw_chance(0.5) ? disk_.directory_id : simulator_.generate_random();
  copy.renewed_disk_id = disk_.renewed_disk_id;
  copy.is_founding_disk = disk_.is_founding_disk;
  return copy;
}

std::unique_ptr<storage::MemoryStore> Node::capture_store() {
  if (!boot_) return disk_.store ? disk_.store->clone_after_crash(offline_process_) : nullptr;
  // Unflushed writes reach the disk only in a flush, which begins with a sync of the journal.
  const bool is_flushing = simulator_.draw_chance(0.7) && boot_->lifecycle->sync_journal();
  return boot_->store->clone_after_crash(offline_process_, is_flushing);
}

absl::Status Node::open_disk(Boot& boot) {
  TIDEMARK_ASSIGN_OR_RETURN(auto journal, TableLifecycle::open_journal(*disk_.files));
  TIDEMARK_ASSIGN_OR_RETURN(boot.log, storage::SimulatedLog::open_log(boot.process, *disk_.files, options_.log));
  boot.store = disk_.store ? std::exchange(disk_.store, nullptr)->clone_after_crash(boot.process)
                           : std::make_unique<storage::MemoryStore>(boot.process, options_.store);
  boot.lifecycle = std::make_unique<TableLifecycle>(boot.process, std::move(journal), *boot.store, *boot.log);
  return absl::OkStatus();
}

void Node::start_node() {
  if (boot_ || is_retired) return;
  simulator_.record_event("boot", fmt::format("node {}", to_underlying(node_id_)));
  auto boot = std::make_unique<Boot>(simulator_, network_, node_id_);
  const absl::Status status = open_disk(*boot);
  if (absl::IsResourceExhausted(status) || absl::IsInternal(status)) return;  // An injected disk fault.
  if (absl::IsDataLoss(status)) return handle_lost_disk(status.ToString());
  if (!status.ok()) throw Violation("cannot open the disk: {}", status.ToString());
  boot_ = std::move(boot);
  network_.set_receiver(node_id_, [this](NodeId sender_id, const Route& route, std::string message) {
    boot_->process.run_task(
        [this, sender_id, route, message = std::move(message)] { handle_message(sender_id, route, message); });
  });
  start_services();
}

std::function<void(const std::string&)> Node::defer_report(void (Node::*handler)(const std::string&)) {
  return [this, handler, boot_id = boot_->log->get_boot_id()](const std::string& reason) {
    simulator_.schedule_event({}, [=, this] {
      if (boot_ && boot_->log->get_boot_id() == boot_id) (this->*handler)(reason);
    });
  };
}

void Node::start_disk_checks() {
  Boot& boot = *boot_;
  const uint64_t disk_id = disk_.renewed_disk_id != 0 ? disk_.renewed_disk_id : boot.log->get_disk_id();
  boot.disk_evidence =
      std::make_unique<replication::DiskEvidence>(*boot_record_, disk_.directory_id, disk_id, *boot.log);
  const cluster::NeighborEnvironment environment{node_id_,  boot.process,        boot.transport,
                                                 *boot.log, *boot.disk_evidence, defer_report(&Node::handle_old_disk)};
  cluster::ClusterRecord neighbors;
  for (cluster::Member member : test::make_members(options_.neighbor_node_count)) {
    member.set_state(cluster::Member::ACTIVE);
    *neighbors.add_members() = std::move(member);
  }
  boot.mark_exchange = std::make_unique<cluster::MarkExchange>(environment, neighbors);
  boot.token_exchange = std::make_unique<cluster::TokenExchange>(environment, neighbors);
  boot.message_handlers[Protocol::kDiskMark] =
      std::bind_front(&cluster::MarkExchange::handle_message, boot.mark_exchange.get());
  boot.message_handlers[Protocol::kShutdownToken] =
      std::bind_front(&cluster::TokenExchange::handle_message, boot.token_exchange.get());
  boot.mark_exchange->start_rounds();
  boot.token_exchange->start_redeeming();
}

void Node::start_services() {
  start_disk_checks();
  Boot& boot = *boot_;
  boot.synchronizer = clock::ClockSynchronizer::start_synchronizer(
      {.node_id = node_id_,
       .scheduler = boot.process,
       .transport = boot.transport,
       .clock = boot.clock,
       .stored_ceiling = disk_.clock_ceiling,
       .persist_ceiling =
           [this, &boot](std::string ceiling, Task on_durable) {
             boot.process.schedule_task(options_.log.max_delay, [this, ceiling = std::move(ceiling),
                                                                 on_durable = std::move(on_durable)]() mutable {
               disk_.clock_ceiling = ceiling;
               on_durable();
             });
           },
       .read_wall_time = [this] { return read_wall_clock(); }},
      disk_.record);
  boot.host = replication::ShardHost::create_host({.node_id = node_id_,
                                                   .region = get_region(node_id_),
                                                   .scheduler = boot.process,
                                                   .transport = boot.transport,
                                                   .log = *boot.log,
                                                   .store = boot.lifecycle->get_store(),
                                                   .disk_evidence = *boot.disk_evidence,
                                                   .read_clock = [&boot] { return boot.clock.read_clock(); },
                                                   .report_lost_disk = defer_report(&Node::handle_lost_disk),
                                                   .report_old_disk = defer_report(&Node::handle_old_disk),
                                                   .options = options_.replication,
                                                   .format_gate = format_gate,
                                                   .is_founding_disk = disk_.is_founding_disk},
                                                  disk_.assignments);
  if (options_.has_database) start_database();
  for (const auto& listener : boot_listeners) listener(*this);
  boot.host->start_recovery([&boot] { boot.is_log_replayed = true; });
}

void Node::start_database() {
  Boot& boot = *boot_;
  boot.database = std::make_unique<coordination::NodeDatabase>(
      coordination::DatabaseEnvironment{.scheduler = boot.process,
                                        .shard_client = *boot.host,
                                        .clock = boot.clock,
                                        .version_assigner = {boot.clock, node_id_, boot.log->get_boot_id(), 0},
                                        .format_gate = format_gate,
                                        .region = get_region(node_id_)});
  boot.intent_resolver = std::make_unique<batch::IntentResolver>(
      get_region(node_id_), boot.process, *boot.host, boot.lifecycle->get_store(), boot.database->get_batch_writer());
  boot.host->register_service(replication::ServiceId::kBatch, *boot.intent_resolver);
  boot.host->register_intent_source(*boot.intent_resolver);
}

void Node::handle_message(NodeId sender_id, const Route& route, std::string_view message) {
  if (route.protocol == Protocol::kReplication) return boot_->host->handle_message(sender_id, route.shard_id, message);
  if (route.protocol == Protocol::kClock) return boot_->synchronizer->handle_message(sender_id, message);
  boot_->message_handlers.at(route.protocol)(sender_id, message);
}

void Node::handle_lost_disk(const std::string& reason) {
  simulator_.record_event("lost disk detected", fmt::format("node {}: {}", to_underlying(node_id_), reason));
  on_lost_disk(reason);
  crash_node(false);
  erase_disk();
  start_node();
}

void Node::handle_old_disk(const std::string& reason) {
  simulator_.record_event("old disk detected", fmt::format("node {}: {}", to_underlying(node_id_), reason));
  on_old_disk(reason);
  crash_node(false);
  disk_.renewed_disk_id = simulator_.generate_random();
  start_node();
}

void Node::shut_down_node() {
  if (is_responsive()) {
    boot_->token_exchange->deposit_token();
    set_paused(true);
    simulator_.run_for(std::chrono::milliseconds(5));
  }
  crash_node(true);
}

void Node::crash_node(bool loses_power) {
  if (loses_power) {
    boot_record_->disk_id = 0;
    boot_record_->token_holder_ids[0] = NodeId{};
  }
  if (!boot_) return;
  network_.set_receiver(node_id_, nullptr);
  if (simulator_.draw_chance(0.2)) disk_.files->crash_after(simulator_.draw_index(8));  // Inside the journal's sync.
  disk_.store = capture_store();
  if (!disk_.files->has_crashed()) disk_.files->crash_after(simulator_.draw_index(2));
  boot_->log->write_queued_batches();
  boot_.reset();
  if (loses_power) return disk_.files->simulate_power_loss();
  disk_.files->restart_process();
}

void Node::set_paused(bool is_paused) {
  if (!boot_ || boot_->process.is_paused() == is_paused) return;
  network_.set_silent(node_id_, is_paused);
  boot_->process.set_paused(is_paused);
}

void Node::update_assignments(const Assignments& assignments) {
  if (!is_responsive() || is_record_frozen) return;
  disk_.assignments = assignments;
  for (const auto& [shard_id, assignment] : assignments) boot_->host->update_assignment(shard_id, assignment);
}

std::optional<replication::ReplicaStatus> Node::find_replica_status(ShardId shard_id) const {
  if (!boot_) return std::nullopt;
  for (const replication::ReplicaStatus& status : boot_->host->get_replica_statuses()) {
    if (status.shard_id == shard_id) return status;
  }
  return std::nullopt;
}

}  // namespace tidemark::simulation

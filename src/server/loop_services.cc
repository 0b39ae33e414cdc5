#include "server/loop_services.h"

#include "cluster/founding.h"
#include "model/store_name.h"
#include "server/cluster_view.h"

namespace tidemark::server {
namespace {

RegionIndex get_local_region(const SharedServices& shared, const cluster::ClusterRecord& record) {
  return static_cast<RegionIndex>(cluster::find_member(record, shared.config.node_id)->region());
}

std::unique_ptr<replication::ShardHost> create_shard_host(const SharedServices& shared, net::EventLoop& loop,
                                                          size_t loop_index, const cluster::ClusterRecord& record) {
  return replication::ShardHost::create_host(
      {.node_id = shared.config.node_id,
       .region = get_local_region(shared, record),
       .scheduler = loop,
       .transport = shared.network.get_transport(loop_index),
       .log = shared.data_directory.get_log(loop_index),
       .store = shared.data_directory.get_replica_store(loop_index),
       .disk_evidence = shared.disk_identity.get_evidence(),
       .read_clock = [&clock = shared.clock] { return clock.read_clock(); },
       .report_lost_disk = [&stop_signal = shared.stop_signal](
                               const std::string& reason) { stop_signal.report_failure(absl::DataLossError(reason)); },
       .report_old_disk = std::bind_front(&DiskIdentity::report_old_disk, &shared.disk_identity),
       .options = {.log_cap_bytes = shared.config.log_cap_bytes,
                   .max_pending_bytes = shared.memory_plan.pending_entry_bytes,
                   .max_waiting_read_bytes = shared.memory_plan.waiting_read_bytes,
                   .max_transfer_bytes = shared.memory_plan.transfer_bytes,
                   .move_bytes_per_second = shared.config.move_bytes_per_second},
       .format_gate = shared.data_directory.get_format_gate(),
       .is_founding_disk =
           is_founding_disk(record, shared.config.node_id, shared.data_directory.get_log(loop_index).get_disk_id())},
      make_loop_assignments(record, loop_index, shared.config.loop_count));
}

cql::NodeLoad get_node_load(const std::vector<coordination::ShardOwner>& owners) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  MonotonicTime oldest_time = now;
  Duration blocked_time{};
  for (const coordination::ShardOwner& owner : owners) {
    oldest_time = std::min(oldest_time, owner.loop->get_first_post_time());
    blocked_time += owner.loop->get_blocked_time();
  }
  return {.lag = now - oldest_time, .blocked_time = blocked_time / std::ssize(owners)};
}

void run_on_worker(WorkerPool& workers, net::EventLoop& loop, Task computation, Task on_done) {
  workers.post_task([&loop, computation = std::move(computation), on_done = std::move(on_done)]() mutable {
    computation();
    loop.post_task([computation = std::move(computation), on_done = std::move(on_done)]() mutable { on_done(); });
  });
}

}  // namespace

LoopServices::LoopServices(const SharedServices& shared, net::EventLoop& event_loop, size_t loop_index,
                           const cluster::ClusterRecord& record)
    : node_id(shared.config.node_id),
      loop(event_loop),
      shard_host(create_shard_host(shared, loop, loop_index, record)),
      router(loop, shared.shard_owners),
      statements(
          {.node_id = node_id,
           .region = get_local_region(shared, record),
           .loop_index = loop_index,
           .loop_count = shared.config.loop_count,
           .scheduler = loop,
           .transport = shared.network.get_transport(loop_index),
           .log = shared.data_directory.get_log(loop_index),
           .store = shared.data_directory.get_replica_store(loop_index),
           .shard_host = *shard_host,
           .shard_client = router,
           .clock = shared.clock,
           .format_gate = shared.data_directory.get_format_gate(),
           .catalog_cache = shared.catalog_cache,
           .catalog_options = {.default_max_table_count = shared.config.session.tenant_quotas.max_tables_per_keyspace},
           .serial_budget_bytes = shared.config.memory_limit_bytes / 128 / shared.config.loop_count}),
      scrubber(
          {.scheduler = loop,
           .shard_client = router,
           .store = shared.data_directory.get_replica_store(loop_index),
           .find_replica_status = [this](ShardId shard_id) { return shard_host->find_replica_status(shard_id); },
           .read_clock = [&clock = shared.clock] { return clock.read_clock(); },
           .is_store_explained = [&directory = shared.data_directory](
                                     const StoreName& store_name) { return directory.is_store_explained(store_name); },
           .is_store_dropped = std::bind_front(&lifecycle::JournaledStore::is_store_dropped,
                                               &shared.data_directory.get_replica_store(loop_index))},
          get_local_region(shared, record),
          // One range per second for the whole node.
          {.pass_interval = shared.config.scrub_interval,
           .range_interval = std::chrono::seconds(shared.config.loop_count)}),
      session_host(
          shared.session_service,
          {.scheduler = loop,
           .database = statements.database,
           .catalog = statements.catalog_host->get_catalog(),
           .post_task = [this](Task task) { loop.post_task(std::move(task)); },
           .get_node_load = [&owners = shared.shard_owners] { return get_node_load(owners); },
           .run_on_worker =
               [this](Task computation, Task on_done) {
                 run_on_worker(statement_workers, loop, std::move(computation), std::move(on_done));
               },
           .get_write_pressure = [&store =
                                      shared.data_directory.get_row_store()] { return store.get_write_pressure(); },
           .enable_preemption =
               [&owners = shared.shard_owners](MonotonicTime end_time) {
                 for (const coordination::ShardOwner& owner : owners) owner.loop->enable_preemption(end_time);
               },
           .report_demand = std::bind_front(&coordination::QuotaService::report_demand, &statements.quota_service)},
          make_topology(record, shared.config.node_id, [](NodeId) { return true; })),
      clients(loop, session_host, shared.client_tls_context, shared.max_client_count,
              shared.memory_plan.connection_bytes) {
  shard_host->register_service(replication::ServiceId::kScrub, scrubber.get_service());
  update_assignments(make_loop_assignments(record, loop_index, shared.config.loop_count));
}

void LoopServices::update_assignments(const std::map<ShardId, replication::ShardAssignment>& assignments) {
  std::vector<ShardId> replica_shard_ids;
  for (const auto& [shard_id, assignment] : assignments) {
    shard_host->update_assignment(shard_id, assignment);
    if (std::count(assignment.placement.begin(), assignment.placement.end(), node_id) > 0) {
      replica_shard_ids.push_back(shard_id);
    }
  }
  statements.catalog_host->set_replica_shards(std::move(replica_shard_ids));
}

}  // namespace tidemark::server

#include "server/statement_services.h"

#include "base/loop_assignment.h"
#include "coordination/conflict_search.h"
#include "cql/query/condition_evaluator.h"
#include "cql/query/table_schema.h"
#include "cql/schema/table_compiler.h"

namespace tidemark::server {
namespace {

std::unique_ptr<catalog::CatalogHost> create_catalog_host(const StatementEnvironment& environment,
                                                          std::function<std::vector<uint64_t>()> list_pending_tables) {
  return catalog::CatalogHost::create_host(
      {.node_id = environment.node_id,
       .region = environment.region,
       .loop_shard_id = list_loop_shards(environment.loop_index, environment.loop_count).front(),
       .scheduler = environment.scheduler,
       .transport = environment.transport,
       .shard_client = environment.shard_client,
       .format_gate = environment.format_gate,
       .compile_table = cql::compile_table,
       .validate_types = cql::validate_types,
       .options = environment.catalog_options,
       .read_clock = [&clock = environment.clock] { return clock.read_clock(); },
       .list_pending_tables = std::move(list_pending_tables),
       .observe_store = std::bind_front(&lifecycle::JournaledStore::add_observer, &environment.store)},
      environment.catalog_cache);
}

std::pair<StoreName, ClockMicros> read_generation(const catalog::CachedTable& table) {
  const auto& schema = *static_cast<const cql::TableSchema*>(table.compiled_schema.get());
  return {schema.store_name, schema.generation_start_micros};
}

}  // namespace

StatementServices::StatementServices(const StatementEnvironment& environment)
    : catalog_host(create_catalog_host(environment, [this] { return serial_service.list_pending_tables(); })),
      quota_service(environment.region, environment.scheduler, environment.shard_client, environment.format_gate),
      successor_finder({environment.scheduler, environment.shard_client}, catalog_host->get_catalog(), read_generation),
      database({.scheduler = environment.scheduler,
                .shard_client = environment.shard_client,
                .clock = environment.clock,
                .version_assigner = {environment.clock, environment.node_id, environment.log.get_boot_id(),
                                     environment.loop_index},
                .format_gate = environment.format_gate,
                .region = environment.region,
                .find_successor = std::bind_front(&coordination::SuccessorFinder::find_successor, &successor_finder)}),
      intent_resolver(environment.region, environment.scheduler, environment.shard_client, environment.store,
                      database.get_batch_writer()),
      serial_service(
          {.region = environment.region,
           .node_id = environment.node_id,
           .scheduler = environment.scheduler,
           .shard_client = environment.shard_client,
           .store = environment.store,
           .read_clock = [&clock = environment.clock] { return clock.read_clock(); },
           .evaluate_condition = cql::evaluate_conditions,
           .find_tested_cells = cql::find_tested_cells,
           .find_later_writes = std::bind_front(coordination::find_later_writes, std::ref(environment.shard_client)),
           .find_later_version = std::bind_front(coordination::find_later_version, std::ref(environment.shard_client)),
           .format_gate = environment.format_gate,
           .budget_bytes = environment.serial_budget_bytes},
          intent_resolver) {
  replication::ShardHost& shard_host = environment.shard_host;
  shard_host.register_service(replication::ServiceId::kPaxos, catalog_host->get_paxos_service());
  shard_host.register_service(replication::ServiceId::kCatalog, catalog_host->get_catalog_service());
  shard_host.register_service(replication::ServiceId::kQuota, quota_service);
  shard_host.register_service(replication::ServiceId::kBatch, intent_resolver);
  shard_host.register_service(replication::ServiceId::kSerial, serial_service);
  shard_host.register_intent_source(serial_service);
  shard_host.register_barrier_source(serial_service.get_barrier_source());
}

}  // namespace tidemark::server

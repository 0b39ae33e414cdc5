#pragma once

#include <memory>

#include "batch/intent_resolver.h"
#include "catalog/catalog_host.h"
#include "coordination/node_database.h"
#include "coordination/quota_service.h"
#include "coordination/successor_finder.h"
#include "lifecycle/journaled_store.h"
#include "replication/shard_host.h"
#include "serial/serial_service.h"

namespace tidemark::server {

// The references must outlive the StatementServices, and belong to its event loop.
struct StatementEnvironment {
  NodeId node_id{};
  RegionIndex region = 0;
  size_t loop_index = 0;
  size_t loop_count = 1;
  Scheduler& scheduler;
  Transport& transport;
  Log& log;
  lifecycle::JournaledStore& store;
  replication::ShardHost& shard_host;      // For the shards of this loop.
  replication::ShardClient& shard_client;  // For all shards.
  clock::VersionClock& clock;
  const format::FormatGate& format_gate;
  std::shared_ptr<catalog::NodeCache> catalog_cache;
  catalog::Options catalog_options;
  size_t serial_budget_bytes = 0;
};

// Everything between the CQL sessions and replication on one event loop. Performs no I/O except through the
// environment, so the simulation runs the same wiring as a node.
struct StatementServices {
  // Registers the services with `environment.shard_host`.
  explicit StatementServices(const StatementEnvironment& environment);

  std::unique_ptr<catalog::CatalogHost> catalog_host;
  coordination::QuotaService quota_service;
  coordination::SuccessorFinder successor_finder;
  coordination::NodeDatabase database;
  batch::IntentResolver intent_resolver;
  serial::SerialService serial_service;
};

}  // namespace tidemark::server

#pragma once

#include <memory>
#include <vector>

#include "base/worker_pool.h"
#include "cluster/scrub/scrubber.h"
#include "coordination/shard_router.h"
#include "cql/session/session.h"
#include "lifecycle/data_directory.h"
#include "net/peer/peer_network.h"
#include "replication/shard_host.h"
#include "server/client_connections.h"
#include "server/config.h"
#include "server/disk_identity.h"
#include "server/memory_plan.h"
#include "server/process_control.h"
#include "server/statement_services.h"

namespace tidemark::server {

// What the event loops of a node share. Everything is thread-safe or constant, and outlives the LoopServices.
struct SharedServices {
  const Config& config;
  const MemoryPlan& memory_plan;
  StopSignal& stop_signal;
  lifecycle::DataDirectory& data_directory;
  DiskIdentity& disk_identity;
  net::PeerNetwork& network;
  clock::VersionClock& clock;
  cql::SessionService& session_service;
  const std::vector<coordination::ShardOwner>& shard_owners;
  std::shared_ptr<catalog::NodeCache> catalog_cache;
  const net::TlsContext* client_tls_context = nullptr;
  size_t max_client_count = 0;  // Per loop.
};

// The path of a request on one event loop, from the client's socket to replication. Created before the loop starts,
// and then used on that loop only.
struct LoopServices {
  LoopServices(const SharedServices& shared, net::EventLoop& event_loop, size_t loop_index,
               const cluster::ClusterRecord& record);

  // Applies a durable cluster record to the shards of this loop.
  void update_assignments(const std::map<ShardId, replication::ShardAssignment>& assignments);

  const NodeId node_id;
  net::EventLoop& loop;
  std::unique_ptr<replication::ShardHost> shard_host;
  coordination::ShardRouter router;
  StatementServices statements;
  cluster::Scrubber scrubber;
  cql::SessionHost session_host;
  ClientConnections clients;
  // For costly statements. A tenant uses one thread at a time, so a second tenant does not wait for it.
  WorkerPool statement_workers{"cql-compute", 2};
};

}  // namespace tidemark::server

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "cluster/clock_synchronizer.h"
#include "cluster/membership.h"
#include "lifecycle/data_directory.h"
#include "net/event_loop.h"
#include "replication/shard_host.h"
#include "server/config.h"
#include "storage/store_handle.h"

namespace tidemark::server {

// The objects of one event loop. They are used on that loop only.
struct LoopHandles {
  net::EventLoop& loop;
  replication::ShardHost& shard_host;
  replication::ShardClient& router;  // Reaches all shards.
  storage::StoreHandle& store;
  catalog::Catalog& catalog;
};

// What the admin endpoint may use of a running node. Everything must outlive the AdminServer.
struct NodeHandles {
  const Config& config;
  lifecycle::DataDirectory& data_directory;
  std::vector<LoopHandles> loops;  // Shard s belongs to loops[s % loops.size()].
  cluster::VersionClock& clock;
  cluster::ClockSynchronizer& clock_synchronizer;  // Runs on loops[0].
  cluster::Membership& membership;                 // Runs on loops[0].
  // Thread-safe. Whether the node accepts CQL connections: false before the log is replayed and while it drains.
  std::function<bool()> is_accepting_clients;
};

}  // namespace tidemark::server

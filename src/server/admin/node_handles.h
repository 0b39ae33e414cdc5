#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/node_cache.h"
#include "clock/clock_synchronizer.h"
#include "cluster/membership.h"
#include "cluster/scrub/scrubber.h"
#include "coordination/database.h"
#include "cql/session/session.h"
#include "lifecycle/data_directory.h"
#include "net/event_loop.h"
#include "replication/shard_host.h"
#include "server/admin/member_tokens.h"
#include "server/admin/snapshot_leases.h"
#include "server/config.h"
#include "server/node_security.h"

namespace tidemark::server {

class ClientConnections;
class NodeMonitor;

// The objects of one event loop. They are used on that loop only.
struct LoopHandles {
  net::EventLoop& loop;
  Transport& transport;
  std::function<std::vector<NodeId>()> list_unreachable_nodes;  // See net::PeerNetwork.
  replication::ShardHost& shard_host;
  replication::ShardClient& router;  // Reaches all shards.
  cluster::Scrubber& scrubber;
  cql::SessionHost& session_host;
  catalog::Catalog& catalog;
  coordination::Database& database;
  const ClientConnections& clients;
};

// What the admin endpoint may use of a running node. Everything must outlive the AdminServer.
struct NodeHandles {
  const Config& config;
  lifecycle::DataDirectory& data_directory;
  std::vector<LoopHandles> loops;  // Indexed by get_loop_index.
  clock::VersionClock& clock;
  net::EventLoop& control_loop;
  clock::ClockSynchronizer& clock_synchronizer;  // Runs on control_loop.
  cluster::Membership& membership;               // Runs on loops[0].
  const NodeSecurity& security;
  MemberTokens& member_tokens;
  // Thread-safe. Whether the node accepts CQL connections: false before the log is replayed and while it drains.
  std::function<bool()> is_accepting_clients;
  // Thread-safe. False until the node may exchange messages with its peers; see check_lineage.
  std::function<bool()> is_connected;
  std::shared_ptr<catalog::NodeCache> catalog_cache;
  // The new nodes whose registration has not succeeded, by id, for `tidemark recover`. Used on loops[0].
  std::shared_ptr<std::map<uint32_t, cluster::Member>> applicants =
      std::make_shared<std::map<uint32_t, cluster::Member>>();
  std::shared_ptr<SnapshotLeases> backup_snapshots = std::make_shared<SnapshotLeases>();
  std::shared_ptr<const NodeMonitor> monitor;  // Set by the AdminServer.
};

}  // namespace tidemark::server

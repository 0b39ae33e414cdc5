#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "cluster/cluster_record.h"
#include "server/admin/node_handles.h"
#include "server/process_control.h"

namespace tidemark::server {

// Serves a node's HTTP admin endpoint on its own threads; see docs/operations.md. Nodes query each other through their
// admin endpoints.
class AdminServer {
 public:
  // Listens on config.admin_address. Call it while the loops' threads run. Fails if the port is in use.
  static absl::StatusOr<std::unique_ptr<AdminServer>> start_server(NodeHandles handles);

  // Waits for the requests in progress and joins the threads. Destroy the server before the loops stop.
  virtual ~AdminServer() = default;
};

// Returns the cluster record with which this node starts: the stored one, or else the founding record or a seed's,
// which it stores. A new node registers as a spare. Also activates the record's format in `data_directory`. Blocks
// until a seed answers or `stop_signal` fires. Fails if the node was removed, if the directory belongs to another node
// or cluster, or if this binary does not support the active format.
absl::StatusOr<cluster::ClusterRecord> load_cluster_record(const Config& config,
                                                           lifecycle::DataDirectory& data_directory,
                                                           StopSignal& stop_signal);

}  // namespace tidemark::server

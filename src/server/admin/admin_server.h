#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "server/admin/http_server.h"
#include "server/admin/node_handles.h"

namespace tidemark::server {

// Serves a node's HTTP admin endpoint on its own threads; see docs/operations.md. Nodes query each other through their
// admin endpoints.
class AdminServer {
 public:
  // Takes over `running_server`, or listens on config.admin_address if that is null. Call it while the loops' threads
  // run. Fails if the port is in use.
  static absl::StatusOr<std::unique_ptr<AdminServer>> start_server(NodeHandles handles,
                                                                   std::unique_ptr<HttpServer> running_server);

  // Waits for the requests in progress and joins the threads. Destroy the server before the loops stop.
  virtual ~AdminServer() = default;
};

}  // namespace tidemark::server

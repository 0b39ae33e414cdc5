#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

#include "cli/wan/proxy_connection.h"
#include "cli/wan/topology.h"

namespace tidemark::cli {

// A TCP and UDP proxy that emulates the network between the nodes of a local cluster. It listens on each node's proxy
// port, identifies the source node by its IP address, and relays to the node's peer port. The nodes are spread over its
// threads. Its methods are called on one other thread. It runs until the process exits, and is never destroyed, because
// its threads have their own descriptor tables.
class WanEmulator {
 public:
  static absl::StatusOr<WanEmulator*> start_emulator();

  // Returns when `topology` applies to every connection. Nodes can be added but not removed, and the port is fixed.
  absl::Status apply_topology(const WanTopology& topology);

 private:
  class Worker;

  WanEmulator();
  ~WanEmulator();

  std::array<UplinkIdleTime, kMaxLocalNodeCount> uplink_idle_times_;
  std::vector<std::unique_ptr<net::EventLoop>> loops_;
  // Each is used on the loop with the same index.
  std::vector<std::unique_ptr<Worker>> workers_;
  size_t node_count_ = 0;
};

}  // namespace tidemark::cli

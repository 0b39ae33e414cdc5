#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <memory>
#include <vector>

#include "cli/wan/topology.h"
#include "net/file_descriptor.h"

namespace tidemark::cli {

// A TCP and UDP proxy that emulates the network between the nodes of a local cluster. It listens on each node's proxy
// port, identifies the source node by its IP address, and relays to the node's peer port. Connections are spread over
// its threads. Its methods are called on one other thread.
class WanEmulator {
 public:
  static absl::StatusOr<std::unique_ptr<WanEmulator>> start_emulator(size_t thread_count);
  ~WanEmulator();

  // Returns when `topology` applies to every connection. Nodes can be added but not removed, and the port is fixed.
  absl::Status apply_topology(const WanTopology& topology);

 private:
  struct Worker;
  struct Node;

  WanEmulator();
  void assign_connection(size_t target_index, net::FileDescriptor socket);

  std::vector<std::unique_ptr<Worker>> workers_;
  // Changed and read on the first worker's loop.
  std::vector<std::unique_ptr<Node>> nodes_;
  size_t accepted_count_ = 0;
};

}  // namespace tidemark::cli

#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "base/transport.h"
#include "net/event_loop.h"
#include "net/peer/peer_directory.h"

namespace tidemark::net {

class PeerAcceptor;

struct IncomingMessage {
  size_t loop_index = 0;  // Where the handler runs: the control loop for Protocol::kClock, else the shard's owner.
  NodeId sender_id{};
  Protocol protocol{};  // Possibly one that this release does not know.
  ShardId shard_id{};
  std::string_view payload;  // Valid only during the call.
};

// A node's connections to its peers: one Transport per event loop, and the listener. Loop i connects to the peer's loop
// i % its loop count, so a message changes threads only if the nodes' loop counts differ. The control loop serves no
// requests and has the control connections, and the acceptor has its own thread, so that requests, the clock and
// incoming handshakes do not delay each other.
// Create the network before the loops start, and destroy it after they have stopped.
class PeerNetwork {
 public:
  // Opens the TCP and UDP sockets on identity.listen_address. `handle_message` is called on all loops concurrently.
  // The last of `loops` is the control loop.
  static absl::StatusOr<std::unique_ptr<PeerNetwork>> open_network(
      PeerIdentity identity, const std::vector<EventLoop*>& loops,
      std::function<void(const IncomingMessage&)> handle_message);
  ~PeerNetwork();

  // Thread-safe. Later calls do nothing.
  void start_accepting();

  [[nodiscard]] PeerDirectory& get_directory() { return directory_; }
  [[nodiscard]] Transport& get_transport(size_t loop_index);
  // Call on that loop. Returns the nodes whose recently used live links are down. Unlike get_link_status, dials none.
  [[nodiscard]] std::vector<NodeId> list_unreachable_nodes(size_t loop_index) const;

 private:
  class LoopTransport;

  PeerNetwork(PeerIdentity identity, std::function<void(const IncomingMessage&)> handle_message);

  void create_acceptor();
  [[nodiscard]] size_t get_shard_loop_count() const { return transports_.size() - 1; }

  PeerDirectory directory_;
  const std::function<void(const IncomingMessage&)> handle_message_;
  std::vector<std::unique_ptr<LoopTransport>> transports_;
  FileDescriptor listening_socket_;  // Until start_accepting.
  std::unique_ptr<EventLoop> acceptor_loop_;
  std::unique_ptr<PeerAcceptor> acceptor_;
};

}  // namespace tidemark::net

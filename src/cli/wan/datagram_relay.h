#pragma once

#include <cstddef>

#include "cli/wan/topology.h"
#include "net/event_loop.h"

namespace tidemark::cli {

// Relays the UDP datagrams for one node from its proxy port to its peer port, with the delay, jitter, loss and cuts of
// the topology. Drops them on paths with a bandwidth limit, which they would otherwise bypass. Used on one event loop,
// and must outlive its last task.
class DatagramRelay final : private net::EventHandler {
 public:
  // `topology` must outlive the relay.
  DatagramRelay(net::EventLoop& loop, const WanTopology& topology, size_t target_index, net::FileDescriptor socket);

 private:
  void handle_events(uint32_t events) override;
  void relay_datagram(size_t source_index, std::string_view datagram);

  net::EventLoop& loop_;
  const WanTopology& topology_;
  const size_t target_index_;
  const net::SocketAddress target_address_;
  net::FileDescriptor socket_;
  std::mt19937_64 random_;
};

}  // namespace tidemark::cli

#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>

#include "base/timer.h"
#include "cli/wan/delay_queue.h"
#include "cli/wan/topology.h"
#include "net/event_loop.h"
#include "net/file_descriptor.h"

namespace tidemark::cli {

// When a node's link to other regions has sent all that is queued for it. Shared by all threads.
using UplinkIdleTime = std::atomic<MonotonicTime>;

// Relays one connection between two nodes under the conditions of their link. Used on one loop only.
//
// While a direction is cut its bytes are held, as TCP would keep retransmitting them, and the sender eventually blocks.
// A close or a reset travels like data, so it too is delayed or held.
class ProxyConnection : public std::enable_shared_from_this<ProxyConnection> {
 public:
  struct Endpoint {
    size_t node_index = 0;
    UplinkIdleTime* uplink_idle_time = nullptr;
  };

  // `socket` was accepted from `source`. `on_finished` runs at most once, when the owner should drop its reference.
  ProxyConnection(net::EventLoop& loop, net::FileDescriptor socket, Endpoint source, Endpoint target,
                  std::function<void(ProxyConnection&)> on_finished);
  ~ProxyConnection();

  // Connects to the target once the link is not cut. The first call starts the relay.
  void apply_topology(const WanTopology& topology);

  // Makes the destructor send both nodes a TCP reset instead of a FIN.
  void prepare_reset();

 private:
  // One node's socket, and the bytes read from it that the other node has not received.
  struct Side final : net::EventHandler {
    Side(ProxyConnection& owner, Endpoint endpoint);
    void attach_socket(net::FileDescriptor new_socket);
    void handle_events(uint32_t events) override;

    ProxyConnection& owner;
    Endpoint endpoint;
    net::FileDescriptor socket;
    LinkConditions conditions;
    DelayQueue queue;
    MonotonicTime last_send_time;
    bool is_readable = false;
    bool is_writable = false;
    bool has_hung_up = false;
    bool has_read_end = false;
    bool has_failed = false;
    bool has_delivered_end = false;
  };

  void connect_target(int peer_port);
  void relay_bytes();
  // Both return when they should be called again, unless a descriptor event comes first.
  MonotonicTime read_bytes(Side& sender, const Side& receiver);
  MonotonicTime deliver_bytes(Side& sender, Side& receiver);

  net::EventLoop& loop_;
  Side source_;
  Side target_;
  std::function<void(ProxyConnection&)> on_finished_;
  Timer timer_{loop_, [this] { shared_from_this()->relay_bytes(); }};
  bool has_dialed_ = false;
};

}  // namespace tidemark::cli

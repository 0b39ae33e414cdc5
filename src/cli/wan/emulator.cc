#include "cli/wan/emulator.h"

#include <absl/container/flat_hash_map.h>
#include <sched.h>

#include <span>
#include <utility>

#include "base/status_macros.h"
#include "cli/wan/datagram_relay.h"
#include "net/listener.h"
#include "net/socket.h"

namespace tidemark::cli {
namespace {

constexpr size_t kThreadCount = 16;

}  // namespace

// Relays all traffic to some of the nodes.
class WanEmulator::Worker {
 public:
  Worker(net::EventLoop& loop, std::span<UplinkIdleTime> uplink_idle_times)
      : loop_(loop), uplink_idle_times_(uplink_idle_times) {}

  absl::Status add_node(size_t node_index) {
    const net::SocketAddress address = get_node_address(node_index, topology_.cql_port + kProxyPortOffset);
    TIDEMARK_ASSIGN_OR_RETURN(auto socket, net::open_listening_socket(address));
    TIDEMARK_ASSIGN_OR_RETURN(auto datagram_sockets, net::open_datagram_sockets(address, 1));
    listeners_.push_back(std::make_unique<net::Listener>(loop_, std::move(socket),
                                                         std::bind_front(&Worker::add_connection, this, node_index)));
    relays_.push_back(std::make_unique<DatagramRelay>(loop_, topology_, node_index, std::move(datagram_sockets[0])));
    return absl::OkStatus();
  }

  void apply_topology(const WanTopology& topology) {
    const bool is_reset = topology.reset_count != topology_.reset_count;
    topology_ = topology;
    // Iterates over a copy, because a connection may finish.
    for (const auto& [address, connection] : decltype(connections_)(connections_)) {
      if (is_reset) {
        connection->prepare_reset();
        connections_.erase(address);
      } else {
        connection->apply_topology(topology_);
      }
    }
  }

 private:
  ProxyConnection::Endpoint get_endpoint(size_t node_index) { return {node_index, &uplink_idle_times_[node_index]}; }

  void add_connection(size_t target_index, net::FileDescriptor socket) {
    const std::optional<size_t> source_index = find_remote_node(socket.get_value());
    if (!source_index.has_value() || *source_index >= uplink_idle_times_.size()) return;
    const auto connection = std::make_shared<ProxyConnection>(
        loop_, std::move(socket), get_endpoint(*source_index), get_endpoint(target_index),
        [this](ProxyConnection& finished) { connections_.erase(&finished); });
    connections_.emplace(connection.get(), connection);
    connection->apply_topology(topology_);
  }

  net::EventLoop& loop_;
  std::span<UplinkIdleTime> uplink_idle_times_;
  WanTopology topology_;
  std::vector<std::unique_ptr<net::Listener>> listeners_;
  std::vector<std::unique_ptr<DatagramRelay>> relays_;
  absl::flat_hash_map<ProxyConnection*, std::shared_ptr<ProxyConnection>> connections_;
};

WanEmulator::WanEmulator() = default;
WanEmulator::~WanEmulator() = default;

absl::StatusOr<WanEmulator*> WanEmulator::start_emulator() {
  auto* emulator = new WanEmulator();
  for (size_t index = 0; index < kThreadCount; ++index) {
    TIDEMARK_ASSIGN_OR_RETURN(auto loop, net::EventLoop::create_loop());
    loop->start_thread("wan");
    // The limit on open files applies to each descriptor table, and 300 nodes need more than 20,000 sockets. Where a
    // sandbox forbids the call, the threads share one table.
    loop->run_task_and_wait([] { ::unshare(CLONE_FILES); });
    emulator->workers_.push_back(std::make_unique<Worker>(*loop, emulator->uplink_idle_times_));
    emulator->loops_.push_back(std::move(loop));
  }
  return emulator;
}

absl::Status WanEmulator::apply_topology(const WanTopology& topology) {
  // All threads at once, or a partition would cut some of a node's links many milliseconds before the others.
  for (size_t index = 0; index < kThreadCount; ++index) {
    loops_[index]->post_task([&, index] { workers_[index]->apply_topology(topology); });
  }
  for (const auto& loop : loops_) loop->run_task_and_wait([] {});
  for (; node_count_ < topology.node_count; ++node_count_) {
    const size_t index = node_count_ % kThreadCount;
    absl::Status status;
    loops_[index]->run_task_and_wait([&] { status = workers_[index]->add_node(node_count_); });
    TIDEMARK_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

}  // namespace tidemark::cli

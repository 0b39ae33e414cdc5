#include "cli/wan/emulator.h"

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/status_macros.h"
#include "cli/wan/datagram_relay.h"
#include "cli/wan/proxy_connection.h"
#include "net/event_loop.h"
#include "net/listener.h"
#include "net/socket.h"

namespace tidemark::cli {

struct WanEmulator::Worker {
  void add_connection(net::FileDescriptor socket, ProxyConnection::Endpoint source, ProxyConnection::Endpoint target) {
    const auto connection = std::make_shared<ProxyConnection>(
        *loop, std::move(socket), source, target, [this](ProxyConnection& finished) { connections.erase(&finished); });
    connections.emplace(connection.get(), connection);
    connection->apply_topology(topology);
  }

  void apply_topology(const WanTopology& new_topology) {
    const bool is_reset = new_topology.reset_count != topology.reset_count;
    topology = new_topology;
    // Iterates over a copy, because a connection may finish.
    for (const auto& [address, connection] : decltype(connections)(connections)) {
      if (is_reset) {
        connection->prepare_reset();
        connections.erase(address);
      } else {
        connection->apply_topology(topology);
      }
    }
  }

  std::unique_ptr<net::EventLoop> loop;
  WanTopology topology;
  absl::flat_hash_map<ProxyConnection*, std::shared_ptr<ProxyConnection>> connections;
  std::vector<std::unique_ptr<DatagramRelay>> relays;
};

struct WanEmulator::Node {
  std::unique_ptr<net::Listener> listener;
  UplinkIdleTime uplink_idle_time;
};

WanEmulator::WanEmulator() = default;

absl::StatusOr<std::unique_ptr<WanEmulator>> WanEmulator::start_emulator(size_t thread_count) {
  std::unique_ptr<WanEmulator> emulator(new WanEmulator());
  for (size_t index = 0; index < thread_count; ++index) {
    TIDEMARK_ASSIGN_OR_RETURN(auto loop, net::EventLoop::create_loop());
    loop->start_thread("wan");
    emulator->workers_.push_back(std::make_unique<Worker>(Worker{.loop = std::move(loop)}));
  }
  return emulator;
}

WanEmulator::~WanEmulator() {
  for (const auto& worker : workers_) worker->loop->stop_thread();
}

absl::Status WanEmulator::apply_topology(const WanTopology& topology) {
  for (const auto& worker : workers_) worker->loop->run_task_and_wait([&] { worker->apply_topology(topology); });

  net::EventLoop& accepting_loop = *workers_.front()->loop;
  for (size_t node_index = nodes_.size(); node_index < topology.node_count; ++node_index) {
    const net::SocketAddress address = get_node_address(node_index, topology.cql_port + kProxyPortOffset);
    TIDEMARK_ASSIGN_OR_RETURN(auto socket, net::open_listening_socket(address));
    accepting_loop.run_task_and_wait([&] {
      nodes_.emplace_back(std::make_unique<Node>())->listener = std::make_unique<net::Listener>(
          accepting_loop, std::move(socket), std::bind_front(&WanEmulator::assign_connection, this, node_index));
    });
    TIDEMARK_ASSIGN_OR_RETURN(auto datagram_sockets, net::open_datagram_sockets(address, 1));
    Worker& worker = *workers_[node_index % workers_.size()];
    worker.loop->run_task_and_wait([&] {
      worker.relays.push_back(
          std::make_unique<DatagramRelay>(*worker.loop, worker.topology, node_index, std::move(datagram_sockets[0])));
    });
  }
  return absl::OkStatus();
}

void WanEmulator::assign_connection(size_t target_index, net::FileDescriptor socket) {
  const std::optional<size_t> source_index = find_remote_node(socket.get_value());
  if (!source_index.has_value() || *source_index >= nodes_.size()) return;
  const ProxyConnection::Endpoint source{*source_index, &nodes_[*source_index]->uplink_idle_time};
  const ProxyConnection::Endpoint target{target_index, &nodes_[target_index]->uplink_idle_time};
  Worker& worker = *workers_[accepted_count_++ % workers_.size()];
  worker.loop->post_task([&worker, socket = std::move(socket), source, target]() mutable {
    worker.add_connection(std::move(socket), source, target);
  });
}

}  // namespace tidemark::cli

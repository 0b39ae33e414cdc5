#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/scheduler.h"
#include "net/socket_address.h"

namespace tidemark::cli {

// Node i of a local cluster is in region i % kReplicaCount.
inline constexpr std::array<std::string_view, kReplicaCount> kRegionNames = {"east", "west", "europe"};

inline constexpr size_t kMaxLocalNodeCount = 1000;

// Every node has its own loopback address and the same ports, at these offsets from the CQL port.
inline constexpr int kPeerPortOffset = 1;
inline constexpr int kAdminPortOffset = 2;
inline constexpr int kProxyPortOffset = 3;

// 127.0.0.1 to 127.0.0.250, then 127.0.1.1 and so on.
std::string get_node_host(size_t node_index);
net::SocketAddress get_node_address(size_t node_index, int port);
size_t get_node_index(const sockaddr_in& address);

// Returns the index of the node whose host is at the other end of the connected `descriptor`.
std::optional<size_t> find_remote_node(int descriptor);

// What one direction of a connection experiences.
struct LinkConditions {
  Duration delay{};   // One way.
  Duration jitter{};  // A uniformly distributed addition to `delay`, up to this much.
  double loss_probability = 0;
  double bytes_per_second = 0;           // Shared by all that the source sends to other regions. Zero means unlimited.
  size_t max_datagram_bytes = SIZE_MAX;  // Of the UDP payload.
  bool is_cut = false;
};

// Nothing that a node in `sources` sends reaches a node in `targets`.
struct LinkCut {
  std::vector<size_t> sources;
  std::vector<size_t> targets;
};

// Which traffic of a node a fault concerns.
enum class LinkDirection : uint8_t { kBoth, kOutgoing, kIncoming };

// Applies to the links of one node, in addition to the profile.
struct LinkFault {
  size_t node_index = 0;
  double delay_millis = 0;
  double jitter_millis = 0;
  double loss_percent = 0;
  size_t max_datagram_bytes = SIZE_MAX;
  bool is_wan_only = false;  // The links within the node's region are not affected.
  LinkDirection direction = LinkDirection::kBoth;
};

// The emulated network. `tidemark local` stores it in a file, which the emulator reloads on SIGHUP.
struct WanTopology {
  uint64_t revision = 0;  // Increases with every change.
  size_t node_count = 0;
  int cql_port = 0;
  std::string profile = "none";  // "none", "reference" or "lossy".
  double bandwidth_mbit = 0;
  std::vector<size_t> slow_nodes;  // If not empty, bandwidth_mbit limits only the links from and to these nodes.
  std::vector<LinkCut> cuts;
  std::vector<LinkFault> link_faults;
  uint64_t reset_count = 0;  // An increase resets every connection.

  [[nodiscard]] LinkConditions get_conditions(size_t source_index, size_t target_index) const;
};

}  // namespace tidemark::cli

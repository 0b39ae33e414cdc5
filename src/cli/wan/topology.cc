#include "cli/wan/topology.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

namespace tidemark::cli {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr size_t kHostsPerSubnet = 250;
constexpr std::array<std::array<int, kReplicaCount>, kReplicaCount> kRoundTripMs = {
    {{0, 60, 80}, {60, 0, 140}, {80, 140, 0}}};
constexpr double kLossyLossProbability = 0.005;
constexpr Duration kLossyOneWayJitter = microseconds(2500);
constexpr double kBytesPerMegabit = 1e6 / 8;

void apply_fault(const LinkFault& fault, LinkConditions& conditions) {
  using Millis = std::chrono::duration<double, std::milli>;
  conditions.delay += std::chrono::duration_cast<Duration>(Millis(fault.delay_millis));
  conditions.jitter += std::chrono::duration_cast<Duration>(Millis(fault.jitter_millis));
  conditions.loss_probability += (1 - conditions.loss_probability) * fault.loss_percent / 100;
  conditions.max_datagram_bytes = std::min(conditions.max_datagram_bytes, fault.max_datagram_bytes);
}

LinkConditions get_wan_conditions(const WanTopology& topology, size_t source_index, size_t target_index) {
  LinkConditions conditions;
  if (topology.slow_nodes.empty() || absl::c_linear_search(topology.slow_nodes, source_index) ||
      absl::c_linear_search(topology.slow_nodes, target_index)) {
    conditions.bytes_per_second = topology.bandwidth_mbit * kBytesPerMegabit;
  }
  if (topology.profile != "none") {
    conditions.delay = milliseconds(kRoundTripMs[source_index % kReplicaCount][target_index % kReplicaCount] / 2);
  }
  if (topology.profile == "lossy") {
    conditions.jitter = kLossyOneWayJitter;
    conditions.loss_probability = kLossyLossProbability;
  }
  return conditions;
}

}  // namespace

std::string get_node_host(size_t node_index) {
  return fmt::format("127.0.{}.{}", node_index / kHostsPerSubnet, node_index % kHostsPerSubnet + 1);
}

net::SocketAddress get_node_address(size_t node_index, int port) {
  return net::SocketAddress::parse_address(get_node_host(node_index), port).value();
}

size_t get_node_index(const sockaddr_in& address) {
  const uint32_t host = ntohl(address.sin_addr.s_addr);
  return (host >> 8 & 0xffff) * kHostsPerSubnet + (host & 0xff) - 1;
}

std::optional<size_t> find_remote_node(int descriptor) {
  sockaddr_in address{};
  socklen_t address_size = sizeof(address);
  if (::getpeername(descriptor, reinterpret_cast<sockaddr*>(&address), &address_size) != 0) return std::nullopt;
  return get_node_index(address);
}

LinkConditions WanTopology::get_conditions(size_t source_index, size_t target_index) const {
  const bool is_wan = source_index % kReplicaCount != target_index % kReplicaCount;
  LinkConditions conditions = is_wan ? get_wan_conditions(*this, source_index, target_index) : LinkConditions{};
  conditions.is_cut = absl::c_any_of(cuts, [&](const LinkCut& cut) {
    return absl::c_linear_search(cut.sources, source_index) && absl::c_linear_search(cut.targets, target_index);
  });
  for (const LinkFault& fault : link_faults) {
    const bool is_on_link = (fault.node_index == source_index && fault.direction != LinkDirection::kIncoming) ||
                            (fault.node_index == target_index && fault.direction != LinkDirection::kOutgoing);
    if (is_on_link && (is_wan || !fault.is_wan_only)) apply_fault(fault, conditions);
  }
  return conditions;
}

}  // namespace tidemark::cli

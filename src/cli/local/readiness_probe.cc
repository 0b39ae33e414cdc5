#include "cli/local/readiness_probe.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <string_view>

#include "cli/wan/topology.h"
#include "net/socket.h"

namespace tidemark::cli {
namespace {

constexpr std::string_view kRequest = "GET /ready HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
constexpr std::string_view kReadyStatusLine = "HTTP/1.1 200";

Readiness read_response(int descriptor) {
  std::array<char, kReadyStatusLine.size()> buffer{};
  if (::recv(descriptor, buffer.data(), buffer.size(), 0) <= 0) return Readiness::kNoAnswer;
  return std::string_view(buffer.data(), buffer.size()) == kReadyStatusLine ? Readiness::kReady : Readiness::kNotReady;
}

}  // namespace

std::vector<Readiness> probe_nodes(const std::vector<size_t>& node_indexes, int admin_port, Duration timeout) {
  std::vector<net::FileDescriptor> sockets;
  std::vector<pollfd> requests;
  size_t pending_count = 0;
  for (const size_t node_index : node_indexes) {
    const net::SocketAddress address = get_node_address(node_index, admin_port);
    sockets.push_back(net::open_connecting_socket(address, address).value_or(net::FileDescriptor()));
    // poll ignores negative descriptors.
    requests.push_back({.fd = sockets.back().get_value(), .events = POLLOUT});
    pending_count += sockets.back().is_valid() ? 1 : 0;
  }

  std::vector<Readiness> results(node_indexes.size(), Readiness::kNoAnswer);
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  while (pending_count > 0) {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    if (remaining.count() <= 0) break;
    if (::poll(requests.data(), requests.size(), static_cast<int>(remaining.count())) <= 0) continue;
    for (size_t index = 0; index < requests.size(); ++index) {
      pollfd& request = requests[index];
      if (request.revents == 0) continue;
      if (request.events == POLLOUT && ::send(request.fd, kRequest.data(), kRequest.size(), MSG_NOSIGNAL) > 0) {
        request.events = POLLIN;
        continue;
      }
      results[index] = read_response(request.fd);
      request.fd = -1;
      --pending_count;
    }
  }
  return results;
}

}  // namespace tidemark::cli

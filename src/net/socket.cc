#include "net/socket.h"

#include <netinet/tcp.h>

#include <cerrno>

#include "base/check.h"
#include "base/status_macros.h"

namespace tidemark::net {
namespace {

constexpr int kKeepaliveIdleSeconds = 60;

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  TIDEMARK_CHECK(::setsockopt(socket.get_value(), level, name, &value, sizeof(value)) == 0,
                 "setsockopt failed: level={} name={} errno={}", level, name, errno);
}

absl::Status make_socket_error(const char* action, const SocketAddress& address) {
  const int error_number = errno;
  return absl::ErrnoToStatus(error_number, fmt::format("cannot {} {}", action, address.format_address()));
}

absl::StatusOr<FileDescriptor> open_tcp_socket(const SocketAddress& address) {
  FileDescriptor socket(::socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_valid()) return make_socket_error("create a socket for", address);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  return socket;
}

}  // namespace

absl::StatusOr<FileDescriptor> open_listening_socket(const SocketAddress& address) {
  TIDEMARK_ASSIGN_OR_RETURN(FileDescriptor socket, open_tcp_socket(address));
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  if (::bind(socket.get_value(), address.get_native_address(), address.get_native_size()) != 0 ||
      ::listen(socket.get_value(), SOMAXCONN) != 0) {
    return make_socket_error("listen on", address);
  }
  return socket;
}

absl::StatusOr<FileDescriptor> open_connecting_socket(const SocketAddress& source, const SocketAddress& destination) {
  TIDEMARK_ASSIGN_OR_RETURN(FileDescriptor socket, open_tcp_socket(destination));
  // Leaves the choice of the port to connect, which can share one port among different destinations.
  set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  const SocketAddress source_host = source.replace_port(0);
  if (::bind(socket.get_value(), source_host.get_native_address(), source_host.get_native_size()) != 0) {
    return make_socket_error("connect from", source_host);
  }
  if (::connect(socket.get_value(), destination.get_native_address(), destination.get_native_size()) != 0 &&
      errno != EINPROGRESS) {
    return make_socket_error("connect to", destination);
  }
  return socket;
}

}  // namespace tidemark::net

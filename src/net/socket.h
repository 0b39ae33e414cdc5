#pragma once

#include <absl/status/statusor.h>

#include "net/file_descriptor.h"
#include "net/socket_address.h"

// All sockets are non-blocking, and TCP sockets have TCP_NODELAY.
namespace tidemark::net {

// Accepted sockets inherit TCP keepalive. The error names `address`.
absl::StatusOr<FileDescriptor> open_listening_socket(const SocketAddress& address);

// Starts to connect from the host of `source`. A later failure is reported by the socket's first read or write.
absl::StatusOr<FileDescriptor> open_connecting_socket(const SocketAddress& source, const SocketAddress& destination);

}  // namespace tidemark::net

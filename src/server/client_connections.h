#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "base/timer.h"
#include "cql/session/session.h"
#include "net/event_loop.h"
#include "net/tls.h"

namespace tidemark::server {

// The CQL connections of one event loop, each of which joins a socket to a cql::Session. Used on that loop only, and
// must outlive its last task.
class ClientConnections {
 public:
  // `tls_context` is null for plaintext. Sockets beyond `max_connection_count`, or beyond those whose state fits
  // into `budget_bytes`, are closed at once.
  ClientConnections(net::EventLoop& loop, cql::SessionHost& session_host, const net::TlsContext* tls_context,
                    size_t max_connection_count, size_t budget_bytes);
  ~ClientConnections();

  void add_connection(net::FileDescriptor socket);

  // Closes each connection at a moment when it has no request. Until then statements get Unavailable, which drivers
  // retry on another node. A driver that never retries is still served for a while.
  void start_draining();

  [[nodiscard]] size_t get_connection_count() const { return clients_.size(); }
  [[nodiscard]] bool is_full() const { return clients_.size() >= max_connection_count_; }

 private:
  class Client;

  void close_quiet_connections();
  void close_stalled_connections();

  net::EventLoop& loop_;
  cql::SessionHost& session_host_;
  const net::TlsContext* tls_context_;
  const size_t max_connection_count_;
  const size_t budget_bytes_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Client>> clients_;
  uint64_t next_client_id_ = 0;
  std::optional<MonotonicTime> drain_deadline_;  // Set while draining.
  Timer stall_timer_;
};

}  // namespace tidemark::server

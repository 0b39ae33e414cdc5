#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>

#include <functional>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/mutex.h"
#include "base/scheduler.h"
#include "format/format_gate.h"
#include "format/manifest.h"
#include "net/socket_address.h"
#include "net/tls.h"

namespace tidemark::net {

class Hello;

struct PeerIdentity {
  uint64_t cluster_id = 0;
  NodeId node_id{};
  SocketAddress listen_address;             // Connections are dialled from its host.
  const TlsContext* tls_context = nullptr;  // Null for plaintext.
  // Returns the data directory's current manifest. Thread-safe.
  std::function<format::Manifest()> get_manifest;
  // Optional and thread-safe. A member of this cluster requires a format that this binary does not support.
  std::function<void(const absl::Status&)> on_unsupported_format;
  const format::FormatGate* format_gate = &format::kOldestFormatGate;
  // Thread-safe. Tries to make a format active, then calls the task on any thread.
  std::function<void(format::FormatVersion, Task)> activate_format;
  // Thread-safe. Zero while this node does not know it.
  std::function<uint64_t()> get_founding_id = [] { return 0; };
  // What one link for live traffic may queue. A loop may have twice as much from other loops waiting.
  size_t max_queued_bytes = size_t{64} << 20;
};

// What the transports of all event loops share: this node's identity and its peers' addresses. Thread-safe.
class PeerDirectory {
 public:
  explicit PeerDirectory(PeerIdentity identity) : identity_(std::move(identity)) {}

  [[nodiscard]] const PeerIdentity& get_identity() const { return identity_; }

  // Replaces all addresses. Applies to later connection attempts.
  void set_addresses(absl::flat_hash_map<NodeId, SocketAddress> addresses);

  [[nodiscard]] std::optional<SocketAddress> find_address(NodeId node_id) const;

  [[nodiscard]] Hello make_hello(NodeId recipient_id) const;

  // Returns FailedPrecondition if `hello` is a refusal, comes from another cluster, is meant for another node, or if
  // either node cannot read the other's active format. The message is meaningful on both nodes.
  [[nodiscard]] absl::Status check_hello(const Hello& hello) const;

 private:
  const PeerIdentity identity_;
  mutable Mutex mutex_;
  absl::flat_hash_map<NodeId, SocketAddress> addresses_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::net

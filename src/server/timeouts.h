// The timeouts of a node's start, its client connections and its shutdown, and relations between other modules'
// timeouts.
#pragma once

#include "base/scheduler.h"
#include "catalog/environment.h"
#include "net/peer/peer_timeouts.h"

namespace tidemark::server {

// How long a node with a replayed log delays its clients for the clock and its replicas. Afterwards it serves what it
// can, through other nodes' replicas.
inline constexpr Duration kReadinessTimeout = std::chrono::seconds(4);
// Limits each step of a shutdown.
inline constexpr Duration kDrainStepTimeout = std::chrono::seconds(4);
// Frees the slots of clients that connect and never log in.
inline constexpr Duration kLoginTimeout = std::chrono::seconds(30);
// After its FIN the server keeps reading for this long, because closing a socket with unread input sends a reset, which
// can discard the last responses.
inline constexpr Duration kLingerTimeout = std::chrono::seconds(1);
// A request that crosses the FIN fails in most drivers. A client often sends one just after a response, so a draining
// node closes a connection only after this long without traffic.
inline constexpr Duration kQuietInterval = std::chrono::milliseconds(2);
// Afterwards, every driver's statements are refused, and a connection need not be quiet.
inline constexpr Duration kDrainTimeout = std::chrono::seconds(2);

static_assert(kQuietInterval < kDrainTimeout);
static_assert(kDrainTimeout + kLingerTimeout < kDrainStepTimeout, "one step closes the client connections");
static_assert(catalog::Options{}.revalidation_interval < net::kLiveIdleTimeout);

}  // namespace tidemark::server

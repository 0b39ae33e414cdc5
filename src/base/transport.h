#pragma once

#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "base/scheduler.h"

namespace tidemark {

// Selects the handler on the receiving node. The values are part of the wire format.
enum class Protocol : uint8_t {
  kReplication = 1,
  kClock = 2,
  kGossip = 3,
  kCatalog = 4,
  kRebalance = 5,
  kDiskMark = 6,
  kShutdownToken = 7,
  kMemberToken = 8,
  kVerifiedPasswords = 11,
};

// Each channel has its own connection, so that bulk transfers do not delay live traffic.
enum class Channel : uint8_t { kLive, kBulk };

struct Route {
  NodeId node_id{};
  Protocol protocol{};
  ShardId shard_id{};  // The message is handled on the receiver's loop that owns this shard.
  Channel channel = Channel::kLive;
  bool may_overtake = false;  // A message to the node itself may then arrive before earlier ones.
};

enum class LinkState : uint8_t {
  kUnknown,  // The first connection attempt has not finished.
  kUp,
  kDown,  // The connection failed or the peer is silent; reconnection continues in the background.
};

struct LinkStatus {
  LinkState state = LinkState::kUnknown;
  Duration round_trip{};  // Smoothed; zero until measured.
};

// Sends messages from one event loop to any node, the local one included. Messages may be lost, delayed or reordered,
// but are never corrupted or delivered inside send_message. Each is delivered at most once: a replica's refusal of a
// write request proves that the request had no effect. The production transport is FIFO per connection and writes all
// messages of one loop iteration with one system call per connection.
class Transport {
 public:
  virtual ~Transport() = default;

  // Copies `message`, and connects on demand. Returns false, having queued nothing, if the link is down or its bounded
  // queue is full.
  virtual bool send_message(const Route& route, std::string_view message) = 0;

  // Connects on demand.
  virtual LinkStatus get_link_status(NodeId node_id) = 0;
};

}  // namespace tidemark

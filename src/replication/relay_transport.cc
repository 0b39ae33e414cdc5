#include "replication/relay_transport.h"

#include <algorithm>

#include "base/counter.h"

namespace tidemark::replication {
namespace {

constexpr Duration kMinSilenceTimeout = std::chrono::milliseconds(150);
// Over the longest round trip. The sum should end before the origins resend their pending entries.
constexpr Duration kSilenceMargin = std::chrono::milliseconds(20);
// A neighbor may first have to connect.
constexpr Duration kNeighborTimeout = std::chrono::milliseconds(600);
constexpr Duration kRelayExpiry = 3 * Options{}.status_interval;
constexpr size_t kMinBacklogBytes = size_t{256} << 10;
// With this many neighbors, the requests that a lost WAN link delays are a small share of the region's.
constexpr size_t kMinLargeRegionNeighborCount = 16;
constexpr Duration kLargeRegionRepeatDelay = Options{}.request_timeout / 2;

const Counter kRelayedMessages("relayed_messages_total", "Messages forwarded for a neighbor without WAN links");

// Whether a reachable replica answers at once.
bool is_request(MessageType type) {
  return type == MessageType::kAppend || type == MessageType::kEarlyAppend || type == MessageType::kWriteRequest ||
         type == MessageType::kProbeRequest || type == MessageType::kPartitionProbe;
}

}  // namespace

RelayTransport::RelayTransport(const Environment& environment)
    : environment_(environment), silence_timer_(environment.scheduler, [this] { select_neighbor(); }) {}

Duration RelayTransport::get_min_repeat_delay() const {
  return neighbor_ids_.size() >= kMinLargeRegionNeighborCount ? kLargeRegionRepeatDelay : Duration{};
}

void RelayTransport::add_nodes(const Placement& placement) {
  for (const RegionIndex region : get_other_regions(environment_.region))
    remote_nodes_[placement[region]].region = region;
  const NodeId neighbor_id = placement[environment_.region];
  if (neighbor_id != environment_.node_id && !is_neighbor(neighbor_id)) {
    neighbor_ids_.push_back(neighbor_id);
  }
}

bool RelayTransport::send_message(const Route& route, std::string_view message) {
  RemoteNode* node = find_remote_node(route.node_id);
  if (node == nullptr) return environment_.transport.send_message(route, message);
  const auto type = static_cast<MessageType>(message.front());
  if (type == MessageType::kStatus)
    own_relay_expiry_time_ = node->status_expiry_time = environment_.scheduler.get_time() + kRelayExpiry;
  if (type == MessageType::kAppend || type == MessageType::kEarlyAppend) node->unanswered_entry_bytes += message.size();
  end_obsolete_relays(route.node_id, *node);
  const bool has_own_relay = own_relay_id_ != NodeId{};
  if (!silence_timer_.is_running()) {
    if (is_request(type) && !has_own_relay) {
      silence_timer_.start_timer(std::max(kMinSilenceTimeout, std::ranges::max(round_trips_) + kSilenceMargin));
    } else if (is_request(type) ||
               (type == MessageType::kStatus && get_link_status(route.node_id).state == LinkState::kDown)) {
      silence_timer_.start_timer(kNeighborTimeout);
    }
  }
  const bool is_relay_live = has_live_relay(*node);
  if (!has_own_relay && !is_relay_live) return environment_.transport.send_message(route, message);
  if (type == MessageType::kStatus) {
    environment_.transport.send_message(route, message);
  } else if (get_link_status(route.node_id).state == LinkState::kDown) {
    return false;
  }
  std::string envelope(1, static_cast<char>(MessageType::kRelay));
  encode_body(envelope, RelayMessage{environment_.node_id, environment_.region, route.node_id,
                                     route.channel == Channel::kBulk, message});
  return environment_.transport.send_message(
      {has_own_relay ? own_relay_id_ : node->relay_id, route.protocol, route.shard_id, route.channel}, envelope);
}

LinkStatus RelayTransport::get_link_status(NodeId node_id) {
  LinkStatus status = environment_.transport.get_link_status(node_id);
  if (const RemoteNode* node = find_remote_node(node_id)) {
    if (status.state == LinkState::kUp && status.round_trip != Duration{})
      round_trips_[node->region] = status.round_trip;
    if (has_live_relay(*node)) status.state = LinkState::kUp;
  }
  return status;
}

bool RelayTransport::has_unanswered_backlog(NodeId node_id) {
  const RemoteNode* node = find_remote_node(node_id);
  // A relay bypasses the backlog.
  return node != nullptr && node->unanswered_entry_bytes >= kMinBacklogBytes && own_relay_id_ == NodeId{};
}

void RelayTransport::record_direct_message(NodeId sender_id, MessageType type) {
  RemoteNode* node = find_remote_node(sender_id);
  if (node == nullptr) return;
  node->unanswered_entry_bytes = 0;
  silence_timer_.cancel_timer();
  own_relay_id_ = {};
  if (type != MessageType::kStatus || is_neighbor(node->relay_id)) node->relay_id = {};
}

bool RelayTransport::handle_envelope(NodeId sender_id, ShardId shard_id, const RelayMessage& envelope) {
  if (envelope.source_region >= kReplicaCount) return false;
  if (envelope.destination_id == environment_.node_id) {
    if (envelope.source_region == environment_.region) return false;
    RemoteNode& node = remote_nodes_[envelope.source_id];
    node.unanswered_entry_bytes = 0;
    // The links return one by one. Once a node is heard directly, its messages in flight must not restore the detour.
    if (own_relay_id_ != NodeId{} || node.relay_id != NodeId{} || !is_neighbor(sender_id)) {
      node = {envelope.source_region, sender_id, environment_.scheduler.get_time(), node.status_expiry_time};
    }
    if (sender_id == own_relay_id_) silence_timer_.cancel_timer();
    return true;
  }
  if (sender_id != envelope.source_id) return false;
  std::string message(1, static_cast<char>(MessageType::kRelay));
  encode_body(message, envelope);
  environment_.transport.send_message(
      {envelope.destination_id, Protocol::kReplication, shard_id, envelope.is_bulk ? Channel::kBulk : Channel::kLive},
      message);
  kRelayedMessages.add_count();
  return false;
}

RelayTransport::RemoteNode* RelayTransport::find_remote_node(NodeId node_id) {
  const auto found = remote_nodes_.find(node_id);
  return found == remote_nodes_.end() ? nullptr : &found->second;
}

bool RelayTransport::has_live_relay(const RemoteNode& node) const {
  return node.relay_id != NodeId{} && environment_.scheduler.get_time() - node.relay_time < kRelayExpiry;
}

bool RelayTransport::is_neighbor(NodeId node_id) const { return std::ranges::count(neighbor_ids_, node_id) > 0; }

LinkState RelayTransport::get_direct_state(NodeId node_id) const {
  return environment_.transport.get_link_status(node_id).state;
}

// The replies to relayed requests are relayed too, so without statuses no direct message would end a relay.
void RelayTransport::end_obsolete_relays(NodeId node_id, RemoteNode& node) {
  if (own_relay_id_ == NodeId{} && !has_live_relay(node)) return;
  if (has_live_relay(node) && get_direct_state(node.relay_id) == LinkState::kDown) node.relay_id = {};
  const MonotonicTime now = environment_.scheduler.get_time();
  if (now >= node.status_expiry_time && get_direct_state(node_id) != LinkState::kDown) {
    if (now >= own_relay_expiry_time_) own_relay_id_ = {};
    if (own_relay_id_ == NodeId{} && is_neighbor(node.relay_id)) node.relay_id = {};
  }
  if (own_relay_id_ != NodeId{} && get_direct_state(own_relay_id_) == LinkState::kDown) select_neighbor();
}

void RelayTransport::select_neighbor() {
  const size_t first_index = own_relay_id_ == NodeId{}
                                 ? environment_.scheduler.generate_random() % kShardCount
                                 : std::ranges::find(neighbor_ids_, own_relay_id_) - neighbor_ids_.begin() + 1;
  const auto find_neighbor = [&](bool skips_own_rack) {
    for (size_t offset = 0; offset < neighbor_ids_.size(); ++offset) {
      const NodeId neighbor_id = neighbor_ids_[(first_index + offset) % neighbor_ids_.size()];
      if (skips_own_rack && std::ranges::count(rack_member_ids_, neighbor_id) > 0) continue;
      if (get_direct_state(neighbor_id) != LinkState::kDown) return neighbor_id;
    }
    return NodeId{};
  };
  own_relay_id_ = own_relay_id_ == NodeId{} ? find_neighbor(/*skips_own_rack=*/true) : NodeId{};
  if (own_relay_id_ == NodeId{}) own_relay_id_ = find_neighbor(/*skips_own_rack=*/false);
  own_relay_expiry_time_ = environment_.scheduler.get_time() + kRelayExpiry;
}

}  // namespace tidemark::replication

#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/timer.h"
#include "replication/environment.h"
#include "replication/messages.h"

namespace tidemark::replication {

// Keeps a node that has lost its WAN links in its shards. When no other region answers, its replication
// messages travel through a neighbor, and the recipients answer the same way. Only a status takes both paths, which
// shows when the direct one works again. Where no status is sent, as on a loop without replicas, the link's state does.
class RelayTransport final : public Transport {
 public:
  explicit RelayTransport(const Environment& environment);

  bool send_message(const Route& route, std::string_view message) override;
  LinkStatus get_link_status(NodeId node_id) override;

  // Whether the node has been silent since many entries were sent to it. Copies of them would wait in the same queue,
  // and delay new writes once the link returns.
  [[nodiscard]] bool has_unanswered_backlog(NodeId node_id);

  // Of the link to `region` whose status was read last, or zero.
  [[nodiscard]] Duration get_region_round_trip(RegionIndex region) const { return round_trips_[region]; }

  // The shortest wait before a coordinator sends a request to the same replica again. In a large region, hundreds of
  // loops bypass a failed node, each with too few requests to exhaust its RetryBudget, and all at the same replicas.
  [[nodiscard]] Duration get_min_repeat_delay() const;

  // The nodes of the assignments are the candidates for relaying, and for being reached through a relay.
  void add_nodes(const Placement& placement);

  // The first neighbor that is tried is none of these, if possible.
  void set_rack_members(std::vector<NodeId> node_ids) { rack_member_ids_ = std::move(node_ids); }

  // Call for each message that was not relayed.
  void record_direct_message(NodeId sender_id, MessageType type);

  // Forwards `envelope`, or returns true if it is for this node.
  [[nodiscard]] bool handle_envelope(NodeId sender_id, ShardId shard_id, const RelayMessage& envelope);

 private:
  struct RemoteNode {
    RegionIndex region = 0;
    NodeId relay_id{};  // Through which its latest message came, if any.
    MonotonicTime relay_time;
    MonotonicTime status_expiry_time;   // Until then, a recent status to it tests the direct path.
    size_t unanswered_entry_bytes = 0;  // Sent since the latest message from the node.
  };

  [[nodiscard]] RemoteNode* find_remote_node(NodeId node_id);
  [[nodiscard]] bool has_live_relay(const RemoteNode& node) const;
  [[nodiscard]] bool is_neighbor(NodeId node_id) const;
  [[nodiscard]] LinkState get_direct_state(NodeId node_id) const;
  void select_neighbor();
  void end_obsolete_relays(NodeId node_id, RemoteNode& node);

  const Environment& environment_;
  absl::flat_hash_map<NodeId, RemoteNode> remote_nodes_;
  std::vector<NodeId> neighbor_ids_;
  std::vector<NodeId> rack_member_ids_;
  std::array<Duration, kReplicaCount> round_trips_{};  // By region.
  NodeId own_relay_id_{};                              // Set while no other region answers directly.
  MonotonicTime own_relay_expiry_time_;                // Extended by each status.
  Timer silence_timer_;                                // Runs from a request to another region until any answer.
};

}  // namespace tidemark::replication

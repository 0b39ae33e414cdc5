#include "cql/session/event_publisher.h"

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/session/client_state.h"
#include "cql/system/token_ring.h"

namespace tidemark::cql {
namespace {

// Each schema event makes a driver read the schema again, so a connection gets a burst of 100 and then 10 per second.
constexpr Duration kSchemaEventInterval = std::chrono::milliseconds(100);
constexpr Duration kSchemaEventBucketCapacity = 100 * kSchemaEventInterval;

constexpr std::string_view kStatusEventType = "STATUS_CHANGE";
constexpr std::string_view kTopologyEventType = "TOPOLOGY_CHANGE";

}  // namespace

absl::Status EventPublisher::add_subscription(ClientState& client, const std::vector<std::string_view>& event_types) {
  for (const std::string_view event_type : event_types) {
    if (event_type == "SCHEMA_CHANGE") {
      subscriptions_[&client].has_schema_events = true;
    } else if (event_type == kStatusEventType) {
      subscriptions_[&client].has_status_events = true;
    } else if (event_type == kTopologyEventType) {
      subscriptions_[&client].has_topology_events = true;
    } else {
      return make_error(ErrorCode::kProtocolError, fmt::format("Unknown event type '{}'", event_type));
    }
  }
  update_watches(client);
  return absl::OkStatus();
}

void EventPublisher::update_watches(ClientState& client) {
  const auto subscription = subscriptions_.find(&client);
  if (subscription == subscriptions_.end() || !subscription->second.has_schema_events) return;
  std::map<std::string, catalog::Watch> watches;
  if (has_permission(client.role->descriptor, 0, catalog::PERMISSION_ALL)) {
    watches[""];
  } else {
    for (const catalog::Grant& grant : client.role->descriptor.grants()) watches[grant.keyspace_name()];
  }
  for (auto& [keyspace_name, watch] : watches) {
    watch = subscription->second.watches[keyspace_name];
    if (watch != nullptr) continue;
    watch = client.loop.catalog.watch_keyspace(
        keyspace_name, [this, &client](const catalog::SchemaEvent& event) { publish_schema_event(client, event); });
  }
  subscription->second.watches = std::move(watches);
}

void EventPublisher::publish_schema_event(ClientState& client, const catalog::SchemaEvent& event) {
  // An idle connection has not noticed a REVOKE yet.
  const catalog::RolePointer* role = &client.role;
  if (client.role->descriptor.role_id() != 0) role = client.loop.catalog.find_role(client.role->descriptor.name());
  if (role == nullptr) {
    return client.loop.catalog.load_role(
        client.role->descriptor.name(), catalog::Freshness::kCached,
        [this, client = client.shared_from_this(), event](const absl::StatusOr<catalog::RolePointer>& latest) {
          if (latest.ok() && !client->is_closed()) send_schema_event(*client, *latest, event);
        });
  }
  send_schema_event(client, *role, event);
}

void EventPublisher::send_schema_event(ClientState& client, const catalog::RolePointer& role,
                                       const catalog::SchemaEvent& event) {
  MonotonicTime& bucket_full_time = subscriptions_.at(&client).bucket_full_time;
  const MonotonicTime now = client.loop.scheduler.get_time();
  if (!check_role_current(client.role->descriptor, role).ok() ||
      !has_permission(role->descriptor, event.keyspace_id, catalog::PERMISSION_ALL) ||
      bucket_full_time > now + kSchemaEventBucketCapacity || client.is_output_backlogged()) {
    return;
  }
  bucket_full_time = std::max(bucket_full_time, now) + kSchemaEventInterval;
  client.send_frame(kEventStreamId, Opcode::kEvent, encode_schema_event(event));
}

void EventPublisher::publish_topology_change(const Topology& previous, const Topology& current) {
  if (subscriptions_.empty()) return;
  std::map<NodeId, std::vector<int64_t>> previous_tokens = assign_ring_tokens(previous);
  std::map<NodeId, std::vector<int64_t>> current_tokens = assign_ring_tokens(current);
  // Drivers identify a node in an event by its address.
  std::map<std::pair<std::string, uint16_t>, const TopologyNode*> previous_nodes;
  for (const TopologyNode& node : previous.nodes) previous_nodes[{node.cql_host, node.cql_port}] = &node;
  for (const TopologyNode& node : current.nodes) {
    const auto entry = previous_nodes.extract({node.cql_host, node.cql_port});
    const TopologyNode* previous_node = entry.empty() ? nullptr : entry.mapped();
    if (previous_node == nullptr || previous_node->node_id != node.node_id) {
      publish_node_event(/*is_status_event=*/false, "NEW_NODE", node);
    } else if (previous_node->is_up != node.is_up) {
      publish_node_event(/*is_status_event=*/true, node.is_up ? "UP" : "DOWN", node);
    }
  }
  for (const auto& [address, node] : previous_nodes)
    publish_node_event(/*is_status_event=*/false, "REMOVED_NODE", *node);
  // Protocol v4 has no MOVED_NODE. Drivers read the ring again after NEW_NODE, also for a node that they know.
  for (const TopologyNode& node : current.nodes) {
    const auto tokens = previous_tokens.find(node.node_id);
    if (tokens != previous_tokens.end() && tokens->second != current_tokens[node.node_id]) {
      return publish_node_event(/*is_status_event=*/false, "NEW_NODE", node);
    }
  }
}

void EventPublisher::publish_node_event(bool is_status_event, std::string_view change, const TopologyNode& node) {
  const std::string body = encode_node_event(is_status_event ? kStatusEventType : kTopologyEventType, change,
                                             encode_inet_address(node.cql_host), node.cql_port);
  for (const auto& [client, subscription] : subscriptions_) {
    const bool is_registered = is_status_event ? subscription.has_status_events : subscription.has_topology_events;
    if (is_registered && !client->is_output_backlogged()) client->send_frame(kEventStreamId, Opcode::kEvent, body);
  }
}

}  // namespace tidemark::cql

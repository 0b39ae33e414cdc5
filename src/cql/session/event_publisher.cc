#include "cql/session/event_publisher.h"

#include <algorithm>

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/session/client_state.h"
#include "cql/system/token_ring.h"

namespace tidemark::cql {
namespace {

using Target = catalog::SchemaEvent::Target;

// Each schema event makes a driver read the schema again, so a connection gets a burst of 100 and then 50 per second.
constexpr Duration kSchemaEventInterval = std::chrono::milliseconds(20);
constexpr Duration kSchemaEventBucketCapacity = 100 * kSchemaEventInterval;
// Past this, the connection is closed: a driver reads the whole schema when it reconnects.
constexpr size_t kMaxQueuedEventCount = 2048;
constexpr size_t kMaxInterruptedKeyspaceCount = 2048;
constexpr Duration kRoleRetryDelay = std::chrono::seconds(2);
constexpr Duration kAnnouncementRetryDelay = std::chrono::milliseconds(500);
// gocql handles its events after a pause of 1 s, and discards those beyond 1,000.
constexpr size_t kUpdateBurstEventCount = 100;
constexpr Duration kUpdateBurstInterval = std::chrono::milliseconds(2200);

constexpr std::string_view kStatusEventType = "STATUS_CHANGE";
constexpr std::string_view kTopologyEventType = "TOPOLOGY_CHANGE";

bool is_visible(const catalog::RoleDescriptor& role, uint64_t keyspace_id) {
  return has_permission(role, keyspace_id, catalog::PERMISSION_ALL);
}

// An idle connection has not noticed a REVOKE yet. Returns null if the role is not cached.
const catalog::RolePointer* find_latest_role(const ClientState& client) {
  const catalog::RoleDescriptor& role = client.role->descriptor;
  return role.role_id() == 0 ? &client.role : client.loop.catalog.find_role(role.name());
}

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
  // The driver may have had no control connection when the lost region was renamed.
  const auto is_in_lost_region = [](const TopologyNode& node) {
    return !node.is_up && !node.former_region_names.empty();
  };
  if (std::ranges::any_of(client.loop.topology->nodes, is_in_lost_region)) announce_keyspace_updates(client);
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
  const catalog::RolePointer previous_role = std::exchange(subscription->second.watched_role, client.role);
  if (previous_role == nullptr || previous_role == client.role) return;
  if (update_interruptions(client, previous_role->descriptor)) return request_schema_reload(client);
  announce_gained_keyspaces(client, previous_role->descriptor);
}

bool EventPublisher::update_interruptions(ClientState& client, const catalog::RoleDescriptor& previous_role) {
  absl::flat_hash_set<uint64_t>& ids = subscriptions_.at(&client).interrupted_keyspace_ids;
  const catalog::RoleDescriptor& role = client.role->descriptor;
  const auto is_gained = [&](const catalog::Grant& grant) { return !is_visible(previous_role, grant.keyspace_id()); };
  if (std::ranges::any_of(ids, [&](uint64_t id) { return is_visible(role, id); })) return true;
  if (ids.contains(0) && std::ranges::any_of(role.grants(), is_gained)) return true;
  if (is_visible(previous_role, 0) && !is_visible(role, 0)) ids.insert(0);
  for (const catalog::Grant& grant : previous_role.grants()) {
    if (!is_visible(role, grant.keyspace_id())) ids.insert(grant.keyspace_id());
  }
  return ids.size() > kMaxInterruptedKeyspaceCount;
}

// request_schema_reload names only the keyspaces of the role's grants, which gocql and the Node.js driver need.
void EventPublisher::handle_gap(ClientState& client) {
  const bool loads_lazily = client.driver.is_result_metadata_fixed || client.driver.keeps_prepared_id;
  if (!loads_lazily || !is_visible(client.role->descriptor, 0)) return request_schema_reload(client);
  if (!std::exchange(subscriptions_.at(&client).awaits_reload, true))
    announce_keyspace_updates(client, /*precedes_reload=*/true);
}

void EventPublisher::request_schema_reload(ClientState& client) {
  if (client.has_failed) return;
  subscriptions_.at(&client).queued_events.clear();
  client.has_failed = true;
  // gocql and the Node.js driver keep a keyspace's metadata across connections, until an event names the keyspace.
  // `system`, which every role may see, wakes the connection if the role has no grant.
  std::vector<std::string> keyspace_names = {"system"};
  if (const catalog::RolePointer* role = find_latest_role(client);
      role != nullptr && check_role_current(client.role->descriptor, *role).ok()) {
    for (const catalog::Grant& grant : (*role)->descriptor.grants()) {
      if (grant.keyspace_id() != 0) keyspace_names.push_back(grant.keyspace_name());
    }
  }
  for (const std::string& name : keyspace_names) {
    client.send_frame(
        kEventStreamId, Opcode::kEvent,
        encode_schema_event(
            {.change = catalog::SchemaEvent::Change::kUpdated, .target = Target::kKeyspace, .keyspace_name = name}));
  }
}

void EventPublisher::announce_gained_keyspaces(ClientState& client, const catalog::RoleDescriptor& previous_role) {
  if (has_permission(previous_role, 0, catalog::PERMISSION_ALL)) return;
  Announcement announcement{.client = client.weak_from_this()};
  if (has_permission(client.role->descriptor, 0, catalog::PERMISSION_ALL)) {
    announcement.keyspace_cursor = "";
  } else {
    absl::flat_hash_set<uint64_t> previous_ids;
    for (const catalog::Grant& grant : previous_role.grants()) previous_ids.insert(grant.keyspace_id());
    for (const catalog::Grant& grant : client.role->descriptor.grants()) {
      if (!previous_ids.contains(grant.keyspace_id())) announcement.keyspace_names.push_back(grant.keyspace_name());
    }
    if (announcement.keyspace_names.empty()) return;
  }
  scheduler_ = &client.loop.scheduler;
  add_announcement(std::move(announcement));
}

void EventPublisher::announce_keyspace_updates(ClientState& client, bool precedes_reload) {
  const auto subscription = subscriptions_.find(&client);
  if (subscription == subscriptions_.end() || !subscription->second.has_schema_events) return;
  Announcement announcement{.client = client.weak_from_this(), .is_update = true, .precedes_reload = precedes_reload};
  if (is_visible(client.role->descriptor, 0)) {
    announcement.keyspace_cursor = "";
  } else {
    for (const catalog::Grant& grant : client.role->descriptor.grants()) {
      announcement.keyspace_names.push_back(grant.keyspace_name());
      announcement.keyspace_ids.push_back(grant.keyspace_id());
    }
  }
  scheduler_ = &client.loop.scheduler;
  add_announcement(std::move(announcement));
}

void EventPublisher::publish_keyspace_updates(ClientState& client, Announcement announcement) {
  std::vector<std::string>& names = announcement.keyspace_names;
  for (size_t count = subscriptions_.at(&client).queued_events.size(); count < kUpdateBurstEventCount && !names.empty();
       ++count) {
    publish_schema_event(client, {.change = catalog::SchemaEvent::Change::kUpdated,
                                  .target = Target::kKeyspace,
                                  .keyspace_name = names.back(),
                                  .keyspace_id = announcement.keyspace_ids.back()});
    names.pop_back();
    announcement.keyspace_ids.pop_back();
  }
  if (names.empty() && !announcement.keyspace_cursor && !announcement.precedes_reload) return;
  scheduler_->schedule_task(kUpdateBurstInterval, [this, announcement = std::move(announcement)]() mutable {
    add_announcement(std::move(announcement));
  });
}

void EventPublisher::add_announcement(Announcement announcement) {
  announcements_.push_back(std::move(announcement));
  if (announcements_.size() == 1) finish_announcement_step(absl::OkStatus());
}

void EventPublisher::run_announcement_step() {
  for (; !announcements_.empty(); announcements_.pop_front()) {
    Announcement& announcement = announcements_.front();
    const std::shared_ptr<ClientState> client = announcement.client.lock();
    if (client == nullptr || client->is_closed()) continue;
    catalog::Catalog& catalog = client->loop.catalog;
    if (announcement.is_update && !announcement.keyspace_names.empty()) {
      publish_keyspace_updates(*client, std::move(announcement));
      continue;
    }
    if (announcement.table_cursor) return announce_tables(catalog, announcement, *announcement.table_cursor);
    if (!announcement.keyspace_names.empty()) return announce_keyspace(catalog, announcement);
    if (!announcement.keyspace_cursor) {
      if (announcement.precedes_reload) request_schema_reload(*client);
      continue;
    }
    return catalog.list_keyspaces(
        *announcement.keyspace_cursor,
        [this, &announcement](const absl::StatusOr<catalog::Page<catalog::KeyspaceDescriptor>>& page) {
          if (page.ok()) {
            for (const auto& keyspace : page->descriptors) {
              announcement.keyspace_names.push_back(keyspace.name());
              if (announcement.is_update) announcement.keyspace_ids.push_back(keyspace.keyspace_id());
            }
            announcement.keyspace_cursor = page->next_cursor;
            if (page->next_cursor.empty()) announcement.keyspace_cursor.reset();
          }
          finish_announcement_step(page.status());
        });
  }
}

void EventPublisher::finish_announcement_step(const absl::Status& status) {
  announcements_.splice(announcements_.end(), announcements_, announcements_.begin());
  scheduler_->schedule_task(status.ok() ? Duration::zero() : kAnnouncementRetryDelay,
                            [this] { run_announcement_step(); });
}

void EventPublisher::announce_keyspace(catalog::Catalog& catalog, Announcement& announcement) {
  catalog.load_keyspace(announcement.keyspace_names.back(), catalog::Freshness::kStrong,
                        [this, &announcement](const absl::StatusOr<catalog::KeyspacePointer>& result) {
                          if (absl::IsNotFound(result.status())) {
                            announcement.keyspace_names.pop_back();
                            return finish_announcement_step(absl::OkStatus());
                          }
                          if (result.ok()) {
                            const catalog::KeyspaceDescriptor& keyspace = (*result)->descriptor;
                            announce_object(announcement, Target::kKeyspace, keyspace.keyspace_id(), "");
                            for (const catalog::UserType& type : keyspace.user_types()) {
                              announce_object(announcement, Target::kType, keyspace.keyspace_id(), type.name());
                            }
                            announcement.table_cursor = "";
                          }
                          finish_announcement_step(result.status());
                        });
}

void EventPublisher::announce_tables(catalog::Catalog& catalog, Announcement& announcement, const std::string& cursor) {
  catalog.list_tables(announcement.keyspace_names.back(), cursor,
                      [this, &announcement](const absl::StatusOr<catalog::Page<catalog::TableDescriptor>>& page) {
                        if (!page.ok()) return finish_announcement_step(page.status());
                        for (const catalog::TableDescriptor& table : page->descriptors) {
                          announce_object(announcement, Target::kTable, table.keyspace_id(), table.name());
                        }
                        announcement.table_cursor = page->next_cursor;
                        if (page->next_cursor.empty()) {
                          announcement.table_cursor.reset();
                          announcement.keyspace_names.pop_back();
                        }
                        finish_announcement_step(absl::OkStatus());
                      });
}

void EventPublisher::announce_object(const Announcement& announcement, Target target, uint64_t keyspace_id,
                                     const std::string& object_name) {
  const std::shared_ptr<ClientState> client = announcement.client.lock();
  if (client == nullptr || client->is_closed()) return;
  catalog::SchemaEvent event{.change = catalog::SchemaEvent::Change::kCreated,
                             .target = target,
                             .keyspace_name = announcement.keyspace_names.back(),
                             .keyspace_id = keyspace_id,
                             .object_name = object_name};
  publish_schema_event(*client, event);
  if (target != Target::kKeyspace) return;
  // K1470: the Python driver handles events in order on two threads, and discards an object of an unknown keyspace.
  // With two different events for the keyspace, one has been handled before a thread is free for its objects.
  event.change = catalog::SchemaEvent::Change::kUpdated;
  publish_schema_event(*client, event);
}

void EventPublisher::publish_schema_event(ClientState& client, const catalog::SchemaEvent& event) {
  Subscription& subscription = subscriptions_.at(&client);
  if (client.has_failed) return;
  if (event.is_gap) return handle_gap(client);
  if (subscription.queued_events.size() == kMaxQueuedEventCount) return request_schema_reload(client);
  subscription.queued_events.push_back(event);
  if (subscription.send_timer == nullptr) {
    subscription.send_timer =
        std::make_unique<Timer>(client.loop.scheduler, [this, &client] { send_queued_events(client); });
  }
  if (!subscription.send_timer->is_running()) send_queued_events(client);
}

void EventPublisher::send_queued_events(ClientState& client) {
  Subscription& subscription = subscriptions_.at(&client);
  std::list<catalog::SchemaEvent>& events = subscription.queued_events;
  const catalog::RolePointer* role = find_latest_role(client);
  if (role == nullptr) return load_role(client);
  const bool is_role_current = check_role_current(client.role->descriptor, *role).ok();

  const MonotonicTime now = client.loop.scheduler.get_time();
  for (; !events.empty(); events.pop_front()) {
    const uint64_t keyspace_id = events.front().keyspace_id;
    if (!is_role_current || !is_visible((*role)->descriptor, keyspace_id)) {
      if (is_visible(client.role->descriptor, keyspace_id)) subscription.interrupted_keyspace_ids.insert(keyspace_id);
      if (subscription.interrupted_keyspace_ids.size() > kMaxInterruptedKeyspaceCount)
        return request_schema_reload(client);
      continue;
    }
    if (subscription.bucket_full_time > now + kSchemaEventBucketCapacity || client.is_output_backlogged()) {
      return subscription.send_timer->start_timer(kSchemaEventInterval);
    }
    subscription.bucket_full_time = std::max(subscription.bucket_full_time, now) + kSchemaEventInterval;
    client.send_frame(kEventStreamId, Opcode::kEvent, encode_schema_event(events.front()));
  }
}

void EventPublisher::load_role(ClientState& client) {
  subscriptions_.at(&client).send_timer->start_timer(kRoleRetryDelay);
  client.loop.catalog.load_role(
      client.role->descriptor.name(), catalog::Freshness::kCached,
      [this, client = client.shared_from_this()](const absl::StatusOr<catalog::RolePointer>& role) {
        if (client->is_closed()) return;
        Subscription& subscription = subscriptions_.at(client.get());
        if (role.ok()) return subscription.send_timer->start_timer(Duration::zero());
        if (!absl::IsNotFound(role.status())) return;
        subscription.queued_events.clear();
        subscription.send_timer->cancel_timer();
      });
}

void EventPublisher::publish_topology_change(const Topology& previous, const Topology& current) {
  if (subscriptions_.empty()) return;
  // After a rename by release 0.6, which records no former name, an event would make gocql panic at once.
  const auto is_renamed = [&](const TopologyNode& node) {
    return previous.region_names[node.region] != current.region_names[node.region] && !node.former_region_names.empty();
  };
  if (std::ranges::any_of(current.nodes, is_renamed)) {
    for (const auto& [client, subscription] : subscriptions_) announce_keyspace_updates(*client);
  }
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
}

void EventPublisher::publish_node_event(bool is_status_event, std::string_view change, const TopologyNode& node) {
  const std::string body = encode_node_event(is_status_event ? kStatusEventType : kTopologyEventType, change,
                                             encode_inet_address(node.cql_host), node.cql_port);
  for (const auto& [client, subscription] : subscriptions_) {
    const bool is_registered = is_status_event ? subscription.has_status_events : subscription.has_topology_events;
    if (is_registered) client->send_frame(kEventStreamId, Opcode::kEvent, body);
  }
}

}  // namespace tidemark::cql

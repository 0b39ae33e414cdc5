#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/status/status.h>

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/timer.h"
#include "catalog/catalog.h"
#include "cql/session/topology.h"

namespace tidemark::cql {

class ClientState;

// Sends events to the connections of one event loop that registered for them. A connection receives schema events only
// for keyspaces on which its role has a permission, and at a bounded rate; further events wait in a queue.
// A connection that may have missed an event of such a keyspace is closed, so that its driver reads the schema again.
class EventPublisher {
 public:
  // Returns kProtocolError for an unknown event type.
  absl::Status add_subscription(ClientState& client, const std::vector<std::string_view>& event_types);
  void remove_subscription(ClientState& client) { subscriptions_.erase(&client); }

  // Watches the keyspaces of the client's current role, and announces those that the role has gained.
  void update_watches(ClientState& client);

  void publish_topology_change(const Topology& previous, const Topology& current);
  void publish_node_event(bool is_status_event, std::string_view change, const TopologyNode& node);

 private:
  struct Subscription {
    bool has_schema_events = false;
    bool has_status_events = false;
    bool has_topology_events = false;
    std::map<std::string, catalog::Watch> watches;  // By keyspace name; the empty name stands for all.
    catalog::RolePointer watched_role;              // The revision that `watches` reflects.
    // The keyspaces that the role has lost, or whose events were withheld. Zero stands for all.
    absl::flat_hash_set<uint64_t> interrupted_keyspace_ids;
    MonotonicTime bucket_full_time;  // Of the token bucket for schema events.
    bool awaits_reload = false;      // See Announcement::precedes_reload.
    std::list<catalog::SchemaEvent> queued_events;
    std::unique_ptr<Timer> send_timer;  // Runs while queued_events is not empty.
  };

  // The CREATED events that a connection has yet to get for the keyspaces that its role has gained, or the UPDATED
  // events for all of its keyspaces after a region was renamed or a gap.
  struct Announcement {
    std::weak_ptr<ClientState> client;
    std::vector<std::string> keyspace_names;     // Announced from the back.
    std::optional<std::string> keyspace_cursor;  // Set while further keyspaces have to be listed.
    std::optional<std::string> table_cursor;     // Set once only the tables of the last keyspace remain.
    bool is_update = false;
    bool precedes_reload = false;        // request_schema_reload follows the update.
    std::vector<uint64_t> keyspace_ids;  // Of keyspace_names, in an update.
  };

  // Records the keyspaces that the role has lost, and returns whether the connection can no longer be brought up to
  // date.
  bool update_interruptions(ClientState& client, const catalog::RoleDescriptor& previous_role);
  void handle_gap(ClientState& client);
  void request_schema_reload(ClientState& client);

  void announce_gained_keyspaces(ClientState& client, const catalog::RoleDescriptor& previous_role);
  void announce_keyspace_updates(ClientState& client, bool precedes_reload = false);
  void publish_keyspace_updates(ClientState& client, Announcement announcement);
  void add_announcement(Announcement announcement);
  // Runs one catalog read at a time for all connections, which bounds the memory of the listings.
  void run_announcement_step();
  void finish_announcement_step(const absl::Status& status);
  void announce_keyspace(catalog::Catalog& catalog, Announcement& announcement);
  void announce_tables(catalog::Catalog& catalog, Announcement& announcement, const std::string& cursor);
  void announce_object(const Announcement& announcement, catalog::SchemaEvent::Target target, uint64_t keyspace_id,
                       const std::string& object_name);

  void publish_schema_event(ClientState& client, const catalog::SchemaEvent& event);
  void send_queued_events(ClientState& client);
  // Resumes sending once the latest revision of the client's role is cached.
  void load_role(ClientState& client);

  absl::flat_hash_map<ClientState*, Subscription> subscriptions_;
  std::list<Announcement> announcements_;  // A step of the first one is running or scheduled.
  Scheduler* scheduler_ = nullptr;         // Of the loop. Set with the first announcement.
};

}  // namespace tidemark::cql

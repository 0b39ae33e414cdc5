#pragma once

#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "replication/environment.h"
#include "replication/holder.h"
#include "replication/recovery.pb.h"
#include "replication/replica_phase.h"
#include "replication/shard_client.h"

namespace tidemark::replication {

struct ReplicaStatus {
  ShardId shard_id{};
  ReplicaPhase phase{};
  bool is_founder = false;      // The replica started empty with the shard, and was not copied from other replicas.
  uint32_t move_count = 0;      // Of the assignment under which this replica was created.
  uint64_t snapshot_bytes = 0;  // Received during this boot.
  bool was_recovered = false;   // `tidemark recover` has continued the shard at some time.
  // The nodes without which the replica cannot leave its phase.
  std::vector<NodeId> awaited_node_ids;
  Holders holders{};  // All zero unless the replica has joined.
  // Per stream: the sequence up to which every entry is applied. Equal on all replicas once they have converged.
  std::array<uint64_t, kReplicaCount> applied{};
  std::array<uint64_t, kReplicaCount> visible{};  // The store contains no later entry.
  std::array<uint64_t, kReplicaCount> logged{};   // Includes pending entries.
  // By region: what the other replicas last reported as applied.
  std::array<std::optional<std::array<uint64_t, kReplicaCount>>, kReplicaCount> peer_applied;
  size_t pending_entry_count = 0;
  // How long this replica has lacked entries that a peer reported.
  Duration lag{};
  bool is_receiving_snapshot = false;
  ClockMicros purge_horizon = 0;
  ClockMicros closed_micros = 0;  // Every write with a version up to this one is applied. At least purge_horizon.
  ClockMicros provisional_closed_micros = 0;  // The same until the next recovery; see ProvisionalClosure.
  // By region: that replica is not known to have merged this one's forks, whose records no vector describes.
  std::array<bool, kReplicaCount> may_peer_lack_forks{};
  // The nodes that may hold acknowledged writes without which `tidemark recover` has continued the shard.
  std::vector<NodeId> fenced_node_ids;
};

// Runs replication for the shards that one event loop owns: the coordinator's side for all of them, and the replica's
// side for those placed on this node. Performs no I/O except through `Environment`. Not thread-safe, and must outlive
// the scheduler's last task. As a ShardClient it accepts only its own shards.
class ShardHost : public ShardClient {
 public:
  // `assignments` has one element for each shard that this loop owns.
  static std::unique_ptr<ShardHost> create_host(Environment environment,
                                                const std::map<ShardId, ShardAssignment>& assignments);

  // Call before start_recovery. `service` must outlive the host.
  virtual void register_service(ServiceId service_id, ShardService& service) = 0;

  // Required before start_recovery. `source` must outlive the host.
  virtual void register_intent_source(IntentSource& source) = 0;

  // Required if a service calls LocalReplica::log_barrier. `source` must outlive the host.
  virtual void register_barrier_source(const BarrierSource& source) = 0;

  // Replays the log, calls `on_recovered`, then contacts the peers. Requests are accepted at any time.
  virtual void start_recovery(Task on_recovered) = 0;

  // Handles a Protocol::kReplication message for one of this loop's shards. Ignores a malformed message.
  virtual void handle_message(NodeId sender_id, ShardId shard_id, std::string_view message) = 0;

  // Applies a durable change of the cluster record: starts, hands over or removes this node's replica as needed.
  virtual void update_assignment(ShardId shard_id, const ShardAssignment& assignment) = 0;

  // Sends this node's requests by a decided assignment that is not durable yet; its replica is not affected. A caller
  // that uses this must pass every assignment here, in order, before it passes it to update_assignment.
  virtual void update_routes(ShardId shard_id, const ShardAssignment& assignment) = 0;

  // The nodes that may lose their WAN links together with this one.
  virtual void set_rack_members(std::vector<NodeId> node_ids) = 0;

  // The two other nodes of the region at which this loop's read leases can be revoked. Any other count means none.
  virtual void set_witnesses(const std::vector<NodeId>& node_ids) = 0;

  // While draining, the replicas refuse new writes as origins, so that coordinators use other replicas, and
  // renew no read lease.
  virtual void set_draining(bool is_draining) = 0;

  // Whether writes would have to wait for a read lease if this node stopped now.
  [[nodiscard]] virtual bool holds_read_lease() const = 0;

  [[nodiscard]] virtual std::vector<ReplicaStatus> get_replica_statuses() const = 0;
  [[nodiscard]] virtual std::optional<ReplicaStatus> find_replica_status(ShardId shard_id) const = 0;

  // The input of plan_recovery. Empty until the log is replayed.
  [[nodiscard]] virtual std::vector<proto::CopyReport> get_copy_reports() const = 0;

  // Starts this node's part of `plan`, whose shard this loop owns. Idempotent. Returns FailedPrecondition if the
  // replica has changed since its report.
  virtual absl::Status recover_replica(const proto::RecoveryPlan& plan) = 0;

  // The mutations that the copy has logged, and whose commit it has not seen. A recovery that merges the copy applies
  // them.
  [[nodiscard]] virtual std::vector<std::string> list_unapplied_mutations(ShardId shard_id) const = 0;

  // Applies them now, whether or not they are committed. Only for a host without peers, on a scratch directory.
  virtual void apply_logged_entries(ShardId shard_id) = 0;
};

}  // namespace tidemark::replication

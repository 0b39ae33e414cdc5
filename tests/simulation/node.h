#pragma once

#include <map>
#include <memory>
#include <optional>

#include "batch/intent_resolver.h"
#include "clock/clock_synchronizer.h"
#include "cluster/token_exchange.h"
#include "coordination/node_database.h"
#include "replication/shard_host.h"
#include "simulation/network.h"
#include "simulation/table_lifecycle.h"
#include "support/memory_file_system.h"
#include "support/memory_store.h"
#include "support/simulated_log.h"

namespace tidemark::simulation {

using Assignments = std::map<ShardId, replication::ShardAssignment>;

// What one boot of a node runs: the production log, lifecycle journal, replication, version clock and write path.
struct Boot {
  Boot(Simulator& simulator, Network& network, NodeId node_id) : process(simulator), transport(network, node_id) {}

  Process process;
  NodeTransport transport;
  std::unique_ptr<storage::SimulatedLog> log;
  std::unique_ptr<storage::MemoryStore> store;
  std::unique_ptr<TableLifecycle> lifecycle;
  Duration stopped_duration{};  // Of the hardware clock.
  clock::VersionClock clock{[this] { return process.get_time() - stopped_duration; }};
  std::unique_ptr<clock::ClockSynchronizer> synchronizer;
  std::unique_ptr<replication::DiskEvidence> disk_evidence;
  std::unique_ptr<cluster::MarkExchange> mark_exchange;
  std::unique_ptr<cluster::TokenExchange> token_exchange;
  std::unique_ptr<replication::ShardHost> host;
  bool is_log_replayed = false;
  std::unique_ptr<coordination::NodeDatabase> database;
  std::unique_ptr<batch::IntentResolver> intent_resolver;
  // For workloads: the handlers of further protocols, and objects that end with this boot.
  std::map<Protocol, std::function<void(NodeId, std::string_view)>> message_handlers;
  std::vector<std::shared_ptr<void>> attachments;
};

// Everything that survives a power loss.
struct Disk {
  std::unique_ptr<storage::MemoryFileSystem> files;
  std::unique_ptr<storage::MemoryStore> store;  // Null if the disk is empty or the node is running.
  Assignments assignments;
  std::string clock_ceiling;
  cluster::ClusterRecord record;  // Only its time servers count, unless a Membership runs.
  uint64_t directory_id = 0;
  uint64_t renewed_disk_id = 0;
  bool is_founding_disk = false;
};

struct NodeOptions {
  replication::Options replication;
  storage::SimulatedLogOptions log;
  storage::MemoryStoreOptions store;
  // The nodes up to this id keep their neighbors' disk marks and hold their shutdown tokens.
  size_t neighbor_node_count = 0;
  bool has_database = true;  // Otherwise a boot listener registers the services above replication.
};

// A simulated machine with one event loop. As in production, it restarts empty when its disk is found corrupt, and
// under a new disk id when it is found old.
class Node {
 public:
  Node(Simulator& simulator, Network& network, NodeId node_id, NodeOptions options, Assignments assignments);

  void start_node();
  // Without `loses_power`, only the process ends and unsynced file data remains.
  void crash_node(bool loses_power);
  // A clean shutdown, followed by a reboot of the machine.
  void shut_down_node();
  void set_paused(bool is_paused);

  // As after a power loss at this moment.
  [[nodiscard]] Disk copy_disk();
  // These require a stopped node.
  void restore_disk(Disk disk) { disk_ = std::move(disk); }
  void erase_disk();

  // The cluster record reaches this node, if it runs.
  void update_assignments(const Assignments& assignments);

  [[nodiscard]] NodeId get_id() const { return node_id_; }
  [[nodiscard]] ClockMicros read_wall_clock() const { return simulator_.read_wall_clock(wall_clock_error); }
  // Null while the node is stopped.
  [[nodiscard]] Boot* get_boot() const { return boot_.get(); }
  [[nodiscard]] bool is_responsive() const { return boot_ != nullptr && !boot_->process.is_paused(); }
  [[nodiscard]] Disk& get_disk() { return disk_; }
  [[nodiscard]] storage::MemoryFileSystem& get_files() const { return *disk_.files; }
  [[nodiscard]] std::optional<replication::ReplicaStatus> find_replica_status(ShardId shard_id) const;

  format::FormatGate format_gate{format::kOldestActiveFormat};
  Duration wall_clock_error{};
  bool is_record_frozen = false;  // The node misses every change of the cluster record.
  bool is_retired = false;        // The node knows that it was removed, and does not start.
  // Called at each boot, before recovery.
  std::vector<std::function<void(Node&)>> boot_listeners;
  // Called when the node has found its disk old, and corrupt.
  std::function<void(const std::string& reason)> on_old_disk;
  std::function<void(const std::string& reason)> on_lost_disk;

 private:
  absl::Status open_disk(Boot& boot);
  std::unique_ptr<storage::MemoryStore> capture_store();
  void start_services();
  void start_database();
  void handle_message(NodeId sender_id, const Route& route, std::string_view message);
  void handle_lost_disk(const std::string& reason);
  void handle_old_disk(const std::string& reason);
  void start_disk_checks();
  // The result calls `handler` in an event of its own, unless the current boot has ended by then.
  std::function<void(const std::string&)> defer_report(void (Node::*handler)(const std::string&));

  Simulator& simulator_;
  Network& network_;
  const NodeId node_id_;
  NodeOptions options_;
  Process offline_process_;  // Owns the store of a stopped node.
  Disk disk_;
  std::unique_ptr<replication::BootRecord> boot_record_ = std::make_unique<replication::BootRecord>();
  std::unique_ptr<Boot> boot_;
};

}  // namespace tidemark::simulation

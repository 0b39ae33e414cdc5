#pragma once

#include <map>
#include <vector>

#include "replication/vector.h"
#include "simulation/cluster.h"

namespace tidemark::simulation {

// Injects a random subset of the fault kinds, within the promises' assumption that a shard loses at most one disk until
// it is fully replicated again.
class FaultInjector {
 public:
  // With `keeps_disks`, no disk is lost and no replica moves.
  explicit FaultInjector(Cluster& cluster, bool keeps_disks = false);

  void inject_faults(Duration duration);

  // Ends every fault and starts every node. The operator then recovers the shards that wait for a lost disk.
  void heal_cluster();

 private:
  using Fault = void (FaultInjector::*)();

  // A copy that was absent from a recovery.
  struct ReturningCopy {
    ShardId shard_id{};
    uint64_t recovery_generation = 0;
    replication::Vector kept_entries{};  // What the kept copies had logged.
  };

  void crash_node();
  void reboot_node();
  void crash_all_nodes();
  void restart_nodes();
  void pause_node();
  void isolate_node();
  void block_link();
  void reset_links();
  void degrade_network();
  void fill_disk();
  void stall_store();
  void fail_sync();
  void step_wall_clock();
  void erase_disk();
  void corrupt_log();
  void copy_disk();
  void restore_disk();
  void recover_without_node();
  void move_replica();

  // Plays the operator for the shards whose replicas wait for a lost disk.
  void recover_shards();
  void discard_returning_copy(const ReturningCopy& copy, uint32_t node_id);

  // Returns false if another disk loss is not allowed yet.
  bool begin_disk_loss(Node& node, const std::string& kind);
  void undo_later(Task undo);
  void record_fault(const std::string& kind, const Node& node);
  void record_crash(const Node& node);
  void record_network_fault();

  Cluster& cluster_;
  Simulator& simulator_;
  std::vector<Fault> faults_;
  std::map<NodeId, Disk> disk_copies_;
  std::optional<NodeId> damaged_node_id_;  // Its disk is lost, or may yet be found old or corrupt.
  bool is_damage_latent_ = false;
  uint64_t heal_count_ = 0;
};

}  // namespace tidemark::simulation

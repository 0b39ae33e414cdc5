#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>

#include <optional>
#include <span>
#include <vector>

#include "cluster/cluster_record.h"
#include "server/status/status.pb.h"

namespace tidemark::server {

// Answers which nodes run and reach each other, and which replicas vote, from the members' reports.
class ReportIndex {
 public:
  // One region's replica of a shard.
  struct Replica {
    uint32_t node_id = 0;
    const ReplicaReport* report = nullptr;  // Null unless it votes.
    // Nobody votes, because a move is just passing the vote between two running nodes. That is no fault.
    bool is_in_handover = false;
  };

  // `reports` is in the order of record.members(). Both must outlive the index.
  ReportIndex(const cluster::ClusterRecord& record, const std::vector<absl::StatusOr<NodeReport>>& reports);

  // Null if the node is down.
  [[nodiscard]] const NodeReport* find_report(uint32_t node_id) const;

  // Whether both nodes run, and neither reports that the other does not answer.
  [[nodiscard]] bool are_connected(uint32_t first_id, uint32_t second_id) const;

  // Returns the ready nodes that are not isolated, and whose requests cannot reach the running node `node_id`. Such a
  // coordinator needs both other replicas of that node's shards.
  [[nodiscard]] std::span<const uint32_t> list_cut_off_coordinators(uint32_t node_id) const;

  // Whether a running node that shares a shard with `node_id` gets answers from it.
  [[nodiscard]] bool is_reached_by_peer(uint32_t node_id) const;

  // The mean of the node's recent log syncs, or the duration of its probe if that alone is too long for a commit.
  [[nodiscard]] std::optional<double> compute_sync_millis(uint32_t node_id) const;

  // The longer of the round trips that the two nodes report of their link. Zero if neither does.
  [[nodiscard]] double get_round_trip_millis(uint32_t first_id, uint32_t second_id) const;

  // Whether the disks and the link of two connected nodes let them complete requests without the third replica.
  [[nodiscard]] bool can_commit_in_time(uint32_t first_id, uint32_t second_id) const;

  // Whether the node runs, but reaches none of the running nodes with which it shares a shard, or is silent to most
  // running nodes.
  [[nodiscard]] bool is_isolated(uint32_t node_id) const;

  // The reports and the record are of slightly different times, so during a move the reports take precedence.
  [[nodiscard]] const std::array<Replica, kReplicaCount>& get_replicas(size_t shard) const { return shards_[shard]; }

  // The age of the oldest entry that the replica lacks, according to the other two.
  [[nodiscard]] uint32_t compute_lag_millis(size_t shard, size_t region) const;

 private:
  void add_links(const NodeReport& report);
  void add_replicas(const cluster::ClusterRecord& record, size_t region, const NodeReport& report);

  absl::flat_hash_map<uint32_t, const NodeReport*> reports_;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> down_links_;  // The observer, then the other node.
  absl::flat_hash_map<uint32_t, size_t> silence_counts_;           // How many nodes' gossip each node does not answer.
  absl::flat_hash_map<uint32_t, std::vector<uint32_t>> cut_off_coordinator_ids_;    // By the unreachable node.
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint32_t> round_trip_micros_;  // By the lower id, then the higher.
  std::vector<std::array<Replica, kReplicaCount>> shards_;
};

}  // namespace tidemark::server

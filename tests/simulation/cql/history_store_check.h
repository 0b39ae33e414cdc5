#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/cluster.h"

namespace tidemark::simulation::application {

// Checks what an archive relies on, in a cluster whose keyspaces have all kept a history since their creation.
class HistoryStoreCheck {
 public:
  // Starts to read random replicas, as an archiver would.
  explicit HistoryStoreCheck(Cluster& cluster) : cluster_(cluster) { schedule_sample(); }

  // Requires a converged, idle cluster. Throws Violation if a closed part of a history has changed, if replaying the
  // history does not yield a table's rows, or if a generation has ended without a notice.
  void check_history();

 private:
  using Entries = std::map<std::string, std::string>;  // Records by clustering key.

  struct Sample {
    ShardId shard_id{};
    NodeId node_id{};
    ClockMicros closed_micros = 0;
    Entries entries;
  };

  void schedule_sample();
  // Drops `on_done` unless the node's replica can be read.
  void read_replica(Node& node, ShardId shard_id, Callback<Sample> on_done);
  void check_samples(const Sample& final_sample) const;
  // Adds the stores that have changes but are fenced to `fenced_stores`.
  void check_replay(const Sample& sample, std::set<StoreName>& fenced_stores);

  Cluster& cluster_;
  std::vector<Sample> samples_;
  std::vector<std::unique_ptr<storage::MemoryStore>> replayed_stores_;
};

}  // namespace tidemark::simulation::application

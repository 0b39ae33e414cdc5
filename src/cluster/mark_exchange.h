#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/log.h"
#include "base/transport.h"
#include "cluster/cluster.pb.h"
#include "replication/disk_evidence.h"

namespace tidemark::cluster {

// The references must outlive the MarkExchange.
struct NeighborEnvironment {
  NodeId node_id{};
  Scheduler& scheduler;
  Transport& transport;
  const Log& log;
  replication::DiskEvidence& disk_evidence;
  std::function<void(const std::string& reason)> report_old_disk;
};

// Lets two neighbors in the node's region remember how far its log has come, and remembers theirs. A shard's other
// replicas do the same, but lie in other regions; so this exposes an old copy of the disk when the only replica that
// saw its progress is cut off (P7). Bound to one event loop, and must outlive its last task.
class MarkExchange {
 public:
  MarkExchange(NeighborEnvironment environment, const ClusterRecord& record);

  void select_neighbors(const ClusterRecord& record);
  void start_rounds() { run_round(); }
  void handle_message(NodeId sender_id, std::string_view bytes);

 private:
  void run_round();
  void send_mark(NodeId recipient_id, const DiskMark& mark);
  void check_own_mark(NodeId neighbor_id, const DiskMark& mark);

  NeighborEnvironment environment_;
  std::map<NodeId, uint32_t> checked_boot_ids_;  // One element for each neighbor of this node.
  std::map<NodeId, DiskMark> neighbor_marks_;
  uint64_t round_count_ = 0;
  LogPosition sent_position_ = 0;
};

}  // namespace tidemark::cluster

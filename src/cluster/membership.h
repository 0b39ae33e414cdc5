#pragma once

#include <absl/status/status.h>

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "base/scheduler.h"
#include "base/transport.h"
#include "cluster/cluster_record.h"

namespace tidemark::cluster {

// The name of the state file that holds the serialized cluster record.
inline constexpr const char* kRecordFileName = "cluster-record";

// The references must outlive the Membership. All functions are called on its loop.
struct MembershipEnvironment {
  NodeId node_id{};
  Scheduler& scheduler;
  Transport& transport;
  // Durably stores the serialized record, then calls the task on this loop. Calls complete in order.
  std::function<void(std::string, Task)> persist_record;
  // The record or the set of live members has changed. The record is durable unless this node has departed from it.
  std::function<void()> on_change;
  // The cluster has activated a format that this binary does not support. The node must exit with this error.
  std::function<void(const absl::Status&)> on_unsupported_format;
  // A member, possibly this one, has called announce_start.
  std::function<void(NodeId)> on_member_start = [](NodeId) {};
  // The cluster has decided this record, which may never become durable here. Use it only to route requests. Revisions
  // increase, and each call precedes the record's on_change.
  std::function<void(const ClusterRecord&)> on_adoption = [](const ClusterRecord&) {};
};

// Spreads the cluster record and the members' liveness. Each second, a node probes at most three fixed neighbors. The
// messages name the members that the sender finds silent, and a receiver that disagrees probes those itself, so a
// member is down only by this node's own observation. After a partition, one member of a region can show that the
// others are live. Liveness is advisory: it informs drivers, and no quorum.
//
// Performs no I/O except through the environment. Not thread-safe, and must outlive the scheduler's last task.
class Membership {
 public:
  // `record` is valid, durable and lists environment.node_id.
  Membership(MembershipEnvironment environment, ClusterRecord record);

  void start_gossip();

  // Tells all members, best effort, that this node now accepts clients. A quick restart does not change is_live, but
  // some drivers wait for an event before they reconnect.
  void announce_start();

  // Handles a Protocol::kGossip message, which is routed to shard 0. Ignores a malformed one.
  void handle_message(NodeId sender_id, std::string_view message);

  // Adopts a record that the cluster has decided, unless this node has that revision or a later one.
  void adopt_record(ClusterRecord record);

  // Sends get_record() to a member that needs it sooner than gossip would deliver it.
  void send_record(NodeId node_id) { send_gossip(node_id, /*is_reply=*/true, /*includes_record=*/true); }

  // The reference is valid until the next on_change.
  [[nodiscard]] const ClusterRecord& get_record() const { return record_; }

  // False once `node_id` has left several consecutive probes unanswered. Members count as live at start-up.
  [[nodiscard]] bool is_live(NodeId node_id) const;

  // Whether a newer record has been waiting for the disk for about 10 s.
  [[nodiscard]] bool is_disk_stalled() const;

  // While this is enabled and a member is down, the node also probes witnesses: a few live members of each region.
  void set_polls_witnesses(bool polls_witnesses) { polls_witnesses_ = polls_witnesses; }

  // For how long the witnesses have confirmed the current failure of `node_id`. Zero unless they still do.
  [[nodiscard]] Duration get_confirmed_downtime(NodeId node_id) const;

 private:
  struct Suspicion {
    int unanswered_probe_count = 0;
    bool is_down = false;
    int64_t down_round = 0;  // In which is_down was set.
    Duration confirmed_downtime{};

    // The first probe may still be in flight.
    [[nodiscard]] bool is_silent() const { return unanswered_probe_count > 1; }
  };

  void install_record(ClusterRecord record);
  void run_round();
  [[nodiscard]] std::set<NodeId> select_neighbors() const;
  std::set<NodeId> take_disputed_members();
  void select_witnesses();
  [[nodiscard]] bool is_failure_confirmed(NodeId node_id) const;
  void send_gossip(NodeId node_id, bool is_reply, bool includes_record);
  void spread_start_notice(const StartNotice& notice);
  void send_start_notices();
  [[nodiscard]] bool may_be_starting(NodeId node_id) const;
  void adopt_view_of_region(NodeId sender_id, const GossipMessage& gossip);
  void compare_silent_members(NodeId sender_id, const GossipMessage& gossip);

  MembershipEnvironment environment_;
  ClusterRecord record_;
  uint64_t adopted_revision_ = 0;           // Above record_.revision() while a newer record is being persisted.
  std::map<NodeId, Suspicion> suspicions_;  // The members that have not answered since their last probe.
  std::set<NodeId> disputed_ids_;           // Candidates for the probes of the next round.
  std::deque<uint64_t> seen_start_nonces_;
  std::vector<StartNotice> unsent_start_notices_;
  bool has_sent_start_notices_ = false;  // Within the last kStartNoticeInterval.
  std::set<NodeId> known_ids_;  // The members that have sent gossip or a start notice, or that another finds silent.
  int64_t round_count_ = 0;
  int unpersisted_round_count_ = 0;  // Since the last progress in persisting records.
  bool polls_witnesses_ = false;
  // For each witness, the members that its latest message named as silent.
  std::map<NodeId, std::set<NodeId>> witness_reports_;
};

}  // namespace tidemark::cluster

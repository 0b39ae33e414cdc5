#include "server/status/node_monitor.h"

#include <absl/algorithm/container.h>

#include <map>

#include "cluster/move_planner.h"
#include "lifecycle/directory_layout.h"
#include "net/listener.h"
#include "server/client_connections.h"
#include "server/status/applied_history.h"
#include "server/status/sync_probe.h"
#include "server/status/traffic.h"
#include "server/status/traffic_timeline.h"
#include "storage/log/threaded_log.h"

namespace tidemark::server {
namespace {

using namespace std::chrono_literals;
using replication::ReplicaPhase;
using replication::ReplicaStatus;

constexpr Duration kSampleInterval = 1s;
// A peer's report may be this old although it lacks nothing.
constexpr Duration kMinLag = 1s;
// A replica that has not voted for this long since its handover began counts as missing.
constexpr Duration kHandoverTimeout = 15s;
// Longer than the pauses between the moves of one rebalance.
constexpr Duration kRebalanceEndDelay = 10s;

template <typename Unit>
int32_t count_units(Duration duration) {
  return static_cast<int32_t>(std::min<int64_t>(duration / Unit(1), INT32_MAX));
}

// Runs `task` at each multiple of kSampleInterval, so that the samples of all loops cover the same seconds.
void schedule_samples(Scheduler& scheduler, Task task) {
  const Duration delay = kSampleInterval - scheduler.get_time().time_since_epoch() % kSampleInterval;
  scheduler.schedule_task(delay, [&scheduler, task = std::move(task)]() mutable {
    task();
    schedule_samples(scheduler, std::move(task));
  });
}

std::vector<uint32_t> list_placements(const cluster::ClusterRecord& record) {
  std::vector<uint32_t> node_ids;
  for (const cluster::ShardPlacement& shard : record.shards())
    node_ids.insert(node_ids.end(), shard.node_ids().begin(), shard.node_ids().end());
  return node_ids;
}

// Returns what has happened to the node's log and listeners since the previous call.
class ResourceSampler {
 public:
  explicit ResourceSampler(const lifecycle::DataDirectory& data_directory) : data_directory_(data_directory) {}

  TrafficCounts take_sample() {
    const storage::SyncStatistics previous = std::exchange(syncs_, data_directory_.get_sync_statistics());
    const uint64_t previous_refused_count = std::exchange(refused_count_, net::kRefusedConnectionCounter.get_value());
    TrafficCounts counts;
    counts.set_sync_count(syncs_.sync_count - previous.sync_count);
    counts.set_sync_micros(std::max<int64_t>(0, (syncs_.total_time - previous.total_time) / 1us));
    counts.set_connection_refusal_count(refused_count_ > previous_refused_count ? 1 : 0);
    return counts;
  }

 private:
  const lifecycle::DataDirectory& data_directory_;
  storage::SyncStatistics syncs_;
  uint64_t refused_count_ = 0;
};

}  // namespace

struct NodeMonitor::MoveBaseline {
  void take_sample(const cluster::ClusterRecord& record, MonotonicTime now) {
    const std::vector<uint32_t> previous = std::exchange(latest_placements, list_placements(record));
    if (now > rebalance_end_time) {
      const MutexLock lock(mutex);
      placements = previous.empty() ? latest_placements : previous;
    }
    if (cluster::count_running_moves(record) > 0 || (!previous.empty() && previous != latest_placements))
      rebalance_end_time = now + kRebalanceEndDelay;
  }

  Mutex mutex;
  std::vector<uint32_t> placements ABSL_GUARDED_BY(mutex);  // Before the current rebalance.
  std::vector<uint32_t> latest_placements;
  MonotonicTime rebalance_end_time;
};

// Used on its loop only.
class NodeMonitor::LoopSampler {
 public:
  explicit LoopSampler(const LoopHandles& handles) : handles_(handles) {}

  [[nodiscard]] net::EventLoop& get_loop() const { return handles_.loop; }

  void take_sample(TrafficTimeline& timeline) {
    const MonotonicTime now = handles_.loop.get_time();
    const cql::TrafficSample traffic = handles_.session_host.take_traffic_sample();
    TrafficCounts counts = traffic.request_count > 0 ? convert_sample(traffic) : TrafficCounts();
    counts.set_connection_refusal_count(handles_.clients.is_full() ? 1 : 0);
    timeline.add_sample(now, counts);
    for (const ReplicaStatus& status : handles_.shard_host.get_replica_statuses()) {
      if (status.phase == ReplicaPhase::kActive) sample_replica(status, now);
    }
    std::erase_if(replicas_, [now](const auto& entry) { return now - entry.second.vote_time > kHandoverTimeout; });
  }

  void describe_replicas(const cluster::ClusterRecord& record, RegionIndex region, NodeReport& report,
                         std::map<NodeId, LinkReport>& links) const {
    const NodeId node_id{report.node_id()};
    std::set<ShardId> voting_shard_ids;
    for (const ReplicaStatus& status : handles_.shard_host.get_replica_statuses()) {
      const replication::ShardAssignment assignment = cluster::get_assignment(record, status.shard_id);
      ReplicaReport& replica = *report.add_replicas() = describe_replica(status);
      replica.set_is_moving(assignment.is_moving(region) || assignment.placement[region] != node_id);
      if (replica.is_voting()) voting_shard_ids.insert(status.shard_id);
      if (assignment.incoming[region] == node_id) {
        report.set_move_received_bytes(report.move_received_bytes() + static_cast<double>(status.snapshot_bytes));
      }
      for (const RegionIndex other : replication::get_other_regions(region)) {
        describe_link(assignment.placement[other], links[assignment.placement[other]]);
      }
    }
    for (const NodeId other_id : handles_.list_unreachable_nodes()) {
      if (!absl::c_linear_search(report.unreachable_node_ids(), to_underlying(other_id)))
        report.add_unreachable_node_ids(to_underlying(other_id));
    }
    for (const auto& [shard_id, history] : replicas_) {
      if (!voting_shard_ids.contains(shard_id) &&
          cluster::get_assignment(record, shard_id).get_assignee(region) != node_id) {
        report.add_handed_over_shards(to_underlying(shard_id));
      }
    }
  }

 private:
  struct ReplicaHistory {
    MonotonicTime vote_time;  // Of the last sample in which it voted.
    AppliedHistory applied;
  };

  void sample_replica(const ReplicaStatus& status, MonotonicTime now) {
    ReplicaHistory& history = replicas_[status.shard_id];
    history.vote_time = now;
    replication::Vector slowest = status.applied;
    for (const std::optional<replication::Vector>& peer : status.peer_applied) {
      if (peer) std::ranges::transform(slowest, *peer, slowest.begin(), std::ranges::min);
    }
    history.applied.discard_covered_samples(slowest);
    history.applied.add_sample(now, status.applied);
  }

  [[nodiscard]] ReplicaReport describe_replica(const ReplicaStatus& status) const {
    ReplicaReport replica;
    replica.set_shard(to_underlying(status.shard_id));
    replica.set_is_voting(status.phase == ReplicaPhase::kActive);
    replica.set_phase(std::string(replication::get_phase_name(status.phase)));
    for (const NodeId node_id : status.awaited_node_ids) replica.add_awaited_node_ids(to_underlying(node_id));
    for (const NodeId node_id : status.fenced_node_ids) replica.add_fenced_node_ids(to_underlying(node_id));
    replica.set_is_receiving_snapshot(status.is_receiving_snapshot);
    replica.set_lag_millis(count_units<std::chrono::milliseconds>(status.lag));
    const auto history = replicas_.find(status.shard_id);
    for (const std::optional<replication::Vector>& peer : status.peer_applied) {
      if (!peer || history == replicas_.end()) {
        replica.add_peer_lag_millis(-1);
        continue;
      }
      const Duration lag = history->second.applied.compute_lag(handles_.loop.get_time(), *peer);
      replica.add_peer_lag_millis(lag < kMinLag ? 0 : count_units<std::chrono::milliseconds>(lag));
    }
    return replica;
  }

  void describe_link(NodeId node_id, LinkReport& link) const {
    const LinkStatus status = handles_.transport.get_link_status(node_id);
    link.set_node_id(to_underlying(node_id));
    link.set_is_down(link.is_down() || status.state == LinkState::kDown);
    link.set_round_trip_micros(
        std::max<uint32_t>(link.round_trip_micros(), count_units<std::chrono::microseconds>(status.round_trip)));
  }

  const LoopHandles handles_;
  std::map<ShardId, ReplicaHistory> replicas_;
};

NodeMonitor::NodeMonitor(const NodeHandles& node)
    : timeline_(std::make_shared<TrafficTimeline>()), move_baseline_(std::make_shared<MoveBaseline>()) {
  storage::FileSystem& file_system = storage::get_posix_file_system();
  sync_probe_ = std::make_shared<SyncProbe>(
      file_system, lifecycle::DirectoryLayout(file_system, node.config.data_directory).get_log_path());
  const auto start_sampling = [](net::EventLoop& loop, Task task) {
    loop.post_task([&loop, task = std::move(task)]() mutable {
      task();
      schedule_samples(loop, std::move(task));
    });
  };
  for (const LoopHandles& handles : node.loops) {
    const auto& sampler = samplers_.emplace_back(std::make_shared<LoopSampler>(handles));
    start_sampling(handles.loop, [sampler, timeline = timeline_] { sampler->take_sample(*timeline); });
  }
  net::EventLoop& loop = node.loops.front().loop;
  start_sampling(loop, [&loop, sampler = ResourceSampler(node.data_directory), timeline = timeline_]() mutable {
    timeline->add_sample(loop.get_time(), sampler.take_sample());
  });
  start_sampling(loop, [&loop, &membership = node.membership, baseline = move_baseline_] {
    baseline->take_sample(membership.get_record(), loop.get_time());
  });
}

void NodeMonitor::describe_node(const cluster::ClusterRecord& record, NodeReport& report) const {
  *report.mutable_traffic() = timeline_->get_latest_window(std::chrono::steady_clock::now());
  const cluster::Member* member = cluster::find_member(record, NodeId{report.node_id()});
  if (member == nullptr) return;
  std::map<NodeId, LinkReport> links;
  for (const auto& sampler : samplers_) {
    sampler->get_loop().run_task_and_wait([&] { sampler->describe_replicas(record, member->region(), report, links); });
  }
  for (auto& [node_id, link] : links) *report.add_links() = std::move(link);
}

uint32_t NodeMonitor::measure_sync_millis() const {
  return count_units<std::chrono::milliseconds>(sync_probe_->measure_latency());
}

TrafficHistory NodeMonitor::get_traffic_history() const {
  return timeline_->get_history(std::chrono::steady_clock::now());
}

uint32_t NodeMonitor::count_finished_moves(const cluster::ClusterRecord& record) const {
  const std::vector<uint32_t> placements = list_placements(record);
  const MutexLock lock(move_baseline_->mutex);
  if (placements.size() != move_baseline_->placements.size()) return 0;
  return absl::c_inner_product(placements, move_baseline_->placements, 0U, std::plus(), std::not_equal_to());
}

}  // namespace tidemark::server

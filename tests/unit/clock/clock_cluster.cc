#include "clock_cluster.h"

#include <algorithm>
#include <numeric>

#include "cluster/member_changes.h"
#include "cluster/time_server_set.h"
#include "support/cluster_records.h"

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

constexpr ClockMicros kStartMicros = 1'800'000'000'000'000;
constexpr Duration kLocalDelay = 30us;
constexpr Duration kSyncDuration = 100us;

}  // namespace

class ClockCluster::Node final : public Transport {
 public:
  Node(ClockCluster& cluster, size_t node_index)
      : index(node_index),
        process(cluster.simulator),
        clock([this] { return process.get_time() - suspended_duration; }),
        assigner(clock, NodeId(index + 1), static_cast<uint32_t>(process.generate_random()), 0),
        cluster_(cluster) {
    Machine& machine = cluster.machines[index];
    ClockEnvironment environment{
        .node_id = NodeId(index + 1), .scheduler = process, .transport = *this, .clock = clock};
    if (cluster.options_.planted_bug != PlantedBug::kNoCeiling) environment.stored_ceiling = machine.stored_ceiling;
    environment.persist_ceiling = [this, &machine](std::string bytes, Task on_durable) {
      write_end_time = std::max(write_end_time, process.get_time()) + cluster_.simulator.draw_duration(100us, 20ms);
      process.schedule_task(write_end_time - process.get_time(),
                            [&machine, bytes = std::move(bytes), on_durable = std::move(on_durable)]() mutable {
                              machine.stored_ceiling = bytes;
                              on_durable();
                            });
    };
    environment.read_wall_time = [this, &machine] { return cluster_.get_true_time() + machine.wall_offset / 1us; };
    synchronizer = ClockSynchronizer::start_synchronizer(std::move(environment), machine.record);
  }

  bool send_message(const Route& route, std::string_view message) override {
    ++cluster_.machines[index].sent_message_count;
    const bool is_remote = (to_underlying(route.node_id) - 1) % kReplicaCount != index % kReplicaCount;
    if (is_remote && cluster_.machines[index].loses_remote_polls) return true;
    std::string bytes(message);
    if (ClockMessage parsed;
        cluster_.options_.omits_hardware_times && parsed.ParseFromString(bytes) && parsed.has_reply()) {
      parsed.mutable_reply()->clear_hardware_time();
      bytes = parsed.SerializeAsString();
    }
    cluster_.send_task(index, to_underlying(route.node_id) - 1,
                       [sender_id = NodeId(index + 1), bytes = std::move(bytes)](Node& receiver) {
                         receiver.synchronizer->handle_message(sender_id, bytes);
                       });
    return true;
  }

  LinkStatus get_link_status(NodeId /*node_id*/) override { return {}; }

  const size_t index;
  simulation::Process process;
  Duration suspended_duration{};
  MonotonicTime write_end_time;
  VersionClock clock;
  VersionAssigner assigner;
  std::unique_ptr<ClockSynchronizer> synchronizer;
  EpochPlanner epoch_planner;
  std::shared_ptr<bool> lifetime = std::make_shared<bool>();

 private:
  ClockCluster& cluster_;
};

ClockCluster::ClockCluster(uint64_t seed, ClockClusterOptions options)
    : simulator(seed),
      machines(options.node_count),
      options_(options),
      record_(test::make_record(options.node_count)),
      nodes_(options.node_count) {
  auto& server_ids = *record_.mutable_time_servers()->mutable_node_ids();
  std::iota(server_ids.begin(), server_ids.end(), 1);
  for (Machine& machine : machines) machine.record = record_;
  if (options.has_epochs) advance_schedule();
  if (!options.has_wan_delay) return;
  for (const auto& [first, second] : {std::pair{0, 1}, {0, 2}, {1, 2}}) {
    const std::chrono::milliseconds round_trip(options.round_trips_ms.at(first + second - 1));
    region_delays_[first][second] = options.is_asymmetric ? simulator.draw_duration({}, round_trip) : round_trip / 2;
    region_delays_[second][first] = round_trip - region_delays_[first][second];
  }
}

ClockCluster::~ClockCluster() = default;

void ClockCluster::start_node(size_t index) { nodes_[index] = std::make_unique<Node>(*this, index); }

void ClockCluster::start_stopped_nodes() {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (!is_running(index)) start_node(index);
  }
}

void ClockCluster::stop_node(size_t index) { nodes_[index].reset(); }

void ClockCluster::pause_node(size_t index, Duration duration, bool stops_hardware_clock) {
  Node* node = nodes_[index].get();
  if (node == nullptr || node->process.is_paused()) return;
  node->process.set_paused(true);
  simulator.schedule_event(duration, [=, start = node->process.get_time(), lifetime = std::weak_ptr(node->lifetime)] {
    if (lifetime.expired()) return;
    if (stops_hardware_clock) node->suspended_duration += node->process.get_time() - start;
    node->process.set_paused(false);
  });
}

void ClockCluster::stop_hardware_clock(size_t index, Duration duration) {
  nodes_[index]->suspended_duration += duration;
}

void ClockCluster::send_client_message(size_t source_index, size_t destination_index, Task task) {
  send_task(source_index, destination_index, [task = std::move(task)](Node& /*node*/) mutable { task(); });
}

bool ClockCluster::is_ready(size_t index) const { return nodes_[index]->synchronizer->get_status().is_ready; }

ClockSynchronizer& ClockCluster::get_synchronizer(size_t index) { return *nodes_[index]->synchronizer; }

void ClockCluster::force_time_servers() {
  cluster::force_time_servers(record_, [this](NodeId node_id) { return is_running(to_underlying(node_id) - 1); });
  for (const auto& node : nodes_) {
    if (node != nullptr) node->synchronizer->update_servers(machines[node->index].record = record_);
  }
}

const VersionClock& ClockCluster::get_clock(size_t index) const { return nodes_[index]->clock; }

ClockMicros ClockCluster::get_true_time() const { return kStartMicros + simulator.get_time() / 1us; }

Duration ClockCluster::get_clock_error(size_t index) const {
  return static_cast<int64_t>(get_clock(index).read_clock().value_or(0) - get_true_time()) * 1us;
}

void ClockCluster::send_task(size_t source_index, size_t destination_index, Callback<Node&> task) {
  if (machines[source_index].is_isolated || machines[destination_index].is_isolated) return;
  Duration delay = kLocalDelay + region_delays_[source_index % kReplicaCount][destination_index % kReplicaCount] +
                   simulator.draw_duration({}, options_.max_jitter);
  if (source_index % kReplicaCount != destination_index % kReplicaCount)
    delay += machines[source_index].outgoing_delay + machines[destination_index].incoming_delay;
  simulator.schedule_event(delay, [this, destination_index, task = std::move(task)]() mutable {
    Node* node = nodes_[destination_index].get();
    if (node != nullptr) node->process.run_task([node, task = std::move(task)]() mutable { task(*node); });
  });
}

void ClockCluster::run_writes(Duration duration, Duration write_interval) {
  const Duration end_time = simulator.get_time() + duration;
  while (simulator.get_time() < end_time) {
    simulator.run_for(simulator.draw_duration({}, 2 * write_interval / nodes_.size()));
    Node* entry = nodes_[simulator.draw_index(nodes_.size())].get();
    if (entry == nullptr || entry->process.is_paused()) continue;
    start_write(entry->index);
    if (record_.revision() > 1 && !machines[entry->index].is_isolated && simulator.draw_chance(0.02))
      advance_record(*entry);
  }
}

void ClockCluster::toggle_membership(size_t index) {
  const std::vector<NodeId> node_ids = {NodeId(index + 1)};
  const std::vector<NodeId> no_ids;
  const bool is_active = find_member(record_, node_ids.front())->state() == cluster::Member::ACTIVE;
  cluster::ClusterRecord record = record_;
  record.set_revision(record.revision() + 1);
  if (change_members(record, is_active ? no_ids : node_ids, is_active ? node_ids : no_ids).ok()) record_ = record;
}

void ClockCluster::advance_record(Node& node) {
  const bool skips_wait = options_.planted_bug == PlantedBug::kNoJointEpoch;
  for (int count = 0; count < (skips_wait ? 3 : 1); ++count) {
    const ClockStatus status = node.synchronizer->get_status();
    const auto is_live = [&](NodeId node_id) {
      return is_running(to_underlying(node_id) - 1) && !status.failed_server_ids.contains(node_id);
    };
    if (const auto servers =
            plan_time_servers(record_, is_live, skips_wait ? get_time_servers().epoch() : status.completed_epoch)) {
      *record_.mutable_time_servers() = *servers;
    }
  }
  machines[node.index].record = record_;
  node.synchronizer->update_servers(record_);
}

void ClockCluster::advance_schedule() {
  simulator.schedule_event(simulator.draw_duration({}, 400ms / nodes_.size()), [this] { advance_schedule(); });
  Node* node = nodes_[simulator.draw_index(nodes_.size())].get();
  if (node == nullptr || node->process.is_paused() || machines[node->index].is_isolated) return;
  std::optional<EpochEvidence> evidence = node->synchronizer->get_status().epoch_evidence;
  if (evidence && evidence->schedule.revision() == get_schedule().revision()) {
    evidence->is_proposal_stored |= options_.planted_bug == PlantedBug::kNoStoredProposal;
    if (const auto schedule = node->epoch_planner.plan_schedule(*evidence, node->process.get_time(), {}))
      *record_.mutable_timestamp_schedule() = *schedule;
  }
  if (machines[node->index].misses_records) return;
  *machines[node->index].record.mutable_timestamp_schedule() = get_schedule();
  node->synchronizer->update_servers(machines[node->index].record);
}

DatedTimestamp ClockCluster::date_timestamp(size_t index, int64_t timestamp_micros) {
  VersionClock& clock = nodes_[index]->clock;
  ClockReference reference = clock.read_reference();
  reference.node_wall_time = get_true_time() * 1us + machines[index].wall_offset;
  const DatedTimestamp dated = reference.date_timestamp(timestamp_micros, reference.time);
  if (reference.are_bounds_current) clock.report_timestamp_age(reference.time - dated.start.time);
  return dated;
}

TimestampVerdict ClockCluster::send_timestamp(size_t index, Duration offset) {
  // Only a step of the wall clocks by over kMaxPlausibleDelay lets a timestamp have a second version. The
  // first of two compared timestamps may have been kMaxWriteAge old, and the second be lower by as much.
  constexpr Duration kCheckedPeriod = kMaxPlausibleDelay - 2 * kMaxWriteAge - 2 * kMaxTimestampLead;
  const int64_t timestamp_micros = static_cast<int64_t>(get_true_time()) + offset / 1us;
  const DatedTimestamp dated = date_timestamp(index, timestamp_micros);
  if (dated.verdict != TimestampVerdict::kAccepted) return dated.verdict;
  std::erase_if(accepted_timestamps_,
                [&](const auto& entry) { return entry.second.second + kCheckedPeriod < simulator.get_time(); });
  for (const auto& [other_micros, other] : accepted_timestamps_) {
    if (std::abs(other_micros - timestamp_micros) * 1us < kMaxWriteAge &&
        (other_micros <=> timestamp_micros) != (other.first <=> dated.start.version_half_micros)) {
      ++results.timestamp_violation_count;
    }
  }
  accepted_timestamps_[timestamp_micros] = {dated.start.version_half_micros, simulator.get_time()};
  return dated.verdict;
}

ClockMicros ClockCluster::read_clock(Node& node) {
  const std::optional<ClockMicros> reading = node.clock.read_clock();
  if (!reading) return 0;
  if (*reading < std::exchange(machines[node.index].last_reading, *reading)) ++results.reading_violation_count;
  return *reading;
}

void ClockCluster::start_write(size_t index, const std::function<void()>& on_acknowledged) {
  Node& entry = *nodes_[index];
  read_clock(entry);
  const std::optional<AssignedVersion> assigned = entry.assigner.assign_version();
  if (assigned) replicate_write(entry, *assigned, on_acknowledged);
}

void ClockCluster::start_stamped_write(size_t index, Duration age, const std::function<void()>& on_acknowledged) {
  Node& entry = *nodes_[index];
  entry.clock.report_use();
  const DatedTimestamp dated = date_timestamp(index, static_cast<int64_t>(get_true_time()) - age / 1us);
  if (dated.verdict != TimestampVerdict::kAccepted) return;
  const std::optional<AssignedVersion> assigned = entry.assigner.assign_version(dated.start, 0, /*ranks_ties=*/true);
  if (!assigned || !assigned->is_dated) return;
  if (assigned->is_certain()) return replicate_write(entry, *assigned, on_acknowledged);
  ++results.late_count;
}

// The coordinator logs the write, then one node of each other region does, and the first answer completes it.
void ClockCluster::replicate_write(Node& entry, const AssignedVersion& assigned,
                                   const std::function<void()>& on_acknowledged) {
  const auto is_finished = std::make_shared<bool>(false);
  const auto finish = [=, this, preceding = highest_acknowledged_, lifetime = std::weak_ptr(entry.lifetime)](
                          Node& node, ClockMicros replica_clock) {
    if (!lifetime.expired() && !std::exchange(*is_finished, true))
      finish_write(node, assigned, replica_clock, preceding, on_acknowledged);
  };
  const Duration delay = machines[entry.index].write_delay;
  if (delay == Duration::zero()) return send_to_replicas(entry.index, finish);
  entry.process.schedule_task(delay, [=, this, entry_index = entry.index] { send_to_replicas(entry_index, finish); });
}

void ClockCluster::send_to_replicas(size_t entry_index, const std::function<void(Node&, ClockMicros)>& finish) {
  for (size_t distance = 1; distance < kReplicaCount; ++distance) {
    send_task(entry_index, (entry_index + distance) % nodes_.size(), [=, this](Node& replica) {
      // A replica without a clock does not take part, so every answer has a reading.
      const ClockMicros replica_clock = read_clock(replica);
      if (replica_clock == 0) return;
      replica.process.schedule_task(2 * kSyncDuration, [=, this, &replica] {
        send_task(replica.index, entry_index, [=](Node& node) { finish(node, replica_clock); });
      });
    });
  }
}

void ClockCluster::finish_write(Node& entry, AssignedVersion assigned, ClockMicros replica_clock, Version preceding,
                                const std::function<void()>& on_acknowledged) {
  if (options_.planted_bug == PlantedBug::kNoReplicaClock) replica_clock = 0;
  std::optional<Duration> delay = entry.assigner.get_acknowledgement_delay(assigned, replica_clock);
  if (options_.planted_bug == PlantedBug::kNoAcknowledgementDelay && !assigned.is_suspect) delay = Duration{};
  if (!delay) {
    ++results.timeout_count;
    return;
  }
  if (assigned.is_suspect && options_.planted_bug != PlantedBug::kNoRecheck) {
    ++results.recheck_count;
    return entry.process.schedule_task(
        *delay, [=, this, &entry] { finish_write(entry, assigned, 0, preceding, on_acknowledged); });
  }
  results.acknowledgement_delays.push_back(*delay);
  entry.process.schedule_task(*delay, [this, version = assigned.version, preceding, on_acknowledged] {
    if (version <= preceding) ++results.order_violation_count;
    highest_acknowledged_ = std::max(highest_acknowledged_, version);
    on_acknowledged();
  });
}

}  // namespace tidemark::clock

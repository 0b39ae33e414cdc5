#include "simulation/cql/scenario.h"

#include <fmt/ranges.h>

#include "simulation/cql/catalog_changes.h"
#include "simulation/cql/data_check.h"
#include "simulation/cql/episode.h"
#include "simulation/cql/error_check.h"
#include "simulation/cql/history_store_check.h"
#include "simulation/cql/read_generator.h"
#include "simulation/fault_injector.h"
#include "simulation/scenario.h"
#include "simulation/schedule_keeper.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;

// Replicas finish or abort a logged batch within 20 s, and a removal within 12 s.
constexpr Duration kRecoveryTime = 25s;
// An epoch is agreed ahead of its start.
constexpr Duration kEpochDelay = 1s;
// Longer than every TTL with its tolerance.
constexpr Duration kExpiryTime = 7s;

Features draw_features(Simulator& simulator, const FeatureSelection& selection) {
  Features features = selection.required;
  for (const auto& [name, feature] : kFeaturesByName) {
    if (feature == Feature::kEqualTimestamps || feature == Feature::kMixedTimestamps ||
        feature == Feature::kMergedSegments || feature == Feature::kEqualDeletions ||
        feature == Feature::kTenantRemoval || feature == Feature::kDelayedConditions)
      continue;
    const bool is_rare =
        feature == Feature::kFormat5 || feature == Feature::kDiskLoss || feature == Feature::kClockErrors;
    if (simulator.draw_chance(is_rare ? 0.3 : 0.6) && !selection.excluded.contains(feature)) features.insert(feature);
  }
  if (features.contains(Feature::kTenantRemoval)) {
    // The model has these only for keyspaces and tables that are never removed.
    for (const Feature feature : {Feature::kUse, Feature::kHistory, Feature::kEqualCalls}) features.erase(feature);
  }
  // See Episode::try_equal_call.
  if (features.contains(Feature::kDelayedConditions)) features.erase(Feature::kEqualCalls);
  return features;
}

// Returns the round trips east-west, east-europe and west-europe.
std::array<Duration, 3> draw_round_trips(Simulator& simulator) {
  const auto draw_triangle = [&simulator](Duration min_first, Duration max_first, Duration max_other) {
    const Duration first = simulator.draw_duration(min_first, max_first);
    const Duration second = simulator.draw_duration(first, max_other);
    std::array sides{first, second, simulator.draw_duration(second, std::min(first + second, max_other))};
    std::rotate(sides.begin(), sides.begin() + static_cast<ptrdiff_t>(simulator.draw_index(3)), sides.end());
    return sides;
  };
  switch (simulator.draw_index(7)) {
    case 0:
      return {200us, 200us, 200us};
    case 1:
      return draw_triangle(2ms, 12ms, 12ms);
    case 2:
      return draw_triangle(200us, 12ms, 250ms);
    case 3:
      return draw_triangle(12ms, 250ms, 250ms);
    case 4:  // A quorum can be much faster than the version lead.
      return draw_triangle(200us, 1ms, 25ms);
    default:
      return {60ms, 80ms, 140ms};
  }
}

ClusterOptions draw_options(Simulator& simulator) {
  ClusterOptions options{.node_count = simulator.draw_chance(0.5) ? kReplicaCount : 4 + simulator.draw_index(3),
                         .shard_count = simulator.draw_chance(0.002) ? kShardCount : kUsedShardCount};
  options.has_witnesses = true;
  options.node.has_database = false;
  options.node.log.max_delay = simulator.draw_duration(100us, simulator.draw_chance(0.2) ? 10ms : 2ms);
  options.node.store.max_read_delay = simulator.draw_chance(0.5) ? 5ms : 0ms;
  return options;
}

class Scenario {
 public:
  Scenario(Simulator& simulator, Features features, const std::array<Duration, 3>& round_trips)
      : simulator_(simulator),
        cluster_(simulator, draw_options(simulator)),
        servers_(cluster_, features.contains(Feature::kRoles)),
        workload_(servers_, std::move(features)),
        promises_{.faults = cluster_.fault_history,
                  .max_round_trip = std::ranges::max(round_trips),
                  .has_barriers = true,
                  .has_ttl_starts = !workload_.features.contains(Feature::kFormat5),
                  .has_distant_region = std::ranges::max(round_trips) > 150ms,
                  .max_clock_lead = 700ms,
                  .relies_on_connection_order = workload_.features.contains(Feature::kPipelining)} {
    cluster_.network.set_round_trips(round_trips);
    servers_.merges_segments = workload_.features.contains(Feature::kMergedSegments);
    for (const auto& node : cluster_.nodes) {
      node->format_gate.advance_format(workload_.features.contains(Feature::kFormat5) ? format::kFormat5
                                                                                      : format::kNewestFormat);
    }
    record_own_regions(cluster_);
  }

  std::string run_scenario() {
    cluster_.start_nodes();
    watch_for_first_epoch();
    check_convergence(cluster_);
    create_catalog(workload_);
    wait_until_idle();
    if (simulator_.draw_chance(0.7))
      simulator_.run_until([this] { return promises_.first_epoch_time <= simulator_.get_time(); }, 5s);
    if (workload_.features.contains(Feature::kHistory)) history_store_check_.emplace(cluster_);
    workload_.add_clients();
    wait_for_connections();
    run_episodes();
    promises_.convergence_time = simulator_.get_time();
    read_from_all_nodes();
    if (history_store_check_) history_store_check_->check_history();
    start_episode(workload_, /*is_sequential=*/true);
    wait_until_idle();
    check_data(workload_.history, promises_, simulator_);
    check_errors(workload_.history, promises_, simulator_);
    std::string calls;
    for (const Record& record : workload_.history.records) calls += record.call.describe_call() + "\n";
    return calls;
  }

 private:
  void watch_for_first_epoch() {
    const auto has_epoch = [](const auto& node) { return node->get_disk().record.timestamp_schedule().revision() > 0; };
    if (!std::ranges::all_of(cluster_.nodes, has_epoch))
      return simulator_.schedule_event(100ms, [this] { watch_for_first_epoch(); });
    simulator_.record_event("first timestamp epoch");
    promises_.first_epoch_time = simulator_.get_time() + kEpochDelay;
  }

  void wait_until_idle() {
    if (simulator_.run_until([this] { return workload_.activity_count == 0; }, 120s)) return;
    const auto& records = workload_.history.records;
    throw Violation("the workload does not finish without faults; its last call is\n  {}",
                    records.empty() ? "none" : records.back().call.describe_call());
  }

  void wait_for_connections() {
    if (!simulator_.run_until([this] { return std::ranges::all_of(workload_.clients, &Client::is_connected_to_all); },
                              30s))
      throw Violation("a client cannot log in without faults");
  }

  void disturb_connection() {
    const auto connection = workload_.draw_client().find_connection(workload_.draw_node_id());
    if (connection == nullptr) return;
    if (simulator_.draw_chance(0.15)) {
      simulator_.record_event("connection reset");
      return connection->close_connection();
    }
    simulator_.record_event("connection stalled");
    const Duration max_duration = std::array<Duration, 3>{300ms, 2s, 9s}.at(simulator_.draw_index(3));
    connection->stall_connection(simulator_.draw_duration({}, max_duration), simulator_.draw_chance(0.8));
  }

  void run_episodes() {
    const Duration duration = simulator_.draw_duration(3s, 12s);
    const auto schedule_randomly = [&](size_t count, const std::function<void()>& task) {
      for (; count > 0; --count) simulator_.schedule_event(simulator_.draw_duration({}, duration), task);
    };
    schedule_randomly(10 + simulator_.draw_index(30), [this] { start_episode(workload_, /*is_sequential=*/false); });
    schedule_randomly(simulator_.draw_chance(0.7) ? 1 : 0, [this] {
      simulator_.record_event("finalization");
      cluster_.draw_node().format_gate.advance_format(format::kNewestFormat);
    });
    const bool has_faults = workload_.features.contains(Feature::kFaults);
    if (has_faults) {
      schedule_randomly(simulator_.draw_index(30), [this] { disturb_connection(); });
      fault_injector_.emplace(cluster_, /*keeps_disks=*/!workload_.features.contains(Feature::kDiskLoss));
      if (simulator_.draw_chance(0.8)) {
        fault_injector_->inject_faults(duration);
      } else {
        simulator_.run_for(duration);
      }
      fault_injector_->heal_cluster();
    } else {
      simulator_.run_for(duration);
    }
    wait_until_idle();
    check_convergence(cluster_);
    const bool has_unknown_outcome = std::ranges::any_of(
        workload_.history.records, [](const Record& record) { return record.call.get_outcome() == Outcome::kUnknown; });
    simulator_.run_for(has_faults || has_unknown_outcome ? kRecoveryTime : kExpiryTime);
    wait_for_connections();
  }

  // P2.
  void read_from_all_nodes() {
    Client& client = workload_.get_administrator();
    std::vector<std::vector<const Call*>> calls_by_partition;
    for (const Partition& partition : workload_.history.partitions) {
      std::vector<const Call*>& calls = calls_by_partition.emplace_back();
      for (size_t index = 0; index < kReplicaCount; ++index) {
        Record& record = workload_.history.records.emplace_back();
        generate_partition_read(record, partition, Consistency::kLocalOne);
        workload_.start_call(client, client.find_connection(cluster_.nodes[index]->get_id()), record, [] {});
        calls.push_back(&record.call);
      }
    }
    wait_until_idle();
    for (const std::vector<const Call*>& calls : calls_by_partition) {
      for (const Call* call : calls) {
        const Response* result = call->find_result();
        if (result != nullptr && result->rows == calls.front()->find_result()->rows) continue;
        throw Violation("P2: a final read fails, or differs between regions\n  {}\n  {}",
                        calls.front()->describe_call(), call->describe_call());
      }
    }
  }

  Simulator& simulator_;
  Cluster cluster_;
  ScheduleKeeper schedule_keeper_{cluster_};
  ServerDirectory servers_;
  Workload workload_;
  Promises promises_;
  std::optional<FaultInjector> fault_injector_;
  std::optional<HistoryStoreCheck> history_store_check_;
};

}  // namespace

std::string run_cql_scenario(Simulator& simulator, const FeatureSelection& selection) {
  const Features features = draw_features(simulator, selection);
  const std::array<Duration, 3> round_trips = draw_round_trips(simulator);
  try {
    return Scenario(simulator, features, round_trips).run_scenario();
  } catch (const Violation& violation) {
    std::vector<std::string> names;
    for (const auto& [name, feature] : kFeaturesByName) {
      if (features.contains(feature)) names.push_back(name);
    }
    throw Violation("{}\n  round trips: {}, {} and {} ms; features: {}", violation.what(), round_trips[0] / 1ms,
                    round_trips[1] / 1ms, round_trips[2] / 1ms, fmt::join(names, ","));
  }
}

}  // namespace tidemark::simulation::application

#include "simulation/driver_scenario.h"

#include "clock/timeouts.h"
#include "cluster/scrub/scrub_service.h"
#include "model/mutation.h"
#include "model/read_result.h"
#include "simulation/driver.h"
#include "simulation/fault_injector.h"
#include "simulation/scenario.h"
#include "simulation/schedule_keeper.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;

constexpr StoreName kStore{.table_id = kFirstUserTableId};
constexpr size_t kDriverCount = 4;
constexpr std::string_view kFirstValue = "first";
// Before format 5, the constant follows the measured wall offset, which a restart of all time servers raises.
constexpr Duration kMaxFormat4Error = 3s;
// Covers the delay of a speculative attempt, and the nodes' first synchronization of their clocks.
constexpr Duration kWriteAgeMargin = 1s;
// A time server whose clock has stopped steps it a lease after it has noticed. Its earlier samples last another lease.
constexpr Duration kStopRecoveryTime = 2 * clock::kLeaseExpiryDelay;

// What the application waits for before it starts the second write.
enum class Trigger : uint8_t { kAnswer, kRead, kNothing };

struct Pair {
  std::string key;
  Trigger trigger{};
  Driver& first_driver;
  Driver& second_driver;
  Call first;
  Call second;
  Duration second_answer_time = Duration::max();
};

struct TimeServerStop {
  NodeId node_id{};
  Duration start_time{};
  Duration recovery_time{};
};

DriverOptions draw_driver_options(Simulator& simulator) {
  const Duration max_error = std::array<Duration, 4>{40ms, 1s, 10s, 1h}.at(simulator.draw_index(4));
  return {.stamps_each_attempt = simulator.draw_chance(0.5),
          .is_monotonic = simulator.draw_chance(0.5),
          .speculation_delay =
              simulator.draw_chance(0.5) ? std::optional(simulator.draw_duration(20ms, 400ms)) : std::nullopt,
          .max_attempt_count = 1 + simulator.draw_index(3),
          .timeout = simulator.draw_duration(2s, 4s),
          .clock_error = simulator.draw_chance(0.5) ? simulator.draw_duration(-max_error, max_error) : 0s,
          .resolution_micros = simulator.draw_chance(0.3) ? 1000 : 1};
}

Call make_call(ShardId shard_id, const std::string& key, std::optional<std::string_view> value,
               bool deletes_partition) {
  MutationBuilder builder(kStore, key);
  if (!value && deletes_partition) {
    builder.delete_partition();
  } else {
    builder.begin_row("");
    value ? builder.set_cell(0, *value) : builder.delete_row();
  }
  return {shard_id, builder.finish_mutation(), /*is_delete=*/!value};
}

// Whether the driver's clock explains a failed write: by a conflict of a late one, or by the limits of timestamps. A
// timestamp is too old above kMaxWriteAge, or if it precedes the start of the nodes.
bool may_refuse_write(const Call& call, const Driver& driver, bool may_conflict, bool has_epochs) {
  const Duration lag = -driver.get_clock_error();
  const Duration timely_age = has_epochs ? clock::kDefaultTimelyAge : clock::kMaxTimelyAge;
  const Duration min_lag =
      may_conflict ? timely_age - 2ms : std::min(clock::kMaxWriteAge, call.start_time) - kWriteAgeMargin;
  return lag > min_lag || -lag > (has_epochs ? clock::kMaxTimestampLead : clock::kMaxSynchronizationError);
}

Duration get_constant_decrease(const Attempt& earlier, const Call& later) {
  Duration decrease{};
  for (const Attempt& attempt : later.attempts) {
    if (attempt.version) decrease = std::max(decrease, earlier.measured_constant - attempt.measured_constant);
  }
  return decrease;
}

// Returns the promise under which the acknowledged second write must beat `attempt` of the first, or an empty string.
// Without epochs, the faults of nodes can change the constant between timestamps and versions.
std::string_view find_promise(const Pair& pair, const Attempt& attempt, bool has_epochs, bool has_node_faults) {
  // The application cannot tell which attempt was acknowledged.
  const Duration distance =
      1us * (std::ranges::min(pair.second.attempts, {}, &Attempt::timestamp_micros).timestamp_micros -
             attempt.timestamp_micros);
  if (pair.first.attempts.size() == 1) {
    if (pair.trigger == Trigger::kRead) return "P9, after a read";
    if (pair.trigger == Trigger::kAnswer && pair.first.outcome == Outcome::kSuccess) return "P6";
    if (pair.trigger == Trigger::kNothing && pair.second.attempts.size() == 1 && distance >= 0s)
      return "P9, on one connection";
  }
  if (has_epochs) return distance > 0s || (distance == 0s && pair.second.is_delete) ? "P9, by timestamps" : "";
  const Duration tolerance =
      has_node_faults ? std::min(get_constant_decrease(attempt, pair.second), kMaxFormat4Error) : 0s;
  return distance > tolerance ? "P9, by timestamps in format 4" : "";
}

class PairWorkload {
 public:
  PairWorkload(Cluster& cluster, bool has_faults, bool has_epochs)
      : cluster_(cluster), simulator_(cluster.simulator), has_faults_(has_faults), has_epochs_(has_epochs) {
    for (const auto& node : cluster.nodes) node->boot_listeners.emplace_back(attach_scrub_service);
    for (size_t index = 0; index < kDriverCount; ++index) {
      DriverOptions options = draw_driver_options(simulator_);
      if (has_faults && index == 0 && simulator_.draw_chance(0.3)) {
        options.clock_error = {};
        drivers_.emplace_back(cluster, options).disturb_clock(-simulator_.draw_duration({}, clock::kMaxWriteAge), 0);
      } else {
        drivers_.emplace_back(cluster, options);
      }
    }
    run_step();
  }

  void set_running(bool is_running) { is_running_ = is_running; }

  void record_node_faults() { has_node_faults_ = true; }

  void check_final_state() {
    size_t open_read_count = 0;
    for (const Pair& pair : pairs_) {
      if (!has_faults_) check_success(pair);
      if (pair.second.outcome != Outcome::kSuccess) continue;
      ++open_read_count;
      read_pair(cluster_.draw_node(), pair, ReadLevel::kStrong,
                [this, &pair, &open_read_count](std::optional<bool> has_first_value) {
                  if (!has_first_value) throw Violation("key {} cannot be read after healing", pair.key);
                  check_pair(pair, *has_first_value);
                  --open_read_count;
                });
    }
    if (!simulator_.run_until([&] { return open_read_count == 0; }, 10s)) throw Violation("a read was never answered");
  }

 private:
  Driver& draw_driver() { return drivers_[simulator_.draw_index(kDriverCount)]; }

  void run_step() {
    simulator_.schedule_event(simulator_.draw_duration({}, 80ms), [this] { run_step(); });
    if (!is_running_) return;
    if (has_faults_) inject_client_fault();
    start_pair();
  }

  void inject_client_fault() {
    if (simulator_.draw_chance(0.05)) {
      simulator_.record_event("client delay");
      draw_driver().hold_requests(cluster_.draw_node(),
                                  simulator_.draw_duration(10ms, simulator_.draw_chance(0.8) ? 1s : 12s));
    }
    if (simulator_.draw_chance(0.2)) reconnect_driver(draw_driver());
    if (has_epochs_ && simulator_.draw_chance(0.005)) step_all_clocks();
    if (stops_clocks_ && simulator_.draw_chance(0.02))
      stop_hardware_clock(stops_all_clocks_ ? cluster_.draw_node() : *cluster_.nodes.front());
    if (simulator_.draw_chance(clock_fault_probability_)) {
      simulator_.record_event("client clock fault");
      const Duration max_step = std::array<Duration, 4>{0s, 200ms, 5s, 1h}.at(simulator_.draw_index(4));
      const Duration step = simulator_.draw_duration(-max_step, max_step);
      drivers_.front().disturb_clock(
          step, simulator_.draw_chance(0.3) ? static_cast<int64_t>(simulator_.draw_index(100'000)) : 0);
    }
  }

  // As the suspension of a virtual machine.
  void stop_hardware_clock(Node& node) {
    if (!node.is_responsive() || has_node_faults_) return;
    node.set_paused(true);
    const Duration duration = simulator_.draw_duration(10ms, simulator_.draw_chance(0.5) ? 300ms : 3s);
    simulator_.record_event("stop of a hardware clock",
                            fmt::format("node {} for {} ms", to_underlying(node.get_id()), duration / 1ms));
    if (to_underlying(node.get_id()) <= kReplicaCount) record_time_server_stop(node.get_id(), duration);
    simulator_.schedule_event(duration, [&node, start_time = node.get_boot()->process.get_time()] {
      node.get_boot()->stopped_duration += node.get_boot()->process.get_time() - start_time;
      node.set_paused(false);
    });
  }

  void step_all_clocks() {
    simulator_.record_event("step of all wall clocks");
    const Duration max_step = simulator_.draw_chance(0.5) ? 500ms : 10s;
    const Duration step = simulator_.draw_duration(-max_step, max_step);
    for (const auto& node : cluster_.nodes) node->wall_clock_error += step;
    if (simulator_.draw_chance(0.3)) return;
    for (Driver& driver : drivers_) driver.disturb_clock(step, 0);
  }

  void check_success(const Pair& pair) {
    const bool has_first_succeeded = pair.first.outcome == Outcome::kSuccess;
    if (has_first_succeeded && pair.second.outcome == Outcome::kSuccess) return;
    // A further attempt of the insert can follow the delete on a connection.
    if (pair.second.is_delete && pair.first.attempts.size() > 1 && !pair.second.attempts.empty() &&
        pair.first.attempts.back().timestamp_micros == pair.second.attempts.front().timestamp_micros) {
      return simulator_.record_event("refusal for equal timestamps");
    }
    // Before its answer, the first write of a kAnswer pair has no other call to conflict with.
    const bool is_first_valid = has_first_succeeded || may_refuse_write(pair.first, pair.first_driver,
                                                                        pair.trigger != Trigger::kAnswer, has_epochs_);
    const bool is_second_valid =
        pair.second.attempts.empty()
            ? !has_first_succeeded
            : pair.second.outcome == Outcome::kSuccess ||
                  may_refuse_write(pair.second, pair.second_driver, /*may_conflict=*/true, has_epochs_);
    if (is_first_valid && is_second_valid) return simulator_.record_event("refusal for a wrong client clock");
    throw Violation("a write of key {} failed without a fault: {}; {}", pair.key,
                    describe_call(pair.first, pair.first_driver), describe_call(pair.second, pair.second_driver));
  }

  void reconnect_driver(Driver& driver) {
    Node& node = cluster_.draw_node();
    if (!node.is_responsive()) return;
    simulator_.record_event("client reconnection");
    driver.reconnect_node(node);
  }

  void start_pair() {
    const auto trigger = static_cast<Trigger>(simulator_.draw_index(3));
    Driver& driver = draw_driver();
    Pair& pair = pairs_.emplace_back(
        Pair{std::to_string(pairs_.size()), trigger, driver, trigger == Trigger::kNothing ? driver : draw_driver()});
    pair.first = make_call(cluster_.draw_shard(), pair.key, kFirstValue, false);
    const auto second_value = simulator_.draw_chance(0.5) ? std::optional<std::string_view>("second") : std::nullopt;
    pair.second = make_call(pair.first.shard_id, pair.key, second_value, simulator_.draw_chance(0.5));
    pair.second.on_done = [this, &pair] { pair.second_answer_time = simulator_.get_time(); };
    pair.first.on_done = [this, &pair] {
      if (pair.trigger == Trigger::kAnswer) pair.second_driver.start_call(pair.second, cluster_.draw_node());
    };
    Node& node = cluster_.draw_node();
    driver.start_call(pair.first, node);
    if (trigger == Trigger::kNothing) driver.start_call(pair.second, node);
    if (trigger == Trigger::kRead) poll_first_value(pair);
  }

  void poll_first_value(Pair& pair) {
    const Node& node = cluster_.draw_node();
    if (!node.is_responsive() || simulator_.get_time() > pair.first.start_time + 5s) return;
    read_pair(node, pair, ReadLevel::kLocal, [this, &pair](std::optional<bool> has_first_value) {
      if (has_first_value == true) return pair.second_driver.start_call(pair.second, cluster_.draw_node());
      simulator_.schedule_event(1ms + (simulator_.get_time() - pair.first.start_time) / 3,
                                [this, &pair] { poll_first_value(pair); });
    });
  }

  static void read_pair(const Node& node, const Pair& pair, ReadLevel level, Callback<std::optional<bool>> on_done) {
    node.get_boot()->database->read_rows(
        pair.first.shard_id, level, encode_read_request({.store_name = kStore, .partition_key = pair.key}),
        [on_done = std::move(on_done)](const replication::ReadResult& result) mutable {
          if (result.outcome != Outcome::kSuccess) return on_done(std::nullopt);
          ResultRow row;
          Cell cell;
          on_done(ReadResultReader(result.rows).read_row(row) && RecordReader(row.cells).read_cell(cell) &&
                  cell.value == kFirstValue);
        });
  }

  void record_time_server_stop(NodeId node_id, Duration duration) {
    const Duration now = simulator_.get_time();
    // A stop of the majority sets the cluster time back, and the third server then takes minutes to slew to it.
    const bool is_majority = std::ranges::any_of(time_server_stops_, [&](const TimeServerStop& other) {
      return other.node_id != node_id && now < other.recovery_time;
    });
    time_server_stops_.push_back({node_id, now, is_majority ? Duration::max() : now + duration + kStopRecoveryTime});
  }

  // Ignores the attempts that arrive after `answer_time`, since the call's order must not depend on them.
  [[nodiscard]] bool follows_time_server_stop(const Call& call, Duration answer_time) const {
    return std::ranges::any_of(call.attempts, [this, answer_time](const Attempt& attempt) {
      if (attempt.arrival_time > answer_time) return false;
      return attempt.version && std::ranges::any_of(time_server_stops_, [&attempt](const TimeServerStop& stop) {
               return stop.start_time <= attempt.arrival_time && attempt.arrival_time < stop.recovery_time;
             });
    });
  }

  void check_pair(const Pair& pair, bool has_first_value) {
    std::string_view promise;
    for (const Attempt& attempt : pair.first.attempts) {
      if (!attempt.version) continue;
      promise = find_promise(pair, attempt, has_epochs_, has_node_faults_);
      // K1700: the bounds can be too low after such a stop, so only the timestamps still order two writes.
      if (stops_all_clocks_ && follows_time_server_stop(pair.second, pair.second_answer_time) &&
          pair.second.attempts.front().timestamp_micros <= attempt.timestamp_micros)
        promise = "";
      if (promise.empty())
        return simulator_.record_event(has_first_value ? "concurrent pair, undone" : "concurrent pair");
    }
    if (has_first_value)
      throw Violation("{}: the first write of key {} won: {}; {}", promise, pair.key,
                      describe_call(pair.first, pair.first_driver), describe_call(pair.second, pair.second_driver));
    if (!promise.empty()) simulator_.record_event(fmt::format("pair ordered by {}", promise));
  }

  static std::string describe_call(const Call& call, const Driver& driver) {
    std::string text = fmt::format("call start_micros={} clock_error_micros={}", call.start_time / 1us,
                                   driver.get_clock_error() / 1us);
    for (const Attempt& attempt : call.attempts) {
      text += fmt::format(" (node_id={} arrival_micros={} timestamp_micros={} version={})",
                          to_underlying(attempt.node_id), attempt.arrival_time / 1us, attempt.timestamp_micros,
                          attempt.version.value_or(Version{}).clock_micros);
    }
    return text;
  }

  Cluster& cluster_;
  Simulator& simulator_;
  const bool has_faults_;
  const bool has_epochs_;
  const bool stops_clocks_ = has_epochs_ && simulator_.draw_chance(0.6);
  const bool stops_all_clocks_ = stops_clocks_ && simulator_.draw_chance(0.5);
  const double clock_fault_probability_ = simulator_.draw_chance(0.5) ? 0.01 : 0.05;
  std::vector<TimeServerStop> time_server_stops_;
  bool is_running_ = false;
  bool has_node_faults_ = false;
  std::deque<Driver> drivers_;
  std::deque<Pair> pairs_;
};

}  // namespace

void attach_scrub_service(Node& node) {
  Boot& boot = *node.get_boot();
  const auto service = std::make_shared<cluster::ScrubService>(cluster::ScrubEnvironment{
      .scheduler = boot.process,
      .shard_client = *boot.host,
      .store = *boot.store,
      .find_replica_status = [&boot](ShardId shard_id) { return boot.host->find_replica_status(shard_id); },
      .read_clock = [&boot] { return boot.clock.read_clock(); },
      .is_store_explained = [](const StoreName&) { return true; }});
  boot.host->register_service(replication::ServiceId::kScrub, *service);
  boot.attachments.push_back(service);
}

void run_driver_scenario(Simulator& simulator) {
  const bool has_faults = simulator.draw_chance(0.9);
  // Drawn options include limits that are small enough to refuse writes.
  ClusterOptions options =
      has_faults ? draw_cluster_options(simulator) : ClusterOptions{.node_count = 6, .shard_count = 2};
  const bool has_epochs = simulator.draw_chance(0.8);
  if (has_epochs) options.max_finalization_time = 0s;
  Cluster cluster(simulator, options);
  record_own_regions(cluster);
  std::optional<ScheduleKeeper> schedule_keeper;
  if (has_epochs) schedule_keeper.emplace(cluster);
  PairWorkload workload(cluster, has_faults, has_epochs);
  FaultInjector fault_injector(cluster, false);
  cluster.start_nodes();
  check_convergence(cluster);
  simulator.run_for(has_epochs ? 4s : 2s);

  workload.set_running(true);
  const Duration duration = simulator.draw_duration(5s, 30s);
  if (has_faults && simulator.draw_chance(0.7)) {
    workload.record_node_faults();
    fault_injector.inject_faults(duration);
  } else {
    simulator.run_for(duration);
  }
  if (has_faults) fault_injector.heal_cluster();
  workload.set_running(false);
  // Held requests and delayed messages are still arriving.
  simulator.run_for(20s);
  check_convergence(cluster);
  workload.check_final_state();
}

}  // namespace tidemark::simulation

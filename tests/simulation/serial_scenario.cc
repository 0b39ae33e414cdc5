// Each conditional write appends its name to a list if the list's length has a given remainder. The final list is
// therefore the only possible linearization, against which every answer is checked.
#include "simulation/serial_scenario.h"

#include <algorithm>
#include <deque>

#include "coordination/conflict_search.h"
#include "model/mutation.h"
#include "model/read_result.h"
#include "serial/footprint.h"
#include "serial/serial_client.h"
#include "serial/serial_service.h"
#include "serial/timeouts.h"
#include "simulation/driver_scenario.h"
#include "simulation/fault_injector.h"
#include "simulation/scenario.h"

namespace tidemark::simulation {
namespace {

using replication::Outcome;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr StoreName kStore{.table_id = kFirstUserTableId};
constexpr AttributeId kListAttribute = 1;
constexpr AttributeId kPlainAttribute = 2;  // A set that only plain writes add to.
constexpr size_t kLargeModulus = 1'000'000;

using Names = std::vector<std::string>;

Names read_names(std::string_view rows, AttributeId attribute_id) {
  Names names;
  ResultRow row;
  ReadResultReader(rows).read_row(row);
  RecordReader reader(row.cells);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.attribute_id == attribute_id) names.emplace_back(cell.value);
  }
  return names;
}

bool is_length_expected(std::string_view condition, size_t length) {
  ByteReader reader(condition);
  const uint64_t modulus = reader.read_varint();
  return length % modulus == reader.read_varint() % modulus;
}

struct Call {
  std::string name;
  std::string condition;  // Empty for a read.
  Duration start_time{};
  size_t plain_write_count = 0;  // Those acknowledged before start_time.
  ClockMicros start_micros = 0;
  bool is_fence = false;  // A read that settles the writes with a lower start_micros.
  Duration end_time = Duration::max();
  serial::SerialResult result;
};

struct Partition {
  ShardId shard_id{};
  ReadRequest read_request;
  std::deque<Call> calls;
  Names plain_writes;  // In the order of their acknowledgements.
  size_t known_length = 0;
};

// Returns the length of the list before the successful `call`.
size_t check_answer(const Partition& partition, const Call& call, const Names& final_names) {
  const size_t index = std::ranges::find(final_names, call.name) - final_names.begin();
  if (call.result.is_applied && index == final_names.size())
    throw Violation("the applied write {} is missing from the list {}", call.name, fmt::join(final_names, " "));
  if (call.result.is_applied) return index;
  const Names names = read_names(call.result.rows, kListAttribute);
  if (std::ranges::mismatch(names, final_names).in1 != names.end())
    throw Violation("{} saw a state that never existed", call.name);
  if (!call.condition.empty() && is_length_expected(call.condition, names.size())) {
    throw Violation("{} was not applied although its condition held", call.name);
  }
  const Names plain_names = read_names(call.result.rows, kPlainAttribute);
  for (const std::string& name : std::span(partition.plain_writes).first(call.plain_write_count)) {
    if (std::ranges::count(plain_names, name) == 0) throw Violation("{} missed the plain write {}", call.name, name);
  }
  return names.size();
}

void check_partition(const Partition& partition, const Names& final_names) {
  std::vector<std::pair<const Call*, size_t>> lengths;
  for (const Call& call : partition.calls) {
    const auto count = std::ranges::count(final_names, call.name);
    if (count > (call.result.is_applied || call.result.outcome == Outcome::kTimeout ? 1 : 0)) {
      throw Violation("write {} with outcome={} took effect {} times", call.name, to_underlying(call.result.outcome),
                      count);
    }
    if (count == 1 &&
        !is_length_expected(call.condition, std::ranges::find(final_names, call.name) - final_names.begin())) {
      throw Violation("{} was applied although its condition did not hold", call.name);
    }
    if (call.result.outcome == Outcome::kSuccess)
      lengths.emplace_back(&call, check_answer(partition, call, final_names));
  }
  for (const auto& [read, length] : lengths) {
    for (const Call& write : partition.calls) {
      if (read->is_fence && write.start_micros < read->start_micros &&
          std::ranges::count(std::span(final_names).subspan(length), write.name) > 0) {
        throw Violation("{} took effect after the read {} had settled it", write.name, read->name);
      }
    }
  }
  for (const auto& [earlier, earlier_length] : lengths) {
    for (const auto& [later, later_length] : lengths) {
      if (earlier->end_time < later->start_time && later_length < earlier_length + earlier->result.is_applied) {
        throw Violation("{} is ordered before {}, which had finished", later->name, earlier->name);
      }
    }
  }
}

std::string read_replica(Cluster& cluster, NodeId node_id, ShardId shard_id, const ReadRequest& request) {
  std::optional<std::string> result;
  cluster.get_node(node_id).get_boot()->store->read_rows(
      shard_id, encode_read_request(request), [&](const absl::StatusOr<std::string>& rows) { result = rows.value(); });
  if (!cluster.simulator.run_until([&] { return result.has_value(); }, seconds(10))) {
    throw Violation("a store of shard {} does not answer", to_underlying(shard_id));
  }
  return result.value_or("");
}

// For each job, a plain write creates a row, and at about the same time a conditional write overwrites it if it exists.
class ClaimWorkload {
 public:
  explicit ClaimWorkload(Cluster& cluster) : cluster_(cluster), simulator_(cluster.simulator) {}

  void send_plain_write() { send_write(jobs_.emplace_back(Job{std::to_string(jobs_.size())}), /*is_claim=*/false); }

  void start_job() {
    Job& job = jobs_.emplace_back(Job{std::to_string(jobs_.size())});
    const Duration max_delay = simulator_.draw_chance(0.5) ? milliseconds(40) : milliseconds(600);
    for (const bool is_claim : {false, true}) {
      simulator_.schedule_event(simulator_.draw_duration({}, max_delay),
                                [this, &job, is_claim] { send_write(job, is_claim); });
    }
  }

  void check_final_state() const {
    for (const Job& job : jobs_) {
      const std::string rows =
          read_replica(cluster_, cluster_.assignments.at(shard_id_).placement[0], shard_id_, make_read(job));
      const bool is_claimed = read_names(rows, kListAttribute) == Names{"claimed"};
      if (job.is_applied && !is_claimed) throw Violation("the claim of job {} lost to the write that it read", job.key);
      if (is_claimed && job.creation_micros > job.claim_micros + serial::kConcurrencyWindow.count()) {
        throw Violation("P9: the claim of job {} undid a write that started {} us later", job.key,
                        job.creation_micros - job.claim_micros);
      }
    }
  }

 private:
  struct Job {
    std::string key;
    ClockMicros creation_micros = 0;
    ClockMicros claim_micros = 0;
    bool is_applied = false;
  };

  static ReadRequest make_read(const Job& job) {
    return {
        .store_name = kStore, .partition_key = "jobs", .ranges = {make_row_range(job.key)}, .keeps_row_markers = true};
  }

  void send_write(Job& job, bool is_claim) {
    const Node& node = cluster_.draw_node();
    if (!node.is_responsive()) return;
    Boot& boot = *node.get_boot();
    const std::optional<clock::AssignedVersion> assigned = boot.database->assign_current_version();
    if (!assigned) return;
    (is_claim ? job.claim_micros : job.creation_micros) = assigned->version.clock_micros;
    MutationBuilder builder(kStore, "jobs");
    builder.begin_row(job.key);
    builder.set_cell(kListAttribute, is_claim ? "claimed" : "new");
    std::string mutation = builder.finish_mutation();
    if (!is_claim) {
      stamp_mutation(mutation, assigned->version);
      return boot.database->write_mutation(*assigned, shard_id_, std::move(mutation),
                                           [](const replication::WriteResult&) {});
    }
    std::string condition;
    append_varint(condition, kLargeModulus);
    append_varint(condition, 1);
    serial::SerialClient{get_region(node.get_id()), boot.process, *boot.host}.run_request(
        shard_id_, {make_read(job), condition, std::move(mutation), assigned->version}, {job.claim_micros},
        [&job](const serial::SerialResult& result) { job.is_applied = result.is_applied; });
  }

  Cluster& cluster_;
  Simulator& simulator_;
  const ShardId shard_id_ = cluster_.draw_shard();
  std::deque<Job> jobs_;
};

class SerialWorkload {
 public:
  explicit SerialWorkload(Cluster& cluster) : cluster_(cluster), simulator_(cluster.simulator) {
    for (size_t count = 1 + simulator_.draw_index(4); count > 0; --count) {
      partitions_.push_back({cluster.draw_shard(),
                             {.store_name = kStore,
                              .partition_key = std::to_string(count),
                              .ranges = {make_row_range("")},
                              .keeps_row_markers = true}});
    }
    for (const auto& node : cluster.nodes) {
      node->format_gate.advance_format(format::kNewestFormat);
      node->boot_listeners.emplace_back(attach_serial_service);
    }
    send_next_request();
  }

  void set_running(bool is_running) { is_running_ = is_running; }

  [[nodiscard]] bool has_paxos_state() const {
    return std::ranges::any_of(cluster_.assignments, [&](const auto& entry) {
      return std::ranges::any_of(entry.second.placement, [&](NodeId node_id) {
        return ReadResultReader(read_replica(cluster_, node_id, entry.first, {.store_name = kSerialStore}))
                   .get_row_count() > 0;
      });
    });
  }

  // A restarted replica closes timestamps only after a write.
  void send_plain_writes() {
    claims_.send_plain_write();
    for (Partition& partition : partitions_) {
      Boot& boot = *cluster_.get_node(cluster_.assignments.at(partition.shard_id).placement[0]).get_boot();
      if (const auto assigned = boot.database->assign_current_version()) send_plain_write(boot, partition, *assigned);
    }
  }

  void check_final_state() const {
    claims_.check_final_state();
    for (const Partition& partition : partitions_) {
      for (const NodeId node_id : cluster_.assignments.at(partition.shard_id).placement) {
        check_partition(
            partition,
            read_names(read_replica(cluster_, node_id, partition.shard_id, partition.read_request), kListAttribute));
      }
    }
  }

  // Every partition accepts a write.
  void check_progress() {
    for (Partition& partition : partitions_) {
      const Node& node = cluster_.get_node(
          cluster_.assignments.at(partition.shard_id).placement[simulator_.draw_index(kReplicaCount)]);
      for (int attempt_count = 0;; ++attempt_count) {
        if (attempt_count == 10)
          throw Violation("partition {} makes no progress", partition.read_request.partition_key.value_or(""));
        const Call& call = send_call(node, partition, /*modulus=*/1, node.get_boot()->clock.read_clock().value_or(0));
        simulator_.run_for(seconds(4));
        if (call.result.is_applied) break;
      }
    }
  }

 private:
  void send_next_request() {
    simulator_.schedule_event(simulator_.draw_duration({}, max_request_interval_), [this] { send_next_request(); });
    const Node& node = cluster_.draw_node();
    if (!is_running_ || !node.is_responsive()) return;
    const std::optional<clock::AssignedVersion> assigned = node.get_boot()->database->assign_current_version();
    if (!assigned) return;
    Partition& partition = partitions_[simulator_.draw_index(partitions_.size())];
    if (simulator_.draw_chance(0.2)) claims_.start_job();
    if (simulator_.draw_chance(0.2)) return send_plain_write(*node.get_boot(), partition, *assigned);
    send_call(node, partition, std::array<size_t, 4>{0, 1, 2, kLargeModulus}[simulator_.draw_index(4)],
              assigned->version.clock_micros);
  }

  void send_plain_write(Boot& boot, Partition& partition, const clock::AssignedVersion& assigned) {
    const std::string name = std::to_string(++request_count_);
    MutationBuilder builder(kStore, partition.read_request.partition_key.value_or(""));
    builder.begin_row("");
    builder.set_element(kPlainAttribute, name, name);
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, assigned.version);
    boot.database->write_mutation(assigned, partition.shard_id, std::move(mutation),
                                  [&partition, name](const replication::WriteResult& result) {
                                    if (result.outcome == Outcome::kSuccess) partition.plain_writes.push_back(name);
                                  });
  }

  // Sends a read if `modulus` is zero.
  const Call& send_call(const Node& node, Partition& partition, size_t modulus, ClockMicros now_micros) {
    Call& call = partition.calls.emplace_back(
        Call{std::to_string(++request_count_), {}, simulator_.get_time(), partition.plain_writes.size()});
    call.start_micros = now_micros;
    call.is_fence = modulus == 0 && simulator_.draw_chance(0.5);
    serial::SerialRequest request{.read_request = partition.read_request,
                                  .fence_micros = call.is_fence ? now_micros : 0};
    request.needs_idle_partition =
        call.is_fence && request_count_ % 2 == 0 && node.format_gate.is_active(format::kFormat5);
    if (modulus != 0) {
      append_varint(call.condition, modulus);
      append_varint(call.condition, partition.known_length);
      MutationBuilder builder(kStore, partition.read_request.partition_key.value_or(""));
      builder.begin_row("");
      builder.append_list_element(kListAttribute, call.name);
      request = {partition.read_request, call.condition, builder.finish_mutation()};
    }
    Boot& boot = *node.get_boot();
    serial::SerialClient{get_region(node.get_id()), boot.process, *boot.host}.run_request(
        partition.shard_id, std::move(request), {now_micros},
        [this, &boot, &partition, &call](serial::SerialResult result) {
          simulator_.record_event(
              fmt::format("serial outcome={} is_applied={}", to_underlying(result.outcome), result.is_applied),
              call.name);
          partition.known_length =
              std::max(partition.known_length + result.is_applied, read_names(result.rows, kListAttribute).size());
          call.end_time = simulator_.get_time();
          call.result = std::move(result);
          if (call.result.is_applied) require_local_visibility(boot, partition, kListAttribute, {call.name});
          for (const AttributeId attribute_id : {kListAttribute, kPlainAttribute})
            require_local_visibility(boot, partition, attribute_id, read_names(call.result.rows, attribute_id));
        });
    return call;
  }

  static void require_local_visibility(Boot& boot, const Partition& partition, AttributeId attribute_id,
                                       const Names& names) {
    if (names.empty()) return;
    boot.host->read_rows(partition.shard_id, replication::ReadLevel::kLocal,
                         encode_read_request(partition.read_request),
                         [attribute_id, names](const replication::ReadResult& result) {
                           if (result.outcome != Outcome::kSuccess) return;
                           const Names visible_names = read_names(result.rows, attribute_id);
                           for (const std::string& name : names) {
                             if (std::ranges::count(visible_names, name) == 0)
                               throw Violation("P5: a coordinator has returned {} and does not read it", name);
                           }
                         });
  }

  Cluster& cluster_;
  Simulator& simulator_;
  const Duration max_request_interval_ = simulator_.draw_duration(milliseconds(40), milliseconds(600));
  bool is_running_ = false;
  size_t request_count_ = 0;
  std::deque<Partition> partitions_;
  ClaimWorkload claims_{cluster_};
};

}  // namespace

void attach_serial_service(Node& node) {
  attach_scrub_service(node);
  Boot& boot = *node.get_boot();
  // Only a scripted condition has a third number, the mask of the columns that it tests in the row "".
  const auto find_tested_cells = [](std::string_view condition) {
    ByteReader reader(condition);
    for (int index = 0; index < 2 && !reader.is_at_end(); ++index) reader.read_varint();
    serial::Footprint cells;
    if (!reader.is_at_end()) serial::add_row_to_footprint(cells, "", reader.read_varint());
    return cells;
  };
  const auto evaluate_condition = [](std::string_view condition, std::string_view rows) {
    return condition.empty() || is_length_expected(condition, read_names(rows, kListAttribute).size());
  };
  const auto service = std::make_shared<serial::SerialService>(
      serial::Environment{get_region(node.get_id()), node.get_id(), boot.process, *boot.host,
                          boot.lifecycle->get_store(), [&boot] { return boot.clock.read_clock(); }, evaluate_condition,
                          find_tested_cells, std::bind_front(coordination::find_later_writes, std::ref(*boot.host)),
                          std::bind_front(coordination::find_later_version, std::ref(*boot.host)), node.format_gate},
      *boot.intent_resolver);
  boot.host->register_service(replication::ServiceId::kSerial, *service);
  boot.host->register_intent_source(*service);
  boot.host->register_barrier_source(service->get_barrier_source());
  boot.attachments.push_back(service);
}

void run_serial_scenario(Simulator& simulator) {
  Cluster cluster(simulator, draw_cluster_options(simulator));
  SerialWorkload workload(cluster);
  FaultInjector fault_injector(cluster, false);
  cluster.start_nodes();
  check_convergence(cluster);

  workload.set_running(true);
  fault_injector.inject_faults(simulator.draw_duration(seconds(5), seconds(40)));
  fault_injector.heal_cluster();
  workload.set_running(false);
  check_convergence(cluster);
  workload.check_progress();

  for (int second = 0; workload.has_paxos_state(); second += 5) {
    if (second == 180) throw Violation("Paxos state remains {} s after healing", second);
    workload.send_plain_writes();
    simulator.run_for(seconds(5));
  }
  check_convergence(cluster);
  workload.check_final_state();
}

}  // namespace tidemark::simulation

#include "simulation/cql/episode.h"

#include "cql/types/wire.h"
#include "simulation/cql/catalog_changes.h"
#include "simulation/cql/read_generator.h"
#include "simulation/cql/write_generator.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;
using ConnectionPointer = std::shared_ptr<Connection>;
using Continuation = std::function<void()>;

constexpr size_t kMaxWriteCount = 9;
// By then, every replica has received an acknowledged write.
constexpr Duration kDeliveryDelay = 300ms;

std::vector<const Partition*> add_partitions(Workload& workload) {
  History& history = workload.history;
  const auto draw_table = [&] { return &history.tables[workload.simulator.draw_index(history.tables.size())]; };
  std::vector<const Partition*> partitions(1 + workload.simulator.draw_index(3));
  Table* table = draw_table();
  for (const Partition*& partition : partitions) {
    int key = history.partitions.empty() ? 0 : history.partitions.back().key + 1;
    while (!is_in_used_shard(cql::encode_number(key))) ++key;
    partition = &history.partitions.emplace_back(Partition{*table, key});
    Table* next_table = workload.simulator.draw_chance(0.4) ? draw_table() : table;
    if (next_table->has_counters == table->has_counters) table = next_table;
  }
  return partitions;
}

// The model orders a write with an explicit timestamp by that. Truncations, conditions and the positions of list
// elements follow real time instead, so an episode has one or the other.
Features draw_episode_features(const Workload& workload, const std::vector<const Partition*>& partitions) {
  using enum Feature;
  Features features = workload.features;
  const auto is_stable = [](const Partition* partition) { return partition->table.name == "stable"; };
  if (std::ranges::all_of(partitions, is_stable) && workload.draw_feature(kExplicitTimestamps, 0.6)) {
    for (const Feature feature : {kConditions, kLists, kListEdits}) features.erase(feature);
  } else {
    features.erase(kExplicitTimestamps);
  }
  return features;
}

// Whether the request has a timestamp, and the same meaning on any connection and at any time.
bool is_repeatable(const Record& record) {
  const Record::Part& part = record.parts.front();
  return record.call.request.timestamp_micros && (record.call.is_idempotent || part.operation.has_increment()) &&
         !record.call.is_pinned && !record.call.request.batch_type &&
         part.operation.kind == Operation::Kind::kPlainWrite && part.operation.read_fields == 0 &&
         part.table->name != "changing";
}

class Episode : public std::enable_shared_from_this<Episode> {
 public:
  Episode(Workload& workload, bool is_sequential)
      : workload_(workload),
        simulator_(workload.simulator),
        partitions_(add_partitions(workload)),
        features_(draw_episode_features(workload, partitions_)),
        generator_(simulator_, features_, partitions_, workload.last_value),
        step_count_(4 + simulator_.draw_index(9)),
        is_sequential_(is_sequential),
        waiting_probability_(is_sequential || workload.draw_feature(Feature::kEqualCalls, 0.3)
                                 ? 1
                                 : std::array{0.1, 0.4, 0.8}.at(simulator_.draw_index(3))),
        max_gap_(std::array<Duration, 5>{1ms, 30ms, 100ms, 300ms, 2s}.at(simulator_.draw_index(5))) {}

  void write_initial_rows(size_t partition_index = 0) {
    if (partition_index == partitions_.size()) return run_next_step();
    if (simulator_.draw_chance(0.2)) return write_initial_rows(partition_index + 1);
    use_connection([=, this](Client& client, const ConnectionPointer& connection) {
      Record& record = add_record();
      generator_.generate_initial_rows(record, *partitions_[partition_index]);
      workload_.start_call(client, connection, record,
                           [=, self = shared_from_this()] { self->write_initial_rows(partition_index + 1); });
    });
  }

 private:
  Record& add_record() { return workload_.history.records.emplace_back(); }

  // Often keeps the client or the node of the previous step, to which the promises are stronger.
  void use_connection(const std::function<void(Client&, const ConnectionPointer&)>& action) {
    if (simulator_.draw_chance(0.6)) client_ = &workload_.draw_client();
    if (simulator_.draw_chance(0.6)) node_id_ = workload_.draw_node_id();
    workload_.wait_for_connection(*client_, node_id_,
                                  [self = shared_from_this(), &client = *client_, action](const auto& connection) {
                                    action(client, connection);
                                  });
  }

  void run_next_step() {
    if (step_count_-- == 0) return read_all_partitions();
    // The last steps then follow the purge of the earlier tombstones.
    if (step_count_ == 1 && features_.contains(Feature::kExplicitTimestamps) && !std::exchange(has_paused_, true) &&
        simulator_.draw_chance(0.3)) {
      step_count_ = 3;
      const Duration pause = simulator_.draw_duration(9s, partitions_.front()->table.is_in_backfill_mode ? 40s : 16s);
      return workload_.run_later(pause, [self = shared_from_this()] { self->run_next_step(); });
    }
    Continuation on_done = [self = shared_from_this()] { self->run_next_step(); };
    if (!simulator_.draw_chance(waiting_probability_))
      workload_.run_later(simulator_.draw_duration({}, max_gap_), std::exchange(on_done, [] {}));
    if (try_catalog_change(on_done) || try_equal_call(on_done)) return;
    use_connection([this, on_done](Client& client, const ConnectionPointer& connection) {
      const bool is_pipelined = !is_sequential_ && workload_.draw_feature(Feature::kPipelining, 0.4);
      for (size_t count = is_pipelined ? 1 + simulator_.draw_index(3) : 0; count > 0; --count)
        send_request(client, connection, [] {});
      send_request(client, connection, on_done);
    });
  }

  bool try_catalog_change(const Continuation& on_done) {
    Table& table = partitions_.front()->table;
    if (try_index_change(workload_, table, on_done) || try_tenant_removal(workload_, table.keyspace, on_done))
      return true;
    if (!table.keyspace.is_changing && workload_.draw_feature(Feature::kRoles, 0.01)) {
      start_revocation(workload_, table.keyspace, on_done);
    } else if (table.name != "changing" || table.is_changing) {
      return false;
    } else if (workload_.draw_feature(Feature::kDrop, 0.03)) {
      start_drop(workload_, table, on_done);
    } else if (table.has_added_column.get_value() == false && workload_.draw_feature(Feature::kAlter, 0.08)) {
      start_column_addition(workload_, table, on_done);
    } else if (!table.has_counters && features_.contains(Feature::kTtls) &&
               workload_.draw_feature(Feature::kAlter, 0.1)) {
      start_ttl_change(workload_, table, on_done);
    } else {
      return false;
    }
    return true;
  }

  // A replica that lacks a write of the meantime takes such a call for a repeated attempt (docs/guarantees.md), so it
  // is sent only without faults, and once the episode's writes have been delivered.
  bool try_equal_call(const Continuation& on_done) {
    if (plain_writes_.empty() || waiting_probability_ < 1 || workload_.features.contains(Feature::kFaults) ||
        write_count_ >= kMaxWriteCount || !workload_.draw_feature(Feature::kEqualCalls, 0.3)) {
      return false;
    }
    ++write_count_;
    const Record& earlier = *plain_writes_[simulator_.draw_index(plain_writes_.size())];
    workload_.run_later(kDeliveryDelay, [this, self = shared_from_this(), &earlier, on_done] {
      use_connection([this, &earlier, on_done](Client& client, const ConnectionPointer& connection) {
        Record& record = add_record();
        record.call.request = earlier.call.request;
        record.parts = earlier.parts;
        workload_.start_call(client, connection, record, on_done);
      });
    });
    return true;
  }

  void send_request(Client& client, const ConnectionPointer& connection, const Continuation& on_done) {
    Table& table = partitions_.front()->table;
    const double truncation_probability = has_truncated_ ? 0.1 : 0.04;
    if (table.name == "changing" && client.options.clock_error == Duration{} &&
        workload_.draw_feature(Feature::kTruncate, truncation_probability)) {
      has_truncated_ = true;
      return truncate_table(client, connection, table, on_done);
    }
    if (!connection->is_use_pending && workload_.draw_feature(Feature::kUse, 0.2))
      return send_use(client, connection, on_done);
    Record& record = add_record();
    if (write_count_ < kMaxWriteCount && simulator_.draw_chance(0.7)) {
      ++write_count_;
      generator_.generate_write(record, client.options.clock_error);
      if (record.parts.front().operation.kind == Operation::Kind::kConditionalWrite && !is_sequential_ &&
          workload_.draw_feature(Feature::kDelayedConditions, 0.7)) {
        connection->stall_connection(simulator_.draw_duration(100ms, 1200ms), /*stalls_requests=*/true);
      }
    } else if (!table.has_counters && workload_.draw_feature(Feature::kIndexes, 0.5)) {
      generate_index_read(record, workload_.history, partitions_, simulator_);
    } else {
      generate_read(record, partitions_, workload_.features, simulator_);
    }
    start_paged_call(client, connection, record, on_done);
    if (is_repeatable(record)) plain_writes_.push_back(&record);
  }

  // A second statement can join the first, and then takes less time than any by itself.
  void truncate_table(Client& client, const ConnectionPointer& connection, Table& table, const Continuation& on_done) {
    if (is_sequential_ || simulator_.draw_chance(0.6))
      return start_truncation(workload_, client, connection, table, on_done);
    start_truncation(workload_, client, connection, table, [] {});
    workload_.run_later(simulator_.draw_duration({}, 150ms), [this, self = shared_from_this(), &table, on_done] {
      Client& administrator = workload_.get_administrator();
      workload_.wait_for_connection(
          administrator, workload_.draw_node_id(),
          [&workload = workload_, &administrator, &table, on_done](const auto& other_connection) {
            start_truncation(workload, administrator, other_connection, table, on_done);
          });
    });
  }

  void start_paged_call(Client& client, const ConnectionPointer& connection, Record& record,
                        const Continuation& on_done) {
    workload_.start_call(client, connection, record, [this, self = shared_from_this(), &client, &record, on_done] {
      const Response* result = record.call.find_result();
      if (result == nullptr || result->paging_state.empty()) return on_done();
      workload_.wait_for_connection(client, workload_.draw_node_id(),
                                    [self, &client, &record, on_done](const auto& next_connection) {
                                      Record& next_page = self->add_record();
                                      generate_next_page(next_page, record);
                                      self->start_paged_call(client, next_connection, next_page, on_done);
                                    });
    });
  }

  void send_use(Client& client, const ConnectionPointer& connection, const Continuation& on_done) {
    const std::string& name = workload_.history.keyspaces[simulator_.draw_index(2)].name;
    Record& record = add_record();
    record.call.request.statements = {{"USE " + name}};
    record.call.is_pinned = true;
    // A fault can make it fail, and the requests behind it would then have the previous keyspace.
    const bool is_certain =
        !workload_.features.contains(Feature::kFaults) && workload_.features.contains(Feature::kPipelining);
    connection->keyspace_name = is_certain ? name : "";
    connection->is_use_pending = true;
    workload_.start_call(client, connection, record, [&record, &name, connection, on_done] {
      connection->is_use_pending = record.call.find_answer() == nullptr;
      if (record.call.find_result() != nullptr) connection->keyspace_name = name;
      on_done();
    });
  }

  // Later truncations and expiries would hide what the episode has left.
  void read_all_partitions() {
    workload_.wait_for_connection(
        workload_.get_administrator(), workload_.draw_node_id(), [self = shared_from_this()](const auto& connection) {
          for (const Partition* partition : self->partitions_) {
            Record& record = self->add_record();
            generate_partition_read(record, *partition, Consistency::kQuorum);
            self->workload_.start_call(self->workload_.get_administrator(), connection, record, [] {});
          }
        });
  }

  Workload& workload_;
  Simulator& simulator_;
  const std::vector<const Partition*> partitions_;
  const Features features_;
  WriteGenerator generator_;
  size_t step_count_;
  const bool is_sequential_;
  const double waiting_probability_;
  const Duration max_gap_;
  Client* client_ = &workload_.draw_client();
  NodeId node_id_ = workload_.draw_node_id();
  std::vector<const Record*> plain_writes_;
  size_t write_count_ = 0;
  bool has_truncated_ = false;
  bool has_paused_ = false;
};

}  // namespace

void start_episode(Workload& workload, bool is_sequential) {
  std::make_shared<Episode>(workload, is_sequential)->write_initial_rows();
}

}  // namespace tidemark::simulation::application

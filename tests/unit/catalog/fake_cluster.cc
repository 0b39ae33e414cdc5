#include "fake_cluster.h"

#include <algorithm>

#include "catalog/type_usage.h"
#include "model/guard_read.h"
#include "model/read_result.h"
#include "model/revision_floor.h"

namespace tidemark::catalog {
namespace {

// A key attribute must not name a type with a duration field.
absl::Status validate_types(const KeyspaceDescriptor& keyspace, const TypeUses& uses) {
  for (const auto& [table, attribute] : uses.attributes) {
    const UserType& type = keyspace.user_types(find_type_index(keyspace, attribute->user_type_names(0)));
    const bool has_duration =
        absl::c_any_of(type.fields(), [](const TypeField& field) { return field.cql_type() == "duration"; });
    if (has_duration && attribute->kind() == ATTRIBUTE_KIND_PARTITION_KEY)
      return absl::InvalidArgumentError("duration in a key");
  }
  return absl::OkStatus();
}

using namespace std::chrono_literals;
using replication::CallReply;
using replication::Outcome;

constexpr std::array<std::array<Duration, kReplicaCount>, kReplicaCount> kOneWayDelays = {
    {{0ms, 30ms, 40ms}, {30ms, 0ms, 70ms}, {40ms, 70ms, 0ms}}};
constexpr Duration kSyncDelay = 1ms;
constexpr Duration kRequestTimeout = 1800ms;

}  // namespace

class FakeCluster::Replica final : public replication::LocalReplica {
 public:
  Replica(Scheduler& scheduler, FakeCluster& cluster, size_t region, ShardId shard_id)
      : scheduler_(scheduler), cluster_(cluster), region_(region), shard_id_(shard_id) {}

  [[nodiscard]] ShardId get_shard_id() const override { return shard_id_; }
  [[nodiscard]] ClockMicros get_closed_micros() const override { return cluster_.faults_.closed_micros; }
  void request_closed_timestamp() override {}
  [[nodiscard]] std::optional<std::vector<uint64_t>> list_tables_written_after(
      ClockMicros /*max_micros*/) const override {
    return std::nullopt;
  }

  void write_local(std::string mutation, Task on_done) override {
    scheduler_.schedule_task(kSyncDelay,
                             [this, mutation = std::move(mutation), on_done = std::move(on_done)]() mutable {
                               cluster_.apply_to_replica(region_, shard_id_, mutation);
                               on_done();
                             });
  }

  void read_local(std::string_view request, Callback<absl::StatusOr<std::string>> on_done) override {
    cluster_.replica_stores_[region_]->read_rows(shard_id_, request, [&](absl::StatusOr<std::string> rows) {
      cluster_.local_read_bytes_ += rows.value_or("").size();
      on_done(std::move(rows));
    });
  }

 private:
  Scheduler& scheduler_;
  FakeCluster& cluster_;
  size_t region_;
  ShardId shard_id_;
};

// One incarnation of a node.
class FakeCluster::Node final : public Scheduler,
                                public Transport,
                                public replication::ShardClient,
                                public std::enable_shared_from_this<Node> {
 public:
  Node(FakeCluster& cluster, size_t index) : cluster_(cluster), index_(index) {}

  void start_host() {
    auto copy_descriptor = [this](const KeyspaceDescriptor& /*keyspace*/, const TableDescriptor& table) {
      ++cluster_.compile_count_;
      return std::shared_ptr<const void>(std::make_shared<TableDescriptor>(table));
    };
    host_ = CatalogHost::create_host(
        {static_cast<NodeId>(index_ + 1), static_cast<RegionIndex>(index_ % kReplicaCount), ShardId{}, *this, *this,
         *this, cluster_.format_gate_, cluster_.compile_table_ ? cluster_.compile_table_ : copy_descriptor,
         cluster_.type_validator_, cluster_.options_, [this] { return cluster_.read_clock_(); },
         [this] { return index_ == 2 ? cluster_.faults_.pending_table_ids : std::vector<uint64_t>(); },
         [this](std::weak_ptr<lifecycle::StoreObserver> observer) {
           cluster_.observers_.at(index_) = std::move(observer);
         }},
        create_node_cache(cluster_.options_));
    if (index_ >= kReplicaCount) return;
    std::vector<ShardId> shard_ids;
    for (size_t shard = 0; shard < kShardCount; ++shard) {
      replicas_.emplace_back(*this, cluster_, index_, shard_ids.emplace_back(static_cast<ShardId>(shard)));
    }
    host_->set_replica_shards(shard_ids);
  }

  CatalogHost& get_host() { return *host_; }

  [[nodiscard]] MonotonicTime get_time() const override { return cluster_.get_time(); }
  uint64_t generate_random() override { return cluster_.generate_random(); }
  void defer_task(Task task) override { schedule_task({}, std::move(task)); }
  void schedule_task(Duration delay, Task task) override {
    cluster_.schedule_task(delay, [self = weak_from_this(), task = std::move(task)]() mutable {
      if (!self.expired()) task();
    });
  }

  LinkStatus get_link_status(NodeId /*node_id*/) override { return {LinkState::kUp}; }
  bool send_message(const Route& route, std::string_view message) override {
    if (cluster_.faults_.drops_notifications) return false;
    cluster_.send_task(index_, to_underlying(route.node_id) - 1, [copy = std::string(message)](Node& receiver) {
      ++receiver.cluster_.notification_counts_[receiver.index_];
      receiver.host_->handle_message(copy);
    });
    return true;
  }

  void write_mutation(ShardId shard_id, replication::WriteRequest request,
                      Callback<replication::WriteResult> on_done) override {
    const std::optional<Duration> delay = cluster_.draw_quorum_delay(index_);
    if (!delay || cluster_.faults_.unavailable_shard == shard_id) return on_done({Outcome::kUnavailable});
    const bool is_applied = !cluster_.simulator_.draw_chance(cluster_.faults_.loss_probability);
    const bool is_acknowledged = is_applied && !cluster_.simulator_.draw_chance(cluster_.faults_.loss_probability);
    if (is_applied) {
      cluster_.schedule_task(*delay, [&cluster = cluster_, index = index_, shard_id, mutation = request.mutation] {
        cluster.commit_mutation(index, shard_id, mutation);
      });
    }
    schedule_task(is_acknowledged ? *delay + 2 * kSyncDelay : kRequestTimeout,
                  [is_acknowledged, on_done = std::move(on_done)]() mutable {
                    on_done({is_acknowledged ? Outcome::kSuccess : Outcome::kTimeout});
                  });
  }

  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override {
    ++cluster_.read_count_;
    const size_t home_index = index_ % kReplicaCount;
    const bool is_strong = level == replication::ReadLevel::kStrong;
    const std::optional<Duration> delay =
        is_strong ? cluster_.draw_quorum_delay(index_) : 2 * cluster_.draw_delay(index_, home_index);
    if (!delay) return on_done({Outcome::kUnavailable});
    // The rows are taken at the earliest moment that the contract allows.
    ReplicaStore& store = is_strong ? cluster_.committed_store_ : *cluster_.replica_stores_[home_index];
    store.read_rows(shard_id, request, [&](absl::StatusOr<std::string> rows) {
      const auto region = static_cast<RegionIndex>(request.empty() ? 0 : home_index);
      schedule_task(*delay,
                    [region, rows = request.empty() ? "" : *std::move(rows), on_done = std::move(on_done)]() mutable {
                      on_done({Outcome::kSuccess, std::move(rows), NodeId{region + 1U}, region});
                    });
    });
  }

  void call_replica(ShardId shard_id, replication::CallRequest request,
                    Callback<absl::StatusOr<CallReply>> on_done) override {
    ++cluster_.call_count_;
    if (cluster_.nodes_[request.replica] == nullptr) return on_done(absl::UnavailableError("stopped"));
    const auto pending = std::make_shared<ReplyCallback>(std::move(on_done));
    schedule_task(request.timeout, [pending] { finish_call(*pending, absl::DeadlineExceededError("no reply")); });
    if (is_dropped(request) || cluster_.faults_.silent_region == request.replica) return;
    do {
      cluster_.send_task(index_, request.replica,
                         [caller = weak_from_this(), index = index_, shard_id, request, pending](Node& receiver) {
                           receiver.serve_call(caller, index, shard_id, request, pending);
                         });
    } while (cluster_.simulator_.draw_chance(cluster_.faults_.duplicate_probability));
  }

 private:
  using ReplyCallback = Callback<absl::StatusOr<CallReply>>;

  static void finish_call(ReplyCallback& pending, absl::StatusOr<CallReply> reply) {
    if (pending) std::exchange(pending, nullptr)(std::move(reply));
  }

  [[nodiscard]] bool is_dropped(const replication::CallRequest& request) const {
    PaxosRequest parsed;
    return cluster_.faults_.drops_request && request.service_id == replication::ServiceId::kPaxos &&
           parsed.ParseFromString(request.payload) && cluster_.faults_.drops_request(request.replica, parsed);
  }

  void serve_call(const std::weak_ptr<Node>& caller, size_t caller_index, ShardId shard_id,
                  const replication::CallRequest& request, const std::shared_ptr<ReplyCallback>& pending) {
    replication::ShardService& service = request.service_id == replication::ServiceId::kPaxos
                                             ? host_->get_paxos_service()
                                             : host_->get_catalog_service();
    service.handle_call(replicas_[to_underlying(shard_id)], static_cast<NodeId>(caller_index + 1), request.payload,
                        [this, caller, caller_index, pending](std::string payload) {
                          const CallReply reply{cluster_.epochs_[index_], std::move(payload)};
                          cluster_.send_task(index_, caller_index, [caller, pending, reply](Node& /*receiver*/) {
                            if (!caller.expired()) finish_call(*pending, reply);
                          });
                        });
  }

  FakeCluster& cluster_;
  size_t index_;
  std::vector<Replica> replicas_;
  std::unique_ptr<CatalogHost> host_;
};

FakeCluster::FakeCluster(uint64_t seed, Options options, TableCompiler compile_table, format::FormatVersion format,
                         TypeValidator type_validator)
    : options_(options),
      compile_table_(std::move(compile_table)),
      type_validator_(type_validator ? std::move(type_validator) : validate_types),
      format_gate_(format),
      simulator_(seed) {
  for (auto& store : replica_stores_) store = std::make_unique<storage::MemoryStore>(*this);
  for (size_t index = 0; index < kNodeCount; ++index) start_node(index);
}

FakeCluster::~FakeCluster() = default;

void FakeCluster::run_until(const std::function<bool()>& is_done) {
  const MonotonicTime deadline = get_time() + 1h;
  while (!is_done()) {
    const bool has_run = simulator_.run_next_event();
    TIDEMARK_CHECK(has_run && get_time() < deadline, "the condition of run_until does not become true");
  }
}

Catalog& FakeCluster::get_catalog(size_t node_index) { return nodes_.at(node_index)->get_host().get_catalog(); }

RegisterClient FakeCluster::get_registers(size_t node_index) {
  return {*nodes_.at(node_index), *nodes_.at(node_index)};
}

void FakeCluster::lose_votes() {
  for (const auto& store : replica_stores_) {
    for (size_t shard = 0; shard < kShardCount; ++shard) {
      const auto shard_id = static_cast<ShardId>(shard);
      const storage::KeyRange range = storage::get_store_range(shard_id, kAcceptorStore);
      store->get_damage_repair().begin_replacement(shard_id, range);
      TIDEMARK_CHECK(store->get_damage_repair().remove_replaced_records(shard_id, range), "shard={}", shard);
    }
  }
}

void FakeCluster::stop_node(size_t node_index) { nodes_.at(node_index).reset(); }

void FakeCluster::start_node(size_t node_index) {
  nodes_.at(node_index) = std::make_shared<Node>(*this, node_index);
  nodes_[node_index]->start_host();
}

size_t FakeCluster::count_fenced_shards(const StoreName& store_name) {
  size_t count = 0;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (committed_store_.is_store_fenced(static_cast<ShardId>(shard), store_name)) ++count;
  }
  return count;
}

size_t FakeCluster::count_rows(const StoreName& store_name) {
  size_t count = 0;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    committed_store_.read_rows(
        static_cast<ShardId>(shard), encode_read_request({.store_name = store_name}),
        [&count](const absl::StatusOr<std::string>& rows) { count += ReadResultReader(rows.value()).get_row_count(); });
  }
  return count;
}

bool FakeCluster::is_refused(RegionIndex region, const StoreName& store_name, uint64_t revision) {
  std::string guards;
  append_revision_guard(guards, store_name, {store_name.table_id, revision});
  bool is_refused = false;
  replica_stores_.at(region)->read_rows(ShardId{}, encode_read_request(make_guard_read(store_name, guards)),
                                        [&is_refused](const absl::StatusOr<std::string>& rows) {
                                          is_refused = absl::IsFailedPrecondition(rows.status());
                                        });
  return is_refused;
}

Duration FakeCluster::draw_delay(size_t from_index, size_t to_index) {
  const Duration jitter = simulator_.draw_duration({}, faults_.max_jitter);
  return kOneWayDelays[from_index % kReplicaCount][to_index % kReplicaCount] + 100us + jitter;
}

void FakeCluster::send_task(size_t from_index, size_t to_index, Callback<Node&> task) {
  if ((from_index % kReplicaCount == faults_.isolated_region) != (to_index % kReplicaCount == faults_.isolated_region))
    return;
  if (simulator_.draw_chance(faults_.loss_probability)) return;
  schedule_task(draw_delay(from_index, to_index), [this, to_index, task = std::move(task)]() mutable {
    if (nodes_[to_index] != nullptr) task(*nodes_[to_index]);
  });
}

std::optional<Duration> FakeCluster::draw_quorum_delay(size_t node_index) {
  std::vector<Duration> delays;
  for (size_t replica = 0; replica < kReplicaCount; ++replica) {
    if (nodes_[replica] != nullptr) delays.push_back(2 * draw_delay(node_index, replica));
  }
  if (delays.size() < 2) return std::nullopt;
  std::sort(delays.begin(), delays.end());
  return delays[1];
}

void FakeCluster::apply_to_replica(size_t region, ShardId shard_id, const std::string& mutation) {
  if (const auto observer = observers_[region].lock()) observer->handle_system_mutation(shard_id, mutation);
  replica_stores_[region]->apply_mutation(shard_id, mutation);
}

void FakeCluster::commit_mutation(size_t node_index, ShardId shard_id, const std::string& mutation) {
  committed_store_.apply_mutation(shard_id, mutation);
  for (size_t replica = 0; replica < kReplicaCount; ++replica) {
    Duration lag = replica == node_index % kReplicaCount ? Duration() : draw_delay(node_index, replica);
    if (faults_.lagging_region == replica) lag += 10s;
    schedule_task(lag, [this, replica, shard_id, mutation] { apply_to_replica(replica, shard_id, mutation); });
  }
}

}  // namespace tidemark::catalog

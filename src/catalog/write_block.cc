#include "catalog/write_block.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "catalog/paxos/paxos_timeouts.h"

namespace tidemark::catalog {
namespace {

// Each search reads from all shards.
constexpr size_t kMaxConcurrentSearchCount = 4;

absl::Status make_cancellation_error(const absl::Status& cause) {
  return absl::DeadlineExceededError(fmt::format(
      "The statement was cancelled: {}; an earlier attempt may have taken effect", std::string(cause.message())));
}

absl::Status make_clock_error() { return absl::UnavailableError("the clock is not synchronized"); }

void collect_written_tables(replication::ShardClient& shard_client, ShardId shard_id, ClockMicros max_micros,
                            const std::shared_ptr<std::set<uint64_t>>& table_ids, StatusCallback on_done) {
  auto handle_reply = [table_ids,
                       on_done = std::move(on_done)](const absl::StatusOr<replication::CallReply>& reply) mutable {
    WrittenTables tables;
    if (!reply.ok() || !tables.ParseFromString(reply->payload) || !tables.is_known())
      return on_done(absl::UnavailableError("a replica does not know its latest writes"));
    table_ids->insert(tables.table_ids().begin(), tables.table_ids().end());
    on_done(absl::OkStatus());
  };
  // The replica that answers an empty strong read has applied every acknowledged write.
  shard_client.read_rows(shard_id, replication::ReadLevel::kStrong, {},
                         [&shard_client, shard_id, max_micros,
                          handle_reply = std::move(handle_reply)](const replication::ReadResult& result) mutable {
                           if (result.outcome != replication::Outcome::kSuccess)
                             return handle_reply(replication::make_unsent_call_error());
                           CatalogRequest request;
                           request.set_written_after_micros(max_micros);
                           shard_client.call_replica(shard_id,
                                                     {result.replica_region, replication::ServiceId::kCatalog,
                                                      request.SerializeAsString(), kNotifyTimeout},
                                                     std::move(handle_reply));
                         });
}

void search_stores(const StatementPointer& statement, const std::vector<StoreName>& store_names, ClockMicros max_micros,
                   StatusCallback on_done) {
  const auto search_store = [statement, store_names, max_micros](size_t index, StatusCallback on_searched) {
    if (statement->get_age() > kUpdateTimeout) return on_searched(absl::DeadlineExceededError("it timed out"));
    statement->rule_out_store_writes(
        store_names[index], max_micros, [on_searched = std::move(on_searched)](bool is_ruled_out) mutable {
          on_searched(is_ruled_out ? absl::OkStatus()
                                   : absl::AbortedError("it was delayed and could undo a later change"));
        });
  };
  run_steps(store_names.size(), kMaxConcurrentSearchCount, search_store, std::move(on_done));
}

// Asks the replicas for their latest writes. Searches the stores if one does not know them, or if it reports a later
// write, since its report names only the table.
void rule_out_writes(replication::ShardClient& shard_client, const StatementPointer& statement,
                     const std::vector<StoreName>& store_names, ClockMicros max_micros, StatusCallback on_done) {
  const auto table_ids = std::make_shared<std::set<uint64_t>>();
  const auto ask_shard = [&shard_client, max_micros, table_ids](size_t index, StatusCallback on_answered) {
    collect_written_tables(shard_client, static_cast<ShardId>(index), max_micros, table_ids, std::move(on_answered));
  };
  run_steps(kShardCount, kShardCount, ask_shard, [=, on_done = std::move(on_done)](const absl::Status& status) mutable {
    const auto is_written = [&](const StoreName& store_name) { return table_ids->contains(store_name.table_id); };
    if (status.ok() && std::ranges::none_of(store_names, is_written)) return on_done(status);
    search_stores(statement, store_names, max_micros, std::move(on_done));
  });
}

// Fails unless all replicas of every shard answer, and none is deciding a conditional write to one of the stores.
void rule_out_pending_writes(replication::ShardClient& shard_client, const std::vector<StoreName>& store_names,
                             StatusCallback on_done) {
  struct Survey {
    std::string request;
    std::set<uint64_t> table_ids;
    std::map<ShardId, uint64_t> epochs;  // A replica that does not know of its successor has an older one.
  };
  CatalogRequest request;
  request.set_lists_pending_tables(true);
  const auto survey = std::make_shared<Survey>(Survey{request.SerializeAsString()});
  for (const StoreName& store_name : store_names) survey->table_ids.insert(store_name.table_id);
  const auto ask_replica = [&shard_client, survey](size_t index, StatusCallback on_answered) {
    const auto shard_id = static_cast<ShardId>(index / kReplicaCount);
    shard_client.call_replica(
        shard_id,
        {static_cast<RegionIndex>(index % kReplicaCount), replication::ServiceId::kCatalog, survey->request,
         replication::kMaxUnguardedTime},
        [survey, shard_id,
         on_answered = std::move(on_answered)](const absl::StatusOr<replication::CallReply>& reply) mutable {
          WrittenTables tables;
          const bool is_idle =
              reply.ok() && tables.ParseFromString(reply->payload) && tables.is_known() &&
              survey->epochs.try_emplace(shard_id, reply->epoch).first->second == reply->epoch &&
              std::ranges::none_of(tables.table_ids(), [&](uint64_t id) { return survey->table_ids.contains(id); });
          on_answered(is_idle ? absl::OkStatus() : absl::UnavailableError("a conditional write may be pending"));
        });
  };
  run_steps(kShardCount * kReplicaCount, kShardCount * kReplicaCount, ask_replica, std::move(on_done));
}

// A conditional write may have passed its guards just before the floor. From `drain_time` on, it checks them again
// before its acknowledgement. In format 5, so does one that its first proposer has not answered.
void drain_conditional_writes(const Environment& environment, const std::vector<StoreName>& store_names,
                              MonotonicTime drain_time, Task on_drained) {
  StatusCallback finish_draining = [&scheduler = environment.scheduler, drain_time,
                                    on_drained = std::move(on_drained)](const absl::Status& status) mutable {
    const Duration delay = status.ok() ? Duration::zero() : drain_time - scheduler.get_time();
    scheduler.schedule_task(std::max(delay, Duration::zero()), std::move(on_drained));
  };
  if (!environment.format_gate.is_active(format::kFormat5))
    return finish_draining(absl::UnimplementedError("format 4"));
  rule_out_pending_writes(environment.shard_client, store_names, std::move(finish_draining));
}

// The writes have stopped, so the search misses none that is acknowledged.
void choose_removal_time(const Environment& environment, const StatementPointer& statement,
                         const StoreLister& list_stores, ResultCallback<ClockMicros> on_done) {
  if (statement == nullptr) return on_done(environment.read_clock().value_or(0));
  if (statement->get_age() > kUpdateTimeout) return on_done(absl::DeadlineExceededError("it timed out"));
  const std::optional<ClockMicros> start_micros = statement->find_start_micros();
  if (!start_micros) return on_done(make_clock_error());
  const ClockMicros max_micros = statement->compute_max_concurrent_micros(*start_micros, kStatementTolerance);
  if (const auto present_micros = statement->find_present_version_micros();
      present_micros && *present_micros <= max_micros) {
    return on_done(std::max(*start_micros, *present_micros));
  }
  StatusCallback report_result = [max_micros, on_done = std::move(on_done)](const absl::Status& status) mutable {
    status.ok() ? on_done(max_micros) : on_done(status);
  };
  // The margin allows for clock drift.
  const MonotonicTime drain_time = environment.scheduler.get_time() + replication::kMaxUnguardedTime * 11 / 10;
  list_stores([=, &environment,
               report_result = std::move(report_result)](absl::StatusOr<std::vector<StoreName>> store_names) mutable {
    if (!store_names.ok() || store_names->empty()) return report_result(store_names.status());
    drain_conditional_writes(
        environment, *store_names, drain_time,
        [=, &environment, store_names = *store_names, report_result = std::move(report_result)]() mutable {
          rule_out_writes(environment.shard_client, statement, store_names, max_micros, std::move(report_result));
        });
  });
}

void poll_cluster_time(const Environment& environment, ClockMicros time_micros, MonotonicTime deadline,
                       StatusCallback on_done) {
  const ClockMicros now_micros = environment.read_clock().value_or(0);
  if (now_micros >= time_micros) return on_done(absl::OkStatus());
  const Duration delay =
      now_micros == 0 ? kPropagationRetryDelay : Duration(std::chrono::microseconds(time_micros - now_micros));
  if (environment.scheduler.get_time() + delay > deadline) return on_done(make_clock_error());
  environment.scheduler.schedule_task(delay, [=, &environment, on_done = std::move(on_done)]() mutable {
    poll_cluster_time(environment, time_micros, deadline, std::move(on_done));
  });
}

}  // namespace

std::optional<Duration> find_block_age(const Environment& environment, const WriteBlock& block) {
  const std::optional<ClockMicros> now_micros = environment.read_clock();
  if (!now_micros || block.start_micros() == 0) return std::nullopt;
  return std::chrono::microseconds(*now_micros - std::min(*now_micros, block.start_micros()));
}

void wait_for_removal_time(const Environment& environment, ClockMicros removal_micros, StatusCallback on_done) {
  poll_cluster_time(environment, removal_micros, environment.scheduler.get_time() + kWriteBlockTimeout,
                    [on_done = std::move(on_done)](const absl::Status& status) mutable {
                      on_done(status.ok() ? status : make_cancellation_error(status));
                    });
}

void enforce_write_block(Context& context, uint64_t keyspace_id, const ObjectRevision& floor, uint64_t block_id,
                         StatementPointer statement, StoreLister list_stores, ResultCallback<EnforcedBlock> on_done) {
  const Environment& environment = context.environment;
  ResultCallback<ClockMicros> report_result = [&environment, block_id, on_done = std::move(on_done)](
                                                  const absl::StatusOr<ClockMicros>& removal_micros) mutable {
    if (!removal_micros.ok()) return on_done(make_cancellation_error(removal_micros.status()));
    wait_for_removal_time(environment, *removal_micros,
                          [block = EnforcedBlock{block_id, *removal_micros}, on_done = std::move(on_done)](
                              const absl::Status& status) mutable { status.ok() ? on_done(block) : on_done(status); });
  };
  context.fence_queue.write_fence(keyspace_id, make_floor_mutation(floor),
                                  [&environment, statement = std::move(statement), list_stores = std::move(list_stores),
                                   report_result = std::move(report_result)](const absl::Status& status) mutable {
                                    if (!status.ok()) return report_result(status);
                                    choose_removal_time(environment, statement, list_stores, std::move(report_result));
                                  });
}

}  // namespace tidemark::catalog

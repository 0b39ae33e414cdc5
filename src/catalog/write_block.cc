#include "catalog/write_block.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "catalog/floor_survey.h"
#include "catalog/paxos/paxos_timeouts.h"
#include "catalog/shard_broadcast.h"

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

// What a statement knows once its floor is in every shard, and the survey of it has ended.
struct StoppedWrites {
  MonotonicTime time;  // When the floor was in every shard.
  ClockMicros removal_micros = 0;
  std::vector<StoreName> store_names;  // Those that may hold a write above removal_micros.
  PendingTableIds pending_table_ids;
};

// A conditional write may have passed its guards just before the floor. It checks them again before its acknowledgement
// once it is slow, or unless its first proposer has answered it from that replica's own rows.
MonotonicTime find_drain_time(const StoppedWrites& stopped) {
  const auto is_pending = [&](const StoreName& name) { return stopped.pending_table_ids->contains(name.table_id); };
  if (stopped.pending_table_ids && std::ranges::none_of(stopped.store_names, is_pending)) return stopped.time;
  return stopped.time + replication::kMaxUnguardedTime * 11 / 10;  // The margin allows for clock drift.
}

// Call as soon as the floor is in every shard.
void choose_removal_time(const Environment& environment, const StatementPointer& statement,
                         const std::shared_ptr<StoppedWrites>& stopped, const StoreLister& list_stores,
                         StatusCallback on_done) {
  stopped->time = environment.scheduler.get_time();
  if (statement == nullptr) {
    stopped->removal_micros = environment.read_clock().value_or(0);
    return on_done(absl::OkStatus());
  }
  if (statement->get_age() > kUpdateTimeout) return on_done(absl::DeadlineExceededError("it timed out"));
  const std::optional<ClockMicros> start_micros = statement->find_start_micros();
  if (!start_micros) return on_done(make_clock_error());
  stopped->removal_micros = statement->compute_max_concurrent_micros(*start_micros, kStatementTolerance);
  if (const auto present_micros = statement->find_present_version_micros();
      present_micros && *present_micros <= stopped->removal_micros) {
    stopped->removal_micros = std::max(*start_micros, *present_micros);
    return on_done(absl::OkStatus());
  }
  list_stores([stopped, on_done = std::move(on_done)](absl::StatusOr<std::vector<StoreName>> store_names) mutable {
    if (store_names.ok()) stopped->store_names = std::move(*store_names);
    on_done(store_names.status());
  });
}

// The writes have stopped, so the search misses none that is acknowledged.
void check_removal_time(Context& context, uint64_t keyspace_id, const StatementPointer& statement,
                        const std::shared_ptr<StoppedWrites>& stopped, StatusCallback on_done) {
  if (stopped->store_names.empty()) return on_done(absl::OkStatus());
  const auto search_shards = [&context, statement, stopped](StatusCallback on_searched) {
    rule_out_writes(context.environment.shard_client, statement, stopped->store_names, stopped->removal_micros,
                    std::move(on_searched));
  };
  Task start_search = [&context, keyspace_id, search_shards, on_done = std::move(on_done)]() mutable {
    context.fence_queue.continue_fence(keyspace_id, search_shards, std::move(on_done));
  };
  const Duration delay = find_drain_time(*stopped) - context.environment.scheduler.get_time();
  delay > Duration::zero() ? context.environment.scheduler.schedule_task(delay, std::move(start_search))
                           : start_search();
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

void announce_drop(Context& context, const RegisterKey& key, uint64_t revision, const Edit& edit) {
  Notification notification = edit.notification.value();
  notification.set_partition(key.partition);
  notification.set_name(key.name);
  notification.set_revision(revision);
  context.publisher.notify_subscribers(notification);
}

void enforce_write_block(Context& context, const RegisterKey& key, uint64_t keyspace_id, const ObjectRevision& floor,
                         uint64_t block_id, const StatementPointer& statement, const StoreLister& list_stores,
                         ResultCallback<EnforcedBlock> on_done) {
  const Environment& environment = context.environment;
  const auto stopped = std::make_shared<StoppedWrites>();
  StatusCallback report_result = [&environment, block_id, floor, stopped,
                                  on_done = std::move(on_done)](const absl::Status& status) mutable {
    if (!status.ok()) return on_done(make_cancellation_error(status));
    const EnforcedBlock block{block_id, stopped->removal_micros, stopped->pending_table_ids ? floor.revision + 1 : 0};
    wait_for_removal_time(environment, stopped->removal_micros,
                          [block, on_done = std::move(on_done)](const absl::Status& wait_status) mutable {
                            wait_status.ok() ? on_done(block) : on_done(wait_status);
                          });
  };
  Notification notification;
  notification.set_partition(key.partition);
  notification.set_name(key.name);
  // No cache keeps a blocked table. One would keep a blocked keyspace, unless it knew of the next revision.
  notification.set_revision(floor.revision + (floor.object_id == keyspace_id ? 1 : 0));
  const auto start_step = [=, &context](size_t index, StatusCallback on_step) {
    if (index == 1) {
      if (context.fence_queue.skips_surveys()) return on_step(absl::OkStatus());
      return survey_floor(context.environment, notification, floor,
                          [&context, stopped, on_step = std::move(on_step)](PendingTableIds table_ids) mutable {
                            if (!table_ids) context.fence_queue.record_failed_survey();
                            stopped->pending_table_ids = std::move(table_ids);
                            on_step(absl::OkStatus());
                          });
    }
    write_to_all_shards(context.environment, make_floor_mutation(floor),
                        [=, &context, on_step = std::move(on_step)](const absl::Status& status) mutable {
                          if (!status.ok()) return on_step(status);
                          choose_removal_time(context.environment, statement, stopped, list_stores, std::move(on_step));
                        });
  };
  // The survey and the check send five times as many requests as the floor, so they need a slot of the queue too.
  context.fence_queue.run_fence(
      keyspace_id, [start_step](StatusCallback on_stopped) { run_steps(2, 2, start_step, std::move(on_stopped)); },
      [&context, keyspace_id, statement, stopped,
       report_result = std::move(report_result)](const absl::Status& status) mutable {
        status.ok() ? check_removal_time(context, keyspace_id, statement, stopped, std::move(report_result))
                    : report_result(status);
      });
}

}  // namespace tidemark::catalog

#include "catalog/write_block.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/paxos/paxos_timeouts.h"

namespace tidemark::catalog {
namespace {

// Each search reads from all shards.
constexpr size_t kMaxConcurrentSearchCount = 4;

absl::Status make_cancellation_error(const absl::Status& cause) {
  return absl::DeadlineExceededError(fmt::format(
      "The statement was cancelled: {}; an earlier attempt may have taken effect", std::string(cause.message())));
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

// Yields EnforcedBlock::removal_micros. The writes have stopped, so the search misses none that is acknowledged.
void choose_removal_time(const Environment& environment, const StatementPointer& statement,
                         const StoreLister& list_stores, ResultCallback<ClockMicros> on_done) {
  const ClockMicros now_micros = environment.read_clock().value_or(0);
  if (statement == nullptr) return on_done(now_micros);
  const std::optional<ClockMicros> start_micros = statement->find_start_micros();
  if (!statement->is_delayed() && statement->get_age() <= kRemovalTolerance) {
    return on_done(now_micros == 0 ? 0 : std::max(now_micros, start_micros.value_or(0)));
  }
  if (!start_micros) return on_done(absl::UnavailableError("the clock is not synchronized"));
  const ClockMicros max_micros =
      *start_micros + (statement->is_delayed() ? 0 : kRemovalTolerance / std::chrono::microseconds(1));
  list_stores([statement, max_micros,
               on_done = std::move(on_done)](const absl::StatusOr<std::vector<StoreName>>& store_names) mutable {
    if (!store_names.ok()) return on_done(store_names.status());
    search_stores(statement, *store_names, max_micros,
                  [max_micros, on_done = std::move(on_done)](const absl::Status& status) mutable {
                    status.ok() ? on_done(max_micros) : on_done(status);
                  });
  });
}

}  // namespace

std::optional<Duration> find_block_age(const Environment& environment, const WriteBlock& block) {
  const std::optional<ClockMicros> now_micros = environment.read_clock();
  if (!now_micros || block.start_micros() == 0) return std::nullopt;
  return std::chrono::microseconds(*now_micros - std::min(*now_micros, block.start_micros()));
}

void enforce_write_block(Context& context, uint64_t keyspace_id, const ObjectRevision& floor, uint64_t block_id,
                         StatementPointer statement, StoreLister list_stores, ResultCallback<EnforcedBlock> on_done) {
  ResultCallback<ClockMicros> report_result =
      [block_id, on_done = std::move(on_done)](const absl::StatusOr<ClockMicros>& removal_micros) mutable {
        if (!removal_micros.ok()) return on_done(make_cancellation_error(removal_micros.status()));
        on_done(EnforcedBlock{block_id, *removal_micros});
      };
  context.fence_queue.write_fence(keyspace_id, make_floor_mutation(floor),
                                  [&context, statement = std::move(statement), list_stores = std::move(list_stores),
                                   report_result = std::move(report_result)](const absl::Status& status) mutable {
                                    if (!status.ok()) return report_result(status);
                                    choose_removal_time(context.environment, statement, list_stores,
                                                        std::move(report_result));
                                  });
}

}  // namespace tidemark::catalog

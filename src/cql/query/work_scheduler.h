#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <set>
#include <span>

#include "base/coroutine.h"
#include "base/tenant_id.h"
#include "clock/version_clock.h"
#include "cql/query/list_access.h"
#include "cql/query/memory_queue.h"
#include "model/counter_cells.h"
#include "model/revision_floor.h"

namespace tidemark::cql {

struct TableSchema;

// For WorkScheduler::try_order_write.
inline uint64_t hash_table_partition(const StoreName& store_name, std::string_view partition_key) {
  return std::hash<std::string_view>()(partition_key) ^ store_name.table_id;
}
inline constexpr std::string_view kInvertedWriteMessage =
    "The write was not executed: it would be ordered against the order of sending with another write to its partition "
    "on this connection, which has the same timestamp, or only one of the two has a timestamp. Execute it again, and "
    "use strictly increasing timestamps in all requests";

// Decides when and where the work of one request runs, so that a costly request cannot occupy its event loop. Called
// on that loop. A cost unit is about the work of one small write.
class WorkScheduler {
 public:
  virtual ~WorkScheduler() = default;

  // Prefetches what answering the request reads.
  virtual void prefetch_state() const {}

  // Debits the request's tenant for work that the sizes of the request and of its response do not show.
  virtual void charge_cost(int64_t cost) = 0;

  [[nodiscard]] virtual TenantId get_tenant_id() const { return {}; }

  // Whether the request may start more work in the current task. If not, it continues with schedule_step.
  [[nodiscard]] virtual bool has_credit() const = 0;

  // Runs `step` in a later task, once the tenant has credit.
  virtual void schedule_step(Task step) = 0;
  auto await_step() {
    return await_callback([&](Task step) { schedule_step(std::move(step)); });
  }

  // Runs `computation` on another thread, then `on_done` on the loop, which also destroys both.
  virtual void run_on_worker(Task computation, Task on_done) = 0;
  // Runs `computation` at once, or on a worker. It may then touch nothing that the loop uses meanwhile.
  template <typename Computation>
  auto run_computation(bool needs_worker, const Computation& computation) {
    return await_callback([&](auto on_done) {
      if (needs_worker) [[unlikely]] {
        return run_on_worker(computation, std::move(on_done));
      }
      computation();
      on_done();
    });
  }

  // For statistics: the first partition that a statement reads or writes.
  virtual void sample_partition(const TableSchema& /*table*/, std::string_view /*partition_key*/) {}

  // Whether the request has waited for worker threads for so long that its client may have given up.
  [[nodiscard]] virtual bool is_expired() const = 0;

  // The time since the request was decoded, without its waits in the tenant's queue.
  [[nodiscard]] virtual Duration get_processing_time() const { return {}; }

  // Holds the request's memory until it is answered.
  virtual MemoryPermit& get_permit() = 0;

  // As MemoryQueue::add_waiter.
  virtual void wait_for_memory(MemoryQueue::Waiter waiter) = 0;
  // Yields whether `try_reserve`, which is called whenever memory is released, has succeeded within `timeout`.
  template <typename Reserver>
  auto await_memory(const MemoryUse& use, const Duration& timeout, const Reserver& try_reserve) {
    return await_callback<bool>([&](auto on_done) {
      wait_for_memory({use, timeout, try_reserve, std::move(on_done)});
    });
  }

  // Counts `size_bytes` of mutations or query state that the request has built, in place of an earlier call's. Returns
  // false if the node has no memory for them; the caller then frees them.
  [[nodiscard]] virtual bool try_reserve_state(size_t size_bytes) = 0;

  // Counts `definition`, a table schema or keyspace that a plan retains, until the request ends. The requests of a loop
  // share that count. Fails with kOverloaded; the caller then releases the definition.
  virtual absl::Status retain_definition(const std::shared_ptr<const void>& definition, size_t size_bytes) = 0;

  // As the functions of RequestStamp.
  virtual std::optional<clock::AssignedVersion> get_version() = 0;
  virtual absl::StatusOr<Duration> check_timestamp(bool /*is_write*/) { return Duration::zero(); }
  virtual bool try_order_write(const Version& /*version*/, std::span<const uint64_t> /*partition_hashes*/) {
    return true;
  }

  // The hash of the id that the client gives to all attempts of the request, if it has one.
  [[nodiscard]] virtual std::optional<IncrementId> get_request_id() const { return std::nullopt; }

  // Returns false if `accesses` depend on an unanswered, earlier request of the connection. `retry` then runs as a
  // step. A null `retry` only declares the accesses.
  virtual bool try_start_list_accesses(const ListAccesses& accesses, Task retry) = 0;
  // Changes the kind of a conditional write's accesses, which decides whether later ones wait for its answer.
  virtual void mark_write_submitted(ListAccess::Kind kind) = 0;
  // Whether an earlier kRefutedWrite of the same cells was sent to its proposer after this write became one.
  [[nodiscard]] virtual bool is_refutation_outdated() const { return false; }
  // The columns of the later plain writes of the connection to the same rows that have not waited for this write.
  [[nodiscard]] virtual uint64_t get_overtaking_column_mask() const { return 0; }
  // Whether an earlier TRUNCATE of the connection was unanswered when the request arrived.
  [[nodiscard]] virtual bool follows_pipelined_truncation() const { return false; }

  // The revision of the role that authorized the request. Its object id is zero if the catalog holds no such role.
  [[nodiscard]] virtual ObjectRevision get_role_revision() const = 0;

  // Reads that role strongly, and fails unless it has all catalog::Permission bits on each of `keyspace_ids`.
  virtual void renew_authorization(std::set<uint64_t> keyspace_ids, uint32_t permissions,
                                   Callback<absl::Status> on_done) = 0;
};

}  // namespace tidemark::cql

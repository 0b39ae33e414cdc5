#pragma once

#include <absl/status/statusor.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "cql/query/query_engine.h"
#include "support/memory_store.h"

namespace tidemark::cql {

struct TestPage {
  std::vector<std::string> rows;  // Each is the JSON of its values, separated by spaces.
  std::string paging_state;
};

// A query engine above one MemoryStore and the keyspace "ks", in virtual time. Its descriptor cache changes only on a
// strong load, as if every notification were lost.
class QueryHarness : public Scheduler,
                     public coordination::Database,
                     public catalog::TableLookup,
                     public WorkScheduler {
 public:
  QueryHarness();

  // Each column is "name type", optionally preceded by "key ", "asc ", "desc " or "static ". With the same `store_name`
  // and more columns it alters the table. Another `store_name` re-creates or truncates it, and fences the old store.
  void define_table(const std::string& name, const std::vector<std::string>& columns, const StoreName& store_name);
  // Each field is "name type". Applies to the tables that are defined afterwards.
  // For the tables that are defined next.
  void set_history_retention(uint32_t seconds) { keyspace_.mutable_options()->set_history_retention_seconds(seconds); }
  void define_type(const std::string& name, const std::vector<std::string>& fields);

  absl::StatusOr<std::shared_ptr<Statement>> prepare_text(std::string_view text);
  absl::StatusOr<TestPage> execute_prepared(const std::shared_ptr<Statement>& statement,
                                            const QueryOptions& options = {});
  absl::StatusOr<TestPage> execute_text(std::string_view text, const QueryOptions& options = {});
  // Returns the rows of all pages, or the error message as the only row.
  std::vector<std::string> read_all_rows(std::string_view text, int32_t page_size = 0);

  [[nodiscard]] MonotonicTime get_time() const override { return now_; }
  void schedule_task(Duration delay, Task task) override {
    ++task_count;
    tasks_.emplace(now_ + delay, std::move(task));
  }
  void defer_task(Task task) override { schedule_task({}, std::move(task)); }
  uint64_t generate_random() override { return ++random_count_ * 0x9e3779b97f4a7c15; }

  [[nodiscard]] clock::ClockReference read_clock_reference() const override;
  std::optional<clock::AssignedVersion> assign_version(const clock::RequestStart& start,
                                                       ClockMicros min_micros) override;
  [[nodiscard]] MonotonicTime get_hardware_time() const override { return now_; }
  void discard_write(clock::AssignedVersion /*assigned*/, Callback<replication::WriteResult> on_done) override {
    on_done({replication::Outcome::kSuccess});
  }
  std::optional<ClockMicros> read_clock() override;
  void write_mutation(const clock::AssignedVersion& assigned, ShardId shard_id, std::string mutation,
                      Callback<replication::WriteResult> on_done) override;
  void write_batch(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts,
                   Callback<replication::WriteResult> on_done) override;
  [[nodiscard]] bool has_explicit_timestamps() const override { return true; }
  [[nodiscard]] bool is_shedding_late_writes() const override { return is_shedding; }
  void reserve_cells(serial::ReservationRequest /*request*/, Callback<serial::ReservationResult> on_done) override {
    ++reservation_count;
    on_done({});
  }
  void run_serial_request(const serial::RequestTimes& /*times*/, serial::SerialRequest /*request*/,
                          Callback<serial::SerialResult> on_done) override {
    on_done({replication::Outcome::kUnavailable});
  }
  Coroutine<replication::Outcome> claim_interval(clock::AssignedVersion /*assigned*/,
                                                 std::vector<batch::Part> /*parts*/, bool /*is_conditional*/) override {
    co_return replication::Outcome::kSuccess;
  }
  void rule_out_overwrites(const clock::AssignedVersion& /*assigned*/, const batch::Part& /*part*/,
                           replication::ReadLevel /*level*/, ClockMicros /*min_backdated_micros*/,
                           Callback<bool> on_done) override {
    on_done(true);
  }
  void rule_out_store_writes(const StoreName& /*store_name*/, ClockMicros /*start_micros*/,
                             Callback<bool> on_done) override {
    on_done(true);
  }
  [[nodiscard]] ObjectRevision get_role_revision() const override { return {}; }
  void renew_authorization(std::set<uint64_t> /*keyspace_ids*/, uint32_t /*permission*/,
                           Callback<absl::Status> on_done) override {
    on_done(absl::OkStatus());
  }
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override;

  const catalog::TablePointer* find_table(std::string_view keyspace_name, std::string_view table_name) override;
  void load_table(std::string_view keyspace_name, std::string_view table_name, catalog::Freshness freshness,
                  catalog::ResultCallback<catalog::TablePointer> on_done) override;

  void charge_cost(int64_t cost) override { charged_cost += cost; }
  [[nodiscard]] bool has_credit() const override { return true; }
  void schedule_step(Task step) override { defer_task(std::move(step)); }
  void run_on_worker(Task computation, Task on_done) override;
  [[nodiscard]] bool is_expired() const override { return is_request_expired; }
  MemoryPermit& get_permit() override { return permit; }
  void wait_for_memory(MemoryQueue::Waiter waiter) override { memory_queue.add_waiter(this, std::move(waiter)); }
  [[nodiscard]] bool try_reserve_state(size_t /*size_bytes*/) override { return true; }
  absl::Status retain_definition(const std::shared_ptr<const void>& /*definition*/, size_t /*size_bytes*/) override {
    return absl::OkStatus();
  }
  bool try_start_list_accesses(const ListAccesses& /*accesses*/, Task /*retry*/) override { return true; }
  void mark_write_submitted(ListAccess::Kind /*kind*/) override {}
  std::optional<clock::AssignedVersion> get_version() override { return assign_version({now_ - request_age}, 0); }

  // Runs the next task, which must exist.
  void run_task();
  void advance_time(Duration duration) { now_ += duration; }

  NodeMemory memory;
  MemoryQueue memory_queue{*this, memory, [this](Task task) { defer_task(std::move(task)); }};
  MemoryPermit permit{memory};  // Of the running statement.
  QueryEngine engine{*this, *this, *this, memory};
  uint64_t keyspace_id = 1;  // Of the tables that are defined next.
  bool is_clock_synchronized = true;
  clock::TimestampSchedule timestamp_schedule;
  bool has_clock_bounds = false;  // Without them, no timestamp gets a verdict.
  Duration request_age{};
  bool is_request_expired = false;
  bool is_request_late = false;             // Its version is below the writes that were visible at its arrival.
  bool is_request_retry = false;            // See RequestStart::is_retry.
  ClockMicros generation_start_micros = 0;  // Of the tables that are defined next.
  bool keeps_tombstones = false;            // Likewise.
  std::string indexed_column;               // Likewise. The index has no entries, so each shard is scanned.
  Duration read_delay{};                    // Zero answers inside the call.
  // The results of the next reads and writes. Any but kSuccess leaves the store unchanged.
  std::deque<replication::WriteResult> forced_results;
  // While set, writes have no effect, and their callbacks are kept.
  bool holds_writes = false;
  std::vector<Callback<replication::WriteResult>> held_writes;
  bool is_shedding = false;
  size_t reservation_count = 0;
  size_t task_count = 0;
  size_t write_count = 0;
  size_t read_count = 0;
  size_t computation_count = 0;  // Of those that ran on a worker thread.
  int64_t charged_cost = 0;
  replication::ReadLevel last_read_level{};
  std::string last_read_request;

 private:
  replication::WriteResult take_result();

  MonotonicTime now_;
  std::multimap<MonotonicTime, Task> tasks_;
  uint64_t random_count_ = 0;
  uint32_t version_count_ = 0;
  storage::MemoryStore store_{*this};
  catalog::KeyspaceDescriptor keyspace_;
  std::map<std::string, catalog::TablePointer, std::less<>> latest_tables_;
  std::map<std::string, catalog::TablePointer, std::less<>> cached_tables_;
};

}  // namespace tidemark::cql

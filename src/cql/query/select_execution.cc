#include <algorithm>

#include "base/prefetch.h"
#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/query/execution.h"
#include "cql/query/index_selection.h"
#include "cql/query/outcome_error.h"
#include "cql/query/page_builder.h"
#include "cql/query/select_sources.h"
#include "cql/query/virtual_source.h"
#include "model/resume_position.h"
#include "serial/timeouts.h"

namespace tidemark::cql {
namespace {

using replication::Outcome;
using replication::ReadResult;

constexpr size_t kFirstParallelReadCount = 8;
constexpr size_t kMaxParallelReadCount = 64;
// A page that may not be empty has to cross a run of absent keys within the driver's timeout.
constexpr size_t kMaxAbsentKeyReadCount = 512;
// What a read occupies in its coordinator and its replica. The request's own count covers the first few.
constexpr size_t kBytesPerParallelRead = 1024;
// Shared by the reads that run in parallel.
constexpr size_t kReadBudgetBytes = size_t{4} << 20;
// Other requests run after the row that takes the work of a task past this.
constexpr size_t kWorkBytesPerTask = size_t{32} << 10;
constexpr size_t kWorkBytesPerComputation = size_t{1} << 20;
constexpr size_t kWorkBytesPerRow = 64;
// The cost of a replica's work, which is about the same whether or not its rows reach the client.
constexpr int64_t kRangeReadCost = 4;
constexpr size_t kReadWorkBytesPerRow = 256;
// After this time a page ends even if it is short. Drivers time out after 2 s or more.
constexpr auto kTargetPageDuration = std::chrono::milliseconds(700);
// For results that cannot be split: aggregates, reads without paging, and the search for a page's first row.
constexpr auto kMaxPageDuration = std::chrono::seconds(60);
// The bounds of a node without a clock majority widen without limit, but its reads continue.
constexpr Duration kMaxClockLead = std::chrono::seconds(1);
// While other statements hold the node's memory.
constexpr Duration kMemoryTimeout = std::chrono::milliseconds(1500);
constexpr size_t kMaxPrefetchedRowBytes = 512;
constexpr int kMaxLostSnapshotCount = 2;

// Produces one page. Sources are read several at a time and consumed in order. If a read stops inside a partition, that
// partition is read again from its start, so that the page shows it as of one instant. One that exceeds a whole read
// is read again from a snapshot, which the replica keeps for the rest of the source.
class SelectExecution final : public Execution {
 public:
  SelectExecution(QueryContext& context, WorkScheduler& work, const QueryOptions& options)
      : Execution(context, work, options.consistency),
        page_size_(options.page_size),
        skips_metadata_(options.skip_metadata),
        accepts_empty_pages_(options.accepts_empty_pages),
        client_paging_state_(options.paging_state),
        virtual_rows_(options.virtual_rows) {}

 private:
  enum class Progress : uint8_t {
    kNextSource,
    kSameSource,  // It must be read again, or further.
    kPageFull,
    kLastRowAdded,
    kSourcesExhausted,
  };

  [[nodiscard]] const StatementPlan& get_plan() const { return *statements_[0].plan; }
  [[nodiscard]] const SelectPlan& get_select() const { return *get_plan().select; }

  ResultCoroutine run_attempt() override {
    TIDEMARK_CO_RETURN_IF_ERROR(create_evaluator());
    co_await work_.run_computation(uses_worker_, [&] { evaluator_->record_error(select_sources()); });
    if (!uses_worker_) charge_work(evaluator_->get_work_bytes());
    if (!evaluator_->get_status().ok()) co_return handle_evaluation_error(*evaluator_);
    start_page();
    Progress progress = Progress::kSourcesExhausted;
    if (source_index_ < sources_.get_count()) {
      if (!try_reserving(0) || !try_reserve_initial_state()) co_return restart_attempt(Restart::kAfterMemoryWait);
      if (is_serial() && fence_micros_ == 0) co_return co_await await_earlier_writes();
      TIDEMARK_CO_ASSIGN_OR_RETURN(progress, co_await fill_page());
    }
    if (progress == Progress::kSourcesExhausted) {
      const bool is_costly =
          (!get_select().aggregates.empty() && uses_worker_) || builder_->get_sorted_bytes() > kMaxLoopResultBytes;
      co_await work_.run_computation(is_costly, [&] { builder_->finish_rows(); });
      TIDEMARK_CO_RETURN_IF_ERROR(check_rows());
    }
    // No later read may evaluate expiry at an earlier time.
    while (lead_micros_ != 0) {
      const std::optional<ClockMicros> now_micros = context_.database.read_clock();
      if (!now_micros) co_return restart_attempt(Restart::kAfterClockWait);
      if (*now_micros >= evaluator_->now_micros) break;
      co_await sleep_for(context_.scheduler, std::chrono::microseconds(evaluator_->now_micros - *now_micros));
    }
    // The next page probably spans as many sources as this one.
    state_.parallel_read_count = state_.source_index - first_source_index_ + 1;
    co_return QueryResult{.body = builder_->build_body(progress == Progress::kPageFull), .held_bytes = max_held_bytes_};
  }

  // Reads and consumes sources until the page ends.
  Coroutine<absl::StatusOr<Progress>> fill_page() {
    size_t read_count = estimates_shard_count() ? 1 : kFirstParallelReadCount;
    if (probes_each_round() && !sources_.is_scan())
      read_count = std::max<size_t>(read_count, builder_->get_read_row_limit());
    if (probes_each_round() && looks_up_all_shards()) read_count = kShardCount;
    if (state_.parallel_read_count != 0) read_count = state_.parallel_read_count;
    while (true) {
      TIDEMARK_CO_RETURN_IF_ERROR(start_reads(read_count));
      co_await reads_.wait_for_all();
      if (lacks_memory_) co_return restart_attempt(Restart::kAfterMemoryWait);
      if (needs_durable_reading_ && reading_limit_micros_ != 0) co_return restart_attempt(Restart::kAfterClockWait);
      TIDEMARK_CO_RETURN_IF_ERROR(check_rows());
      task_work_bytes_ = 0;
      Progress progress = Progress::kNextSource;
      while (progress == Progress::kNextSource && consumed_count_ < results_.size()) {
        TIDEMARK_CO_ASSIGN_OR_RETURN(progress, co_await consume_result(results_[consumed_count_]));
      }
      if (progress == Progress::kSameSource) {
        read_count = 1;
      } else if (progress == Progress::kNextSource) {
        if (source_index_ == sources_.get_count()) co_return Progress::kSourcesExhausted;
        read_count = choose_next_read_count();
        if (try_end_early()) co_return Progress::kPageFull;
      } else {
        co_return progress;
      }
      TIDEMARK_CO_RETURN_IF_ERROR(check_page_timeout());
      co_await work_.await_step();
    }
  }

  // Passes the result of the current source to builder_. Other requests run between the slices of its rows.
  Coroutine<absl::StatusOr<Progress>> consume_result(ReadResult& result) {
    if (result.outcome == Outcome::kFenced) co_return restart_attempt(Restart::kWithNewPlans);
    if (result.outcome != Outcome::kSuccess) {
      if (request_.snapshot_id != 0 && ++lost_snapshot_count_ <= kMaxLostSnapshotCount)
        co_return restart_attempt(Restart::kInLaterStep);
      co_return make_outcome_error(consistency_, result.outcome);
    }
    read_source_count_ = source_index_ + 1;
    if (result.rows == kOversizedResult) co_return handle_oversized_row();
    result_bytes_ -= result.rows.size();
    current_rows_ = std::exchange(result.rows, {});
    builder_->reserve_rows(current_rows_.size());
    ReadResultReader reader(current_rows_);
    unread_count_ = reader.get_row_count();
    consumed_row_count_ += unread_count_;
    incomplete_token_ = find_incomplete_token(reader);
    for (bool is_source_done = false; !is_source_done;) {
      if (!try_reserving(0)) co_return restart_attempt(Restart::kAfterMemoryWait);
      if (unread_count_ > 0 && (uses_worker_ || are_rows_costly())) {
        TIDEMARK_CO_RETURN_IF_ERROR(check_page_timeout());
        task_work_bytes_ = 0;
        co_await work_.run_computation(/*needs_worker=*/true,
                                       [&] { is_source_done = add_rows(reader, kWorkBytesPerComputation); });
      } else {
        const size_t initial_work_bytes = task_work_bytes_;
        is_source_done = add_rows(reader, kWorkBytesPerTask);
        charge_work(task_work_bytes_ - initial_work_bytes);
        if (is_source_done) break;
        TIDEMARK_CO_RETURN_IF_ERROR(check_page_timeout());
        co_await work_.await_step();
      }
      task_work_bytes_ = 0;
    }
    co_return finish_source(reader);
  }

  absl::Status create_evaluator() {
    const bool is_virtual = get_select().schema->is_virtual;
    const std::optional<ClockMicros> now_micros = read_evaluation_time();
    if (!now_micros && !is_virtual) return restart_attempt(Restart::kAfterClockWait);
    if (consistency_ == Consistency::kAny && !is_virtual)
      return make_invalid_error("ANY ConsistencyLevel is only supported for writes");
    if (skips_metadata_ && get_plan().has_new_result_columns)
      return make_error(ErrorCode::kUnprepared, "The result columns have changed");
    // Another node may already have reported an expiry up to the upper bound of the cluster time.
    lead_micros_ =
        !is_virtual && get_read_level() == replication::ReadLevel::kStrong ? get_clock_lead_micros(*now_micros) : 0;
    evaluator_.emplace(context_, statements_[0].values, now_micros.value_or(0) + lead_micros_, !uses_worker_);
    return absl::OkStatus();
  }

  // The next boot may repeat the time after the durable limit, so a withheld reading serves only a local read whose
  // result is the same at that limit.
  std::optional<ClockMicros> read_evaluation_time() {
    reading_limit_micros_ = 0;
    const std::optional<ClockMicros> now_micros = context_.database.read_clock();
    if (now_micros || needs_durable_reading_ || get_read_level() != replication::ReadLevel::kLocal) return now_micros;
    const clock::ClockReference reference = context_.database.read_clock_reference();
    if (reference.withheld_reading_micros == 0) return std::nullopt;
    reading_limit_micros_ = reference.reading_limit_micros;
    return reference.withheld_reading_micros;
  }

  // Reads at reading_limit_micros_ and then at the withheld reading, and sets needs_durable_reading_ if the rows
  // differ.
  Coroutine<ReadResult> read_at_both_times(ShardId shard_id) {
    const ClockMicros now_micros = std::exchange(request_.now_micros, reading_limit_micros_);
    std::string request = encode_request();
    request_.now_micros = now_micros;
    std::string second_request = encode_request();
    const auto start_read = [&](auto on_done) {
      context_.database.read_rows(shard_id, replication::ReadLevel::kLocal, std::move(request), std::move(on_done));
    };
    ReadResult result = co_await await_callback<ReadResult>(start_read);
    if (result.outcome != Outcome::kSuccess) co_return result;
    const size_t first_hash = std::hash<std::string>()(std::exchange(result.rows, {}));
    request = std::move(second_request);
    result = co_await await_callback<ReadResult>(start_read);
    needs_durable_reading_ |=
        result.outcome == Outcome::kSuccess && std::hash<std::string>()(result.rows) != first_hash;
    co_return result;
  }

  [[nodiscard]] ClockMicros get_clock_lead_micros(ClockMicros now_micros) const {
    const Duration lead = context_.database.read_clock_reference().latest - std::chrono::microseconds(now_micros);
    return std::clamp(lead, Duration::zero(), kMaxClockLead) / std::chrono::microseconds(1);
  }

  void start_page() {
    evaluator_->clear_values();
    request_.tenant_id = work_.get_tenant_id();
    request_.revision_guards = make_revision_guards(request_.store_name);
    results_.clear();
    restart_token_.reset();
    consumed_count_ = 0;
    consumed_row_count_ = 0;
    result_bytes_ = 0;
    read_source_count_ = 0;
    max_parallel_count_ = kFirstParallelReadCount;
    is_page_complete_ = false;
    start_time_ = context_.scheduler.get_time();
    if (!sources_.is_scan() && !get_select().schema->is_virtual && source_index_ < sources_.get_count())
      work_.sample_partition(*get_select().schema, sources_.get_partition_key(source_index_));
  }

  // A SERIAL read settles the conditional writes that started before it, also those that no replica has received yet.
  Coroutine<absl::Status> await_earlier_writes() {
    const std::optional<clock::AssignedVersion> assigned = work_.get_version();
    if (!assigned) co_return restart_attempt(Restart::kAfterClockWait);
    fence_micros_ = std::max(assigned->version.clock_micros, assigned->arrival_micros);
    settlement_time_ = context_.scheduler.get_time() + serial::kSettlementDelay;
    if (!context_.database.has_barriers()) co_await sleep_for(context_.scheduler, serial::kSettlementDelay);
    co_return restart_attempt(Restart::kInLaterStep);
  }

  absl::Status select_sources() {
    const SelectPlan& select = get_select();
    state_ = {};
    if (!client_paging_state_.empty()) {
      TIDEMARK_ASSIGN_OR_RETURN(state_, decode_paging_state(client_paging_state_, select.schema->store_name));
    }
    builder_.emplace(get_plan(), page_size_, skips_metadata_, state_, *evaluator_);
    request_ = {.store_name = select.schema->store_name,
                .is_reversed = select.is_reversed,
                .reads_static_cells = select.schema->static_count > 0,
                .returns_static_only_rows = select.returns_static_only_rows,
                .resume_position = state_.resume_position,
                .partition_row_limit = builder_->get_read_partition_limit(),
                .now_micros = evaluator_->now_micros};
    sources_ = SelectSources(select, *evaluator_, request_);
    source_index_ = first_source_index_ = state_.source_index;
    // A proposer adds undecided writes to the rows of a serial read, and so needs them all.
    if (!select.schema->secondary_indexes.empty() && !is_serial() && evaluator_->get_status().ok())
      request_.index_lookups = evaluate_index_lookups(select.restrictions, *select.schema, *evaluator_);
    page_start_token_ = source_index_ == 0 ? request_.first_token : 0;
    TIDEMARK_RETURN_IF_ERROR(evaluator_->get_status());
    return check_resume_position();
  }

  [[nodiscard]] bool looks_up_all_shards() const { return sources_.is_scan() && !request_.index_lookups.empty(); }

  // A scan is a strong read.
  [[nodiscard]] bool is_serial() const {
    return (consistency_ == Consistency::kSerial || consistency_ == Consistency::kLocalSerial) && !sources_.is_scan() &&
           !get_select().schema->is_virtual;
  }

  [[nodiscard]] bool needs_version() const override { return is_serial(); }

  // A round of reads then costs a round trip between regions, whereas reading a source again does not.
  [[nodiscard]] bool probes_each_round() const {
    return get_read_level() == replication::ReadLevel::kStrong && !is_serial() && !get_select().schema->is_virtual;
  }

  absl::Status check_resume_position() {
    if (request_.resume_position.empty()) return absl::OkStatus();
    const ResumePosition position = *decode_resume_position(request_.resume_position);
    if (!sources_.contains_partition(source_index_, position.partition_key)) return make_paging_state_error();
    if (sources_.is_scan()) {
      page_start_token_ = compute_token(position.partition_key);
    } else if (position.kind != RecordKind::kRow) {  // A static-only row is the last row of its partition.
      advance_source();
    }
    return absl::OkStatus();
  }

  void advance_source() {
    ++source_index_;
    request_.resume_position.clear();
    request_.snapshot_id = 0;
    start_position_.clear();
    restart_token_.reset();
    has_whole_budget_ = false;
  }

  // Reads up to `count` sources from the current one, whose earlier result, if any, has been consumed.
  absl::Status start_reads(size_t count) {
    size_t request_bytes = 1;
    for (const ClusteringRange& range : request_.ranges) request_bytes += range.start.size() + range.end.size();
    if (request_.cell_ranges) {
      for (const CellRange& range : *request_.cell_ranges) request_bytes += range.start.size() + range.end.size();
    }
    const bool are_keys_absent = !sources_.is_scan() && !is_serial() && consumed_row_count_ == 0 && !results_.empty();
    const size_t max_count = probes_each_round() || looks_up_all_shards() ? kShardCount : kMaxParallelReadCount;
    count = std::min({count, are_keys_absent ? kMaxAbsentKeyReadCount : max_count, sources_.get_count() - source_index_,
                      1 + kReadBudgetBytes / request_bytes});
    if (count > max_parallel_count_) {
      const size_t read_bytes = (count - kFirstParallelReadCount) * kBytesPerParallelRead;
      if (work_.try_reserve_state(initial_state_bytes_ + read_bytes)) max_parallel_count_ = count;
      count = max_parallel_count_;
    }
    if (consumed_count_ == results_.size()) {
      results_.resize(count);
      consumed_count_ = 0;
    }
    request_.row_limit = builder_->get_read_row_limit();
    request_.byte_limit = static_cast<uint32_t>(kReadBudgetBytes / count);
    // A round of look-ups examines no more rows than one of a scan.
    request_.dead_row_limit = looks_up_all_shards()
                                  ? kDeadRowLimit * kMaxParallelReadCount / std::max(count, kMaxParallelReadCount)
                                  : kDeadRowLimit;
    const size_t max_row_bytes = context_.memory.limits.max_row_bytes;
    request_.row_cost_limit = static_cast<uint32_t>(
        has_large_rows_ && count == 1 ? max_row_bytes : std::min<size_t>(max_row_bytes, request_.byte_limit));
    if (has_large_rows_ && !try_reserving(request_.row_cost_limit)) return restart_attempt(Restart::kAfterMemoryWait);
    // A proposer merges undecided writes into the cells of a serial read.
    if (has_large_rows_ && !is_serial()) request_.packed_collections = list_packable_collections(get_select());
    start_position_ = request_.resume_position;
    has_whole_budget_ = count == 1;
    // The first read of a serial source settles its conditional writes.
    request_.opens_snapshot = needs_snapshot_ && has_whole_budget_ && request_.snapshot_id == 0 &&
                              (!is_serial() || source_index_ < read_source_count_);
    send_reads(0, count);
    return absl::OkStatus();
  }

  void send_reads(size_t first_offset, size_t count) {
    for (size_t offset = first_offset; offset < count; ++offset) {
      if (offset > first_offset && !work_.has_credit()) {
        return work_.schedule_step(reads_.make_callback([this, offset, count] { send_reads(offset, count); }));
      }
      // The request's own unit pays for one read by key.
      work_.charge_cost(sources_.is_scan() && !looks_up_all_shards() ? kRangeReadCost
                        : sources_.get_count() > 1                   ? 1
                                                                     : 0);
      if (!sources_.is_scan()) request_.partition_key = sources_.get_partition_key(source_index_ + offset);
      read_source(source_index_ + offset, results_[consumed_count_ + offset]);
      request_.resume_position.clear();
    }
  }

  [[nodiscard]] std::string encode_request() const {
    if (!restart_token_) return encode_read_request(request_);
    ReadRequest request = request_;
    request.first_token = *restart_token_;
    return encode_read_request(request);
  }

  [[nodiscard]] bool requests_snapshot() const { return request_.opens_snapshot || request_.snapshot_id != 0; }

  void read_source(size_t index, ReadResult& destination) {
    if (is_serial() && !requests_snapshot()) {
      return context_.database.run_serial_request(
          {.start_micros = context_.database.read_clock().value_or(0)},
          {.read_request = request_,
           .fence_micros = fence_micros_,
           .needs_idle_partition =
               context_.database.has_barriers() && context_.scheduler.get_time() < settlement_time_},
          reads_.make_callback([this, &destination](serial::SerialResult result) {
            store_result({result.outcome, std::move(result.rows)}, destination);
          }));
    }
    if (!get_select().schema->is_virtual) {
      auto on_done = reads_.make_callback([this, &destination](ReadResult result) {
        if (reads_.has_waiter()) {
          prefetch_bytes(result.rows.data(), std::min(result.rows.size(), kMaxPrefetchedRowBytes));
          prefetch_objects(*this);
          work_.prefetch_state();
        }
        store_result(std::move(result), destination);
      });
      if (reading_limit_micros_ != 0)
        return start_coroutine(read_at_both_times(sources_.get_shard(index)), std::move(on_done));
      // A result raises the node's read floor of its shard, so further reads of the source need no other region. That
      // of a serial read does not.
      const bool has_floor = index < read_source_count_ && !(is_serial() && request_.opens_snapshot);
      const replication::ReadLevel level = has_floor ? replication::ReadLevel::kLocal : get_read_level();
      return context_.database.read_rows(sources_.get_shard(index), level, encode_request(), std::move(on_done));
    }
    VirtualRead read = make_virtual_read(get_plan(), request_, *evaluator_);
    read.is_local = get_read_level() == replication::ReadLevel::kLocal;
    virtual_rows_->read_virtual_rows(
        read, reads_.make_callback([this, &destination, request = request_](absl::StatusOr<VirtualRows> rows) {
          evaluator_->record_error(rows.status());
          if (rows.ok()) destination = {Outcome::kSuccess, encode_virtual_rows(*get_select().schema, request, *rows)};
          charge_rows(destination.rows);
          result_bytes_ += destination.rows.size();
        }));
  }

  void charge_work(size_t work_bytes) {
    if (const size_t cost = work_bytes / Evaluator::kWorkBytesPerCostUnit)
      work_.charge_cost(static_cast<int64_t>(cost));
  }

  void charge_rows(std::string_view rows) {
    charge_work(ReadResultReader(rows).get_row_count() * kReadWorkBytesPerRow +
                rows.size() / Evaluator::kCopiedBytesPerWorkByte);
  }

  void store_result(ReadResult result, ReadResult& destination) {
    charge_rows(result.rows);
    result_bytes_ += result.rows.size();
    lacks_memory_ = lacks_memory_ || !try_reserving(0);
    if (!lacks_memory_) destination = std::move(result);
  }

  // Repeats the current read alone, and then with the node's limit for one row.
  absl::StatusOr<Progress> handle_oversized_row() {
    const size_t max_row_bytes = context_.memory.limits.max_row_bytes;
    if (has_whole_budget_) charge_work(request_.row_cost_limit / Evaluator::kCopiedBytesPerWorkByte);
    if (has_whole_budget_ && request_.row_cost_limit == max_row_bytes) {
      return make_invalid_error(
          "The selected cells of a row exceed the limit of {} bytes, at {} bytes more for each cell, or of {} cells; "
          "select fewer columns, or elements and slices of a map, set or list, such as c[1..100]{}",
          max_row_bytes, kCellOverheadBytes, kMaxRowCostBytes / kCellOverheadBytes,
          request_.reads_newest_prefix ? ". A clustering column with a decimal counts every cell of its row" : "");
    }
    has_large_rows_ |= has_whole_budget_;
    request_.resume_position = start_position_;
    return Progress::kSameSource;
  }

  [[nodiscard]] size_t get_state_bytes() const { return sources_.get_key_bytes() + builder_->get_state_bytes(); }

  // Counts a state that is too small for the permit, since thousands of queries may start before the first ends.
  bool try_reserve_initial_state() {
    const size_t size_bytes = get_state_bytes() + builder_->get_size_bytes();
    initial_state_bytes_ = get_select().schema->is_virtual || size_bytes > kUncountedStatementBytes ? 0 : size_bytes;
    return work_.try_reserve_state(initial_state_bytes_);
  }

  // Reserves what the execution holds, and `extra_bytes`.
  bool try_reserving(size_t extra_bytes) {
    if (get_select().schema->is_virtual) return true;  // Drivers do not retry their reads of the schema.
    const size_t size_bytes = result_bytes_ + current_rows_.size() + builder_->get_size_bytes();
    max_held_bytes_ = std::max(max_held_bytes_, size_bytes + get_state_bytes());
    extra_bytes += get_state_bytes();
    if (work_.get_permit().try_resize(MemoryUse::kResults, std::max(min_reserved_bytes_, size_bytes + extra_bytes)))
      return true;
    // Twice as much, so that a growing result is not started again for each read.
    min_reserved_bytes_ = std::max(min_reserved_bytes_, 2 * size_bytes + extra_bytes);
    return false;
  }

  // Frees everything, and waits until the page's memory is reserved.
  Coroutine<absl::Status> wait_for_memory() override {
    lacks_memory_ = false;
    results_.clear();
    builder_.reset();
    // Unlike an assignment, these also free the capacity.
    static_cast<void>(std::exchange(sources_, {}));
    static_cast<void>(std::exchange(request_, {}));
    evaluator_->clear_values();
    std::string().swap(current_rows_);
    work_.get_permit().release_bytes(MemoryUse::kResults);
    const auto try_reserve = [this] {
      return work_.try_reserve_state(initial_state_bytes_) &&
             work_.get_permit().try_resize(MemoryUse::kResults, min_reserved_bytes_);
    };
    const MonotonicTime start_time = context_.scheduler.get_time();
    const bool is_reserved = co_await work_.await_memory(MemoryUse::kResults, memory_timeout_, try_reserve);
    memory_timeout_ -= context_.scheduler.get_time() - start_time;
    if (is_reserved) co_return absl::OkStatus();
    co_return make_error(ErrorCode::kOverloaded, "Other reads hold the node's memory for large results");
  }

  static std::optional<tidemark::Token> get_position_token(std::string_view resume_position) {
    if (resume_position.empty()) return std::nullopt;
    const std::optional<ResumePosition> position = decode_resume_position(resume_position);
    return position ? std::optional(compute_token(position->partition_key)) : std::nullopt;
  }

  // Whether the read of the current result started in the partition with `token`.
  [[nodiscard]] bool has_started_at(tidemark::Token token) const {
    return !sources_.is_scan() || token == restart_token_ || token == get_position_token(start_position_);
  }

  // Returns the token of the partition in which the current result stops, if that has to be read again.
  [[nodiscard]] std::optional<tidemark::Token> find_incomplete_token(const ReadResultReader& reader) const {
    const std::optional<tidemark::Token> token = get_position_token(reader.get_resume_position());
    if (!token || get_select().schema->is_virtual || reader.get_snapshot_id() != 0 || should_end_early())
      return std::nullopt;
    if (builder_->returns_every_row() && unread_count_ >= builder_->get_read_row_limit()) return std::nullopt;
    if (!has_whole_budget_ || !has_started_at(*token)) return token;
    if (requests_snapshot()) return std::nullopt;  // The replica runs release 0.5, which keeps none.
    const bool may_complete_page = builder_->can_end_early() && unread_count_ > 0;
    return may_complete_page && !needs_snapshot_ ? std::nullopt : token;
  }

  absl::StatusOr<Progress> handle_incomplete_partition() {
    const bool has_same_start = has_started_at(*incomplete_token_);
    if (has_whole_budget_ && has_same_start) require_snapshot();
    if (needs_durable_reading_ && reading_limit_micros_ != 0) return restart_attempt(Restart::kInLaterStep);
    request_.resume_position = has_same_start ? start_position_ : "";
    if (!has_same_start) restart_token_ = incomplete_token_;
    return Progress::kSameSource;
  }

  void require_snapshot() {
    needs_snapshot_ = true;
    needs_durable_reading_ = true;  // read_at_both_times cannot share a snapshot.
  }

  // Follows a read that has stopped inside a partition, and whose rows the page already has.
  absl::StatusOr<Progress> continue_partition() {
    restart_token_.reset();
    if (needs_snapshot_ || get_select().schema->is_virtual || should_end_early())
      return try_end_early() ? Progress::kPageFull : Progress::kSameSource;
    if (builder_->returns_every_row() && builder_->can_end_early() && current_rows_.size() >= kReadBudgetBytes &&
        builder_->has_rows()) {
      save_position();
      return Progress::kPageFull;
    }
    require_snapshot();
    return restart_attempt(Restart::kInLaterStep);
  }

  // Whether one row of the current source may exceed the work limit, or hold very many elements.
  [[nodiscard]] bool are_rows_costly() const {
    if (current_rows_.size() <= kMaxLoopResultBytes) return false;
    const std::vector<Column>& columns = get_select().schema->columns;
    return current_rows_.size() / Evaluator::kCopiedBytesPerWorkByte >= kMaxLoopWorkBytes ||
           std::any_of(columns.begin(), columns.end(), [](const Column& column) { return !column.type->is_scalar(); });
  }

  // Passes the rows of the current source to builder_. Returns false if it stopped because of `max_work_bytes`.
  bool add_rows(ReadResultReader& reader, size_t max_work_bytes) {
    for (ResultRow row; !is_page_complete_ && evaluator_->get_status().ok(); --unread_count_) {
      if (unread_count_ > 0 && task_work_bytes_ > max_work_bytes) return false;
      if (!reader.read_row(row)) break;
      if (incomplete_token_ && compute_token(row.partition_key) == *incomplete_token_) break;
      is_page_complete_ = !builder_->add_row(row, source_index_);
      task_work_bytes_ += kWorkBytesPerRow + evaluator_->get_work_bytes();
    }
    return true;
  }

  absl::StatusOr<Progress> finish_source(const ReadResultReader& reader) {
    if (!reader.is_ok()) evaluator_->record_error(absl::InternalError("a replica returned a malformed read result"));
    request_.resume_position = reader.get_resume_position();
    request_.snapshot_id = reader.get_snapshot_id();
    // An attribute that a strong read of the schema does not reveal was lost in a recovery, or added during this
    // request.
    if (builder_->has_stale_schema(has_refreshed_plans())) return restart_attempt(Restart::kWithNewPlans);
    TIDEMARK_RETURN_IF_ERROR(check_rows());
    if (is_page_complete_) {
      const bool is_exhausted = unread_count_ == 0 && request_.resume_position.empty() &&
                                source_index_ + 1 == sources_.get_count() && get_select().aggregates.empty();
      return is_exhausted ? Progress::kLastRowAdded : Progress::kPageFull;
    }
    if (incomplete_token_) return handle_incomplete_partition();
    if (!request_.resume_position.empty()) return continue_partition();
    ++consumed_count_;
    advance_source();
    return Progress::kNextSource;
  }

  absl::Status check_rows() {
    return evaluator_->has_excess_work() ? handle_evaluation_error(*evaluator_) : evaluator_->get_status();
  }

  [[nodiscard]] absl::Status check_page_timeout() const {
    if (context_.scheduler.get_time() - start_time_ <= kMaxPageDuration) return absl::OkStatus();
    return make_read_timeout_error(
        consistency_,
        fmt::format("The query did not finish within {} s; use paging or restrict it", kMaxPageDuration.count()));
  }

  [[nodiscard]] bool estimates_shard_count() const { return sources_.is_scan() && builder_->returns_every_row(); }

  // Returns how many more shards fill the page, at the density of rows so far. Each shard that is read may return a
  // whole page, so reading too many multiplies the cost.
  [[nodiscard]] size_t estimate_shard_count() const {
    constexpr uint64_t kTokensPerShard = UINT64_MAX / kShardCount + 1;
    const uint64_t skipped_token_count = static_cast<uint64_t>(page_start_token_) % kTokensPerShard;
    const double read_shard_count = static_cast<double>(source_index_ - first_source_index_) -
                                    static_cast<double>(skipped_token_count) / kTokensPerShard;
    const double rows_per_shard = static_cast<double>(consumed_row_count_ + 1) / std::max(read_shard_count, 1e-9);
    return 1 + static_cast<size_t>(builder_->get_read_row_limit() / rows_per_shard);
  }

  [[nodiscard]] size_t choose_next_read_count() const {
    if (estimates_shard_count()) return estimate_shard_count();
    if (!looks_up_all_shards()) return results_.size() * 8;
    const size_t max_count = results_.size() * 32;
    if (!builder_->can_end_early() || !builder_->has_rows()) return max_count;
    // Twice the shards that fill the page at the density of matches so far, because a further round costs more.
    const size_t read_shard_count = source_index_ - first_source_index_;
    return std::min(max_count,
                    1 + 2 * read_shard_count * builder_->get_missing_row_count() / builder_->get_row_count());
  }

  [[nodiscard]] bool has_exceeded_page_duration() const {
    return context_.scheduler.get_time() - start_time_ > kTargetPageDuration;
  }

  [[nodiscard]] bool should_end_early() const {
    // To the Python driver's one() and gocql's Scan, an empty first page means that no row exists.
    const bool may_be_empty = accepts_empty_pages_ && !client_paging_state_.empty();
    return has_exceeded_page_duration() && builder_->can_end_early() && (may_be_empty || builder_->has_rows());
  }

  bool try_end_early() {
    if (has_exceeded_page_duration()) builder_->end_after_group();
    if (!should_end_early()) return false;
    save_position();
    return true;
  }

  void save_position() {
    state_.source_index = source_index_;
    state_.resume_position = request_.resume_position;
  }

  const int32_t page_size_;
  const bool skips_metadata_;
  const bool accepts_empty_pages_;
  const std::string client_paging_state_;
  const std::shared_ptr<VirtualRowProvider> virtual_rows_;

  PagingState state_;
  std::optional<Evaluator> evaluator_;
  std::optional<PageBuilder> builder_;
  ReadRequest request_;  // Its resume position belongs to the current source.
  // These describe the read of the current source: where it started, and whether it had the budget to itself.
  std::string start_position_;
  std::optional<tidemark::Token> restart_token_;
  bool has_whole_budget_ = false;
  std::optional<tidemark::Token> incomplete_token_;  // Rows from this token on are left to the next read.
  bool needs_snapshot_ = false;                      // A partition has exceeded a whole read.
  int lost_snapshot_count_ = 0;
  SelectSources sources_;
  size_t first_source_index_ = 0;
  size_t source_index_ = 0;
  absl::InlinedVector<ReadResult, 1> results_;  // Element consumed_count_ belongs to the current source.
  size_t consumed_count_ = 0;
  std::string current_rows_;
  uint32_t unread_count_ = 0;
  size_t consumed_row_count_ = 0;
  tidemark::Token page_start_token_ = 0;  // Only its offset within a shard is used.
  CallbackGroup reads_;
  size_t task_work_bytes_ = 0;  // Since the loop last ran other tasks.
  bool is_page_complete_ = false;
  MonotonicTime start_time_;
  size_t read_source_count_ = 0;          // The sources below this index have returned a result.
  ClockMicros reading_limit_micros_ = 0;  // Nonzero if the evaluation time is a withheld reading.
  bool needs_durable_reading_ = false;
  ClockMicros lead_micros_ = 0;    // Of the evaluation time over the clock reading at the start.
  MonotonicTime settlement_time_;  // From then on, a serial read need not ask whether writes are pending.
  ClockMicros fence_micros_ = 0;   // See serial::SerialRequest.

  size_t result_bytes_ = 0;  // Of results_.
  size_t max_held_bytes_ = 0;
  size_t initial_state_bytes_ = 0;
  size_t max_parallel_count_ = 0;             // The number of reads for which the request has reserved memory.
  size_t min_reserved_bytes_ = 0;             // What an earlier attempt has lacked.
  Duration memory_timeout_ = kMemoryTimeout;  // What its waits have left.
  bool lacks_memory_ = false;                 // A result was dropped.
  bool has_large_rows_ = false;               // A row has exceeded kReadBudgetBytes.
};

}  // namespace

std::unique_ptr<Execution> create_select_execution(QueryContext& context, WorkScheduler& work,
                                                   const QueryOptions& options) {
  return std::make_unique<SelectExecution>(context, work, options);
}

}  // namespace tidemark::cql

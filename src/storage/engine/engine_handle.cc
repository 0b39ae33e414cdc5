#include "storage/engine/engine_handle.h"

#include <rocksdb/perf_context.h>
#include <rocksdb/snapshot.h>

#include "base/status_macros.h"
#include "model/read_result.h"
#include "storage/engine/cached_source.h"
#include "storage/engine/deadline_source.h"
#include "storage/engine/engine_source.h"
#include "storage/engine/pinned_engine_shard.h"
#include "storage/rows/page_reader.h"
#include "storage/rows/shard_scan.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::storage {
namespace {

// For each tenant.
constexpr size_t kScanThreadCount = 2;
constexpr size_t kComputingThreadDivisor = 4;  // Of RowStoreOptions::worker_count.

// A read on the loop takes at most about 200 microseconds.
constexpr size_t kLoopWorkLimitBytes = size_t{384} * 1024;
constexpr uint32_t kLoopRowCount = 256;
constexpr uint64_t kLoopSkippedKeyCount = 256;

KeyRange get_request_range(ShardId shard_id, const ReadRequest& request) {
  if (!request.partition_key) return get_store_range(shard_id, request.store_name);
  KeyRange range;
  append_partition_prefix(range.start, shard_id, request.store_name, *request.partition_key);
  range.end = get_partition_end(range.start);
  return range;
}

// The search for a write's conflicts exports a part of one table, which then has a share of the threads.
TenantId find_export_tenant_id(const ChunkRequest& request) {
  const auto read_table_id = [](std::string_view cursor) {
    ByteReader reader(cursor.substr(std::min<size_t>(1, cursor.size())));
    return read_store_name(reader).table_id;
  };
  const uint64_t table_id = read_table_id(request.cursor);
  return TenantId{table_id == read_table_id(request.end_cursor) ? table_id : 0};
}

}  // namespace

EngineHandle::EngineHandle(Engine& engine, BootState state, Scheduler& scheduler, std::function<void(Task)> post_task)
    : MergingStore(engine.get_options().purge_interval_micros, *engine.get_options().format_gate),
      engine_(engine),
      state_(std::move(state)),
      row_cache_(engine.get_budget().row_cache_bytes),
      read_snapshots_(scheduler, dead_ranges_),
      channel_(scheduler, std::move(post_task)),
      read_threads_("store-read", 1 + (engine.get_options().worker_count - 1) / kComputingThreadDivisor,
                    engine.get_options().worker_count),
      scan_threads_("store-scan", kScanThreadCount, kScanThreadCount),
      pipeline_(engine, channel_),
      purge_scheduler_(engine, pipeline_, state_.fences),
      split_scheduler_(engine, pipeline_, purge_scheduler_, channel_),
      chunk_ingester_(engine, pipeline_, channel_) {
  set_floors(std::move(state_.floors));
  open_indexes(engine.get_options().indexes, std::move(state_.indexes));
}

ApplyResult EngineHandle::apply_mutation(ShardId shard_id, std::string_view mutation) {
  pipeline_.prefetch_shard(shard_id);
  const ApplyResult result = MergingStore::apply_mutation(shard_id, mutation);
  pipeline_.enforce_budget(shard_id);
  return result;
}

void EngineHandle::merge_record(ShardId shard_id, std::string_view key, std::string_view record,
                                RecordCoverage coverage) {
  pipeline_.merge_record(shard_id, key, record, coverage);
  split_scheduler_.sample_write(shard_id, key, record);
  row_cache_.merge_record(key, record);
  dead_ranges_.record_write(shard_id, key);
  deleted_ranges_.record_write(shard_id, key, record, coverage.max_cell_micros,
                               engine_.get_stored_versions().get_bound(shard_id));
}

void EngineHandle::handle_partition_tombstones(ShardId shard_id, const StoreName& store_name, std::string_view key) {
  row_cache_.invalidate_partition(key);
  if (const auto filter_key = state_.tombstone_filter.add_store(shard_id, store_name))
    pipeline_.merge_record(shard_id, *filter_key, {});
}

void EngineHandle::handle_fence(ShardId shard_id, const StoreName& store_name) {
  state_.fences.add_fence(shard_id, store_name);
}

void EngineHandle::handle_purge_index_entry(ShardId shard_id, ClockMicros index_time) {
  purge_scheduler_.add_index_time(shard_id, index_time);
}

bool EngineHandle::is_store_fenced(ShardId shard_id, const StoreName& store_name) {
  return state_.fences.contains_fence(shard_id, store_name);
}

template <typename Result, typename Read>
void EngineHandle::read_on_worker(ReadThreads& threads, TenantId tenant_id, ShardId shard_id, const KeyRange& range,
                                  Read read, Callback<Result> on_done, PermittedDamage permitted_damage,
                                  ReadSnapshots::Slot snapshot) {
  const bool has_snapshot = snapshot != nullptr;
  auto start_read = [this, shard_id, permitted_damage, limits = split_scheduler_.get_limits(), &threads, tenant_id,
                     snapshot = std::move(snapshot), read = std::move(read),
                     on_done = std::move(on_done)](WriteBufferList buffers) mutable {
    if (!snapshot)
      snapshot = std::make_shared<ReadSnapshots::Slot::element_type>(std::in_place, &engine_.get_database());
    threads.post_task(tenant_id, [this, shard_id, permitted_damage, limits, is_scan = &threads == &scan_threads_,
                                  buffers = std::move(buffers), snapshot = std::move(snapshot), read = std::move(read),
                                  on_done = std::move(on_done)]() mutable {
      const LargeReadScope large_read_scope(engine_.get_large_read_permits());
      EngineSource base(engine_, (*snapshot)->snapshot());
      base.permit_damage(shard_id, permitted_damage);
      if (is_scan) base.bypass_cache();
      BufferedSource buffered_source(base, buffers);
      SplitDetectingSource source(buffered_source, limits);
      source.set_covered_row_handler([this, shard_id](std::string_view key) {
        channel_.post_task(
            [this, shard_id, key = std::string(key)] { split_scheduler_.request_removal(shard_id, key); });
      });
      Result result = read(source);
      channel_.post_task([this, shard_id, large_keys = std::move(source.get_keys()), on_done = std::move(on_done),
                          result = std::move(result)]() mutable {
        split_scheduler_.request_splits(shard_id, large_keys);
        on_done(std::move(result));
      });
    });
  };
  if (has_snapshot) return start_read({});
  if (!pipeline_.has_pending_removal(shard_id, range)) return start_read(pipeline_.share_buffers(shard_id, range));
  // The buffers may hold removed records, so the read takes its snapshot on the writer thread, after them.
  pipeline_.seal_shard(shard_id);
  pipeline_.submit_batch(
      [start_read = std::move(start_read)](rocksdb::WriteBatch& /*batch*/) mutable {
        start_read({});
        return absl::OkStatus();
      },
      nullptr);
}

std::optional<absl::StatusOr<std::string>> EngineHandle::read_on_loop(ShardId shard_id, const ReadRequest& request) {
  const bool continues_large_read = !request.resume_position.empty() && request.row_limit > kLoopRowCount;
  if (continues_large_read || (pipeline_.has_pending_removal(shard_id) &&
                               pipeline_.has_pending_removal(shard_id, get_request_range(shard_id, request)))) {
    return std::nullopt;
  }
  if (std::optional<std::string> rows = read_cached_row(row_cache_, shard_id, request)) return *std::move(rows);
  const NonblockingReadScope scope;
  EngineSource base(engine_, nullptr);
  base.limit_skipped_keys(kLoopSkippedKeyCount);
  BufferedSource buffered_source(base, pipeline_.get_buffers(shard_id));
  buffered_source.limit_work(kLoopWorkLimitBytes);
  SplitDetectingSource source(buffered_source, split_scheduler_.get_limits());
  if (purge_scheduler_.is_purging(shard_id) || is_counter_store(request.store_name)) source.refuse_fragments();
  const std::vector<KeyRange> dead_ranges = find_dead_ranges(shard_id, request);
  SkippingSource skipping_source(source, dead_ranges);
  std::optional<CachedSource> cached_source;
  if (is_point_read(request)) {
    cached_source.emplace(source, scope, row_cache_, shard_id, request,
                          state_.tombstone_filter.may_have_tombstones(shard_id, request.store_name));
  }
  RecordSource& rows = cached_source ? static_cast<RecordSource&>(*cached_source) : skipping_source;
  ResolvedLookups lookups = cached_source ? ResolvedLookups() : resolve_lookups(shard_id, request);
  absl::StatusOr<std::string> result =
      lookups.empty() ? read_page(rows, shard_id, request) : read_indexed_page(rows, shard_id, request, lookups);
  if (!lookups.empty()) get_indexes().finish_lookups(std::move(lookups));
  split_scheduler_.request_splits(shard_id, source.get_keys());
  // The worker also reproduces and reports real errors.
  if (!result.ok() || scope.has_refused_read()) return std::nullopt;
  return result;
}

void EngineHandle::read_rows(ShardId shard_id, std::string_view request,
                             Callback<absl::StatusOr<std::string>> on_done) {
  absl::StatusOr<ReadRequest> decoded = decode_read_request(request);
  if (!decoded.ok()) return on_done(decoded.status());
  if (is_request_fenced(shard_id, decoded->store_name, decoded->revision_guards)) {
    return on_done(make_fenced_error(decoded->store_name));
  }
  if (may_lack_fences(shard_id)) return on_done(make_damaged_range_error(get_shard_range(shard_id).start));
  if (decoded->reads_index_state) return on_done(read_index_state(shard_id, *decoded));
  if (decoded->opens_snapshot) return open_snapshot(shard_id, *std::move(decoded), std::move(on_done));
  if (decoded->snapshot_id != 0) return read_snapshot_page(shard_id, *std::move(decoded), std::move(on_done));
  if (auto result = read_on_loop(shard_id, *decoded)) return on_done(*std::move(result));
  read_current_page(shard_id, *std::move(decoded), std::move(on_done));
}

void EngineHandle::read_current_page(ShardId shard_id, ReadRequest request,
                                     Callback<absl::StatusOr<std::string>> on_done) {
  std::vector<KeyRange> dead_ranges = find_dead_ranges(shard_id, request);
  const auto watch = dead_ranges_.begin_read(shard_id, get_request_range(shard_id, request));
  read_page_on_worker(shard_id, std::move(request), std::move(dead_ranges), nullptr,
                      [this, shard_id, watch, on_done = std::move(on_done)](absl::StatusOr<WorkerPage> page) mutable {
                        if (page.ok()) dead_ranges_.add_found_ranges(shard_id, watch, std::move(page->dead_ranges));
                        dead_ranges_.finish_read(shard_id, watch);
                        if (!page.ok()) return on_done(page.status());
                        on_done(std::move(page->rows));
                      });
}

void EngineHandle::open_snapshot(ShardId shard_id, ReadRequest request, Callback<absl::StatusOr<std::string>> on_done) {
  const ReadSnapshots::Snapshot& snapshot =
      read_snapshots_.add_snapshot(shard_id, get_request_range(shard_id, request), find_dead_ranges(shard_id, request));
  request.snapshot_id = snapshot.id;
  pipeline_.seal_shard(shard_id);
  pipeline_.submit_batch(
      [this, slot = snapshot.slot](rocksdb::WriteBatch& /*batch*/) {
        slot->emplace(&engine_.get_database());
        return absl::OkStatus();
      },
      [this, shard_id, request = std::move(request), on_done = std::move(on_done)]() mutable {
        read_snapshot_page(shard_id, std::move(request), std::move(on_done));
      });
}

void EngineHandle::read_snapshot_page(ShardId shard_id, ReadRequest request,
                                      Callback<absl::StatusOr<std::string>> on_done) {
  const uint64_t id = request.snapshot_id;
  const ReadSnapshots::Snapshot* snapshot = read_snapshots_.find_snapshot(id);
  if (snapshot == nullptr || snapshot->shard_id != shard_id) return on_done(make_lost_snapshot_error());
  read_page_on_worker(shard_id, std::move(request), snapshot->dead_ranges, snapshot->slot,
                      [this, shard_id, id, on_done = std::move(on_done)](absl::StatusOr<WorkerPage> page) mutable {
                        if (!page.ok()) return on_done(page.status());
                        if (const ReadSnapshots::Snapshot* current = read_snapshots_.find_snapshot(id))
                          dead_ranges_.add_found_ranges(shard_id, current->watch, std::move(page->dead_ranges));
                        if (!attach_snapshot_id(page->rows, id)) read_snapshots_.remove_snapshot(id);
                        on_done(std::move(page->rows));
                      });
}

void EngineHandle::read_page_on_worker(ShardId shard_id, ReadRequest request, std::vector<KeyRange> dead_ranges,
                                       ReadSnapshots::Slot snapshot, Callback<absl::StatusOr<WorkerPage>> on_done) {
  ResolvedLookups lookups = resolve_lookups(shard_id, request);
  if (!lookups.empty()) {
    on_done = [this, on_done = std::move(on_done)](absl::StatusOr<WorkerPage> page) mutable {
      if (page.ok()) get_indexes().finish_lookups(std::move(page->lookups));
      on_done(std::move(page));
    };
  }
  ReadThreads& threads = request.partition_key || !lookups.empty() ? read_threads_ : scan_threads_;
  const KeyRange range = get_request_range(shard_id, request);
  const Duration max_delay =
      is_system_store(request.store_name) ? Duration::max() : engine_.get_options().max_read_queue_delay;
  const TenantId tenant_id = select_tenant_id(request.tenant_id, request.store_name.table_id);
  read_on_worker<absl::StatusOr<WorkerPage>>(
      threads, tenant_id, shard_id, range,
      [shard_id, request = std::move(request), dead_ranges = std::move(dead_ranges), max_delay,
       lookups = std::move(lookups),
       queue_time = std::chrono::steady_clock::now()](RecordSource& source) mutable -> absl::StatusOr<WorkerPage> {
        if (std::chrono::steady_clock::now() - queue_time > max_delay) {
          return absl::ResourceExhaustedError("the read waited longer than max_read_queue_delay");
        }
        DeadlineSource deadline_source(
            source, max_delay == Duration::max() ? MonotonicTime::max() : queue_time + 2 * max_delay);
        SkippingSource skipping_source(deadline_source, dead_ranges);
        if (lookups.empty()) return read_tracked_page(skipping_source, shard_id, request);
        TIDEMARK_ASSIGN_OR_RETURN(std::string rows, read_indexed_page(skipping_source, shard_id, request, lookups));
        return WorkerPage{.rows = std::move(rows), .lookups = std::move(lookups)};
      },
      std::move(on_done), PermittedDamage::kNone, std::move(snapshot));
}

absl::StatusOr<EngineHandle::WorkerPage> EngineHandle::read_tracked_page(RecordSource& source, ShardId shard_id,
                                                                         const ReadRequest& request) {
  const uint64_t& skipped_key_count = rocksdb::get_perf_context()->internal_delete_skipped_count;
  const uint64_t initial_key_count = skipped_key_count;
  DeadRangeTracker tracker;
  WorkerPage page;
  TIDEMARK_ASSIGN_OR_RETURN(page.rows, read_page(source, shard_id, request, &tracker));
  page.dead_ranges = tracker.take_ranges();
  if (skipped_key_count - initial_key_count < kLoopSkippedKeyCount) {
    std::erase_if(page.dead_ranges, [](const DeadRange& range) { return range.row_count < kMinDeadRangeRowCount; });
  }
  return page;
}

std::vector<KeyRange> EngineHandle::find_dead_ranges(ShardId shard_id, const ReadRequest& request) const {
  const DeadRangeCache& deleted = deleted_ranges_.get_cache();
  if (!(dead_ranges_.has_ranges(shard_id) || deleted.has_ranges(shard_id)) || is_point_read(request)) return {};
  const KeyRange keys = get_request_range(shard_id, request);
  const ScanDirection direction = request.is_reversed ? ScanDirection::kDescending : ScanDirection::kAscending;
  KeyRangeSet ranges;
  for (const DeadRangeCache* cache : {&dead_ranges_, &deleted}) {
    // A lost table file may have held rows above the bound of the stored versions.
    if (cache == &deleted && is_shard_damaged(shard_id)) continue;
    for (const KeyRange& range : cache->find_ranges(shard_id, keys, direction, request.now_micros))
      ranges.add_range(range);
  }
  return ranges.list_ranges();
}

void EngineHandle::export_chunk(ShardId shard_id, ChunkRequest request,
                                Callback<absl::StatusOr<SnapshotChunk>> on_done) {
  const PermittedDamage permitted_damage = get_permitted_damage(request);
  const TenantId tenant_id = find_export_tenant_id(request);
  read_on_worker(
      scan_threads_, tenant_id, shard_id, get_shard_range(shard_id),
      [shard_id, request = std::move(request)](RecordSource& source) {
        return encode_chunk(source, shard_id, request);
      },
      std::move(on_done), permitted_damage);
}

void EngineHandle::commit_chunks(ShardId shard_id, ImportId import_id, Callback<absl::Status> on_done) {
  MergingStore::commit_chunks(shard_id, import_id,
                              [this, shard_id, on_done = std::move(on_done)](absl::Status status) mutable {
                                row_cache_.invalidate_shard(shard_id);
                                dead_ranges_.invalidate_shard(shard_id);
                                deleted_ranges_.invalidate_shard(shard_id);
                                on_done(std::move(status));
                              });
}

void EngineHandle::finish_import(ShardId shard_id, absl::Status status, Callback<absl::Status> on_done) {
  // Answering once RocksDB holds the chunk limits a copy to the speed of the disk.
  pipeline_.seal_shard(shard_id);
  pipeline_.submit_batch(nullptr,
                         [status = std::move(status), on_done = std::move(on_done)]() mutable { on_done(status); });
}

void EngineHandle::list_stores(ShardId shard_id, Callback<absl::StatusOr<std::vector<StoreName>>> on_done) {
  read_on_worker(
      scan_threads_, TenantId{}, shard_id, get_shard_range(shard_id),
      [shard_id](RecordSource& source) { return list_user_stores(source, shard_id); }, std::move(on_done));
}

void EngineHandle::pin_shard(ShardId shard_id, Callback<std::unique_ptr<PinnedShard>> on_done) {
  const auto pinned = std::make_shared<std::unique_ptr<PinnedShard>>();
  pipeline_.seal_shard(shard_id);
  pipeline_.submit_batch(
      [this, pinned](rocksdb::WriteBatch& /*batch*/) {
        *pinned = std::make_unique<PinnedEngineShard>(engine_);
        return absl::OkStatus();
      },
      [pinned, on_done = std::move(on_done)]() mutable { on_done(std::move(*pinned)); });
}

void EngineHandle::compute_digest(ShardId shard_id, DigestRequest request,
                                  Callback<absl::StatusOr<DigestResult>> on_done) {
  read_on_worker(
      scan_threads_, TenantId{}, shard_id, get_shard_range(shard_id),
      [shard_id, request = std::move(request)](RecordSource& source) {
        return compute_live_digest(source, shard_id, request);
      },
      std::move(on_done), PermittedDamage::kAcceptorState);
}

void EngineHandle::reclaim_store(ShardId shard_id, const StoreName& store_name) {
  if (is_store_fenced(shard_id, store_name)) {
    purge_scheduler_.remove_fenced_store(shard_id, store_name);
  } else {  // The cached rows of a fenced store are never read again.
    row_cache_.invalidate_shard(shard_id);
    read_snapshots_.remove_shard_snapshots(shard_id);
    pipeline_.remove_range(shard_id, get_store_range(shard_id, store_name));
  }
  get_indexes().handle_reclaimed_store(shard_id, store_name);
}

void EngineHandle::run_index_step(ShardId shard_id, IndexStep step, Callback<bool> on_done) {
  const auto has_succeeded = std::make_shared<bool>();
  pipeline_.seal_shard(shard_id);
  pipeline_.submit_batch(
      [&engine = engine_, has_succeeded, step = std::move(step)](rocksdb::WriteBatch& batch) mutable {
        EngineSource source(engine, nullptr);
        source.bypass_cache();
        const absl::StatusOr<std::vector<RecordReplacement>> changes = step(source);
        *has_succeeded = changes.ok();
        if (changes.ok()) append_replacements(*changes, batch);
        return absl::OkStatus();
      },
      [has_succeeded, on_done = std::move(on_done)]() mutable { on_done(*has_succeeded); });
}

void EngineHandle::clear_shard(ShardId shard_id) {
  pipeline_.remove_range(shard_id, get_shard_range(shard_id));
  row_cache_.invalidate_shard(shard_id);
  read_snapshots_.remove_shard_snapshots(shard_id);
  purge_scheduler_.reset_shard(shard_id);
  get_indexes().handle_cleared_shard(shard_id);
  state_.tombstone_filter.clear_shard(shard_id);
  state_.checkpoints[to_underlying(shard_id)].clear();
  latest_checkpoints_[to_underlying(shard_id)].clear();
  state_.fences.clear_shard(shard_id);
  cancel_replacement(shard_id);
}

}  // namespace tidemark::storage

#include "support/memory_store.h"

#include <bitset>

#include "base/check.h"
#include "model/read_result.h"
#include "storage/rows/page_reader.h"
#include "storage/rows/record_split.h"
#include "storage/rows/shard_scan.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::storage {
namespace {

// Small, so that tests resume purge passes.
constexpr size_t kPurgeStepRecordCount = 3;

class MapSource final : public GuardedSource {
 public:
  explicit MapSource(const std::map<std::string, std::string, std::less<>>& records,
                     std::shared_ptr<const KeyRangeSet> damaged_ranges = nullptr)
      : GuardedSource(std::move(damaged_ranges)), records_(records) {}

 private:
  absl::StatusOr<std::string_view> get_stored_record(std::string_view key) override {
    const auto entry = records_.find(key);
    // Frees the previous result, as RocksDB may.
    last_record_ = std::make_unique<std::string>(entry == records_.end() ? std::string_view() : entry->second);
    return *last_record_;
  }

  absl::Status scan_stored_records(const KeyRange& range, ScanDirection direction,
                                   RecordVisitor visit_record) override {
    if (range.start >= range.end) return absl::OkStatus();
    auto begin = records_.lower_bound(range.start);
    auto end = records_.lower_bound(range.end);
    while (begin != end) {
      const auto entry = direction == ScanDirection::kAscending ? begin++ : --end;
      if (!visit_record(entry->first, entry->second)) break;
    }
    return absl::OkStatus();
  }

  const std::map<std::string, std::string, std::less<>>& records_;
  std::unique_ptr<std::string> last_record_;
};

class CopiedShard final : public PinnedShard {
 public:
  explicit CopiedShard(std::map<std::string, std::string, std::less<>> records) : records_(std::move(records)) {}

  absl::Status read_records(absl::FunctionRef<absl::Status(RecordSource&)> read) override {
    MapSource source(records_);
    return read(source);
  }

 private:
  const std::map<std::string, std::string, std::less<>> records_;
};

}  // namespace

MemoryStore::MemoryStore(Scheduler& scheduler, MemoryStoreOptions options)
    : MergingStore(/*purge_interval_micros=*/1, *options.format_gate), scheduler_(scheduler), options_(options) {
  open_indexes(options_.indexes, nullptr);
}

void MemoryStore::simulate_crash() {
  boot_token_ = std::make_shared<bool>();
  read_snapshots_.clear();
  const uint64_t loss_quarters = scheduler_.generate_random() % 5;
  std::bitset<kShardCount> has_lost_write;
  std::bitset<kShardCount> has_lost_removal;
  for (const Write& write : std::exchange(unflushed_writes_, {})) {
    const size_t shard = to_underlying(write.shard_id);
    const bool can_survive = !has_lost_removal[shard] && (write.kind == WriteKind::kMerge || !has_lost_write[shard]);
    if (can_survive && scheduler_.generate_random() % 4 >= loss_quarters) {
      apply_write(write, durable_records_);
      continue;
    }
    has_lost_write.set(shard);
    if (write.kind == WriteKind::kRemove) has_lost_removal.set(shard);
  }
  records_ = durable_records_;
  MapSource source(records_);
  RevisionFloors floors;
  const auto indexes = std::make_shared<StoredIndexes>();
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    const auto shard_id = static_cast<ShardId>(shard);
    boot_checkpoints_[shard] = *source.get_record(make_store_prefix(shard_id, kCheckpointStore));
    TIDEMARK_CHECK(load_revision_floors(source, shard_id, floors).ok(), "shard {} has a malformed floor", shard);
    TIDEMARK_CHECK(load_stored_indexes(source, shard_id, *indexes).ok(), "shard {} has a malformed index", shard);
  }
  set_floors(std::move(floors));
  open_indexes(options_.indexes, indexes);
}

std::unique_ptr<MemoryStore> MemoryStore::clone_after_crash(Scheduler& scheduler, bool is_flushing) const {
  auto clone = std::make_unique<MemoryStore>(scheduler, options_);
  clone->durable_records_ = durable_records_;
  clone->damage_ = damage_;
  if (is_flushing) clone->unflushed_writes_ = unflushed_writes_;
  clone->simulate_crash();
  return clone;
}

void MemoryStore::apply_write(const Write& write, RecordMap& records) {
  records.erase(records.lower_bound(write.removed_range.start), records.lower_bound(write.removed_range.end));
  for (const auto& [key, record, is_merged] : write.changes) {
    if (!record) {
      records.erase(key);
    } else if (write.kind == WriteKind::kMerge || is_merged) {
      std::string& stored = records[key];
      const std::string previous = std::move(stored);
      TIDEMARK_CHECK(merge_records(std::array<std::string_view, 2>{previous, *record}, stored), "malformed record");
    } else {
      records[key] = *record;
    }
  }
}

void MemoryStore::commit_write(Write write) {
  apply_write(write, records_);
  unflushed_writes_.push_back(std::move(write));
}

void MemoryStore::commit_merges(ShardId shard_id) {
  std::vector<std::string> checked_keys;
  for (const RecordReplacement& change : merged_records_) {
    // Only some writes are followed by a split, and not the same ones in every replica.
    if (options_.format_gate->is_active(format::kFormat3) && is_splittable_key(change.key) &&
        (std::hash<std::string>()(change.record.value_or("")) + unflushed_writes_.size()) % 3 == 0) {
      checked_keys.push_back(change.key);
    }
  }
  commit_write({.shard_id = shard_id, .changes = std::exchange(merged_records_, {})});
  MapSource source(records_, damage_.ranges);
  const auto write_batch = [&](std::vector<RecordReplacement> batch) {
    commit_write({.shard_id = shard_id, .kind = WriteKind::kReplace, .changes = std::move(batch)});
    return absl::OkStatus();
  };
  storage::SplitLimits limits = options_.split_limits;
  limits.creates_version_bounds = options_.format_gate->is_active(format::kFormat4);
  limits.creates_running_sums = options_.format_gate->is_active(format::kFormat6);
  for (const std::string& key : checked_keys) {
    const absl::Status status = split_record(source, key, limits, get_purge_interval_micros(), write_batch).status();
    TIDEMARK_CHECK(status.ok() || is_shard_damaged(shard_id), "split failed: {}", status.ToString());
  }
}

void MemoryStore::run_later(Duration delay, Task task) {
  scheduler_.schedule_task(delay, [boot_token = std::weak_ptr(boot_token_), task = std::move(task)]() mutable {
    if (!boot_token.expired()) task();
  });
}

void MemoryStore::merge_record(ShardId /*shard_id*/, std::string_view key, std::string_view record,
                               RecordCoverage /*coverage*/) {
  first_records_.try_emplace(std::string(key), record);
  merged_records_.push_back({.key = std::string(key), .record = std::string(record)});
}

ApplyResult MemoryStore::apply_mutation(ShardId shard_id, std::string_view mutation) {
  const ApplyResult result = MergingStore::apply_mutation(shard_id, mutation);
  commit_merges(shard_id);
  return result;
}

template <typename Read>
auto MemoryStore::read_shard(ShardId shard_id, PermittedDamage permitted_damage, Read read) {
  MapSource source(records_, damage_.ranges);
  source.permit_damage(shard_id, permitted_damage);
  auto result = read(source);
  if (failing_read_count_ > 0) {
    --failing_read_count_;
    result = absl::UnavailableError("injected I/O error");
  }
  return result;
}

absl::StatusOr<std::string> MemoryStore::read_source_page(RecordSource& source, ShardId shard_id,
                                                          const ReadRequest& request) {
  if (request.reads_index_state) return read_index_state(shard_id, request);
  ResolvedLookups lookups = resolve_lookups(shard_id, request);
  if (lookups.empty()) return read_page(source, shard_id, request);
  absl::StatusOr<std::string> result = read_indexed_page(source, shard_id, request, lookups);
  get_indexes().finish_lookups(std::move(lookups));
  return result;
}

void MemoryStore::remove_index_keys(ShardId shard_id, const KeyRange& range) {
  commit_write({.shard_id = shard_id, .kind = WriteKind::kRemove, .removed_range = range});
}

void MemoryStore::run_index_step(ShardId shard_id, IndexStep step, Callback<bool> on_done) {
  MapSource source(records_, damage_.ranges);
  absl::StatusOr<std::vector<RecordReplacement>> changes = step(source);
  const bool has_succeeded = changes.ok();
  if (has_succeeded) commit_write({.shard_id = shard_id, .kind = WriteKind::kReplace, .changes = *std::move(changes)});
  answer_later(options_.index_step_delay, std::move(on_done), has_succeeded);
}

absl::StatusOr<std::string> MemoryStore::read_snapshot_page(ShardId shard_id, const ReadRequest& request) {
  const uint64_t id = request.opens_snapshot ? scheduler_.generate_random() | 1 : request.snapshot_id;
  if (request.opens_snapshot) {
    const KeyRange keys = get_shard_range(shard_id);
    read_snapshots_[id] = RecordMap(records_.lower_bound(keys.start), records_.lower_bound(keys.end));
  }
  const auto snapshot = read_snapshots_.find(id);
  if (snapshot == read_snapshots_.end()) return make_lost_snapshot_error();
  MapSource source(snapshot->second, damage_.ranges);
  absl::StatusOr<std::string> result = read_source_page(source, shard_id, request);
  if (result.ok() && !attach_snapshot_id(*result, id)) read_snapshots_.erase(snapshot);
  return result;
}

void MemoryStore::read_rows(ShardId shard_id, std::string_view request, Callback<absl::StatusOr<std::string>> on_done) {
  const absl::StatusOr<ReadRequest> decoded = decode_read_request(request);
  if (!decoded.ok()) return on_done(decoded.status());
  if (is_request_fenced(shard_id, decoded->store_name, decoded->revision_guards)) {
    return on_done(make_fenced_error(decoded->store_name));
  }
  if (may_lack_fences(shard_id)) return on_done(make_damaged_range_error(get_shard_range(shard_id).start));
  absl::StatusOr<std::string> result = read_shard(shard_id, PermittedDamage::kNone, [&](RecordSource& source) {
    return decoded->opens_snapshot || decoded->snapshot_id != 0 ? read_snapshot_page(shard_id, *decoded)
                                                                : read_source_page(source, shard_id, *decoded);
  });
  if (options_.max_read_delay == Duration{} || scheduler_.generate_random() % 2 == 0) return on_done(std::move(result));
  const Duration delay(scheduler_.generate_random() % options_.max_read_delay.count());
  answer_later(delay, std::move(on_done), std::move(result));
}

void MemoryStore::export_chunk(ShardId shard_id, ChunkRequest request,
                               Callback<absl::StatusOr<SnapshotChunk>> on_done) {
  answer_later(options_.export_delay, std::move(on_done),
               read_shard(shard_id, get_permitted_damage(request),
                          [&](RecordSource& source) { return encode_chunk(source, shard_id, request); }));
}

void MemoryStore::write_chunk(ShardId shard_id, ImportId import_id, std::string data,
                              Callback<absl::StatusOr<IndexedRecords>> on_done) {
  std::vector<RecordReplacement>& changes = staged_imports_[import_id].changes;
  const absl::StatusOr<std::vector<ChunkRecord>> records = decode_chunk(shard_id, data);
  if (!records.ok()) return answer_later<absl::StatusOr<IndexedRecords>>({}, std::move(on_done), records.status());
  for (const ChunkRecord& record : *records) {
    if (!changes.empty() && record.key <= changes.back().key) {
      return answer_later<absl::StatusOr<IndexedRecords>>({}, std::move(on_done),
                                                          absl::InternalError("the staged keys do not ascend"));
    }
    changes.push_back({.key = std::string(record.key), .record = std::string(record.record)});
  }
  answer_later<absl::StatusOr<IndexedRecords>>({}, std::move(on_done),
                                               list_indexed_records(*records, get_purge_interval_micros()));
}

void MemoryStore::seal_import(ImportId import_id, Callback<absl::Status> on_done) {
  const Duration delay = std::min(options_.immediate_flush_delay, options_.max_commit_delay);
  run_later(delay, [this, import_id, on_done = std::move(on_done)]() mutable {
    if (!before_flush_()) return seal_import(import_id, std::move(on_done));
    on_done(absl::OkStatus());
  });
}

// As with an ingested table file, the records are durable at once, unlike their index entries.
void MemoryStore::merge_import(ImportId import_id, Callback<absl::Status> on_done) {
  const Write write = std::move(staged_imports_.extract(import_id).mapped());
  // RocksDB first flushes the earlier writes if they overlap the file. Only a replacement depends on the order.
  const auto replaces_record = [&](const Write& earlier) {
    return earlier.kind == WriteKind::kReplace &&
           std::ranges::any_of(earlier.changes, [&](const RecordReplacement& change) {
             return std::ranges::binary_search(write.changes, change.key, {}, &RecordReplacement::key);
           });
  };
  if (std::ranges::any_of(unflushed_writes_, replaces_record)) {
    for (const Write& earlier : std::exchange(unflushed_writes_, {})) apply_write(earlier, durable_records_);
  }
  apply_write(write, records_);
  apply_write(write, durable_records_);
  answer_later({}, std::move(on_done), absl::OkStatus());
}

void MemoryStore::finish_import(ShardId shard_id, absl::Status status, Callback<absl::Status> on_done) {
  commit_merges(shard_id);
  answer_later({}, std::move(on_done), std::move(status));
}

void MemoryStore::put_checkpoint(ShardId shard_id, std::string_view checkpoint) {
  commit_write(
      {.shard_id = shard_id,
       .kind = WriteKind::kReplace,
       .changes = {{.key = make_store_prefix(shard_id, kCheckpointStore), .record = std::string(checkpoint)}}});
}

std::string MemoryStore::get_checkpoint(ShardId shard_id) { return boot_checkpoints_[to_underlying(shard_id)]; }

void MemoryStore::wait_for_flush(FlushUrgency urgency, Task on_flushed) {
  run_later(urgency == FlushUrgency::kImmediate ? options_.immediate_flush_delay : options_.lazy_flush_delay,
            [this, on_flushed = std::move(on_flushed)]() mutable {
              if (!before_flush_()) return wait_for_flush(FlushUrgency::kLazy, std::move(on_flushed));
              for (const Write& write : std::exchange(unflushed_writes_, {})) apply_write(write, durable_records_);
              on_flushed();
            });
}

void MemoryStore::set_purge_horizon(ShardId shard_id, ClockMicros horizon) {
  get_indexes().poll_shard(shard_id);
  if (is_shard_damaged(shard_id)) return;
  MapSource source(records_);
  for (PurgePass pass(shard_id, 0, horizon, get_purge_interval_micros()); !pass.is_finished();) {
    absl::StatusOr<std::vector<RecordReplacement>> changes = pass.run_step(source, kPurgeStepRecordCount);
    TIDEMARK_CHECK(changes.ok(), "purge failed: {}", changes.status().ToString());
    if (!changes->empty())
      commit_write({.shard_id = shard_id, .kind = WriteKind::kReplace, .changes = *std::move(changes)});
    if (pass.is_finished() && pass.get_next_index_time() <= horizon && pass.get_next_index_time() != kNeverPurged) {
      pass = PurgePass(shard_id, 0, horizon, get_purge_interval_micros());
    }
  }
}

bool MemoryStore::is_store_fenced(ShardId shard_id, const StoreName& store_name) {
  return records_.contains(make_fence_key(shard_id, store_name));
}

void MemoryStore::list_stores(ShardId shard_id, Callback<absl::StatusOr<std::vector<StoreName>>> on_done) {
  answer_later({}, std::move(on_done), read_shard(shard_id, PermittedDamage::kNone, [&](RecordSource& source) {
                 return list_user_stores(source, shard_id);
               }));
}

void MemoryStore::reclaim_store(ShardId shard_id, const StoreName& store_name) {
  commit_write(
      {.shard_id = shard_id, .kind = WriteKind::kRemove, .removed_range = get_store_range(shard_id, store_name)});
  get_indexes().handle_reclaimed_store(shard_id, store_name);
}

void MemoryStore::clear_shard(ShardId shard_id) {
  commit_write({.shard_id = shard_id, .kind = WriteKind::kRemove, .removed_range = get_shard_range(shard_id)});
  boot_checkpoints_[to_underlying(shard_id)].clear();
  cancel_replacement(shard_id);
  get_indexes().handle_cleared_shard(shard_id);
}

void MemoryStore::pin_shard(ShardId /*shard_id*/, Callback<std::unique_ptr<PinnedShard>> on_done) {
  answer_later<std::unique_ptr<PinnedShard>>({}, std::move(on_done), std::make_unique<CopiedShard>(records_));
}

void MemoryStore::compute_digest(ShardId shard_id, DigestRequest request,
                                 Callback<absl::StatusOr<DigestResult>> on_done) {
  answer_later({}, std::move(on_done), read_shard(shard_id, PermittedDamage::kAcceptorState, [&](RecordSource& source) {
                 return compute_live_digest(source, shard_id, request);
               }));
}

void MemoryStore::lose_block(ShardId shard_id, size_t key_count,
                             const std::function<bool(const KeyRange&)>& is_permitted) {
  const auto begin = first_records_.lower_bound(get_local_range(shard_id).end);
  const std::vector<RecordMap::value_type> candidates(begin, first_records_.lower_bound(get_shard_range(shard_id).end));
  if (candidates.empty()) return;
  const size_t first_index = scheduler_.generate_random() % candidates.size();
  const auto block = std::span(candidates).subspan(first_index, std::min(key_count, candidates.size() - first_index));
  const auto unreadable_keys = std::make_shared<KeyRangeSet>(damage_.ranges ? *damage_.ranges : KeyRangeSet());
  for (const auto& [key, record] : block) unreadable_keys->add_range({key, get_next_key(key)});
  MapSource source(records_, unreadable_keys);
  const KeyRange range = widen_lost_range(source, {block.front().first, get_next_key(block.back().first)});
  if (!before_flush_() || !is_permitted(range)) return;

  // Only flushed records lie in blocks.
  for (const Write& write : std::exchange(unflushed_writes_, {})) apply_write(write, durable_records_);
  Write loss{.kind = WriteKind::kReplace};
  for (const auto& [key, record] : block) {
    loss.changes.push_back({key, scheduler_.generate_random() % 2 == 0 ? std::optional(record) : std::nullopt});
  }
  if (scheduler_.generate_random() % 2 == 0) loss.removed_range = {block.front().first, block.back().first};
  apply_write(loss, records_);
  apply_write(loss, durable_records_);
  KeyRangeSet ranges = damage_.ranges ? *damage_.ranges : KeyRangeSet();
  ranges.add_range(range);
  damage_ = {std::make_shared<KeyRangeSet>(std::move(ranges)), damage_.addition_count + 1};
}

void MemoryStore::remove_records(ShardId shard_id, const KeyRange& range) {
  MapSource source(records_);
  const std::vector<KeyRange> stored_ranges = list_stored_ranges(source, range).value();
  for (const KeyRange& stored : stored_ranges) {
    commit_write({.shard_id = shard_id, .kind = WriteKind::kRemove, .removed_range = stored});
  }
}

void MemoryStore::finish_repair(std::vector<KeyRange> ranges, uint64_t addition_count, Task on_done) {
  read_snapshots_.clear();
  rebuild_indexes(ranges);
  wait_for_flush(
      FlushUrgency::kImmediate, [=, this, ranges = std::move(ranges), on_done = std::move(on_done)]() mutable {
        if (damage_.ranges && addition_count == damage_.addition_count) {
          KeyRangeSet remaining = *damage_.ranges;
          for (const KeyRange& range : ranges) remaining.remove_range(range);
          damage_.ranges = remaining.is_empty() ? nullptr : std::make_shared<KeyRangeSet>(std::move(remaining));
        }
        on_done();
      });
}

}  // namespace tidemark::storage

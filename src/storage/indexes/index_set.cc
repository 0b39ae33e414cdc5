#include "storage/indexes/index_set.h"

#include <algorithm>

namespace tidemark::storage {
namespace {

using Kind = IndexPass::Kind;

// Removes the entries of expired rows and deleted partitions from a table that is no longer written.
constexpr Duration kSweepInterval = std::chrono::hours(24);
constexpr size_t kMaxStartCount = 128;
constexpr int kPauseFactor = 3;
constexpr Duration kMaxPause = std::chrono::seconds(1);
constexpr size_t kEntryOverheadBytes = 128;  // In a write buffer.
// A store that is nearly overloaded still takes this much of a write's entries, and this many times its records.
constexpr size_t kMinWriteEntryBytes = size_t{8} << 10;
constexpr size_t kMinAmplification = 8;
constexpr size_t kMaxDeferredRowCount = 64;  // Of one index in one shard.

}  // namespace

IndexSet::Shard& IndexSet::load_shard(ShardId shard_id) {
  Shard& shard = shards_[to_underlying(shard_id)];
  if (std::exchange(shard.is_loaded, true)) return shard;
  shard.sweep_time = storage_.get_time() + kSweepInterval;
  is_unindexed_.set(to_underlying(shard_id));
  if (stored_ == nullptr) return shard;
  StoredShardIndexes stored = std::exchange((*stored_)[to_underlying(shard_id)], {});
  for (const auto& [table_id, record] : stored.floor_records) {
    for (IndexState* state : apply_definitions(shard_id, table_id, record)) {
      const auto entry_count = stored.entry_counts.extract({table_id, state->index.index_id});
      state->is_built = entry_count && entry_count.mapped();
      if (state->is_built) state->entry_count = *entry_count.mapped();
      if (!state->is_built) rebuild_index(*state);
    }
  }
  for (const auto& [ids, entry_count] : stored.entry_counts) remove_index_keys({shard_id, ids.first, ids.second});
  return shard;
}

IndexSet::IndexState* IndexSet::find_index(ShardId shard_id, uint64_t table_id, IndexId index_id) {
  auto& tables = load_shard(shard_id).tables;
  const auto table = tables.find(table_id);
  if (table == tables.end()) return nullptr;
  for (IndexState& state : table->second.indexes) {
    if (state.index.index_id == index_id) return &state;
  }
  return nullptr;
}

void IndexSet::handle_record(ShardId shard_id, const StoreName& store_name, RecordKind kind, std::string_view key,
                             std::string_view record) {
  auto& tables = load_shard(shard_id).tables;
  if (store_name == kFloorStore) {
    const std::optional<RecordKey> parsed = parse_record_key(key);
    if (!parsed || !parsed->clustering_key.empty()) return;
    const auto table_id = ByteReader(parsed->partition_key).read_fixed<uint64_t>();
    for (IndexState* state : apply_definitions(shard_id, table_id, record)) rebuild_index(*state);
    return;
  }
  const auto table = tables.find(store_name.table_id);
  if (table == tables.end()) return;
  write_record_bytes_ += kEntryOverheadBytes + key.size() + record.size();
  for (IndexState& state : table->second.indexes) {
    if (!state.is_suspended) add_entries(state, kind, key, record);
  }
}

void IndexSet::add_entries(IndexState& state, RecordKind kind, std::string_view key, std::string_view record) {
  const ShardId shard_id = state.index.shard_id;
  uint64_t entry_count = 0;
  bool has_room = true;
  const auto add_entry = [&](const std::string& entry_key) {
    has_room = has_entry_room();
    if (!has_room) return false;
    storage_.merge_index_entry(shard_id, entry_key);
    ++entry_count;
    write_entry_bytes_ += kEntryOverheadBytes + entry_key.size();
    return true;
  };
  if (kind == RecordKind::kRow && !state.index.visit_entries(key, record, add_entry))
    return has_room ? suspend_index(state) : defer_row(state, key);
  state.change_count += std::max<uint64_t>(entry_count, 1);
  if (!state.is_built || state.change_count < std::max(state.entry_count, options_.min_sweep_change_count)) return;
  state.change_count = 0;
  add_pass(state.index, Kind::kSampledSweep);
}

bool IndexSet::has_entry_room() const {
  if (write_entry_bytes_ > options_.max_write_entry_bytes) return false;
  return write_entry_bytes_ <= kMinWriteEntryBytes + kMinAmplification * write_record_bytes_ ||
         !storage_.is_nearly_overloaded();
}

// Leaves the row to a backfill of only such rows, until whose end the index counts as unbuilt.
void IndexSet::defer_row(IndexState& state, std::string_view key) {
  const ShardIndex& index = state.index;
  const PassKey pass_key{index.table_id, Kind::kBackfill, index.shard_id, index.index_id};
  std::vector<std::string> row_keys;
  if (!state.is_built) {
    const auto running = passes_.find(pass_key);
    if (running != passes_.end() && running->second != nullptr) row_keys = running->second->row_keys;
    if (row_keys.empty() || row_keys.size() == kMaxDeferredRowCount) return suspend_index(state);
  }
  const TenantId tenant_id{index.table_id};
  if (deferral_budget_.is_exhausted(tenant_id)) return suspend_index(state);
  if (std::ranges::count(row_keys, key) == 0) row_keys.emplace_back(key);
  size_t size_bytes = sizeof(IndexPass);
  for (const std::string& row_key : row_keys) size_bytes += sizeof(std::string) + row_key.size();
  state.deferral_charge = deferral_budget_.charge_bytes(tenant_id, size_bytes);
  storage_.merge_index_entry(index.shard_id, index.make_prefix());
  state.is_built = false;
  cancel_passes(index);
  passes_[pass_key] =
      std::make_shared<IndexPass>(IndexPass::create_row_backfill(index, std::move(row_keys), state.entry_count));
  schedule_step({});
}

// The marker cannot be removed within a mutation, which must be stored in one batch.
void IndexSet::suspend_index(IndexState& state) {
  storage_.merge_index_entry(state.index.shard_id, state.index.make_prefix());
  cancel_passes(state.index);
  state = {.index = state.index, .is_suspended = true};
  storage_.schedule_index_task(kMaxPause, [this, index = state.index] {
    IndexState* current = find_index(index.shard_id, index.table_id, index.index_id);
    if (current != nullptr && current->is_suspended) rebuild_index(*current);
  });
}

std::vector<IndexSet::IndexState*> IndexSet::apply_definitions(ShardId shard_id, uint64_t table_id,
                                                               std::string_view record) {
  auto& tables = shards_[to_underlying(shard_id)].tables;
  RecordReader reader(record);
  Cell cell;
  const bool has_definitions = reader.read_cell(cell) && cell.attribute_id == kIndexDefinitionsId;
  if (!has_definitions) cell = {.version = reader.get_delete_version()};
  if (!tables.contains(table_id)) {
    Cell keyspace_cell;
    const bool has_keyspace = reader.read_cell(keyspace_cell) && keyspace_cell.attribute_id == kIndexKeyspaceId;
    const TenantId tenant_id{has_keyspace ? ByteReader(keyspace_cell.value).read_fixed<uint64_t>() : table_id};
    if (!has_definitions || index_budget_.is_exhausted(tenant_id)) return {};
    tables[table_id].tenant_id = tenant_id;
  }
  Table& table = tables.at(table_id);
  if (cell.version <= table.version) return {};
  is_unindexed_.reset(to_underlying(shard_id));
  table.version = cell.version;

  std::map<IndexId, std::string_view> definitions;
  for (ByteReader value(cell.value); value.is_ok() && !value.is_at_end();) {
    const std::string_view definition = value.read_sized();
    definitions.emplace(compute_index_id(definition), definition);
  }
  const size_t dropped_count = std::erase_if(table.indexes, [&](const IndexState& state) {
    const bool is_dropped = definitions.erase(state.index.index_id) == 0;
    if (is_dropped) remove_index_keys(state.index);
    return is_dropped;
  });
  index_budget_.remove_bytes(table.tenant_id, dropped_count * kShardIndexBytes);
  std::vector<IndexState*> added;
  table.indexes.reserve(table.indexes.size() + definitions.size());
  for (const auto& [index_id, definition] : definitions) {
    if (index_budget_.is_exhausted(table.tenant_id)) break;
    std::shared_ptr<const TermEncoder> encoder = compile_definition(definition);
    if (encoder == nullptr) continue;
    added.push_back(&table.indexes.emplace_back(IndexState{{shard_id, table_id, index_id, std::move(encoder)}}));
    index_budget_.add_bytes(table.tenant_id, kShardIndexBytes);
  }
  if (!has_definitions) tables.erase(table_id);  // The table was dropped.
  return added;
}

std::shared_ptr<const TermEncoder> IndexSet::compile_definition(std::string_view definition) {
  const IndexId index_id = compute_index_id(definition);
  if (const auto known = encoders_.find(index_id); known != encoders_.end()) {
    if (std::shared_ptr<const TermEncoder> encoder = known->second.lock()) return encoder;
  }
  std::optional<TermEncoder> compiled = options_.compile_index ? options_.compile_index(definition) : std::nullopt;
  if (!compiled) return nullptr;
  absl::erase_if(encoders_, [](const auto& entry) { return entry.second.expired(); });
  auto encoder = std::make_shared<const TermEncoder>(*std::move(compiled));
  encoders_[index_id] = encoder;
  return encoder;
}

bool IndexSet::has_indexes(ShardId shard_id, const StoreName& store_name) {
  const auto& tables = load_shard(shard_id).tables;
  const auto table = tables.find(store_name.table_id);
  return table != tables.end() && !table->second.indexes.empty();
}

ResolvedLookups IndexSet::resolve_lookups(ShardId shard_id, const ReadRequest& request) {
  ResolvedLookups resolved;
  for (const IndexLookup& lookup : request.index_lookups) {
    const IndexState* state = find_index(shard_id, request.store_name.table_id, lookup.index_id);
    if (state != nullptr && state->is_built) resolved.push_back({state->index, lookup});
  }
  return resolved;
}

void IndexSet::finish_lookups(ResolvedLookups lookups) {
  for (auto& [index, lookup, stale_entries] : lookups) {
    if (!stale_entries.start.empty() && find_index(index.shard_id, index.table_id, index.index_id) != nullptr)
      add_pass(index, Kind::kPartialSweep, std::move(stale_entries));
  }
}

void IndexSet::poll_shard(ShardId shard_id) {
  Shard& shard = load_shard(shard_id);
  if (const MonotonicTime now = storage_.get_time(); now >= shard.sweep_time) {
    shard.sweep_time = now + kSweepInterval;
    for (auto& [table_id, table] : shard.tables) {
      for (IndexState& state : table.indexes) {
        if (state.is_suspended) rebuild_index(state);
        // After a restart, change_count lacks the earlier changes, so even an index that seems empty is swept.
        if (state.is_built) add_pass(state.index, Kind::kSweep);
      }
    }
  }
  schedule_step({});
}

void IndexSet::handle_reclaimed_store(ShardId shard_id, const StoreName& store_name) {
  if (!has_indexes(shard_id, store_name)) return;
  for (IndexState& state : load_shard(shard_id).tables.at(store_name.table_id).indexes) {
    const std::string prefix = make_term_prefix(state.index.make_prefix(), make_store_prefix(shard_id, store_name));
    storage_.remove_index_keys(shard_id, {prefix, get_prefix_end(prefix)});
    if (state.is_suspended) rebuild_index(state);
  }
}

void IndexSet::handle_cleared_shard(ShardId shard_id) {
  if (stored_ != nullptr) (*stored_)[to_underlying(shard_id)] = {};
  for (const auto& [table_id, table] : shards_[to_underlying(shard_id)].tables)
    index_budget_.remove_bytes(table.tenant_id, table.indexes.size() * kShardIndexBytes);
  shards_[to_underlying(shard_id)] = {};
  is_unindexed_.reset(to_underlying(shard_id));
  std::erase_if(passes_, [shard_id](const auto& entry) { return std::get<ShardId>(entry.first) == shard_id; });
}

// The damage may have removed entries, or uncovered rows whose entries were removed.
void IndexSet::handle_repaired_shard(ShardId shard_id) {
  std::map<uint64_t, Table*> tables;  // Ordered, so that a simulation is repeatable.
  for (auto& [table_id, table] : load_shard(shard_id).tables) tables.emplace(table_id, &table);
  for (const auto& [table_id, table] : tables) {
    for (IndexState& state : table->indexes) rebuild_index(state);
  }
}

void IndexSet::cancel_passes(const ShardIndex& index) {
  for (const Kind kind : {Kind::kBackfill, Kind::kPartialSweep, Kind::kSampledSweep, Kind::kSweep})
    passes_.erase({index.table_id, kind, index.shard_id, index.index_id});
}

void IndexSet::remove_index_keys(const ShardIndex& index) {
  cancel_passes(index);
  storage_.remove_index_keys(index.shard_id, {index.make_prefix(), index.get_entry_range().end});
}

void IndexSet::rebuild_index(IndexState& state) {
  remove_index_keys(state.index);
  state = {state.index};
  add_pass(state.index, Kind::kBackfill);
}

void IndexSet::add_pass(const ShardIndex& index, Kind kind, KeyRange partial_range) {
  std::shared_ptr<IndexPass>& pass = passes_[{index.table_id, kind, index.shard_id, index.index_id}];
  if (pass == nullptr && kind == Kind::kPartialSweep)
    pass = std::make_shared<IndexPass>(IndexPass::create_pass(index, kind, std::move(partial_range)));
  schedule_step({});
}

void IndexSet::schedule_step(Duration delay) {
  if (passes_.empty() || std::exchange(is_step_pending_, true)) return;
  storage_.schedule_index_task(delay, [this] { run_step(); });
}

void IndexSet::run_step() {
  const auto can_run = [this](const auto& entry) {
    return storage_.can_run_index_step(std::get<ShardId>(entry.first));
  };
  const auto next_table = passes_.lower_bound({last_table_id_ + 1, {}, {}, 0});
  auto next = std::find_if(next_table, passes_.end(), can_run);
  if (next == passes_.end()) next = std::find_if(passes_.begin(), passes_.end(), can_run);
  is_step_pending_ = next != passes_.end();
  if (!is_step_pending_) return;
  last_table_id_ = std::get<0>(next->first);
  round_ = {.start_time = storage_.get_time()};
  if (next->second != nullptr) return submit_step(next->first, next->second, options_.step_bytes);
  // Most tables are small in any one shard, so many passes start together, each with a short step.
  for (; next != passes_.end() && next->second == nullptr && round_.step_count < kMaxStartCount && can_run(*next);
       ++next) {
    const auto [table_id, kind, shard_id, index_id] = next->first;
    const ShardIndex& index = find_index(shard_id, table_id, index_id)->index;
    next->second = std::make_shared<IndexPass>(IndexPass::create_pass(index, kind));
    submit_step(next->first, next->second, 1 + options_.step_bytes / kMaxStartCount);
  }
}

void IndexSet::submit_step(const PassKey& key, const std::shared_ptr<IndexPass>& pass, size_t max_bytes) {
  ++round_.step_count;
  storage_.run_index_step(
      pass->index.shard_id, [pass, max_bytes](RecordSource& source) { return pass->run_step(source, max_bytes); },
      [this, key, pass](bool has_succeeded) {
        if (has_succeeded) finish_step(key, pass);
        round_.has_failed |= !has_succeeded;
        if (--round_.step_count > 0) return;
        is_step_pending_ = false;
        const Duration pause = kPauseFactor * (storage_.get_time() - round_.start_time);
        schedule_step(round_.has_failed ? kMaxPause : std::min(pause, kMaxPause));
      });
}

void IndexSet::finish_step(const PassKey& key, const std::shared_ptr<IndexPass>& pass) {
  const auto current = passes_.find(key);
  if (!pass->is_finished || current == passes_.end() || current->second != pass) return;
  passes_.erase(current);
  if (pass->kind == Kind::kPartialSweep) return;
  IndexState& state = *find_index(pass->index.shard_id, pass->index.table_id, pass->index.index_id);
  state.deferral_charge = nullptr;
  state.is_suspended = pass->has_omitted_entries;
  state.is_built = !state.is_suspended;
  if (state.is_suspended) return remove_index_keys(state.index);
  state.entry_count = pass->entry_count;
}

}  // namespace tidemark::storage

#include "storage/rows/purge_pass.h"

#include <algorithm>

#include "base/status_macros.h"
#include "model/import_state.h"
#include "model/partition_tombstones.h"
#include "storage/rows/backfill_stores.h"
#include "storage/rows/counter_rows.h"

namespace tidemark::storage {
namespace {

constexpr size_t kMaxFoldedRowCount = 1024;

// Returns the keys under the tombstones, ordered by start.
std::vector<KeyRange> list_covered_ranges(std::string_view partition_prefix, const PartitionTombstones& tombstones) {
  if (tombstones.get_partition_version() != Version{}) {
    return {{.start = make_record_key(partition_prefix, RecordKind::kStaticRow),
             .end = get_partition_end(partition_prefix)}};
  }
  std::vector<KeyRange> ranges;
  for (const RangeTombstone& range : tombstones.get_ranges()) {
    ranges.push_back(get_row_range(partition_prefix, range.start, range.end));
  }
  std::sort(ranges.begin(), ranges.end(),
            [](const KeyRange& left, const KeyRange& right) { return left.start < right.start; });
  return ranges;
}

// Returns the hold of the store of `key` if that is being imported at `horizon`.
absl::StatusOr<std::optional<Cell>> find_import_hold(RecordEditor& editor, std::string_view key, ClockMicros horizon) {
  std::string prefix;
  append_partition_prefix(prefix, static_cast<ShardId>(key.front()), kImportStore, kImportPartitionKey);
  TIDEMARK_ASSIGN_OR_RETURN(
      const std::string_view record,
      editor.get_record(make_record_key(prefix, RecordKind::kRow, key.substr(1, kStoreNameBytes))));
  Cell cell;
  const bool is_held = RecordReader(record).read_cell(cell) && cell.attribute_id == kImportHoldId &&
                       is_live_cell(cell, Version{}, horizon);
  return is_held ? std::optional(cell) : std::nullopt;
}

void store_purged_record(RecordEditor& editor, std::string_view key, std::string_view record, std::string purged) {
  editor.index_record(key, purged);
  if (purged != record) editor.replace_record(key, std::move(purged));
}

}  // namespace

PurgePass::PurgePass(ShardId shard_id, ClockMicros start_time, ClockMicros horizon, ClockMicros interval_micros)
    : horizon_(horizon), interval_micros_(interval_micros), index_range_(get_purge_index_range(shard_id, start_time)) {}

absl::StatusOr<std::vector<RecordReplacement>> PurgePass::run_step(RecordSource& source, size_t max_record_count) {
  std::vector<std::string> index_keys;
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(index_range_, ScanDirection::kAscending, [&](std::string_view index_key, std::string_view) {
        if (const ClockMicros index_time = read_index_time(index_key); index_time > horizon_) {
          next_index_time_ = std::min(next_index_time_, index_time);
          return false;
        }
        index_keys.emplace_back(index_key);
        return index_keys.size() < max_record_count;
      }));
  is_finished_ = index_keys.empty();
  if (is_finished_ || index_keys.front() != index_range_.start) sweep_ = {};  // Its entry was removed.
  Step step{RecordEditor(source, interval_micros_), RecordBudget(max_record_count)};
  for (const std::string& index_key : index_keys) {
    step.editor.remove_record(index_key);
    TIDEMARK_RETURN_IF_ERROR(purge_key(step, read_indexed_key(index_key)));
    if (!sweep_.cursor.empty()) {
      step.editor.add_index_entry(read_indexed_key(index_key), read_index_time(index_key));
      index_range_.start = index_key;
      break;
    }
    sweep_ = {};
    index_range_.start = get_next_key(index_key);
    if (step.budget.is_exhausted()) break;
  }
  next_index_time_ = std::min(next_index_time_, step.editor.get_first_index_time());
  return step.editor.take_replacements();
}

absl::Status PurgePass::purge_key(Step& step, std::string_view key) {
  if (step.store_prefix.empty() || !key.starts_with(step.store_prefix)) {
    if (key.size() < kStorePrefixBytes) return make_malformed_record_error(key);
    step.store_prefix = key.substr(0, kStorePrefixBytes);
    TIDEMARK_ASSIGN_OR_RETURN(step.import_hold, find_import_hold(step.editor, key, horizon_));
    TIDEMARK_ASSIGN_OR_RETURN(step.is_unreleased, is_in_unreleased_store(step.editor, key, horizon_));
  }
  if (step.is_unreleased) {
    sweep_ = {};
    return absl::OkStatus();
  }
  if (const std::optional<Cell>& hold = step.import_hold) {
    // Postponed by half the import's age, so an entry moves a logarithmic number of times.
    const ClockMicros age_micros = horizon_ - std::min(horizon_, hold->version.clock_micros);
    const ClockMicros index_time = hold->expiry_micros != 0 ? hold->expiry_micros : horizon_ + age_micros / 2;
    step.editor.add_index_entry(key, (index_time / interval_micros_ + 1) * interval_micros_);
    sweep_ = {};
    return absl::OkStatus();
  }
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record, step.editor.get_record(key));
  if (record.empty()) {
    sweep_ = {};
    return absl::OkStatus();
  }
  if (is_fragment_key(key)) {
    TIDEMARK_RETURN_IF_ERROR(purge_fragment(step, key, record));
  } else if (const std::optional<RecordKey> parsed = parse_record_key(key); !parsed) {
    return make_malformed_record_error(key);
  } else if (parsed->kind == RecordKind::kPartitionTombstones) {
    TIDEMARK_RETURN_IF_ERROR(purge_covered_rows(step, parsed->partition_prefix, record));
  } else if (parsed->store_name == kImportStore) {
    TIDEMARK_ASSIGN_OR_RETURN(
        sweep_.cursor, index_released_store(step.editor, *parsed, static_cast<ShardId>(key.front()), record, horizon_,
                                            sweep_.cursor, step.budget));
  } else if (is_counter_store(parsed->store_name)) {
    return purge_counter_row(step, key);
  } else if (is_split_record(record)) {
    TIDEMARK_RETURN_IF_ERROR(purge_hidden_fragments(step, key, record));
  } else {
    sweep_ = {};
  }
  return sweep_.cursor.empty() ? purge_own_cells(step, key, record) : absl::OkStatus();
}

// Restores a lost owner. Returns an empty view if the fragments belong to no split record, and so hide nothing.
absl::StatusOr<std::string_view> PurgePass::load_owner(Step& step, std::string_view fragment_prefix) {
  const std::string owner_key = make_owner_key(fragment_prefix);
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view owner, step.editor.get_record(owner_key));
  if (!owner.empty() || std::exchange(step.searched_owner_key, owner_key) == owner_key) return owner;
  TIDEMARK_ASSIGN_OR_RETURN(const std::string record_key,
                            find_split_record(step.editor.get_source(), fragment_prefix, {.end = owner_key}));
  if (!record_key.empty()) step.editor.replace_record(owner_key, encode_owner_fragment({.record_key = record_key}));
  return step.editor.get_record(owner_key);
}

// Removes what `fragment` hides, if it is about to be purged.
absl::Status PurgePass::purge_fragment(Step& step, std::string_view key, std::string_view fragment) {
  const std::optional<FragmentKey> parsed = parse_fragment_key(key);
  Cell cell;
  if (!parsed || !RecordReader(fragment).read_cell(cell)) return make_malformed_record_error(key);
  // Between two steps, a split may replace a range tombstone by another with the same end.
  if (fragment != swept_fragment_) sweep_ = {};
  if (!is_purgeable_cell(cell, horizon_)) return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view owner, load_owner(step, parsed->prefix));
  if (owner.empty()) return absl::OkStatus();
  const std::string_view record_key = decode_owner_fragment(owner).record_key;
  const std::optional<RecordKey> parsed_record_key = parse_record_key(record_key);
  if (!parsed_record_key) return make_malformed_record_error(key);
  // The record stops being split if this was its last fragment.
  step.editor.add_index_entry(record_key, horizon_ / interval_micros_ * interval_micros_);
  if (cell.attribute_id == kRangeTombstoneId) {
    swept_fragment_ = fragment;
    return purge_covered_rows(step, parsed_record_key->partition_prefix, fragment);
  }
  if (!read_cell_position(parsed->position, cell)) return make_malformed_record_error(key);
  return remove_hidden_cell(step.editor, record_key, cell);
}

absl::Status PurgePass::purge_covered_rows(Step& step, std::string_view partition_prefix,
                                           std::string_view tombstone_record) {
  PartitionTombstones tombstones;
  if (!tombstones.load_record(tombstone_record)) return make_malformed_record_error(partition_prefix);
  absl::Status status;
  const auto visit_row = [&](std::string_view key, std::string_view record) {
    if (step.budget.is_exhausted()) {
      sweep_.cursor = key;
      return false;
    }
    const bool is_static_row = static_cast<RecordKind>(key[partition_prefix.size()]) == RecordKind::kStaticRow;
    const Version version = is_static_row ? tombstones.get_partition_version()
                                          : tombstones.find_covering_version(key.substr(partition_prefix.size() + 1));
    // A tombstone above the horizon also removes data up to the horizon: in a queue it is renewed before it is purged.
    status = purge_covered_row(step, key, step.editor.get_current_record(key, record),
                               std::min(version, Version{horizon_, UINT32_MAX, UINT64_MAX}));
    return status.ok();
  };
  std::string cursor = std::exchange(sweep_.cursor, {});
  for (KeyRange& range : list_covered_ranges(partition_prefix, tombstones)) {
    range.start = std::max(range.start, cursor);
    cursor = std::max(cursor, range.end);
    TIDEMARK_RETURN_IF_ERROR(step.editor.get_source().scan_records(range, ScanDirection::kAscending, visit_row));
    if (!status.ok() || !sweep_.cursor.empty()) break;
  }
  return status;
}

absl::Status PurgePass::purge_covered_row(Step& step, std::string_view key, std::string_view record,
                                          const Version& covering_version) const {
  step.budget.charge_record(record);
  std::string covered;
  std::string purged;
  if (!cover_record(record, covering_version, covered)) return make_malformed_record_error(key);
  // A split row keeps the tombstone as its own, whose index entry then leads to the fragments.
  if (is_split_record(covered)) {
    purged = std::move(covered);
  } else if (!purge_record(covered, horizon_, purged)) {
    return make_malformed_record_error(key);
  }
  store_purged_record(step.editor, key, record, std::move(purged));
  return absl::OkStatus();
}

absl::Status PurgePass::purge_hidden_fragments(Step& step, std::string_view key, std::string_view record) {
  const FragmentKeys keys(key);
  TIDEMARK_RETURN_IF_ERROR(sweep_covered_fragments(step.editor, keys, record, sweep_, step.budget));
  if (!sweep_.cursor.empty()) return absl::OkStatus();
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (!cell.is_element || !is_purgeable_cell(cell, horizon_)) continue;
    step.budget.charge_record({});
    TIDEMARK_RETURN_IF_ERROR(remove_hidden_fragment(step.editor, keys, cell));
  }
  return absl::OkStatus();
}

// The fold also removes the fragments under the tombstones that are about to be purged.
absl::Status PurgePass::purge_counter_row(Step& step, std::string_view key) {
  TIDEMARK_ASSIGN_OR_RETURN(std::string_view record, step.editor.get_record(key));
  const std::string prefix = is_split_record(record) ? FragmentKeys(key).get_prefix() : std::string();
  if (prefix.empty() || (!folded_rows_.contains(prefix) && step.folded_rows.insert(prefix).second)) {
    const bool is_resumed = !sweep_.cursor.empty();
    TIDEMARK_ASSIGN_OR_RETURN(sweep_.cursor, fold_counter_row(step.editor, key, horizon_, sweep_.cursor, step.budget));
    if (!sweep_.cursor.empty()) return absl::OkStatus();
    if (is_resumed && !prefix.empty() && folded_rows_.size() < kMaxFoldedRowCount) folded_rows_.insert(prefix);
    TIDEMARK_ASSIGN_OR_RETURN(record, step.editor.get_record(key));
  } else if (summarize_record(record).purge_time > horizon_) {
    step.budget.charge_record(record);
    return absl::OkStatus();
  }
  TIDEMARK_RETURN_IF_ERROR(purge_own_cells(step, key, record));
  TIDEMARK_ASSIGN_OR_RETURN(record, step.editor.get_record(key));
  // Increments that are fragments have no index entries.
  if (is_split_record(record)) step.editor.add_index_entry(key, (horizon_ / interval_micros_ + 1) * interval_micros_);
  return absl::OkStatus();
}

absl::Status PurgePass::purge_own_cells(Step& step, std::string_view key, std::string_view record) const {
  step.budget.charge_record(record);
  std::string purged;
  if (!purge_record(record, horizon_, purged)) return make_malformed_record_error(key);
  if (is_split_record(purged)) {
    const FragmentKeys keys(key);
    TIDEMARK_ASSIGN_OR_RETURN(const bool remains_split, has_fragments(step.editor, keys));
    if (!remains_split) {
      step.editor.remove_record(keys.get_owner_key());
      if (!clear_split_mark(std::exchange(purged, {}), purged)) return make_malformed_record_error(key);
    }
  }
  store_purged_record(step.editor, key, record, std::move(purged));
  return absl::OkStatus();
}

}  // namespace tidemark::storage

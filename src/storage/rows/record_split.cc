#include "storage/rows/record_split.h"

#include <algorithm>

#include "base/status_macros.h"
#include "storage/rows/bucket_sums.h"
#include "storage/rows/counter_rows.h"
#include "storage/rows/covering_tombstones.h"
#include "storage/rows/fragment_removal.h"
#include "storage/rows/running_sums.h"

namespace tidemark::storage {
namespace {

// A split examines at least this many fragments under a new tombstone. Purging removes the rest.
constexpr size_t kMinSweptFragmentCount = 4096;

// An empty `end` is unbounded.
bool is_before_end(std::string_view clustering_key, std::string_view end) {
  return end.empty() || clustering_key < end;
}

Version find_newest_tombstone(std::string_view record) {
  RecordReader reader(record);
  Version version = reader.get_delete_version();
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.is_tombstone && !cell.is_element) version = std::max(version, cell.version);
  }
  return version;
}

class RecordSplitter {
 public:
  RecordSplitter(RecordEditor& editor, std::string_view key, std::string_view record, const RecordSizes& sizes,
                 const SplitLimits& limits, BatchWriter write_batch)
      : editor_(editor),
        key_(key),
        keys_(key),
        record_(record),
        sizes_(sizes),
        limits_(limits),
        write_batch_(write_batch) {}

  absl::Status split_record() {
    TIDEMARK_RETURN_IF_ERROR(is_split_record(record_) ? sweep_under_new_tombstones() : mark_as_split());
    if (is_counter_key(key_)) {
      TIDEMARK_ASSIGN_OR_RETURN(const Version covering_version, read_covering_version(editor_.get_source(), key_));
      running_sums_.emplace(editor_, keys_, StoredRow{key_, record_, covering_version}, limits_.creates_running_sums);
    }
    RecordReader reader(record_);
    std::string remainder;
    RecordWriter writer(remainder, kCompactStoreFormat, reader.get_delete_version(), 0);
    writer.mark_split();
    bool has_moved_cell = false;
    for (Cell cell; reader.read_cell(cell);) {
      if (!should_move(cell)) {
        writer.append_cell(cell);
        continue;
      }
      has_moved_cell = true;
      TIDEMARK_RETURN_IF_ERROR(cell.attribute_id == kRangeTombstoneId ? move_range(cell) : move_cell(cell));
      if (is_batch_full()) TIDEMARK_RETURN_IF_ERROR(write_batch());
    }
    if (!reader.is_ok()) return make_malformed_record_error(key_);
    writer.finish_record();
    editor_.index_record(key_, remainder);
    if (has_moved_cell) editor_.replace_record(key_, std::move(remainder));
    return write_batch();
  }

 private:
  [[nodiscard]] bool is_batch_full() const { return editor_.get_size_bytes() >= limits_.batch_bytes; }

  absl::Status write_batch() {
    if (running_sums_) running_sums_->store_sum();
    if (std::exchange(is_owner_changed_, false))
      editor_.replace_record(keys_.get_owner_key(), encode_owner_fragment(owner_));
    return write_batch_(editor_.take_replacements());
  }

  // A lost block can uncover the purged fragments of an earlier split, which the mark would make part of the record.
  absl::Status remove_stale_fragments() {
    for (KeyRange keys{keys_.get_prefix(), get_prefix_end(keys_.get_prefix())}; !keys.start.empty();) {
      std::string next_key;
      TIDEMARK_RETURN_IF_ERROR(editor_.get_source().scan_records(keys, ScanDirection::kAscending,
                                                                 [&](std::string_view key, std::string_view) {
                                                                   editor_.remove_record(key);
                                                                   if (is_batch_full()) next_key = get_next_key(key);
                                                                   return next_key.empty();
                                                                 }));
      if (editor_.get_size_bytes() > 0) TIDEMARK_RETURN_IF_ERROR(write_batch());
      keys.start = std::move(next_key);
    }
    return absl::OkStatus();
  }

  // Precedes the first fragment. Otherwise a crash could leave fragments that no deletion of the row removes.
  absl::Status mark_as_split() {
    TIDEMARK_RETURN_IF_ERROR(remove_stale_fragments());
    owner_ = {.record_key = key_, .swept_version = find_newest_tombstone(record_)};
    if (limits_.creates_version_bounds) owner_.version_bounds.emplace();
    return write_batch_({{.key = std::string(key_), .record = encode_split_mark(), .is_merged = true},
                         {keys_.get_owner_key(), encode_owner_fragment(owner_)}});
  }

  // Keeps a collection that is replaced repeatedly from accumulating fragments while the purge horizon stands still.
  absl::Status sweep_under_new_tombstones() {
    TIDEMARK_ASSIGN_OR_RETURN(const std::string_view owner, editor_.get_record(keys_.get_owner_key()));
    owner_ = decode_owner_fragment(owner);
    owner_.record_key = key_;
    FragmentSweep sweep{.min_version = owner_.swept_version};
    const Version newest_version = find_newest_tombstone(record_);
    if (!owner.empty() && newest_version <= sweep.min_version) return absl::OkStatus();
    RecordBudget budget(kMinSweptFragmentCount + 2 * (sizes_.cell_count + RecordBudget::get_record_cost(record_)));
    owner_.swept_version = newest_version;
    is_owner_changed_ = true;
    return sweep_covered_fragments(editor_, keys_, record_, sweep, budget);
  }

  [[nodiscard]] bool should_move(const Cell& cell) const {
    if (cell.is_element) return cell.is_tombstone || sizes_.live_element_bytes > limits_.max_retained_element_bytes;
    // A total covers increments only while it is in the record.
    return !is_counter_key(key_) && sizes_.value_bytes > limits_.max_value_bytes &&
           cell.value.size() >= limits_.min_moved_value_bytes;
  }

  void store_fragment(const std::string& key, std::string fragment) {
    editor_.index_record(key, fragment);
    editor_.replace_record(key, std::move(fragment));
  }

  // Whether `cell` wins over the fragment of `kind` with its position, or there is none. Sets `fragment` to that one.
  absl::StatusOr<bool> wins_over_fragment(FragmentKind kind, const Cell& cell, std::string_view& fragment) {
    fragment = {};
    if (!is_split_record(record_) || (kind == FragmentKind::kTombstone && is_counter_key(key_))) return true;
    const std::string key = keys_.make_cell_key(kind, cell);
    TIDEMARK_ASSIGN_OR_RETURN(fragment, editor_.get_record(key));
    if (fragment.empty()) return true;
    const std::optional<Cell> stored_cell = decode_cell_fragment(key, fragment);
    if (!stored_cell) return make_malformed_record_error(key);
    return is_cell_before(cell, *stored_cell);
  }

  absl::Status move_cell(const Cell& cell) {
    std::string_view fragment;
    TIDEMARK_ASSIGN_OR_RETURN(const bool wins_over_tombstone,
                              wins_over_fragment(FragmentKind::kTombstone, cell, fragment));
    if (!wins_over_tombstone) return absl::OkStatus();
    if (cell.is_tombstone) {
      store_fragment(keys_.make_cell_key(FragmentKind::kTombstone, cell), encode_cell_fragment(cell));
      return remove_hidden_fragment(editor_, keys_, cell);
    }
    if (owner_.version_bounds) {
      Version& bound = (*owner_.version_bounds)[cell.attribute_id];
      is_owner_changed_ |= cell.version > bound;
      bound = std::max(bound, cell.version);
    }
    TIDEMARK_ASSIGN_OR_RETURN(const bool wins_over_cell, wins_over_fragment(FragmentKind::kCell, cell, fragment));
    if (!wins_over_cell) return absl::OkStatus();
    if (running_sums_) {
      TIDEMARK_RETURN_IF_ERROR(running_sums_->add_increment(cell, fragment));
      TIDEMARK_RETURN_IF_ERROR(add_to_bucket_sum(editor_, keys_, cell, fragment));
    }
    store_fragment(keys_.make_cell_key(FragmentKind::kCell, cell), encode_cell_fragment(cell));
    return absl::OkStatus();
  }

  void store_range(const RangeTombstone& range) {
    store_fragment(keys_.make_range_tombstone_key(range.end), encode_range_fragment(range));
  }

  // Keeps the fragments disjoint, each with the highest version over its rows. Those that a lost block has uncovered
  // may overlap others. A row is then under the first fragment that ends after it, so no fragment may be overwritten.
  absl::Status move_range(const Cell& cell) {
    const std::optional<RangeTombstone> range = read_range_tombstone(cell);
    if (!range) return make_malformed_record_error(key_);
    std::optional<std::string> start(range->start);  // Of the part of `range` that is neither stored nor superseded.
    TIDEMARK_ASSIGN_OR_RETURN(const std::string_view adjacent,
                              editor_.get_record(keys_.make_range_tombstone_key(range->start)));
    bool may_cover_earlier_rows = adjacent.empty();  // Of the next fragment.
    bool is_well_formed = true;
    for (KeyRange keys = keys_.get_range_tombstones_after(range->start); !keys.start.empty();) {
      std::string next_key;
      TIDEMARK_RETURN_IF_ERROR(editor_.get_source().scan_records(
          keys, ScanDirection::kAscending, [&](std::string_view key, std::string_view fragment) {
            std::optional<RangeTombstone> stored = decode_range_fragment(fragment);
            is_well_formed = stored.has_value();
            if (!stored || !is_before_end(stored->start, range->end)) return false;
            if (!std::exchange(may_cover_earlier_rows, false)) stored->start = std::max(stored->start, range->start);
            resolve_overlap(*range, *stored, start);
            if (is_batch_full()) next_key = get_next_key(key);
            return next_key.empty();
          }));
      if (!is_well_formed) return make_malformed_record_error(key_);
      if (next_key.empty() && start && is_before_end(*start, range->end)) {
        store_range({*start, range->end, range->version});
      }
      TIDEMARK_RETURN_IF_ERROR(write_batch());
      keys.start = std::move(next_key);
    }
    return absl::OkStatus();
  }

  void resolve_overlap(const RangeTombstone& range, const RangeTombstone& stored, std::optional<std::string>& start) {
    if (stored.version >= range.version) {
      if (start && *start < stored.start) store_range({*start, stored.start, range.version});
      start = stored.end.empty() ? std::nullopt : std::optional<std::string>(stored.end);
      return;
    }
    if (stored.start < range.start) store_range({stored.start, range.start, stored.version});
    if (!range.end.empty() && is_before_end(range.end, stored.end)) {
      store_range({range.end, stored.end, stored.version});
    } else {
      editor_.remove_record(keys_.make_range_tombstone_key(stored.end));
    }
  }

  RecordEditor& editor_;
  const std::string_view key_;
  const FragmentKeys keys_;
  const std::string record_;
  const RecordSizes& sizes_;
  const SplitLimits& limits_;
  BatchWriter write_batch_;
  FragmentOwner owner_;
  std::optional<RunningSumWriter> running_sums_;  // Of a counter row.
  bool is_owner_changed_ = false;                 // Since the last batch.
};

}  // namespace

absl::StatusOr<ClockMicros> split_record(RecordSource& source, std::string_view key, const SplitLimits& limits,
                                         ClockMicros purge_interval_micros, BatchWriter write_batch) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view record, source.get_record(key));
  const RecordSizes sizes = measure_record(record);
  RecordEditor editor(source, purge_interval_micros);
  if (is_split_record(record) || sizes.get_fill_ratio(limits) > 1) {
    TIDEMARK_RETURN_IF_ERROR(RecordSplitter(editor, key, record, sizes, limits, write_batch).split_record());
  } else if (sizes.get_fill_ratio(limits) > kCheckedFillRatio && record.size() <= 2 * limits.max_element_bytes) {
    // Such a record may be checked after every write. Replacing its operands keeps each check from merging them all.
    TIDEMARK_RETURN_IF_ERROR(write_batch({{.key = std::string(key), .record = std::string(record)}}));
  }
  return editor.get_first_index_time();
}

}  // namespace tidemark::storage

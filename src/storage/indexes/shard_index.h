#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "storage/indexes/entry_key.h"
#include "storage/rows/record_editor.h"

namespace tidemark::storage {

// The entries of one index in one shard, for all generations of its table. Immutable, so any thread may use it.
//
// Invariant: while the index is built, each stored cell with a term that no tombstone of its row covers has an entry.
// Other entries are **stale**. A cell that is merged again brings its entry, so removing them needs no purge horizon.
struct ShardIndex {
  ShardId shard_id{};
  uint64_t table_id = 0;
  IndexId index_id = 0;
  std::shared_ptr<const TermEncoder> encoder;

  [[nodiscard]] std::string make_prefix() const { return make_index_prefix(shard_id, table_id, index_id); }
  // Without the marker.
  [[nodiscard]] KeyRange get_entry_range() const;

  // Passes the entry key of each cell of `record`, which is that of a row, to `visit_entry`. Returns false, at once, if
  // that does, or if the row has a term and its key exceeds kMaxIndexedKeyBytes.
  [[nodiscard]] bool visit_entries(std::string_view row_key, std::string_view record,
                                   absl::FunctionRef<bool(std::string)> visit_entry) const;

  absl::StatusOr<bool> is_built_in(RecordSource& source) const;

  // `record` is what `source` holds for the entry's row, and not the view that get_record has returned.
  absl::StatusOr<bool> is_entry_stale(RecordSource& source, const EntryKey& entry, std::string_view record) const;
};

// A pass over the rows or the entries of an index, in bounded steps.
struct IndexPass {
  // By priority within a table.
  enum class Kind : uint8_t {
    kBackfill,      // Adds the entries of the table's rows, and then the marker.
    kPartialSweep,  // Removes the stale entries in `range`.
    kSampledSweep,  // Removes them where they are frequent, and updates the marker.
    kSweep,         // Removes them all, and updates the marker.
  };

  static IndexPass create_pass(const ShardIndex& index, Kind kind, KeyRange partial_range = {});
  // A backfill of the only rows that lack entries, of which the others have `entry_count`. `row_keys` is not empty.
  static IndexPass create_row_backfill(const ShardIndex& index, std::vector<std::string> row_keys,
                                       uint64_t entry_count);

  // Examines about `max_bytes`. The caller stores the changes atomically, before any other write to the shard.
  absl::StatusOr<std::vector<RecordReplacement>> run_step(RecordSource& source, size_t max_bytes);

  ShardIndex index;
  Kind kind{};
  KeyRange range;  // What remains.
  bool is_finished = false;
  bool has_omitted_entries = false;   // A backfill then finishes without the marker.
  uint64_t entry_count = 0;           // Of those added or kept.
  uint64_t kept_run_count = 0;        // Since the last stale entry.
  std::vector<std::string> row_keys;  // Of create_row_backfill. No step changes them.
  size_t row_index = 0;               // Of the one in `range`.
};

// Returns the number of entries that the pass which stored the marker has found.
uint64_t decode_marker(std::string_view marker);

}  // namespace tidemark::storage

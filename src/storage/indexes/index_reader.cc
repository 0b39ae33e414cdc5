#include "storage/indexes/index_reader.h"

#include <algorithm>
#include <span>

#include "base/status_macros.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/page_reader.h"

namespace tidemark::storage {
namespace {

// The entries of one term are in row order, and are read in batches of this size.
constexpr size_t kBatchEntryCount = 64;
// Those of a range must all be read and sorted. The second limit applies beside a single term.
constexpr size_t kMaxRangeEntryCount = 8192;
constexpr size_t kMaxCompetingEntryCount = 512;
// A longer key counts as several.
constexpr size_t kCountedKeyBytes = 512;

// Fetching a row by its key costs as much as scanning this many small rows, or this many bytes of larger ones.
constexpr size_t kFetchCostRowCount = 8;
constexpr size_t kFetchCostBytes = 4096;
constexpr size_t kEntriesPerCostRow = 2;
// Rows are fetched in groups. After the first of each kGroupsPerProbe, a probe tells whether a scan had been cheaper.
constexpr size_t kGroupRowCount = 16;
constexpr size_t kGroupsPerProbe = 8;
// Then this many rows are scanned, and twice as many after each further such probe.
constexpr size_t kMinScanRowCount = 256;

struct Candidate {
  std::string row_key;
  std::string entry_key;
};

struct CandidateBatch {
  ResolvedLookup* lookup = nullptr;  // Null if there is no usable batch.
  std::vector<Candidate> candidates;
  bool is_complete = false;  // Otherwise it ends with some entries of a row.

  [[nodiscard]] bool reaches_beyond(const CandidateBatch& other) const {
    return lookup != nullptr &&
           (is_complete || other.lookup == nullptr || candidates.back().row_key > other.candidates.back().row_key);
  }
};

// Returns the key above the entries of a single term for the rows below `row_key`, and below the other entries.
// `store_key` is any key of the rows' store.
std::string make_entry_bound(const ResolvedLookup& resolved, std::string_view store_key, std::string_view row_key) {
  std::string key = make_term_prefix(resolved.index.make_prefix(), store_key) + resolved.lookup.start_term;
  if (!row_key.starts_with(store_key.substr(0, kStorePrefixBytes))) return get_prefix_end(key);
  return key.append(row_key.substr(kStorePrefixBytes));
}

// Omits the rows without an entry from the ascending scans of another source, where that is cheaper. A row that has
// only stale entries gets an empty record, so that it counts toward the limit of dead rows.
class CandidateSource final : public RecordSource {
 public:
  CandidateSource(RecordSource& base, std::vector<ResolvedLookup*> lookups, size_t dead_row_limit)
      : base_(base),
        lookups_(std::move(lookups)),
        max_range_entry_count_(std::min(kMaxRangeEntryCount, dead_row_limit)) {}

  absl::StatusOr<std::string_view> get_record(std::string_view key) override { return base_.get_record(key); }
  void report_covered_fragments(std::string_view key) override { base_.report_covered_fragments(key); }

  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override {
    if (direction == ScanDirection::kDescending || is_fragment_key(range.start))
      return base_.scan_records(range, direction, visit_record);
    for (KeyRange rows = range; rows.start < rows.end;) {
      TIDEMARK_ASSIGN_OR_RETURN(const CandidateBatch batch, select_batch(rows));
      if (batch.lookup == nullptr) return base_.scan_records(rows, direction, visit_record);
      TIDEMARK_ASSIGN_OR_RETURN(const bool continues, visit_batch(batch, rows, visit_record));
      if (!continues || batch.is_complete) break;
    }
    return absl::OkStatus();
  }

  // What its entries, fetches and probes have cost, in scanned rows.
  [[nodiscard]] const size_t& get_extra_row_count() const { return extra_row_count_; }

 private:
  struct Group {
    size_t row_count = 0;
    bool has_term = false;  // Some entry is not stale.
  };

  absl::StatusOr<CandidateBatch> select_batch(const KeyRange& rows) {
    CandidateBatch best;
    for (ResolvedLookup* lookup : lookups_) {
      const bool is_only_range = lookups_.size() == 1 && !lookup->lookup.is_single_term;
      if (is_only_range) break;
      TIDEMARK_ASSIGN_OR_RETURN(CandidateBatch batch, collect_batch(*lookup, rows, kBatchEntryCount));
      if (batch.is_complete) return batch;
      if (batch.reaches_beyond(best)) best = std::move(batch);
    }
    const size_t max_count = best.lookup == nullptr ? max_range_entry_count_ : kMaxCompetingEntryCount;
    for (ResolvedLookup* lookup : lookups_) {
      if (lookup->lookup.is_single_term) continue;
      TIDEMARK_ASSIGN_OR_RETURN(CandidateBatch batch, collect_batch(*lookup, rows, max_count));
      if (batch.is_complete) return batch;
    }
    std::erase_if(lookups_, [](const ResolvedLookup* lookup) { return !lookup->lookup.is_single_term; });
    return best;
  }

  absl::StatusOr<CandidateBatch> collect_batch(ResolvedLookup& resolved, const KeyRange& rows, size_t max_count) {
    const IndexLookup& lookup = resolved.lookup;
    const std::string prefix = make_term_prefix(resolved.index.make_prefix(), rows.start);
    KeyRange keys{.start = prefix + lookup.start_term};
    if (lookup.is_single_term) {
      keys.end = get_prefix_end(keys.start);
      keys.start = make_entry_bound(resolved, rows.start, rows.start);
    } else {
      keys.end = lookup.end_term.empty() ? get_prefix_end(prefix) : prefix + lookup.end_term;
    }
    CandidateBatch batch{.lookup = &resolved, .is_complete = true};
    absl::Status status;
    size_t count = 0;
    const auto add_entry = [&](std::string_view key, std::string_view /*value*/) {
      std::optional<EntryKey> entry = parse_entry_key(key);
      if (!entry) status = make_malformed_record_error(key);
      if (!entry || (lookup.is_single_term && entry->row_key >= rows.end)) return false;
      const bool is_selected = entry->row_key >= rows.start && entry->row_key < rows.end;
      if (is_selected) batch.candidates.push_back({std::move(entry->row_key), std::string(key)});
      if (is_selected || !lookup.is_single_term) count += 1 + key.size() / kCountedKeyBytes;
      batch.is_complete = count <= max_count;
      return batch.is_complete;
    };
    TIDEMARK_RETURN_IF_ERROR(base_.scan_records(keys, ScanDirection::kAscending, add_entry));
    TIDEMARK_RETURN_IF_ERROR(status);
    extra_row_count_ += count / kEntriesPerCostRow;
    if (lookup.is_single_term) return batch;
    if (!batch.is_complete) return CandidateBatch();
    std::ranges::sort(batch.candidates, {}, &Candidate::row_key);
    return batch;
  }

  // These three return whether the scan continues, and advance rows.start past what they have visited.
  absl::StatusOr<bool> visit_batch(const CandidateBatch& batch, KeyRange& rows, RecordVisitor visit_record) {
    for (std::span<const Candidate> rest = batch.candidates; !rest.empty();) {
      const std::string& first_key = rest.front().row_key;
      Group group;
      TIDEMARK_ASSIGN_OR_RETURN(bool continues, fetch_group(batch, rest, group, rows, visit_record));
      if (!continues) return false;
      if (group.row_count < kGroupRowCount || (rest.empty() && batch.is_complete) ||
          group_count_++ % kGroupsPerProbe != 0)
        continue;
      TIDEMARK_ASSIGN_OR_RETURN(const bool is_dense, is_scan_cheaper({first_key, rows.start}));
      scan_row_count_ = is_dense ? std::max(2 * scan_row_count_, kMinScanRowCount) : 0;
      if (!is_dense) continue;
      group_count_ = 0;
      TIDEMARK_ASSIGN_OR_RETURN(continues, scan_rows(rows, visit_record));
      // The scanned rows probably continue the run of stale entries.
      if (!group.has_term && batch.lookup->lookup.is_single_term)
        batch.lookup->stale_entries.end =
            std::max(batch.lookup->stale_entries.end, make_entry_bound(*batch.lookup, first_key, rows.start));
      if (!continues) return false;
      rest = {std::ranges::lower_bound(rest, rows.start, {}, &Candidate::row_key), rest.end()};
    }
    return true;
  }

  // Removes the entries of up to kGroupRowCount rows from `rest`.
  absl::StatusOr<bool> fetch_group(const CandidateBatch& batch, std::span<const Candidate>& rest, Group& group,
                                   KeyRange& rows, RecordVisitor visit_record) {
    std::string record;
    std::string_view partition_prefix;
    std::string_view last_key;
    for (; !rest.empty() && group.row_count < kGroupRowCount; ++group.row_count) {
      const std::string& row_key = rest.front().row_key;
      const std::optional<RecordKey> parsed = parse_record_key(row_key);
      if (!parsed) return make_malformed_record_error(row_key);
      if (std::exchange(partition_prefix, parsed->partition_prefix) != parsed->partition_prefix) {
        for (const RecordKind kind : {RecordKind::kPartitionTombstones, RecordKind::kStaticRow}) {
          const std::string key = make_record_key(partition_prefix, kind);
          if (key < rows.start) continue;
          TIDEMARK_ASSIGN_OR_RETURN(record, base_.get_record(key));
          if (!record.empty() && !visit_record(key, record)) return false;
        }
      }
      TIDEMARK_ASSIGN_OR_RETURN(record, base_.get_record(row_key));
      bool has_term = !batch.is_complete && row_key == batch.candidates.back().row_key;
      for (; !rest.empty() && rest.front().row_key == row_key; rest = rest.subspan(1)) {
        TIDEMARK_ASSIGN_OR_RETURN(const bool is_stale, check_entry(*batch.lookup, rest.front().entry_key, record));
        has_term |= !is_stale;
      }
      group.has_term |= has_term;
      if (!visit_record(row_key, has_term ? record : std::string_view())) return false;
      extra_row_count_ += kFetchCostRowCount - 1;
      last_key = row_key;
    }
    rows.start = get_prefix_end(last_key);
    return true;
  }

  absl::StatusOr<bool> scan_rows(KeyRange& rows, RecordVisitor visit_record) {
    std::string next_key = rows.end;
    size_t row_count = 0;
    bool continues = true;
    TIDEMARK_RETURN_IF_ERROR(
        base_.scan_records(rows, ScanDirection::kAscending, [&](std::string_view key, std::string_view record) {
          if (row_count++ < scan_row_count_ && (continues = visit_record(key, record))) return true;
          next_key = key;
          return false;
        }));
    rows.start = std::move(next_key);
    return continues;
  }

  // `keys` spans one whole group.
  absl::StatusOr<bool> is_scan_cheaper(const KeyRange& keys) {
    constexpr size_t kMaxRowCount = kGroupRowCount * kFetchCostRowCount;
    size_t row_count = 0;
    size_t size_bytes = 0;
    bool is_cheaper = true;
    TIDEMARK_RETURN_IF_ERROR(
        base_.scan_records(keys, ScanDirection::kAscending, [&](std::string_view /*key*/, std::string_view record) {
          size_bytes += record.size();
          return is_cheaper = ++row_count <= kMaxRowCount && size_bytes <= kGroupRowCount * kFetchCostBytes;
        }));
    extra_row_count_ += row_count;
    return is_cheaper;
  }

  // Returns whether the well-formed entry is stale.
  absl::StatusOr<bool> check_entry(ResolvedLookup& lookup, const std::string& key, std::string_view record) {
    TIDEMARK_ASSIGN_OR_RETURN(const bool is_stale, lookup.index.is_entry_stale(base_, *parse_entry_key(key), record));
    if (!is_stale) return false;
    KeyRange& range = lookup.stale_entries;
    range.start = range.start.empty() ? key : std::min(range.start, key);
    range.end = std::max(range.end, get_next_key(key));
    return true;
  }

  RecordSource& base_;
  std::vector<ResolvedLookup*> lookups_;
  const size_t max_range_entry_count_;
  size_t extra_row_count_ = 0;
  size_t group_count_ = 0;     // Since the last scan.
  size_t scan_row_count_ = 0;  // Of the last scan, or zero if a probe has failed since.
};

}  // namespace

absl::StatusOr<std::string> read_indexed_page(RecordSource& source, ShardId shard_id, const ReadRequest& request,
                                              ResolvedLookups& lookups) {
  std::vector<ResolvedLookup*> usable_lookups;
  for (ResolvedLookup& lookup : lookups) {
    // A snapshot may precede the end of the backfill.
    if (request.opens_snapshot || request.snapshot_id != 0) {
      TIDEMARK_ASSIGN_OR_RETURN(const bool is_built, lookup.index.is_built_in(source));
      if (!is_built) continue;
    }
    usable_lookups.push_back(&lookup);
  }
  CandidateSource candidates(source, std::move(usable_lookups), request.dead_row_limit);
  return read_page(candidates, shard_id, request, /*tracker=*/nullptr, &candidates.get_extra_row_count());
}

}  // namespace tidemark::storage

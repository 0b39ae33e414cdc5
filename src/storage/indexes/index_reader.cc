#include "storage/indexes/index_reader.h"

#include <algorithm>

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

// Omits the rows without an entry from the ascending scans of another source. A row that has only stale entries gets an
// empty record, so that it counts toward the limit of dead rows.
class CandidateSource final : public RecordSource {
 public:
  CandidateSource(RecordSource& base, std::vector<ResolvedLookup*> lookups)
      : base_(base), lookups_(std::move(lookups)) {}

  absl::StatusOr<std::string_view> get_record(std::string_view key) override { return base_.get_record(key); }
  void report_covered_fragments(std::string_view key) override { base_.report_covered_fragments(key); }

  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override {
    if (direction == ScanDirection::kDescending || is_fragment_key(range.start))
      return base_.scan_records(range, direction, visit_record);
    for (KeyRange rows = range; rows.start < rows.end;) {
      TIDEMARK_ASSIGN_OR_RETURN(const CandidateBatch batch, select_batch(rows));
      if (batch.lookup == nullptr) return base_.scan_records(rows, direction, visit_record);
      TIDEMARK_ASSIGN_OR_RETURN(const bool continues, visit_batch(batch, rows.start, visit_record));
      if (!continues || batch.is_complete) break;
      rows.start = get_prefix_end(batch.candidates.back().row_key);
    }
    return absl::OkStatus();
  }

 private:
  absl::StatusOr<CandidateBatch> select_batch(const KeyRange& rows) {
    CandidateBatch best;
    for (ResolvedLookup* lookup : lookups_) {
      const bool is_only_range = lookups_.size() == 1 && !lookup->lookup.is_single_term;
      if (is_only_range) break;
      TIDEMARK_ASSIGN_OR_RETURN(CandidateBatch batch, collect_batch(*lookup, rows, kBatchEntryCount));
      if (batch.is_complete) return batch;
      if (batch.reaches_beyond(best)) best = std::move(batch);
    }
    const size_t max_count = best.lookup == nullptr ? kMaxRangeEntryCount : kMaxCompetingEntryCount;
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
      keys.start.append(rows.start, kStorePrefixBytes);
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
    if (lookup.is_single_term) return batch;
    if (!batch.is_complete) return CandidateBatch();
    std::ranges::sort(batch.candidates, {}, &Candidate::row_key);
    return batch;
  }

  // Returns whether the scan continues.
  absl::StatusOr<bool> visit_batch(const CandidateBatch& batch, std::string_view start_key,
                                   RecordVisitor visit_record) {
    std::string record;
    std::string_view partition_prefix;
    for (auto candidate = batch.candidates.begin(); candidate != batch.candidates.end();) {
      const std::string& row_key = candidate->row_key;
      const std::optional<RecordKey> parsed = parse_record_key(row_key);
      if (!parsed) return make_malformed_record_error(row_key);
      if (std::exchange(partition_prefix, parsed->partition_prefix) != parsed->partition_prefix) {
        for (const RecordKind kind : {RecordKind::kPartitionTombstones, RecordKind::kStaticRow}) {
          const std::string key = make_record_key(partition_prefix, kind);
          if (key < start_key) continue;
          TIDEMARK_ASSIGN_OR_RETURN(record, base_.get_record(key));
          if (!record.empty() && !visit_record(key, record)) return false;
        }
      }
      TIDEMARK_ASSIGN_OR_RETURN(record, base_.get_record(row_key));
      bool has_term = !batch.is_complete && row_key == batch.candidates.back().row_key;
      for (; candidate != batch.candidates.end() && candidate->row_key == row_key; ++candidate) {
        TIDEMARK_ASSIGN_OR_RETURN(const bool is_stale, check_entry(*batch.lookup, candidate->entry_key, record));
        has_term |= !is_stale;
      }
      if (!visit_record(row_key, has_term ? record : std::string_view())) return false;
    }
    return true;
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
  CandidateSource candidates(source, std::move(usable_lookups));
  return read_page(candidates, shard_id, request);
}

}  // namespace tidemark::storage

#include "cli/import/table_comparison.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "base/backoff.h"
#include "cli/import/import_version.h"

namespace tidemark::cli {
namespace {

constexpr int kRecheckCount = 8;
// Most dual writes that are in flight end before this round. An import of one would repeat a change of a list.
constexpr int kFirstListImportRound = 2;
constexpr Backoff kRecheckBackoff{std::chrono::milliseconds(50), std::chrono::seconds(1)};
// Differing rows are checked again in groups of this many, or of this size.
constexpr size_t kMaxPendingRowCount = 1000;
constexpr size_t kMaxPendingBytes = size_t{16} << 20;
// For more partitions, one scan of their range is faster than a read of each.
constexpr size_t kMaxSeparateTokenCount = 16;

// Iterates over the rows of one side.
class RowStream {
 public:
  using PageReader = std::function<absl::StatusOr<std::vector<ImportRow>>(RangeCursor&)>;

  RowStream(RangeCursor cursor, PageReader read_page) : cursor_(std::move(cursor)), read_page_(std::move(read_page)) {}

  // Returns null at the end.
  absl::StatusOr<const ImportRow*> peek_row() {
    while (true) {
      // A page repeats the static row of the partition that it continues.
      while (index_ < rows_.size() && !rows_[index_].key.clustering_key && rows_[index_].key <= last_key_) ++index_;
      if (index_ < rows_.size()) return &rows_[index_];
      if (cursor_.is_exhausted) return nullptr;
      TIDEMARK_ASSIGN_OR_RETURN(rows_, read_page_(cursor_));
      index_ = 0;
    }
  }

  // Follows a peek_row that returned a row.
  ImportRow take_row() {
    last_key_ = rows_[index_].key;
    return std::move(rows_[index_++]);
  }

 private:
  RangeCursor cursor_;
  PageReader read_page_;
  std::vector<ImportRow> rows_;
  size_t index_ = 0;
  std::optional<ImportRowKey> last_key_;
};

// One key's rows.
struct RowPair {
  std::optional<ImportRow> source;
  std::optional<ImportRow> target;
};
using Differences = std::map<ImportRowKey, RowPair>;

class TableComparison {
 public:
  TableComparison(const SourceTable& source, const ImportTarget& target, ComparisonMode mode,
                  absl::FunctionRef<void(std::string)> report_row)
      : source_(source), table_(source.get_schema()), target_(target), mode_(mode), report_row_(report_row) {}

  absl::Status compare_shard(std::atomic<uint64_t>& row_count) {
    Differences differences;
    size_t size_bytes = 0;
    confirms_equal_rows_ = has_lists_ && mode_ == ComparisonMode::kImportsAgain;
    const auto visit_pair = [&](const ImportRowKey& key, RowPair rows) {
      if (rows.source && key.clustering_key) ++row_count;
      record_mixed_list(key, rows);
      if (are_same_rows(rows.source, rows.target)) return absl::OkStatus();
      size_bytes += (rows.source ? rows.source->record.size() : 0) + (rows.target ? rows.target->record.size() : 0);
      differences.emplace(key, std::move(rows));
      if (differences.size() < kMaxPendingRowCount && size_bytes < kMaxPendingBytes) return absl::OkStatus();
      size_bytes = 0;
      return resolve_differences(std::exchange(differences, {}));
    };
    TIDEMARK_RETURN_IF_ERROR(
        scan_pairs({get_first_token(target_.get_shard_id()), get_last_token(target_.get_shard_id())}, visit_pair));
    return resolve_differences(std::move(differences));
  }

  absl::Status compare_rows(const UnconfirmedRows& rows) {
    previous_rows_ = rows;
    for (auto row = rows.begin(); row != rows.end();) {
      Differences candidates;
      while (row != rows.end() && candidates.size() < kMaxPendingRowCount) candidates.try_emplace((row++)->first);
      TIDEMARK_RETURN_IF_ERROR(resolve_differences(std::move(candidates)));
    }
    if (mode_ == ComparisonMode::kImportsAgain) return absl::OkStatus();
    for (const auto& [key, version] : std::exchange(unconfirmed_keys_, {}))
      report_difference(key, "cannot be compared while the same values are added to its list");
    return absl::OkStatus();
  }

  UnconfirmedRows take_unconfirmed_keys() { return std::move(unconfirmed_keys_); }

 private:
  using PairVisitor = absl::FunctionRef<absl::Status(const ImportRowKey& key, RowPair rows)>;

  [[nodiscard]] bool are_same_rows(const std::optional<ImportRow>& left, const std::optional<ImportRow>& right) const {
    return left && right ? have_same_cells(table_, *left, *right) : !left && !right;
  }

  [[nodiscard]] absl::Status scan_pairs(const RangeCursor& range, PairVisitor visit_pair) const {
    RowStream source_rows(
        range, [this](RangeCursor& cursor) { return source_.read_page(cursor, target_.get_cluster_time()); });
    RowStream target_rows(range, [this](RangeCursor& cursor) { return target_.read_page(table_.store_name, cursor); });
    while (true) {
      TIDEMARK_ASSIGN_OR_RETURN(const ImportRow* source_row, source_rows.peek_row());
      TIDEMARK_ASSIGN_OR_RETURN(const ImportRow* target_row, target_rows.peek_row());
      if (source_row == nullptr && target_row == nullptr) return absl::OkStatus();
      const bool is_source_first =
          target_row == nullptr || (source_row != nullptr && source_row->key <= target_row->key);
      const ImportRowKey key = (is_source_first ? source_row : target_row)->key;
      RowPair rows;
      if (is_source_first) rows.source = source_rows.take_row();
      if (target_row != nullptr && target_row->key == key) rows.target = target_rows.take_row();
      TIDEMARK_RETURN_IF_ERROR(visit_pair(key, std::move(rows)));
    }
  }

  // A list with a doubled element equals the source's while another append of that value has reached only the source.
  void record_mixed_list(const ImportRowKey& key, const RowPair& rows) {
    if (!rows.target) return;
    const auto previous = previous_rows_.find(key);
    if (unconfirmed_keys_.contains(key) || (confirms_equal_rows_ && has_mixed_list_elements(table_, *rows.target)) ||
        (previous != previous_rows_.end() && has_periodic_list_growth(table_, *rows.target, previous->second))) {
      unconfirmed_keys_[key] = get_max_list_version(table_, *rows.target);
    }
  }

  // Returns those of the nonempty `previous` that still differ.
  [[nodiscard]] absl::StatusOr<Differences> read_again(const Differences& previous) {
    std::set<std::pair<Token, Token>> ranges;
    for (const auto& [key, rows] : previous) ranges.emplace(key.token, key.token);
    if (ranges.size() > kMaxSeparateTokenCount) ranges = {{ranges.begin()->first, ranges.rbegin()->second}};
    Differences differences;
    for (const auto& [first_token, last_token] : ranges) {
      TIDEMARK_RETURN_IF_ERROR(scan_pairs({first_token, last_token}, [&](const ImportRowKey& key, RowPair rows) {
        if (!previous.contains(key)) return absl::OkStatus();
        record_mixed_list(key, rows);
        if (!are_same_rows(rows.source, rows.target)) differences.emplace(key, std::move(rows));
        return absl::OkStatus();
      }));
    }
    return differences;
  }

  // Whether release 0.6 has left a cell or a tombstone in the row, which an import at the clock reading zero cannot
  // replace. A tombstone takes a further request, so it is sought only if such an import has left the row different.
  [[nodiscard]] absl::StatusOr<bool> needs_dated_version(const ImportRowKey& key, const RowPair& rows) {
    if (rows.target && has_dated_import_version(*rows.target)) return true;
    if (!rows.source || imported_keys_.insert(key).second) return false;
    TIDEMARK_ASSIGN_OR_RETURN(const Version delete_version, target_.read_delete_version(table_.store_name, key));
    return is_dated_removal_version(delete_version);
  }

  // Imports the rows that have not changed since `previous`, and also the others of a table with lists, whose changes
  // may never pause. `read_micros` precedes the read of `differences`.
  [[nodiscard]] absl::Status import_stable_rows(const Differences& differences, const Differences& previous,
                                                ClockMicros read_micros) {
    std::vector<std::string> mutations;
    for (auto [key, rows] : differences) {
      if (has_lists_) {
        if (rows.source && rows.target && !align_list_elements(table_, *rows.source, *rows.target)) continue;
        unconfirmed_keys_.try_emplace(key);
      } else if (!are_same_rows(rows.source, previous.at(key).source) ||
                 !are_same_rows(rows.target, previous.at(key).target)) {
        continue;
      }
      Version version = make_import_version(table_.store_name, read_micros);
      TIDEMARK_ASSIGN_OR_RETURN(const bool is_dated,
                                version.clock_micros == 0 ? needs_dated_version(key, rows) : false);
      if (is_dated) {
        version = make_dated_import_version(get_import_time(version));
        if (rows.source) convert_to_dated_versions(*rows.source);
      }
      if (rows.source) TIDEMARK_RETURN_IF_ERROR(append_row_mutations(table_, *rows.source, mutations));
      mutations.push_back(make_removal_mutation(table_, key, version));
    }
    return target_.write_mutations(std::move(mutations));
  }

  void report_difference(const ImportRowKey& key, std::string_view difference) const {
    report_row_(fmt::format("table {:?}, token {}: a {} {}", table_.name, key.token,
                            key.clustering_key ? "row" : "static row", difference));
  }

  absl::Status resolve_differences(Differences differences) {
    imported_keys_.clear();
    for (int round = 0; round < kRecheckCount && !differences.empty(); ++round) {
      std::this_thread::sleep_for(kRecheckBackoff.get_delay(round));
      const ClockMicros read_micros = target_.get_cluster_time();
      const Differences previous = std::move(differences);
      TIDEMARK_ASSIGN_OR_RETURN(differences, read_again(previous));
      if (mode_ == ComparisonMode::kReadOnly || round + 1 == kRecheckCount) continue;
      if (has_lists_ && round < kFirstListImportRound) continue;
      TIDEMARK_RETURN_IF_ERROR(import_stable_rows(differences, previous, read_micros));
    }
    for (const auto& [key, rows] : differences) {
      unconfirmed_keys_.erase(key);
      report_difference(key, !rows.target  ? "is only in the source"
                             : rows.source ? "has other values or TTLs"
                                           : "is not in the source");
    }
    return absl::OkStatus();
  }

  const SourceTable& source_;
  const cql::TableSchema& table_;
  const ImportTarget& target_;
  ComparisonMode mode_;
  absl::FunctionRef<void(std::string)> report_row_;
  const bool has_lists_ = has_list_column(table_);
  bool confirms_equal_rows_ = false;
  std::set<ImportRowKey> imported_keys_;  // Of a backfill store, by the current resolve_differences.
  UnconfirmedRows previous_rows_;
  UnconfirmedRows unconfirmed_keys_;
};

}  // namespace

absl::StatusOr<UnconfirmedRows> compare_table(const SourceTable& source, const ImportTarget& target,
                                              ComparisonMode mode, std::atomic<uint64_t>& row_count,
                                              absl::FunctionRef<void(std::string)> report_row) {
  TableComparison comparison(source, target, mode, report_row);
  TIDEMARK_RETURN_IF_ERROR(comparison.compare_shard(row_count));
  return comparison.take_unconfirmed_keys();
}

absl::StatusOr<UnconfirmedRows> compare_rows(const SourceTable& source, const ImportTarget& target, ComparisonMode mode,
                                             const UnconfirmedRows& rows,
                                             absl::FunctionRef<void(std::string)> report_row) {
  TableComparison comparison(source, target, mode, report_row);
  TIDEMARK_RETURN_IF_ERROR(comparison.compare_rows(rows));
  return comparison.take_unconfirmed_keys();
}

}  // namespace tidemark::cli

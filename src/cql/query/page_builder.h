#pragma once

#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "cql/query/paging_state.h"
#include "cql/query/plan.h"
#include "cql/query/row_selection.h"
#include "cql/query/row_view.h"

namespace tidemark::cql {

// Turns stored rows into one page of a SELECT's result: filters, groups, limits, sorts and encodes them. Errors go to
// the evaluator.
class PageBuilder {
 public:
  static constexpr uint32_t kUnlimited = std::numeric_limits<uint32_t>::max();

  // The arguments must outlive the builder. It advances `state` to the end of the page.
  PageBuilder(const StatementPlan& plan, int32_t page_size, bool skips_metadata, PagingState& state,
              Evaluator& evaluator);

  // Returns false if the page is complete. `state` then has the position after the page's last row, which may precede
  // `row` if rows are grouped.
  bool add_row(const ResultRow& row, size_t source_index);

  // Avoids reallocations for stored rows of that size.
  void reserve_rows(size_t stored_bytes);

  // Call after the last row of the last source.
  void finish_rows();

  // Returns the body of the RESULT message.
  std::string build_body(bool has_more_rows);

  // Whether each row that is read becomes one row of the result.
  [[nodiscard]] bool returns_every_row() const;

  // The limits that a replica may apply to the next read without changing the result.
  [[nodiscard]] uint32_t get_read_row_limit() const;
  [[nodiscard]] uint32_t get_read_partition_limit() const;

  // The size of the rows that finish_rows sorts.
  [[nodiscard]] size_t get_sorted_bytes() const { return sorted_bytes_; }

  // What the builder holds of the rows so far.
  [[nodiscard]] size_t get_size_bytes() const { return body_.size() + sorted_bytes_ + accumulator_bytes_; }
  // What it holds for its filter, the table's columns and the selectors.
  [[nodiscard]] size_t get_state_bytes() const {
    return filter_.get_size_bytes() + row_.get_slot_bytes() + select_.selectors.size() * sizeof(Value) +
           select_.aggregates.size() * sizeof(Accumulator);
  }

  // Whether the page may end after any row, and may be empty.
  [[nodiscard]] bool can_end_early() const { return page_size_ != kUnlimited && !is_grouped(); }
  // Makes a page of groups end with the next complete group.
  void end_after_group() {
    if (page_size_ != kUnlimited && is_grouped()) page_size_ = row_count_ + 1;
  }
  [[nodiscard]] bool has_rows() const { return row_count_ > 0; }
  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  // How many more result rows complete the page.
  [[nodiscard]] uint32_t get_missing_row_count() const;
  [[nodiscard]] bool has_stale_schema(bool ignores_unknown_attributes) const {
    return row_.has_unknown_field() ||
           (select_.is_wildcard && !ignores_unknown_attributes && row_.has_unknown_attribute());
  }

 private:
  [[nodiscard]] bool is_grouped() const { return !select_.aggregates.empty(); }
  uint32_t evaluate_limit(const std::optional<Expression>& limit, std::string_view name);
  // Counts one more result row for the partition, and returns false if it exceeds the PER PARTITION LIMIT.
  bool count_partition_row(std::string_view partition_key);
  std::string encode_group_key(const ResultRow& row);
  std::string encode_sort_key(const ResultRow& row);
  bool add_grouped_row(const ResultRow& row, size_t source_index);
  void begin_group();
  void finish_group();
  void append_result_row(std::string sort_key);
  void append_selected_values();
  void append_json_row();
  void append_values(absl::Span<const Value> values);
  [[nodiscard]] bool is_page_complete() const;
  void save_position(const ResultRow& row, size_t source_index);
  // Sorts sorted_rows_, and discards those beyond the LIMIT.
  void keep_first_rows();
  void sort_rows();

  const StatementPlan& plan_;
  const SelectPlan& select_;
  const bool skips_metadata_;
  PagingState& state_;
  Evaluator& evaluator_;
  RowView row_;
  RowFilter filter_;
  const uint32_t limit_;
  const uint32_t partition_limit_;
  uint32_t page_size_;

  std::string body_;  // The header without a paging state, then the rows.
  size_t header_bytes_ = 0;
  absl::InlinedVector<Value, 20> values_;
  uint32_t row_count_ = 0;
  std::vector<std::pair<std::string, std::string>> sorted_rows_;  // The sort key and the bytes of each row.
  size_t sorted_bytes_ = 0;

  std::vector<Accumulator> accumulators_;  // Empty between groups.
  size_t accumulator_bytes_ = 0;
  std::string group_key_;
  std::string group_sort_key_;
};

}  // namespace tidemark::cql

#include "cql/query/page_builder.h"

#include <algorithm>
#include <cstring>

#include "cql/error.h"
#include "cql/query/limits.h"
#include "cql/types/json.h"
#include "cql/types/ordered_encoding.h"
#include "model/resume_position.h"

namespace tidemark::cql {
namespace {

constexpr int32_t kRowsResultKind = 2;
constexpr size_t kInitialBodyBytes = 1000;
constexpr size_t kMaxReservedBytes = size_t{64} << 10;
// The number of rows to read at a time if the number of result rows does not follow from it.
constexpr uint32_t kFilteredReadRowCount = 5000;
// Rows to sort are reduced to the LIMIT whenever they exceed it by this fraction.
constexpr uint32_t kExcessRowDivisor = 4;

}  // namespace

PageBuilder::PageBuilder(const StatementPlan& plan, int32_t page_size, bool skips_metadata, PagingState& state,
                         Evaluator& evaluator)
    : plan_(plan),
      select_(*plan.select),
      skips_metadata_(skips_metadata),
      state_(state),
      evaluator_(evaluator),
      row_(*select_.schema, evaluator),
      filter_(select_.restrictions.filters, evaluator),
      limit_(evaluate_limit(select_.limit, "LIMIT")),
      partition_limit_(select_.is_distinct ? 1 : evaluate_limit(select_.partition_limit, "PER PARTITION LIMIT")),
      page_size_(page_size > 0 ? static_cast<uint32_t>(page_size) : kUnlimited) {
  evaluator.row = &row_;
  if (state.returned_count >= limit_) evaluator.record_error(make_paging_state_error());
  if (select_.sorts_partitions) {
    if (limit_ > page_size_) {
      evaluator.record_error(
          make_invalid_error("Cannot page queries with both ORDER BY and a IN restriction on the partition key; you "
                             "must either remove the "
                             "ORDER BY or the IN and sort client side, or disable paging for this query"));
    }
    page_size_ = kUnlimited;
  }
  body_.reserve(kInitialBodyBytes);
  append_big_endian(body_, kRowsResultKind);
  if (skips_metadata) {
    append_rows_metadata(body_, plan.result_columns, {}, true);
  } else {
    body_ += plan.result_metadata;
  }
  append_big_endian(body_, row_count_);
  header_bytes_ = body_.size();
}

uint32_t PageBuilder::evaluate_limit(const std::optional<Expression>& limit, std::string_view name) {
  const Value value = limit ? evaluator_.evaluate_expression(*limit) : Value::make_unset();
  if (value.is_unset()) return kUnlimited;
  const auto count = decode_number<int32_t>(value.bytes);
  if (count <= 0) {
    evaluator_.record_error(value.is_null() ? make_invalid_error("Invalid null value of limit")
                                            : make_invalid_error("{} must be strictly positive", name));
  }
  return static_cast<uint32_t>(count);
}

bool PageBuilder::returns_every_row() const { return !is_grouped() && select_.restrictions.filters.empty(); }

uint32_t PageBuilder::get_read_row_limit() const {
  if (!returns_every_row()) return kFilteredReadRowCount;
  if (select_.sorts_partitions) return limit_;
  return get_missing_row_count();
}

uint32_t PageBuilder::get_missing_row_count() const {
  return std::min(page_size_ - row_count_, static_cast<uint32_t>(limit_ - state_.returned_count));
}

uint32_t PageBuilder::get_read_partition_limit() const {
  if (select_.sorts_partitions && returns_every_row()) return std::min(partition_limit_, limit_);
  return select_.is_distinct || returns_every_row() ? partition_limit_ : kUnlimited;
}

void PageBuilder::reserve_rows(size_t stored_bytes) {
  if (row_count_ == 0 && returns_every_row())
    body_.reserve(std::min(body_.size() + stored_bytes * 9 / 8, kMaxReservedBytes));
}

bool PageBuilder::add_row(const ResultRow& row, size_t source_index) {
  evaluator_.clear_values();
  row_.load_row(row);
  if (!filter_.matches_row(evaluator_)) return true;
  if (is_grouped()) return add_grouped_row(row, source_index);
  if (!count_partition_row(row.partition_key)) return true;
  append_result_row(encode_sort_key(row));
  if (!is_page_complete()) return true;
  save_position(row, source_index);
  return false;
}

bool PageBuilder::count_partition_row(std::string_view partition_key) {
  if (partition_limit_ == kUnlimited) return true;
  if (state_.partition_key != partition_key) {
    state_.partition_key = partition_key;
    state_.partition_row_count = 0;
  }
  if (state_.partition_row_count >= partition_limit_) return false;
  ++state_.partition_row_count;
  return true;
}

bool PageBuilder::is_page_complete() const {
  if (select_.sorts_partitions) return false;
  return state_.returned_count >= limit_ ||
         (page_size_ != kUnlimited && (row_count_ >= page_size_ || body_.size() - header_bytes_ >= kTargetPageBytes));
}

void PageBuilder::save_position(const ResultRow& row, size_t source_index) {
  state_.source_index = source_index;
  state_.resume_position =
      encode_resume_position({std::max<uint64_t>(state_.partition_row_count, 1), row.partition_key,
                              row.is_static_only ? RecordKind::kStaticRow : RecordKind::kRow, row.clustering_key});
}

std::string PageBuilder::encode_group_key(const ResultRow& row) {
  std::string key;
  append_sized(key, row.partition_key);
  const TableSchema& schema = *select_.schema;
  for (size_t index = schema.partition_key_count; index < *select_.group_column_count; ++index) {
    // Equal values, such as 1.5 and 1.50, have the same ordered encoding.
    const Column& column = schema.columns[index];
    if (const Value value = row_.get_value(column); value.is_present()) append_ordered(key, *column.type, value.bytes);
  }
  return key;
}

std::string PageBuilder::encode_sort_key(const ResultRow& row) {
  std::string key;
  if (!select_.sorts_partitions || row.is_static_only) return key;
  for (const Column* column : select_.order_columns) {
    append_ordered(key, *column->type, row_.get_value(*column).bytes, column->is_descending);
  }
  return key;
}

bool PageBuilder::add_grouped_row(const ResultRow& row, size_t source_index) {
  std::string group_key = select_.group_column_count ? encode_group_key(row) : std::string();
  if (!accumulators_.empty() && group_key != group_key_) {
    finish_group();
    if (is_page_complete()) return false;
  }
  if (accumulators_.empty()) {
    if (!count_partition_row(row.partition_key)) return true;
    group_key_ = std::move(group_key);
    group_sort_key_ = encode_sort_key(row);
    begin_group();
  }
  accumulator_bytes_ = 0;
  for (size_t index = 0; index < accumulators_.size(); ++index) {
    accumulators_[index].add_value(evaluator_.evaluate_expression(select_.aggregates[index].argument), evaluator_);
    accumulator_bytes_ += accumulators_[index].get_size_bytes();
    if (!evaluator_.charge_memory(accumulators_[index].get_size_bytes())) break;
  }
  if (select_.group_column_count) save_position(row, source_index);
  return true;
}

void PageBuilder::begin_group() {
  for (const Aggregate& aggregate : select_.aggregates)
    accumulators_.emplace_back(aggregate.kind, *aggregate.argument.type);
}

void PageBuilder::finish_group() {
  ValueList values;
  for (const Accumulator& accumulator : accumulators_) values.push_back(accumulator.compute_result(evaluator_));
  evaluator_.aggregate_values = values;
  append_result_row(group_sort_key_);
  accumulators_.clear();
}

void PageBuilder::append_result_row(std::string sort_key) {
  select_.json_names.empty() ? append_selected_values() : append_json_row();
  if (select_.sorts_partitions) {
    sorted_bytes_ += sort_key.size() + body_.size() - header_bytes_ + sizeof(sorted_rows_[0]);
    sorted_rows_.emplace_back(std::move(sort_key), body_.substr(header_bytes_));
    body_.resize(header_bytes_);
    if (sorted_rows_.size() > size_t{limit_} + limit_ / kExcessRowDivisor &&
        evaluator_.charge_work(sorted_bytes_ * kMaxLoopWorkBytes / kMaxLoopResultBytes)) {
      keep_first_rows();
    }
  } else {
    ++row_count_;
    ++state_.returned_count;
  }
}

void PageBuilder::append_selected_values() {
  values_.resize(select_.selectors.size());
  for (size_t index = 0; index < values_.size(); ++index) {
    const Expression& selector = select_.selectors[index];
    values_[index] = selector.kind == Expression::Kind::kColumn ? row_.get_value(*selector.column)
                                                                : evaluator_.evaluate_expression(selector);
  }
  append_values(values_);
}

// Grows the body once per row, which is much faster than an append per value.
void PageBuilder::append_values(absl::Span<const Value> values) {
  const size_t offset = body_.size();
  size_t end_offset = offset + values.size() * sizeof(int32_t);
  for (const Value& value : values) end_offset += value.bytes.size();
  if (const size_t max_bytes = evaluator_.get_limits().max_result_bytes; end_offset + sorted_bytes_ > max_bytes) {
    evaluator_.record_error(make_invalid_error("The result exceeds the limit of {} bytes; use paging", max_bytes));
    return;
  }
  if (!evaluator_.charge_work(values.size() + (end_offset - offset) / Evaluator::kCopiedBytesPerWorkByte)) return;
  body_.resize(end_offset);
  char* output = body_.data() + offset;
  for (const Value& value : values) {
    const int32_t size_field = swap_bytes(value.is_present() ? static_cast<int32_t>(value.bytes.size()) : -1);
    std::memcpy(output, &size_field, sizeof(size_field));
    output = std::copy(value.bytes.begin(), value.bytes.end(), output + sizeof(size_field));
  }
}

void PageBuilder::append_json_row() {
  std::string json = "{";
  for (size_t index = 0; index < select_.selectors.size(); ++index) {
    if (index > 0) json += ", ";
    const Expression& selector = select_.selectors[index];
    const Value value = evaluator_.evaluate_expression(selector);
    if (!evaluator_.charge_work(select_.json_names[index].size()) || !evaluator_.charge_value(*selector.type, value))
      return;
    append_json_name(json, select_.json_names[index]);
    if (!append_json(json, *selector.type, value, evaluator_.get_max_value_bytes())) {
      evaluator_.record_excess_size();
      return;
    }
  }
  append_values({Value{json += '}'}});
}

void PageBuilder::finish_rows() {
  evaluator_.clear_values();
  // An aggregate over no rows still has a result.
  if (accumulators_.empty() && !select_.group_column_count) begin_group();
  if (!accumulators_.empty()) finish_group();
  if (select_.sorts_partitions) sort_rows();
}

void PageBuilder::keep_first_rows() {
  std::stable_sort(sorted_rows_.begin(), sorted_rows_.end(), [&](const auto& left, const auto& right) {
    return select_.is_reversed ? right.first < left.first : left.first < right.first;
  });
  for (; sorted_rows_.size() > limit_; sorted_rows_.pop_back())
    sorted_bytes_ -= sorted_rows_.back().first.size() + sorted_rows_.back().second.size() + sizeof(sorted_rows_[0]);
}

void PageBuilder::sort_rows() {
  keep_first_rows();
  for (; row_count_ < sorted_rows_.size(); ++row_count_) body_ += sorted_rows_[row_count_].second;
}

std::string PageBuilder::build_body(bool has_more_rows) {
  const size_t count_offset = header_bytes_ - sizeof(row_count_);
  encode_number(row_count_).copy(body_.data() + count_offset, sizeof(row_count_));
  if (has_more_rows && state_.returned_count < limit_) {
    std::string header = encode_number(kRowsResultKind);
    append_rows_metadata(header, plan_.result_columns, encode_paging_state(state_, select_.schema->store_name),
                         skips_metadata_);
    body_.replace(0, count_offset, header);
  }
  return std::move(body_);
}

}  // namespace tidemark::cql

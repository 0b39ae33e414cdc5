#include "cql/query/condition_binder.h"

#include <algorithm>

#include "cql/error.h"
#include "cql/query/cell_selection.h"
#include "cql/query/condition_evaluator.h"
#include "cql/query/row_selection.h"
#include "cql/query/row_view.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/scalar_text.h"
#include "cql/types/value.h"

namespace tidemark::cql {
namespace {

constexpr int32_t kRowsResultKind = 2;
// These bound the work of the proposer's event loop.
constexpr size_t kMaxTestCount = 1024;
constexpr uint32_t kMaxReadBytes = uint32_t{4} << 20;
// As in Cassandra, the result of a static condition shows the partition's first row that an INSERT wrote.
constexpr uint32_t kMaxFirstRowSearchCount = 8;

bool has_row_marker(std::string_view record) {
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.attribute_id == kRowMarkerId || cell.attribute_id == kScaledRowMarkerId) return true;
  }
  return false;
}

void encode_type(const Type& type, EncodedType& encoded) {
  encoded.set_kind(to_underlying(type.kind));
  for (const TypePtr& parameter : type.parameters) encode_type(*parameter, *encoded.add_parameters());
}

}  // namespace

void ConditionBinder::add_write(const WritePlan& write) {
  for (const auto* operations : {&write.static_operations, &write.row_operations}) {
    for (const ColumnOperation& operation : *operations) {
      const bool needs_elements =
          operation.kind == ColumnOperation::Kind::kRemove || operation.kind == ColumnOperation::Kind::kSetElement;
      if (needs_elements && operation.column->type->kind == TypeKind::kList) list_columns_.insert(operation.column);
    }
  }
  writes_rows_ |= schema_.clustering_count == 0 || write.restrictions.has_clustering_key_condition();
  if (!write.if_clause) return;
  writes_static_row_ |= write.writes_static_columns();
  const ConditionPlan& clause = *write.if_clause;
  test_count_ += std::max<size_t>(clause.conditions.size(), 1);
  if (test_count_ > kMaxTestCount)
    evaluator_.record_error(make_invalid_error("The batch has more than {} conditions", kMaxTestCount));
  const KeyList keys = evaluate_clustering_prefixes(write.restrictions, evaluator_);
  if (!evaluator_.get_status().ok()) return;
  const RowKey row_key = write.is_static_only ? RowKey() : keys.front();

  if (clause.expects_row) {
    RowTest& test = get_row_test(row_key, /*tests_existence=*/true);
    if (test.has_exists() && test.exists() != *clause.expects_row) {
      evaluator_.record_error(make_invalid_error("Cannot mix IF EXISTS and IF NOT EXISTS conditions for the same row"));
    }
    test.set_exists(*clause.expects_row);
    tests_existence_ = true;
  }
  for (const ColumnCondition& condition : clause.conditions) {
    const bool is_static = condition.column->kind == ColumnKind::kStatic;
    ColumnTest& test = *get_row_test(is_static ? RowKey() : row_key, /*tests_existence=*/false).add_column_tests();
    test.set_column_index(get_column_index(*condition.column));
    test.set_comparison(to_underlying(condition.comparison));
    test.set_is_negated(condition.is_negated);
    if (condition.field_index) test.set_component_index(static_cast<uint32_t>(*condition.field_index));
    if (condition.element_key) bind_element_key(condition, *condition.element_key, test);
    bind_operands(condition, test);
  }
  condition_column_count_ = columns_.size();
}

RowTest& ConditionBinder::get_row_test(const RowKey& key, bool tests_existence) {
  RowTest& test = row_tests_[key];
  if (tests_existence ? test.column_tests_size() > 0 : test.has_exists()) {
    evaluator_.record_error(make_invalid_error("Cannot mix IF conditions and IF [NOT] EXISTS for the same row"));
  }
  if (key) test.set_clustering_key(*key);
  return test;
}

uint32_t ConditionBinder::get_column_index(const Column& column) {
  const size_t index = std::ranges::find(columns_, &column) - columns_.begin();
  if (index == columns_.size()) columns_.push_back(&column);
  return static_cast<uint32_t>(index);
}

void ConditionBinder::bind_element_key(const ColumnCondition& condition, const Expression& key, ColumnTest& test) {
  const Type& type = *condition.column->type;
  const Value value = evaluator_.evaluate_expression(key);
  if (!value.is_present() || (type.kind == TypeKind::kList && value.bytes.empty())) {
    evaluator_.record_error(make_invalid_error("Invalid {} value for {} element access",
                                               value.is_unset() ? "unset" : "null", get_type_name(type.kind)));
  } else if (type.kind == TypeKind::kList) {
    const auto index = decode_number<int32_t>(value.bytes);
    if (index < 0) evaluator_.record_error(make_invalid_error("Invalid negative list index {}", index));
    test.set_component_index(static_cast<uint32_t>(index));
  } else if (evaluator_.charge_value(*type.parameters[0], value)) {
    test.set_map_key(encode_ordered(*type.parameters[0], value.bytes));
  }
}

void ConditionBinder::bind_operands(const ColumnCondition& condition, ColumnTest& test) {
  const std::string& name = condition.column->name;
  ValueList values;
  for (const Expression& operand : condition.operands) values.push_back(evaluator_.evaluate_expression(operand));
  if (condition.has_list_operand) {
    if (!values[0].is_present())
      evaluator_.record_error(make_invalid_error("Invalid null or unset list in the IN condition on {}", name));
    if (!evaluator_.charge_value(*condition.operands[0].type, values[0])) return;
    values = split_value(*condition.operands[0].type, values[0].bytes);
    // The Python driver encodes a null element as an empty one.
    for (Value& value : values) {
      if (is_deserialized_as_null(*condition.operand_type, value.bytes)) value = Value::make_null();
    }
  }
  const Type& type = *condition.operand_type;
  for (const Value& value : values) {
    if (value.is_unset() && condition.comparison == Comparison::kIn) continue;
    if (value.is_unset())
      evaluator_.record_error(make_invalid_error("Invalid 'unset' value in the condition on {}", name));
    if (!evaluator_.charge_value(type, value)) return;
    std::string& operand = *test.add_operands() = value.is_present() ? encode_ordered(type, value.bytes) : "";
    // An empty collection, whose encoding is only its terminator, is stored as no cells.
    if (type.is_multi_cell() && type.is_collection() && operand.size() == 1) operand.clear();
    if (operand.empty() && condition.comparison > Comparison::kIn) {
      evaluator_.record_error(make_invalid_error("Invalid comparison with null in the condition on {}", name));
    }
  }
}

ReadRequest ConditionBinder::make_read_request(std::string partition_key, const ListRows& list_rows) const {
  ReadRequest request{
      .store_name = schema_.store_name, .partition_key = std::move(partition_key), .keeps_row_markers = true};
  request.reads_static_cells = request.returns_static_only_rows = schema_.static_count > 0;
  request.row_cost_limit = request.byte_limit = kMaxReadBytes;
  std::set<std::string> clustering_keys;
  for (const auto& [key, test] : row_tests_) {
    if (key) clustering_keys.insert(*key);
  }
  for (const auto& [key, record] : list_rows) {
    if (key.clustering_key) clustering_keys.insert(*key.clustering_key);
  }
  for (const std::string& key : clustering_keys) request.ranges.push_back(make_row_range(key));
  if (clustering_keys.empty()) request.row_limit = kMaxFirstRowSearchCount;

  // If the only condition is IF EXISTS, a result never shows the row.
  const bool shows_whole_rows =
      tests_existence_ && (row_tests_.size() > 1 || !row_tests_.begin()->second.exists() || tests_only_static_row());
  std::vector<CellRange>& ranges =
      request.cell_ranges.emplace({make_value_range(kScaledRowMarkerId), make_value_range(kRowMarkerId)});
  for (const Column& column : std::span(schema_.columns).subspan(schema_.get_key_count())) {
    const bool affects_result = is_shown(column) && (shows_whole_rows || column.kind == ColumnKind::kStatic);
    if (affects_result || list_columns_.contains(&column) || std::ranges::count(columns_, &column) > 0)
      ranges.push_back(make_column_range(column));
  }
  normalize_cell_ranges(ranges);
  // The result shows the keys of rows of which only the tested columns are read.
  request.reads_newest_prefix =
      is_batch_ && !tests_existence_ && writes_rows_ && std::ranges::any_of(schema_.columns, needs_newest_cell);
  return request;
}

std::string ConditionBinder::encode_conditions(const ListRows& list_rows) {
  ConditionSet conditions;
  conditions.set_has_clustering_scales(schema_.has_clustering_scales);
  for (const auto& [key, test] : row_tests_) *conditions.add_row_tests() = test;
  for (const auto& [key, record] : list_rows) {
    if (!record) continue;
    RowTest& row_test = *conditions.add_row_tests();
    if (key.clustering_key) row_test.set_clustering_key(*key.clustering_key);
    for (const Column* column : list_columns_) {
      ColumnTest& test = *row_test.add_column_tests();
      test.set_column_index(get_column_index(*column));
      test.set_cell_fingerprint(compute_cell_fingerprint(*record, column->attribute_id));
    }
  }
  for (const Column* column : columns_) {
    TestedColumn& tested = *conditions.add_columns();
    tested.set_attribute_id(column->attribute_id);
    encode_type(*column->type, *tested.mutable_type());
    tested.set_is_multi_cell(column->type->is_multi_cell());
    tested.set_has_key_scales(column->has_key_scales);
  }
  return conditions.SerializeAsString();
}

// Like Cassandra, shows null for the columns of a kind, static or regular, that the statements do not write.
bool ConditionBinder::is_shown(const Column& column) const {
  if (column.is_primary_key() || (column.kind == ColumnKind::kStatic ? writes_static_row_ : writes_rows_)) return true;
  return std::ranges::count(columns_, &column) > 0;
}

bool ConditionBinder::is_shown(const ResultRow& row, const RowView& view) const {
  if (!row.is_static_only)
    return tests_only_static_row() ? writes_rows_ || has_row_marker(row.cells)
                                   : row_tests_.contains(std::string(row.clustering_key));
  return std::ranges::any_of(schema_.columns,
                             [&](const Column& column) { return !view.get_cells(column).empty() && is_shown(column); });
}

std::vector<const Column*> ConditionBinder::list_result_columns() const {
  const size_t leading_count = tests_existence_ ? schema_.columns.size() : is_batch_ ? schema_.get_key_count() : 0;
  std::vector<const Column*> columns;
  for (size_t index = 0; index < leading_count; ++index) columns.push_back(&schema_.columns[index]);
  if (!tests_existence_) std::copy_n(columns_.begin(), condition_column_count_, std::back_inserter(columns));
  return columns;
}

absl::StatusOr<std::string> ConditionBinder::encode_result(const std::optional<std::string>& rows) const {
  const std::string is_applied(1, rows ? '\0' : '\1');
  std::vector<const Column*> columns = list_result_columns();
  std::string values;
  int32_t row_count = 0;
  Evaluator evaluator(evaluator_.context, {}, evaluator_.now_micros, /*has_work_limit=*/false);
  RowView view(schema_, evaluator);
  const auto append_row = [&](const ResultRow& row) {
    view.load_row(row);
    if (!is_shown(row, view)) return;
    append_value(values, {is_applied});
    for (const Column* column : columns)
      append_value(values, is_shown(*column) ? view.get_value(*column) : Value::make_null());
    ++row_count;
  };
  ResultRow row;
  ReadResultReader reader(rows ? std::string_view(*rows) : std::string_view());
  while ((row_count == 0 || !tests_only_static_row()) && reader.read_row(row)) {
    append_row(row);
    // Each row repeats the static columns.
    if (values.size() > size_t{4} * kMaxReadBytes) {
      return make_invalid_error("The batch was not applied, and the rows that show why exceed {} bytes",
                                4 * kMaxReadBytes);
    }
  }
  if (row_count == 0)
    append_row({.partition_key = row.partition_key, .static_cells = row.static_cells, .is_static_only = true});
  if (!evaluator.get_status().ok()) return evaluator.get_status();
  if (row_count == 0) {
    columns.clear();
    append_value(values, {is_applied});
  }
  std::vector<ColumnSpecification> specifications{
      {schema_.keyspace, schema_.name, "[applied]", get_scalar_type(TypeKind::kBoolean)}};
  for (const Column* column : columns)
    specifications.push_back({schema_.keyspace, schema_.name, column->name, column->type});
  std::string body = encode_number(kRowsResultKind);
  append_rows_metadata(body, specifications, {}, /*skip_columns=*/false);
  append_big_endian(body, std::max(row_count, 1));
  return body + values;
}

}  // namespace tidemark::cql

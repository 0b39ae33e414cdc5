#include "cql/query/row_writer.h"

#include <set>

#include "cql/error.h"
#include "cql/query/limits.h"
#include "cql/types/ordered_encoding.h"

namespace tidemark::cql {

using OperationKind = ColumnOperation::Kind;

void RowWriter::apply_operation(const EvaluatedOperation& evaluated) {
  const ColumnOperation& operation = *evaluated.operation;
  const Column& column = *operation.column;
  const Value& value = evaluated.value;
  if (operation.kind == OperationKind::kSetElement) return set_element(operation, evaluated.key, value);
  if (value.is_unset()) return;
  if (!column.type->is_multi_cell() && value.is_present()) {
    return builder_.set_cell(column.attribute_id, value.bytes, ttl_seconds_);
  }
  if (!column.type->is_multi_cell() || operation.kind == OperationKind::kDelete) {
    return builder_.delete_cell(column.attribute_id);
  }
  if (operation.kind == OperationKind::kSet) builder_.overwrite_collection(column.attribute_id);
  if (value.is_null()) return;
  const ValueList components = split_value(*operation.value.type, value.bytes);
  operation.kind == OperationKind::kRemove
      ? remove_elements(column, components)
      : add_elements(column, components, operation.kind == OperationKind::kPrepend);
}

void RowWriter::add_elements(const Column& column, const ValueList& components, bool is_prepend) {
  const Type& type = *column.type;
  const AttributeId id = column.attribute_id;
  for (size_t index = 0; index < components.size(); ++index) {
    const std::string_view bytes = components[index].bytes;
    if (type.kind == TypeKind::kList) {
      is_prepend ? builder_.prepend_list_element(id, components[components.size() - 1 - index].bytes, ttl_seconds_)
                 : builder_.append_list_element(id, bytes, ttl_seconds_);
    } else if (type.kind != TypeKind::kUserType) {
      builder_.set_element(id, encode_ordered(*type.parameters[0], bytes),
                           type.kind == TypeKind::kMap ? components[++index].bytes : "", ttl_seconds_);
    } else if (components[index].is_present()) {
      builder_.set_element(id, encode_number(static_cast<uint16_t>(index)), bytes, ttl_seconds_);
    }
  }
}

void RowWriter::remove_elements(const Column& column, const ValueList& elements) {
  const Type& element_type = *column.type->parameters[0];
  std::set<std::string> keys;
  for (const Value& element : elements) keys.insert(encode_ordered(element_type, element.bytes));
  if (column.type->kind != TypeKind::kList) {
    for (const std::string& key : keys) builder_.delete_element(column.attribute_id, key);
    return;
  }
  for (const Cell& cell : read_list(column).value_or(std::vector<Cell>())) {
    if (keys.contains(encode_ordered(element_type, cell.value)))
      builder_.delete_element(column.attribute_id, cell.element_key);
  }
}

void RowWriter::set_element(const ColumnOperation& operation, const Value& key, const Value& value) {
  const Column& column = *operation.column;
  const TypeKind kind = column.type->kind;

  const bool is_deletion = operation.value.kind == Expression::Kind::kNull;
  if (kind == TypeKind::kList && key.is_unset() && is_deletion) return;
  if (!key.is_present() || (kind == TypeKind::kList && key.bytes.empty())) {
    evaluator_.record_error(make_invalid_error("Invalid {} {} for column {}", key.is_unset() ? "unset" : "null",
                                               kind == TypeKind::kList ? "value for list index" : "map key",
                                               column.name));
    return;
  }
  if (value.is_unset()) return;
  std::optional<std::string> element_key(key.bytes);
  if (kind == TypeKind::kList) element_key = find_list_key(column, decode_number<int32_t>(key.bytes), is_deletion);
  if (kind == TypeKind::kSet || kind == TypeKind::kMap)
    element_key = encode_ordered(*column.type->parameters[0], key.bytes);
  if (!element_key) return;
  value.is_null() ? builder_.delete_element(column.attribute_id, *element_key)
                  : builder_.set_element(column.attribute_id, *element_key, value.bytes, ttl_seconds_);
}

std::optional<std::string> RowWriter::find_list_key(const Column& column, int32_t index, bool is_deletion) {
  const std::optional<std::vector<Cell>> cells = read_list(column);
  if (!cells) return std::nullopt;
  if (index >= 0 && static_cast<size_t>(index) < cells->size()) return std::string((*cells)[index].element_key);
  evaluator_.record_error(
      cells->empty() ? make_invalid_error("Attempted to {} a list which is null",
                                          is_deletion ? "delete an element from" : "set an element on")
                     : make_invalid_error("List index {} out of bound, list has size {}", index, cells->size()));
  return std::nullopt;
}

std::optional<std::vector<Cell>> RowWriter::read_list(const Column& column) {
  const std::optional<std::string>& record = list_rows_[{
      partition_.store_name, partition_.key, clustering_key_ ? std::optional(*clustering_key_) : std::nullopt}];
  if (list_rows_.size() > kMaxListReadCount) {
    evaluator_.record_error(
        make_invalid_error("List updates by index or value would read more than {} rows", kMaxListReadCount));
  }
  if (!record) return std::nullopt;
  std::vector<Cell> cells;
  RecordReader reader(*record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.attribute_id == column.attribute_id) cells.push_back(cell);
  }
  return cells;
}

}  // namespace tidemark::cql

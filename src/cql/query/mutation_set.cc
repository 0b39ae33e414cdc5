#include "cql/query/mutation_set.h"

#include <set>

#include "cql/error.h"
#include "cql/query/limits.h"
#include "cql/query/row_selection.h"
#include "cql/types/json.h"
#include "cql/types/ordered_encoding.h"

namespace tidemark::cql {
namespace {

using OperationKind = ColumnOperation::Kind;

// Applies operations to the row that the partition's builder has begun.
class RowWriter {
 public:
  RowWriter(MutationSet::Partition& partition, const std::string* clustering_key, uint32_t ttl_seconds,
            Evaluator& evaluator, ListRows& list_rows)
      : partition_(partition),
        builder_(partition.builder),
        clustering_key_(clustering_key),
        ttl_seconds_(ttl_seconds),
        evaluator_(evaluator),
        list_rows_(list_rows) {}

  void apply_operation(const ColumnOperation& operation) {
    const Column& column = *operation.column;
    const Value value = evaluator_.evaluate_expression(operation.value);
    if (operation.kind == OperationKind::kSetElement) return set_element(operation, value);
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

 private:
  void add_elements(const Column& column, const ValueList& components, bool is_prepend) {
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

  void remove_elements(const Column& column, const ValueList& elements) {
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

  void set_element(const ColumnOperation& operation, const Value& value) {
    const Column& column = *operation.column;
    const TypeKind kind = column.type->kind;
    const Value key = evaluator_.evaluate_expression(operation.key);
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

  std::optional<std::string> find_list_key(const Column& column, int32_t index, bool is_deletion) {
    const std::optional<std::vector<Cell>> cells = read_list(column);
    if (!cells) return std::nullopt;
    if (index >= 0 && static_cast<size_t>(index) < cells->size()) return std::string((*cells)[index].element_key);
    evaluator_.record_error(
        cells->empty() ? make_invalid_error("Attempted to {} a list which is null",
                                            is_deletion ? "delete an element from" : "set an element on")
                       : make_invalid_error("List index {} out of bound, list has size {}", index, cells->size()));
    return std::nullopt;
  }

  // Returns nullopt if the row has not been read yet.
  std::optional<std::vector<Cell>> read_list(const Column& column) {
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

  const MutationSet::Partition& partition_;
  MutationBuilder& builder_;
  const std::string* clustering_key_;  // Null for the static row.
  uint32_t ttl_seconds_;
  Evaluator& evaluator_;
  ListRows& list_rows_;
};

}  // namespace

void MutationSet::add_write(const WritePlan& plan) {
  const uint32_t ttl_seconds = evaluate_ttl(plan);
  const Arguments bound_values = evaluator_.values;
  const ValueList json_values = plan.json ? evaluate_json_columns(plan) : ValueList();
  if (plan.json) evaluator_.values = json_values;
  for (std::string& key : evaluate_partition_keys(plan.restrictions, evaluator_)) {
    if (!evaluator_.get_status().ok()) break;
    const size_t partition_count = partitions_.size();
    Partition& partition = find_partition(plan.schema->store_name, std::move(key));
    size_t counted_bytes = partitions_.size() > partition_count ? 0 : partition.builder.get_size_bytes();
    if (plan.kind == WriteKind::kDelete && plan.row_operations.empty() && plan.static_operations.empty()) {
      add_deletion(plan, partition, counted_bytes);
    } else {
      add_rows(plan, ttl_seconds, partition, counted_bytes);
    }
    update_size(partition, counted_bytes);
  }
  evaluator_.values = bound_values;
}

ValueList MutationSet::evaluate_json_columns(const WritePlan& plan) {
  ValueList values(plan.schema->columns.size(), plan.is_default_unset ? Value::make_unset() : Value::make_null());
  const Value text = evaluator_.evaluate_expression(*plan.json);
  const absl::StatusOr<Term> json = parse_json(text.is_present() ? text.bytes : "null");
  if (json.ok() && json->kind == TermKind::kNull)
    evaluator_.record_error(make_invalid_error("Got null for INSERT JSON values"));
  if (!json.ok() || json->kind != TermKind::kMap) {
    evaluator_.record_error(json.ok() ? make_invalid_error("Could not decode JSON string as a map") : json.status());
    return values;
  }
  for (size_t index = 0; index < json->children.size() && evaluator_.get_status().ok(); index += 2) {
    const std::string name = decode_json_name(json->children[index].text);
    const Column* column = plan.schema->find_column(name);
    const auto bytes = column != nullptr
                           ? convert_json(*column->type, json->children[index + 1])
                           : make_unknown_name_error("JSON values map contains unrecognized column: {}", name);
    evaluator_.record_error(bytes.status());
    if (bytes.ok()) values[column->index] = *bytes ? evaluator_.store_value(**bytes) : Value::make_null();
  }
  return values;
}

uint32_t MutationSet::evaluate_ttl(const WritePlan& plan) {
  const Value value = plan.ttl ? evaluator_.evaluate_expression(*plan.ttl) : Value::make_unset();
  if (value.is_unset()) return plan.schema->default_ttl_seconds;
  const auto ttl_seconds = decode_number<int32_t>(value.bytes);
  if (ttl_seconds < 0)
    evaluator_.record_error(make_invalid_error("A TTL must be greater or equal to 0, but was {}", ttl_seconds));
  if (ttl_seconds > kMaxTtlSeconds) {
    evaluator_.record_error(
        make_invalid_error("ttl is too large. requested ({}) maximum ({})", ttl_seconds, kMaxTtlSeconds));
  }
  return static_cast<uint32_t>(ttl_seconds);
}

MutationSet::Partition& MutationSet::find_partition(const StoreName& store_name, std::string key) {
  if (!partitions_.empty()) {
    if (partitions_[0].store_name == store_name && partitions_[0].key == key) return partitions_[0];
    const auto [entry, is_new] = partition_indexes_.try_emplace({store_name, key}, partitions_.size());
    if (!is_new) return partitions_[entry->second];
  }
  if (partitions_.size() == kMaxWritePartitionCount) {
    evaluator_.record_error(make_invalid_error("The write changes more than {} partitions", kMaxWritePartitionCount));
  }
  MutationBuilder builder(store_name, key);
  return partitions_.emplace_back(Partition{store_name, std::move(key), std::move(builder)});
}

bool MutationSet::update_size(const Partition& partition, size_t& counted_bytes) {
  const size_t partition_bytes = partition.builder.get_size_bytes();
  size_bytes_ += partition_bytes - std::exchange(counted_bytes, partition_bytes);
  if (size_bytes_ > kMaxWriteBytes) {
    evaluator_.record_error(
        make_invalid_error("Write or batch too large: it exceeds the limit of {} bytes", kMaxWriteBytes));
  }
  return evaluator_.get_status().ok();
}

void MutationSet::add_deletion(const WritePlan& plan, Partition& partition, size_t& counted_bytes) {
  const bool selects_rows = plan.restrictions.clustering_prefix_size == plan.schema->clustering_count;
  if (!selects_rows && !plan.restrictions.has_clustering_key_condition()) return partition.builder.delete_partition();
  for (const ClusteringRange& range : evaluate_clustering_ranges(plan.restrictions, *plan.schema, evaluator_)) {
    if (!update_size(partition, counted_bytes)) return;
    if (selects_rows) {
      partition.builder.begin_row(range.start);
      partition.builder.delete_row();
    } else {
      partition.builder.delete_range(range);
    }
  }
}

void MutationSet::add_rows(const WritePlan& plan, uint32_t ttl_seconds, Partition& partition, size_t& counted_bytes) {
  const KeyList keys = evaluate_clustering_prefixes(plan.restrictions, evaluator_);
  if (!plan.static_operations.empty() && !keys.empty()) {
    partition.builder.begin_static_row();
    RowWriter writer(partition, nullptr, ttl_seconds, evaluator_, list_rows_);
    for (const ColumnOperation& operation : plan.static_operations) writer.apply_operation(operation);
  }
  if (plan.is_static_only) return;
  for (const std::string& key : keys) {
    check_clustering_size(key, evaluator_);
    if (!update_size(partition, counted_bytes)) return;
    partition.builder.begin_row(key);
    if (plan.kind == WriteKind::kInsert) partition.builder.set_row_marker(ttl_seconds);
    RowWriter writer(partition, &key, ttl_seconds, evaluator_, list_rows_);
    for (const ColumnOperation& operation : plan.row_operations) writer.apply_operation(operation);
  }
}

}  // namespace tidemark::cql

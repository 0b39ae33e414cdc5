#include "cql/query/condition_evaluator.h"

#include <algorithm>
#include <map>

#include "cql/query/conditions.pb.h"
#include "cql/syntax/dml_syntax.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/value.h"
#include "model/read_result.h"
#include "serial/footprint.h"

namespace tidemark::cql {
namespace {

TypePtr decode_type(const EncodedType& encoded, bool is_frozen) {
  Type type{static_cast<TypeKind>(encoded.kind()), is_frozen};
  for (const EncodedType& parameter : encoded.parameters()) type.parameters.push_back(decode_type(parameter, true));
  return std::make_shared<const Type>(std::move(type));
}

// A column's value. Encodes only as much of it as the operands need, because the ordered encoding of long decimals is
// slow, and conditions run on an event loop. An empty encoding stands for null.
class OrderedValue {
 public:
  // `record` must outlive the object.
  OrderedValue(const TestedColumn& column, std::string_view record, bool has_clustering_scales)
      : type_(decode_type(column.type(), !column.is_multi_cell())) {
    RecordReader reader(record);
    for (Cell cell; reader.read_cell(cell) && cell.attribute_id <= column.attribute_id();) {
      if (cell.attribute_id != column.attribute_id()) continue;
      if (has_clustering_scales) take_scales(cell.value);
      if (cell.is_element) {
        if (column.has_key_scales()) take_scales(cell.value);
        add_element(cell);
        continue;
      }
      whole_ = {cell.value};
      if (!type_->is_scalar()) components_ = split_encoded_components(*type_, cell.value);
    }
  }

  bool contains_component(std::string_view expected, bool is_key) {
    return find_component(is_key ? 0 : type_->parameters.size() - 1, expected).has_value();
  }

  // Returns enough of the encoding of the part that `test` selects to compare it with each operand.
  std::string_view encode_tested_part(const ColumnTest& test) {
    size_t min_bytes = 1;
    for (const std::string& operand : test.operands()) min_bytes = std::max(min_bytes, operand.size() + 1);
    if (test.part_case() == ColumnTest::PART_NOT_SET) return get_prefix(kWholeIndex, min_bytes);
    const size_t index = test.has_map_key() ? find_component(0, test.map_key()).value_or(components_.size()) + 1
                                            : test.component_index();
    return index < components_.size() ? get_prefix(index, min_bytes) : std::string_view();
  }

 private:
  static constexpr size_t kWholeIndex = SIZE_MAX;

  struct Prefix {
    std::string bytes;
    size_t max_bytes = 0;
  };

  void add_element(const Cell& cell) {
    if (type_->kind == TypeKind::kUserType) {
      const size_t index = decode_number<uint16_t>(cell.element_key);
      if (index >= type_->parameters.size()) return;
      components_.resize(index, Value::make_null());
    } else if (type_->kind != TypeKind::kList) {
      components_.push_back({cell.element_key});
      has_ordered_keys_ = true;
    }
    if (type_->kind != TypeKind::kSet) components_.push_back({cell.value});
  }

  [[nodiscard]] bool is_ordered(size_t index) const {
    return has_ordered_keys_ && index % type_->parameters.size() == 0;
  }

  [[nodiscard]] std::string encode_component(size_t index, size_t max_bytes) const {
    const Value& component = components_[index];
    if (!component.is_present() || is_ordered(index)) return std::string(component.bytes.substr(0, max_bytes));
    return encode_ordered_prefix(*get_component_type(*type_, index), component.bytes, max_bytes);
  }

  [[nodiscard]] std::string encode_whole_value(size_t max_bytes) const {
    if (!type_->is_multi_cell() || components_.empty())
      return whole_.is_present() ? encode_ordered_prefix(*type_, whole_.bytes, max_bytes) : "";
    std::vector<std::string> encodings;
    for (size_t size_bytes = 0; encodings.size() < components_.size() && size_bytes < max_bytes;)
      size_bytes += encodings.emplace_back(encode_component(encodings.size(), max_bytes - size_bytes)).size();
    return join_ordered(encodings).substr(0, max_bytes);
  }

  // Returns the encoding, or a prefix of at least `min_bytes`. The view ends with the next call.
  std::string_view get_prefix(size_t index, size_t min_bytes) {
    Prefix& prefix = prefixes_[index];
    if (prefix.max_bytes < min_bytes) {
      prefix.max_bytes = std::max(min_bytes, 2 * prefix.max_bytes);
      prefix.bytes =
          index == kWholeIndex ? encode_whole_value(prefix.max_bytes) : encode_component(index, prefix.max_bytes);
    }
    return prefix.bytes;
  }

  // Returns the index of the first component from `first_index` on, of the same role, that equals `expected`.
  std::optional<size_t> find_component(size_t first_index, std::string_view expected) {
    const Type& type = *get_component_type(*type_, first_index);
    const bool are_ordered = is_ordered(first_index);
    std::optional<size_t> expected_hash;
    if (std::string_view input = expected; !are_ordered) {
      if (const auto bytes = decode_ordered(input, type, false, nullptr, 0))
        expected_hash = compute_value_hash(type, *bytes);
      hashes_.resize(components_.size());
    }
    const auto matches_component = [&](size_t index) {
      if (are_ordered) return components_[index].bytes == expected;
      if (hashes_[index] == 0) hashes_[index] = compute_value_hash(type, components_[index].bytes);
      return hashes_[index] == expected_hash.value_or(hashes_[index]) &&
             get_prefix(index, expected.size() + 1) == expected;
    };
    for (size_t index = first_index; index < components_.size(); index += type_->parameters.size()) {
      if (matches_component(index)) return index;
    }
    return std::nullopt;
  }

  TypePtr type_;
  Value whole_ = Value::make_null();   // Of a column that is one cell.
  ValueList components_;               // In the order of split_value.
  bool has_ordered_keys_ = false;      // The keys among components_ are in the ordered encoding.
  std::map<size_t, Prefix> prefixes_;  // By component index, or kWholeIndex.
  std::vector<size_t> hashes_;         // By component index. Zero until computed.
};

bool run_comparison(const ColumnTest& test, OrderedValue& value) {
  const auto comparison = static_cast<Comparison>(test.comparison());
  if (comparison >= Comparison::kContains)
    return value.contains_component(test.operands(0), /*is_key=*/comparison != Comparison::kContains);
  const std::string_view actual = value.encode_tested_part(test);
  if (comparison <= Comparison::kIn) {
    return (std::ranges::find(test.operands(), actual) != test.operands().end()) != test.is_negated();
  }
  if (actual.empty()) return false;
  const int order = actual.compare(test.operands(0));
  if (order == 0) return comparison == Comparison::kLessOrEqual || comparison == Comparison::kGreaterOrEqual;
  return (order < 0) == (comparison <= Comparison::kLessOrEqual);
}

bool run_row_test(const ConditionSet& conditions, const RowTest& test, std::optional<std::string_view> row) {
  if (test.has_exists() && test.exists() != row.has_value()) return false;
  const std::string_view record = row.value_or("");
  std::map<uint32_t, OrderedValue> values;
  return std::ranges::all_of(test.column_tests(), [&](const ColumnTest& column_test) {
    const TestedColumn& column = conditions.columns().at(static_cast<int>(column_test.column_index()));
    if (column_test.has_cell_fingerprint())
      return compute_cell_fingerprint(record, column.attribute_id()) == column_test.cell_fingerprint();
    const bool has_clustering_scales = test.has_clustering_key() && conditions.has_clustering_scales();
    OrderedValue& value =
        values.try_emplace(column_test.column_index(), column, record, has_clustering_scales).first->second;
    return run_comparison(column_test, value);
  });
}

}  // namespace

bool evaluate_conditions(std::string_view condition_set, std::string_view rows) {
  ConditionSet conditions;
  if (!conditions.ParseFromArray(condition_set.data(), static_cast<int>(condition_set.size()))) return false;
  std::optional<std::string_view> static_row;
  std::map<std::string_view, std::optional<std::string_view>> rows_by_key;
  ReadResultReader reader(rows);
  for (ResultRow row; reader.read_row(row);) {
    if (!row.static_cells.empty()) static_row = row.static_cells;
    if (!row.is_static_only) rows_by_key[row.clustering_key] = row.cells;
  }
  return std::ranges::all_of(conditions.row_tests(), [&](const RowTest& test) {
    return run_row_test(conditions, test, test.has_clustering_key() ? rows_by_key[test.clustering_key()] : static_row);
  });
}

std::string make_false_conditions(std::string_view condition_set) {
  ConditionSet conditions;
  conditions.ParseFromArray(condition_set.data(), static_cast<int>(condition_set.size()));
  for (int index = conditions.row_tests_size() - 1; index >= 0; --index) {
    RowTest& test = *conditions.mutable_row_tests(index);
    for (ColumnTest& column_test : *test.mutable_column_tests()) {
      column_test.clear_operands();
      column_test.set_cell_fingerprint("?");  // Shorter than that of any cell.
    }
    if (!test.has_exists()) continue;
    RowTest negation = test;
    negation.set_exists(!test.exists());
    *conditions.add_row_tests() = std::move(negation);
  }
  return conditions.SerializeAsString();
}

serial::Footprint find_tested_cells(std::string_view condition_set) {
  serial::Footprint cells;
  ConditionSet conditions;
  if (!conditions.ParseFromArray(condition_set.data(), static_cast<int>(condition_set.size()))) return cells;
  for (const RowTest& test : conditions.row_tests()) {
    uint64_t column_mask = test.has_exists() ? serial::kAllColumns : 0;
    for (const ColumnTest& column_test : test.column_tests()) {
      const TestedColumn& column = conditions.columns().at(static_cast<int>(column_test.column_index()));
      column_mask |= serial::get_column_bit(column.attribute_id());
    }
    serial::add_row_to_footprint(
        cells, test.has_clustering_key() ? std::optional<std::string_view>(test.clustering_key()) : std::nullopt,
        column_mask);
  }
  return cells;
}

std::string compute_cell_fingerprint(std::string_view record, AttributeId attribute_id) {
  std::string fingerprint;
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.attribute_id != attribute_id) continue;
    append_sized(fingerprint, cell.element_key);
    append_version(fingerprint, cell.version);
  }
  return fingerprint;
}

}  // namespace tidemark::cql

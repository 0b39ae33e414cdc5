#include "cql/query/row_selection.h"

#include <algorithm>
#include <map>

#include "cql/error.h"
#include "cql/query/generic_functions.h"
#include "cql/query/limits.h"
#include "cql/types/ordered_encoding.h"

namespace tidemark::cql {
namespace {

void check_presence(const Value& value, const Column& column, Evaluator& evaluator) {
  if (value.is_present()) return;
  evaluator.record_error(value.is_null()
                             ? make_invalid_error("Invalid null value in condition for column {}", column.name)
                             : make_invalid_error("Invalid unset value for column {}", column.name));
}

// Returns one value per column of `condition`.
ValueList split_operand(const Condition& condition, const Value& operand, Evaluator& evaluator) {
  ValueList values = condition.target == Condition::Target::kTuple ? split_value(*condition.left.type, operand.bytes)
                                                                   : ValueList{operand};
  for (size_t index = 0; index < values.size(); ++index) {
    check_presence(values[index], condition.column[index], evaluator);
    if (values[index].bytes.size() > kMaxKeyValueBytes) {
      evaluator.record_error(make_invalid_error("Key length of {} is longer than maximum of {}",
                                                values[index].bytes.size(), kMaxKeyValueBytes));
    }
  }
  return values;
}

void sort_distinct(KeyList& keys) {
  std::sort(keys.begin(), keys.end());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
}

// Replaces `keys` with the concatenations of each key and each suffix.
void multiply_keys(KeyList& keys, const KeyList& suffixes, Evaluator& evaluator) {
  KeyList products;
  size_t size_bytes = 0;
  for (const std::string& key : keys) {
    for (const std::string& suffix : suffixes) {
      if (!evaluator.charge_work(Evaluator::kWorkBytesPerValue + key.size() + suffix.size())) return keys.clear();
      size_bytes += products.emplace_back(key + suffix).size();
      if (products.size() > kMaxKeyCombinationCount || size_bytes > kMaxKeyCombinationBytes) {
        evaluator.record_error(make_invalid_error("The IN restrictions select more than {} keys or {} bytes of keys",
                                                  kMaxKeyCombinationCount, kMaxKeyCombinationBytes));
        return keys.clear();
      }
    }
  }
  keys = std::move(products);
}

// Returns every combination of the operands of `conditions`, in the order of their values. `append_operand` encodes
// one.
template <typename Appender>
KeyList combine_operands(const std::vector<Condition>& conditions, Evaluator& evaluator, Appender append_operand) {
  KeyList keys(1);
  for (const Condition& condition : conditions) {
    const ValueList operands = evaluate_operands(condition, evaluator);
    if (keys.size() == 1 && operands.size() == 1) {
      append_operand(keys[0], condition, split_operand(condition, operands[0], evaluator));
      continue;
    }
    std::vector<std::pair<std::string, std::string_view>> order;
    for (const Value& operand : operands)
      order.emplace_back(encode_ordered(*condition.left.type, operand.bytes), operand.bytes);
    std::sort(order.begin(), order.end());
    KeyList suffixes;
    size_t size_bytes = 0;
    // multiply_keys reports the excess.
    for (size_t index = 0; index < order.size() && size_bytes <= kMaxKeyCombinationBytes; ++index) {
      std::string suffix;
      append_operand(suffix, condition, split_operand(condition, {order[index].second}, evaluator));
      if (suffixes.empty() || suffixes.back() != suffix) size_bytes += suffixes.emplace_back(std::move(suffix)).size();
    }
    multiply_keys(keys, suffixes, evaluator);
  }
  return keys;
}

bool precedes_range(const ClusteringRange& left, const ClusteringRange& right) { return left.start < right.start; }

// Returns the ascending ranges of the keys that start with `prefix` and satisfy `bound`. (a, b) > (x, y) is the union
// of a > x and of a = x AND b > y, which is one range unless the columns differ in their clustering order.
RangeList compute_bound_ranges(const std::string& prefix, const Condition& bound, const ValueList& values) {
  RangeList ranges;
  std::string key = prefix;
  size_t common_size = prefix.size();
  for (size_t index = 0; index < values.size(); ++index) {
    const Column& column = bound.column[index];
    append_ordered(key, *column.type, values[index].bytes, column.is_descending);
    const bool is_last = index + 1 == values.size();
    if (!is_last && bound.column[index + 1].is_descending == column.is_descending) continue;
    const ClusteringBound limit{key, is_last && bound.is_inclusive()};
    const ClusteringBound common{std::string_view(key).substr(0, common_size)};
    ranges.push_back(bound.is_lower_bound() != column.is_descending ? make_clustering_range(limit, common)
                                                                    : make_clustering_range(common, limit));
    common_size = key.size();
  }
  std::sort(ranges.begin(), ranges.end(), precedes_range);
  return ranges;
}

// The result is ascending if the arguments are.
RangeList intersect_ranges(const RangeList& first, const RangeList& second) {
  RangeList result;
  for (const ClusteringRange& left : first) {
    for (const ClusteringRange& right : second) {
      const bool ends_with_left = right.end.empty() || (!left.end.empty() && left.end < right.end);
      ClusteringRange range{std::max(left.start, right.start), ends_with_left ? left.end : right.end};
      if (!is_empty_range(range)) result.push_back(std::move(range));
    }
  }
  return result;
}

const Type& get_operand_type(const Condition& condition) {
  const Type& type = *condition.left.type;
  if (condition.comparison < Comparison::kContains) return type;
  return *(condition.comparison == Comparison::kContains ? type.parameters.back() : type.parameters.front());
}

bool matches_value(const Condition& condition, const absl::flat_hash_set<std::string>& operands,
                   std::string_view bytes) {
  const Type& type = get_operand_type(condition);
  if (condition.comparison <= Comparison::kIn) return operands.contains(encode_ordered(type, bytes));
  if (condition.is_slice()) {
    const int order = encode_ordered(type, bytes).compare(*operands.begin());
    return order == 0 ? condition.is_inclusive() : (order > 0) == condition.is_lower_bound();
  }
  const ValueList components = split_value(*condition.left.type, bytes);
  const size_t stride = condition.left.type->parameters.size();
  for (size_t index = condition.comparison == Comparison::kContains ? stride - 1 : 0; index < components.size();
       index += stride) {
    if (operands.contains(encode_ordered(type, components[index].bytes))) return true;
  }
  return false;
}

}  // namespace

ValueList evaluate_operands(const Condition& condition, Evaluator& evaluator) {
  ValueList values;
  for (const Expression& operand : condition.operands) {
    check_presence(values.emplace_back(evaluator.evaluate_expression(operand)), *condition.column, evaluator);
    if (!evaluator.charge_value(*operand.type, values.back())) return {};
  }
  if (!evaluator.get_status().ok()) return {};
  if (condition.has_list_operand) return split_value(*condition.operands[0].type, values[0].bytes);
  return values;
}

KeyList evaluate_partition_keys(const Restrictions& restrictions, Evaluator& evaluator) {
  const size_t column_count = restrictions.partition_key.size();
  KeyList keys =
      combine_operands(restrictions.partition_key, evaluator,
                       [&](std::string& key, const Condition& condition, const ValueList& values) {
                         append_partition_component(key, *condition.column->type, values[0].bytes, column_count);
                       });
  for (const std::string& key : keys) {
    if (key.empty()) evaluator.record_error(make_invalid_error("Key may not be empty"));
    if (key.size() > kMaxPartitionKeyBytes) {
      evaluator.record_error(
          make_invalid_error("Key length of {} is longer than maximum of {}", key.size(), kMaxPartitionKeyBytes));
    }
  }
  return keys;
}

TokenRange evaluate_token_range(const Restrictions& restrictions, Evaluator& evaluator) {
  TokenRange range;
  for (const Condition& bound : restrictions.token_bounds) {
    const ValueList operands = evaluate_operands(bound, evaluator);
    if (operands.empty()) break;
    const auto token = decode_number<tidemark::Token>(operands[0].bytes);
    if (bound.comparison == Comparison::kEqual) return {token, token};
    if (bound.is_lower_bound()) {
      if (!bound.is_inclusive() && token == TokenRange().last) return {0, -1};
      range.first = bound.is_inclusive() ? token : token + 1;
    } else if (token != TokenRange().first) {  // As an upper bound, the lowest token is the end of the ring.
      range.last = bound.is_inclusive() ? token : token - 1;
    }
  }
  return range;
}

KeyList evaluate_clustering_prefixes(const Restrictions& restrictions, Evaluator& evaluator) {
  KeyList keys = combine_operands(restrictions.clustering_prefix, evaluator,
                                  [](std::string& key, const Condition& condition, const ValueList& values) {
                                    for (size_t index = 0; index < values.size(); ++index) {
                                      const Column& column = condition.column[index];
                                      append_ordered(key, *column.type, values[index].bytes, column.is_descending);
                                    }
                                  });
  if (keys.size() > 1) sort_distinct(keys);
  return keys;
}

KeyList evaluate_scaled_clustering_prefixes(const Restrictions& restrictions, Evaluator& evaluator, KeyList& scales) {
  const auto append_operand = [](std::string& pairs, const Condition& condition, const ValueList& values) {
    for (size_t index = 0; index < values.size(); ++index) {
      const Column& column = condition.column[index];
      std::string key;
      std::string key_scales;
      append_ordered(key, *column.type, values[index].bytes, column.is_descending);
      if (column.has_key_scales) append_decimal_scales(key_scales, *column.type, values[index].bytes);
      append_sized(pairs, key);
      append_sized(pairs, key_scales);
    }
  };
  std::map<std::string, std::string> scales_by_key;
  for (const std::string& pairs : combine_operands(restrictions.clustering_prefix, evaluator, append_operand)) {
    std::string key;
    std::string key_scales;
    for (ByteReader reader(pairs); !reader.is_at_end();) {
      key += reader.read_sized();
      key_scales += reader.read_sized();
    }
    scales_by_key.emplace(std::move(key), std::move(key_scales));
  }
  KeyList keys;
  for (const auto& [key, key_scales] : scales_by_key) {
    keys.push_back(key);
    scales.push_back(key_scales);
  }
  return keys;
}

RangeList evaluate_clustering_ranges(const Restrictions& restrictions, const TableSchema& schema,
                                     Evaluator& evaluator) {
  absl::InlinedVector<ValueList, 2> bound_values;
  for (const Condition& bound : restrictions.clustering_bounds) {
    for (const Value& operand : evaluate_operands(bound, evaluator)) {
      bound_values.push_back(split_operand(bound, operand, evaluator));
    }
  }
  RangeList ranges;
  size_t size_bytes = 0;
  for (const std::string& prefix : evaluate_clustering_prefixes(restrictions, evaluator)) {
    if (!evaluator.get_status().ok()) break;
    if (restrictions.clustering_prefix_size == schema.clustering_count) {
      check_clustering_size(ranges.emplace_back(make_row_range(prefix)).start, evaluator);
      continue;
    }
    RangeList selected{make_clustering_range({prefix}, {prefix})};
    for (size_t index = 0; index < bound_values.size(); ++index) {
      selected = intersect_ranges(
          selected, compute_bound_ranges(prefix, restrictions.clustering_bounds[index], bound_values[index]));
    }
    for (ClusteringRange& range : selected) {
      check_clustering_size(range.start, evaluator);
      check_clustering_size(range.end, evaluator);
      size_bytes += range.start.size() + range.end.size();
      evaluator.charge_work(range.start.size() + range.end.size());
      ranges.push_back(std::move(range));
    }
    if (size_bytes > kMaxKeyCombinationBytes) {
      evaluator.record_error(make_invalid_error("The clustering ranges exceed {} bytes", kMaxKeyCombinationBytes));
    }
  }
  return ranges;
}

void check_clustering_size(std::string_view key, Evaluator& evaluator) {
  if (key.size() < kMaxClusteringKeyBytes) return;
  evaluator.record_error(make_invalid_error("Encoded clustering key length of {} is longer than maximum of {}",
                                            key.size(), kMaxClusteringKeyBytes - 1));
}

RowFilter::RowFilter(const std::vector<Condition>& conditions, Evaluator& evaluator) : conditions_(conditions) {
  for (const Condition& condition : conditions) {
    auto& operands = operands_.emplace_back();
    if (condition.target == Condition::Target::kElement) {
      const Value key = evaluator.evaluate_expression(condition.left.arguments[1]);
      const Value value = key.is_present() ? evaluator.evaluate_expression(condition.operands[0]) : key;
      if (!value.is_present()) {
        evaluator.record_error(make_invalid_error("Unsupported {} map {} for column {}",
                                                  value.is_null() ? "null" : "unset",
                                                  key.is_present() ? "value" : "key", condition.column->name));
      }
    }
    for (const Value& operand : evaluate_operands(condition, evaluator)) {
      operands.insert(encode_ordered(get_operand_type(condition), operand.bytes));
    }
    size_bytes_ += sizeof(operands) + operands.capacity() * sizeof(std::string);
    for (const std::string& operand : operands) size_bytes_ += operand.capacity();
  }
}

bool RowFilter::matches_row(Evaluator& evaluator) const {
  for (size_t index = 0; index < conditions_.size(); ++index) {
    const Value value = evaluator.evaluate_expression(conditions_[index].left);
    if (!evaluator.charge_value(*conditions_[index].left.type, value)) return false;
    if (!value.is_present() || !matches_value(conditions_[index], operands_[index], value.bytes)) return false;
  }
  return true;
}

}  // namespace tidemark::cql

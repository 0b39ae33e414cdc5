#include "cql/feed/range_bounds.h"

#include "cql/query/limits.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/value.h"
#include "model/row_key.h"

namespace tidemark::cql {
namespace {

struct ClusteringPrefix {
  std::vector<std::string> values;
  std::string key;  // Their encoding.
};

// Decodes the fewest valid values that cover `min_bytes` of `input`.
std::optional<ClusteringPrefix> decode_values(const TableSchema& table, std::string_view input, size_t min_bytes) {
  ClusteringPrefix prefix;
  while (prefix.key.size() < min_bytes) {
    if (prefix.values.size() == table.clustering_count) return std::nullopt;
    const Column& column = table.columns[table.partition_key_count + prefix.values.size()];
    std::optional<std::string> value = decode_ordered(input, *column.type, column.is_descending);
    if (!value || !validate_value(*column.type, *value).ok()) return std::nullopt;
    append_ordered(prefix.key, *column.type, *value, column.is_descending);
    prefix.values.push_back(*std::move(value));
  }
  return prefix;
}

// Returns the prefix whose rows end at `key`. get_prefix_end has removed an unknown number of its bytes 0xff.
std::optional<ClusteringPrefix> decode_prefix_end(const TableSchema& table, std::string_view key) {
  if (key.empty()) return ClusteringPrefix();
  for (const size_t padding_bytes : {size_t{32}, kMaxKeyValueBytes + 32}) {
    std::string input(key);
    --input.back();
    std::optional<ClusteringPrefix> prefix = decode_values(table, input.append(padding_bytes, '\xff'), key.size());
    if (prefix && get_prefix_end(prefix->key) == key) return prefix;
  }
  return std::nullopt;
}

// Returns the prefix whose rows begin at `key`. Drivers take an empty value for null, so it must be the only choice.
std::optional<ClusteringPrefix> decode_prefix_start(const TableSchema& table, std::string_view key) {
  std::optional<ClusteringPrefix> prefix = decode_values(table, key, key.size());
  if (!prefix || prefix->key != key) return std::nullopt;
  return !key.empty() && prefix->values.back().empty() && decode_prefix_end(table, key) ? std::nullopt : prefix;
}

}  // namespace

std::optional<std::pair<RangeBound, RangeBound>> decode_range_bounds(const TableSchema& table,
                                                                     const RangeTombstone& range) {
  std::optional<ClusteringPrefix> start = decode_prefix_start(table, range.start);
  const bool is_start_inclusive = start.has_value();
  if (!start) start = decode_prefix_end(table, range.start);
  std::optional<ClusteringPrefix> end = decode_prefix_end(table, range.end);
  bool is_end_inclusive = true;
  // The columns with an equality keep their values.
  if (!end || !range.start.starts_with(end->key)) {
    std::optional<ClusteringPrefix> next = decode_prefix_start(table, range.end);
    is_end_inclusive = !next;
    if (next) end = std::move(next);
  }
  if (!start || !end) return std::nullopt;
  return std::pair(RangeBound{std::move(start->values), is_start_inclusive},
                   RangeBound{std::move(end->values), is_end_inclusive});
}

}  // namespace tidemark::cql

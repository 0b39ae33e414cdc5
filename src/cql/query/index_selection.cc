#include "cql/query/index_selection.h"

#include <algorithm>

namespace tidemark::cql {
namespace {

TermSource get_term_source(const Condition& condition) {
  if (condition.target == Condition::Target::kElement) return TermSource::kMapEntries;
  if (condition.comparison == Comparison::kContainsKey) return TermSource::kMapKeys;
  return condition.comparison == Comparison::kContains ? TermSource::kElements : TermSource::kValue;
}

bool is_index_applicable(const SecondaryIndex& index, const Condition& condition) {
  return condition.column_count == 1 && condition.operands.size() == 1 && !condition.has_list_operand &&
         condition.column->index == index.column_index && get_term_source(condition) == index.source;
}

}  // namespace

bool has_indexes_for_all_filters(const Restrictions& restrictions, const TableSchema& schema) {
  const auto has_index = [&schema](const Condition& condition) {
    return std::ranges::any_of(schema.secondary_indexes,
                               [&](const SecondaryIndex& index) { return is_index_applicable(index, condition); });
  };
  if (!std::ranges::all_of(restrictions.filters, has_index)) return false;
  return !restrictions.partition_key.empty() || (std::ranges::all_of(restrictions.clustering_prefix, has_index) &&
                                                 std::ranges::all_of(restrictions.clustering_bounds, has_index));
}

}  // namespace tidemark::cql

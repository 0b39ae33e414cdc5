#include "cql/query/index_selection.h"

#include <algorithm>

#include "cql/query/index_terms.h"

namespace tidemark::cql {
namespace {

constexpr size_t kMaxLookupCount = 4;

TermSource get_condition_source(const Condition& condition) {
  if (condition.target == Condition::Target::kElement) return TermSource::kMapEntries;
  if (condition.comparison == Comparison::kContainsKey) return TermSource::kMapKeys;
  return condition.comparison == Comparison::kContains ? TermSource::kElements : TermSource::kValue;
}

bool is_index_applicable(const SecondaryIndex& index, const Condition& condition) {
  return condition.column_count == 1 && condition.operands.size() == 1 && !condition.has_list_operand &&
         condition.column->index == index.column_index && get_condition_source(condition) == index.source;
}

// Returns an empty string if an operand is null or unset, which the filter refuses.
std::string evaluate_term(const Condition& condition, TermSource source, Evaluator& evaluator) {
  const Type& type = *condition.column->type;
  std::string term;
  if (source == TermSource::kMapEntries) {
    const Value key = evaluator.evaluate_expression(condition.left.arguments[1]);
    if (!key.is_present() || !evaluator.charge_value(*type.parameters.front(), key)) return {};
    append_term(term, *type.parameters.front(), key.bytes);
  }
  const Type& operand_type = source == TermSource::kValue     ? type
                             : source == TermSource::kMapKeys ? *type.parameters.front()
                                                              : *type.parameters.back();
  const Value operand = evaluator.evaluate_expression(condition.operands.front());
  if (!operand.is_present() || !evaluator.charge_value(operand_type, operand)) return {};
  append_term(term, operand_type, operand.bytes);
  return term;
}

// A truncated term also stands for values on both sides of the bound.
void narrow_lookup(IndexLookup& lookup, const Condition& bound, const std::string& term) {
  const bool includes_term = bound.is_inclusive() || term.size() == kMaxTermBytes;
  if (bound.is_lower_bound()) {
    lookup.start_term = includes_term ? term : get_prefix_end(term);
  } else {
    lookup.end_term = includes_term ? get_prefix_end(term) : term;
  }
}

}  // namespace

std::vector<IndexLookup> evaluate_index_lookups(const Restrictions& restrictions, const TableSchema& schema,
                                                Evaluator& evaluator) {
  std::vector<IndexLookup> lookups;
  for (const Condition& condition : restrictions.filters) {
    const auto index = std::ranges::find_if(schema.secondary_indexes, [&](const SecondaryIndex& candidate) {
      return candidate.index_id && is_index_applicable(candidate, condition);
    });
    // The entries of a range are not ordered by partition.
    if (index == schema.secondary_indexes.end() || (condition.is_slice() && !restrictions.partition_key.empty()))
      continue;
    std::string term = evaluate_term(condition, index->source, evaluator);
    if (term.empty()) continue;
    if (!condition.is_slice()) {
      lookups.push_back({.index_id = *index->index_id, .is_single_term = true, .start_term = std::move(term)});
      continue;
    }
    if (lookups.empty() || lookups.back().index_id != *index->index_id) lookups.push_back({*index->index_id});
    narrow_lookup(lookups.back(), condition, term);
  }
  std::stable_partition(lookups.begin(), lookups.end(), std::mem_fn(&IndexLookup::is_single_term));
  lookups.resize(std::min(lookups.size(), kMaxLookupCount));
  return lookups;
}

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

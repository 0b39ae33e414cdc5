#pragma once

#include "cql/query/restrictions.h"
#include "model/read_request.h"

// Matches the conditions of a SELECT with the secondary indexes of its table.
namespace tidemark::cql {

// Whether every condition that would need ALLOW FILTERING has an index.
bool has_indexes_for_all_filters(const Restrictions& restrictions, const TableSchema& schema);

// Returns lookups that every row which passes the filters matches. Errors go to the evaluator.
std::vector<IndexLookup> evaluate_index_lookups(const Restrictions& restrictions, const TableSchema& schema,
                                                Evaluator& evaluator);

}  // namespace tidemark::cql

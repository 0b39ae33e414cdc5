#pragma once

#include "cql/query/restrictions.h"

// Matches the conditions of a SELECT with the secondary indexes of its table.
namespace tidemark::cql {

// Whether every condition that would need ALLOW FILTERING has an index.
bool has_indexes_for_all_filters(const Restrictions& restrictions, const TableSchema& schema);

}  // namespace tidemark::cql

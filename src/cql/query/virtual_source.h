#pragma once

#include <string>
#include <string_view>

#include "cql/query/plan.h"
#include "cql/query/virtual_table.h"
#include "model/read_request.h"

// Presents a virtual table as a store, so that one SELECT path serves both.
namespace tidemark::cql {

VirtualRead make_virtual_read(const StatementPlan& plan, const ReadRequest& request, Evaluator& evaluator);

// Returns the rows that `request` selects among `rows`, as the result of a read. Ignores the request's limits.
std::string encode_virtual_rows(const TableSchema& schema, const ReadRequest& request, const VirtualRows& rows);

}  // namespace tidemark::cql

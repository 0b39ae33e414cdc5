#pragma once

#include <string>
#include <string_view>

#include "model/record.h"
#include "serial/serial.pb.h"

namespace tidemark::cql {

// The serial::ConditionEvaluator: whether every test of the serialized ConditionSet holds for the read result `rows`.
// Thread-safe.
bool evaluate_conditions(std::string_view condition_set, std::string_view rows);

// Returns a ConditionSet that tests the same cells as the nonempty `condition_set`, and holds for no rows.
std::string make_false_conditions(std::string_view condition_set);

// The serial::TestedCellFinder. Any column can keep a row alive, so a test of its existence depends on all of them.
serial::Footprint find_tested_cells(std::string_view condition_set);

// Returns bytes that change with every write to the attribute's cells in `record`.
std::string compute_cell_fingerprint(std::string_view record, AttributeId attribute_id);

}  // namespace tidemark::cql

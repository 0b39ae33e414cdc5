#pragma once

#include "simulation/simulator.h"

namespace tidemark::simulation {

// Changes schemas, roles and rows on both sides of a recovery, may damage the surviving copy, and then merges the two
// sides. Throws Violation.
void run_schema_accident_scenario(Simulator& simulator);

}  // namespace tidemark::simulation

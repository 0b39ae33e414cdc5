#pragma once

#include "simulation/node.h"
#include "simulation/simulator.h"

namespace tidemark::simulation {

// One seed's run of conditional writes and serial reads under random faults. Throws Violation.
void run_serial_scenario(Simulator& simulator);

// A boot listener that serves conditional writes. An empty condition always holds.
void attach_serial_service(Node& node);

}  // namespace tidemark::simulation

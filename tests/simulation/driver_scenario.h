#pragma once

#include "simulation/node.h"
#include "simulation/simulator.h"

namespace tidemark::simulation {

// Lets the current boot of `node` answer conflict searches.
void attach_scrub_service(Node& node);

// Applications write each key twice through drivers, under node faults, client delays and client clock faults. Throws
// Violation if the first write wins where P6 or P9 forbids it, or if a call fails in a run without faults.
void run_driver_scenario(Simulator& simulator);

}  // namespace tidemark::simulation

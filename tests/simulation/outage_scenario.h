#pragma once

#include "simulation/simulator.h"

namespace tidemark::simulation {

// Stops one node at a time for so long that the other replicas close timestamps and purge without it, with or without
// further faults. Checks that they do, and that its return changes no answer.
void run_outage_scenario(Simulator& simulator);

// A replica is evicted, possibly during a move, and returns beside a lost disk or damaged table files.
void run_eviction_scenario(Simulator& simulator);

}  // namespace tidemark::simulation

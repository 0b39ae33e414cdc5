#pragma once

#include "simulation/simulator.h"

namespace tidemark::simulation {

// One seed's run of logged batches, deletes and table drops under random faults. Throws Violation unless each batch
// takes effect entirely or not at all, deletes stay in effect, and all intents and their tombstones disappear.
void run_batch_scenario(Simulator& simulator);

}  // namespace tidemark::simulation

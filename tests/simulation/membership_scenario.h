#pragma once

#include "simulation/simulator.h"

namespace tidemark::simulation {

// One seed's run: nodes are added, removed and replaced under load, with random faults and with a crash or a partition
// just after changes of the cluster record. The healed cluster must settle, be balanced and hold every acknowledged
// write, although removed nodes are erased. Throws Violation.
void run_membership_scenario(Simulator& simulator);

}  // namespace tidemark::simulation

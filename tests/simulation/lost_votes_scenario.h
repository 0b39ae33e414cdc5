#pragma once

#include "simulation/simulator.h"

namespace tidemark::simulation {

// The catalog workload, around the loss of both copies of the Paxos votes that a third replica has missed.
void run_lost_votes_scenario(Simulator& simulator);

}  // namespace tidemark::simulation

#pragma once

#include "simulation/simulator.h"

namespace tidemark::simulation {

// As run_replication_scenario, but instead of losing disks, several replicas meet I/O errors and lose blocks of their
// stores, logs and journals. Every record keeps one intact copy, so nothing may be lost (P12). Throws Violation.
void run_damage_scenario(Simulator& simulator);

// As run_damage_scenario, with a SealWorkload.
void run_seal_damage_scenario(Simulator& simulator);

}  // namespace tidemark::simulation

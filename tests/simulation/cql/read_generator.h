// Draws reads, each with the states of the model that explain its result. A new kind of read joins here.
#pragma once

#include "simulation/cql/features.h"
#include "simulation/cql/history.h"
#include "simulation/simulator.h"

namespace tidemark::simulation::application {

// Each fills `record`. Statements name their tables with the keyspace.
void generate_read(Record& record, const std::vector<const Partition*>& partitions, const Features& features,
                   Simulator& simulator);
void generate_partition_read(Record& record, const Partition& partition, Consistency consistency);
// `previous` has returned a paging state.
void generate_next_page(Record& record, const Record& previous);

// Selects rows by values that were written to `partitions`, in the table of one of them.
void generate_index_read(Record& record, const History& history, const std::vector<const Partition*>& partitions,
                         Simulator& simulator);

}  // namespace tidemark::simulation::application

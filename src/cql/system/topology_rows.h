#pragma once

#include <string_view>
#include <vector>

#include "cql/query/virtual_table.h"
#include "cql/session/topology.h"

namespace tidemark::cql {

// Returns the rows of system.local, system.peers or system.peers_v2.
std::vector<VirtualRow> make_topology_rows(std::string_view table_name, const Topology& topology);

}  // namespace tidemark::cql

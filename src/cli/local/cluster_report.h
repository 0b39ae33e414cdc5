#pragma once

#include "cli/local/local_cluster.h"

namespace tidemark::cli {

// Probes every node and prints its addresses and state to stdout, as a table or as JSON.
void print_cluster_report(const LocalCluster& cluster, bool is_json);

}  // namespace tidemark::cli

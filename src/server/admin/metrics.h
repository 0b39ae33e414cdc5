#pragma once

#include <string>

#include "server/admin/node_handles.h"

namespace tidemark::server {

// Returns this node's metrics in the Prometheus text format: at most about 1,200 series, whatever the numbers of tables
// and tenants. Blocks, and is called on an admin thread.
std::string format_metrics(const NodeHandles& node);

}  // namespace tidemark::server

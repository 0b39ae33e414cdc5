#pragma once

#include <string>

#include "server/admin/node_handles.h"

namespace tidemark::server {

// Returns this node's metrics in the Prometheus text format. The number of series does not depend on the data or on the
// clients. Blocks, and is called on an admin thread.
std::string format_metrics(const NodeHandles& node);

}  // namespace tidemark::server

#pragma once

#include <string>

#include "server/admin/admin.pb.h"

namespace tidemark::server {

// Returns a self-contained HTML page without scripts. Every string of the arguments appears as text.
std::string render_status_page(const ClusterStatus& status, const ActivityReport& activity);

// One sentence on ClusterStatus.tolerated_failure_count.
std::string describe_fault_tolerance(const ClusterStatus& status);

}  // namespace tidemark::server

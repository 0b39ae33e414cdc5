#pragma once

#include <string>

#include "server/admin/admin.pb.h"

namespace tidemark::server {

// Returns a self-contained HTML page without scripts. Every string of the arguments appears as text.
std::string render_status_page(const ClusterStatus& status, const TrafficHistory& history,
                               const ActivityReport& activity);

}  // namespace tidemark::server

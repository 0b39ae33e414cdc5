#pragma once

#include <string>

#include "server/admin/admin.pb.h"
#include "server/status/history.pb.h"

namespace tidemark::server {

// Returns an HTML page that loads nothing but kPageScript. Every string of the arguments appears as text.
std::string render_status_page(const ClusterStatus& status, const Diagnosis& diagnosis, const ActivityReport& activity);

}  // namespace tidemark::server

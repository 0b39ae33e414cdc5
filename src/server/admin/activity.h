#pragma once

#include "cql/session/statistics.h"
#include "server/admin/admin.pb.h"
#include "server/admin/node_handles.h"

// The CQL activity of this node. The functions block, and are called on admin threads.
namespace tidemark::server {

cql::SessionStatistics collect_session_statistics(const NodeHandles& node);

ActivityReport collect_activity(const NodeHandles& node);

}  // namespace tidemark::server

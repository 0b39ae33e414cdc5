#pragma once

#include "server/status/report_index.h"

// Every write needs a majority of each voting group of the time servers.
namespace tidemark::server {

// Whether `server`, a time server, counts toward the majority of the node `observer_id`.
[[nodiscard]] bool grants_leases_to(const NodeStatus& server, uint32_t observer_id, const ReportIndex& index);

// Returns 1 if the serving nodes keep their clocks when any one other node or region fails, 0 if not, and a negative
// number if the time servers have no majority. `status` lists the members of `record`.
[[nodiscard]] int count_tolerated_clock_failures(const cluster::ClusterRecord& record, const ReportIndex& index,
                                                 const ClusterStatus& status);

}  // namespace tidemark::server

#pragma once

#include <absl/status/status.h>

#include "cql/session/client_request.h"
#include "cql/session/statistics.h"

namespace tidemark::cql {

// Counts a finished statement request in `statistics` and in its tenant's counters.
void record_request(const ClientRequest& request, const absl::Status& status, Duration latency,
                    SessionStatistics& statistics);

}  // namespace tidemark::cql

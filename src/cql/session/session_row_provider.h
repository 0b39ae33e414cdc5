#pragma once

#include "cql/session/client_request.h"

namespace tidemark::cql {

// Returns the rows of the system table that `request` reads, as its role may see them: those of system_traces and
// system_views, or else those of a SystemRowProvider.
std::shared_ptr<VirtualRowProvider> create_row_provider(ClientRequest& request);

}  // namespace tidemark::cql

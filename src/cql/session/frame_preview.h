#pragma once

#include "cql/session/client_request.h"

namespace tidemark::cql {

// Returns a footprint that covers `request`, without parsing a statement or waiting for anything.
Footprint preview_footprint(const ClientRequest& request);

// Returns the tenant that is charged for the statement frame with `opcode` and `body`, in the same way. A superuser's
// batch belongs to the keyspace of its first statement.
const std::shared_ptr<Tenant>& preview_tenant(ClientState& client, Opcode opcode, std::string_view body);

}  // namespace tidemark::cql

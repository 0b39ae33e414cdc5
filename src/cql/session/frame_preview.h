#pragma once

#include "cql/session/client_request.h"

namespace tidemark::cql {

// Returns a footprint that covers `request`, without parsing a statement or waiting for anything.
Footprint preview_footprint(const ClientRequest& request);

// Returns the tenant that is charged for the statement frame with `opcode` and `body`, in the same way. A superuser's
// batch belongs to the keyspace of its first statement.
const std::shared_ptr<Tenant>& preview_tenant(ClientState& client, Opcode opcode, std::string_view body);

// Whether the statement frame is known to be a batch, INSERT, UPDATE or DELETE.
bool is_write_frame(ClientState& client, Opcode opcode, std::string_view body);

// Whether the statement frame is known to be a USE.
bool is_use_frame(ClientState& client, Opcode opcode, std::string_view body);

// Whether the frame is a query that is known to be a USE of `keyspace`, in the forms that drivers send.
bool is_use_of_keyspace(Opcode opcode, std::string_view body, std::string_view keyspace);

// Whether the frame is a query of the keyspace `system`, which describes the nodes. A driver sends such a query beside
// its application's requests, and closes the connection if it fails. So no stall or backlog refuses it.
bool is_topology_query(Opcode opcode, std::string_view body);

}  // namespace tidemark::cql

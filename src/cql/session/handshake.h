#pragma once

#include "cql/session/client_request.h"

// The messages that set up a connection. Each function answers `request`.
namespace tidemark::cql {

void handle_startup(ClientRequest& request);
void handle_auth_response(const RequestPointer& request);
void handle_register(ClientRequest& request);

}  // namespace tidemark::cql

#pragma once

#include "cql/session/client_request.h"

namespace tidemark::cql {

// Executes a BATCH message. Nothing is written unless all of its statements compile and are authorized.
ResultCoroutine handle_batch(ClientRequest& request);

}  // namespace tidemark::cql

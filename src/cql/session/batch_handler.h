#pragma once

#include "cql/session/client_request.h"

namespace tidemark::cql {

// Executes and answers a BATCH message. Nothing is written unless all of its statements compile and are authorized.
void handle_batch(const RequestPointer& request);

}  // namespace tidemark::cql

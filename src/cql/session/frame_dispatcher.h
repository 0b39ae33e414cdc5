#pragma once

#include <memory>
#include <string_view>

#include "cql/session/client_state.h"

namespace tidemark::cql {

// Splits `bytes` into frames and starts their requests. Keeps an incomplete frame in the client's state.
void dispatch_bytes(const std::shared_ptr<ClientState>& client, std::string_view bytes, Admission admission,
                    bool has_exact_end);

}  // namespace tidemark::cql

#pragma once

#include "catalog/paxos/register_client.h"

namespace tidemark::catalog {

// Runs Paxos for request.record().revision() and publishes the decided record, which may be a rival's. Retries after
// a preemption, with randomized backoff, for a bounded time. Ignores request.max_counted_records().
void run_proposal(const RegisterClient& client, RegisterKey key, ProposeRequest request,
                  Callback<ProposeReply> on_done);

}  // namespace tidemark::catalog

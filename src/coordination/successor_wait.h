#pragma once

#include "batch/intent.h"
#include "clock/version_clock.h"
#include "replication/shard_client.h"

namespace tidemark::coordination {

// Runs `on_superseded` once a remote replica has applied a successor of the late `part`, and this node's reads and the
// regional ones of its region see that successor. The part may then be acknowledged without being logged. Drops the
// callback if no successor commits within the request timeout. It never runs inside the call. Requires format 6.
void await_successor(replication::ShardClient& shard_client, const clock::AssignedVersion& assigned,
                     const batch::Part& part, Task on_superseded);

}  // namespace tidemark::coordination

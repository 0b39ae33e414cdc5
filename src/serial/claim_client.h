// The coordinator's side of a claim (docs/write-order.md). A claim, and the barrier of a list edit or a ballot, each
// reach two of the three acceptors, so one acceptor sees both of any two requests and refuses the second.
#pragma once

#include <vector>

#include "base/coroutine.h"
#include "batch/intent.h"
#include "clock/version_clock.h"
#include "serial/serial_client.h"

namespace tidemark::serial {

// Claims the interval of the uncertain arrival of `assigned` for `parts`, which carry its version. Yields kTimeout if
// the result depends on their order with a list edit, a ballot or another claimed write from that interval, and
// kOverloaded or kUnavailable if the acceptors cannot tell. After kSuccess they refuse such requests, the reserving
// writes of the interval have ended, and the caller must search the stored cells. `parts` must outlive the call.
Coroutine<replication::Outcome> claim_interval(SerialClient client, clock::AssignedVersion assigned,
                                               const std::vector<batch::Part>& parts, bool is_conditional);

}  // namespace tidemark::serial

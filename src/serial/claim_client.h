// The coordinator's side of a claim (docs/write-order.md). A claim is a barrier over an interval: each of the three
// origins reports what it has accepted and refuses the conflicting requests that follow, or its stream is sealed.
#pragma once

#include <vector>

#include "base/coroutine.h"
#include "batch/intent.h"
#include "clock/version_clock.h"
#include "serial/serial_client.h"

namespace tidemark::serial {

// Claims the interval of the uncertain arrival of `assigned` for `parts`, which carry its version. Yields kTimeout if
// the result depends on their order with a list edit, a ballot or another claimed write from that interval, and
// kOverloaded or kUnavailable if the acceptors cannot tell. After kSuccess, each conflicting write of the interval that
// ever takes effect is committed, and the caller must search the stored cells. `parts` must outlive the call.
Coroutine<replication::Outcome> claim_interval(SerialClient client, clock::AssignedVersion assigned,
                                               const std::vector<batch::Part>& parts, bool is_conditional);

}  // namespace tidemark::serial

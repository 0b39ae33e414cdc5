#pragma once

#include "base/scheduler.h"

namespace tidemark::cql {

// Spaces the rounds of one tenant that by itself saturates the node while other tenants use it too.
//
// A saturated loop works in batches of several milliseconds, and another tenant's write waits behind one at each of its
// steps. The pacer adjusts the interval between rounds until few of them find a loop behind, which leaves the node
// partly idle.
class OverloadPacer {
 public:
  // Called at each round while the tenant is paced. `lag` is the node's lag, or the round's own delay if that is
  // longer. Returns whether the tenant receives a quantum.
  bool allow_round(MonotonicTime now, Duration lag);

 private:
  Duration interval_{};
  MonotonicTime next_round_time_;
};

}  // namespace tidemark::cql

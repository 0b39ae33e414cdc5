// The timeouts on which the backup commands and the nodes must agree.
#pragma once

#include "base/scheduler.h"

namespace tidemark::backup {

// A node applies no request after this time.
inline constexpr Duration kRequestDeadline = std::chrono::seconds(25);
// A command waits for a reply for this long.
inline constexpr Duration kRequestTimeout = std::chrono::seconds(30);
// A restore dates its versions back by this much, which exceeds the age of a client's timely write.
inline constexpr std::chrono::seconds kRestoredVersionAge{1};
// A node ends a block of rows after this time.
inline constexpr Duration kBlockDuration = std::chrono::seconds(2);
// A node reads blocks for this long before it answers a request for files.
inline constexpr Duration kFileRequestDuration = std::chrono::seconds(1);

static_assert(kRequestDeadline < kRequestTimeout, "a node that has not answered can no longer apply the request");
static_assert(kFileRequestDuration + kBlockDuration < kRequestDeadline);

}  // namespace tidemark::backup

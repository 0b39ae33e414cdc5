#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "base/mutex.h"
#include "server/admin/erasure.pb.h"
#include "server/admin/node_handles.h"

namespace tidemark::server {

// What the requests of `tidemark erase` share with the thread that does the work. A restart forgets the progress.
struct ErasureState : std::enable_shared_from_this<ErasureState> {
  Mutex mutex;
  // Times of requests: up to which rows are to be purged and files rewritten, and up to which that is finished.
  ClockMicros purge_target_micros ABSL_GUARDED_BY(mutex) = 0;
  ClockMicros rewrite_target_micros ABSL_GUARDED_BY(mutex) = 0;
  ClockMicros purged_micros ABSL_GUARDED_BY(mutex) = 0;
  ClockMicros rewritten_micros ABSL_GUARDED_BY(mutex) = 0;
  MonotonicTime request_time ABSL_GUARDED_BY(mutex);
  bool is_running ABSL_GUARDED_BY(mutex) = false;
  std::string activity ABSL_GUARDED_BY(mutex);
};

// Starts the work unless it is running or finished, and returns its progress. The work stops at its next wait once no
// request has arrived for a minute. `node` must last until the process ends.
absl::StatusOr<ErasureReply> handle_erasure_request(const NodeHandles& node, const ErasureRequest& request,
                                                    ErasureState& state);

}  // namespace tidemark::server

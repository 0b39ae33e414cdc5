#pragma once

#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <utility>

#include "base/scheduler.h"

namespace tidemark {

using StatusCallback = Callback<absl::Status>;

// Adapts `on_done` to a function that yields an absl::StatusOr.
inline auto discard_value(StatusCallback on_done) {
  return [on_done = std::move(on_done)](const auto& result) mutable { on_done(result.status()); };
}

// Starts step number `index`, which calls its callback exactly once, possibly inside the call.
using IndexedStep = std::function<void(size_t index, StatusCallback on_done)>;

// Runs steps 0 to `step_count - 1`, at most `max_concurrency` at a time. Once all have ended, passes the first error or
// OK to `on_done`.
void run_steps(size_t step_count, size_t max_concurrency, IndexedStep step, StatusCallback on_done);

}  // namespace tidemark

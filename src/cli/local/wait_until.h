#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <thread>

#include "base/scheduler.h"

namespace tidemark::cli {

// Polls `condition` and returns whether it became true within `timeout`.
inline bool wait_until(Duration timeout, absl::FunctionRef<bool()> condition,
                       Duration interval = std::chrono::milliseconds(2)) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

}  // namespace tidemark::cli

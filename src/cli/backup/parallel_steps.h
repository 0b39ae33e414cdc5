#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <atomic>
#include <cstdint>
#include <string_view>

namespace tidemark::cli {

// Runs steps 0 to `step_count - 1` on `thread_count` threads and returns the first error, after which no step starts.
// Every 2 s it prints `activity`, the share of finished steps and, unless it is null, `row_count` to stderr.
absl::Status run_parallel_steps(std::string_view activity, size_t step_count, size_t thread_count,
                                absl::FunctionRef<absl::Status(size_t index)> run_step,
                                const std::atomic<uint64_t>* row_count = nullptr);

}  // namespace tidemark::cli

#include "cli/backup/parallel_steps.h"

#include <fmt/format.h>

#include <future>
#include <vector>

namespace tidemark::cli {

absl::Status run_parallel_steps(std::string_view activity, size_t step_count, size_t thread_count,
                                absl::FunctionRef<absl::Status(size_t index)> run_step,
                                const std::atomic<uint64_t>* row_count) {
  constexpr auto kProgressInterval = std::chrono::seconds(2);
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> finished_count = 0;
  const auto run_steps = [&] {
    for (size_t index = next_index++; index < step_count; index = next_index++) {
      if (absl::Status status = run_step(index); !status.ok()) {
        next_index = step_count;
        return status;
      }
      ++finished_count;
    }
    return absl::OkStatus();
  };
  std::vector<std::future<absl::Status>> results(std::min(thread_count, step_count));
  for (auto& result : results) result = std::async(std::launch::async, run_steps);

  absl::Status status;
  auto report_time = std::chrono::steady_clock::now() + kProgressInterval;
  for (auto& result : results) {
    for (; result.wait_until(report_time) == std::future_status::timeout; report_time += kProgressInterval) {
      fmt::print(stderr, "{}: {}%{}\n", activity, 100 * finished_count / step_count,
                 row_count == nullptr ? "" : fmt::format(", {} rows", row_count->load()));
    }
    status.Update(result.get());
  }
  return status;
}

}  // namespace tidemark::cli

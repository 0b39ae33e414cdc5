#include "base/concurrent_steps.h"

namespace tidemark {
namespace {

struct StepRun : std::enable_shared_from_this<StepRun> {
  size_t step_count = 0;
  size_t max_concurrency = 0;
  IndexedStep step;
  StatusCallback on_done;
  size_t started_count = 0;
  size_t finished_count = 0;
  bool is_starting = false;  // Keeps steps that end inside their call from recursing.
  absl::Status status;

  void start_steps() {
    if (std::exchange(is_starting, true)) return;
    while (started_count < step_count && started_count - finished_count < max_concurrency) {
      step(started_count++, [self = shared_from_this()](const absl::Status& step_status) {
        self->status.Update(step_status);
        ++self->finished_count;
        self->start_steps();
      });
    }
    is_starting = false;
    if (finished_count == step_count) on_done(status);
  }
};

}  // namespace

void run_steps(size_t step_count, size_t max_concurrency, IndexedStep step, StatusCallback on_done) {
  const auto run = std::make_shared<StepRun>();
  run->step_count = step_count;
  run->max_concurrency = max_concurrency;
  run->step = std::move(step);
  run->on_done = std::move(on_done);
  run->start_steps();
}

}  // namespace tidemark

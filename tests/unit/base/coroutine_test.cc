#include "base/coroutine.h"

#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <string>
#include <thread>
#include <vector>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// Each frame holds a copy of `token_`, so its use count shows how many frames exist.
class CoroutineTest : public ::testing::Test, protected Scheduler {
 protected:
  enum class Completion { kInsideCall, kLater, kDestroyedInsideCall };

  [[nodiscard]] MonotonicTime get_time() const override { return {}; }
  void schedule_task(Duration delay, Task task) override {
    total_delay_ += delay;
    defer_task(std::move(task));
  }
  void defer_task(Task task) override { tasks_.push_back(std::move(task)); }
  uint64_t generate_random() override { return 0; }

  Task take_task() {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }
  void run_tasks() {
    while (!tasks_.empty()) take_task()();
  }
  [[nodiscard]] long count_frames() const { return token_.use_count() - 1; }

  void echo_value(Completion completion, int value, Callback<int> on_done) {
    if (completion == Completion::kInsideCall) on_done(value);
    if (completion == Completion::kLater)
      defer_task([value, on_done = std::move(on_done)]() mutable { on_done(value); });
  }

  Coroutine<int> await_echo(Completion completion, int value) {
    const std::shared_ptr<int> token = token_;
    co_return co_await await_callback<int>([&](auto on_done) { echo_value(completion, value, std::move(on_done)); });
  }

  Coroutine<int> count_echoes(Completion completion, int echo_count) {
    const std::shared_ptr<int> token = token_;
    int sum = 0;
    for (int index = 0; index < echo_count; ++index) {
      const int value = co_await await_echo(completion, 1);
      sum += value;
    }
    co_return sum;
  }

  Coroutine<int> sum_concurrently(std::vector<Completion> completions) {
    const std::shared_ptr<int> token = token_;
    int sum = 0;
    CallbackGroup group;
    for (const Completion completion : completions)
      start_coroutine(await_echo(completion, 1), group.make_callback([&](int value) { sum += value; }));
    co_await group.wait_for_all();
    echo_value(Completion::kLater, 100, group.make_callback([&](int value) { sum += value; }));
    co_await group.wait_for_all();
    co_return sum;
  }

  Coroutine<absl::StatusOr<std::unique_ptr<int>>> make_pointer(int value) {
    co_await sleep_for(*this, 5ms);
    if (value < 0) co_return absl::InvalidArgumentError("negative value");
    co_return std::make_unique<int>(value);
  }

  Coroutine<absl::Status> store_value(int value) {
    TIDEMARK_CO_ASSIGN_OR_RETURN(const std::unique_ptr<int> pointer, co_await make_pointer(value));
    result_ = *pointer;
    co_return absl::OkStatus();
  }

  Coroutine<absl::Status> store_values(std::vector<int> values) {
    for (const int value : values) TIDEMARK_CO_RETURN_IF_ERROR(co_await store_value(value));
    co_return absl::OkStatus();
  }

  void start_and_store(Coroutine<int> coroutine) {
    start_coroutine(std::move(coroutine), [this](int value) { result_ = value; });
  }

  const std::shared_ptr<int> token_ = std::make_shared<int>();
  std::optional<int> result_;
  Duration total_delay_{};
  std::deque<Task> tasks_;
};

TEST_F(CoroutineTest, DoesNotRunUnlessStarted) {
  { const Coroutine<int> coroutine = await_echo(Completion::kLater, 7); }
  EXPECT_TRUE(tasks_.empty());
}

TEST_F(CoroutineTest, ResumesAfterCallback) {
  start_and_store(await_echo(Completion::kLater, 7));
  EXPECT_EQ(result_, std::nullopt);
  run_tasks();
  EXPECT_EQ(result_, 7);
  EXPECT_EQ(count_frames(), 0);
}

TEST_F(CoroutineTest, KeepsStackBoundedOverManyCompletions) {
  constexpr int kEchoCount = 1'000'000;
  for (const Completion completion : {Completion::kInsideCall, Completion::kLater}) {
    result_.reset();
    start_and_store(count_echoes(completion, kEchoCount));
    run_tasks();
    EXPECT_EQ(result_, kEchoCount);
  }
}

TEST_F(CoroutineTest, DestroysChainWithItsCallback) {
  start_and_store(count_echoes(Completion::kLater, 2));
  take_task()();
  EXPECT_EQ(count_frames(), 2);
  tasks_.clear();
  EXPECT_EQ(count_frames(), 0);
  EXPECT_EQ(result_, std::nullopt);
}

TEST_F(CoroutineTest, DestroysChainIfCallbackIsDestroyedInsideCall) {
  start_and_store(count_echoes(Completion::kDestroyedInsideCall, 2));
  EXPECT_EQ(count_frames(), 0);
  EXPECT_EQ(result_, std::nullopt);
}

TEST_F(CoroutineTest, DestroysFramesBeforeTheHandlerOfTheirResult) {
  long frame_count = -1;
  start_coroutine(count_echoes(Completion::kLater, 1),
                  [owner = std::shared_ptr<void>(nullptr, [&](void*) { frame_count = count_frames(); })](int) {});
  tasks_.clear();
  EXPECT_EQ(frame_count, 0);
}

TEST_F(CoroutineTest, WaitsForAllCallbacksOfGroup) {
  start_and_store(sum_concurrently({Completion::kLater, Completion::kInsideCall, Completion::kLater}));
  EXPECT_EQ(tasks_.size(), 2);
  run_tasks();
  EXPECT_EQ(result_, 103);
  EXPECT_EQ(count_frames(), 0);
}

TEST_F(CoroutineTest, KeepsAbandonedChainUntilTheLastCallbackOfItsGroup) {
  start_and_store(sum_concurrently({Completion::kDestroyedInsideCall, Completion::kLater, Completion::kLater}));
  take_task();
  EXPECT_EQ(count_frames(), 2);
  take_task()();
  EXPECT_EQ(count_frames(), 0);
  EXPECT_TRUE(tasks_.empty());
  EXPECT_EQ(result_, std::nullopt);
}

TEST_F(CoroutineTest, ReturnsFirstErrorAfterSleeping) {
  absl::Status status;
  start_coroutine(store_values({1, -2, 3}), [&](const absl::Status& result) { status = result; });
  run_tasks();
  EXPECT_TRUE(absl::IsInvalidArgument(status));
  EXPECT_EQ(result_, 1);
  EXPECT_EQ(total_delay_, 10ms);
}

TEST_F(CoroutineTest, OutlivesTheThreadThatStartedIt) {
  std::thread([this] { start_and_store(count_echoes(Completion::kLater, 2)); }).join();
  std::thread([this] { tasks_.clear(); }).join();
  EXPECT_EQ(count_frames(), 0);
}

}  // namespace
}  // namespace tidemark

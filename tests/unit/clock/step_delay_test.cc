#include "clock/step_delay.h"

#include <gtest/gtest.h>

namespace tidemark::clock {
namespace {

using namespace std::chrono_literals;

class StepDelayTest : public testing::Test {
 protected:
  // Returns the delay of a preparation with the server `next_id`, which is then cancelled.
  Duration prepare_and_cancel(uint32_t next_id) {
    cluster::TimeServerSet preparation = servers_;
    preparation.set_epoch(servers_.epoch() + 1);
    preparation.add_next_node_ids(next_id);
    const MonotonicTime due_time = delay_.track_step(servers_, preparation, now_);
    EXPECT_EQ(delay_.track_step(servers_, preparation, now_ + 1ms), due_time);
    delay_.track_step(preparation, std::nullopt, due_time);
    servers_.set_epoch(preparation.epoch() + 1);
    return due_time - std::exchange(now_, due_time + 1s);
  }

  StepDelay delay_;
  cluster::TimeServerSet servers_;
  MonotonicTime now_;
};

TEST_F(StepDelayTest, CancelledPreparationBacksOffButAnotherOneDoesNot) {
  for (const Duration expected : {0s, 1s, 2s, 4s}) EXPECT_EQ(prepare_and_cancel(4), expected);
  EXPECT_EQ(prepare_and_cancel(5), 0s);
}

TEST_F(StepDelayTest, SecondFailureOfRecoveredServerIsNotDelayed) {
  EXPECT_EQ(prepare_and_cancel(4), 0s);
  delay_.track_step(servers_, std::nullopt, now_);
  EXPECT_EQ(prepare_and_cancel(4), 0s);
}

}  // namespace
}  // namespace tidemark::clock

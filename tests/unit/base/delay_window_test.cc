#include "base/delay_window.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMebibyte = size_t{1} << 20;

TEST(DelayWindowTest, ConvergesOnWhatTheBottleneckCompletesWithinTheTarget) {
  for (const size_t mebibytes_per_second : {5, 100}) {
    DelayWindow window(400ms, 4 * kMebibyte, 1024 * kMebibyte);
    for (int round = 0; round < 8; ++round) {
      const size_t size_bytes = window.get_limit_bytes();
      window.record_latency(size_bytes, Duration(1s) * size_bytes / (mebibytes_per_second * kMebibyte));
    }
    EXPECT_NEAR(window.get_limit_bytes(), 0.4 * mebibytes_per_second * kMebibyte, 1024);
  }
}

TEST(DelayWindowTest, UnusedWindowNeitherGrowsNorShrinks) {
  DelayWindow window(400ms, 4 * kMebibyte, 64 * kMebibyte);
  for (const Duration latency : {1ms, 140ms, 399ms}) window.record_latency(kMebibyte, latency);
  EXPECT_EQ(window.get_limit_bytes(), 4 * kMebibyte);
}

TEST(DelayWindowTest, StaysWithinItsBounds) {
  DelayWindow window(400ms, 4 * kMebibyte, 6 * kMebibyte);
  window.record_latency(4 * kMebibyte, 0ms);
  EXPECT_EQ(window.get_limit_bytes(), 6 * kMebibyte);
  window.record_refusal(6 * kMebibyte);
  EXPECT_EQ(window.get_limit_bytes(), 3 * kMebibyte);
  window.record_latency(100, 1h);
  EXPECT_EQ(window.get_limit_bytes(), DelayWindow::kMinBytes);
}

}  // namespace
}  // namespace tidemark

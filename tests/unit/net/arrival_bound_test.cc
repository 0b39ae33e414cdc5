#include "net/arrival_bound.h"

#include <gtest/gtest.h>

namespace tidemark::net {
namespace {

using namespace std::chrono_literals;

TEST(ArrivalBoundTest, RisesOnlyBeyondTheBytesThatWereQueued) {
  ArrivalBound bound;
  bound.record_queue(MonotonicTime(1s), 0);
  bound.record_queue(MonotonicTime(2s), 100);
  bound.consume_bytes(60);
  bound.record_queue(MonotonicTime(3s), 90);
  EXPECT_EQ(bound.get_min_time(), MonotonicTime(1s));
  bound.consume_bytes(40);
  EXPECT_EQ(bound.get_min_time(), MonotonicTime(2s));
  bound.consume_bytes(49);
  EXPECT_EQ(bound.get_min_time(), MonotonicTime(2s));
  bound.consume_bytes(1);
  EXPECT_EQ(bound.get_min_time(), MonotonicTime(3s));
}

}  // namespace
}  // namespace tidemark::net

#include "storage/engine/large_read_scope.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

#include "storage/engine/block_allocator.h"

namespace tidemark::storage {
namespace {

constexpr size_t kLargeBytes = size_t{1} << 20;

TEST(LargeReadScopeTest, OnlyALargeBlockTakesAPermitAndOnlyOne) {
  LargeReadPermits permits{.free_count = 2};
  {
    const LargeReadScope scope(permits);
    LargeReadScope::reserve_bytes(4096);
    EXPECT_EQ(permits.free_count, 2);
    const auto allocator = make_block_allocator();
    for (int index = 0; index < 3; ++index) allocator->Deallocate(allocator->Allocate(kLargeBytes));
    EXPECT_EQ(permits.free_count, 1);
  }
  LargeReadScope::reserve_bytes(kLargeBytes);
  EXPECT_EQ(permits.free_count, 2);
}

TEST(LargeReadScopeTest, OnePermitSerializesLargeReads) {
  LargeReadPermits permits{.free_count = 1};
  std::atomic<int> running_count = 0;
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < 20; ++index) {
        const LargeReadScope scope(permits);
        LargeReadScope::reserve_bytes(kLargeBytes);
        EXPECT_EQ(++running_count, 1);
        std::this_thread::yield();
        --running_count;
      }
    });
  }
}

}  // namespace
}  // namespace tidemark::storage

#include "storage/spill_region.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <span>

namespace tidemark::storage {
namespace {

SpillRegion& get_region() {
  static SpillRegion region(std::filesystem::temp_directory_path());
  return region;
}

std::span<char> allocate_filled_buffer(size_t size_bytes, char byte) {
  const std::span buffer(static_cast<char*>(get_region().allocate_buffer(size_bytes)), size_bytes);
  std::ranges::fill(buffer, byte);
  return buffer;
}

TEST(SpillRegionTest, EvictionKeepsTheContents) {
  constexpr size_t kBufferBytes = size_t{64} << 20;
  const std::span<char> buffer = allocate_filled_buffer(kBufferBytes, 'a');
  get_region().evict_pages();
  EXPECT_EQ(std::ranges::count(buffer, 'a'), kBufferBytes);
  get_region().release_buffer(buffer.data());
}

TEST(SpillRegionTest, ReusesOnlyGapsThatFit) {
  constexpr size_t kBufferBytes = 100'000;
  const std::span<char> first = allocate_filled_buffer(kBufferBytes, 'a');
  const std::span<char> second = allocate_filled_buffer(kBufferBytes, 'b');
  get_region().release_buffer(first.data());
  const std::span<char> larger = allocate_filled_buffer(2 * kBufferBytes, 'c');
  const std::span<char> equal = allocate_filled_buffer(kBufferBytes, 'd');
  EXPECT_EQ(equal.data(), first.data());
  EXPECT_EQ(std::ranges::count(second, 'b'), kBufferBytes);
  for (const std::span<char> buffer : {second, larger, equal}) get_region().release_buffer(buffer.data());
  EXPECT_EQ(get_region().get_allocated_bytes(), 0);
}

}  // namespace
}  // namespace tidemark::storage

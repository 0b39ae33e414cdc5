#include "base/checksum.h"

#include <gtest/gtest.h>

#include <array>
#include <string>

namespace tidemark {
namespace {

#ifdef __x86_64__
TEST(ChecksumTest, LeavesTheUpperHalvesOfTheVectorRegistersZero) {
  if (!__builtin_cpu_supports("avx")) GTEST_SKIP() << "the processor lacks AVX";
  const std::string bytes(1000, 'x');  // XXH3 uses vector instructions above 240 bytes.
  std::array<uint64_t, 8> upper_words{};
  asm volatile("vzeroupper" ::: "memory");
  const uint64_t checksum = compute_checksum(bytes);
  asm volatile(
      "vextractf128 $1, %%ymm0, (%0); vextractf128 $1, %%ymm1, 16(%0);"
      "vextractf128 $1, %%ymm2, 32(%0); vextractf128 $1, %%ymm3, 48(%0)" ::"r"(upper_words.data())
      : "memory");
  EXPECT_EQ(upper_words, (std::array<uint64_t, 8>{}));
  EXPECT_NE(checksum, compute_checksum(bytes + "x"));
}
#endif

}  // namespace
}  // namespace tidemark

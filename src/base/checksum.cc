#include "base/checksum.h"

#include <xxhash.h>

#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redefines XXH3_64bits.
#endif

namespace tidemark {

uint64_t compute_checksum(std::string_view bytes) {
  const uint64_t checksum = XXH3_64bits(bytes.data(), bytes.size());
#ifdef __x86_64__
  // libxxhash 0.8.1 leaves the upper halves of the vector registers in use. On recent Intel processors, each later
  // switch of this thread between SSE code and glibc's AVX code then takes 75 ns. See journal/vector-state.md.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper" ::: "memory");
#endif
  return checksum;
}

}  // namespace tidemark

#include "base/checksum.h"

#include <xxhash.h>

#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redefines XXH3_64bits.
#endif

namespace tidemark {

uint64_t compute_checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace tidemark

#pragma once

#include <cstdint>
#include <string_view>

namespace tidemark {

// XXH3-64, with the widest vector instructions that the processor has.
uint64_t compute_checksum(std::string_view bytes);

}  // namespace tidemark

#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"

// Integers that are encoded big-endian sort bytewise.
namespace tidemark {

inline uint32_t swap_bytes(uint32_t value) { return __builtin_bswap32(value); }
inline uint64_t swap_bytes(uint64_t value) { return __builtin_bswap64(value); }

template <typename Integer>
void append_big_endian(std::string& output, Integer value) {
  append_fixed(output, swap_bytes(value));
}

template <typename Integer>
Integer read_big_endian(ByteReader& reader) {
  return swap_bytes(reader.read_fixed<Integer>());
}

}  // namespace tidemark

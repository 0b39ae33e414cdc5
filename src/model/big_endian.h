#pragma once

#include <bit>
#include <cstdint>
#include <string>

#include "base/bytes.h"

// Integers that are encoded big-endian sort bytewise.
namespace tidemark {

template <typename Number>
Number swap_bytes(Number value) {
  if constexpr (sizeof(Number) == 8) {
    return std::bit_cast<Number>(__builtin_bswap64(std::bit_cast<uint64_t>(value)));
  } else if constexpr (sizeof(Number) == 4) {
    return std::bit_cast<Number>(__builtin_bswap32(std::bit_cast<uint32_t>(value)));
  } else if constexpr (sizeof(Number) == 2) {
    return std::bit_cast<Number>(__builtin_bswap16(std::bit_cast<uint16_t>(value)));
  } else {
    return value;
  }
}

template <typename Integer>
void append_big_endian(std::string& output, Integer value) {
  append_fixed(output, swap_bytes(value));
}

template <typename Integer>
Integer read_big_endian(ByteReader& reader) {
  return swap_bytes(reader.read_fixed<Integer>());
}

}  // namespace tidemark

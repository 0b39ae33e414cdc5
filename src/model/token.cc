#include "model/token.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#include "base/bytes.h"

// MurmurHash3 x64 128 with seed 0. No library implements Cassandra's variant, which sign-extends the tail bytes.
namespace tidemark {
namespace {

constexpr uint64_t kFirstMultiplier = 0x87c37b91114253d5;
constexpr uint64_t kSecondMultiplier = 0x4cf5ad432745937f;

uint64_t mix_low_word(uint64_t word) { return std::rotl(word * kFirstMultiplier, 31) * kSecondMultiplier; }
uint64_t mix_high_word(uint64_t word) { return std::rotl(word * kSecondMultiplier, 33) * kFirstMultiplier; }

uint64_t finalize_word(uint64_t word) {
  word = (word ^ (word >> 33)) * 0xff51afd7ed558ccd;
  word = (word ^ (word >> 33)) * 0xc4ceb9fe1a85ec53;
  return word ^ (word >> 33);
}

// Combines up to 8 `bytes`. Each byte's sign extension inverts all higher bytes.
uint64_t load_tail_word(std::string_view bytes) {
  constexpr uint64_t kLowBits = 0x0101010101010101;
  uint64_t word = 0;
  if (bytes.size() == sizeof(word)) {
    std::memcpy(&word, bytes.data(), sizeof(word));
  } else {
    for (size_t index = 0; index < bytes.size(); ++index)
      word |= uint64_t{static_cast<uint8_t>(bytes[index])} << (8 * index);
  }
  const uint64_t lower_sign_counts = (word >> 7 & kLowBits) * (kLowBits << 8);
  return word ^ (lower_sign_counts & kLowBits) * 0xff;
}

}  // namespace

[[gnu::flatten]] Token compute_token(std::string_view partition_key) {
  uint64_t low = 0;
  uint64_t high = 0;
  ByteReader reader(partition_key);
  while (reader.get_remaining().size() >= 16) {
    low = (std::rotl(low ^ mix_low_word(reader.read_fixed<uint64_t>()), 27) + high) * 5 + 0x52dce729;
    high = (std::rotl(high ^ mix_high_word(reader.read_fixed<uint64_t>()), 31) + low) * 5 + 0x38495ab5;
  }
  low ^= mix_low_word(load_tail_word(reader.read_bytes(std::min<size_t>(8, reader.get_remaining().size()))));
  high ^= mix_high_word(load_tail_word(reader.read_remaining()));

  low ^= partition_key.size();
  high ^= partition_key.size();
  low += high;
  high += low;
  const auto token = static_cast<Token>(finalize_word(low) + finalize_word(high));
  // Cassandra reserves the minimum for the start of the ring.
  return token == std::numeric_limits<Token>::min() ? std::numeric_limits<Token>::max() : token;
}

}  // namespace tidemark

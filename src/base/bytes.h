#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace tidemark {

static_assert(std::endian::native == std::endian::little, "fixed-width integers are stored little-endian");

inline constexpr size_t kMaxVarintBytes = 10;

// Stores `value` as LEB128 at `position`, which has room for kMaxVarintBytes. Returns the end.
inline char* store_varint(char* position, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *position++ = static_cast<char>(value | 0x80);
  *position++ = static_cast<char>(value);
  return position;
}

// Appends `value` as LEB128.
inline void append_varint(std::string& output, uint64_t value) {
  if (value < 0x80) return output.push_back(static_cast<char>(value));
  std::array<char, kMaxVarintBytes> bytes{};
  output.append(bytes.data(), store_varint(bytes.data(), value) - bytes.data());
}

// Appends `value` little-endian.
template <typename Integer>
void append_fixed(std::string& output, Integer value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

// Appends the varint length of `bytes`, then `bytes`.
inline void append_sized(std::string& output, std::string_view bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

// Decodes what the append functions encode. A read past the end returns zero or an empty view, consumes the input and
// makes is_ok() false, so a caller checks once after its last read. The input must outlive the returned views.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  uint64_t read_varint() {
    uint64_t value = 0;
    for (size_t index = 0; index < input_.size() && index < kMaxVarintBytes; ++index) {
      const auto byte = static_cast<uint8_t>(input_[index]);
      value |= static_cast<uint64_t>(byte & 0x7f) << (7 * index);
      if (byte < 0x80) {
        input_.remove_prefix(index + 1);
        return value;
      }
    }
    set_failed();
    return 0;
  }

  template <typename Integer>
  Integer read_fixed() {
    Integer value{};
    const std::string_view bytes = read_bytes(sizeof(value));
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof(value));
    return value;
  }

  std::string_view read_bytes(size_t size_bytes) {
    if (size_bytes > input_.size()) {
      set_failed();
      return {};
    }
    const std::string_view bytes = input_.substr(0, size_bytes);
    input_.remove_prefix(size_bytes);
    return bytes;
  }

  std::string_view read_sized() { return read_bytes(read_varint()); }
  std::string_view read_remaining() { return read_bytes(input_.size()); }

  void set_failed() {
    is_ok_ = false;
    input_ = {};
  }

  [[nodiscard]] std::string_view get_remaining() const { return input_; }
  [[nodiscard]] bool is_at_end() const { return input_.empty(); }
  [[nodiscard]] bool is_ok() const { return is_ok_; }

 private:
  std::string_view input_;
  bool is_ok_ = true;
};

}  // namespace tidemark

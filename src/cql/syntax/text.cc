#include "cql/syntax/text.h"

#include <absl/strings/ascii.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <cstdint>
#include <cstring>

namespace tidemark::cql {

bool is_ascii(std::string_view text) {
  uint64_t bits = 0;
  for (; text.size() >= sizeof(bits); text.remove_prefix(sizeof(bits))) {
    uint64_t word = 0;
    std::memcpy(&word, text.data(), sizeof(word));
    bits |= word;
  }
  for (const char byte : text) bits |= static_cast<uint8_t>(byte);
  return (bits & 0x8080808080808080) == 0;
}

bool is_valid_utf8(std::string_view text) {
  return is_ascii(text) ||
         google::protobuf::internal::IsStructurallyValidUTF8(text.data(), static_cast<int>(text.size()));
}

bool starts_with_pattern(std::string_view text, std::string_view pattern) {
  return text.size() >= pattern.size() &&
         std::equal(pattern.begin(), pattern.end(), text.begin(), [](char expected, char actual) {
           if (expected == 'x') return absl::ascii_isxdigit(actual);
           return expected == '9' ? absl::ascii_isdigit(actual) : expected == absl::ascii_toupper(actual);
         });
}

}  // namespace tidemark::cql

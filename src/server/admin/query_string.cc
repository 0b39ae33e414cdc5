#include "server/admin/query_string.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

namespace tidemark::server {

std::string find_query_value(std::string_view query, std::string_view name) {
  const std::string text = fmt::format("&{}&", query);
  const size_t name_index = text.find(fmt::format("&{}=", name));
  if (name_index == std::string::npos) return "";
  std::string value;
  for (size_t index = name_index + name.size() + 2; text[index] != '&'; ++index) {
    if (text[index] == '%' && absl::ascii_isxdigit(text[index + 1]) && absl::ascii_isxdigit(text[index + 2])) {
      value += absl::HexStringToBytes(text.substr(index + 1, 2));
      index += 2;
    } else {
      value += text[index] == '+' ? ' ' : text[index];
    }
  }
  return value;
}

std::string encode_query_value(std::string_view value) {
  std::string text;
  for (const char character : value) {
    text += absl::ascii_isalnum(character) ? std::string(1, character)
                                           : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  return text;
}

}  // namespace tidemark::server

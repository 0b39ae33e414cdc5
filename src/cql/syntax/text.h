#pragma once

#include <absl/strings/string_view.h>

#include <string_view>

namespace tidemark::cql {

inline absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }

// Refuses overlong forms, surrogates and code points above U+10FFFF.
bool is_valid_utf8(std::string_view text);

bool is_ascii(std::string_view text);

// Whether `text` starts with `pattern`, in which 'x' stands for a hexadecimal digit and '9' for a decimal digit.
bool starts_with_pattern(std::string_view text, std::string_view pattern);

inline constexpr std::string_view kUuidPattern = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
inline constexpr std::string_view kIsoDurationPattern = "P9999-99-99T99:99:99";

}  // namespace tidemark::cql

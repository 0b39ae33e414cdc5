#pragma once

#include <string>
#include <string_view>

namespace tidemark::server {

// Returns the decoded value of the first parameter `name` in the query of a URL, or an empty string.
std::string find_query_value(std::string_view query, std::string_view name);

std::string encode_query_value(std::string_view value);

}  // namespace tidemark::server

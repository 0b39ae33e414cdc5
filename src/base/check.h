#pragma once

#include <fmt/format.h>

#include <string>

namespace tidemark {

// Prints the violated invariant to stderr and aborts the process.
[[noreturn]] void fail_check(const char* file, int line, const char* condition, const std::string& message);

}  // namespace tidemark

// Checks an invariant in every build type. The remaining arguments are a fmt format string and its values.
#define TIDEMARK_CHECK(condition, ...)                                                  \
  do {                                                                                  \
    if (!(condition)) [[unlikely]] {                                                    \
      ::tidemark::fail_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                   \
  } while (false)

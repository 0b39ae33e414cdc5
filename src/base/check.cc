#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace tidemark {

void fail_check(const char* file, int line, const char* condition, const std::string& message) {
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace tidemark

#include "support/temporary_directory.h"

#include <cerrno>
#include <cstdlib>
#include <string>
#include <system_error>

#include "base/check.h"

namespace tidemark::test {

TemporaryDirectory::TemporaryDirectory() {
  std::string pattern = std::filesystem::temp_directory_path() / "tidemark-test-XXXXXX";
  TIDEMARK_CHECK(mkdtemp(pattern.data()) != nullptr, "mkdtemp({}) failed with errno={}", pattern, errno);
  path_ = pattern;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored_error;
  std::filesystem::remove_all(path_, ignored_error);
}

}  // namespace tidemark::test

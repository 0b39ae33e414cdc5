#include "storage/disk_errors.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace tidemark::storage {

bool check_disk_write(const absl::Status& status) {
  if (status.ok()) return true;
  if (absl::IsResourceExhausted(status)) return false;
  spdlog::critical("stopping after a disk error: {}", std::string(status.message()));
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tidemark::storage

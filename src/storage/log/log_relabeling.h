#pragma once

#include <absl/status/status.h>

#include <string>

#include "storage/file_system.h"

namespace tidemark::storage {

// Changes the disk id of a log that is not open, which seeds the checksum of every record. Positions and boots stay.
// Does nothing if the log has `disk_id`. Needs free space for one segment. After a crash or an error, the log's records
// appear damaged until the call has been repeated.
absl::Status relabel_log(FileSystem& file_system, const std::string& directory, uint64_t disk_id);

}  // namespace tidemark::storage

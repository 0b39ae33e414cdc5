#pragma once

#include <string>

#include "backup/backup.pb.h"

namespace tidemark::backup {

// Names a part of `schema` that only a cluster in format 5 can hold, or returns an empty string. A node of release 0.5
// would accept its descriptor, and ignore what it does not know.
std::string find_format_5_feature(const Schema& schema);

}  // namespace tidemark::backup

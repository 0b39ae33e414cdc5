// Resolves DNS names through one cache per process. Thread-safe. Numeric hosts need no look-up.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "base/scheduler.h"

namespace tidemark::net {

// Returns the numeric address of `host`: always the same of several, and preferably IPv4. Blocks.
absl::StatusOr<std::string> resolve_host(const std::string& host);

// Returns the last address that `host` had, without blocking, and starts a look-up if the last one is older than
// `max_age`. Until a look-up has succeeded it returns the last failure, or NotFound while the first one runs.
absl::StatusOr<std::string> find_cached_host(const std::string& host, Duration max_age = std::chrono::seconds(2));

}  // namespace tidemark::net

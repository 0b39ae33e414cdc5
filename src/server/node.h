#pragma once

#include <absl/status/status.h>

#include "server/config.h"

namespace tidemark::server {

// Runs one node until SIGTERM or SIGINT, then drains it and returns OK. Call it before the process starts any thread,
// because it blocks those signals. Returns a one-line error if the node cannot start, for example because a port is in
// use or the data directory is locked or has an unknown format. If the disk turns out to be old or corrupt, the node
// sets its data aside and restarts empty in the same process.
absl::Status run_node(const Config& config);

}  // namespace tidemark::server

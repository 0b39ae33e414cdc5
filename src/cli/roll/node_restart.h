#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

#include "base/scheduler.h"
#include "server/admin/admin.pb.h"

namespace tidemark::cli {

// Runs `command` with /bin/sh once for each node, concurrently, with its output on stderr. The node is named only in
// environment variables, so no value from the cluster is parsed as shell code. Waits for all commands, and fails if one
// does, or runs for longer than `timeout`. Such a command is not ended, since it may be installing a package.
absl::Status restart_with_command(const std::string& command, const std::vector<server::NodeStatus>& nodes,
                                  const std::string& release, Duration timeout);

// Whether a TCP connection to the node's CQL address succeeds within 2 s.
bool accepts_clients(const server::NodeStatus& node);

}  // namespace tidemark::cli

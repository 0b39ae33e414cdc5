#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <filesystem>

#include "cli/local/process.h"

// The WAN emulator of a local cluster runs as `tidemark local emulate-wan`. It loads the cluster's settings when it
// starts and on SIGHUP, and then writes the revision of the topology that it applied to a file.
namespace tidemark::cli {

BackgroundProcess find_emulator_process(const std::filesystem::path& cluster_directory);

// Starts the emulator or makes it reload, and returns once it has applied `revision`.
absl::Status update_emulator_process(const std::filesystem::path& cluster_directory, uint64_t revision);

// The body of that process. Returns on SIGTERM or SIGINT.
absl::Status run_emulator_process(const std::filesystem::path& cluster_directory);

}  // namespace tidemark::cli

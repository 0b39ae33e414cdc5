#include "cli/command.h"

#include <fmt/format.h>

#include <string>
#include <utility>

namespace tidemark::cli {

void set_command_action(CLI::App& command, std::function<absl::Status()> action) {
  command.callback([action = std::move(action)] {
    const absl::Status status = action();
    if (status.ok()) return;
    std::fflush(stdout);
    fmt::print(stderr, "error: {}\n", std::string(status.message()));
    throw CLI::RuntimeError(1);
  });
}

}  // namespace tidemark::cli

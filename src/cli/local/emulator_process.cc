#include "cli/local/emulator_process.h"

#include <fmt/format.h>

#include <csignal>
#include <fstream>

#include "base/status_macros.h"
#include "cli/local/cluster_settings.h"
#include "cli/local/wait_until.h"
#include "cli/wan/emulator.h"
#include "server/process_control.h"

namespace tidemark::cli {
namespace {

constexpr const char* kDirectoryName = "wan";
constexpr const char* kRevisionPath = "wan/revision";
constexpr Duration kUpdateTimeout = std::chrono::seconds(60);

}  // namespace

BackgroundProcess find_emulator_process(const std::filesystem::path& cluster_directory) {
  return BackgroundProcess(cluster_directory / kDirectoryName);
}

absl::Status update_emulator_process(const std::filesystem::path& cluster_directory, uint64_t revision) {
  BackgroundProcess process = find_emulator_process(cluster_directory);
  if (process.has_exited()) {
    std::filesystem::create_directory(cluster_directory / kDirectoryName);
    std::filesystem::remove(cluster_directory / kRevisionPath);
    TIDEMARK_RETURN_IF_ERROR(
        process.start_process({get_own_binary(), "local", "emulate-wan", "--dir", cluster_directory}, {}));
  } else {
    process.send_signal(SIGHUP);
  }
  const auto is_applied = [&] {
    uint64_t applied_revision = 0;
    return std::ifstream(cluster_directory / kRevisionPath) >> applied_revision && applied_revision >= revision;
  };
  wait_until(kUpdateTimeout, [&] { return is_applied() || process.has_exited(); });
  if (is_applied()) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("the WAN emulator failed: {}", process.read_last_message()));
}

absl::Status run_emulator_process(const std::filesystem::path& cluster_directory) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGHUP, SIGTERM, SIGINT}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  server::raise_descriptor_limit();
  TIDEMARK_ASSIGN_OR_RETURN(WanEmulator* const emulator, WanEmulator::start_emulator());
  for (int signal_number = SIGHUP; signal_number == SIGHUP; sigwait(&signals, &signal_number)) {
    TIDEMARK_ASSIGN_OR_RETURN(const ClusterSettings settings, load_settings(cluster_directory));
    TIDEMARK_RETURN_IF_ERROR(emulator->apply_topology(settings.topology));
    std::ofstream(cluster_directory / kRevisionPath) << settings.topology.revision << '\n';
  }
  return absl::OkStatus();
}

}  // namespace tidemark::cli

#include <fmt/format.h>

#include <csignal>
#include <cstdio>
#include <exception>

#include "cli/command.h"
#include "format/release.h"

// jemalloc's defaults, which MALLOC_CONF overrides. Few arenas keep freed memory reusable by other threads, and make
// huge pages affordable for an idle node; see journal/event-loop.md. Without an oversize threshold, the pages of a
// freed buffer of 8 MiB are reused instead of being faulted in again; MemoryMonitor releases them when it has to.
extern "C" {
const char* malloc_conf =
    "narenas:2,thp:always,oversize_threshold:0";  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
}

namespace tidemark::cli {
namespace {

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Tidemark: a sharded, multi-writer, three-region database that speaks CQL", "tidemark");
  app.require_subcommand(1);
  app.set_version_flag("--version", fmt::format("tidemark {} (formats {} to {})", format::kReleaseName,
                                                format::kOldestActiveFormat, format::kNewestFormat));
  add_serve_command(app);
  add_local_command(app);
  add_init_command(app);
  add_status_command(app);
  add_node_command(app);
  add_region_command(app);
  add_verify_command(app);
  add_recover_command(app);
  add_upgrade_command(app);
  add_compact_command(app);
  add_repair_command(app);
  add_backup_command(app);
  add_archive_command(app);
  add_restore_command(app);
  add_import_command(app);
  add_inspect_command(app);
  add_certificates_command(app);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return 0;
}

}  // namespace
}  // namespace tidemark::cli

int main(int argument_count, char** arguments) {
  // A write to a closed socket returns EPIPE instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return tidemark::cli::run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return 1;
  }
}

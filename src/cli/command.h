#pragma once

#include <absl/status/status.h>

#include <CLI/CLI.hpp>
#include <functional>

namespace tidemark::cli {

// Runs `action` when `command` is selected. If it fails, its message goes to stderr as one line that starts with
// "error: ", and the process exits with status 1.
//
// Options must outlive parsing, so a subcommand keeps them in a shared_ptr that `action` captures.
void set_command_action(CLI::App& command, std::function<absl::Status()> action);

// Each function adds one subcommand to `app` and is defined in NAME_command.cc.
void add_serve_command(CLI::App& app);
void add_local_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_node_command(CLI::App& app);
void add_region_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_recover_command(CLI::App& app);
void add_upgrade_command(CLI::App& app);
void add_roll_command(CLI::App& app);
void add_compact_command(CLI::App& app);
void add_repair_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_archive_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_inspect_command(CLI::App& app);
void add_certificates_command(CLI::App& app);

}  // namespace tidemark::cli

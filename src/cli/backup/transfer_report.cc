#include "cli/backup/transfer_report.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "catalog/restore_mark.h"
#include "cli/admin_client.h"

namespace tidemark::cli {

void print_transfer_report(std::string_view verb, const backup::Manifest& manifest, backup::Report report,
                           bool prints_json) {
  const auto start_seconds =
      (static_cast<std::time_t>(manifest.start_time_micros()) - manifest.wall_offset_micros()) / 1'000'000;
  report.set_backup_id(fmt::format("{:016x}", manifest.backup_id()));
  report.set_start_time(fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(start_seconds)));
  report.set_keyspace_count(manifest.schema().keyspaces_size());
  report.set_table_count(manifest.schema().tables_size());
  report.set_role_count(manifest.schema().roles_size());
  report.mutable_warnings()->MergeFrom(manifest.warnings());
  for (const catalog::KeyspaceDescriptor& keyspace : manifest.schema().keyspaces()) {
    const catalog::RestorePhase phase = get_restore_mark(keyspace.options()).phase;
    if (phase == catalog::RestorePhase::kLoading) {
      report.add_warnings(fmt::format(
          "keyspace {} was copied during its own restore, and MAY LACK ROWS. A restored copy takes no writes: drop it "
          "and repeat that restore, or open it with ALTER KEYSPACE ... WITH replication = ...",
          keyspace.name()));
    } else if (phase == catalog::RestorePhase::kLoaded) {
      report.add_warnings(
          fmt::format("keyspace {} was copied during its own restore, and may lack grants", keyspace.name()));
    }
  }

  for (const std::string& warning : report.warnings()) fmt::print(stderr, "warning: {}\n", warning);
  if (prints_json) return print_json(report);
  fmt::print("{} backup {} of {}: {:.0f} keyspaces, {:.0f} tables, {:.0f} roles, {:.0f} rows, {:.1f} MB.\n", verb,
             report.backup_id(), report.start_time(), report.keyspace_count(), report.table_count(),
             report.role_count(), report.row_count(), report.size_bytes() / 1e6);
}

}  // namespace tidemark::cli

#pragma once

#include <map>
#include <string>
#include <vector>

#include "backup/backup.pb.h"
#include "catalog/restore_mark.h"
#include "cli/backup/access_planner.h"
#include "cli/backup/cluster_client.h"
#include "cli/backup/schema_reader.h"

namespace tidemark::cli {

struct TargetTable {
  backup::Store store;
  backup::KeyspaceGuard guard;
};
using TargetTables = std::map<uint64_t, TargetTable>;  // By the table ids of the backup.

// Restores the descriptors of a backup around the writing of its rows. A catalog::RestoreMark in each keyspace names
// the restore and its phase. Only that restore may change a keyspace that exists.
class SchemaRestorer {
 public:
  // The schema of `manifest` has the target's names and the backup's ids. `restore_id` identifies the backup and the
  // selection.
  SchemaRestorer(ClusterClient& client, const backup::Manifest& manifest, std::string restore_id,
                 bool returns_withdrawn_access)
      : client_(client),
        source_(manifest.schema()),
        start_micros_(manifest.start_time_micros()),
        restore_id_(std::move(restore_id)),
        access_options_{manifest.start_time_micros(), returns_withdrawn_access} {}

  // Changes nothing. Fails with AlreadyExists if a keyspace exists and is not this restore's.
  absl::Status check_target();

  // Creates the missing keyspaces and tables. Returns the tables whose rows remain to be written.
  absl::StatusOr<TargetTables> create_tables();

  // Creates the missing roles, grants the permissions and sets the keyspaces' own options.
  absl::Status finish_keyspaces(backup::Report& report);

 private:
  using Phase = catalog::RestorePhase;
  using Changes = std::vector<backup::SchemaChange>;

  absl::Status load_target(RoleSelection role_selection = RoleSelection::kNone);
  [[nodiscard]] Phase get_phase(const catalog::KeyspaceDescriptor& keyspace) const;
  void set_phase(catalog::KeyspaceDescriptor& keyspace, Phase phase) const;
  // Moves the unfinished keyspaces to `phase`.
  absl::Status advance_keyspaces(Phase phase);
  absl::Status restore_roles(backup::Report& report);
  // Makes `changes` fail once another run has finished the restore.
  void add_guards(Changes& changes) const;
  // Returns the grants of `role` on unfinished keyspaces, with the target's names and ids.
  [[nodiscard]] std::vector<catalog::Grant> translate_grants(const catalog::RoleDescriptor& role) const;
  absl::Status apply_changes(std::string_view activity, const Changes& changes);
  // The sequences run concurrently, and the changes of each one at a time.
  absl::Status apply_sequences(std::string_view activity, const std::vector<Changes>& sequences);

  ClusterClient& client_;
  const backup::Schema& source_;
  const ClockMicros start_micros_;  // Of the backup.
  const std::string restore_id_;
  const AccessOptions access_options_;
  backup::Schema target_;
  std::map<uint64_t, const catalog::KeyspaceDescriptor*> target_keyspaces_;  // By the source's id; into target_.
  std::map<uint64_t, backup::KeyspaceGuard> unfinished_keyspaces_;           // By the source's id, as of create_tables.
};

}  // namespace tidemark::cli

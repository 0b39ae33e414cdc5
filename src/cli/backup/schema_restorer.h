#pragma once

#include <map>
#include <string>
#include <vector>

#include "backup/backup.pb.h"
#include "cli/backup/cluster_client.h"

namespace tidemark::cli {

// Restores the descriptors of a backup around the writing of its rows. Until a keyspace is finished, an entry in its
// `replication` option, which has no other effect, names the restore and its phase. Only that restore may write to a
// keyspace that exists, and it writes no row once any keyspace has been opened to its tenant.
class SchemaRestorer {
 public:
  // `source` has the target's names and the backup's ids. `restore_id` identifies the backup and the selection.
  SchemaRestorer(ClusterClient& client, const backup::Schema& source, std::string restore_id)
      : client_(client), source_(source), restore_id_(std::move(restore_id)) {}

  // Changes nothing. Fails with AlreadyExists if a keyspace exists and is not this restore's. Returns whether the rows
  // remain to be written.
  absl::StatusOr<bool> check_target();

  // Creates the keyspaces and tables. Returns their stores by the table ids of the backup.
  absl::StatusOr<std::map<uint64_t, backup::Store>> create_tables();

  // Creates the missing roles, grants the permissions and sets the keyspaces' own options.
  absl::Status finish_keyspaces(backup::Report& report);

 private:
  enum class Phase : uint8_t { kNone, kLoading, kLoaded };

  absl::Status load_target();
  [[nodiscard]] Phase get_phase(const catalog::KeyspaceDescriptor& keyspace) const;
  void set_phase(catalog::KeyspaceDescriptor& keyspace, Phase phase) const;
  // Moves the unfinished keyspaces to `phase`.
  absl::Status advance_keyspaces(Phase phase);
  absl::Status restore_roles(backup::Report& report);
  // Returns the grants of `role` on unfinished keyspaces, with the target's names and ids.
  [[nodiscard]] std::vector<catalog::Grant> translate_grants(const catalog::RoleDescriptor& role) const;
  absl::Status apply_changes(std::string_view activity, const std::vector<backup::SchemaChange>& changes);

  ClusterClient& client_;
  const backup::Schema& source_;
  const std::string restore_id_;
  backup::Schema target_;
  std::map<uint64_t, const catalog::KeyspaceDescriptor*> target_keyspaces_;  // By the source's id; into target_.
};

}  // namespace tidemark::cli

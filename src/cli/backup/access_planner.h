// Decides which roles and privileges of a backup a restore may return (docs/backup.md). Access that the target cluster
// may have withdrawn since the backup stays withdrawn.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "backup/backup.pb.h"

namespace tidemark::cli {

struct AccessOptions {
  uint64_t backup_micros = 0;
  bool returns_withdrawn_access = false;
};

class AccessPlanner {
 public:
  // `target` must outlive the planner. Whatever is withheld gets a warning in `report`.
  AccessPlanner(const backup::Schema& target, const AccessOptions& options, backup::Report& report);

  // Returns the creations of those of the roles of `source` that the target lacks, without their keyspace grants.
  std::vector<backup::SchemaChange> plan_creations(const backup::Schema& source);

  // Returns the changes that give `role` its privileges. `grants` are its keyspace grants, with the target's ids.
  std::vector<backup::SchemaChange> plan_privileges(const catalog::RoleDescriptor& role,
                                                    std::vector<catalog::Grant> grants);

 private:
  const backup::Schema& target_;
  const AccessOptions options_;
  backup::Report& report_;
  std::map<std::string, const catalog::RoleDescriptor*> target_roles_;
};

}  // namespace tidemark::cli

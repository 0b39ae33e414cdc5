#include "cli/backup/access_planner.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>

#include "catalog/statement_times.h"
#include "cli/backup/schema_reader.h"

namespace tidemark::cli {
namespace {

using backup::SchemaChange;
using catalog::RoleDescriptor;

// A restored keyspace has a new id, so a revocation on any keyspace may concern a copy of the backed-up one.
enum class Privilege : uint8_t { kKeyspaceGrant, kGlobalGrant, kSuperuser };

Privilege get_privilege(uint64_t subject_id) {
  if (subject_id == catalog::kOptionsSubject) return Privilege::kSuperuser;
  return subject_id == catalog::kAllKeyspacesSubject ? Privilege::kGlobalGrant : Privilege::kKeyspaceGrant;
}

uint64_t get_original_id(const RoleDescriptor& role) {
  return role.original_role_id() != 0 ? role.original_role_id() : role.role_id();
}

// A role that release 0.4 restored has no original id, but has kept its salted hash.
bool is_same_role(const RoleDescriptor& source, const RoleDescriptor& target) {
  return get_original_id(source) == get_original_id(target) ||
         (!source.password_hash().empty() && source.password_hash() == target.password_hash());
}

bool has_grant(const RoleDescriptor& role, const catalog::Grant& grant) {
  return absl::c_any_of(role.grants(), [&](const catalog::Grant& other) {
    return other.keyspace_id() == grant.keyspace_id() && (grant.permissions() & ~other.permissions()) == 0;
  });
}

// Returns an upper bound on the start of the backup from which `role` was restored, or zero for an original role.
uint64_t get_backup_micros(const RoleDescriptor& role) {
  if (role.original_role_id() == 0) return 0;
  return role.backup_micros() != 0 ? role.backup_micros() : role.statement_times().creation_micros();
}

// Returns the start of the last REVOKE or ALTER of `role` that may have concerned `privilege`, or zero.
uint64_t get_withdrawal_micros(const RoleDescriptor& role, Privilege privilege) {
  const catalog::StatementTimes times = catalog::complete_statement_times(role.statement_times(), role.change_micros());
  uint64_t withdrawal_micros = times.removal_micros();
  for (const catalog::SubjectTimes& subject : times.subjects()) {
    if (get_privilege(subject.subject_id()) == privilege)
      withdrawal_micros = std::max(withdrawal_micros, subject.removal_micros());
  }
  // The times survive a drop.
  return withdrawal_micros >= times.creation_micros() ? withdrawal_micros : 0;
}

bool may_be_withdrawn(const RoleDescriptor& source, const RoleDescriptor& target, Privilege privilege,
                      const AccessOptions& options) {
  if (options.returns_withdrawn_access) return false;
  const uint64_t withdrawal_micros = get_withdrawal_micros(target, privilege);
  if (source.role_id() == target.role_id()) return withdrawal_micros > get_withdrawal_micros(source, privilege);
  return withdrawal_micros != 0 || get_backup_micros(target) > options.backup_micros;
}

}  // namespace

AccessPlanner::AccessPlanner(const backup::Schema& target, const AccessOptions& options, backup::Report& report)
    : target_(target), options_(options), report_(report) {
  for (const RoleDescriptor& role : target.roles()) target_roles_[role.name()] = &role;
}

std::vector<SchemaChange> AccessPlanner::plan_creations(const backup::Schema& source) {
  const std::set<std::string> dropped_names(target_.dropped_role_names().begin(), target_.dropped_role_names().end());
  // A later backup lacks the roles that were dropped in between.
  const bool has_later_backup = absl::c_any_of(
      target_.roles(), [this](const RoleDescriptor& role) { return get_backup_micros(role) > options_.backup_micros; });
  std::vector<SchemaChange> changes;
  for (const RoleDescriptor& role : source.roles()) {
    if (target_roles_.contains(role.name())) continue;
    const char* reason = dropped_names.contains(role.name()) ? "it was dropped"
                         : has_later_backup                  ? "the cluster has the roles of a later backup"
                                                             : nullptr;
    if (reason != nullptr && !options_.returns_withdrawn_access) {
      report_.add_warnings(
          fmt::format("the role {:?} was not created: {}; see --return-withdrawn-access", role.name(), reason));
      continue;
    }
    RoleDescriptor& created = *changes.emplace_back().mutable_create_role() = role;
    keep_elements(*created.mutable_grants(), [](const catalog::Grant& grant) { return grant.keyspace_id() == 0; });
    created.set_original_role_id(get_original_id(role));
    created.set_backup_micros(options_.backup_micros);
  }
  return changes;
}

std::vector<SchemaChange> AccessPlanner::plan_privileges(const RoleDescriptor& role,
                                                         std::vector<catalog::Grant> grants) {
  const auto found = target_roles_.find(role.name());
  if (found == target_roles_.end()) return {};
  const RoleDescriptor& target = *found->second;
  if (!is_same_role(role, target)) {
    report_.add_warnings(fmt::format("the role {:?} is not the one in the backup, and received no grant", role.name()));
    return {};
  }
  std::vector<SchemaChange> changes;
  if (role.is_superuser() && !target.is_superuser()) {
    if (may_be_withdrawn(role, target, Privilege::kSuperuser, options_)) {
      report_.add_warnings(
          fmt::format("the role {:?} did not receive superuser status, which may have been withdrawn", role.name()));
    } else {
      changes.emplace_back().set_make_superuser(role.name());
    }
  }
  absl::c_copy_if(role.grants(), std::back_inserter(grants),
                  [](const catalog::Grant& grant) { return grant.keyspace_id() == 0; });
  for (catalog::Grant& grant : grants) {
    if (has_grant(target, grant)) continue;
    if (may_be_withdrawn(role, target, get_privilege(catalog::get_grant_subject(grant)), options_)) {
      report_.add_warnings(fmt::format("the role {:?} did not receive its grant on {}, which may have been revoked",
                                       role.name(),
                                       grant.keyspace_id() == 0 ? "ALL KEYSPACES" : grant.keyspace_name()));
      continue;
    }
    backup::RoleGrant& change = *changes.emplace_back().mutable_grant_permissions();
    change.set_role_name(role.name());
    *change.mutable_grant() = std::move(grant);
  }
  return changes;
}

}  // namespace tidemark::cli

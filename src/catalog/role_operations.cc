#include "catalog/role_operations.h"

#include <absl/algorithm/container.h>

#include "catalog/ended_grants.h"
#include "catalog/timeouts.h"

namespace tidemark::catalog {
namespace {

RegisterKey make_role_key(const std::string& name) { return make_descriptor_key(DescriptorKind::kRole, name); }

Enforcement make_restriction(const RoleDescriptor& role) {
  return {.object_id = role.role_id(), .min_duration = kMinRoleRestrictionTime};
}

Edit make_role_edit(const Enforcement& enforcement) {
  return {.is_changed = true, .notification = Notification(), .enforcement = enforcement};
}

// Applies `editor` to the role if it exists.
void change_role(Context& context, const std::string& role_name, Conditional conditional,
                 std::function<absl::StatusOr<Edit>(RoleDescriptor&)> editor, Ordering ordering,
                 ChangeCallback on_done) {
  const RegisterKey key = make_role_key(role_name);
  const Authorization authorization = ordering.statement ? ordering.statement->get_authorization() : Authorization();
  if (ordering.statement)
    ordering.role_authority = authorization.is_delegated ? RoleAuthority::kDelegated : RoleAuthority::kSuperuser;
  ordering.is_backdated = context.environment.format_gate.is_active(format::kFormat6);
  change_descriptor<RoleDescriptor>(
      context, key,
      [key, conditional, authorization, editor = std::move(editor)](
          RoleDescriptor& role, const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
        if (authorization.check_role) TIDEMARK_RETURN_IF_ERROR(authorization.check_role(role));
        if (is_visible(role)) return editor(role);
        absl::StatusOr<Edit> edit = skip_or_fail(conditional, make_not_found_error(key));
        // The drop may have timed out before its floor was raised.
        if (edit.ok()) edit->enforcement = make_restriction(role);
        return edit;
      },
      std::move(on_done), ordering);
}

// Replaces the role's permissions on the keyspace of `grant` with (permissions | added_bits) & ~removed_bits.
Edit edit_permissions(RoleDescriptor& role, const Grant& grant, uint32_t added_bits, uint32_t removed_bits) {
  auto& grants = *role.mutable_grants();
  auto iterator =
      absl::c_find_if(grants, [&](const Grant& other) { return other.keyspace_id() == grant.keyspace_id(); });
  if (iterator == grants.end()) {
    Grant& added = *grants.Add() = grant;
    added.clear_permissions();
    iterator = grants.end() - 1;
  }
  const uint32_t permissions = (iterator->permissions() | added_bits) & ~removed_bits;
  // An addition needs no floor, because a refusal always rests on a strong read.
  const Enforcement enforcement = removed_bits == 0 ? Enforcement() : make_restriction(role);
  // A revocation without effect is still a change, whose time refuses a delayed GRANT.
  if (removed_bits == 0 && permissions == iterator->permissions()) return {.recording_interval = kRecordingInterval};
  iterator->set_permissions(permissions);
  if (permissions == 0) grants.erase(iterator);
  return make_role_edit(enforcement);
}

void add_reservation(Context& context, const RolePointer& creator, const std::string& keyspace_name,
                     uint64_t previous_keyspace_id, const std::set<uint64_t>& ended_ids,
                     ResultCallback<Grant> on_done) {
  const RegisterKey key = make_role_key(creator->descriptor.name());
  const auto is_reservation = [keyspace_name, previous_keyspace_id](const Grant& grant) {
    return grant.keyspace_name() == keyspace_name && grant.has_previous_keyspace_id() &&
           grant.previous_keyspace_id() == previous_keyspace_id;
  };
  update_descriptor<RoleDescriptor>(
      context, key,
      [=, &context](RoleDescriptor& role, const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
        if (!is_visible(role) || role.role_id() != creator->descriptor.role_id()) return make_not_found_error(key);
        if (!role.can_login() || (get_permissions(role, 0) & PERMISSION_CREATE) == 0)
          return absl::PermissionDeniedError(describe_key(key) + " may no longer create keyspaces");
        if (absl::c_any_of(role.grants(), is_reservation)) return Edit{.notification = Notification()};
        remove_grants(role, ended_ids);
        Grant& grant = *role.add_grants();
        grant.set_keyspace_name(keyspace_name);
        grant.set_keyspace_id(generate_object_id(context));
        grant.set_permissions(PERMISSION_ALL);
        grant.set_previous_keyspace_id(previous_keyspace_id);
        TIDEMARK_RETURN_IF_ERROR(check_definition_size(role.ByteSizeLong()));
        return make_role_edit({});
      },
      [key, is_reservation,
       on_done = std::move(on_done)](const absl::StatusOr<Updated<RoleDescriptor>>& result) mutable {
        if (!result.ok()) return on_done(result.status());
        const auto& grants = result->descriptor.grants();
        const auto grant = absl::c_find_if(grants, is_reservation);
        grant == grants.end() ? on_done(make_not_found_error(key)) : on_done(*grant);
      },
      {.kind = ChangeKind::kAddition, .subject_id = kAllKeyspacesSubject, .role_authority = RoleAuthority::kDelegated});
}

}  // namespace

void create_role(Context& context, RoleDescriptor role, Conditional conditional, const StatementPointer& statement,
                 ChangeCallback on_done) {
  const RegisterKey key = make_role_key(role.name());
  role.set_role_id(generate_object_id(context));
  role.set_state(OBJECT_STATE_LIVE);
  change_descriptor<RoleDescriptor>(
      context, key,
      [key, role = std::move(role), conditional](RoleDescriptor& current,
                                                 const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
        if (is_visible(current)) return skip_or_fail(conditional, make_already_exists_error(key));
        current = role;
        return make_silent_edit();
      },
      std::move(on_done), {statement, ChangeKind::kAddition});
}

void alter_role(Context& context, const std::string& role_name, Editor<RoleDescriptor> editor,
                const StatementPointer& statement, ChangeCallback on_done) {
  auto edit_role = [editor = std::move(editor)](RoleDescriptor& role) -> absl::StatusOr<Edit> {
    const RoleDescriptor previous = role;
    TIDEMARK_RETURN_IF_ERROR(editor(role));
    role.set_name(previous.name());
    role.set_role_id(previous.role_id());
    role.set_state(previous.state());
    return make_role_edit(make_restriction(role));
  };
  change_role(context, role_name, Conditional::kNo, std::move(edit_role),
              {.statement = statement, .kind = ChangeKind::kReplacement, .subject_id = kOptionsSubject},
              std::move(on_done));
}

void drop_role(Context& context, const std::string& role_name, Conditional conditional,
               const StatementPointer& statement, ChangeCallback on_done) {
  auto clear_role = [](RoleDescriptor& role) {
    const Enforcement enforcement = make_restriction(role);
    role.Clear();
    role.set_role_id(enforcement.object_id);
    return make_role_edit(enforcement);
  };
  change_role(context, role_name, conditional, clear_role, {statement, ChangeKind::kRemoval}, std::move(on_done));
}

void grant_permissions(Context& context, const std::string& role_name, Grant grant, const StatementPointer& statement,
                       ChangeCallback on_done) {
  // A missing id would turn a grant on one keyspace into a grant on all.
  if (grant.keyspace_name().empty() != (grant.keyspace_id() == 0)) {
    return on_done(absl::InvalidArgumentError("a grant needs both keyspace_name and keyspace_id, or neither"));
  }
  auto add_grant = [&context, role_name, grant = std::move(grant), statement,
                    on_done = std::move(on_done)](const std::set<uint64_t>& ended_ids) mutable {
    const auto edit_role = [grant, ended_ids](RoleDescriptor& role) {
      remove_grants(role, ended_ids);
      return edit_permissions(role, grant, grant.permissions(), 0);
    };
    change_role(context, role_name, Conditional::kNo, edit_role,
                {.statement = statement, .kind = ChangeKind::kAddition, .subject_id = get_grant_subject(grant)},
                std::move(on_done));
  };
  sample_ended_grants(context, make_role_key(role_name), std::move(add_grant));
}

void revoke_permissions(Context& context, const std::string& role_name, Grant grant, const StatementPointer& statement,
                        ChangeCallback on_done) {
  change_role(
      context, role_name, Conditional::kNo,
      [grant](RoleDescriptor& role) { return edit_permissions(role, grant, 0, grant.permissions()); },
      {.statement = statement, .kind = ChangeKind::kRemoval, .subject_id = get_grant_subject(grant)},
      std::move(on_done));
}

void reserve_keyspace_id(Context& context, const RolePointer& creator, const std::string& keyspace_name,
                         uint64_t previous_keyspace_id, ResultCallback<Grant> on_done) {
  sample_ended_grants(context, make_role_key(creator->descriptor.name()),
                      [=, &context, on_done = std::move(on_done)](const std::set<uint64_t>& ended_ids) mutable {
                        add_reservation(context, creator, keyspace_name, previous_keyspace_id, ended_ids,
                                        std::move(on_done));
                      });
}

}  // namespace tidemark::catalog

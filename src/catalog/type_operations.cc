#include "catalog/type_operations.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>

#include "catalog/keyspace_operations.h"

namespace tidemark::catalog {
namespace {

using UpdatedKeyspace = absl::StatusOr<Updated<KeyspaceDescriptor>>;

// Returns the index of the type in `keyspace`, or -1.
int find_type_index(const KeyspaceDescriptor& keyspace, const std::string& type_name) {
  for (int index = 0; index < keyspace.user_types_size(); ++index) {
    if (keyspace.user_types(index).name() == type_name) return index;
  }
  return -1;
}

// `members` are attributes or fields.
template <typename Members>
bool uses_type(const Members& members, const std::string& type_name) {
  return absl::c_any_of(members,
                        [&](const auto& member) { return absl::c_linear_search(member.user_type_names(), type_name); });
}

// Whether `field` contains the type `type_name`, directly or through other types.
bool contains_type(const KeyspaceDescriptor& keyspace, const TypeField& field, const std::string& type_name) {
  std::vector<std::string> pending_names(field.user_type_names().begin(), field.user_type_names().end());
  std::set<std::string> visited_names;
  while (!pending_names.empty()) {
    const std::string name = std::move(pending_names.back());
    pending_names.pop_back();
    if (!visited_names.insert(name).second) continue;
    for (const TypeField& nested : keyspace.user_types(find_type_index(keyspace, name)).fields()) {
      pending_names.insert(pending_names.end(), nested.user_type_names().begin(), nested.user_type_names().end());
    }
  }
  return visited_names.contains(type_name);
}

absl::Status make_missing_type_error(const std::string& keyspace_name, const std::string& type_name) {
  return absl::NotFoundError(fmt::format("Type {}.{} does not exist", keyspace_name, type_name));
}

absl::Status make_type_in_use_error(const std::string& keyspace_name, const std::string& type_name,
                                    const std::string& user) {
  return absl::InvalidArgumentError(
      fmt::format("Cannot drop user type '{}.{}' as it is still used by {}", keyspace_name, type_name, user));
}

Edit make_type_edit(EventMessage::Change change, const KeyspaceDescriptor& keyspace, const std::string& type_name) {
  return make_event_edit(change, EventMessage::TARGET_TYPE, keyspace.keyspace_id(), type_name);
}

void change_keyspace(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                     std::function<absl::StatusOr<Edit>(KeyspaceDescriptor&)> editor, ChangeCallback on_done) {
  change_descriptor<KeyspaceDescriptor>(context, make_descriptor_key(DescriptorKind::kKeyspace, keyspace_name),
                                        require_keyspace(keyspace_name, keyspace_id, std::move(editor)),
                                        std::move(on_done));
}

absl::StatusOr<Edit> mark_type(KeyspaceDescriptor& keyspace, const std::string& type_name, uint64_t drop_id,
                               Conditional conditional) {
  const int index = find_type_index(keyspace, type_name);
  if (index < 0) return skip_or_fail(conditional, make_missing_type_error(keyspace.name(), type_name));
  for (const UserType& other : keyspace.user_types()) {
    if (uses_type(other.fields(), type_name)) {
      return make_type_in_use_error(keyspace.name(), type_name, "user type " + other.name());
    }
  }
  if (keyspace.user_types(index).drop_id() == 0) keyspace.mutable_user_types(index)->set_drop_id(drop_id);
  return make_silent_edit();
}

}  // namespace

absl::Status check_types_usable(const KeyspaceDescriptor& keyspace, const TypeNames& type_names) {
  for (const std::string& type_name : type_names) {
    const int index = find_type_index(keyspace, type_name);
    if (index >= 0 && keyspace.user_types(index).drop_id() == 0) continue;
    return absl::InvalidArgumentError(fmt::format(
        "{} {}.{}", index < 0 ? "Unknown type" : "A drop is under way for type", keyspace.name(), type_name));
  }
  return absl::OkStatus();
}

void create_type(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, UserType type,
                 Conditional conditional, ChangeCallback on_done) {
  type.clear_drop_id();
  auto add_type = [type = std::move(type), conditional](KeyspaceDescriptor& keyspace) -> absl::StatusOr<Edit> {
    if (find_type_index(keyspace, type.name()) >= 0) {
      return skip_or_fail(
          conditional, absl::AlreadyExistsError(fmt::format("A user type with name '{}' already exists", type.name())));
    }
    for (const TypeField& field : type.fields()) {
      TIDEMARK_RETURN_IF_ERROR(check_types_usable(keyspace, field.user_type_names()));
    }
    *keyspace.add_user_types() = type;
    return make_type_edit(EventMessage::CHANGE_CREATED, keyspace, type.name());
  };
  change_keyspace(context, keyspace_name, keyspace_id, std::move(add_type), std::move(on_done));
}

void add_type_field(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                    const std::string& type_name, TypeField field, Conditional conditional, ChangeCallback on_done) {
  auto add_field = [type_name, field = std::move(field),
                    conditional](KeyspaceDescriptor& keyspace) -> absl::StatusOr<Edit> {
    const int index = find_type_index(keyspace, type_name);
    if (index < 0) return make_missing_type_error(keyspace.name(), type_name);
    UserType& type = *keyspace.mutable_user_types(index);
    if (absl::c_any_of(type.fields(), [&](const TypeField& other) { return other.name() == field.name(); })) {
      return skip_or_fail(conditional, absl::InvalidArgumentError(fmt::format(
                                           "Cannot add field {0} to type {1}: a field with name {0} already exists",
                                           field.name(), type_name)));
    }
    TIDEMARK_RETURN_IF_ERROR(check_types_usable(keyspace, field.user_type_names()));
    if (contains_type(keyspace, field, type_name)) {
      return absl::InvalidArgumentError(fmt::format(
          "Cannot add field {} to type {} as it would create a circular reference", field.name(), type_name));
    }
    *type.add_fields() = field;
    return make_type_edit(EventMessage::CHANGE_UPDATED, keyspace, type_name);
  };
  change_keyspace(context, keyspace_name, keyspace_id, std::move(add_field), std::move(on_done));
}

void drop_type(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, const std::string& type_name,
               Conditional conditional, ChangeCallback on_done) {
  const uint64_t drop_id = generate_object_id(context);
  update_descriptor<KeyspaceDescriptor>(
      context, make_descriptor_key(DescriptorKind::kKeyspace, keyspace_name),
      [=](KeyspaceDescriptor& keyspace, const RegisterRecord& /*parent*/) {
        if (is_expected_keyspace(keyspace, keyspace_id)) return mark_type(keyspace, type_name, drop_id, conditional);
        return skip_or_fail(conditional, make_missing_type_error(keyspace_name, type_name));
      },
      [&context, type_name, on_done = std::move(on_done)](const UpdatedKeyspace& result) mutable {
        if (!result.ok()) return on_done(result.status());
        const KeyspaceDescriptor& keyspace = result->descriptor;
        const int index = find_type_index(keyspace, type_name);
        if (!result->is_changed || index < 0) return on_done(result->is_changed);
        if (keyspace.user_types(index).drop_id() == 0) {
          return on_done(absl::DeadlineExceededError("a concurrent DROP TYPE finished first; its result is unknown"));
        }
        finish_type_drop(context, keyspace, result->revision, keyspace.user_types(index),
                         [on_done = std::move(on_done)](const absl::Status& status) mutable {
                           if (absl::IsInvalidArgument(status)) return on_done(status);
                           report_completion(true, std::move(on_done))(status);
                         });
      });
}

const UserType* find_marked_type(const KeyspaceDescriptor& keyspace) {
  const auto iterator =
      absl::c_find_if(keyspace.user_types(), [](const UserType& type) { return type.drop_id() != 0; });
  return is_visible(keyspace) && iterator != keyspace.user_types().end() ? &*iterator : nullptr;
}

void finish_type_drop(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision, const UserType& type,
                      StatusCallback on_done) {
  const auto verdict = std::make_shared<absl::Status>();
  auto check_table = [verdict, type_name = type.name()](const TableDescriptor& table, StatusCallback on_checked) {
    if (is_visible(table) && uses_type(table.attributes(), type_name)) {
      verdict->Update(make_type_in_use_error(table.keyspace_name(), type_name, "table " + table.name()));
    }
    on_checked(absl::OkStatus());
  };
  auto apply_verdict = [verdict, type](KeyspaceDescriptor& current,
                                       const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
    const int index = find_type_index(current, type.name());
    if (index < 0) return Edit{};
    if (current.user_types(index).drop_id() != type.drop_id()) {
      if (!verdict->ok()) return Edit{};
      return absl::AbortedError("a concurrent DROP TYPE finished first");
    }
    if (!verdict->ok()) {
      current.mutable_user_types(index)->clear_drop_id();
      return make_silent_edit();
    }
    current.mutable_user_types()->DeleteSubrange(index, 1);
    return make_type_edit(EventMessage::CHANGE_DROPPED, current, type.name());
  };
  rewrite_tables(
      context, keyspace.name(), revision, [](TableDescriptor& /*table*/) {}, std::move(check_table),
      [&context, key = make_descriptor_key(DescriptorKind::kKeyspace, keyspace.name()), apply_verdict, verdict,
       on_done = std::move(on_done)](const absl::Status& status) mutable {
        if (!status.ok()) return on_done(status);
        change_descriptor<KeyspaceDescriptor>(
            context, key, apply_verdict,
            [verdict, on_done = std::move(on_done)](const absl::StatusOr<bool>& result) mutable {
              on_done(result.ok() ? *verdict : result.status());
            });
      });
}

}  // namespace tidemark::catalog

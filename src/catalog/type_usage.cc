#include "catalog/type_usage.h"

#include <fmt/format.h>

#include <map>
#include <vector>

#include "base/status_macros.h"

namespace tidemark::catalog {

int find_type_index(const KeyspaceDescriptor& keyspace, const std::string& type_name) {
  for (int index = 0; index < keyspace.user_types_size(); ++index) {
    if (keyspace.user_types(index).name() == type_name) return index;
  }
  return -1;
}

bool is_type_marked(const KeyspaceDescriptor& keyspace, const std::string& type_name) {
  const int index = find_type_index(keyspace, type_name);
  return index >= 0 && keyspace.user_types(index).drop_id() != 0;
}

absl::Status make_missing_type_error(const std::string& keyspace_name, const std::string& type_name) {
  return absl::NotFoundError(fmt::format("Type {}.{} does not exist", keyspace_name, type_name));
}

std::set<std::string> list_containing_types(const KeyspaceDescriptor& keyspace, const std::string& type_name) {
  std::map<std::string_view, std::vector<std::string_view>> users_by_name;
  for (const UserType& type : keyspace.user_types()) {
    for (const TypeField& field : type.fields()) {
      for (const std::string& used_name : field.user_type_names()) users_by_name[used_name].push_back(type.name());
    }
  }
  std::set<std::string> names;
  for (std::vector<std::string_view> pending_names{type_name}; !pending_names.empty();) {
    const std::string_view name = pending_names.back();
    pending_names.pop_back();
    if (names.emplace(name).second) absl::c_copy(users_by_name[name], std::back_inserter(pending_names));
  }
  return names;
}

size_t measure_used_types(const KeyspaceDescriptor& keyspace, const TableDescriptor& table) {
  constexpr int kMaxLevelCount = 32;
  std::set<std::string_view> names;
  for (const Attribute& attribute : table.attributes())
    names.insert(attribute.user_type_names().begin(), attribute.user_type_names().end());
  size_t size_bytes = 0;
  for (int level = 0; level < kMaxLevelCount && !names.empty(); ++level) {
    std::set<std::string_view> nested_names;
    for (const UserType& type : keyspace.user_types()) {
      if (!names.contains(type.name())) continue;
      size_bytes += type.ByteSizeLong();
      for (const TypeField& field : type.fields())
        nested_names.insert(field.user_type_names().begin(), field.user_type_names().end());
    }
    names = std::move(nested_names);
  }
  return size_bytes;
}

absl::Status check_types_usable(const KeyspaceDescriptor& keyspace, const TypeNames& type_names) {
  for (const std::string& type_name : type_names) {
    const int index = find_type_index(keyspace, type_name);
    if (index >= 0 && keyspace.user_types(index).drop_id() == 0) continue;
    return absl::InvalidArgumentError(fmt::format(
        "{} {}.{}", index < 0 ? "Unknown type" : "A drop is under way for type", keyspace.name(), type_name));
  }
  return absl::OkStatus();
}

KeyspaceDescriptor apply_pending_field(KeyspaceDescriptor keyspace) {
  const int index = find_type_index(keyspace, keyspace.pending_field().type_name());
  if (index >= 0) *keyspace.mutable_user_types(index)->add_fields() = keyspace.pending_field().field();
  keyspace.clear_pending_field();
  return keyspace;
}

absl::Status validate_new_uses(const Environment& environment, const KeyspaceDescriptor& keyspace,
                               const TypeUses& uses) {
  TIDEMARK_RETURN_IF_ERROR(environment.validate_types(keyspace, uses));
  if (!keyspace.has_pending_field()) return absl::OkStatus();
  const absl::Status status = environment.validate_types(apply_pending_field(keyspace), uses);
  if (status.ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("A concurrent statement adds field {} to type {}: {}",
                                                keyspace.pending_field().field().name(),
                                                keyspace.pending_field().type_name(), std::string(status.message())));
}

}  // namespace tidemark::catalog

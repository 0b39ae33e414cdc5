// Which tables and types use a user-defined type, and whether a change keeps them valid.
#pragma once

#include <absl/algorithm/container.h>

#include <set>
#include <string>

#include "catalog/environment.h"

namespace tidemark::catalog {

using TypeNames = google::protobuf::RepeatedPtrField<std::string>;

// Returns the index of the type in `keyspace`, or -1.
int find_type_index(const KeyspaceDescriptor& keyspace, const std::string& type_name);

// Whether the type exists, and a DROP TYPE is checking its uses.
bool is_type_marked(const KeyspaceDescriptor& keyspace, const std::string& type_name);

absl::Status make_missing_type_error(const std::string& keyspace_name, const std::string& type_name);

// Whether one of `members`, which are attributes or fields, names the type.
template <typename Members>
bool uses_type(const Members& members, const std::string& type_name) {
  return absl::c_any_of(members,
                        [&](const auto& member) { return absl::c_linear_search(member.user_type_names(), type_name); });
}

// Returns `type_name` and the types that contain it, directly or through other types.
std::set<std::string> list_containing_types(const KeyspaceDescriptor& keyspace, const std::string& type_name);

// Returns the serialized size of the types that `table` uses. Each counts once for every nesting level at which it
// occurs, as a compiled table holds it.
size_t measure_used_types(const KeyspaceDescriptor& keyspace, const TableDescriptor& table);

// Returns InvalidArgument unless each of `type_names` exists in `keyspace` and is not being dropped.
absl::Status check_types_usable(const KeyspaceDescriptor& keyspace, const TypeNames& type_names);

// Returns `keyspace` as it will be if its pending field is added.
KeyspaceDescriptor apply_pending_field(KeyspaceDescriptor keyspace);

// Returns InvalidArgument unless `uses` are valid in `keyspace`, both with and without its pending field.
absl::Status validate_new_uses(const Environment& environment, const KeyspaceDescriptor& keyspace,
                               const TypeUses& uses);

}  // namespace tidemark::catalog

// Stored values identify the fields of a type by index. Every shard therefore keeps a copy of each added field, and of
// each added column that has such a type, from which a recovery restores it (docs/formats/catalog.md).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "catalog/definition_copy.pb.h"

namespace tidemark::catalog {

// The partition of kFloorStore that holds the copies. No table, keyspace or role has this id.
inline constexpr uint64_t kDefinitionCopyId = 255;

// These return a serialized DefinitionCopy without a revision, or an empty string if none is needed.
std::string make_type_copy(const KeyspaceDescriptor& keyspace, const std::string& type_name);
std::string make_attribute_copy(const KeyspaceDescriptor& keyspace, const TableDescriptor& table, int first_index,
                                int end_index);

// Returns the stamped mutation that stores `serialized_copy` as of its descriptor's `revision`.
std::string make_copy_mutation(const std::string& serialized_copy, uint64_t revision);

// Whether the two definitions have different fields at one index.
bool have_conflicting_fields(const UserType& left, const UserType& right);

// Whether `keyspace` has every field of the types of `copy`, at the same index.
bool includes_types(const KeyspaceDescriptor& keyspace, const DefinitionCopy& copy);

// For the copy of an altered type.
const std::string& get_altered_type_name(const DefinitionCopy& copy);

// These append what `copy` has beyond the descriptor, and return whether there was any.
bool restore_types(const DefinitionCopy& copy, KeyspaceDescriptor& keyspace);
bool restore_attributes(const DefinitionCopy& copy, const KeyspaceDescriptor& keyspace, TableDescriptor& table);

// What reserve_fields does with a field of `keyspace` that differs from that of the copy.
enum class FieldConflict : bool { kKeep, kReplace };

// For a copy of an altered type that restore_types may have refused: gives each index of the copy that the type lacks
// a field of type blob, so that no later field returns its values. Returns whether it has changed `keyspace`.
bool reserve_fields(const DefinitionCopy& copy, FieldConflict conflict, KeyspaceDescriptor& keyspace);

}  // namespace tidemark::catalog

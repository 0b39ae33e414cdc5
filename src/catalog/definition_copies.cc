#include "catalog/definition_copies.h"

#include <algorithm>

#include "base/check.h"
#include "catalog/nested_types.h"
#include "catalog/recovery_ids.h"
#include "model/mutation.h"
#include "model/token.h"

namespace tidemark::catalog {
namespace {

// Of a larger type, only the added field is copied, because every shard keeps a copy.
constexpr size_t kMaxWholeTypeBytes = 256;
constexpr AttributeId kCopyAttribute = 1;

bool is_equal_field(const TypeField& left, const TypeField& right) {
  return left.name() == right.name() && left.cql_type() == right.cql_type();
}

void add_types(DefinitionCopy& copy, const KeyspaceDescriptor& keyspace, const TypeNames& outer_names) {
  const TypeNames names = add_nested_types(keyspace, outer_names);
  for (const UserType& type : keyspace.user_types()) {
    if (names.contains(type.name())) *copy.add_user_types() = type;
  }
}

bool has_types(const KeyspaceDescriptor& keyspace, const google::protobuf::RepeatedPtrField<std::string>& names) {
  return std::ranges::all_of(names, [&](const std::string& name) {
    return std::ranges::count(keyspace.user_types(), name, &UserType::name) > 0;
  });
}

// Copies only the last field of `type`, with the types within that field.
std::string make_field_copy(const KeyspaceDescriptor& keyspace, const UserType& type) {
  DefinitionCopy copy;
  copy.set_object_id(keyspace.keyspace_id());
  copy.set_field_index(type.fields_size() - 1);
  copy.set_subject(type.name() + "." + std::to_string(copy.field_index()));
  const TypeField& field = type.fields(copy.field_index());
  UserType& copied_type = *copy.add_user_types();
  copied_type.set_name(type.name());
  *copied_type.add_fields() = field;
  add_types(copy, keyspace, {field.user_type_names().begin(), field.user_type_names().end()});
  return copy.SerializeAsString();
}

// Completes `copied_type` with the first `field_index` fields of its type in `keyspace`. Returns false if one is lost.
bool prepend_fields(UserType& copied_type, int field_index, const KeyspaceDescriptor& keyspace) {
  const auto type = std::ranges::find(keyspace.user_types(), copied_type.name(), &UserType::name);
  if (type == keyspace.user_types().end() || type->fields_size() < field_index) return false;
  UserType completed;
  completed.mutable_fields()->Assign(type->fields().begin(), type->fields().begin() + field_index);
  completed.MergeFrom(copied_type);
  copied_type = std::move(completed);
  return true;
}

// Appends the fields that `copied_type` has beyond its type in `keyspace`. Returns false if the two conflict.
bool extend_type(const UserType& copied_type, KeyspaceDescriptor& keyspace) {
  auto& types = *keyspace.mutable_user_types();
  const auto found = std::ranges::find(types, copied_type.name(), &UserType::name);
  const bool is_missing = found == types.end();
  UserType& type = is_missing ? *types.Add() : *found;
  if (is_missing) type.set_type_id(copied_type.type_id());
  if (have_conflicting_fields(type, copied_type)) return false;
  type.set_name(copied_type.name());
  for (int index = type.fields_size(); index < copied_type.fields_size(); ++index)
    *type.add_fields() = copied_type.fields(index);
  return true;
}

}  // namespace

std::string make_type_copy(const KeyspaceDescriptor& keyspace, const std::string& type_name) {
  DefinitionCopy copy;
  copy.set_object_id(keyspace.keyspace_id());
  copy.set_subject(type_name);
  add_types(copy, keyspace, {type_name});
  if (copy.ByteSizeLong() <= kMaxWholeTypeBytes) return copy.SerializeAsString();
  return make_field_copy(keyspace, *std::ranges::find(copy.user_types(), type_name, &UserType::name));
}

std::string make_attribute_copy(const KeyspaceDescriptor& keyspace, const TableDescriptor& table, int first_index,
                                int end_index) {
  DefinitionCopy copy;
  copy.set_object_id(table.table_id());
  copy.set_subject(std::to_string(table.attributes(first_index).attribute_id()) + "+" +
                   std::to_string(end_index - first_index));
  copy.mutable_attributes()->Assign(table.attributes().begin() + first_index, table.attributes().begin() + end_index);
  TypeNames type_names;
  for (const Attribute& attribute : copy.attributes())
    type_names.insert(attribute.user_type_names().begin(), attribute.user_type_names().end());
  // The id of any other column follows from its definition.
  if (type_names.empty()) return {};
  add_types(copy, keyspace, type_names);
  copy.set_keyspace_revision(table.keyspace_revision());
  return copy.SerializeAsString();
}

std::string make_copy_mutation(const std::string& serialized_copy, uint64_t revision) {
  DefinitionCopy copy;
  TIDEMARK_CHECK(copy.ParseFromString(serialized_copy), "serialized_copy of revision={} is malformed", revision);
  copy.set_revision(revision);
  std::string partition_key;
  append_fixed(partition_key, kDefinitionCopyId);
  std::string clustering_key;
  append_fixed<uint64_t>(clustering_key, copy.object_id());
  MutationBuilder builder(kFloorStore, partition_key);
  builder.begin_row(clustering_key.append(copy.subject()));
  builder.set_cell(kCopyAttribute, copy.SerializeAsString());
  std::string mutation = builder.finish_mutation();
  // Two nodes may derive the copy of one table revision from different revisions of its types, which only grow.
  stamp_mutation(mutation, {revision, static_cast<uint32_t>(serialized_copy.size()),
                            static_cast<uint64_t>(compute_token(serialized_copy))});
  return mutation;
}

bool have_conflicting_fields(const UserType& left, const UserType& right) {
  const auto [left_end, right_end] = std::ranges::mismatch(left.fields(), right.fields(), is_equal_field);
  return left_end != left.fields().end() && right_end != right.fields().end();
}

bool includes_types(const KeyspaceDescriptor& keyspace, const DefinitionCopy& copy) {
  return std::ranges::all_of(copy.user_types(), [&](const UserType& copied_type) {
    const auto type = std::ranges::find(keyspace.user_types(), copied_type.name(), &UserType::name);
    return type != keyspace.user_types().end() && type->fields_size() >= copied_type.fields_size() &&
           !have_conflicting_fields(*type, copied_type);
  });
}

const std::string& get_altered_type_name(const DefinitionCopy& copy) {
  return copy.field_index() > 0 ? copy.user_types(0).name() : copy.subject();
}

bool restore_types(const DefinitionCopy& copy, KeyspaceDescriptor& keyspace) {
  auto copied_types = copy.user_types();
  if (copy.field_index() > 0 && !copied_types.empty() && !prepend_fields(copied_types[0], copy.field_index(), keyspace))
    return false;
  KeyspaceDescriptor extended = keyspace;
  if (!std::ranges::all_of(copied_types, [&](const UserType& type) { return extend_type(type, extended); }))
    return false;
  for (const UserType& type : copy.user_types()) {
    const auto has_field_types = [&](const TypeField& field) { return has_types(extended, field.user_type_names()); };
    if (!std::ranges::all_of(type.fields(), has_field_types) ||
        find_nested_types(extended, {type.name()}).contains(type.name()))
      return false;
  }
  if (extended.ByteSizeLong() == keyspace.ByteSizeLong()) return false;
  keyspace = std::move(extended);
  return true;
}

bool restore_attributes(const DefinitionCopy& copy, const KeyspaceDescriptor& keyspace, TableDescriptor& table) {
  if (!includes_types(keyspace, copy)) return false;
  const int previous_count = table.attributes_size();
  for (const Attribute& attribute : copy.attributes()) {
    const uint32_t attribute_id = attribute.attribute_id();
    const bool is_id_free = attribute_id >= kFirstDerivedId
                                ? std::ranges::count(table.attributes(), attribute_id, &Attribute::attribute_id) == 0
                                : attribute_id == static_cast<uint32_t>(table.attributes_size() + 1);
    if (is_id_free && std::ranges::count(table.attributes(), attribute.name(), &Attribute::name) == 0 &&
        has_types(keyspace, attribute.user_type_names())) {
      *table.add_attributes() = attribute;
    }
  }
  return table.attributes_size() > previous_count;
}

bool reserve_fields(const DefinitionCopy& copy, FieldConflict conflict, KeyspaceDescriptor& keyspace) {
  if (copy.user_types().empty() || !copy.attributes().empty()) return false;
  const std::string& name = get_altered_type_name(copy);
  const auto copied_type = std::ranges::find(copy.user_types(), name, &UserType::name);
  const auto type = std::ranges::find(*keyspace.mutable_user_types(), name, &UserType::name);
  if (copied_type == copy.user_types().end() || type == keyspace.mutable_user_types()->end()) return false;
  bool has_changed = false;
  for (int index = 0; index < copy.field_index() + copied_type->fields_size(); ++index) {
    const bool is_present = index < type->fields_size();
    if (is_present && (conflict == FieldConflict::kKeep || index < copy.field_index() ||
                       is_equal_field(type->fields(index), copied_type->fields(index - copy.field_index()))))
      continue;
    std::string field_name = "lost_field_" + std::to_string(index);
    TypeField& field = is_present ? *type->mutable_fields(index) : *type->add_fields();
    field.Clear();
    while (std::ranges::count(type->fields(), field_name, &TypeField::name) > 0) field_name += "_";
    field.set_name(std::move(field_name));
    field.set_cql_type("blob");
    has_changed = true;
  }
  return has_changed;
}

}  // namespace tidemark::catalog

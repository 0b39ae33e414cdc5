#include "catalog/definition_copies.h"

#include <algorithm>

#include "base/check.h"
#include "catalog/recovery_ids.h"
#include "catalog/type_merge.h"
#include "model/mutation.h"

namespace tidemark::catalog {
namespace {

// A copy is written to all shards at once.
constexpr size_t kMaxCopyBytes = size_t{16} << 10;
constexpr AttributeId kCopyAttribute = 1;

std::string serialize_copy(const DefinitionCopy& copy) {
  return copy.ByteSizeLong() <= kMaxCopyBytes ? copy.SerializeAsString() : "";
}

}  // namespace

std::string make_type_copy(const KeyspaceDescriptor& keyspace, const std::string& type_name) {
  DefinitionCopy copy;
  copy.set_object_id(keyspace.keyspace_id());
  copy.set_subject(type_name);
  const TypeNames names = add_nested_types(keyspace, {type_name});
  for (const UserType& type : keyspace.user_types()) {
    if (names.contains(type.name())) *copy.add_user_types() = type;
  }
  return serialize_copy(copy);
}

std::string make_attribute_copy(const TableDescriptor& table, int first_index) {
  if (has_derived_attribute_ids(table)) return {};
  DefinitionCopy copy;
  copy.set_object_id(table.table_id());
  copy.set_subject(std::to_string(table.attributes(first_index).attribute_id()));
  copy.mutable_attributes()->Assign(table.attributes().begin() + first_index, table.attributes().end());
  return serialize_copy(copy);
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
  stamp_mutation(mutation, {.clock_micros = revision});
  return mutation;
}

bool restore_types(const DefinitionCopy& copy, KeyspaceDescriptor& keyspace) {
  KeyspaceDescriptor copied;
  *copied.mutable_user_types() = copy.user_types();
  KeyspaceDescriptor merged = keyspace;
  std::set<std::string> conflicts;
  merge_types(merged, copied, {copy.subject()}, conflicts);
  if (!conflicts.empty() || merged.ByteSizeLong() == keyspace.ByteSizeLong()) return false;
  keyspace = std::move(merged);
  return true;
}

bool restore_attributes(const DefinitionCopy& copy, const KeyspaceDescriptor& keyspace, TableDescriptor& table) {
  const auto has_type = [&](const std::string& name) {
    return std::ranges::count(keyspace.user_types(), name, &UserType::name) > 0;
  };
  const int previous_count = table.attributes_size();
  for (const Attribute& attribute : copy.attributes()) {
    if (attribute.attribute_id() == static_cast<uint32_t>(table.attributes_size() + 1) &&
        std::ranges::count(table.attributes(), attribute.name(), &Attribute::name) == 0 &&
        std::ranges::all_of(attribute.user_type_names(), has_type)) {
      *table.add_attributes() = attribute;
    }
  }
  return table.attributes_size() > previous_count;
}

}  // namespace tidemark::catalog

#include "cli/recover/export_table.h"

#include <algorithm>
#include <map>

#include "catalog/definition_copies.h"
#include "catalog/nested_types.h"

namespace tidemark::cli {
namespace {

using catalog::DefinitionCopy;
using catalog::KeyspaceDescriptor;

catalog::TypeNames list_clustering_types(const ExportTable& table) {
  catalog::TypeNames names;
  for (const catalog::Attribute& attribute : table.descriptor.attributes()) {
    if (attribute.kind() == catalog::ATTRIBUTE_KIND_CLUSTERING)
      names.insert(attribute.user_type_names().begin(), attribute.user_type_names().end());
  }
  return add_nested_types(table.keyspace, std::move(names));
}

KeyspaceDescriptor select_used_types(const KeyspaceDescriptor& keyspace, const catalog::TableDescriptor& table) {
  catalog::TypeNames names;
  add_type_names(table, names);
  names = add_nested_types(keyspace, std::move(names));
  KeyspaceDescriptor selection;
  for (const catalog::UserType& type : keyspace.user_types()) {
    if (names.contains(type.name())) *selection.add_user_types() = type;
  }
  return selection;
}

}  // namespace

ExportTable complete_table(const KeyspaceDescriptor& keyspace, const catalog::TableDescriptor& table,
                           const std::vector<const DefinitionCopy*>& copies,
                           absl::FunctionRef<bool(uint64_t revision)> is_included) {
  ExportTable result{table, select_used_types(keyspace, table)};
  std::map<std::string, uint64_t> copied_revisions;  // By type name: the revision as of which a column's copy has it.
  for (const DefinitionCopy* copy : copies) {
    if (copy->object_id() != table.table_id()) continue;
    restore_types(*copy, result.keyspace);
    if (!restore_attributes(*copy, result.keyspace, result.descriptor)) continue;
    for (const catalog::UserType& type : copy->user_types()) copied_revisions[type.name()] = copy->keyspace_revision();
  }
  for (const DefinitionCopy* copy : copies) {
    if (copy->object_id() == table.table_id() || copy->user_types().empty() || is_included(copy->revision())) continue;
    const std::string& name = get_altered_type_name(*copy);
    const bool is_used = std::ranges::count(result.keyspace.user_types(), name, &catalog::UserType::name) > 0;
    if (!is_used || copy->revision() <= copied_revisions[name]) continue;
    restore_types(*copy, result.keyspace);
    if (!reserve_fields(*copy, catalog::FieldConflict::kReplace, result.keyspace)) continue;
    result.has_blob_fields = true;
    result.has_unreadable_keys |= list_clustering_types(result).contains(name);
  }
  return result;
}

}  // namespace tidemark::cli

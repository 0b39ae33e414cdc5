#include "cql/schema/schema_formatter.h"

#include <fmt/format.h>

#include <map>

#include "cql/schema/descriptor_builder.h"
#include "cql/schema/options.h"

namespace tidemark::cql {
namespace {

std::string format_name(const std::string& keyspace_name, const std::string& name) {
  return quote_identifier(keyspace_name) + "." + quote_identifier(name);
}

void append_with_dependencies(const std::string& name, std::map<std::string, const catalog::UserType*>& remaining,
                              std::vector<const catalog::UserType*>& sorted) {
  const auto node = remaining.extract(name);
  if (node.empty()) return;
  for (const catalog::TypeField& field : node.mapped()->fields()) {
    for (const std::string& used_name : field.user_type_names()) append_with_dependencies(used_name, remaining, sorted);
  }
  sorted.push_back(node.mapped());
}

}  // namespace

std::string format_create_keyspace(const catalog::KeyspaceDescriptor& keyspace, const Topology& topology) {
  std::string text = fmt::format("CREATE KEYSPACE {} WITH replication = {} AND durable_writes = true",
                                 quote_identifier(keyspace.name()), format_text_map(get_replication(topology)));
  if (keyspace.options().has_max_table_count()) {
    text += fmt::format(" AND {} = {}", kMaxTablesProperty, keyspace.options().max_table_count());
  }
  if (const uint32_t seconds = keyspace.options().history_retention_seconds(); seconds != 0)
    text += fmt::format(" AND {} = {}", kHistoryProperty, seconds);
  return text + ";";
}

std::string format_create_type(const std::string& keyspace_name, const catalog::UserType& type) {
  std::vector<std::string> fields;
  for (const catalog::TypeField& field : type.fields()) {
    fields.push_back(quote_identifier(field.name()) + " " + field.cql_type());
  }
  return fmt::format("CREATE TYPE {} (\n    {}\n);", format_name(keyspace_name, type.name()),
                     fmt::join(fields, ",\n    "));
}

std::string format_create_table(const catalog::TableDescriptor& table) {
  std::vector<std::string> elements;
  std::vector<std::string> partition_key;
  std::vector<std::string> primary_key(1);
  std::vector<std::string> clustering_order;
  for (const catalog::Attribute* attribute : sort_attributes(table)) {
    const std::string name = quote_identifier(attribute->name());
    const bool is_static = attribute->kind() == catalog::ATTRIBUTE_KIND_STATIC;
    elements.push_back(name + " " + attribute->cql_type() + (is_static ? " static" : ""));
    if (attribute->kind() == catalog::ATTRIBUTE_KIND_PARTITION_KEY) partition_key.push_back(name);
    if (attribute->kind() == catalog::ATTRIBUTE_KIND_CLUSTERING) {
      primary_key.push_back(name);
      clustering_order.push_back(name + (attribute->is_descending() ? " DESC" : " ASC"));
    }
  }
  if (partition_key.size() == 1 && clustering_order.empty()) {
    elements[0] += " PRIMARY KEY";
  } else {
    primary_key[0] = partition_key.size() == 1 ? partition_key[0] : fmt::format("({})", fmt::join(partition_key, ", "));
    elements.push_back(fmt::format("PRIMARY KEY ({})", fmt::join(primary_key, ", ")));
  }

  TextMap options = format_ignored_options(table.options());
  options["comment"] = quote_string(table.options().comment());
  options["default_time_to_live"] = std::to_string(table.options().default_ttl_seconds());
  if (table.options().keeps_tombstones()) options["tombstone_gc"] = "{'mode': 'disabled'}";
  std::vector<std::string> clauses;
  if (!clustering_order.empty())
    clauses.push_back(fmt::format("CLUSTERING ORDER BY ({})", fmt::join(clustering_order, ", ")));
  for (const auto& [name, text] : options) clauses.push_back(fmt::format("{} = {}", name, text));
  return fmt::format("CREATE TABLE {} (\n    {}\n) WITH {};", format_name(table.keyspace_name(), table.name()),
                     fmt::join(elements, ",\n    "), fmt::join(clauses, "\n    AND "));
}

std::vector<const catalog::UserType*> sort_types_by_dependency(const catalog::KeyspaceDescriptor& keyspace) {
  std::map<std::string, const catalog::UserType*> remaining;
  for (const catalog::UserType& type : keyspace.user_types()) remaining[type.name()] = &type;
  std::vector<const catalog::UserType*> sorted;
  while (!remaining.empty()) append_with_dependencies(std::string(remaining.begin()->first), remaining, sorted);
  return sorted;
}

}  // namespace tidemark::cql

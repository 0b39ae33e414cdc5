#include "simulation/catalog_history.h"

#include <algorithm>

#include "catalog/descriptor_records.h"
#include "simulation/simulator.h"

namespace tidemark::simulation {
namespace {

using catalog::TableDescriptor;

bool starts_with_attributes(const TableDescriptor& table, const TableDescriptor& prefix) {
  return table.attributes_size() >= prefix.attributes_size() &&
         std::equal(prefix.attributes().begin(), prefix.attributes().end(), table.attributes().begin(),
                    [](const auto& left, const auto& right) { return left.name() == right.name(); });
}

// Returns whether `value` is the first, or the same as the first, for `key`.
template <typename Map>
bool record_unique(Map& values, const typename Map::key_type& key, const typename Map::mapped_type& value) {
  return values.emplace(key, value).first->second == value;
}

}  // namespace

TableDescriptor CatalogHistory::propose_table(const std::string& keyspace_name, const std::string& table_name,
                                              size_t attribute_count) {
  const std::string comment = std::to_string(definitions_.size());
  TableDescriptor& table = definitions_[comment];
  table.set_keyspace_name(keyspace_name);
  table.set_name(table_name);
  table.mutable_options()->set_comment(comment);
  for (size_t index = 0; index < attribute_count; ++index) {
    table.add_attributes()->set_name(fmt::format("d{}_{}", comment, index));
  }
  return table;
}

void CatalogHistory::record_table(uint64_t revision, const TableDescriptor& table) {
  const Name name = table.keyspace_name() + "." + table.name();
  if (!record_unique(revision_bytes_, {name, revision}, table.SerializeAsString())) {
    throw Violation("P3: revision {} of {} has two descriptors", revision, name);
  }
  if (!record_unique(generation_table_ids_, {name, table.generation()}, table.table_id())) {
    throw Violation("P3: generation {} of {} has two table ids", table.generation(), name);
  }
  if (!record_unique(definition_table_ids_, table.options().comment(), table.table_id())) {
    throw Violation("P3: one CREATE of {} took effect twice", name);
  }
  if (!starts_with_attributes(table, definitions_.at(table.options().comment()))) {
    throw Violation("P3: revision {} of {} lacks attributes of its definition", revision, name);
  }
  check_growth(revision, table);
  store_names_.insert(catalog::get_store_name(table));
}

std::vector<uint64_t> CatalogHistory::list_outdated_revisions(const TableDescriptor& latest) const {
  std::vector<uint64_t> revisions;
  for (const auto& [revision, table] : table_revisions_.at(latest.table_id())) {
    if (table.attributes_size() < latest.attributes_size()) revisions.push_back(revision);
  }
  return revisions;
}

void CatalogHistory::check_growth(uint64_t revision, const TableDescriptor& table) {
  std::map<uint64_t, TableDescriptor>& revisions = table_revisions_[table.table_id()];
  for (const auto& [other_revision, other] : revisions) {
    if (other_revision < revision ? starts_with_attributes(table, other) : starts_with_attributes(other, table))
      continue;
    throw Violation("P3: {} lost an attribute between revisions {} and {}", table.name(), other_revision, revision);
  }
  revisions.emplace(revision, table);
}

}  // namespace tidemark::simulation

#include "cli/recover/export_schema.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "backup/store.h"
#include "catalog/definition_copies.h"
#include "catalog/recovery_ids.h"
#include "cql/query/table_schema.h"
#include "model/record.h"

namespace tidemark::cli {
namespace {

using catalog::KeyspaceDescriptor;
using catalog::TableDescriptor;
using Definition = server::CopyCatalog::Definition;

// With an underscore and an id, a name then has the 48 characters that every format accepts.
constexpr size_t kMaxRenamedPrefixLength = 31;

// By table id: the latest generation that has records and no fence.
std::map<uint64_t, backup::Store> list_unfenced_stores(const server::CopyCatalog& copy) {
  std::set<StoreName> fenced_stores;
  for (const backup::Store& store : copy.fenced_stores()) fenced_stores.insert(get_store_name(store));
  std::map<uint64_t, backup::Store> stores;
  for (const backup::Store& store : copy.stores()) {
    if (!fenced_stores.contains(get_store_name(store))) stores[store.table_id()] = store;
  }
  return stores;
}

bool has_later_change(const server::CopyCatalog& copy, uint64_t object_id, uint64_t revision) {
  return copy.floors().count(object_id) > 0 && copy.floors().at(object_id) > revision;
}

bool has_definition(const server::CopyCatalog& copy, uint64_t object_id, uint64_t revision) {
  return absl::c_any_of(copy.definitions(), [&](const Definition& definition) {
    return definition.object_id() == object_id && definition.revision() == revision;
  });
}

// Returns the keyspaces and tables of `copy`, and raises `records`, by keyspace id, to the keyspaces' registers.
backup::Schema read_descriptors(const server::CopyCatalog& copy, std::map<uint64_t, catalog::RegisterRecord>& records) {
  server::Registers registers;
  add_registers(copy, registers);
  backup::Schema schema;
  for (const auto& [key, record] : registers) {
    if (const auto table = server::parse_visible_table(key, record)) *schema.add_tables() = *table;
    if (!has_kind(key.name, catalog::DescriptorKind::kKeyspace)) continue;
    const auto keyspace = catalog::parse_descriptor<KeyspaceDescriptor>(record);
    if (!keyspace.ok() || !is_visible(*keyspace)) continue;
    *schema.add_keyspaces() = *keyspace;
    if (record.revision() > records[keyspace->keyspace_id()].revision()) records[keyspace->keyspace_id()] = record;
  }
  return schema;
}

size_t count_unknown_attributes(std::set<uint32_t> attribute_ids, const TableDescriptor& table) {
  attribute_ids.erase(kRowMarkerId);
  attribute_ids.erase(cql::kScaledRowMarkerId);
  for (const catalog::Attribute& attribute : table.attributes()) attribute_ids.erase(attribute.attribute_id());
  return attribute_ids.size();
}

// Adds the types of `source` to `keyspace`. Returns false, without a change, if the two define one differently.
bool merge_types(const KeyspaceDescriptor& source, KeyspaceDescriptor& keyspace) {
  catalog::DefinitionCopy copy;
  *copy.mutable_user_types() = source.user_types();
  return includes_types(keyspace, copy) || restore_types(copy, keyspace);
}

}  // namespace

ExportSchema::ExportSchema(const std::vector<ExportedCatalog>& copies)
    : copies_(copies), has_replaced_copy_(absl::c_any_of(copies, std::mem_fn(&ExportedCatalog::is_replaced))) {
  for (const ExportedCatalog& copy : copies) {
    Source& source = sources_.emplace_back(Source{.copy = &copy});
    source.schema = read_descriptors(copy.catalog, source.records);
    for (const Definition& definition : copy.catalog.definitions()) {
      const auto [entry, is_new] =
          definitions_.try_emplace({definition.object_id(), definition.revision(), definition.subject()});
      if (is_new && !entry->second.ParseFromString(definition.serialized_copy())) entry->second.Clear();
    }
    for (const auto& [table_id, store] : list_unfenced_stores(copy.catalog)) {
      StoredTable& table = stored_tables_[table_id];
      table.has_replaced_rows |= copy.is_replaced;
      if (copy.is_replaced) table.generation = std::max(table.generation, store.generation());
      table.copies.push_back(&copy);
    }
  }
  // Beside replaced copies, the others may have been rebuilt from the history that has continued without them.
  for (auto& [table_id, table] : stored_tables_) {
    if (table.has_replaced_rows) std::erase_if(table.copies, [](const auto* copy) { return !copy->is_replaced; });
    for (const ExportedCatalog* copy : table.copies) {
      for (auto entry = copy->attribute_ids.lower_bound({.table_id = table_id, .generation = 0, .format = 0});
           entry != copy->attribute_ids.end() && entry->first.table_id == table_id; ++entry) {
        table.attribute_ids.insert(entry->second.begin(), entry->second.end());
      }
    }
  }
}

void ExportSchema::add_source(backup::Schema source) { sources_.push_back({.schema = std::move(source)}); }

void ExportSchema::add_cluster_history(const server::CopyCatalog& copy) {
  read_descriptors(copy, cluster_records_);
  for (const Definition& definition : copy.definitions())
    cluster_definitions_.emplace(definition.object_id(), definition.revision());
}

// Whether the keyspace of `table` in `source` descends from `revision`. A higher revision alone does not show that,
// because a recovery skips the revisions that it has lost.
bool ExportSchema::is_included(const Source& source, const TableDescriptor& table, uint64_t revision) const {
  const uint64_t keyspace_id = table.keyspace_id();
  if (source.copy != nullptr) {
    const catalog::RegisterRecord& record = source.records.at(keyspace_id);
    if (revision > record.revision()) return false;
    const bool is_stored = has_definition(source.copy->catalog, keyspace_id, revision);
    if (source.copy->is_replaced || is_stored || server::includes_revision(record, revision)) return true;
  }
  // A type cannot be dropped while a table uses it, so the copy of a later revision is one of the table's own type.
  if (revision > table.keyspace_revision()) return false;
  return catalog::get_recovery_number(revision) == catalog::get_recovery_number(table.keyspace_revision()) ||
         cluster_definitions_.contains({keyspace_id, revision}) ||
         (cluster_records_.contains(keyspace_id) &&
          server::includes_revision(cluster_records_.at(keyspace_id), revision));
}

ExportSchema::Table ExportSchema::make_table(const Source& source, const KeyspaceDescriptor& keyspace,
                                             const TableDescriptor& descriptor) const {
  const auto found = stored_tables_.find(descriptor.table_id());
  const StoredTable stored = found == stored_tables_.end() ? StoredTable() : found->second;
  std::vector<const catalog::DefinitionCopy*> definitions;
  for (const uint64_t object_id : {descriptor.table_id(), keyspace.keyspace_id()}) {
    for (auto entry = definitions_.lower_bound({object_id, 0, ""});
         entry != definitions_.end() && std::get<0>(entry->first) == object_id; ++entry) {
      const uint64_t revision = std::get<1>(entry->first);
      const auto has_entry = [&](const auto* copy) { return has_definition(copy->catalog, object_id, revision); };
      if (absl::c_any_of(stored.copies, has_entry)) definitions.push_back(&entry->second);
    }
  }
  const auto is_revision_included = [&](uint64_t revision) { return is_included(source, descriptor, revision); };
  Table table{complete_table(keyspace, descriptor, definitions, is_revision_included), &source, &keyspace};
  table.defect_count =
      count_unknown_attributes(stored.attribute_ids, table.descriptor) + (table.has_blob_fields ? 1 : 0);
  return table;
}

// The tables with rows in replaced copies come first, and then those with any rows.
std::vector<ExportSchema::Table> ExportSchema::list_best_tables() const {
  std::map<uint64_t, Table> best_tables;
  for (const Source& source : sources_) {
    std::map<uint64_t, const KeyspaceDescriptor*> keyspaces;
    for (const KeyspaceDescriptor& keyspace : source.schema.keyspaces()) keyspaces[keyspace.keyspace_id()] = &keyspace;
    for (const TableDescriptor& descriptor : source.schema.tables()) {
      const uint64_t table_id = descriptor.table_id();
      const size_t defect_count = best_tables.contains(table_id) ? best_tables.at(table_id).defect_count : SIZE_MAX;
      const bool is_needed = defect_count > 0 && (source.copy != nullptr || stored_tables_.contains(table_id));
      if (!is_needed || !keyspaces.contains(descriptor.keyspace_id())) continue;
      Table table = make_table(source, *keyspaces.at(descriptor.keyspace_id()), descriptor);
      if (!table.has_unreadable_keys && table.defect_count < defect_count) best_tables[table_id] = std::move(table);
    }
  }
  std::vector<Table> tables;
  tables.reserve(best_tables.size());
  for (auto& [table_id, table] : best_tables) tables.push_back(std::move(table));
  std::ranges::stable_sort(tables, std::greater(), [this](const Table& table) {
    const auto stored = stored_tables_.find(table.descriptor.table_id());
    const bool is_stored = stored != stored_tables_.end();
    return std::tuple(is_stored && stored->second.has_replaced_rows, is_stored, table.source->copy != nullptr);
  });
  return tables;
}

void ExportSchema::select_tables() {
  tables_.clear();
  schema_.Clear();
  std::map<uint64_t, KeyspaceDescriptor*> keyspaces;  // Both by id.
  std::map<uint64_t, const KeyspaceDescriptor*> source_keyspaces;
  const auto add_keyspace = [&](const KeyspaceDescriptor& source) -> KeyspaceDescriptor& {
    KeyspaceDescriptor*& keyspace = keyspaces[source.keyspace_id()];
    if (source_keyspaces.emplace(source.keyspace_id(), &source).second) {
      keyspace = &(*schema_.add_keyspaces() = source);
      keyspace->clear_user_types();
      keyspace->clear_pending_field();
    }
    return *keyspace;
  };
  for (Table& table : list_best_tables()) {
    const auto compiled = cql::TableSchema::create_schema(table.keyspace, table.descriptor);
    if (!compiled.ok() || !merge_types(table.keyspace, add_keyspace(*table.source_keyspace))) continue;
    table.has_clustering_scales = (*compiled)->has_clustering_scales;
    const uint64_t table_id = (*schema_.add_tables() = table.descriptor).table_id();
    tables_[table_id] = std::move(table);
  }
  for (const Source& source : sources_) {
    if (source.copy != nullptr) absl::c_for_each(source.schema.keyspaces(), add_keyspace);
  }
  // The types that no table uses.
  for (const auto& [keyspace_id, source] : source_keyspaces) merge_types(*source, *keyspaces.at(keyspace_id));
  rename_duplicates();
}

void ExportSchema::rename_duplicates() {
  renaming_notes_.clear();
  std::set<std::pair<uint64_t, std::string>> names;  // With the id of the keyspace, or zero for a keyspace's own.
  const auto rename_duplicate = [&](std::string_view kind, uint64_t parent_id, uint64_t object_id, std::string& name) {
    if (names.emplace(parent_id, name).second) return;
    std::string new_name = fmt::format("{}_{:016x}", name.substr(0, kMaxRenamedPrefixLength), object_id);
    renaming_notes_.push_back(
        fmt::format("two {} had the name {}, so the export calls one of them {}", kind, name, new_name));
    name = std::move(new_name);
  };
  std::map<uint64_t, std::string> keyspace_names;
  for (KeyspaceDescriptor& keyspace : *schema_.mutable_keyspaces()) {
    rename_duplicate("keyspaces", 0, keyspace.keyspace_id(), *keyspace.mutable_name());
    keyspace_names[keyspace.keyspace_id()] = keyspace.name();
  }
  for (TableDescriptor& table : *schema_.mutable_tables()) {
    rename_duplicate("tables", table.keyspace_id(), table.table_id(), *table.mutable_name());
    table.set_keyspace_name(keyspace_names.at(table.keyspace_id()));
  }
}

bool ExportSchema::needs_cluster() const {
  return absl::c_any_of(stored_tables_, [this](const auto& entry) {
    const auto table = tables_.find(entry.first);
    if (table == tables_.end() || table->second.defect_count > 0) return true;
    const Table& selected = table->second;
    // The copy of a dropped type may have added a field.
    return selected.source->copy == nullptr && !selected.keyspace.user_types().empty() &&
           catalog::get_recovery_number(selected.descriptor.keyspace_revision()) != 0;
  });
}

bool ExportSchema::is_exported(const ExportedCatalog& copy, const backup::Store& store) const {
  if (!tables_.contains(store.table_id())) return false;
  if (copy.is_replaced || !has_replaced_copy_) return true;
  // A copy that was rebuilt since belongs to the other history, whose rows the cluster has.
  const Table& table = tables_.at(store.table_id());
  const uint64_t keyspace_id = table.descriptor.keyspace_id();
  if (table.source->copy != nullptr && table.source->copy->is_replaced) {
    return store.generation() == table.descriptor.generation() &&
           !has_later_change(copy.catalog, keyspace_id, table.source->records.at(keyspace_id).revision());
  }
  const StoredTable& stored = stored_tables_.at(store.table_id());
  if (!stored.has_replaced_rows) return true;
  const ExportedCatalog& replaced = *stored.copies.front();
  const auto is_shared = [&](const Definition& definition) {
    return definition.object_id() != keyspace_id ||
           has_definition(replaced.catalog, keyspace_id, definition.revision());
  };
  return stored.generation == store.generation() &&
         (table.keyspace.user_types().empty() || absl::c_all_of(copy.catalog.definitions(), is_shared));
}

std::vector<backup::Store> ExportSchema::select_stores(const ExportedCatalog& copy) const {
  std::vector<backup::Store> stores;
  for (auto& [table_id, store] : list_unfenced_stores(copy.catalog)) {
    if (!is_exported(copy, store)) continue;
    store.set_has_clustering_scales(tables_.at(table_id).has_clustering_scales);
    stores.push_back(store);
  }
  return stores;
}

std::map<uint64_t, std::string> ExportSchema::list_losses(const ExportedCatalog& copy) const {
  std::map<uint64_t, std::string> losses;
  for (const auto& [table_id, store] : list_unfenced_stores(copy.catalog)) {
    const auto attribute_ids = copy.attribute_ids.find(get_store_name(store));
    if (attribute_ids == copy.attribute_ids.end()) continue;
    if (!tables_.contains(table_id)) {
      losses[table_id] = "its rows have no schema";
      continue;
    }
    const Table& table = tables_.at(table_id);
    const std::string name = table.descriptor.keyspace_name() + "." + table.descriptor.name();
    if (!is_exported(copy, store)) {
      losses[table_id] = fmt::format("rows of {} that belong to another history are omitted", name);
    } else if (count_unknown_attributes(attribute_ids->second, table.descriptor) > 0) {
      losses[table_id] = fmt::format("{} has values of a column that its schema lacks", name);
    } else if (table.has_blob_fields) {
      losses[table_id] = fmt::format("{} has a field with two definitions, which becomes a blob", name);
    }
  }
  return losses;
}

}  // namespace tidemark::cli

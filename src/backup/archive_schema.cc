#include "backup/archive_schema.h"

#include <fmt/format.h>

#include <map>

#include "catalog/definition_copies.h"
#include "catalog/descriptor_records.h"
#include "catalog/nested_types.h"

namespace tidemark::backup {
namespace {

using catalog::TableDescriptor;

bool has_ended(const TableDescriptor& table, ClockMicros time_micros) {
  return table.state() != catalog::OBJECT_STATE_LIVE && table.next_generation_start().clock_micros() <= time_micros;
}

// Grows with each change of a generation's removal.
auto get_removal_progress(const TableDescriptor& table) {
  return std::tuple(table.state() != catalog::OBJECT_STATE_LIVE, table.state() == catalog::OBJECT_STATE_DROPPING,
                    table.next_generation_start().clock_micros());
}

// Removes the columns, fields and indexes of `generation` that reuse a name of an earlier descriptor, which has `types`
// and `index_names`. They were added after that descriptor, and so after the time of the restore.
void remove_later_definitions(const std::map<std::string, const catalog::UserType*>& types,
                              const std::set<std::string>& index_names, TableGeneration& generation) {
  catalog::TypeNames later_names;
  const auto uses_later_type = [&](const auto& field_or_attribute) {
    return std::ranges::any_of(field_or_attribute.user_type_names(),
                               [&](const std::string& name) { return later_names.contains(name); });
  };
  for (size_t previous_count = SIZE_MAX; std::exchange(previous_count, later_names.size()) != later_names.size();) {
    for (catalog::UserType& type : *generation.mutable_user_types()) {
      const auto earlier = types.find(type.name());
      const bool is_conflicting = earlier != types.end() && catalog::have_conflicting_fields(*earlier->second, type);
      auto& fields = *type.mutable_fields();
      const auto later_field = std::ranges::find_if(fields, uses_later_type);
      const int min_field_count = earlier == types.end() ? 1 : earlier->second->fields_size();
      if (is_conflicting || (later_field != fields.end() && later_field - fields.begin() < min_field_count)) {
        later_names.insert(type.name());
      } else {
        fields.erase(later_field, fields.end());
      }
    }
  }
  auto& attributes = *generation.mutable_table()->mutable_attributes();
  const auto later_attribute = std::ranges::find_if(attributes, uses_later_type);
  const auto is_key = [](const catalog::Attribute& attribute) {
    return attribute.kind() == catalog::ATTRIBUTE_KIND_PARTITION_KEY ||
           attribute.kind() == catalog::ATTRIBUTE_KIND_CLUSTERING;
  };
  // No ALTER TABLE adds a key column, so merge_types reports that conflict.
  if (std::none_of(later_attribute, attributes.end(), is_key)) {
    truncate_attributes(static_cast<int>(later_attribute - attributes.begin()), *generation.mutable_table());
    auto& own_types = *generation.mutable_user_types();
    own_types.erase(std::remove_if(own_types.begin(), own_types.end(),
                                   [&](const auto& type) { return later_names.contains(type.name()); }),
                    own_types.end());
  }
  const auto is_later_index = [&](const catalog::IndexDescriptor& index) { return index_names.contains(index.name()); };
  auto& indexes = *generation.mutable_table()->mutable_indexes();
  indexes.erase(std::remove_if(indexes.begin(), indexes.end(), is_later_index), indexes.end());
}

// Adds the types of `generation` to `types`, by name. A type only grows, unless it is dropped and created again.
absl::Status merge_types(const TableGeneration& generation, std::map<std::string, const catalog::UserType*>& types) {
  for (const catalog::UserType& type : generation.user_types()) {
    const catalog::UserType*& known = types.try_emplace(type.name(), &type).first->second;
    if (catalog::have_conflicting_fields(*known, type)) {
      return absl::FailedPreconditionError(
          fmt::format("table {} uses another definition of type {} than the other tables; restore it with --table",
                      generation.table().name(), type.name()));
    }
    if (type.fields_size() > known->fields_size()) known = &type;
  }
  return absl::OkStatus();
}

}  // namespace

void truncate_attributes(int attribute_count, TableDescriptor& table) {
  auto& attributes = *table.mutable_attributes();
  attributes.erase(attributes.begin() + attribute_count, attributes.end());
  const auto lacks_attribute = [&](const catalog::IndexDescriptor& index) {
    return std::ranges::count(attributes, index.attribute_name(), &catalog::Attribute::name) == 0;
  };
  auto& indexes = *table.mutable_indexes();
  indexes.erase(std::remove_if(indexes.begin(), indexes.end(), lacks_attribute), indexes.end());
}

void add_generation(TableGeneration generation, Series& series) {
  const TableDescriptor& table = generation.table();
  auto& generations = *series.mutable_generations();
  const auto key = [](const TableDescriptor& descriptor) {
    return std::pair(descriptor.table_id(), descriptor.generation());
  };
  const auto found = std::ranges::lower_bound(generations, key(table), {},
                                              [&](const TableGeneration& known) { return key(known.table()); });
  const auto index = found - generations.begin();
  if (found == generations.end() || key(found->table()) != key(table)) {
    generations.Add();
    std::rotate(generations.pointer_begin() + index, generations.pointer_end() - 1, generations.pointer_end());
  } else if (get_removal_progress(found->table()) > get_removal_progress(table)) {
    return;
  }
  generations[static_cast<int>(index)] = std::move(generation);
}

void record_generation(const catalog::KeyspaceDescriptor& keyspace, const TableDescriptor& table, Series& series) {
  TableGeneration generation;
  *generation.mutable_table() = table;
  catalog::TypeNames names;
  catalog::add_type_names(table, names);
  names = catalog::add_nested_types(keyspace, std::move(names));
  for (const catalog::UserType& type : keyspace.user_types()) {
    if (names.contains(type.name())) *generation.add_user_types() = type;
  }
  add_generation(std::move(generation), series);
}

std::vector<TableGeneration> remove_ended_generations(ClockMicros time_micros, Series& series) {
  std::vector<TableGeneration> removed;
  auto& generations = *series.mutable_generations();
  for (int index = generations.size() - 1; index >= 0; --index) {
    const TableDescriptor& table = generations[index].table();
    const bool is_replaced =
        index + 1 < generations.size() && generations[index + 1].table().table_id() == table.table_id();
    if (has_ended(table, time_micros) && (is_replaced || table.state() == catalog::OBJECT_STATE_DROPPING)) {
      // The earlier generations of a dropped table end with it.
      int first_index = index;
      while (first_index > 0 && generations[first_index - 1].table().table_id() == table.table_id()) --first_index;
      std::move(generations.begin() + first_index, generations.begin() + index + 1, std::back_inserter(removed));
      generations.DeleteSubrange(first_index, index + 1 - first_index);
      index = first_index;
    }
  }
  return removed;
}

absl::StatusOr<Schema> get_schema_at(const Series& series, ClockMicros time_micros,
                                     const std::set<std::string>& table_names) {
  // Generations also grow with each re-creation of a name.
  std::map<std::string, const TableGeneration*> latest_generations;
  for (const TableGeneration& generation : series.generations()) {
    const TableDescriptor& table = generation.table();
    if (catalog::find_generation_start(table).value_or(0) > time_micros) continue;
    if (!table_names.empty() && !table_names.contains(table.name())) continue;
    const TableGeneration*& latest = latest_generations.try_emplace(table.name(), &generation).first->second;
    if (table.generation() > latest->table().generation()) latest = &generation;
  }
  std::vector<TableGeneration> generations;
  for (const auto& [name, generation] : latest_generations) {
    const TableDescriptor& table = generation->table();
    if (!has_ended(table, time_micros) || table.state() != catalog::OBJECT_STATE_DROPPING)
      generations.push_back(*generation);
  }
  // In the order in which their descriptors were read.
  std::ranges::stable_sort(generations, {}, [](const TableGeneration& generation) {
    return std::pair(generation.table().state() == catalog::OBJECT_STATE_LIVE, generation.table().change_micros());
  });
  Schema schema;
  std::map<std::string, const catalog::UserType*> types;
  std::set<std::string> index_names;
  for (TableGeneration& generation : generations) {
    remove_later_definitions(types, index_names, generation);
    if (const absl::Status status = merge_types(generation, types); !status.ok()) return status;
    TableDescriptor& table = *schema.add_tables() = generation.table();
    for (const catalog::IndexDescriptor& index : table.indexes()) index_names.insert(index.name());
    table.set_state(has_ended(table, time_micros) ? catalog::OBJECT_STATE_TRUNCATING : catalog::OBJECT_STATE_LIVE);
  }
  catalog::KeyspaceDescriptor& keyspace = *schema.add_keyspaces() = series.keyspace();
  keyspace.set_state(catalog::OBJECT_STATE_LIVE);
  keyspace.clear_removal_micros();
  for (catalog::UserType& type : *keyspace.mutable_user_types()) {
    if (const auto used = types.extract(type.name())) type = *used.mapped();
  }
  for (const auto& [name, type] : types) *keyspace.add_user_types() = *type;
  return schema;
}

}  // namespace tidemark::backup

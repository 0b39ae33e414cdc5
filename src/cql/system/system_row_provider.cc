#include "cql/system/system_row_provider.h"

#include <array>

#include "catalog/counter_tables.h"
#include "catalog/descriptor_records.h"
#include "cql/error.h"
#include "cql/schema/catalog_error.h"
#include "cql/schema/catalog_reader.h"
#include "cql/schema/index_definition.h"
#include "cql/schema/options.h"
#include "cql/system/index_progress.h"
#include "cql/system/size_estimator.h"
#include "cql/system/system_tables.h"
#include "cql/system/topology_rows.h"
#include "cql/types/wire.h"

namespace tidemark::cql {
namespace {

using RowAppender = void (*)(const Topology&, const KeyspaceContents&, std::vector<VirtualRow>&);

void append_keyspace_row(const Topology& topology, const KeyspaceContents& contents, std::vector<VirtualRow>& rows) {
  rows.push_back({contents.keyspace.name(), encode_number<uint8_t>(1), encode_map(get_driver_replication(topology))});
}

void append_type_rows(const Topology& /*topology*/, const KeyspaceContents& contents, std::vector<VirtualRow>& rows) {
  for (const catalog::UserType& type : contents.keyspace.user_types()) {
    std::vector<std::string> field_names;
    std::vector<std::string> field_types;
    for (const catalog::TypeField& field : type.fields()) {
      field_names.push_back(field.name());
      field_types.push_back(field.cql_type());
    }
    rows.push_back(
        {contents.keyspace.name(), type.name(), encode_collection(field_names), encode_collection(field_types)});
  }
}

// Returns a version 4 UUID that contains all bits of `table_id`.
std::string make_table_uuid(uint64_t table_id) {
  const std::string id_bytes = encode_number(table_id);
  return id_bytes.substr(0, 4) + std::string("\x00\x00\x40\x00\x80\x00\x00\x00", 8) + id_bytes.substr(4);
}

void append_table_rows(const Topology& /*topology*/, const KeyspaceContents& contents, std::vector<VirtualRow>& rows) {
  // Without this flag, drivers assume compact storage and hide columns.
  const std::string flags = encode_collection(std::array<std::string_view, 1>{"compound"});
  const std::string counter_flags = encode_collection(std::array<std::string_view, 2>{"compound", "counter"});
  for (const catalog::TableDescriptor& table : contents.tables) {
    const catalog::TableOptions& options = table.options();
    rows.push_back({table.keyspace_name(), table.name(), catalog::is_counter_table(table) ? counter_flags : flags,
                    options.comment(), encode_number(options.default_ttl_seconds()),
                    make_table_uuid(table.table_id())});
    for (const IgnoredOption& option : get_ignored_options())
      rows.back().emplace_back(encode_ignored_option(option, options));
    rows.back().emplace_back();
    if (const auto start_micros = catalog::find_generation_start(table))
      rows.back().back() = encode_number(*start_micros / 1000);
  }
}

void append_column_rows(const Topology& /*topology*/, const KeyspaceContents& contents, std::vector<VirtualRow>& rows) {
  for (const catalog::TableDescriptor& table : contents.tables) {
    for (const catalog::Attribute& attribute : table.attributes()) {
      const char* kind = attribute.kind() == catalog::ATTRIBUTE_KIND_STATIC ? "static" : "regular";
      const char* order = "none";
      int32_t position = -1;
      if (attribute.kind() == catalog::ATTRIBUTE_KIND_PARTITION_KEY) {
        kind = "partition_key";
        position = static_cast<int32_t>(attribute.key_index());
      } else if (attribute.kind() == catalog::ATTRIBUTE_KIND_CLUSTERING) {
        kind = "clustering";
        position = static_cast<int32_t>(attribute.key_index());
        order = attribute.is_descending() ? "desc" : "asc";
      }
      rows.push_back({table.keyspace_name(), table.name(), attribute.name(), order, attribute.name(), kind,
                      encode_number(position), attribute.cql_type()});
    }
  }
}

void append_index_rows(const Topology& /*topology*/, const KeyspaceContents& contents, std::vector<VirtualRow>& rows) {
  for (const catalog::TableDescriptor& table : contents.tables) {
    for (const catalog::IndexDescriptor& index : table.indexes()) {
      rows.push_back({table.keyspace_name(), table.name(), index.name(),
                      index.class_name().empty() ? "COMPOSITES" : "CUSTOM", encode_map(list_index_options(index))});
    }
  }
}

// Cassandra lists the indexes that answer queries, which all do here. Its `table_name` is the keyspace.
void append_usable_index_rows(const Topology& /*topology*/, const KeyspaceContents& contents,
                              std::vector<VirtualRow>& rows) {
  for (const catalog::TableDescriptor& table : contents.tables) {
    for (const catalog::IndexDescriptor& index : table.indexes()) rows.push_back({table.keyspace_name(), index.name()});
  }
}

// Every node reports one range, the whole ring. A node of a large cluster may be the first owner of no range.
void read_estimate_rows(coordination::Database& database, WorkScheduler& work, const SchemaPage& page,
                        bool has_range_types, Callback<absl::StatusOr<VirtualRows>> on_done) {
  VirtualRows result{.next_partition_key = page.next_keyspace_name, .next_clustering_text = page.next_table_name};
  std::vector<StoreName> store_names;
  for (const KeyspaceContents& contents : page.keyspaces) {
    if (is_system_keyspace(contents.keyspace.name())) continue;
    for (const catalog::TableDescriptor& table : contents.tables) {
      store_names.push_back(catalog::get_store_name(table));
      result.rows.push_back(
          {table.keyspace_name(), table.name(), std::to_string(INT64_MIN), std::to_string(INT64_MAX)});
    }
  }
  estimate_sizes(database, work, std::move(store_names),
                 [result = std::move(result), has_range_types,
                  on_done = std::move(on_done)](const absl::StatusOr<std::vector<SizeEstimate>>& estimates) mutable {
                   if (!estimates.ok()) return on_done(estimates.status());
                   std::vector<VirtualRow> rows = std::exchange(result.rows, {});
                   for (size_t index = 0; index < rows.size(); ++index) {
                     VirtualRow& row = rows[index];
                     row.emplace_back(encode_number((*estimates)[index].mean_partition_bytes));
                     row.emplace_back(encode_number((*estimates)[index].partition_count));
                     if (has_range_types) row.emplace(row.begin() + 2, "primary");
                     result.rows.push_back(row);
                     if (has_range_types) result.rows.emplace_back(row)[2] = "local_primary";
                   }
                   on_done(std::move(result));
                 });
}

// Returns null for a table whose rows do not follow from the descriptors alone.
RowAppender find_row_appender(std::string_view table_name) {
  if (table_name == "keyspaces") return append_keyspace_row;
  if (table_name == "types") return append_type_rows;
  if (table_name == "tables") return append_table_rows;
  if (table_name == "indexes") return append_index_rows;
  if (table_name == "IndexInfo") return append_usable_index_rows;
  return table_name == "columns" ? append_column_rows : nullptr;
}

}  // namespace

bool lists_catalog(std::string_view table_name) {
  return find_row_appender(table_name) != nullptr || table_name.ends_with("_estimates") || table_name == "index_builds";
}

void SystemRowProvider::read_virtual_rows(const VirtualRead& read, Callback<absl::StatusOr<VirtualRows>> on_done) {
  const RowAppender append_rows = find_row_appender(read.table->name);
  if (read.table->keyspace == "system_virtual_schema" || !lists_catalog(read.table->name)) {
    return on_done(read.table->keyspace == "system" ? VirtualRows{make_topology_rows(read.table->name, *topology_)}
                                                    : VirtualRows{});
  }

  const bool needs_tables = append_rows != append_keyspace_row && append_rows != append_type_rows;
  SchemaRequest request{.keyspace_names = read.key_values[0],
                        .first_keyspace_name = read.first_partition_key,
                        .first_table_name = read.first_clustering_text,
                        .needs_keyspace = !needs_tables,
                        .needs_tables = needs_tables,
                        .table_count_hint = read.row_count_hint};
  if (read.is_local) request.fallback = catalog::Fallback::kNearestReplica;
  if (append_rows == append_usable_index_rows) {
    request.first_table_name.reset();
  } else if (needs_tables && read.key_values[1] && read.key_values[1]->size() == 1) {
    request.table_name = read.key_values[1]->front();
  }
  start_coroutine(read_schema(catalog_, role_, std::move(request)),
                  [append_rows, topology = topology_, &database = database_, &work = work_, table = read.table,
                   on_done = std::move(on_done)](const absl::StatusOr<SchemaPage>& page) mutable {
                    if (!page.ok()) return on_done(convert_catalog_error(page.status()));
                    if (table->name == "index_builds")
                      return start_coroutine(read_index_progress(database, work, *page), std::move(on_done));
                    if (append_rows == nullptr) {
                      return read_estimate_rows(database, work, *page, table->name == "table_estimates",
                                                std::move(on_done));
                    }
                    VirtualRows result{.next_partition_key = page->next_keyspace_name,
                                       .next_clustering_text = page->next_table_name};
                    for (const KeyspaceContents& contents : page->keyspaces)
                      append_rows(*topology, contents, result.rows);
                    on_done(std::move(result));
                  });
}

}  // namespace tidemark::cql

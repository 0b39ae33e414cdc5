#include "cql/system/system_tables.h"

#include <algorithm>
#include <array>

#include "cql/error.h"
#include "cql/schema/descriptor_builder.h"
#include "cql/schema/options.h"

namespace tidemark::cql {
namespace {

constexpr std::array<std::string_view, 4> kSystemKeyspaceNames = {"system", "system_auth", "system_schema",
                                                                  "system_virtual_schema"};
constexpr std::array<std::string_view, 3> kOtherReservedNames = {"system_distributed", "system_traces", "system_views"};

constexpr std::string_view kColumnsDefinition =
    "(keyspace_name text, table_name text, column_name text, clustering_order text, column_name_bytes blob, kind text, "
    "position int, type text, PRIMARY KEY (keyspace_name, table_name, column_name))";

// The row builders in topology_rows.cc and system_row_provider.cc follow these column orders.
std::vector<std::string> list_definitions() {
  std::string option_columns = "comment text, default_time_to_live int, id uuid";
  for (const IgnoredOption& option : get_ignored_options())
    option_columns += fmt::format(", {} {}", option.name, option.cql_type);
  const std::string node_columns =
      "data_center text, host_id uuid, rack text, release_version text, schema_version uuid, tokens set<text>";
  const std::string signature_columns = "argument_types frozen<list<text>>, return_type text";
  return {
      "system.\"IndexInfo\" (table_name text, index_name text, value blob, PRIMARY KEY (table_name, index_name))",
      "system.index_builds (keyspace_name text, table_name text, index_name text, built_shard_count int, "
      "shard_count int, PRIMARY KEY (keyspace_name, table_name, index_name))",
      fmt::format("system.local (key text PRIMARY KEY, {}, bootstrapped text, cluster_name text, cql_version text, "
                  "native_protocol_version text, partitioner text, broadcast_address inet, listen_address inet, "
                  "rpc_address inet, broadcast_port int, listen_port int, rpc_port int)",
                  node_columns),
      fmt::format("system.peers (peer inet PRIMARY KEY, {}, rpc_address inet, preferred_ip inet)", node_columns),
      fmt::format("system.peers_v2 (peer inet, peer_port int, {}, native_address inet, native_port int, preferred_ip "
                  "inet, preferred_port int, PRIMARY KEY (peer, peer_port))",
                  node_columns),
      "system.size_estimates (keyspace_name text, table_name text, range_start text, range_end text, "
      "mean_partition_size bigint, partitions_count bigint, "
      "PRIMARY KEY (keyspace_name, table_name, range_start, range_end))",
      "system.table_estimates (keyspace_name text, table_name text, range_type text, range_start text, range_end text, "
      "mean_partition_size bigint, partitions_count bigint, "
      "PRIMARY KEY (keyspace_name, table_name, range_type, range_start, range_end))",
      fmt::format(
          "system_schema.aggregates (keyspace_name text, aggregate_name text, {}, final_func text, initcond "
          "text, state_func text, state_type text, PRIMARY KEY (keyspace_name, aggregate_name, argument_types))",
          signature_columns),
      fmt::format("system_schema.columns {}", kColumnsDefinition),
      fmt::format("system_schema.functions (keyspace_name text, function_name text, {}, argument_names "
                  "frozen<list<text>>, body text, called_on_null_input boolean, language text, "
                  "PRIMARY KEY (keyspace_name, function_name, argument_types))",
                  signature_columns),
      "system_schema.indexes (keyspace_name text, table_name text, index_name text, kind text, "
      "options frozen<map<text, text>>, PRIMARY KEY (keyspace_name, table_name, index_name))",
      "system_schema.keyspaces (keyspace_name text PRIMARY KEY, durable_writes boolean, "
      "replication frozen<map<text, text>>)",
      fmt::format("system_schema.tables (keyspace_name text, table_name text, flags frozen<set<text>>, {}, "
                  "generation_start timestamp, PRIMARY KEY (keyspace_name, table_name))",
                  option_columns),
      "system_schema.triggers (keyspace_name text, table_name text, trigger_name text, "
      "options frozen<map<text, text>>, PRIMARY KEY (keyspace_name, table_name, trigger_name))",
      "system_schema.types (keyspace_name text, type_name text, field_names frozen<list<text>>, "
      "field_types frozen<list<text>>, PRIMARY KEY (keyspace_name, type_name))",
      fmt::format("system_schema.views (keyspace_name text, view_name text, base_table_id uuid, base_table_name text, "
                  "include_all_columns boolean, where_clause text, {}, PRIMARY KEY (keyspace_name, view_name))",
                  option_columns),
      fmt::format("system_virtual_schema.columns {}", kColumnsDefinition),
      "system_virtual_schema.keyspaces (keyspace_name text PRIMARY KEY)",
      "system_virtual_schema.tables (keyspace_name text, table_name text, comment text, "
      "PRIMARY KEY (keyspace_name, table_name))",
  };
}

struct SystemSchema {
  std::vector<KeyspaceContents> keyspaces;
  std::vector<std::shared_ptr<const TableSchema>> schemas;
};

void add_table(const std::string& definition, SystemSchema& system) {
  const std::string text = "CREATE TABLE " + definition;
  TokenCursor cursor(text);
  const auto statement = std::get<CreateTable>(parse_schema_statement(cursor, "").value());
  if (system.keyspaces.empty() || system.keyspaces.back().keyspace.name() != statement.table.keyspace) {
    system.keyspaces.emplace_back().keyspace.set_name(statement.table.keyspace);
  }
  KeyspaceContents& contents = system.keyspaces.back();
  catalog::TableDescriptor& table = contents.tables.emplace_back(build_table(statement, contents.keyspace).value());
  table.set_table_id(system.schemas.size() + 1);

  std::vector<Column> columns;
  for (const ColumnDefinition& column : statement.columns) {
    const size_t index = columns.size();
    const ColumnKind other_kind =
        index <= statement.clustering_key.size() ? ColumnKind::kClustering : ColumnKind::kRegular;
    columns.push_back({column.name, resolve_keyspace_type(contents.keyspace, column.type).value(),
                       index == 0 ? ColumnKind::kPartitionKey : other_kind});
  }
  system.schemas.push_back(TableSchema::create_virtual_schema(table.keyspace_name(), table.name(), std::move(columns)));
}

const SystemSchema& get_system_schema() {
  static const SystemSchema kSystemSchema = [] {
    SystemSchema system;
    for (const std::string& definition : list_definitions()) add_table(definition, system);
    // It has no tables, but cqlsh looks it up to print the result of LIST ROLES.
    system.keyspaces.emplace_back().keyspace.set_name("system_auth");
    return system;
  }();
  return kSystemSchema;
}

}  // namespace

bool is_system_keyspace(std::string_view name) {
  return std::find(kSystemKeyspaceNames.begin(), kSystemKeyspaceNames.end(), name) != kSystemKeyspaceNames.end();
}

bool is_reserved_keyspace(std::string_view name) {
  return is_system_keyspace(name) ||
         std::find(kOtherReservedNames.begin(), kOtherReservedNames.end(), name) != kOtherReservedNames.end();
}

absl::Status make_system_keyspace_error(std::string_view name) {
  return make_error(ErrorCode::kUnauthorized, fmt::format("System keyspace '{}' is not user-modifiable", name));
}

const std::vector<KeyspaceContents>& get_system_keyspaces() { return get_system_schema().keyspaces; }

const std::vector<std::shared_ptr<const TableSchema>>& get_system_table_schemas() {
  return get_system_schema().schemas;
}

}  // namespace tidemark::cql

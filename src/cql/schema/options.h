#pragma once

#include <absl/status/statusor.h>
#include <absl/types/span.h>

#include <map>
#include <string>
#include <vector>

#include "catalog/descriptors.pb.h"
#include "cql/schema/schema_statement.h"
#include "cql/session/topology.h"

// The WITH clauses of keyspaces, tables and roles. Invalid values yield kConfigError and unknown names kSyntaxError.
namespace tidemark::cql {

using TextMap = std::map<std::string, std::string>;

inline constexpr const char* kMaxTablesProperty = "max_tables";
inline constexpr const char* kHistoryProperty = "history_retention_seconds";

// A storage option of Cassandra's that is accepted and reported back, but has no effect.
struct IgnoredOption {
  const char* name;
  const char* cql_type;  // boolean, int, double, text or a map of text.
  const char* default_text;
};

// In name order.
absl::Span<const IgnoredOption> get_ignored_options();

// Returns the value of `option` for system_schema.tables.
std::string encode_ignored_option(const IgnoredOption& option, const catalog::TableOptions& options);

// Returns each ignored option that `options` sets, as one CQL literal.
TextMap format_ignored_options(const catalog::TableOptions& options);

// Returns the replication that every keyspace has: one replica per region.
TextMap get_replication(const Topology& topology);
// Adds the former names of the nodes' regions. gocql keeps a node's first region, and panics if a keyspace has as many
// regions as its ring, but lacks one of them.
TextMap get_driver_replication(const Topology& topology);

// Returns `entries` as a CQL map literal.
std::string format_text_map(const TextMap& entries);

// Each function leaves the options that `properties` does not name unchanged, and adds one warning if some have no
// effect.
absl::Status apply_keyspace_properties(const Properties& properties, const Topology& topology,
                                       catalog::KeyspaceOptions& options, std::vector<std::string>& warnings);
absl::Status apply_table_properties(const Properties& properties, catalog::TableOptions& options,
                                    std::vector<std::string>& warnings);

// Converts between a role's OPTIONS map and its quotas.
absl::StatusOr<catalog::RoleQuotas> parse_role_quotas(const Term& options);
TextMap format_role_quotas(const catalog::RoleQuotas& quotas);

// Parses the value of the property `name`.
absl::StatusOr<TextMap> parse_text_map(std::string_view name, const Term& value);

}  // namespace tidemark::cql

#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "catalog/catalog.h"
#include "cql/syntax/term.h"

// The syntax of every statement other than DML. The parser fills in the default keyspace, so a QualifiedName's
// keyspace is never empty unless a comment says so.
namespace tidemark::cql {

using catalog::Conditional;

inline constexpr size_t kMaxRoleNameBytes = 256;

// The `name = value` pairs of a WITH clause.
using Properties = std::map<std::string, Term>;

struct UseKeyspace {
  std::string keyspace;
};

struct CreateKeyspace {
  std::string keyspace;
  Conditional conditional{};
  Properties properties;
};

struct AlterKeyspace {
  std::string keyspace;
  Conditional conditional{};
  Properties properties;
};

struct DropKeyspace {
  std::string keyspace;
  Conditional conditional{};
};

// A column, or a field of a user type.
struct ColumnDefinition {
  std::string name;
  TypeSyntax type;
  bool is_static = false;
};

struct ClusteringOrder {
  std::string column_name;
  bool is_descending = false;
};

struct CreateTable {
  QualifiedName table;
  Conditional conditional{};
  std::vector<ColumnDefinition> columns;
  std::vector<std::string> partition_key;
  std::vector<std::string> clustering_key;
  std::vector<ClusteringOrder> clustering_order;
  Properties properties;
};

struct AddColumns {
  QualifiedName table;
  Conditional conditional{};
  Conditional column_conditional{};
  std::vector<ColumnDefinition> columns;
};

struct AlterTableOptions {
  QualifiedName table;
  Conditional conditional{};
  Properties properties;
};

struct TruncateTable {
  QualifiedName table;
};

struct DropTable {
  QualifiedName table;
  Conditional conditional{};
};

struct CreateIndex {
  QualifiedName table;
  Conditional conditional{};
  std::string index_name;  // Empty: derived from the table and the column.
  std::string column_name;
  catalog::IndexTarget target{};  // SIMPLE if the column is named alone.
  std::string class_name;         // Empty unless the index is a StorageAttachedIndex.
  Properties properties;
};

struct DropIndex {
  QualifiedName index;
  Conditional conditional{};
};

struct CreateType {
  QualifiedName type;
  Conditional conditional{};
  std::vector<ColumnDefinition> fields;
};

struct AddTypeField {
  QualifiedName type;
  Conditional conditional{};
  Conditional field_conditional{};
  ColumnDefinition field;
};

struct DropType {
  QualifiedName type;
  Conditional conditional{};
};

// CREATE or ALTER of a role or user. Absent values stay unchanged.
struct DefineRole {
  std::string role_name;
  bool is_creation = false;
  Conditional conditional{};
  std::optional<std::string> password;
  std::optional<std::string> password_hash;
  std::optional<bool> can_login;
  std::optional<bool> is_superuser;
  std::optional<Term> options;
};

struct DropRole {
  std::string role_name;
  Conditional conditional{};
};

struct ChangePermissions {
  bool is_grant = false;
  uint32_t permissions = 0;  // catalog::Permission bits.
  std::string keyspace;      // Empty for ALL KEYSPACES.
  std::string role_name;
};

struct ListRoles {
  std::optional<std::string> role_name;
  bool is_user_list = false;
};

struct ListPermissions {
  uint32_t permissions = 0;
  std::optional<std::string> keyspace;  // Empty for ALL KEYSPACES.
  std::optional<std::string> role_name;
  bool is_recursive = true;  // Whether a keyspace's list includes the grants on ALL KEYSPACES.
};

struct Describe {
  enum class Target : uint8_t {
    kCluster,
    kKeyspaceNames,
    kTableNames,
    kTypeNames,
    kFunctionNames,  // Also aggregates. There are none.
    kSchema,
    kFullSchema,
    kKeyspace,
    kOnlyKeyspace,
    kTable,
    kType,
    kIndex,
    kTableOrIndex,
    kKeyspaceOrTable,  // DESCRIBE name: the keyspace `name.name`, or else that table or index in the default keyspace.
  };

  Target target{};
  QualifiedName name;  // Either part is empty if the target does not need it.
};

using SchemaStatement =
    std::variant<UseKeyspace, CreateKeyspace, AlterKeyspace, DropKeyspace, CreateTable, AddColumns, AlterTableOptions,
                 TruncateTable, DropTable, CreateIndex, DropIndex, CreateType, AddTypeField, DropType, DefineRole,
                 DropRole, ChangePermissions, ListRoles, ListPermissions, Describe>;

// Parses to the end of `cursor`. `default_keyspace` may be empty.
absl::StatusOr<SchemaStatement> parse_schema_statement(TokenCursor& cursor, std::string_view default_keyspace);

}  // namespace tidemark::cql

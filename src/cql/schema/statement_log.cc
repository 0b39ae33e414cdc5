#include "cql/schema/statement_log.h"

#include <spdlog/spdlog.h>

#include "cql/schema/authorization.h"
#include "cql/schema/options.h"

namespace tidemark::cql {
namespace {

// Names are logged before they have been validated.
constexpr size_t kMaxLoggedTextBytes = 512;

// The start of the log line, or nullopt for a statement that changes nothing.
using Event = std::optional<std::string>;

Event describe_change(std::string_view operation, std::string_view name) {
  return fmt::format("schema statement: operation={:?} name={:?}", operation, name.substr(0, kMaxLoggedTextBytes));
}

Event describe_change(std::string_view operation, const QualifiedName& name) {
  return describe_change(operation, name.keyspace + "." + name.name);
}

std::string describe_role_change(std::string_view operation, std::string_view name) {
  return fmt::format("role statement: operation={:?} name={:?}", operation, name.substr(0, kMaxLoggedTextBytes));
}

Event describe_event(const CreateKeyspace& statement) { return describe_change("CREATE KEYSPACE", statement.keyspace); }
Event describe_event(const AlterKeyspace& statement) { return describe_change("ALTER KEYSPACE", statement.keyspace); }
Event describe_event(const DropKeyspace& statement) { return describe_change("DROP KEYSPACE", statement.keyspace); }
Event describe_event(const CreateTable& statement) { return describe_change("CREATE TABLE", statement.table); }
Event describe_event(const AddColumns& statement) { return describe_change("ALTER TABLE ADD", statement.table); }
Event describe_event(const AlterTableOptions& statement) {
  return describe_change("ALTER TABLE WITH", statement.table);
}
Event describe_event(const TruncateTable& statement) { return describe_change("TRUNCATE", statement.table); }
Event describe_event(const DropTable& statement) { return describe_change("DROP TABLE", statement.table); }
Event describe_event(const CreateIndex& statement) { return describe_change("CREATE INDEX", statement.table); }
Event describe_event(const DropIndex& statement) { return describe_change("DROP INDEX", statement.index); }
Event describe_event(const CreateType& statement) { return describe_change("CREATE TYPE", statement.type); }
Event describe_event(const AddTypeField& statement) { return describe_change("ALTER TYPE ADD", statement.type); }
Event describe_event(const DropType& statement) { return describe_change("DROP TYPE", statement.type); }
Event describe_event(const DropRole& statement) { return describe_role_change("DROP ROLE", statement.role_name); }
Event describe_event(const UseKeyspace& /*statement*/) { return std::nullopt; }
Event describe_event(const ListRoles& /*statement*/) { return std::nullopt; }
Event describe_event(const ListPermissions& /*statement*/) { return std::nullopt; }
Event describe_event(const Describe& /*statement*/) { return std::nullopt; }

Event describe_event(const DefineRole& statement) {
  std::string event = describe_role_change(statement.is_creation ? "CREATE ROLE" : "ALTER ROLE", statement.role_name);
  if (statement.password || statement.password_hash) event += " sets_password=true";
  if (statement.options) event += " sets_quotas=true";
  if (statement.can_login) event += fmt::format(" login={}", *statement.can_login);
  if (statement.is_superuser) event += fmt::format(" superuser={}", *statement.is_superuser);
  return event;
}

Event describe_event(const ChangePermissions& statement) {
  std::vector<std::string_view> names;
  for (const auto& [permission, name] : kPermissionNames) {
    if ((statement.permissions & permission) != 0) names.emplace_back(name);
  }
  return fmt::format("{} permissions={} keyspace={:?}",
                     describe_role_change(statement.is_grant ? "GRANT" : "REVOKE", statement.role_name),
                     fmt::join(names, ","),
                     statement.keyspace.empty() ? "*" : statement.keyspace.substr(0, kMaxLoggedTextBytes));
}

std::string describe_result(const SchemaStatement& statement, const absl::Status& result) {
  if (result.ok()) return "ok";
  // The error quotes the refused value, which may be a password.
  const auto* role = std::get_if<DefineRole>(&statement);
  if (role != nullptr && role->options && !parse_role_quotas(*role->options).ok()) return "invalid OPTIONS";
  return std::string(result.message().substr(0, kMaxLoggedTextBytes));
}

}  // namespace

void log_schema_statement(const SchemaStatement& statement, std::string_view role_name, std::string_view client_address,
                          const absl::Status& result) {
  const Event event = std::visit([](const auto& alternative) { return describe_event(alternative); }, statement);
  if (!event) return;
  spdlog::info("{} role={:?} client={} result={:?}", *event, role_name, client_address,
               describe_result(statement, result));
}

}  // namespace tidemark::cql

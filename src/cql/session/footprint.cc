#include "cql/session/footprint.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>

#include "cql/syntax/lexer.h"

namespace tidemark::cql {
namespace {

using enum SchemaAccess::ObjectType;
using enum SchemaAccess::Action;

SchemaAccess make_access(SchemaAccess::ObjectType type, SchemaAccess::Action action, std::string_view keyspace,
                         std::string_view name = {}) {
  const size_t keyspace_hash = absl::HashOf(keyspace);
  return {type, action, keyspace_hash, absl::HashOf(type, type == kRole ? 0 : keyspace_hash, name)};
}

void add_type(SchemaAccess& access, std::string_view keyspace, const TypeSyntax& type) {
  access.type_hashes.push_back(make_access(kType, {}, keyspace, type.name.name).object_hash);
  access.definitions_hash = absl::HashOf(access.definitions_hash, type.name.name, type.parameters.size());
  for (const TypeSyntax& parameter : type.parameters) add_type(access, keyspace, parameter);
}

SchemaAccess make_access(SchemaAccess::ObjectType type, SchemaAccess::Action action, const QualifiedName& name,
                         std::span<const ColumnDefinition> definitions = {}) {
  SchemaAccess access = make_access(type, action, name.keyspace, name.name);
  for (const ColumnDefinition& definition : definitions) {
    access.name_hashes.push_back(absl::HashOf(definition.name));
    access.definitions_hash = absl::HashOf(access.definitions_hash, definition.name, definition.is_static);
    add_type(access, name.keyspace, definition.type);
  }
  std::ranges::sort(access.name_hashes);
  std::ranges::sort(access.type_hashes);
  return access;
}

struct AccessVisitor {
  using Result = std::optional<SchemaAccess>;

  Result operator()(const UseKeyspace& use) const { return make_access(kKeyspace, kUse, use.keyspace); }
  Result operator()(const CreateKeyspace& change) const { return make_access(kKeyspace, kCreate, change.keyspace); }
  Result operator()(const AlterKeyspace& change) const { return make_access(kKeyspace, kAlter, change.keyspace); }
  Result operator()(const DropKeyspace& change) const { return make_access(kKeyspace, kDrop, change.keyspace); }
  Result operator()(const CreateTable& change) const {
    return make_access(kTable, kCreate, change.table, change.columns);
  }
  Result operator()(const AddColumns& change) const { return make_access(kTable, kAdd, change.table, change.columns); }
  Result operator()(const AlterTableOptions& change) const { return make_access(kTable, kAlter, change.table); }
  Result operator()(const TruncateTable& change) const { return make_access(kTable, kTruncate, change.table); }
  Result operator()(const DropTable& change) const { return make_access(kTable, kDrop, change.table); }
  Result operator()(const CreateIndex& change) const {
    SchemaAccess access = make_access(kTable, kCreateIndex, change.table);
    if (!change.index_name.empty()) access.name_hashes = {absl::HashOf(change.index_name)};
    return access;
  }
  Result operator()(const DropIndex& change) const { return make_access(kTable, kDropIndex, change.index.keyspace); }
  Result operator()(const CreateType& change) const { return make_access(kType, kCreate, change.type, change.fields); }
  Result operator()(const AddTypeField& change) const {
    return make_access(kType, kAdd, change.type, {&change.field, 1});
  }
  Result operator()(const DropType& change) const { return make_access(kType, kDrop, change.type); }
  Result operator()(const DropRole& change) const { return make_access(kRole, kDrop, "", change.role_name); }
  Result operator()(const DefineRole& change) const {
    return make_access(kRole, change.is_creation ? kCreate : kAlter, "", change.role_name);
  }
  Result operator()(const ChangePermissions& change) const {
    return make_access(kRole, change.is_grant ? kGrant : kRevoke, change.keyspace, change.role_name);
  }
  Result operator()(const auto& /*listing*/) const { return std::nullopt; }
};

void add_table(Footprint::TableHashes& tables, const QualifiedName& table) {
  const SchemaAccess access = make_access(kTable, {}, table.keyspace, table.name);
  const std::pair hashes(access.object_hash, access.keyspace_hash);
  auto* const successor = std::ranges::lower_bound(tables, hashes);
  if (successor == tables.end() || *successor != hashes) tables.insert(successor, hashes);
}

// A keyword need not be preceded by a separator, as in "id=1IF EXISTS".
bool may_contain_if_keyword(std::string_view text) {
  for (size_t index = 2; index < text.size(); ++index) {
    if (absl::ascii_tolower(text[index - 1]) == 'f' && absl::ascii_tolower(text[index - 2]) == 'i' &&
        !absl::ascii_isalnum(text[index]) && text[index] != '_') {
      return true;
    }
  }
  return false;
}

}  // namespace

void Footprint::add_statement(const Statement& statement) {
  if (statement.is_select()) return;
  writes_rows = true;
  is_conditional |= statement.is_conditional();
  writes_all_columns |= statement.writes_all_columns();
  for (const TableAccess& written : statement.get_accesses()) add_table(tables, written.table);
}

void Footprint::add_statement(const CompiledStatement& compiled) {
  if (compiled.dml != nullptr) return add_statement(*compiled.dml);
  const SchemaStatement& statement = *compiled.schema_statement;
  std::optional<SchemaAccess> access = std::visit(AccessVisitor(), statement);
  if (!access) return;
  schema_access = std::make_shared<const SchemaAccess>(*std::move(access));
  (schema_access->action == kUse ? selects_keyspace : changes_schema) = true;
  const auto* alteration = std::get_if<AlterTableOptions>(&statement);
  affects_writes = (alteration != nullptr && (alteration->properties.contains("default_time_to_live") ||
                                              alteration->properties.contains("tombstone_gc"))) ||
                   std::holds_alternative<TruncateTable>(statement) || std::holds_alternative<DropTable>(statement) ||
                   std::holds_alternative<DropKeyspace>(statement);
}

void Footprint::add_unparsed_statement(std::string_view text) {
  // A longer word is no keyword.
  constexpr size_t kMaxWordBytes = 16;
  const std::string word = decode_token({TokenKind::kWord, find_first_word(text).substr(0, kMaxWordBytes)});
  const bool may_affect_writes = word == "drop" || word == "truncate" || word == "alter";
  selects_keyspace |= word == "use";
  affects_writes |= may_affect_writes;
  changes_schema |= may_affect_writes || word == "create" || word == "grant" || word == "revoke";
  if (word != "insert" && word != "update" && word != "delete" && word != "begin") return;
  writes_rows = true;
  is_conditional = is_conditional || may_contain_if_keyword(text);
  // An earlier USE may yet change the keyspace of an unqualified name.
  const std::optional<QualifiedName> table = word == "begin" ? std::nullopt : find_table_name(text);
  if (table && !table->keyspace.empty()) return add_table(tables, *table);
  may_write_any_table = true;
}

void Footprint::add_unknown_statement() {
  selects_keyspace = changes_schema = affects_writes = writes_rows = is_conditional = may_write_any_table = true;
}

bool Footprint::may_write_common_table(const Footprint& other) const {
  if (!writes_rows || !other.writes_rows) return false;
  return may_write_any_table || other.may_write_any_table || std::ranges::any_of(tables, [&other](const auto& hashes) {
           return std::ranges::binary_search(other.tables, hashes);
         });
}

bool Footprint::may_write_object(const SchemaAccess& object) const {
  return may_write_any_table || std::ranges::any_of(tables, [&object](const auto& hashes) {
           return object.type == kKeyspace ? hashes.second == object.keyspace_hash : hashes.first == object.object_hash;
         });
}

}  // namespace tidemark::cql

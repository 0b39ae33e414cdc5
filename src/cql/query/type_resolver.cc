#include "cql/query/type_resolver.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "catalog/descriptors.pb.h"
#include "cql/error.h"
#include "cql/syntax/text.h"
#include "cql/syntax/token_cursor.h"
#include "cql/types/type_interner.h"

namespace tidemark::cql {
namespace {

// Both are above the limits for new types, so a type that reaches one fails TypeRules::kNew.
constexpr int kMaxLevelCount = kMaxNestingDepth;
constexpr size_t kMaxStoredNodeCount = 65535;

}  // namespace

absl::StatusOr<TypePtr> TypeResolver::resolve_column_type(std::string_view cql_type) {
  if (const auto known = column_types_.find(cql_type); known != column_types_.end()) return known->second;
  for (int level_count = kMaxLevelCount;; --level_count) {
    TIDEMARK_ASSIGN_OR_RETURN(TypePtr type, resolve_text(cql_type, /*is_frozen=*/false, level_count));
    if (level_count == 1 || count_nodes(type) <= kMaxStoredNodeCount)
      return column_types_[std::string(cql_type)] = intern_user_type(std::move(type));
  }
}

absl::StatusOr<TypePtr> TypeResolver::find_user_type(std::string_view name) {
  return resolve_column_type(fmt::format("frozen<{}>", quote_identifier(name)));
}

absl::StatusOr<TypePtr> TypeResolver::resolve_new_type(const TypeSyntax& syntax, bool is_frozen) {
  const auto resolve_name = [this](const QualifiedName& name) -> absl::StatusOr<TypePtr> {
    if (name.keyspace.empty() || name.keyspace == keyspace_.name()) return find_user_type(name.name);
    return make_invalid_error("Statement on keyspace {} cannot refer to a user type in keyspace {}", keyspace_.name(),
                              name.keyspace);
  };
  return resolve_type(syntax, resolve_name, is_frozen);
}

absl::StatusOr<TypePtr> TypeResolver::resolve_text(std::string_view cql_type, bool is_frozen, int level_count) {
  if (const auto kind = find_type_kind(cql_type); kind && *kind < TypeKind::kList) return get_scalar_type(*kind);
  TokenCursor cursor(cql_type);
  const TypeSyntax syntax = parse_type_syntax(cursor);
  TIDEMARK_RETURN_IF_ERROR(cursor.finish_statement());
  return resolve_type(
      syntax, [&](const QualifiedName& name) { return resolve_user_type(name.name, level_count); }, is_frozen, rules_);
}

absl::StatusOr<TypePtr> TypeResolver::resolve_user_type(const std::string& name, int level_count) {
  if (level_count == 0) return get_scalar_type(TypeKind::kBlob);
  TypePtr& type = user_types_[{name, level_count}];
  if (type != nullptr) return type;
  if (definitions_.empty()) {
    for (const catalog::UserType& definition : keyspace_.user_types()) definitions_[definition.name()] = &definition;
  }
  const auto definition = definitions_.find(name);
  if (definition == definitions_.end())
    return absl::NotFoundError(fmt::format("Unknown type {}.{}", keyspace_.name(), name));
  std::vector<std::string> field_names;
  std::vector<TypePtr> field_types;
  for (const catalog::TypeField& field : definition->second->fields()) {
    field_names.push_back(field.name());
    TIDEMARK_ASSIGN_OR_RETURN(field_types.emplace_back(),
                              resolve_text(field.cql_type(), /*is_frozen=*/true, level_count - 1));
  }
  return type = intern_user_type(make_user_type(keyspace_.name(), name, std::move(field_names), std::move(field_types),
                                                definition->second->type_id()));
}

size_t TypeResolver::count_nodes(const TypePtr& type) {
  if (type->is_scalar()) return 1;
  const auto [entry, is_new] = node_counts_.try_emplace(type, 1);
  if (!is_new) return entry->second;
  for (const TypePtr& parameter : type->parameters) {
    entry->second = std::min(entry->second + count_nodes(parameter), kMaxStoredNodeCount + 1);
  }
  return entry->second;
}

}  // namespace tidemark::cql

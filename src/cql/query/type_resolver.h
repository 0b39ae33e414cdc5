#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "cql/types/type.h"

namespace tidemark::catalog {
class KeyspaceDescriptor;
class UserType;
}  // namespace tidemark::catalog

namespace tidemark::cql {

// Resolves the types in the descriptors of one keyspace, each user type once.
//
// Release 0.3 let ALTER TYPE break the rules for the type's users. TypeRules::kStored accepts those types, and presents
// the levels that would exhaust the stack or the memory as blobs, which have the same bytes.
class TypeResolver {
 public:
  // `keyspace` must outlive the resolver.
  TypeResolver(const catalog::KeyspaceDescriptor& keyspace, TypeRules rules) : keyspace_(keyspace), rules_(rules) {}

  // `cql_type` is a result of format_type.
  absl::StatusOr<TypePtr> resolve_column_type(std::string_view cql_type);

  // Returns the frozen user type `name`, or NotFound.
  absl::StatusOr<TypePtr> find_user_type(std::string_view name);

  // As resolve_type, for a type in a schema statement. All results share one copy of each user type.
  absl::StatusOr<TypePtr> resolve_new_type(const TypeSyntax& syntax, bool is_frozen);

 private:
  // `level_count` is the number of nested user types that may still be expanded.
  absl::StatusOr<TypePtr> resolve_text(std::string_view cql_type, bool is_frozen, int level_count);
  absl::StatusOr<TypePtr> resolve_user_type(const std::string& name, int level_count);
  // Returns the size of the expanded type. Saturates.
  size_t count_nodes(const TypePtr& type);

  const catalog::KeyspaceDescriptor& keyspace_;
  const TypeRules rules_;
  std::map<std::string_view, const catalog::UserType*> definitions_;  // Filled on first use.
  std::map<std::pair<std::string, int>, TypePtr> user_types_;         // By name and level_count.
  std::map<std::string, TypePtr, std::less<>> column_types_;  // By `cql_type`. A non-frozen user type is a copy.
  std::map<TypePtr, size_t> node_counts_;
};

}  // namespace tidemark::cql

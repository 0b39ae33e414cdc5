#include "cql/schema/role_listing.h"

#include <absl/container/flat_hash_set.h>

#include <map>

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/authorization.h"
#include "cql/schema/catalog_reader.h"
#include "cql/schema/options.h"
#include "cql/schema/role_executor.h"
#include "model/big_endian.h"

namespace tidemark::cql {
namespace {

using catalog::RoleDescriptor;
using KeyspaceIds = absl::flat_hash_set<uint64_t>;
using RowSink = absl::FunctionRef<void(std::initializer_list<std::string_view> values)>;
using RowProducer = std::function<void(const RoleDescriptor& role, RowSink add_row)>;

// The catalog yields roles in token order. This keeps the first rows, in name order, from the paging state on.
class ListingPage {
 public:
  ListingPage(OperationPointer operation, std::vector<ColumnSpecification> columns, RowProducer produce_rows)
      : operation_(std::move(operation)), columns_(std::move(columns)), produce_rows_(std::move(produce_rows)) {}

  void add_role(const RoleDescriptor& role) {
    uint32_t row_index = 0;
    produce_rows_(role, [&](std::initializer_list<std::string_view> values) {
      std::string key = role.name() + '\0';
      append_big_endian(key, row_index++);
      if (key >= operation_->paging_state && (next_key_.empty() || key < next_key_)) add_row(std::move(key), values);
    });
  }

  [[nodiscard]] absl::StatusOr<QueryResult> encode_page() const {
    if (!next_key_.empty() && operation_->page_size <= 0) {
      return make_invalid_error("The listing exceeds the limit of {} bytes; enable paging, or name a role with OF",
                                kMaxRoleListingBytes);
    }
    // A result without rows ends with the row count.
    std::string body = encode_rows_result(columns_, {}, next_key_);
    body.resize(body.size() - sizeof(int32_t));
    append_big_endian(body, static_cast<int32_t>(rows_.size()));
    for (const auto& [key, row] : rows_) body += row;
    return QueryResult{std::move(body)};
  }

 private:
  using Rows = std::map<std::string, std::string>;  // Encoded, by role name and row index.

  static size_t measure_row(const Rows::value_type& row) {
    return 2 * sizeof(row) + row.first.size() + row.second.size();
  }

  void add_row(std::string key, std::initializer_list<std::string_view> values) {
    std::string row;
    for (const std::string_view value : values) append_value(row, {value});
    key.shrink_to_fit();
    row.shrink_to_fit();
    size_bytes_ += measure_row(*rows_.emplace(std::move(key), std::move(row)).first);
    while (size_bytes_ > kMaxRoleListingBytes) {
      const auto last_row = std::prev(rows_.end());
      size_bytes_ -= measure_row(*last_row);
      next_key_ = std::move(rows_.extract(last_row).key());
    }
  }

  OperationPointer operation_;
  std::vector<ColumnSpecification> columns_;
  RowProducer produce_rows_;
  Rows rows_;
  size_t size_bytes_ = 0;
  std::string next_key_;  // Of the first row that did not fit, or empty.
};

// Lists what select_role has selected for `role_name`.
ResultCoroutine fill_listing(const SchemaOperation& operation, const std::optional<std::string>& role_name,
                             const catalog::RolePointer& selected_role, ListingPage page) {
  RoleDescriptor superuser;
  superuser.set_name(operation.superuser_name);
  superuser.set_is_superuser(true);
  superuser.set_can_login(true);
  page.add_role(selected_role != nullptr ? selected_role->descriptor : superuser);
  if (selected_role == nullptr && !role_name)
    TIDEMARK_CO_RETURN_IF_ERROR(
        co_await visit_roles(operation.catalog, [&](const RoleDescriptor& role) { page.add_role(role); }));
  co_return page.encode_page();
}

// Yields the one stored role that the statement lists, or null if it lists all roles or the configured superuser.
Coroutine<absl::StatusOr<catalog::RolePointer>> select_role(const SchemaOperation& operation,
                                                            const std::optional<std::string>& role_name) {
  const RoleDescriptor& caller = operation.role->descriptor;
  TIDEMARK_CO_RETURN_IF_ERROR(check_authentication_enabled(operation));
  if (role_name ? *role_name == operation.superuser_name : caller.is_superuser()) co_return catalog::RolePointer();
  co_return co_await load_latest_role(operation.catalog, role_name.value_or(caller.name()));
}

ColumnSpecification make_column(const char* table_name, const char* column_name, TypeKind kind = TypeKind::kText) {
  const TypePtr& text = get_scalar_type(TypeKind::kText);
  return {"system_auth", table_name, column_name,
          kind == TypeKind::kMap ? make_composite_type(kind, {text, text}) : get_scalar_type(kind)};
}

std::string encode_flag(bool flag) { return encode_number<uint8_t>(flag ? 1 : 0); }

ListingPage make_role_page(const OperationPointer& operation) {
  return {operation,
          {make_column("roles", "role"), make_column("roles", "super", TypeKind::kBoolean),
           make_column("roles", "login", TypeKind::kBoolean), make_column("roles", "options", TypeKind::kMap),
           make_column("roles", "datacenters")},
          [](const RoleDescriptor& role, RowSink add_row) {
            add_row({role.name(), encode_flag(role.is_superuser()), encode_flag(role.can_login()),
                     encode_map(format_role_quotas(role.quotas())), "ALL"});
          }};
}

ListingPage make_user_page(const OperationPointer& operation) {
  return {operation,
          {make_column("users", "name"), make_column("users", "super", TypeKind::kBoolean),
           make_column("users", "datacenters")},
          [](const RoleDescriptor& role, RowSink add_row) {
            if (role.can_login()) add_row({role.name(), encode_flag(role.is_superuser()), "ALL"});
          }};
}

// Omits the grants on keyspaces that are not in `keyspace_ids`, which were dropped.
ListingPage make_permission_page(const OperationPointer& operation, const ListPermissions& statement,
                                 KeyspaceIds keyspace_ids) {
  std::vector<ColumnSpecification> columns;
  for (const char* name : {"role", "username", "resource", "permission"}) {
    columns.push_back(make_column("permissions", name));
  }
  return {operation, std::move(columns),
          [&statement, keyspace_ids = std::move(keyspace_ids)](const RoleDescriptor& role, RowSink add_row) {
            for (const catalog::Grant& grant : role.grants()) {
              if (grant.keyspace_id() != 0 && !keyspace_ids.contains(grant.keyspace_id())) continue;
              const bool is_inherited = statement.is_recursive && grant.keyspace_name().empty();
              if (statement.keyspace && *statement.keyspace != grant.keyspace_name() && !is_inherited) continue;
              for (const auto& [bit, name] : kPermissionNames) {
                if ((grant.permissions() & statement.permissions & bit) == 0) continue;
                add_row({role.name(), role.name(), format_resource(grant.keyspace_name()), name});
              }
            }
          }};
}

}  // namespace

ResultCoroutine execute_statement(const OperationPointer& operation, const ListRoles& statement) {
  TIDEMARK_CO_ASSIGN_OR_RETURN(const catalog::RolePointer role, co_await select_role(*operation, statement.role_name));
  ListingPage page = statement.is_user_list ? make_user_page(operation) : make_role_page(operation);
  co_return co_await fill_listing(*operation, statement.role_name, role, std::move(page));
}

ResultCoroutine execute_statement(const OperationPointer& operation, const ListPermissions& statement) {
  TIDEMARK_CO_ASSIGN_OR_RETURN(const catalog::RolePointer role, co_await select_role(*operation, statement.role_name));
  SchemaRequest request;
  if (role != nullptr || statement.role_name) request.keyspace_names.emplace();
  if (role != nullptr) {
    for (const catalog::Grant& grant : role->descriptor.grants())
      request.keyspace_names->push_back(grant.keyspace_name());
  }
  KeyspaceIds keyspace_ids;
  while (true) {
    TIDEMARK_CO_ASSIGN_OR_RETURN(const SchemaPage page,
                                 co_await read_schema(operation->catalog, operation->role, request));
    for (const KeyspaceContents& contents : page.keyspaces) keyspace_ids.insert(contents.keyspace.keyspace_id());
    if (!page.next_keyspace_name) break;
    request.first_keyspace_name = *page.next_keyspace_name;
  }
  co_return co_await fill_listing(*operation, statement.role_name, role,
                                  make_permission_page(operation, statement, std::move(keyspace_ids)));
}

}  // namespace tidemark::cql

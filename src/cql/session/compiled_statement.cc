#include "cql/session/compiled_statement.h"

#include <openssl/sha.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/query/limits.h"
#include "cql/schema/authorization.h"
#include "cql/schema/catalog_error.h"
#include "cql/system/system_tables.h"

namespace tidemark::cql {
namespace {

constexpr size_t kTextBytesPerCostUnit = 256;

uint32_t get_required_permission(const TableAccess& access) {
  return access.is_write ? catalog::PERMISSION_MODIFY : catalog::PERMISSION_SELECT;
}

absl::StatusOr<CompiledPointer> parse_text(std::string_view text, std::string_view default_keyspace,
                                           size_t max_token_count) {
  TokenCursor cursor(text);
  if (cursor.get_token_count() > max_token_count) {
    return make_invalid_error("Statement exceeds the limit of {} tokens", max_token_count);
  }
  auto compiled = std::make_shared<CompiledStatement>();
  compiled->text_bytes = text.size();
  compiled->term_count = std::count_if(text.begin(), text.end(), [](char character) {
    return character == ',' || character == '(' || character == '=';
  });
  if (is_dml_statement(cursor)) {
    TIDEMARK_ASSIGN_OR_RETURN(compiled->dml, Statement::parse_statement(cursor, default_keyspace));
  } else {
    TIDEMARK_ASSIGN_OR_RETURN(SchemaStatement statement, parse_schema_statement(cursor, default_keyspace));
    compiled->schema_statement = std::make_shared<const SchemaStatement>(std::move(statement));
  }
  return compiled;
}

// With `has_fields`, includes the current fields of user types.
void append_columns(std::string& output, const std::vector<ColumnSpecification>& columns, bool has_fields) {
  append_varint(output, columns.size());
  for (const ColumnSpecification& column : columns) {
    append_sized(output, format_type(*column.type));
    if (!has_fields) continue;
    append_sized(output, column.name);
    append_type_option(output, *column.type);
  }
}

uint64_t compute_digest_prefix(std::string_view input) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data());
  return ByteReader({reinterpret_cast<const char*>(digest.data()), digest.size()}).read_fixed<uint64_t>();
}

// A type cannot be dropped while another one contains it, so the outermost user types suffice.
void append_type_ids(std::string& output, const Type& type) {
  if (type.kind == TypeKind::kUserType) return append_fixed(output, type.type_id);
  for (const TypePtr& parameter : type.parameters) append_type_ids(output, *parameter);
}

void append_signature(std::string& output, const Statement& dml, bool is_result_metadata_fixed) {
  append_columns(output, dml.get_bind_columns(), /*has_fields=*/false);
  if (is_result_metadata_fixed || !dml.is_wildcard_select()) {
    append_columns(output, dml.get_result_columns(), is_result_metadata_fixed);
  }
  // A user type only grows, so its id determines its first fields. So do its name and the id of a table that uses it.
  if (contains_user_type(dml.get_bind_columns())) {
    for (const TableAccess& access : dml.get_accesses())
      append_fixed(output, access.uses_type_ids ? access.keyspace_id : access.table_id);
    if (std::ranges::any_of(dml.get_accesses(), &TableAccess::uses_type_ids)) {
      for (const ColumnSpecification& column : dml.get_bind_columns()) append_type_ids(output, *column.type);
    }
    const std::vector<ColumnSpecification> hinted_columns = dml.find_hinted_bind_columns();
    if (!hinted_columns.empty()) append_columns(output, hinted_columns, /*has_fields=*/true);
  }
}

}  // namespace

Coroutine<absl::StatusOr<CompiledPointer>> parse_statement(WorkScheduler& work, const StatementLimits& limits,
                                                           std::string_view text, std::string_view default_keyspace) {
  const bool is_costly = text.size() > kMaxLoopTextBytes;
  if (!is_costly) work.charge_cost(static_cast<int64_t>(text.size() / kTextBytesPerCostUnit));
  const std::string keyspace(default_keyspace);
  absl::StatusOr<CompiledPointer> parsed;
  co_await work.run_computation(is_costly, [&] { parsed = parse_text(text, keyspace, limits.get_max_token_count()); });
  co_return parsed;
}

Coroutine<absl::Status> resolve_statement(QueryEngine& engine, WorkScheduler& work, catalog::Catalog& catalog,
                                          catalog::RolePointer role, CompiledStatement& compiled) {
  Statement& dml = *compiled.dml;
  std::set<std::string> checked_keyspaces;
  for (const TableAccess& access : dml.get_accesses()) {
    if (is_system_keyspace(access.table.keyspace)) {
      if (access.is_write) co_return make_system_keyspace_error(access.table.keyspace);
      compiled.is_system_read = true;
    } else if (!role->descriptor.is_superuser()) {
      checked_keyspaces.insert(access.table.keyspace);
    }
  }
  for (const std::string& keyspace_name : checked_keyspaces) {
    std::vector<uint32_t> permissions(1, get_required_permission(dml.get_accesses().front()));
    if (dml.is_conditional()) permissions.push_back(catalog::PERMISSION_SELECT);
    for (const uint32_t permission : permissions) {
      const absl::StatusOr<catalog::KeyspacePointer> keyspace =
          co_await authorize_keyspace(catalog, role, keyspace_name, permission, catalog::Freshness::kCached);
      if (!keyspace.ok()) co_return convert_catalog_error(keyspace.status());
    }
  }
  TIDEMARK_CO_RETURN_IF_ERROR(co_await engine.prepare_statement(work, dml));
  compiled.has_growing_result = dml.is_wildcard_select() || contains_user_type(dml.get_result_columns());
  co_return absl::OkStatus();
}

bool is_authorized(const catalog::RoleDescriptor& role, const CompiledStatement& statement) {
  if (role.is_superuser() || statement.dml == nullptr || statement.is_system_read) return true;
  const std::vector<TableAccess>& accesses = statement.dml->get_accesses();
  return std::all_of(accesses.begin(), accesses.end(), [&](const TableAccess& access) {
    return has_permission(role, access.keyspace_id, get_required_permission(access)) &&
           (!statement.dml->is_conditional() || has_permission(role, access.keyspace_id, catalog::PERMISSION_SELECT));
  });
}

PreparedId compute_prepared_id(const StatementSource& source, const CompiledStatement& statement) {
  std::string input;
  const bool uses_default_keyspace = statement.dml == nullptr || statement.dml->uses_default_keyspace();
  append_sized(input, uses_default_keyspace ? source.default_keyspace : "");
  append_sized(input, source.text);
  const uint64_t text_digest = compute_digest_prefix(input);
  if (statement.dml != nullptr) {
    append_signature(input, *statement.dml, source.is_result_metadata_fixed && statement.has_growing_result);
  }
  return {text_digest, compute_digest_prefix(input)};
}

size_t estimate_compiled_bytes(const CompiledStatement& statement) {
  constexpr size_t kFixedBytes = 1024;
  constexpr size_t kBytesPerTerm = 256;
  constexpr size_t kTextCopyCount = 3;
  size_t term_count = statement.term_count;
  if (statement.dml != nullptr) term_count += statement.dml->get_result_columns().size();
  return kFixedBytes + kTextCopyCount * statement.text_bytes + kBytesPerTerm * term_count +
         (statement.dml != nullptr ? statement.dml->get_type_bytes() : 0);
}

std::string_view encode_prepared_id(const PreparedId& id) {
  return {reinterpret_cast<const char*>(id.data()), sizeof(id)};
}

std::optional<PreparedId> decode_prepared_id(std::string_view bytes) {
  PreparedId id;
  if (bytes.size() != sizeof(id)) return std::nullopt;
  std::memcpy(id.data(), bytes.data(), sizeof(id));
  return id;
}

}  // namespace tidemark::cql

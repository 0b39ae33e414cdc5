#include "cql/schema/describe.h"

#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/schema/catalog_reader.h"
#include "cql/schema/index_definition.h"
#include "cql/schema/schema_formatter.h"
#include "cql/system/system_tables.h"

namespace tidemark::cql {
namespace {

using Target = Describe::Target;
using Row = std::vector<std::string>;

constexpr size_t kMaxUnpagedBytes = size_t{4} << 20;

// Which objects a DESCRIBE target covers.
struct Selection {
  bool has_keyspaces = false;
  bool has_types = false;
  bool has_tables = false;
  bool has_statements = true;  // False for a list of names.
};

Selection get_selection(Target target) {
  switch (target) {
    case Target::kKeyspaceNames:
      return {.has_keyspaces = true, .has_statements = false};
    case Target::kTableNames:
      return {.has_tables = true, .has_statements = false};
    case Target::kTypeNames:
      return {.has_types = true, .has_statements = false};
    case Target::kFunctionNames:
      return {.has_statements = false};
    case Target::kOnlyKeyspace:
      return {.has_keyspaces = true};
    case Target::kTable:
    case Target::kIndex:
      return {.has_tables = true};
    case Target::kType:
      return {.has_types = true};
    default:
      return {.has_keyspaces = true, .has_types = true, .has_tables = true};
  }
}

std::string encode_text_rows(const std::vector<const char*>& column_names, const std::vector<Row>& rows,
                             std::string_view paging_state = {}) {
  std::vector<ColumnSpecification> columns;
  columns.reserve(column_names.size());
  for (const char* name : column_names)
    columns.push_back({"system", "describe", name, get_scalar_type(TypeKind::kText)});
  return encode_rows_result(columns, rows, paging_state);
}

void append_rows(const SchemaOperation& operation, const Describe& statement, const KeyspaceContents& contents,
                 std::vector<Row>& rows) {
  const Selection selection = get_selection(statement.target);
  const catalog::KeyspaceDescriptor& keyspace = contents.keyspace;
  const auto append_row = [&](const char* kind, const std::string& name, const auto& format_statement) {
    rows.push_back({quote_identifier(keyspace.name()), kind, quote_identifier(name)});
    if (selection.has_statements) rows.back().push_back(format_statement());
  };
  if (selection.has_keyspaces) {
    append_row("keyspace", keyspace.name(), [&] { return format_create_keyspace(keyspace, *operation.topology); });
  }
  for (const catalog::UserType* type : sort_types_by_dependency(keyspace)) {
    if (!selection.has_types || (statement.target == Target::kType && type->name() != statement.name.name)) continue;
    append_row("type", type->name(), [&] { return format_create_type(keyspace.name(), *type); });
  }
  for (const catalog::TableDescriptor& table : contents.tables) {
    const bool is_index = statement.target == Target::kIndex;
    if (!is_index) append_row("table", table.name(), [&] { return format_create_table(table); });
    for (const catalog::IndexDescriptor& index : table.indexes()) {
      if (!selection.has_statements || (is_index && index.name() != statement.name.name)) continue;
      append_row("index", index.name(), [&] { return format_create_index(table, index); });
    }
  }
}

size_t count_text_bytes(const std::vector<Row>& rows) {
  size_t size_bytes = 0;
  for (const Row& row : rows) {
    for (const std::string& text : row) size_bytes += text.size();
  }
  return size_bytes;
}

absl::StatusOr<QueryResult> encode_page(const Describe& statement, const SchemaPage& page,
                                        const std::vector<Row>& rows) {
  const QualifiedName& name = statement.name;
  if (rows.empty() && page.keyspaces.empty() && !name.keyspace.empty()) {
    return make_invalid_error("Keyspace '{}' not found", name.keyspace);
  }
  if (rows.empty() && !name.name.empty()) {
    const char* kind = statement.target == Target::kType    ? "Type"
                       : statement.target == Target::kIndex ? "Index"
                                                            : "Table";
    return make_invalid_error("{} '{}' not found in keyspace '{}'", kind, name.name, name.keyspace);
  }
  std::vector<const char*> column_names = {"keyspace_name", "type", "name"};
  if (get_selection(statement.target).has_statements) column_names.push_back("create_statement");
  return QueryResult{encode_text_rows(column_names, rows, page.next_keyspace_name.value_or(""))};
}

ResultCoroutine describe_table_or_index(const SchemaOperation& operation, const QualifiedName& name);

// Describes `fallback` instead, unless it is null, if the statement's keyspace is not visible.
ResultCoroutine describe_objects(const SchemaOperation& operation, const Describe& statement,
                                 const Describe* fallback) {
  if (statement.target == Target::kTableOrIndex) co_return co_await describe_table_or_index(operation, statement.name);
  SchemaRequest request{.first_keyspace_name = operation.paging_state,
                        .needs_tables = get_selection(statement.target).has_tables,
                        .table_count_hint = static_cast<size_t>(std::max(operation.page_size, 0))};
  if (!statement.name.keyspace.empty()) request.keyspace_names = {{statement.name.keyspace}};
  if (statement.target == Target::kTable) request.table_name = statement.name.name;
  std::vector<Row> rows;
  while (true) {
    TIDEMARK_CO_ASSIGN_OR_RETURN(const SchemaPage page,
                                 co_await read_schema(operation.catalog, operation.role, request));
    if (page.keyspaces.empty() && fallback != nullptr)
      co_return co_await describe_objects(operation, *fallback, nullptr);
    for (const KeyspaceContents& contents : page.keyspaces) {
      if (statement.target == Target::kSchema && is_system_keyspace(contents.keyspace.name())) continue;
      append_rows(operation, statement, contents, rows);
    }
    // Some drivers take an empty page for the end of the result.
    if (!page.next_keyspace_name || (operation.page_size > 0 && !rows.empty()))
      co_return encode_page(statement, page, rows);
    if (count_text_bytes(rows) > kMaxUnpagedBytes)
      co_return make_invalid_error("The description exceeds the limit of {} bytes; enable paging", kMaxUnpagedBytes);
    request.first_keyspace_name = *page.next_keyspace_name;
    fallback = nullptr;
  }
}

ResultCoroutine describe_table_or_index(const SchemaOperation& operation, const QualifiedName& name) {
  const Describe table{Target::kTable, name};
  absl::StatusOr<QueryResult> result = co_await describe_objects(operation, table, nullptr);
  if (result.ok() || get_error_code(result.status()) != ErrorCode::kInvalid) co_return result;
  const Describe index{Target::kIndex, name};
  absl::StatusOr<QueryResult> index_result = co_await describe_objects(operation, index, nullptr);
  if (index_result.ok() || get_error_code(index_result.status()) != ErrorCode::kInvalid) co_return index_result;
  co_return result;
}

}  // namespace

ResultCoroutine execute_statement(const OperationPointer& operation, const Describe& statement) {
  if (statement.target == Target::kCluster) {
    const Row row = {operation->topology->cluster_name, "Murmur3Partitioner", "Tidemark"};
    co_return QueryResult{encode_text_rows({"cluster", "partitioner", "snitch"}, {row})};
  }
  if (statement.target != Target::kKeyspaceOrTable) co_return co_await describe_objects(*operation, statement, nullptr);
  const Describe keyspace{Target::kKeyspace, {statement.name.name}};
  const Describe table{Target::kTableOrIndex, statement.name};
  const Describe* fallback = statement.name.keyspace.empty() ? nullptr : &table;
  co_return co_await describe_objects(*operation, keyspace, fallback);
}

}  // namespace tidemark::cql

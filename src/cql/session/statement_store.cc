#include "cql/session/statement_store.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <set>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/protocol/response.h"
#include "cql/query/limits.h"
#include "cql/schema/authorization.h"
#include "cql/schema/catalog_error.h"
#include "cql/schema/statement_access.h"
#include "cql/syntax/text.h"
#include "cql/types/value.h"

namespace tidemark::cql {
namespace {

using SourcePointer = std::shared_ptr<const StatementSource>;

// The node's texts get this fraction of SessionOptions::max_prepared_bytes, and the loops share the rest.
constexpr size_t kSourceBudgetDivisor = 4;
constexpr size_t kSourceOverheadBytes = 320;
// Plans may come to retain this further fraction in table definitions before the superseded ones are released.
constexpr size_t kSchemaBudgetDivisor = 2;

CacheOwner get_cache_owner(const ClientState& client, const CompiledStatement& statement) {
  const Tenant& tenant = *client.select_tenant(&statement);
  return {tenant.name, tenant.quotas.max_prepared_bytes};
}

absl::Status make_changed_id_error() {
  return make_invalid_error("The statement's table was re-created with other types; prepare the statement again");
}

// store_statement needs every refusal for as long as a PREPARE can follow, so only closing the connection frees them.
absl::Status close_after_tracker_overflow(ClientState& client) {
  client.has_failed = true;
  return make_error(ErrorCode::kOverloaded,
                    "The connection has too many statements to prepare again; the request was not executed");
}

// After a failed PREPARE, the next one for `source` is no longer the driver's response to kUnprepared.
void record_failed_preparation(ClientState& client, const StatementSource& source) {
  if (!client.driver.keeps_prepared_id) return;
  // Only a compiled statement shows whether its id depends on the default keyspace.
  client.stale_ids.remove_refusals(compute_prepared_id(source, {})[0]);
  client.stale_ids.remove_refusals(compute_prepared_id({.text = source.text}, {})[0]);
}

PreparedKey get_cache_key(const ClientState& client, const PreparedId& id) {
  return {client.role->descriptor.role_id(), id};
}

void store_on_loop(ClientState& client, const PreparedId& id, const CompiledPointer& statement) {
  const NodeState& node = client.loop.node;
  const size_t budget_bytes = node.options.max_prepared_bytes - node.options.max_prepared_bytes / kSourceBudgetDivisor;
  client.loop.prepared_statements.insert_entry(get_cache_key(client, id), statement,
                                               estimate_compiled_bytes(*statement), get_cache_owner(client, *statement),
                                               budget_bytes / node.loop_count);
}

absl::StatusOr<std::string> store_statement(ClientState& client, const SourcePointer& source,
                                            const CompiledPointer& statement) {
  const CacheOwner owner = get_cache_owner(client, *statement);
  const size_t size_bytes = estimate_compiled_bytes(*statement);
  if (size_bytes > owner.max_bytes) {
    return make_invalid_error(
        "The prepared statement needs about {} bytes, above the quota of max_prepared_bytes={}; pass large values "
        "through bind markers",
        size_bytes, owner.max_bytes);
  }
  const PreparedId id = compute_prepared_id(*source, *statement);
  const std::vector<PreparedId> superseded_ids = client.stale_ids.record_prepared(id);
  if (!superseded_ids.empty() && client.driver.keeps_prepared_id) {
    // The driver's next attempt then gets this error too, which it reports.
    for (const PreparedId& superseded_id : superseded_ids)
      client.loop.prepared_statements.remove_entry(get_cache_key(client, superseded_id));
    return make_changed_id_error();
  }
  store_on_loop(client, id, statement);
  NodeState& node = client.loop.node;
  {
    const MutexLock lock(node.sources_mutex);
    node.statement_sources.insert_entry(get_cache_key(client, id), source, kSourceOverheadBytes + source->text.size(),
                                        owner, node.options.max_prepared_bytes / kSourceBudgetDivisor);
  }
  return encode_prepared_result(encode_prepared_id(id), statement->dml.get());
}

// Compiling may have loaded a later revision of the role, or a keyspace that was re-created meanwhile.
Coroutine<absl::Status> authorize_with_latest_role(ClientState& client, const CompiledStatement& statement) {
  const catalog::RolePointer role = client.role;
  const absl::StatusOr<catalog::RolePointer> latest =
      co_await load_latest_role(client.loop.catalog, role->descriptor.name());
  const absl::Status status = check_role_current(role->descriptor, latest);
  if (!status.ok()) co_return convert_catalog_error(status);
  if (is_authorized((*latest)->descriptor, statement)) co_return absl::OkStatus();
  co_return make_error(ErrorCode::kUnauthorized, fmt::format("User {} has no permission on a keyspace of the statement",
                                                             role->descriptor.name()));
}

void set_keyspace_tenant(ClientState& client, CompiledStatement& statement) {
  if (statement.dml == nullptr || statement.is_system_read || statement.dml->get_accesses().empty()) return;
  statement.keyspace_tenant = client.loop.tenant_scheduler.get_tenant(
      get_keyspace_tenant_name(statement.dml->get_accesses().front().table.keyspace));
}

// Returns a user type of which `bytes`, which may be malformed, holds a value with some but not all fields, or null.
const Type* find_incomplete_type(const Type& type, std::string_view bytes) {
  if (type.is_scalar() || bytes.empty()) return nullptr;
  if (type.is_collection() && type.parameters.front()->is_scalar() && type.parameters.back()->is_scalar())
    return nullptr;
  ByteReader reader(bytes);
  if (type.is_collection()) reader.read_bytes(sizeof(int32_t));
  size_t index = 0;
  for (; reader.is_ok() && !reader.is_at_end(); ++index) {
    if (!type.is_collection() && index == type.parameters.size()) return nullptr;
    const Type* incomplete_type = find_incomplete_type(*get_component_type(type, index), read_value(reader).bytes);
    if (incomplete_type != nullptr) return incomplete_type;
  }
  return reader.is_ok() && type.kind == TypeKind::kUserType && index < type.parameters.size() ? &type : nullptr;
}

const Type* find_incomplete_type(const Statement& statement, absl::Span<const Value> values) {
  const std::vector<ColumnSpecification>& columns = statement.get_bind_columns();
  for (size_t index = 0; index < std::min(columns.size(), values.size()); ++index) {
    if (const Type* type = find_incomplete_type(*columns[index].type, values[index].bytes)) return type;
  }
  return nullptr;
}

size_t hash_values(absl::Span<const BatchEntry> entries) {
  size_t hash = 0;
  for (const BatchEntry& entry : entries) {
    for (const Value& value : entry.values) hash = hash * 31 + std::hash<std::string_view>()(value.bytes);
  }
  return hash;
}

// Returns kUnprepared for the first of `ids` that the connection has not prepared since it sent these values. A request
// that remains incomplete after that gets kInvalid.
absl::Status refuse_incomplete_value(ClientState& client, const Type& type, const std::vector<PreparedId>& ids,
                                     size_t values_hash) {
  const auto unprepared_id = std::ranges::find_if_not(
      ids, [&](const PreparedId& id) { return client.stale_ids.is_prepared_since_value_refusal(id, values_hash); });
  if (unprepared_id != ids.end() &&
      client.stale_ids.try_record_value_refusal(*unprepared_id, values_hash, client.loop.scheduler.get_time())) {
    return refuse_prepared_id(client, encode_prepared_id(*unprepared_id));
  }
  for (const PreparedId& id : std::set(ids.begin(), ids.end())) client.stale_ids.remove_value_refusal(id, values_hash);
  return make_invalid_error(
      "A bound value of type {}.{} has fewer than its {} fields, as from a statement that was prepared before ALTER "
      "TYPE ADD. Nothing was executed; prepare the statement again, and bind all fields",
      type.keyspace, type.name, type.parameters.size());
}

}  // namespace

bool has_incomplete_value(const Statement& statement, absl::Span<const Value> values) {
  return find_incomplete_type(statement, values) != nullptr;
}

absl::Status check_bound_user_types(ClientState& client, std::optional<PreparedId> id,
                                    const std::shared_ptr<Statement>& statement, const QueryOptions& options) {
  absl::Span<const Value> values = options.values;
  std::vector<Value> named_values;
  if (!options.value_names.empty()) {
    TIDEMARK_RETURN_IF_ERROR(order_named_values(*statement, options, named_values));
    values = named_values;
  }
  if (!has_incomplete_value(*statement, values)) [[likely]] {
    return absl::OkStatus();
  }
  return check_batch_user_types(client, {{statement, values}}, [id](size_t /*index*/) { return id; });
}

absl::Status check_batch_user_types(ClientState& client, absl::Span<const BatchEntry> entries,
                                    absl::FunctionRef<std::optional<PreparedId>(size_t index)> find_entry_id) {
  for (size_t first_index = 0; first_index < entries.size(); ++first_index) {
    const Type* type = find_incomplete_type(*entries[first_index].statement, entries[first_index].values);
    if (type == nullptr) continue;
    // All statements with a user type are prepared again, so that a driver that updates only its cache succeeds in the
    // application's next attempt. This loop's plans of the others may predate the added fields too.
    std::vector<PreparedId> ids;
    for (size_t offset = 0; offset < entries.size(); ++offset) {
      const size_t index = (first_index + offset) % entries.size();
      const std::optional<PreparedId> id = find_entry_id(index);
      if (id && contains_user_type(entries[index].statement->get_bind_columns())) ids.push_back(*id);
    }
    return refuse_incomplete_value(client, *type, ids, hash_values(entries));
  }
  return absl::OkStatus();
}

Coroutine<absl::StatusOr<CompiledPointer>> compile_for_client(ClientRequest& request, std::string_view text,
                                                              std::string_view default_keyspace) {
  ClientState& client = *request.client;
  QueryEngine& engine = client.loop.engine;
  while (true) {
    const bool may_repeat = request.is_blocked(ClientRequest::Stage::kRepetition);
    absl::StatusOr<CompiledPointer> statement =
        co_await parse_statement(request, engine.get_limits(), text, default_keyspace);
    absl::Status status = statement.status();
    if (status.ok() && (*statement)->dml != nullptr) {
      // Resolving the tables can take a round trip, during which requests for other tables need not wait.
      if (request.opcode == Opcode::kQuery || request.opcode == Opcode::kExecute) {
        Footprint footprint;
        footprint.add_statement(*(*statement)->dml);
        request.set_footprint(std::move(footprint));
      }
      status = co_await resolve_statement(engine, request, client.loop.catalog, client.role, **statement);
    }
    if (status.ok() && !is_authorized(client.role->descriptor, **statement))
      status = co_await authorize_with_latest_role(client, **statement);
    if (status.ok()) set_keyspace_tenant(client, **statement);
    if (status.ok()) status = request.count_compiled_statement(**statement);
    if (status.ok()) co_return statement;
    if (!may_repeat || !depends_on_schema(status)) co_return status;
    statement = status;  // Frees it for the wait.
    co_await await_stage(request, ClientRequest::Stage::kRepetition);
  }
}

Coroutine<absl::StatusOr<std::string>> prepare_for_client(ClientRequest& request, std::string_view text) {
  ClientState& client = *request.client;
  const auto source = std::make_shared<const StatementSource>(
      StatementSource{std::string(text), request.get_keyspace(), client.driver.is_result_metadata_fixed});
  const absl::StatusOr<CompiledPointer> statement =
      co_await compile_for_client(request, source->text, source->default_keyspace);
  if (!statement.ok()) {
    record_failed_preparation(client, *source);
    co_return statement.status();
  }
  if ((*statement)->dml == nullptr)
    TIDEMARK_CO_RETURN_IF_ERROR(
        co_await authorize_preparation(client.loop.catalog, client.role, *(*statement)->schema_statement));
  co_return store_statement(client, source, *statement);
}

const CompiledPointer* find_prepared_statement(ClientState& client, const PreparedId& id) {
  const CompiledPointer* statement = client.loop.prepared_statements.find_entry(get_cache_key(client, id));
  return statement != nullptr && is_authorized(client.role->descriptor, **statement) ? statement : nullptr;
}

SourcePointer find_statement_source(ClientState& client, const PreparedId& id) {
  NodeState& node = client.loop.node;
  const MutexLock lock(node.sources_mutex);
  const SourcePointer* source = node.statement_sources.find_entry(get_cache_key(client, id));
  return source == nullptr ? nullptr : *source;
}

Coroutine<absl::Status> refuse_stale_statement(ClientRequest& request, PreparedId id) {
  ClientState& client = *request.client;
  client.loop.prepared_statements.remove_entry(get_cache_key(client, id));
  // The driver does not report the error of its own PREPARE, so a changed id is detected first.
  if (client.driver.keeps_prepared_id) {
    const absl::StatusOr<CompiledPointer> statement = co_await load_prepared_statement(request, encode_prepared_id(id));
    if (!statement.ok()) co_return statement.status();
  }
  co_return refuse_prepared_id(client, encode_prepared_id(id));
}

void release_superseded_schemas(LoopState& loop) {
  const size_t max_bytes = loop.node.options.max_prepared_bytes / kSchemaBudgetDivisor;
  if (loop.engine.get_planned_schema_bytes() * loop.node.loop_count <= max_bytes) return;
  loop.engine.reset_planned_schemas();
  loop.prepared_statements.remove_entries([](const CompiledPointer& statement) {
    return statement->dml != nullptr && statement->dml->retains_superseded_schema();
  });
}

Coroutine<absl::StatusOr<CompiledPointer>> load_prepared_statement(ClientRequest& request, std::string_view id_bytes) {
  ClientState& client = *request.client;
  const std::optional<PreparedId> id = decode_prepared_id(id_bytes);
  if (!id) co_return refuse_prepared_id(client, id_bytes);
  if (const CompiledPointer* statement = find_prepared_statement(client, *id)) co_return *statement;
  const SourcePointer source = find_statement_source(client, *id);
  if (source == nullptr) co_return refuse_prepared_id(client, id_bytes);
  absl::StatusOr<CompiledPointer> statement =
      co_await compile_for_client(request, source->text, source->default_keyspace);
  if (!statement.ok() || compute_prepared_id(*source, **statement) != *id) {
    if (statement.ok() && client.driver.keeps_prepared_id) co_return make_changed_id_error();
    co_return refuse_prepared_id(client, encode_prepared_id(*id));
  }
  store_on_loop(client, *id, *statement);
  co_return statement;
}

absl::Status refuse_prepared_id(ClientState& client, std::string_view id_bytes) {
  const std::optional<PreparedId> id = decode_prepared_id(id_bytes);
  // gocql adopts the new id, but its other requests may still carry the old one.
  if (id && !client.driver.is_result_metadata_fixed) {
    if (!client.driver.keeps_prepared_id) {
      client.stale_ids.limit_refusals();
    } else if (!client.stale_ids.try_reserve_refusal(*id)) {
      return close_after_tracker_overflow(client);
    }
    if (client.stale_ids.record_refusal(*id)) return make_changed_id_error();
  }
  std::string details;
  append_short_bytes(details, id_bytes);
  return make_error(ErrorCode::kUnprepared,
                    fmt::format("Prepared query with ID {} not found, or its table has changed",
                                absl::BytesToHexString(to_absl(id_bytes))),
                    details);
}

absl::Status make_schema_race_error() {
  return make_error(ErrorCode::kOverloaded, "The table changed repeatedly during the request, which was not executed");
}

}  // namespace tidemark::cql

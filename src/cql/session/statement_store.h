#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "cql/session/client_state.h"
#include "cql/session/compiled_statement.h"

// Finds, compiles and caches statements for a client.
namespace tidemark::cql {

// As ClientRequest::run_in_order.
inline auto await_stage(ClientRequest& request, ClientRequest::Stage stage) {
  return await_callback([&](auto step) { request.run_in_order(stage, std::move(step)); });
}

// Compiles `text` for one execution. A DML result is authorized for the client's role. An invalid statement is compiled
// again after the connection's earlier changes.
Coroutine<absl::StatusOr<CompiledPointer>> compile_for_client(ClientRequest& request, std::string_view text,
                                                              std::string_view default_keyspace);

// Compiles `text` and stores it under its id, at the expense of the client's tenant. Yields a Prepared result's body.
Coroutine<absl::StatusOr<std::string>> prepare_for_client(ClientRequest& request, std::string_view text);

// Returns the statement if this loop has compiled it and the client may execute it, and null otherwise. The result is
// valid until the cache changes.
const CompiledPointer* find_prepared_statement(ClientState& client, const PreparedId& id);

// Returns null unless the client's role has prepared `id` on this node.
std::shared_ptr<const StatementSource> find_statement_source(ClientState& client, const PreparedId& id);

// Removes a stale statement from this loop's cache, and yields the error for its id.
Coroutine<absl::Status> refuse_stale_statement(ClientRequest& request, PreparedId id);

// Bounds the memory of old table definitions: once enough definitions have been planned for, removes the statements
// that retain a superseded one from this loop's cache. Their next execution compiles them again.
void release_superseded_schemas(LoopState& loop);

// Also compiles a statement that the client's role prepared on another loop. Fails with kUnprepared if the id is
// unknown or stale, or if the role may no longer execute the statement. The Node.js driver gets kInvalid for a stale
// id.
Coroutine<absl::StatusOr<CompiledPointer>> load_prepared_statement(ClientRequest& request, std::string_view id_bytes);

// Returns kUnprepared, or kInvalid if the client has just prepared the statement again and received another id.
absl::Status refuse_prepared_id(ClientState& client, std::string_view id_bytes);

// The error of an unprepared statement whose table changed during each attempt to execute it.
absl::Status make_schema_race_error();

// Refuses a bound user type value that lacks fields: a driver with metadata from before ALTER TYPE ADD drops those that
// the application has set. A statement with an `id` first gets kUnprepared, after which some drivers encode all fields.
// The same values then get kInvalid.
absl::Status check_bound_user_types(ClientState& client, std::optional<PreparedId> id,
                                    const std::shared_ptr<Statement>& statement, const QueryOptions& options);

// Whether check_bound_user_types refuses these positional `values`. Changes no state.
bool has_incomplete_value(const Statement& statement, absl::Span<const Value> values);

// As check_bound_user_types, for the entries of a batch.
absl::Status check_batch_user_types(ClientState& client, absl::Span<const BatchEntry> entries,
                                    absl::FunctionRef<std::optional<PreparedId>(size_t index)> find_entry_id);

}  // namespace tidemark::cql

#pragma once

#include <string_view>

#include "cql/session/client_state.h"
#include "cql/session/compiled_statement.h"

// Finds, compiles and caches statements for a client. Callbacks may run inside the call, and keep `request` alive.
namespace tidemark::cql {

// Compiles `text` for one execution. A DML result is authorized for the client's role.
void compile_for_client(ClientRequest& request, std::string_view text, std::string_view default_keyspace,
                        catalog::ResultCallback<CompiledPointer> on_done);

// Compiles `text` and stores it under its id, at the expense of the client's tenant. Yields a Prepared result's body.
void prepare_for_client(ClientRequest& request, std::string_view text, catalog::ResultCallback<std::string> on_done);

// Returns the statement if this loop has compiled it and the client may execute it, and null otherwise. The result is
// valid until the cache changes.
const CompiledPointer* find_prepared_statement(ClientState& client, const PreparedId& id);

// Removes a stale statement from this loop's cache.
void remove_prepared_statement(ClientState& client, const PreparedId& id);

// Bounds the memory of old table definitions: once enough definitions have been planned for, removes the statements
// that retain a superseded one from this loop's cache. Their next execution compiles them again.
void release_superseded_schemas(LoopState& loop);

// Also compiles a statement that the client's role prepared on another loop. Fails with kUnprepared if the id is
// unknown or stale, or if the role may no longer execute the statement.
void load_prepared_statement(ClientRequest& request, std::string_view id_bytes,
                             catalog::ResultCallback<CompiledPointer> on_done);

// Returns kUnprepared, or kInvalid if the client has just prepared the statement again and received another id.
absl::Status refuse_prepared_id(ClientState& client, std::string_view id_bytes);

// The error of an unprepared statement whose table changed during each attempt to execute it.
absl::Status make_schema_race_error();

// Returns kUnprepared if `values` show that the driver encodes a user type of `statement` without its added fields, and
// would adopt them if it prepared again. The id cannot express that, because other drivers reject a changed id.
absl::Status check_bound_user_types(ClientState& client, const PreparedId& id, const Statement& statement,
                                    absl::Span<const Value> values);

}  // namespace tidemark::cql

#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/catalog.h"
#include "cql/query/query_engine.h"
#include "cql/scheduling/statement_profile.h"
#include "cql/schema/schema_statement.h"
#include "cql/session/prepared_cache.h"

namespace tidemark::cql {

struct Footprint;
struct Tenant;

// A statement that is ready to execute on one event loop. Exactly one of `dml` and `schema_statement` is set.
struct CompiledStatement {
  std::shared_ptr<Statement> dml;
  std::shared_ptr<const SchemaStatement> schema_statement;
  std::shared_ptr<Tenant> keyspace_tenant;     // Of the first table; null for other statements.
  std::shared_ptr<const Footprint> footprint;  // Set by the first execution.
  StatementProfile profile;
  size_t text_bytes = 0;
  size_t term_count = 0;  // Estimated from the text.
  bool is_system_read = false;
  // Whether the result can gain columns or fields under the same prepared id, so that every reply needs its metadata.
  bool has_growing_result = false;
};
using CompiledPointer = std::shared_ptr<CompiledStatement>;

// All that is needed to compile a prepared statement again.
struct StatementSource {
  std::string text;
  std::string default_keyspace;
  bool is_result_metadata_fixed = false;  // The driver ignores the metadata in a reply, as gocql 1.x does.
};

// Parses `text`, on a worker thread if it is long.
Coroutine<absl::StatusOr<CompiledPointer>> parse_statement(WorkScheduler& work, const StatementLimits& limits,
                                                           std::string_view text, std::string_view default_keyspace);

// Authorizes `role` for a parsed DML statement, before anything about a keyspace is revealed, and resolves its tables.
Coroutine<absl::Status> resolve_statement(QueryEngine& engine, WorkScheduler& work, catalog::Catalog& catalog,
                                          catalog::RolePointer role, CompiledStatement& compiled);

// Whether `role` may execute `statement`, judged without the catalog. Schema statements are authorized when they run.
bool is_authorized(const catalog::RoleDescriptor& role, const CompiledStatement& statement);

// Returns the id of a prepared statement. Its first element depends on the text. The second also depends on the types
// that the client encodes and decodes with, so an id from before a table was re-created with other types matches
// nothing. Drivers compare ids between nodes and across restarts: the computation must never change.
PreparedId compute_prepared_id(const StatementSource& source, const CompiledStatement& statement);

// Returns an estimate of the memory that `statement` occupies.
size_t estimate_compiled_bytes(const CompiledStatement& statement);

std::string_view encode_prepared_id(const PreparedId& id);
std::optional<PreparedId> decode_prepared_id(std::string_view bytes);

}  // namespace tidemark::cql

#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "coordination/database.h"
#include "cql/query/query_engine.h"
#include "cql/schema/schema_statement.h"
#include "cql/session/topology.h"

namespace tidemark::cql {

// One execution of a SchemaStatement.
struct SchemaOperation {
  catalog::Catalog& catalog;
  coordination::Database& database;
  Duration age{};                // Of the request, when its execution began.
  ClockMicros start_micros = 0;  // An upper bound on the cluster time of the request's start; zero without a clock.
  std::shared_ptr<const SchemaStatement> statement;
  catalog::RolePointer role;  // The caller. Without authentication, a superuser.
  std::shared_ptr<const Topology> topology;
  std::string superuser_name;  // The superuser of the configuration; empty without authentication.
  // Hashes a password off the event loop, and calls back on it.
  std::function<void(std::string password, catalog::ResultCallback<std::string> on_hashed)> hash_password;
  // Reserves memory until `on_done`, and calls back, possibly inside the call. If there is none, it ends the request.
  // Reset by its use.
  std::function<void(size_t size_bytes, Task on_reserved)> reserve_memory;
  int32_t page_size = 0;
  std::string paging_state;
  ResultCallback on_done;  // Runs exactly once, possibly inside execute_operation.
  std::vector<std::string> warnings;
  catalog::StatementPointer catalog_statement;  // Set by execute_operation.

  void finish_with_body(std::string body) { on_done(QueryResult{std::move(body), std::move(warnings)}); }

  // Converts a catalog error; passes on one that has a CQL code.
  void finish_with_error(const absl::Status& error);
};
using OperationPointer = std::shared_ptr<SchemaOperation>;

// Authorizes and executes the operation's statement. USE only checks the keyspace: the caller then makes it current.
void execute_operation(const OperationPointer& operation);

}  // namespace tidemark::cql

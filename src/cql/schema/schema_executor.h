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

// One execution of a SchemaStatement. The editors that it passes to the catalog share it.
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
  // Reserves memory until the request ends, and yields whether it had to wait. Reset by its use.
  std::function<Coroutine<absl::StatusOr<bool>>(size_t size_bytes)> reserve_memory;
  int32_t page_size = 0;
  std::string paging_state;
  std::vector<std::string> warnings;
  catalog::StatementPointer catalog_statement;  // Set by execute_operation.
};
using OperationPointer = std::shared_ptr<SchemaOperation>;

// Awaits a catalog function that takes a ChangeCallback.
template <typename Starter>
auto await_change(const Starter& start_change) {
  return await_callback<absl::StatusOr<bool>>(start_change);
}

// Authorizes and executes the operation's statement. USE only checks the keyspace: the caller then makes it current.
ResultCoroutine execute_operation(const OperationPointer& operation);

}  // namespace tidemark::cql

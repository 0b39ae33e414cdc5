// The schema and role statements of the workload.
#pragma once

#include "simulation/cql/workload.h"

namespace tidemark::simulation::application {

// Creates two keyspaces with the tables "stable" and "changing", and the tenant's role if there is authentication.
void create_catalog(Workload& workload);

// Each calls `on_done` at the answer. A removal is undone some time after that.
void start_truncation(Workload& workload, Client& client, const std::shared_ptr<Connection>& connection, Table& table,
                      const std::function<void()>& on_done);
// These need `is_changing` to be false, and repeat their statement until it succeeds.
void start_drop(Workload& workload, Table& table, const std::function<void()>& on_done);
// Sets a default TTL, and removes it again.
void start_ttl_change(Workload& workload, Table& table, const std::function<void()>& on_done);
void start_column_addition(Workload& workload, Table& table, const std::function<void()>& on_done);
void start_revocation(Workload& workload, Keyspace& keyspace, const std::function<void()>& on_done);

// Sometimes creates the indexes of `table`, or drops them if it has them. Calls `on_done` only if it returns true.
bool try_index_change(Workload& workload, Table& table, const std::function<void()>& on_done);

// Sometimes drops `keyspace` or the tenant's role, and restores it. Calls `on_done` only if it returns true.
bool try_tenant_removal(Workload& workload, Keyspace& keyspace, const std::function<void()>& on_done);

}  // namespace tidemark::simulation::application

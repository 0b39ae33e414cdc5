"""Request tracing and system_views.clients."""

import subprocess
import sys
import uuid
from pathlib import Path

import pytest
from cassandra import Unavailable
from cassandra.cluster import NoHostAvailable
from cassandra.query import BatchStatement, QueryTrace

from support.cluster import LocalCluster
from support.tenants import create_tenant
from support.waiting import wait_until


def test_traces_and_clients_are_visible_to_their_role_through_any_node(new_cluster: LocalCluster) -> None:
    new_cluster.start(auth=True)
    superuser = new_cluster.connect_node(2)
    tenant, neighbor = create_tenant(superuser), create_tenant(superuser)
    session, other_node = (new_cluster.connect_node(index, tenant.credentials) for index in (0, 1))
    neighbor_session = new_cluster.connect_node(0, neighbor.credentials)
    table = f"{tenant.name}.orders"
    session.execute(f"CREATE TABLE {table} (k text PRIMARY KEY, v int)")
    insert = session.prepare(f"INSERT INTO {table} (k, v) VALUES (?, ?)")
    batch = BatchStatement().add(insert, ("b", 2)).add(insert, ("c", 3))

    for statement, expected_activity in (
        (insert.bind(("a", 1)), f"{table}, k = 'a', to shard"),
        (batch, "Two replicas have synced the write"),
        (f"UPDATE {table} SET v = 4 WHERE k = 'a' IF v = 1", "decided the conditional write"),
        (f"SELECT * FROM {table}", "events were omitted"),
        (f"SELECT * FROM {table} WHERE k = 'a'", "Read 1 rows"),
    ):
        [trace_id] = session.execute(statement, trace=True).response_future.get_query_trace_ids()
        trace = QueryTrace(trace_id, other_node)
        trace.populate(max_wait=30)
        assert trace.coordinator == new_cluster.nodes[0].cql_host and table in trace.parameters["query"]
        assert any(expected_activity in event.description for event in trace.events)
        elapsed_times = [event.source_elapsed for event in trace.events]
        assert elapsed_times == sorted(elapsed_times) and elapsed_times[-1] == trace.duration

    select = "SELECT * FROM system_traces.{} WHERE session_id = %s"
    for name in ("sessions", "events"):
        assert superuser.execute(select.format(name), (trace_id,)).one()
        assert not neighbor_session.execute(select.format(name), (trace_id,)).one()
        assert not neighbor_session.execute(f"SELECT * FROM system_traces.{name}").one()
        assert not superuser.execute(select.format(name), (uuid.uuid4(),)).one()
    for _ in range(100):
        session.execute(insert, ("a", 1), trace=True)
    assert len(list(session.execute("SELECT session_id FROM system_traces.sessions"))) == 105
    result = superuser.execute(f"ALTER ROLE {neighbor.name} WITH PASSWORD = 'a new secret'", trace=True)
    assert result.get_query_trace().parameters["query"].endswith("WITH PASSWORD = ?")

    clients = list(session.execute("SELECT * FROM system_views.clients"))
    assert {client.username for client in clients} == {tenant.name} and "Python" in clients[0].driver_name
    assert max(client.request_count for client in clients) > 100
    operator = new_cluster.connect_node(0)

    def list_roles() -> set[str]:
        return {client.username for client in operator.execute("SELECT username FROM system_views.clients")}

    assert {tenant.name, neighbor.name} < list_roles()
    neighbor_session.cluster.shutdown()
    wait_until(lambda: neighbor.name not in list_roles(), "the closed connections are no longer listed")

    node = new_cluster.nodes[1]
    cqlsh = [str(Path(sys.executable).with_name("cqlsh")), node.cql_host, str(node.cql_port), "-u", tenant.name]
    cqlsh += ["-p", tenant.password, "--connect-timeout=60", "--request-timeout=60"]
    script = f"TRACING ON; SELECT * FROM {table} WHERE k = 'a'; SHOW SESSION {trace_id}"
    output = subprocess.run([*cqlsh, "-e", script], capture_output=True, text=True, check=True).stdout
    assert output.count("Read 1 rows") == output.count("Request complete") == 2

    new_cluster.kill_nodes(0)
    with pytest.raises((Unavailable, NoHostAvailable), match="which holds the trace"):
        other_node.execute(select.format("sessions"), (trace_id,))

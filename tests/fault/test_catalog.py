"""Tables are created, altered and dropped concurrently while nodes fail (P3)."""

import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import pytest
from cassandra import ConsistencyLevel, InvalidRequest, OperationTimedOut, Timeout, Unavailable
from cassandra.cluster import NoHostAvailable, Session
from cassandra.connection import ConnectionException
from cassandra.protocol import OverloadedErrorMessage
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.tenant_generator import begin_creating, read_report, run_stage, start_stage
from support.waiting import wait_until

ALL_INDEXES = (0, 1, 2)
TRANSIENT_ERRORS = (
    NoHostAvailable,
    Unavailable,
    Timeout,
    OperationTimedOut,
    ConnectionException,
    OverloadedErrorMessage,
)


def connect_nodes(cluster: LocalCluster) -> list[Session]:
    """Returns one session per node, and creates the keyspace `shop`."""
    sessions = [
        cluster.connect_node(index, schema_metadata_enabled=False, max_schema_agreement_wait=0) for index in ALL_INDEXES
    ]
    retry_statement(sessions[0], f"CREATE KEYSPACE IF NOT EXISTS shop WITH replication = {REPLICATION}")
    return sessions


def retry_statement(session: Session, text: str) -> list[tuple[object, ...]]:
    statement = SimpleStatement(text, consistency_level=ConsistencyLevel.QUORUM)
    return wait_until(lambda: [list(map(tuple, session.execute(statement)))], text, 120, TRANSIENT_ERRORS)[0]


def read_columns(session: Session) -> dict[object, set[object]]:
    columns: dict[object, set[object]] = {}
    query = "SELECT table_name, column_name FROM system_schema.columns WHERE keyspace_name = 'shop'"
    for table_name, column_name in retry_statement(session, query):
        columns.setdefault(table_name, set()).add(column_name)
    return columns


def restart_all_nodes(cluster: LocalCluster) -> None:
    cluster.kill_nodes(*ALL_INDEXES)
    cluster.restart_nodes(*ALL_INDEXES)


def run_with_kills(cluster: LocalCluster, tasks: list[Callable[[threading.Event], None]]) -> None:
    """Runs the tasks while each node is killed twice, the second time during recovery. Then sets their event."""
    is_finished = threading.Event()
    with ThreadPoolExecutor(len(tasks)) as executor:
        futures = [executor.submit(task, is_finished) for task in tasks]
        try:
            for index in ALL_INDEXES:
                is_finished.wait(random.uniform(0.2, 0.8))
                cluster.kill_nodes(index)
                cluster.restart_nodes(index, wait=False)
                cluster.kill_nodes(index)
                cluster.restart_nodes(index)
        finally:
            is_finished.set()
        for future in futures:
            future.result()


def test_racing_creates_yield_one_table_that_keeps_every_row(cluster: LocalCluster) -> None:
    shape = {"tenants": 20, "tables": 25, "concurrency": 20}
    run_stage(cluster, "create", **shape)
    query = "SELECT keyspace_name, table_name, id FROM system_schema.tables"
    tables = sorted(retry_statement(connect_nodes(cluster)[0], query))
    assert len({table_id for keyspace, _, table_id in tables if str(keyspace).startswith("tenant_")}) == 500
    cluster.close_sessions()
    restart_all_nodes(cluster)
    cluster.verify_replicas()
    run_stage(cluster, "check", **shape)
    for session in connect_nodes(cluster):
        assert sorted(retry_statement(session, query)) == tables


def test_check_fails_on_a_lost_row(cluster: LocalCluster) -> None:
    shape = {"tenants": 1, "tables": 2, "concurrency": 1}
    run_stage(cluster, "create", **shape)
    cluster.connect_node(0).execute("TRUNCATE tenant_0.table_1")
    cluster.verify_replicas()
    with pytest.raises(RuntimeError, match="table_1 lacks the acknowledged row"):
        run_stage(cluster, "check", **shape)


def test_racing_creates_survive_node_kills(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=6, wan="reference")
    shape: dict[str, Any] = {"tenants": 40, "tables": 12, "concurrency": 40}
    with start_stage(new_cluster, "create", **shape) as process:
        begin_creating(process)
        for index in (0, 4, 3, 2):  # Nodes 0 and 3 propose for all shards.
            new_cluster.kill_nodes(index)
            new_cluster.restart_nodes(index)
        read_report(process)
    new_cluster.verify_replicas()
    run_stage(new_cluster, "check", **shape)


def test_tables_are_complete_and_keep_added_columns_while_nodes_are_killed(cluster: LocalCluster) -> None:
    sessions = connect_nodes(cluster)
    initial_columns = {f"c{index}" for index in range(50)}
    definition = ", ".join(f"{name} int" for name in sorted(initial_columns)) + ", PRIMARY KEY (c0)"
    acknowledged: list[tuple[str, str]] = []

    def create_and_alter(node_index: int, is_finished: threading.Event) -> None:
        for table_index in range(10_000):
            table_name, column_name = f"t{table_index}", f"added_{node_index}"
            retry_statement(sessions[node_index], f"CREATE TABLE IF NOT EXISTS shop.{table_name} ({definition})")
            retry_statement(sessions[node_index], f"ALTER TABLE shop.{table_name} ADD IF NOT EXISTS {column_name} int")
            retry_statement(sessions[node_index], f"INSERT INTO shop.{table_name} (c0, {column_name}) VALUES (1, 1)")
            acknowledged.append((table_name, column_name))
            if is_finished.wait(0.1):
                return

    def poll_schema(node_index: int, is_finished: threading.Event) -> None:
        while not is_finished.wait(0.1):
            for table_name, column_names in read_columns(sessions[node_index]).items():
                assert column_names >= initial_columns, table_name

    run_with_kills(cluster, [partial(task, index) for task in (create_and_alter, poll_schema) for index in ALL_INDEXES])
    for session in sessions:
        columns = read_columns(session)
        assert all(column_name in columns[table_name] for table_name, column_name in acknowledged)
    for table_name, column_name in acknowledged:
        assert retry_statement(sessions[0], f"SELECT {column_name} FROM shop.{table_name} WHERE c0 = 1") == [(1,)]
    cluster.verify_replicas()


def test_interrupted_drops_and_truncations_never_bring_rows_back(cluster: LocalCluster) -> None:
    sessions = connect_nodes(cluster)

    def cycle_table(node_index: int, is_finished: threading.Event) -> None:
        session, keyspace = sessions[node_index], f"cycle_{node_index}"
        removals = [
            f"TRUNCATE {keyspace}.t",
            f"DROP TABLE IF EXISTS {keyspace}.t",
            f"DROP KEYSPACE IF EXISTS {keyspace}",
        ]
        while not is_finished.is_set():
            retry_statement(session, f"CREATE KEYSPACE IF NOT EXISTS {keyspace} WITH replication = {REPLICATION}")
            retry_statement(session, f"CREATE TABLE IF NOT EXISTS {keyspace}.t (id int PRIMARY KEY)")
            other_session = sessions[(node_index + 1) % len(sessions)]
            assert retry_statement(other_session, f"SELECT id FROM {keyspace}.t WHERE id = 1") == []
            retry_statement(other_session, f"INSERT INTO {keyspace}.t (id) VALUES (1)")
            retry_statement(session, random.choice(removals))

    run_with_kills(cluster, [partial(cycle_table, index) for index in ALL_INDEXES])
    cluster.verify_replicas()


def test_recreated_table_holds_no_dropped_row(cluster: LocalCluster) -> None:
    first, _, isolated = connect_nodes(cluster)
    create = "CREATE TABLE IF NOT EXISTS shop.t (id int PRIMARY KEY)"
    retry_statement(first, create)
    for row_id in range(100):
        retry_statement(isolated, f"INSERT INTO shop.t (id) VALUES ({row_id})")
    stale_insert = isolated.prepare("INSERT INTO shop.t (id) VALUES (?)")

    cluster.partition_nodes(2)
    unacknowledged = [isolated.execute_async(stale_insert, (row_id,)) for row_id in range(100, 120)]
    for future in unacknowledged:
        with pytest.raises(TRANSIENT_ERRORS):
            future.result()
    retry_statement(first, "DROP TABLE IF EXISTS shop.t")
    retry_statement(first, create)
    retry_statement(first, "INSERT INTO shop.t (id) VALUES (1000)")
    cluster.heal_partitions()

    # Node 2 has missed the notification: its write must reach the new table.
    wait_until(lambda: [isolated.execute(stale_insert, (1001,))], "node 2 accepts writes", 60, TRANSIENT_ERRORS)
    cluster.close_sessions()
    restart_all_nodes(cluster)
    for session in connect_nodes(cluster):
        assert sorted(retry_statement(session, "SELECT id FROM shop.t")) == [(1000,), (1001,)]
    cluster.verify_replicas()


def test_dropping_a_keyspace_removes_tables_that_are_being_created(cluster: LocalCluster) -> None:
    sessions = connect_nodes(cluster)

    def create_tables(worker_index: int) -> None:
        session = sessions[worker_index % len(sessions)]
        with pytest.raises(InvalidRequest):
            for table_index in range(10_000):
                name = f"shop.t{worker_index}_{table_index}"
                retry_statement(session, f"CREATE TABLE IF NOT EXISTS {name} (id int PRIMARY KEY)")
                retry_statement(session, f"INSERT INTO {name} (id) VALUES (1)")

    with ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(create_tables, index) for index in range(6)]
        wait_until(lambda: len(read_columns(sessions[0])) >= 6, "the first tables exist")
        retry_statement(sessions[1], "DROP KEYSPACE IF EXISTS shop")
        for future in futures:
            future.result()
    assert read_columns(connect_nodes(cluster)[2]) == {}
    cluster.verify_replicas()


def test_thousands_of_tables_stay_usable_across_a_restart(cluster: LocalCluster) -> None:
    """The latencies and memory at 100,000 tables are measured by bench/tenants.py."""
    shape = {"tenants": 200, "tables": 25, "racers": 1, "concurrency": 100}
    run_stage(cluster, "create", **shape)
    restart_all_nodes(cluster)
    cluster.verify_replicas()
    run_stage(cluster, "check", **shape)

"""A schema or role statement that stalls or is delayed undoes no later statement or write (K6)."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import LocalCluster
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome
from support.stamped_statements import CREATE_KEYSPACE, get_final_outcomes, run_statements

CREATE_TABLE = "CREATE TABLE IF NOT EXISTS %s (id int PRIMARY KEY)"
CLIENT_TIMEOUT_SECONDS = 2  # The Java driver's default.

Clients = tuple[StampedClient, StampedClient]


@pytest.fixture
def clients(new_cluster: LocalCluster) -> Iterator[Clients]:
    """Connections of the superuser to nodes 0 and 2."""
    new_cluster.start(wan="reference", auth=True)
    nodes, credentials = new_cluster.nodes, new_cluster.admin_credentials
    with StampedClient(nodes[0], credentials) as direct, StampedClient(nodes[2], credentials) as stalled:
        for client in (direct, stalled) * 3:
            run_statements(client, CREATE_KEYSPACE % "app")
        yield direct, stalled


def test_statements_stalled_by_partition_undo_nothing(new_cluster: LocalCluster, clients: Clients) -> None:
    direct, stalled = clients
    tables = ["app.dropped", "app.truncated", "app.abandoned", "other.items"]
    run_statements(direct, CREATE_KEYSPACE % "other", "CREATE ROLE IF NOT EXISTS tenant")
    run_statements(direct, *(CREATE_TABLE % table for table in tables))
    queries = [f"SELECT id FROM {table} WHERE id = 1" for table in tables]
    run_statements(stalled, *queries)
    repeated_texts = [
        "DROP TABLE IF EXISTS app.dropped",
        "TRUNCATE app.truncated",
        "DROP KEYSPACE IF EXISTS other",
        "GRANT MODIFY ON ALL KEYSPACES TO tenant",
    ]

    new_cluster.partition_nodes(2)
    futures = [stalled.send_statement(text) for text in (*repeated_texts, "TRUNCATE app.abandoned")]
    time.sleep(CLIENT_TIMEOUT_SECONDS)
    run_statements(direct, *repeated_texts)
    run_statements(direct, CREATE_KEYSPACE % "other")
    run_statements(direct, *(CREATE_TABLE % table for table in tables), "REVOKE MODIFY ON ALL KEYSPACES FROM tenant")
    run_statements(direct, *(f"INSERT INTO {table} (id) VALUES (1)" for table in tables))
    new_cluster.heal_partitions()
    for future in futures:
        get_outcome(future)

    outcomes = get_final_outcomes(direct, [*queries, "LIST ALL PERMISSIONS OF tenant"])
    check_promise(outcomes, [[(1,)]] * len(tables) + [[]], f"the rows of {tables}, and the permissions")


@pytest.mark.parametrize(
    ("creation", "removal", "query"),
    [
        (
            CREATE_TABLE % "app.missing",
            "DROP TABLE IF EXISTS app.missing",
            "SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'app'",
        ),
        (CREATE_KEYSPACE % "missing", "DROP KEYSPACE IF EXISTS missing", "DESCRIBE KEYSPACES"),
        ("CREATE ROLE missing", "DROP ROLE IF EXISTS missing", "LIST ROLES"),
    ],
    ids=["table", "keyspace", "role"],
)
def test_delayed_creation_loses_to_drop_of_missing_name(
    clients: Clients, creation: str, removal: str, query: str
) -> None:
    direct, stalled = clients
    frame, future = stalled.stamp_statement(creation)
    time.sleep(0.5)
    run_statements(direct, removal)
    stalled.send_bytes(frame)
    get_outcome(future)
    (rows,) = run_statements(direct, query)
    check_promise([row for row in rows if row[0] == "missing"], [], "objects with the dropped name")


def test_password_change_behind_bcrypt_loses_to_later_alter(clients: Clients) -> None:
    direct, stalled = clients
    run_statements(direct, "CREATE ROLE IF NOT EXISTS employee WITH LOGIN = true")
    for index in range(60):
        stalled.send_statement(f"CREATE ROLE other{index} WITH PASSWORD = 'password-number-{index}'")
    future = stalled.send_statement("ALTER ROLE employee WITH PASSWORD = 'a-new-password' AND LOGIN = true")
    time.sleep(0.35)
    run_statements(direct, "ALTER ROLE employee WITH LOGIN = false")
    get_outcome(future, timeout_seconds=60)
    (rows,) = run_statements(direct, "LIST ROLES OF employee")
    check_promise(rows[0][2], False, "LOGIN of the role")


def test_briefly_delayed_truncate_keeps_overlapping_write(new_cluster: LocalCluster, clients: Clients) -> None:
    direct, stalled = clients
    query = "SELECT id FROM app.items WHERE id = 1"
    run_statements(stalled, CREATE_TABLE % "app.items")
    run_statements(direct, query)
    new_cluster.degrade_nodes(2, delay=150)
    future = stalled.send_statement("TRUNCATE app.items")
    time.sleep(0.35)
    run_statements(direct, "INSERT INTO app.items (id) VALUES (1)")
    get_outcome(future)
    check_promise(run_statements(direct, query), [[(1,)]], "the row whose write started 350 ms after the TRUNCATE")


@pytest.mark.parametrize("text", ["DROP TABLE app.items", "DROP KEYSPACE app"], ids=["table", "keyspace"])
def test_briefly_delayed_drop_keeps_overlapping_write(new_cluster: LocalCluster, clients: Clients, text: str) -> None:
    direct, stalled = clients
    run_statements(stalled, CREATE_TABLE % "app.items")
    run_statements(direct, "SELECT id FROM app.items WHERE id = 1")
    new_cluster.degrade_nodes(2, delay=150)
    drop = stalled.send_statement(text)
    time.sleep(0.35)
    insert = direct.send_statement("INSERT INTO app.items (id) VALUES (1)")
    is_write_removed = get_outcome(insert) == ACKNOWLEDGED and not isinstance(get_outcome(drop), Exception)
    check_promise(is_write_removed, False, "whether the DROP removed a write that started 350 ms after it")


@pytest.mark.parametrize("text", ["TRUNCATE app.items", "DROP TABLE app.items"], ids=["truncate", "drop"])
def test_delayed_removal_keeps_later_write_with_explicit_timestamp(clients: Clients, text: str) -> None:
    direct, stalled = clients
    run_statements(stalled, CREATE_TABLE % "app.items" + " WITH tombstone_gc = {'mode': 'disabled'}")
    frame, removal = stalled.stamp_statement(text)
    time.sleep(0.5)
    run_statements(direct, "INSERT INTO app.items (id) VALUES (1) USING TIMESTAMP 1")
    stalled.send_bytes(frame)
    get_outcome(removal)
    rows = get_final_outcomes(direct, ["SELECT id FROM app.items WHERE id = 1"])
    check_promise(rows, [[(1,)]], "the row whose write started 500 ms after the removal (K782)")


def test_truncate_succeeds_under_write_load(clients: Clients) -> None:
    run_statements(clients[0], CREATE_TABLE % "app.items")
    stop_event = threading.Event()

    def send_writes(client: StampedClient) -> None:
        key = 0
        while not stop_event.wait(0.02):
            key += 1
            client.send_statement(f"INSERT INTO app.items (id) VALUES ({key})")

    outcomes = []
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(send_writes, client) for client in clients]
        try:
            for client in clients * 4:
                time.sleep(1)
                outcomes.append(get_outcome(client.send_statement("TRUNCATE app.items")))
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
    check_promise(outcomes, [ACKNOWLEDGED] * len(outcomes), "the results of TRUNCATE without a fault")

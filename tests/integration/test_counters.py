"""Counter tables, through a stock driver and the commands."""

import json
from decimal import Decimal
from pathlib import Path

import pytest
from cassandra import InvalidRequest, Unauthorized
from cassandra.cluster import Session
from cassandra.query import UNSET_VALUE, BatchStatement, BatchType

from support.backups import run_transfer
from support.cluster import REPLICATION, LocalCluster
from support.counters import CounterCall, CounterClient, read_quorum_rows
from support.imports import open_migration
from support.rows import read_rows

TABLE = "hits (k int, c decimal, s counter STATIC, a counter, b counter, PRIMARY KEY (k, c))"
INCREMENT = "UPDATE hits SET a = a + 1 WHERE k = 1 AND c = 1"


@pytest.fixture
def table(session: Session, keyspace: str) -> str:
    session.execute(f"CREATE TABLE {TABLE}")
    return f"{keyspace}.hits"


@pytest.mark.usefixtures("table")
def test_updates_add_up_and_a_deleted_counter_restarts_at_zero(session: Session) -> None:
    update = session.prepare("UPDATE hits SET a = a + ?, b -= ?, s = s + 1 WHERE k = 1 AND c = ?")
    session.execute(update, (5, 2, Decimal("1.50")))
    session.execute(update, (-1, UNSET_VALUE, Decimal("1.50")))
    batch = BatchStatement(BatchType.COUNTER)
    for _ in range(2):
        batch.add(update, (10, 1, Decimal(2)))
    session.execute(batch)
    assert read_rows(session, "SELECT c, s, a, b FROM hits") == [(Decimal("1.50"), 4, 4, -2), (2, 4, 20, -2)]
    assert read_rows(session, "SELECT sum(a), max(b) FROM hits WHERE a > 3 ALLOW FILTERING") == [(24, -2)]
    assert json.loads(session.execute("SELECT JSON c, a FROM hits").one()[0], parse_float=str) == {"c": "1.50", "a": 4}

    session.execute("DELETE a FROM hits WHERE k = 1 AND c = 1.5")
    session.execute("DELETE FROM hits WHERE k = 1 AND c > 1.5")
    assert read_rows(session, "SELECT a, b FROM hits") == [(None, -2)]
    session.execute("UPDATE hits SET a = a + 7 WHERE k = 1 AND c IN (1.5, 2)")
    assert read_rows(session, "SELECT a, b FROM hits") == [(7, -2), (7, None)]
    session.execute("TRUNCATE hits")
    session.execute("ALTER TABLE hits ADD d counter")
    for _ in range(2):
        session.execute("UPDATE hits SET d = d + 9223372036854775807 WHERE k = 1 AND c = 1")
    assert read_rows(session, "SELECT a, d FROM hits") == [(None, -2)]


def test_schema_names_the_type(session: Session, table: str) -> None:
    keyspace, name = table.split(".")
    assert "a counter" in session.execute("DESCRIBE TABLE hits").one().create_statement
    assert session.cluster.metadata.keyspaces[keyspace].tables[name].columns["a"].cql_type == "counter"
    flags = f"SELECT flags FROM system_schema.tables WHERE keyspace_name = '{keyspace}'"
    assert session.execute(flags).one().flags == {"compound", "counter"}
    assert session.execute("SELECT a FROM hits").column_types[0].typename == "counter"


@pytest.mark.usefixtures("table")
def test_combinations_that_are_not_offered_are_refused_by_name(session: Session) -> None:
    session.execute("CREATE TABLE plain (k int PRIMARY KEY, v int)")
    plain_update = "UPDATE plain SET v = 1 WHERE k = 1"
    for text in (
        "CREATE TABLE t (k counter PRIMARY KEY, a counter)",
        "CREATE TABLE t (k int PRIMARY KEY, a counter, v int)",
        "CREATE TABLE t (k int PRIMARY KEY, a list<counter>)",
        "CREATE TABLE t (k int PRIMARY KEY, a tuple<int, counter>)",
        "CREATE TABLE t (k int PRIMARY KEY, a counter) WITH default_time_to_live = 5",
        "CREATE TYPE t (a counter)",
        "CREATE INDEX ON hits (c)",
        "ALTER TABLE hits ADD v int",
        "ALTER TABLE plain ADD a counter",
        "ALTER TABLE hits WITH default_time_to_live = 5",
        "INSERT INTO hits (k, c, a) VALUES (1, 1, 1)",
        """INSERT INTO hits JSON '{"k": 1, "c": 1, "a": 1}'""",
        "UPDATE hits SET a = 1 WHERE k = 1 AND c = 1",
        "UPDATE hits SET a = null WHERE k = 1 AND c = 1",
        "UPDATE hits SET b = b + 1, a = a + null WHERE k = 1 AND c = 1",
        "UPDATE hits SET a = a - -9223372036854775808 WHERE k = 1 AND c = 1",
        "UPDATE hits USING TTL 5 SET a = a + 1 WHERE k = 1 AND c = 1",
        f"{INCREMENT} IF a = null",
        f"BEGIN BATCH {INCREMENT} APPLY BATCH",
        f"BEGIN UNLOGGED BATCH {INCREMENT}; {plain_update} APPLY BATCH",
        f"BEGIN COUNTER BATCH {plain_update} APPLY BATCH",
    ):
        with pytest.raises(InvalidRequest, match=r"(?i)counter"):
            session.execute(text)
    with pytest.raises(InvalidRequest, match="counter statement in a logged batch"):
        session.execute(BatchStatement().add(INCREMENT))
    assert read_rows(session, "SELECT * FROM hits") + read_rows(session, "SELECT * FROM plain") == []


def test_attempts_count_once_only_with_a_request_id(shared_cluster: LocalCluster, table: str) -> None:
    client = CounterClient(shared_cluster)
    client.wait_for_request_ids(f"UPDATE {table} SET a = a + 0 WHERE k = 1 AND c = 1")
    for call in (
        CounterCall(f"UPDATE {table} SET a = a + 1 WHERE k = 1 AND c = 1"),
        CounterCall(f"UPDATE {table} SET b = b + 1 WHERE k = 1 AND c = 1", request_id=None),
    ):
        for node_index in (0, 0, 1, 2):
            client.send_attempt(call, node_index)
    assert read_quorum_rows(client.sessions[0], f"SELECT a, b FROM {table}") == [(1, 4)]

    client.sessions[0].use_client_timestamp = False
    with pytest.raises(InvalidRequest, match="tidemark-request-id needs a timestamp"):
        client.send_attempt(CounterCall(call.text), 0)


def test_restored_counters_continue_from_their_sums(
    shared_cluster: LocalCluster, session: Session, table: str, tmp_path: Path
) -> None:
    keyspace = table.split(".")[0]
    # More increments than one record holds.
    batch = "UPDATE hits SET a = a + 1, s = s - 1 WHERE k = 1 AND c = 1.50;" * 500
    for _ in range(6):
        session.execute(f"BEGIN COUNTER BATCH {batch} APPLY BATCH")
    run_transfer(shared_cluster, "backup", tmp_path / "backup", "--keyspace", keyspace)
    run_transfer(shared_cluster, "restore", tmp_path / "backup", "--keyspace", keyspace, "--as", "restored")
    session.execute("UPDATE restored.hits SET a = a + 5 WHERE k = 1 AND c = 1.50")
    assert read_quorum_rows(session, "SELECT toJson(c), s, a, b FROM restored.hits") == [("1.50", -3000, 3005, None)]
    shared_cluster.verify_replicas()


def test_counters_need_the_permission_to_modify(new_cluster: LocalCluster) -> None:
    new_cluster.start(auth=True)
    session = new_cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute(f"CREATE TABLE shop.{TABLE}")
    session.execute("CREATE ROLE reader WITH PASSWORD = 'password' AND LOGIN = true")
    session.execute("GRANT SELECT ON KEYSPACE shop TO reader")
    reader = new_cluster.connect_node(0, ("reader", "password"))
    reader.set_keyspace("shop")
    with pytest.raises(Unauthorized):
        reader.execute(INCREMENT)
    session.execute("GRANT MODIFY ON KEYSPACE shop TO reader")
    reader.execute(INCREMENT)
    assert read_rows(reader, "SELECT a FROM hits") == [(1,)]


def test_import_refuses_counter_tables_unless_they_are_skipped(cluster: LocalCluster, tmp_path: Path) -> None:
    with open_migration(cluster, tmp_path / "source", "plain (k int PRIMARY KEY)") as migration:
        migration.write_to_both(f"CREATE TABLE shop.{TABLE}")
        assert 'table "hits" has counters' in migration.run_failing_step("begin")
        migration.source.execute("INSERT INTO shop.plain (k) VALUES (1)")
        for step in ("begin", "copy"):
            migration.run_step(step, "--skip-counter-tables")
        assert read_rows(migration.target, "SELECT k FROM shop.plain") == [(1,)]

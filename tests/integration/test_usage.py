"""`tidemark usage` and the storage quota."""

import json
import os
from typing import Any

import pytest
from cassandra import InvalidRequest, Unauthorized, Unavailable, WriteTimeout
from cassandra.cluster import NoHostAvailable, Session
from cassandra.concurrent import execute_concurrent, execute_concurrent_with_args
from cassandra.query import BatchStatement

from support.cluster import REPLICATION, LocalCluster
from support.tenants import create_tenant
from support.waiting import wait_until

VALUE_BYTES = 2000


def read_usage(cluster: LocalCluster, index: int = 0) -> dict[str, dict[str, Any]]:
    report = json.loads(cluster.run_admin("usage", "--json", index=index).stdout)
    return {keyspace["name"]: keyspace for keyspace in report["keyspaces"]}


def read_counts(cluster: LocalCluster, name: str, index: int = 0) -> tuple[int, int]:
    usage = read_usage(cluster, index)[name]
    return usage["read_count"], usage["write_count"]


def create_table(session: Session, keyspace: str) -> None:
    session.execute(f"CREATE TABLE {keyspace}.files (k int, c int, v blob, PRIMARY KEY (k, c))")


def insert_rows(session: Session, keyspace: str, keys: list[tuple[int, int]]) -> None:
    insert = session.prepare(f"INSERT INTO {keyspace}.files (k, c, v) VALUES (?, ?, ?)")
    execute_concurrent_with_args(session, insert, [(*key, os.urandom(VALUE_BYTES)) for key in keys], concurrency=20)


def test_size_is_right_when_parts_of_a_partition_compress_differently(new_cluster: LocalCluster) -> None:
    """K979"""
    new_cluster.start()
    session = new_cluster.connect_node(0, schema_metadata_enabled=False)
    row_count, value_bytes = 1000, 10_000
    random_rows = {"zeros_first": range(100, row_count), "zeros_last": range(100), "zeros_around": range(300, 700)}
    for name, rows in random_rows.items():
        session.execute(f"CREATE KEYSPACE {name} WITH replication = {REPLICATION}")
        create_table(session, name)
        insert = session.prepare(f"INSERT INTO {name}.files (k, c, v) VALUES (0, ?, ?)")
        values = [(row, os.urandom(value_bytes) if row in rows else bytes(value_bytes)) for row in range(row_count)]
        execute_concurrent_with_args(session, insert, values, concurrency=10)
    new_cluster.run_admin("compact")
    usage = read_usage(new_cluster)
    for name in random_rows:
        assert usage[name]["stored_bytes"] == pytest.approx(row_count * value_bytes, rel=0.3), name


def test_node_with_restored_disk_counts_its_next_requests(new_cluster: LocalCluster) -> None:
    """K978"""
    new_cluster.start()
    session = new_cluster.connect_node(2)
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    create_table(session, "shop")
    ledger_file = new_cluster.nodes[2].data_directory / "state/usage"
    insert_rows(session, "shop", [(0, 0)] * 10)
    assert read_counts(new_cluster, "shop") == (0, 10)
    old_ledger = ledger_file.read_bytes()
    insert_rows(session, "shop", [(0, 0)] * 100)
    assert read_counts(new_cluster, "shop") == (0, 110)
    new_cluster.kill_nodes(2)
    ledger_file.write_bytes(old_ledger)
    new_cluster.restart_nodes(2)
    insert_rows(new_cluster.connect_node(2), "shop", [(0, 0)] * 50)
    assert read_counts(new_cluster, "shop") == (0, 160)


def test_usage_covers_every_keyspace_and_survives_restarts_and_a_lost_disk(new_cluster: LocalCluster) -> None:
    new_cluster.start()
    sessions = [new_cluster.connect_node(index, schema_metadata_enabled=False) for index in range(3)]
    names = [f"tenant{index}" for index in range(120)]
    execute_concurrent(
        sessions[0], [(f"CREATE KEYSPACE {name} WITH replication = {REPLICATION}", ()) for name in names]
    )
    for name in ("tenant7", "tenant8"):
        create_table(sessions[0], name)
    for index, session in enumerate(sessions):
        insert_rows(session, "tenant7", [(100 * index + key, 0) for key in range(100)])
        session.execute("SELECT * FROM tenant7.files WHERE k = 1")
    batch = BatchStatement()
    for key in range(3):
        batch.add("DELETE FROM tenant7.files WHERE k = %s", (-key - 1,))
    sessions[1].execute(batch)
    with pytest.raises(InvalidRequest):
        sessions[1].execute("INSERT INTO tenant7.files (k, c) VALUES (1, null)")
    insert_rows(sessions[2], "tenant8", [(0, key) for key in range(1000)])

    # No report precedes the stop, which therefore has to save the counts.
    new_cluster.stop()
    new_cluster.start()
    usage = read_usage(new_cluster, 1)
    assert list(usage) == sorted(names)
    assert usage["tenant0"].items() >= {"stored_bytes": 0, "read_count": 0, "write_count": 0}.items()
    assert (usage["tenant7"]["read_count"], usage["tenant7"]["write_count"]) == (3, 301)
    assert 300 * VALUE_BYTES < usage["tenant7"]["stored_bytes"] < 330 * VALUE_BYTES

    # In the table files, one large partition is estimated from a sample.
    new_cluster.run_admin("compact")
    assert read_usage(new_cluster)["tenant8"]["stored_bytes"] == pytest.approx(1000 * VALUE_BYTES, rel=0.2)

    new_cluster.wipe_disk(2)
    assert read_counts(new_cluster, "tenant8") == (0, 1000)
    new_cluster.restart_nodes(2)
    session = new_cluster.connect_node(2, schema_metadata_enabled=False)
    session.execute("SELECT * FROM tenant8.files WHERE k = 1")
    assert read_counts(new_cluster, "tenant8", 2) == (1, 1000)

    session.execute("DROP KEYSPACE tenant8")
    session.execute(f"CREATE KEYSPACE tenant8 WITH replication = {REPLICATION}")
    assert read_usage(new_cluster)["tenant8"] == {**usage["tenant0"], "name": "tenant8"}


def test_storage_quota_refuses_writes_but_not_deletes(new_cluster: LocalCluster) -> None:
    new_cluster.start(auth=True)
    superuser = new_cluster.connect_node(1)
    tenant, neighbor = create_tenant(superuser), create_tenant(superuser)
    name = tenant.name
    sessions = [new_cluster.connect_node(index, tenant.credentials) for index in (1, 2)]
    create_table(sessions[0], name)
    create_table(superuser, neighbor.name)
    insert_rows(sessions[0], name, [(key, 0) for key in range(100)])
    insert = sessions[1].prepare(f"INSERT INTO {name}.files (k, c) VALUES (-1, 0)")
    with pytest.raises(Unauthorized, match="max_stored_bytes"):
        sessions[0].execute(f"ALTER KEYSPACE {name} WITH max_stored_bytes = 1")

    def is_write_refused() -> bool:
        try:
            sessions[1].execute(insert)
        except InvalidRequest as error:
            assert f"Keyspace {name} exceeds its storage quota" in str(error)
            return True
        return False

    # The next node takes over the measurements of the first.
    new_cluster.kill_nodes(0)
    superuser.execute(f"ALTER KEYSPACE {name} WITH max_stored_bytes = {50 * VALUE_BYTES}")
    assert "max_stored_bytes = 100000" in superuser.execute(f"DESCRIBE ONLY KEYSPACE {name}").one().create_statement
    wait_until(is_write_refused, "the quota refuses writes", 90)
    wait_until(lambda: "storage quota exceeded" in new_cluster.nodes[1].log_file.read_text(), "all nodes know")
    for statement in (
        f"UPDATE {name}.files SET v = 0x00 WHERE k = 1 AND c = 0",
        f"INSERT INTO {name}.files (k, c) VALUES (-2, 0) IF NOT EXISTS",
        f"BEGIN BATCH DELETE FROM {name}.files WHERE k = 1; INSERT INTO {name}.files (k, c) VALUES (-2, 0) APPLY BATCH",
    ):
        with pytest.raises(InvalidRequest, match="storage quota"):
            sessions[0].execute(statement)
    assert sessions[0].execute(f"SELECT count(*) FROM {name}.files").one()[0] == 101
    assert read_usage(new_cluster, 1)[name]["is_over_quota"]
    insert_rows(superuser, neighbor.name, [(0, 0)])

    for key in range(80):
        sessions[0].execute(f"DELETE FROM {name}.files WHERE k = {key} AND c = 0")
    wait_until(lambda: not is_write_refused(), "the deletes have ended the refusals", 90)


def test_node_that_missed_the_end_of_a_quota_does_not_call_a_write_invalid(new_cluster: LocalCluster) -> None:
    """K977"""
    new_cluster.start()
    session, other_session = new_cluster.connect_node(0), new_cluster.connect_node(2)
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION} AND max_stored_bytes = 1")
    create_table(session, "shop")

    def find_error() -> Exception | None:
        try:
            other_session.execute("INSERT INTO shop.files (k, c) VALUES (0, 0)")
        except (InvalidRequest, Unavailable, WriteTimeout, NoHostAvailable) as error:
            return error
        return None

    wait_until(lambda: isinstance(find_error(), InvalidRequest), "the quota refuses writes", 90)
    new_cluster.partition_nodes(2)
    wait_until(
        lambda: session.execute("ALTER KEYSPACE shop WITH max_stored_bytes = 0") is not None,
        "the quota is removed",
        ignored_errors=(Unavailable, WriteTimeout, NoHostAvailable),
    )
    assert not isinstance(find_error(), InvalidRequest)

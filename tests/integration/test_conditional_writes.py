"""Conditional writes through the stock Python driver. tests/differential compares their results with Cassandra's."""

import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from cassandra import ConsistencyLevel, InvalidRequest, Unauthorized, Unavailable, WriteTimeout
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.query import UNSET_VALUE, BatchStatement, SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.large_rows import check_peak_memory
from support.tenants import create_tenant

TABLE = "CREATE TABLE t (k int, c int, owner text static, v int, items list<int>, PRIMARY KEY (k, c))"


def fetch_rows(session: Session, *arguments: Any) -> list[tuple[Any, ...]]:
    return [tuple(row) for row in session.execute(*arguments)]


def read_serially(session: Session, text: str) -> list[tuple[Any, ...]]:
    return fetch_rows(session, SimpleStatement(text, consistency_level=ConsistencyLevel.SERIAL, fetch_size=7))


@pytest.mark.usefixtures("keyspace")
def test_results_show_why_a_write_was_not_applied(session: Session) -> None:
    session.execute(TABLE)
    insert = session.prepare("INSERT INTO t (k, c, v) VALUES (1, ?, ?) IF NOT EXISTS USING TTL 1000")
    update = session.prepare("UPDATE t SET v = ? WHERE k = 1 AND c = ? IF v IN ?")
    assert fetch_rows(session, update, [2, 1, [1]]) == [(False,)]
    assert fetch_rows(session, insert, [1, 1]) == [(True,)]
    assert fetch_rows(session, insert, [1, 9]) == [(False, 1, 1, None, None, 1)]
    assert fetch_rows(session, update, [2, 1, [7, 8]]) == [(False, 1)]
    for expected, rows in [(5, [(False, 1, 1, None, None, 1)]), (1, [(True,)])]:
        batch = BatchStatement().add(update, [2, 1, [expected]]).add(insert, [2, 3])
        assert fetch_rows(session, batch.add("UPDATE t SET owner = 'Ada' WHERE k = 1")) == rows
    assert read_serially(session, "SELECT c, owner, v FROM t WHERE k = 1") == [(1, "Ada", 2), (2, "Ada", 3)]
    with pytest.raises(InvalidRequest, match="unset"):
        session.execute(update, [2, 1, UNSET_VALUE])


@pytest.mark.usefixtures("keyspace")
@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("UPDATE t SET v = 1 WHERE k IN (1, 2) AND c = 1 IF v = null", "IN on the partition key"),
        ("UPDATE t SET v = 1 WHERE k = 1 AND c = 1 IF c = 1", "PRIMARY KEY column 'c'"),
        ("UPDATE t SET v = 1 WHERE k = 1 AND c = 1 IF v < null", "comparison with null"),
        ("UPDATE t SET v = 1, items[3] = 1 WHERE k = 1 AND c = 1 IF v = null", "list which is null"),
        ("DELETE FROM t WHERE k = 1 IF EXISTS", "must restrict all PRIMARY KEY columns"),
        (
            "BEGIN BATCH INSERT INTO t (k, c) VALUES (1, 1) IF NOT EXISTS; "
            "INSERT INTO t (k, c) VALUES (2, 1) APPLY BATCH",
            "multiple partitions",
        ),
    ],
)
def test_invalid_statement_changes_nothing(session: Session, text: str, message: str) -> None:
    session.execute(TABLE)
    with pytest.raises(InvalidRequest, match=message):
        session.execute(text)
    assert read_serially(session, "SELECT * FROM t") == []


@pytest.mark.usefixtures("keyspace")
@pytest.mark.parametrize(("restriction", "expected_value"), [("", None), ("AND c > 5", 3)])
def test_refuted_batch_shows_regular_columns_only_if_it_names_rows(
    session: Session, restriction: str, expected_value: int | None
) -> None:
    """K1791."""
    session.execute(TABLE)
    session.execute("INSERT INTO t (k, c, owner, v) VALUES (1, 2, 'Ada', 3)")
    insert = "INSERT INTO t (k, owner) VALUES (1, 'Bo') IF NOT EXISTS"
    batch = f"BEGIN BATCH DELETE FROM t WHERE k = 1 {restriction}; {insert} APPLY BATCH"
    assert fetch_rows(session, batch) == [(False, 1, 2, "Ada", None, expected_value)]


@pytest.mark.usefixtures("keyspace")
def test_condition_reads_only_its_columns(session: Session) -> None:
    session.execute("CREATE TABLE files (id int PRIMARY KEY, version int, parts map<int, blob>)")
    add_part = session.prepare("UPDATE files SET parts[?] = ? WHERE id = 1")
    for index in range(6):
        session.execute(add_part, [index, bytes(1 << 20)])
    assert session.execute("UPDATE files SET version = 1 WHERE id = 1 IF version = null").was_applied
    with pytest.raises(InvalidRequest, match="would read more than"):
        session.execute("UPDATE files SET version = 2 WHERE id = 1 IF parts != null")
    assert session.execute("DELETE FROM files WHERE id = 1 IF EXISTS").was_applied


@pytest.mark.usefixtures("keyspace")
def test_static_condition_works_behind_many_deleted_rows(session: Session) -> None:
    session.execute(TABLE)
    session.execute(session.prepare("DELETE FROM t WHERE k = 1 AND c IN ?"), [range(12000)])
    assert session.execute("UPDATE t SET owner = 'Ada' WHERE k = 1 IF owner = null").was_applied
    assert fetch_rows(session, "UPDATE t SET owner = 'Bo' WHERE k = 1 IF owner = null") == [(False, "Ada")]


def test_each_contested_number_is_given_out_once(shared_cluster: LocalCluster, session: Session, keyspace: str) -> None:
    session.execute("CREATE TABLE bookings (number int PRIMARY KEY, client int)")
    sessions = [shared_cluster.connect_node(index) for index in range(3)]
    text = f"INSERT INTO {keyspace}.bookings (number, client) VALUES (%s, %s) IF NOT EXISTS"
    for number in range(50):
        futures = [sessions[client % 3].execute_async(text, [number, client]) for client in range(6)]
        rows = [future.result().one() for future in futures]
        (winner,) = [client for client, row in enumerate(rows) if row.applied]
        assert {row.client for row in rows if not row.applied} == {winner}


def test_fifty_clients_on_one_key_make_progress(new_cluster: LocalCluster) -> None:
    new_cluster.start(wan="reference")
    sessions = [new_cluster.connect_node(index) for index in range(3)]
    sessions[0].execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    sessions[0].execute("CREATE TABLE shop.logs (id int PRIMARY KEY, items list<int>)")
    sessions[0].execute("INSERT INTO shop.logs (id) VALUES (1)")

    def append_items(client: int) -> list[int]:
        """Returns the first five items that were confirmed."""
        items: list[int] = []
        for item in range(100 * client, 100 * client + 20):
            try:
                text = f"UPDATE shop.logs SET items = items + [{item}] WHERE id = 1 IF EXISTS"
                assert sessions[client % 3].execute(text).was_applied
            except (Unavailable, WriteTimeout):
                continue
            items.append(item)
            if len(items) == 5:
                break
        return items

    with ThreadPoolExecutor(50) as pool:
        confirmed_items = list(pool.map(append_items, range(50)))
    ((stored_items,),) = read_serially(sessions[1], "SELECT items FROM shop.logs WHERE id = 1")
    for items in confirmed_items:
        assert len(items) == 5
        assert [item for item in stored_items if item in items] == items


@pytest.mark.usefixtures("keyspace")
def test_concurrent_deletions_by_index_each_remove_one_element(session: Session) -> None:
    session.execute(TABLE)
    session.execute(f"INSERT INTO t (k, c, items) VALUES (1, 1, {list(range(8))})")
    futures = [session.execute_async("DELETE items[0] FROM t WHERE k = 1 AND c = 1 IF items[0] < 5") for _ in range(8)]
    assert sum(future.result().was_applied for future in futures) == 5
    assert fetch_rows(session, "SELECT items FROM t") == [([5, 6, 7],)]


@pytest.mark.measures_resources
def test_large_operations_stay_within_the_memory_limit(new_cluster: LocalCluster) -> None:
    new_cluster.start(memory_mib=256)
    session = new_cluster.connect()
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.files (id int PRIMARY KEY, content blob)")
    insert = session.prepare("INSERT INTO shop.files (id, content) VALUES (?, ?) IF NOT EXISTS")
    with pytest.raises(InvalidRequest, match="the limit is 1048576"):
        session.execute(insert, [0, bytes(1 << 20)])
    content = os.urandom(1_000_000)

    def insert_rows(value: bytes, concurrency: int) -> int:
        arguments = [(key, value) for key in range(300)]
        results = execute_concurrent_with_args(session, insert, arguments, concurrency, raise_on_first_error=False)
        assert not any(isinstance(result, Unavailable | InvalidRequest) for _, result in results)
        return sum(is_successful for is_successful, _ in results)

    assert insert_rows(content, concurrency=100) > 0
    assert insert_rows(content, concurrency=2) > 200
    assert insert_rows(b"", concurrency=300) > 0  # Each refusal returns the stored row.
    check_peak_memory(new_cluster, 256)


def test_condition_needs_the_select_permission(new_cluster: LocalCluster) -> None:
    new_cluster.start(auth=True)
    admin = new_cluster.connect_node(0)
    tenant = create_tenant(admin)
    session = new_cluster.connect_node(1, tenant.credentials)
    session.set_keyspace(tenant.name)
    session.execute(TABLE)
    insert = session.prepare("INSERT INTO t (k, c) VALUES (1, 1) IF NOT EXISTS")
    assert session.execute(insert).was_applied
    admin.execute(f"REVOKE SELECT ON KEYSPACE {tenant.name} FROM {tenant.name}")
    for statement in (insert, insert.query_string, BatchStatement().add(insert.query_string)):
        with pytest.raises(Unauthorized):
            session.execute(statement)
    session.execute("INSERT INTO t (k, c) VALUES (1, 2)")

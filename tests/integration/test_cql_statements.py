"""SELECT, INSERT, UPDATE, DELETE and BATCH through the stock Python driver."""

import itertools
import operator
import time

import pytest
from cassandra import ConsistencyLevel, InvalidRequest
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.metadata import Murmur3Token
from cassandra.query import BatchStatement, BatchType, SimpleStatement

from support.cluster import LocalCluster
from support.rows import read_rows
from support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("keyspace")

OPERATORS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}
# The clustering keys of each partition of the table that create_grid fills, in clustering order.
GRID = [(first, second) for first in range(3) for second in reversed(range(3))]


def create_grid(session: Session, partition_count: int) -> None:
    session.execute(
        "CREATE TABLE t (k int, a int, b int, s int STATIC, v int, PRIMARY KEY (k, a, b))"
        " WITH CLUSTERING ORDER BY (a ASC, b DESC)"
    )
    rows = [(key, first, second, 3 * first + second) for key in range(partition_count) for first, second in GRID]
    execute_concurrent_with_args(session, session.prepare("INSERT INTO t (k, a, b, v) VALUES (?, ?, ?, ?)"), rows)


def compute_token(key: int) -> int:
    return Murmur3Token.hash_fn(key.to_bytes(4, "big"))


def test_multi_column_bounds_follow_values_under_mixed_clustering_order(session: Session) -> None:
    create_grid(session, 1)
    for lower, upper in itertools.product((">", ">="), ("<", "<=")):
        expected = [key for key in GRID if OPERATORS[lower](key, (0, 1)) and OPERATORS[upper](key, (2, 1))]
        select = f"SELECT a, b FROM t WHERE k = 0 AND (a, b) {lower} (0, 1) AND (a, b) {upper} (2, 1)"
        assert read_rows(session, select, page_size=2) == expected
        assert read_rows(session, f"{select} ORDER BY a DESC LIMIT 3", page_size=2) == expected[::-1][:3]


def test_in_selects_distinct_keys_in_order(session: Session) -> None:
    create_grid(session, 3)
    select = session.prepare("SELECT k, a, b FROM t WHERE k IN ? AND (a, b) IN ((2, 0), (0, 1), (7, 7))")
    assert list(map(tuple, session.execute(select, ([2, 0, 2, 9],)))) == [(0, 0, 1), (0, 2, 0), (2, 0, 1), (2, 2, 0)]
    ordered = "SELECT a, k FROM t WHERE k IN (1, 0) AND a IN (0, 2) AND b = 0 ORDER BY a DESC LIMIT 3"
    assert read_rows(session, ordered) == [(2, 0), (2, 1), (0, 0)]


def test_deletes_cover_columns_rows_ranges_and_partitions(session: Session) -> None:
    create_grid(session, 2)
    session.execute("UPDATE t SET s = 5 WHERE k IN (0, 1)")
    session.execute("DELETE FROM t WHERE k = 1")
    session.execute("DELETE FROM t WHERE k = 0 AND a = 0 AND b >= 1")
    session.execute("DELETE FROM t WHERE k = 0 AND a > 0")
    session.execute("DELETE v FROM t WHERE k = 0 AND a = 0 AND b = 0")
    session.execute("UPDATE t SET v = 9 WHERE k = 0 AND a = 2 AND b = 2")
    assert read_rows(session, "SELECT * FROM t") == [(0, 0, 0, 5, None), (0, 2, 2, 5, 9)]
    session.execute("DELETE FROM t WHERE k = 0 AND a = 0 AND b = 0")
    session.execute("UPDATE t SET v = null WHERE k = 0 AND a = 2 AND b = 2")
    assert read_rows(session, "SELECT * FROM t") == [(0, None, None, 5, None)]
    assert read_rows(session, "SELECT * FROM t WHERE k = 0 AND a = 0") == []


def test_scan_pages_continue_on_any_node_in_token_order(
    shared_cluster: LocalCluster, session: Session, keyspace: str
) -> None:
    create_grid(session, 60)
    statement = SimpleStatement(
        f"SELECT k, a, b FROM {keyspace}.t", fetch_size=50, consistency_level=ConsistencyLevel.QUORUM
    )
    rows: list[tuple[int, ...]] = []
    paging_state = None
    for node_session in itertools.cycle(map(shared_cluster.connect_node, range(3))):
        result = node_session.execute(statement, paging_state=paging_state)
        rows += map(tuple, result.current_rows)
        if (paging_state := result.paging_state) is None:
            break
    keys = sorted(range(60), key=compute_token)
    assert rows == [(key, *clustering) for key in keys for clustering in GRID]
    bounds = f"token(k) > {compute_token(keys[9])} AND token(k) <= token({keys[29]})"
    assert read_rows(session, f"SELECT DISTINCT k FROM t WHERE {bounds}", page_size=7) == [
        (key,) for key in keys[10:30]
    ]


def test_aggregates_groups_filters_and_partition_limits(session: Session) -> None:
    create_grid(session, 3)
    assert read_rows(session, "SELECT count(*), count(s), min(v), max(v), sum(v), avg(v) FROM t", 4) == [
        (27, 0, 0, 8, 108, 4)
    ]
    assert read_rows(session, "SELECT count(*), max(v) FROM t WHERE k = 9") == [(0, None)]
    assert read_rows(session, "SELECT a, sum(v) FROM t WHERE k = 1 GROUP BY a", 1) == [(0, 3), (1, 12), (2, 21)]
    filtered = "SELECT k, v FROM t WHERE k IN (0, 2) AND b = 1 AND v > 1 PER PARTITION LIMIT 1"
    assert read_rows(session, f"{filtered} ALLOW FILTERING", 1) == [(0, 4), (2, 4)]
    with pytest.raises(InvalidRequest, match="ALLOW FILTERING"):
        session.execute("SELECT * FROM t WHERE v = 1")


def test_ttl_expires_cells_and_writetime_is_the_time_of_the_write(session: Session) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, a int, b int) WITH default_time_to_live = 100000")
    session.execute("INSERT INTO t (k, a) VALUES (1, 1)")
    session.execute("UPDATE t USING TTL 1 SET b = 2 WHERE k IN (1, 2)")
    [(ttl, write_micros)] = read_rows(session, "SELECT ttl(a), writetime(a) FROM t WHERE k = 1")
    assert 90000 < ttl <= 100000
    assert abs(write_micros / 1e6 - time.time()) < 3600
    wait_until(lambda: read_rows(session, "SELECT * FROM t") == [(1, 1, None)], "the cells of b expire")


def test_batch_shares_one_version_so_delete_wins(session: Session) -> None:
    create_grid(session, 1)
    batch = BatchStatement()
    batch.add("DELETE FROM t WHERE k = 0 AND a >= 1")
    for first in range(2):
        batch.add(session.prepare("INSERT INTO t (k, a, b, v) VALUES (0, ?, 9, 9)"), (first,))
    session.execute(batch)
    assert read_rows(session, "SELECT a, b FROM t") == [(0, 9), (0, 2), (0, 1), (0, 0)]


@pytest.mark.parametrize("batch_type", [BatchType.LOGGED, BatchType.UNLOGGED], ids=str)
def test_batch_writes_all_partitions_and_tables(session: Session, batch_type: BatchType) -> None:
    batch = BatchStatement(batch_type)
    for table in "tu":
        session.execute(f"CREATE TABLE {table} (k int PRIMARY KEY)")
    for table, key in itertools.product("tu", range(300)):
        batch.add(f"INSERT INTO {table} (k) VALUES ({key})")
    session.execute(batch)
    assert [read_rows(session, f"SELECT count(*) FROM {table}") for table in "tu"] == [[(300,)], [(300,)]]


def test_errors_name_features_that_are_not_offered(session: Session) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, v text)")
    for statement, feature in [
        ("SELECT * FROM t WHERE v LIKE 'a%'", "LIKE"),
        ("SELECT library.shorten(v) FROM t", "user-defined function"),
    ]:
        with pytest.raises(InvalidRequest, match=f"{feature}.* is not supported"):
            session.execute(statement)
    assert read_rows(session, "SELECT * FROM t") == []


def test_large_values_are_paged_by_size(session: Session) -> None:
    session.execute("CREATE TABLE t (k int, c int, v blob, PRIMARY KEY (k, c))")
    insert = session.prepare("INSERT INTO t (k, c, v) VALUES (1, ?, ?)")
    values = [bytes([index]) * 2**20 for index in range(10)]
    for row in enumerate(values):
        session.execute(insert, row)
    result = session.execute("SELECT v FROM t WHERE k = 1")
    assert len(result.current_rows) < len(values)
    assert [row.v for row in result] == values


def test_reads_cross_long_runs_of_tombstones(cluster: LocalCluster) -> None:
    row_count, batch_size = 100_000, 2000
    session = cluster.connect_node(0)
    session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}")
    session.execute("CREATE TABLE ks.t (k int, c int, v int, PRIMARY KEY (k, c))")
    cluster.kill_nodes(2)  # Nothing is purged while a replica is down.
    for text, end in (("UPDATE ks.t SET v = 1", row_count), ("DELETE FROM ks.t", row_count - 10)):
        for relations in ("k = 0 AND c IN ?", "k IN ? AND c = 0"):
            statement = session.prepare(f"{text} WHERE {relations}")
            for start in range(0, end, batch_size):
                session.execute(statement, (list(range(start, min(start + batch_size, end))),))
    live_keys = range(row_count - 10, row_count)
    assert read_rows(session, "SELECT c FROM ks.t WHERE k = 0", 3) == [(key,) for key in live_keys]
    expected = [(0, key) for key in live_keys] + [(key, 0) for key in live_keys]
    assert sorted(read_rows(session, "SELECT k, c FROM ks.t")) == expected

"""The change feed through a stock driver, without node failures."""

import struct
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from cassandra import InvalidRequest, Unauthorized, Unavailable
from cassandra.cluster import Session
from cassandra.protocol import ConfigurationException
from cassandra.query import SimpleStatement

from support.backups import run_transfer
from support.change_feed import FeedConsumer, list_streams
from support.cluster import REPLICATION, LocalCluster, open_cluster

ENABLED = "cdc = {'enabled': true}"


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with open_cluster(tmp_path_factory.mktemp("shared") / "cluster") as cluster:
        cluster.start(auth=True)
        yield cluster


def test_tenant_reads_each_of_its_own_changes(shared_cluster: LocalCluster, session: Session, keyspace: str) -> None:
    session.execute("CREATE TYPE point (x int, y int)")
    session.execute("CREATE TABLE orders (a int, b text, c int, v text, l list<int>, p point, PRIMARY KEY ((a, b), c))")
    session.execute(f"CREATE TABLE others (k int PRIMARY KEY) WITH {ENABLED}")
    session.execute("INSERT INTO orders (a, b, c, v) VALUES (1, 'x', 0, 'before the feed')")
    session.execute(f"CREATE KEYSPACE stranger WITH replication = {REPLICATION}")
    for role, granted in (("owner", keyspace), ("stranger", "stranger")):
        session.execute(f"CREATE ROLE {role} WITH PASSWORD = 'password1' AND LOGIN = true")
        session.execute(f"GRANT SELECT ON KEYSPACE {granted} TO {role}")
    session.execute(f"ALTER TABLE orders WITH {ENABLED}")
    owner = shared_cluster.connect_node(1, ("owner", "password1"))
    consumer = FeedConsumer(owner, f"{keyspace}.orders", time.time() - 3600)
    row = "a = 1 AND b = 'x' AND c = 1"
    for statement in (
        "INSERT INTO orders (a, b, c, v, l) VALUES (1, 'x', 1, 'first', [1, 2])",
        "INSERT INTO others (k) VALUES (1)",
        f"UPDATE orders SET v = 'second' WHERE {row} IF v = 'first'",
        f"UPDATE orders SET v = 'not applied' WHERE {row} IF v = 'first'",
        f"BEGIN BATCH UPDATE orders SET l = [0] + l, p.y = 7 WHERE {row} INSERT INTO others (k) VALUES (2) APPLY BATCH",
        "TRUNCATE orders",
        f"DELETE FROM orders WHERE {row}",
    ):
        session.execute(statement)
    end_seconds = time.time()
    with pytest.raises(Unavailable, match="is not complete yet"):
        consumer.read_window(tuple(list_streams(owner)[:1]), end_seconds - 60, end_seconds)
    consumer.read_until(end_seconds + 1)
    names = ("cdc$operation", "cdc$generation", "a", "b", "c", "v", "p")
    assert [tuple(change[name] for name in names) for change in consumer.changes] == [
        (2, 1, 1, "x", 1, "first", None),
        (1, 1, 1, "x", 1, "second", None),
        (1, 1, 1, "x", 1, None, (None, 7)),
        (3, 2, 1, "x", 1, None, None),
    ]
    elements = {**consumer.changes[0]["l"], **consumer.changes[2]["l"]}
    assert [elements[key] for key in sorted(elements, key=lambda key: key.time)] == [0, 1, 2]

    scan = f"SELECT * FROM {keyspace}.orders_scylla_cdc_log"
    assert len(list(owner.execute(scan))) == 4
    stranger = shared_cluster.connect_node(2, ("stranger", "password1"))
    with pytest.raises(Unauthorized):
        stranger.execute(scan)
    lookup = "SELECT * FROM system_schema.tables WHERE table_name = 'orders_scylla_cdc_log'"
    assert (len(list(owner.execute(lookup))), len(list(stranger.execute(lookup)))) == (1, 0)
    session.execute(f"REVOKE SELECT ON KEYSPACE {keyspace} FROM owner")
    with pytest.raises(Unauthorized):
        owner.execute(scan)

    session.execute("ALTER TABLE orders WITH cdc = {'enabled': false}")
    with pytest.raises(InvalidRequest, match="does not exist"):
        session.execute(scan)
    session.execute(f"ALTER TABLE orders WITH {ENABLED}")
    with pytest.raises(InvalidRequest, match="cdc was disabled"):
        session.execute(f'{scan} WHERE "cdc$time" > minTimeuuid({int(end_seconds * 1000)}) ALLOW FILTERING')


def test_schema_tables_describe_the_log(session: Session, keyspace: str) -> None:
    # The names of other tables lie between a table's and its log's.
    names = ["t", "t1", "t1_", "t_a", "t_z", "u"]
    columns = "k int PRIMARY KEY, l list<int>, m map<frozen<tuple<int, int>>, int>"
    for name in names:
        session.execute(f"CREATE TABLE {name} ({columns}) WITH cdc = {{'enabled': true, 'ttl': 600}}")
    listing = f"SELECT table_name FROM system_schema.tables WHERE keyspace_name = '{keyspace}'"
    for fetch_size in (1, 2, 5000):
        rows = session.execute(SimpleStatement(listing, fetch_size=fetch_size))
        assert [name for (name,) in rows] == sorted(names + [f"{name}_scylla_cdc_log" for name in names])
    session.cluster.refresh_keyspace_metadata(keyspace)
    session.cluster.refresh_table_metadata(keyspace, "t_scylla_cdc_log")
    log = session.cluster.metadata.keyspaces[keyspace].tables["t_scylla_cdc_log"]
    assert [column.name for column in log.primary_key] == ["cdc$stream_id", "cdc$time", "cdc$batch_seq_no"]
    assert log.columns["l"].cql_type == "frozen<map<timeuuid, int>>"
    assert log.columns["cdc$deleted_elements_m"].cql_type == "frozen<set<frozen<tuple<int, int>>>>"
    assert set(session.execute("SELECT * FROM t_scylla_cdc_log").column_names) == set(log.columns)
    query = f"SELECT extensions FROM system_schema.tables WHERE keyspace_name = '{keyspace}' AND table_name = 't'"
    assert session.execute(query).one().extensions["cdc"].endswith(struct.pack("<i3si3s", 3, b"ttl", 3, b"600"))
    description = session.execute("DESCRIBE TABLE t").one().create_statement
    session.execute("DROP TABLE t")
    session.execute(description)
    assert session.execute("DESCRIBE TABLE t").one().create_statement == description
    assert len(set(list_streams(session))) == 256


def test_restored_table_has_no_feed(
    shared_cluster: LocalCluster, session: Session, keyspace: str, tmp_path: Path
) -> None:
    session.execute(f"CREATE TABLE items (k int PRIMARY KEY) WITH {ENABLED}")
    run_transfer(shared_cluster, "backup", tmp_path / "backup", "--keyspace", keyspace)
    run_transfer(shared_cluster, "restore", tmp_path / "backup", "--as", "restored")
    assert "cdc" not in session.execute("DESCRIBE TABLE restored.items").one().create_statement


def test_refusals_name_the_feature(session: Session, keyspace: str) -> None:
    session.execute("CREATE TABLE t (k int PRIMARY KEY, x int) WITH cdc = {'enabled': true, 'ttl': 600}")
    creation = "CREATE TABLE u (k int PRIMARY KEY) WITH "
    for statement, message in (
        (creation + "cdc = {'enabled': true, 'preimage': true}", "cdc with preimage"),
        (creation + "cdc = {'enabled': true, 'postimage': true}", "cdc with postimage"),
        (creation + "cdc = {'enabled': true, 'delta': 'keys'}", "cdc with delta"),
        (creation + "cdc = {'enabled': true, 'ttl': 0}", "a ttl from 60"),
        (creation + "cdc = {'ttl': 600}", "'enabled'"),
        (creation + ENABLED + " AND tombstone_gc = {'mode': 'disabled'}", "cdc is not supported with tombstone_gc"),
        (f"CREATE TABLE u (k int PRIMARY KEY, n counter) WITH {ENABLED}", "table with counters"),
        ("CREATE TABLE t_scylla_cdc_log (k int PRIMARY KEY)", "reserved for change feeds"),
        ('ALTER TABLE t ADD "cdc$time" int', "cannot have the column"),
        ("ALTER TABLE t ADD elements_x int", "cannot have the column"),
        ("ALTER TABLE t WITH cdc = {'enabled': true, 'ttl': 601}", "cannot be raised"),
        ("ALTER TABLE t WITH cdc = false", "to disable the change feed"),
    ):
        with pytest.raises((InvalidRequest, ConfigurationException), match=message):
            session.execute(statement)


def test_feed_needs_format_5(new_cluster: LocalCluster) -> None:
    new_cluster.start(config={"cluster.initial_format": 4})
    session = new_cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.items (k int PRIMARY KEY)")
    for statement in ("ALTER TABLE shop.items", "CREATE TABLE shop.orders (k int PRIMARY KEY)"):
        with pytest.raises(InvalidRequest, match="cdc needs format 5"):
            session.execute(f"{statement} WITH {ENABLED}")

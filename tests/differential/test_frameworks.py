"""Stock frameworks that need size estimates, conditions, indexes or USING TIMESTAMP. Maven downloads those for Java."""

import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args
from cassandra.cqlengine import columns, connection
from cassandra.cqlengine.models import Model
from cassandra.cqlengine.query import BatchQuery, LWTException

from support.cluster import LocalCluster

ROW_COUNT = 10_240
VALUE_BYTES = 4096


@pytest.fixture
def run_java(shared_cluster: LocalCluster, keyspace: str, tmp_path: Path) -> Callable[[str], bytes]:
    def run_program(directory_name: str) -> bytes:
        directory = shutil.copytree(Path(__file__).parent / directory_name, tmp_path / directory_name)
        subprocess.run(["mvn", "--quiet", "--batch-mode", "dependency:copy-dependencies"], cwd=directory, check=True)
        java = ["java", "--add-exports=java.base/sun.nio.ch=ALL-UNNAMED", "--class-path=target/dependency/*"]
        node = shared_cluster.nodes[0]
        command = [*java, *map(str, directory.glob("*.java")), node.cql_host, str(node.cql_port), keyspace]
        return subprocess.check_output(command, cwd=directory, env=os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"})

    return run_program


def test_spark_copies_a_table_in_splits_of_one_mib(session: Session, run_java: Callable[[str], bytes]) -> None:
    for name in ("items", "copies"):
        session.execute(f"CREATE TABLE {name} (k int PRIMARY KEY, v blob)")
    session.execute("CREATE TABLE backfills (k int PRIMARY KEY, v blob) WITH tombstone_gc = {'mode': 'disabled'}")
    session.execute("DELETE FROM backfills WHERE k = 0")
    rows = [(key, key.to_bytes(VALUE_BYTES, "little")) for key in range(ROW_COUNT)]
    execute_concurrent_with_args(session, session.prepare("INSERT INTO items (k, v) VALUES (?, ?)"), rows)

    split_count = int(run_java("spark").split()[-1])
    size_mib = ROW_COUNT * VALUE_BYTES >> 20
    assert 0.8 * size_mib <= split_count <= 1.5 * size_mib
    assert sorted(map(tuple, session.execute("SELECT k, v FROM copies"))) == rows
    backfilled_rows = session.execute("SELECT k, v, writetime(v) FROM backfills")
    assert sorted(map(tuple, backfilled_rows)) == [(*row, 5) for row in rows[1:]]


def test_janusgraph_edits_a_graph_at_its_defaults(run_java: Callable[[str], bytes]) -> None:
    vertex_count, edge_count, open_count = map(int, run_java("janusgraph").split()[-3:])
    assert (vertex_count, edge_count, open_count) == (99, 97, 98)


def test_spring_data_version_loses_no_increment(session: Session, run_java: Callable[[str], bytes]) -> None:
    session.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, version bigint)")
    run_java("spring")
    assert tuple(session.execute("SELECT balance, version FROM accounts").one()) == (200, 200)


def test_spring_data_finds_rows_by_indexed_properties(run_java: Callable[[str], bytes]) -> None:
    assert run_java("spring_indexes").split()[-3:] == [b"1", b"4", b"10"]


class Booking(Model):
    number = columns.Integer(primary_key=True)
    owner = columns.Text()


def test_cqlengine_reports_failed_conditions(shared_cluster: LocalCluster, session: Session, keyspace: str) -> None:
    session.execute("CREATE TABLE booking (number int PRIMARY KEY, owner text)")
    connection.setup([shared_cluster.nodes[0].cql_host], keyspace, port=shared_cluster.cql_port)
    try:
        Booking.if_not_exists().create(number=1, owner="first")
        with pytest.raises(LWTException) as failure:
            Booking.if_not_exists().create(number=1, owner="second")
        assert failure.value.existing["owner"] == "first"
        Booking.objects(number=1).iff(owner="first").update(owner="third")
        with pytest.raises(LWTException), BatchQuery() as batch:
            Booking.objects(number=1).batch(batch).iff(owner="first").update(owner="fourth")
        with pytest.raises(LWTException):
            Booking.objects(number=2).if_exists().update(owner="fifth")
        assert [booking.owner for booking in Booking.all()] == ["third"]
    finally:
        connection.unregister_connection("default")

"""No row stops a node or takes it past its memory limit, whichever release stored it."""

import random
from pathlib import Path

import pytest
from cassandra import InvalidRequest
from cassandra.cluster import Session

from support.backups import run_transfer
from support.cluster import BINARY, LocalCluster
from support.large_rows import MIB, check_peak_memory, create_keyspace, execute_with_retries
from support.releases import check_logs, finalize_upgrade, start_old_cluster, upgrade_to_old_format
from support.row_writer import SMALL_MEMORY_MIB

pytestmark = pytest.mark.measures_resources

MAP_TABLE = "CREATE TABLE large.maps (k int PRIMARY KEY, n int, m map<int, blob>)"


def make_value(index: int) -> bytes:
    return random.Random(index).randbytes(MIB)


def grow_map(session: Session, entry_count: int) -> None:
    create_keyspace(session, MAP_TABLE)
    update = session.prepare("UPDATE large.maps SET n = 7, m[?] = ? WHERE k = 1")
    for index in range(entry_count):
        execute_with_retries(session, update, index, make_value(index))


def check_reads_in_parts(session: Session, entry_count: int) -> None:
    def read_value(selector: str) -> object:
        return execute_with_retries(session, f"SELECT {selector} AS value FROM large.maps WHERE k = 1").one().value

    assert read_value("n") == 7
    assert read_value("count(*)") == 1
    assert read_value(f"m[{entry_count - 1}]") == make_value(entry_count - 1)
    assert read_value("m[30..32]") == {index: make_value(index) for index in (30, 31, 32)}
    with pytest.raises(InvalidRequest, match="selected cells of a row exceed the limit"):
        read_value("m")


def rebuild_node(cluster: LocalCluster, index: int) -> None:
    cluster.wipe_disk(index)
    cluster.restart_nodes(index)
    cluster.verify_replicas(timeout_seconds=120)


def replace_by_backup(cluster: LocalCluster, session: Session, directory: Path) -> None:
    assert run_transfer(cluster, "backup", directory)["row_count"] == 1
    session.execute("DROP KEYSPACE large")
    run_transfer(cluster, "restore", directory)


def test_row_of_66_mib_of_format_2_stays_usable(new_cluster: LocalCluster, tmp_path: Path) -> None:
    start_old_cluster(new_cluster, initial_format=2, node_count=6, memory_mib=2048)
    grow_map(new_cluster.connect_node(0), 66)
    upgrade_to_old_format(new_cluster)
    new_cluster.stop()
    new_cluster.start(binary=BINARY, memory_mib=SMALL_MEMORY_MIB)

    # One of a region's two nodes is a replica of the row.
    for index in (0, 3):
        check_reads_in_parts(new_cluster.connect_node(index), 66)
    check_peak_memory(new_cluster, SMALL_MEMORY_MIB)
    for index in (1, 4):
        rebuild_node(new_cluster, index)
    session = new_cluster.connect_node(1)
    check_reads_in_parts(session, 66)
    assert run_transfer(new_cluster, "backup", tmp_path / "backup")["row_count"] == 1

    finalize_upgrade(new_cluster)
    check_reads_in_parts(session, 66)
    new_cluster.verify_replicas()
    execute_with_retries(session, "DELETE FROM large.maps WHERE k = 1")
    assert not execute_with_retries(session, "SELECT * FROM large.maps").all()
    session.execute("DROP KEYSPACE large")
    run_transfer(new_cluster, "restore", tmp_path / "backup")
    check_reads_in_parts(new_cluster.connect_node(0), 66)
    check_peak_memory(new_cluster, SMALL_MEMORY_MIB)
    check_logs(new_cluster)


def test_map_above_the_memory_limit_is_written_read_and_copied(new_cluster: LocalCluster, tmp_path: Path) -> None:
    new_cluster.start(memory_mib=256)
    session = new_cluster.connect_node(0)
    grow_map(session, 400)
    check_peak_memory(new_cluster, 256)
    check_reads_in_parts(session, 400)
    rebuild_node(new_cluster, 1)
    check_reads_in_parts(new_cluster.connect_node(1), 400)
    replace_by_backup(new_cluster, session, tmp_path / "backup")
    check_reads_in_parts(session, 400)
    check_peak_memory(new_cluster, 256)


def test_row_of_many_large_columns_keeps_the_memory_limit(new_cluster: LocalCluster) -> None:
    new_cluster.start(memory_mib=256)
    session = new_cluster.connect_node(0)
    columns = ", ".join(f"c{index} blob" for index in range(200))
    create_keyspace(session, f"CREATE TABLE large.wide (k int PRIMARY KEY, {columns})")
    for index in range(200):
        update = session.prepare(f"UPDATE large.wide SET c{index} = ? WHERE k = 1")
        execute_with_retries(session, update, make_value(index))

    row = execute_with_retries(session, "SELECT c0, c199 FROM large.wide").one()
    assert tuple(row) == (make_value(0), make_value(199))
    new_cluster.verify_replicas()
    check_peak_memory(new_cluster, 256)

"""A node stops at its first failed fsync, although later calls would succeed."""

import itertools

import pytest

from support.cluster import LocalCluster
from support.faulty_disk import FaultyDisk
from support.row_writer import KEYSPACE, REQUEST_ERRORS, RowWriter
from support.waiting import wait_until


@pytest.mark.parametrize(
    ("path_substring", "creates_tables"),
    [("/log/segment-0", False), ("/log/segment-0", True), ("/journal/", True), ("/state/", False)],
    ids=["log", "acceptor_state", "lifecycle_journal", "state_file"],
)
def test_node_stops_and_acknowledged_writes_survive_later_disk_loss(
    cluster: LocalCluster, path_substring: str, creates_tables: bool
) -> None:
    disk = FaultyDisk(cluster, 1)
    disk.restart_node()
    session = cluster.connect_node(0)
    writer = RowWriter(session)
    cluster.kill_nodes(2)
    writer.write_rows(session, 50)

    table_names = (f"{KEYSPACE}.table_{number}" for number in itertools.count())
    acknowledged_tables = []

    def write_and_check_failure() -> bool:
        if creates_tables:
            table = next(table_names)
            session.execute(f"CREATE TABLE {table} (key int PRIMARY KEY)")
            session.execute(f"INSERT INTO {table} (key) VALUES (1)")
            acknowledged_tables.append(table)
        else:
            writer.try_write(session)
        return disk.has_sync_failed()

    disk.fail_next_sync(path_substring)
    wait_until(lambda: disk.has_sync_failed() or write_and_check_failure(), "a sync fails", 60, REQUEST_ERRORS)
    wait_until(lambda: cluster.read_status()[1].pid is None, "the node stops")
    assert "Input/output error" in cluster.nodes[1].log_file.read_text()
    assert not writer.try_write(session)

    disk.cut_power()
    cluster.restart_nodes(1, 2)
    cluster.verify_replicas()
    cluster.wipe_disk(0)
    cluster.restart_nodes(0)
    writer.check_rows(cluster, 0)
    session = cluster.connect_node(0)
    for table in acknowledged_tables:
        assert session.execute(f"SELECT key FROM {table} WHERE key = 1").one().key == 1

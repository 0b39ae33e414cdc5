"""Power loss discards unsynced writes, which SIGKILL does not."""

import itertools
import os
import random

from support.cluster import LocalCluster
from support.faulty_disk import FaultyDisk
from support.row_writer import KEYSPACE, SMALL_MEMORY_MIB, RowWriter, create_table, execute_until_success
from support.waiting import wait_until

# Start-up, then several journal commits and flushes. A stride of 1 crashes at every one of these file operations.
CRASH_INDEX_COUNT = 120
CRASH_INDEX_STRIDE = int(os.environ.get("TIDEMARK_TEST_CRASH_STRIDE", "17"))
START_UP_OPERATION_COUNT = 30


def check_no_disk_was_lost(cluster: LocalCluster) -> None:
    for node in cluster.nodes:
        assert "will be moved to" not in node.log_file.read_text(), "a power loss was taken for a lost disk"


def test_acknowledged_writes_survive_power_loss_of_one_two_and_all_nodes(cluster: LocalCluster) -> None:
    disks = [FaultyDisk(cluster, index) for index in range(3)]
    for disk in disks:
        disk.restart_node()
    sessions = [cluster.connect_node(index) for index in range(3)]
    writer = RowWriter(sessions[0])
    with writer.write_in_background(sessions * 2):
        for indexes in [(0,), (1, 2), (0, 1, 2)]:
            writer.write_rows(sessions[0], 50)
            cluster.kill_nodes(*indexes)
            for index in indexes:
                disks[index].cut_power()
                disks[index].restart_node(wait=False)
            cluster.wait_until_serving()
    cluster.verify_replicas()
    writer.check_rows(cluster, 0)
    check_no_disk_was_lost(cluster)


def test_no_orphan_remains_after_power_loss_during_table_lifecycle_and_recovery(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(memory_mib=SMALL_MEMORY_MIB)
    disk = FaultyDisk(cluster, 0)
    session = cluster.connect_node(1)
    large_rows = RowWriter(session, value_bytes=500_000)  # They cause flushes.
    table_numbers = itertools.count()
    random_numbers = random.Random(1)

    def run_lifecycle_and_check_crash() -> bool:
        name = f"table_{next(table_numbers)}"
        table = f"{KEYSPACE}.{name}"
        create_table(session, name)
        for statement in [f"TRUNCATE {table}", f"DROP TABLE IF EXISTS {table}"]:
            execute_until_success(session, f"INSERT INTO {table} (key) VALUES (1)")
            large_rows.write_rows(session, 1)
            execute_until_success(session, statement)
        return cluster.read_status()[0].pid is None

    cluster.kill_nodes(0)
    for crash_index in range(0, CRASH_INDEX_COUNT, CRASH_INDEX_STRIDE):
        for index in (crash_index, random_numbers.randrange(START_UP_OPERATION_COUNT)):
            disk.restart_node_until_crash(index)
            wait_until(run_lifecycle_and_check_crash, f"the node crashes at operation {index}")
            disk.cut_power()
    cluster.restart_nodes(0)
    cluster.verify_replicas()
    large_rows.check_rows(cluster, 0)
    check_no_disk_was_lost(cluster)

"""P1 and P12: acknowledged writes survive a crash or power loss of all nodes together with further disk faults."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import LocalCluster
from support.faulty_disk import FaultyDisk
from support.file_damage import LOG_SEGMENTS, VALUE_BYTES, assert_disks_kept, find_rows, flip_byte
from support.recovery import check_all_nodes, run_recover, write_sample_rows
from support.row_writer import SMALL_MEMORY_MIB, RowWriter
from support.small_files import SMALL_FILE_PATTERNS
from support.waiting import wait_until


def write_until_power_loss(cluster: LocalCluster, wan: str) -> RowWriter:
    """In the last second, node 0 syncs slowly and the disk of node 2 becomes full."""
    cluster.start(wan=wan, memory_mib=SMALL_MEMORY_MIB)
    disks = [FaultyDisk(cluster, node.index) for node in cluster.nodes]
    for disk in disks:
        disk.restart_node()
    writer = RowWriter(cluster.connect_node(0), value_bytes=VALUE_BYTES)
    with writer.write_in_background([cluster.connect_node(node.index) for node in cluster.nodes] * 6):
        wait_until(lambda: len(writer.acknowledged_keys) > 200, "200 writes are acknowledged")
        for node in cluster.nodes:
            cluster.run_admin("compact", index=node.index)
        disks[0].delay_syncs(300)
        time.sleep(0.6)
        disks[2].fill_disk()
        time.sleep(random.uniform(0.1, 0.5))
        cluster.pause_nodes(0, 1, 2)
        with ThreadPoolExecutor() as executor:
            list(executor.map(FaultyDisk.cut_power, disks))
    cluster.close_sessions()
    return writer


@pytest.mark.parametrize("wan", ["none", "reference"])
def test_writes_survive_the_loss_of_the_only_healthy_disk(new_cluster: LocalCluster, wan: str) -> None:
    writer = write_until_power_loss(new_cluster, wan)
    new_cluster.wipe_disk(1)
    new_cluster.restart_nodes(0, 1, 2, wait=False)
    wait_until(lambda: run_recover(new_cluster, "--yes"), "recover succeeds", ignored_errors=(RuntimeError,))
    check_all_nodes(new_cluster, writer)


@pytest.mark.parametrize("wan", ["none", "reference"])
def test_writes_survive_damage_to_one_log_tail_and_a_small_file_of_each_node(
    new_cluster: LocalCluster, wan: str
) -> None:
    writer = write_until_power_loss(new_cluster, wan)
    for key in sorted(writer.acknowledged_keys)[-20:]:
        for path, offset in find_rows(new_cluster.nodes[1].data_directory, LOG_SEGMENTS, key):
            flip_byte(path, offset)
    pattern = random.choice(SMALL_FILE_PATTERNS)
    for node in new_cluster.nodes:
        path = max(node.data_directory.glob(pattern))
        offset = random.randrange(len(path.read_bytes().rstrip(b"\0")))
        print(f"flipping a bit of {path} at offset {offset}")
        flip_byte(path, offset)
    new_cluster.restart_nodes(0, 1, 2, wait=False)
    check_all_nodes(new_cluster, writer)


def test_truncated_logs_of_all_nodes_are_restored_as_documented(cluster: LocalCluster) -> None:
    """Only node 2 keeps all of its records."""
    writer = write_sample_rows(cluster)
    cluster.kill_nodes(0, 1, 2)
    for node, kept_fraction in zip(cluster.nodes, [0.8, 0.9, 1], strict=True):
        path = max(node.data_directory.glob(LOG_SEGMENTS))
        os.truncate(path, int(len(path.read_bytes().rstrip(b"\0")) * kept_fraction))
    cluster.restart_nodes(0, 1, 2, wait=False)

    def try_recovery() -> bool:
        run_recover(cluster, "--yes")
        return all(node.state == "serving" for node in cluster.read_status())

    wait_until(try_recovery, "every node serves", ignored_errors=(RuntimeError,))
    check_all_nodes(cluster, writer)
    assert_disks_kept(cluster)

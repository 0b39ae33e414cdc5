"""Backups, restores and repairs stay within the memory limit (P13.1): K92 and K28."""

import itertools
import os
import struct
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cassandra.murmur3 import murmur3

from support.cluster import LocalCluster
from support.file_damage import flip_byte, read_metric
from support.large_rows import create_keyspace, execute_with_retries
from support.memory_watchdog import check_memory_limit
from support.promises import mark_open_bug
from support.row_writer import make_value
from support.split_rows import wait_until_flushed
from support.waiting import wait_until

pytestmark = pytest.mark.measures_resources

MEMORY_MIB = 256


def find_key(shard_id: int) -> int:
    return next(key for key in itertools.count() if (murmur3(struct.pack(">i", key)) >> 56) + 128 == shard_id)


def test_backup_of_large_partitions(new_cluster: LocalCluster, tmp_path: Path) -> None:
    new_cluster.start(memory_mib=MEMORY_MIB)
    session = new_cluster.connect_node(0)
    create_keyspace(session, "CREATE TABLE large.t (k int, c int, v blob, PRIMARY KEY (k, c))")
    insert = session.prepare("INSERT INTO large.t (k, c, v) VALUES (?, ?, ?)")

    def write_row(key: tuple[int, int]) -> None:
        execute_with_retries(session, insert, *key, os.urandom(128 << 10))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_row, itertools.product(map(find_key, range(16)), range(72))))
    # K1624: replies that need spilling reached 200 MiB in every run, and passed the node's limit in some.
    with check_memory_limit(new_cluster, MEMORY_MIB * 3 // 4):
        new_cluster.run_admin("backup", "--dir", tmp_path / "backup")


@mark_open_bug("K1743")
def test_backup_of_large_cells_needs_no_spilling(new_cluster: LocalCluster, tmp_path: Path) -> None:
    new_cluster.start(memory_mib=MEMORY_MIB)
    session = new_cluster.connect_node(0)
    create_keyspace(session, "CREATE TABLE large.t (k int PRIMARY KEY, v blob)")
    insert = session.prepare("INSERT INTO large.t (k, v) VALUES (?, ?)")
    for shard_id in range(12):
        execute_with_retries(session, insert, find_key(shard_id), os.urandom(17 << 19))
    new_cluster.close_sessions()
    for node in new_cluster.nodes:
        new_cluster.run_admin("compact", index=node.index)
    new_cluster.restart_nodes(0, 1, 2)  # Resets the peaks of the writes.
    # An idle node has about 65 MiB. Spilling, which can lag, holds the peak at 200 MiB or more.
    with check_memory_limit(new_cluster, MEMORY_MIB * 5 // 8) as watchdog:
        for index in range(5):  # The peak of one backup depends on the scheduling of its requests.
            new_cluster.run_admin("backup", "--dir", tmp_path / f"backup-{index}")
            if watchdog.is_limit_exceeded():
                break


def test_block_repair_of_large_row(new_cluster: LocalCluster) -> None:
    element_bytes, element_count = 16 << 10, 5120
    new_cluster.start(memory_mib=MEMORY_MIB)
    session = new_cluster.connect_node(1)
    create_keyspace(session, "CREATE TABLE large.t (k int PRIMARY KEY, parts map<int, blob>)")
    update = session.prepare("UPDATE large.t SET parts = parts + ? WHERE k = 1")
    for start in range(0, element_count, 32):
        execute_with_retries(session, update, {key: make_value(key, element_bytes) for key in range(start, start + 32)})
    wait_until_flushed(new_cluster, make_value(element_count - 1, element_bytes))
    new_cluster.run_admin("compact")
    damaged_session = new_cluster.connect_node(0)
    value = make_value(element_count // 2, element_bytes)
    query = f"SELECT parts[{element_count // 2}] FROM large.t WHERE k = 1"
    log_file = new_cluster.nodes[0].log_file

    def damage_block() -> bool:
        flip_byte(*wait_until_flushed(new_cluster, value))
        assert execute_with_retries(damaged_session, query).one()[0] == value
        if "after a failed read" not in log_file.read_text():  # The block was cached, or its file was replaced.
            new_cluster.run_admin("compact", check=False)
        return "after a failed read" in log_file.read_text()

    def is_repaired() -> bool:
        return "repaired damaged ranges" in log_file.read_text() and read_metric(new_cluster, 0, "damaged_ranges") == 0

    with check_memory_limit(new_cluster, MEMORY_MIB) as watchdog:
        wait_until(damage_block, "node 0 finds the damage", 120, (FileNotFoundError,))
        wait_until(lambda: watchdog.is_limit_exceeded() or is_repaired(), "node 0 repairs the block", 180)
        if not watchdog.is_limit_exceeded():
            assert execute_with_retries(damaged_session, query).one()[0] == value
            new_cluster.verify_replicas(60)


def test_concurrent_restore_bodies(new_cluster: LocalCluster) -> None:
    new_cluster.start(memory_mib=MEMORY_MIB)
    body = b" " * (12 << 20) + b"{}"

    def post_body() -> bool:
        with pytest.raises(urllib.error.HTTPError):  # The body holds no rows.
            new_cluster.fetch_admin_page("/v1/restore/rows", json_body=body)
        return True

    def post_with_retries(_: int) -> None:
        wait_until(post_body, "the node reads the body", 120, (OSError,))

    with check_memory_limit(new_cluster, MEMORY_MIB), ThreadPoolExecutor(64) as executor:
        list(executor.map(post_with_retries, range(128)))

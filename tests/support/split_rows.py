"""Damages a chosen block of the table ks.items, whose rows and range tombstones can be split, on node 0."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.file_damage import TABLE_FILES, flip_byte, read_metric
from support.row_writer import REQUEST_ERRORS, execute_until_success, make_value
from support.waiting import wait_until

ELEMENT_BYTES = 1000


def create_items_table(cluster: LocalCluster) -> Session:
    session = cluster.connect_node(1)
    execute_until_success(session, f"CREATE KEYSPACE IF NOT EXISTS ks WITH replication = {REPLICATION}")
    columns = "p int, c int, v blob, parts map<int, blob>, PRIMARY KEY (p, c)"
    execute_until_success(session, f"CREATE TABLE IF NOT EXISTS ks.items ({columns})")
    return session


def execute_in_batches(session: Session, statements: Sequence[str]) -> None:
    for start in range(0, len(statements), 50):
        execute_until_success(session, f"BEGIN UNLOGGED BATCH {'; '.join(statements[start : start + 50])} APPLY BATCH")


def write_values(session: Session, partition_key: int, keys: Sequence[int], size_bytes: int) -> None:
    update = f"UPDATE ks.items SET v = 0x{{}} WHERE p = {partition_key} AND c = {{}}"
    execute_in_batches(session, [update.format(make_value(key, size_bytes).hex(), key) for key in keys])


def add_elements(session: Session, partition_key: int, keys: range) -> None:
    elements = ", ".join(f"{key}: 0x{make_value(key, ELEMENT_BYTES).hex()}" for key in keys)
    execute_until_success(
        session, f"UPDATE ks.items SET parts = parts + {{{elements}}} WHERE p = {partition_key} AND c = 0"
    )


def read_partition(session: Session, partition_key: int) -> list[Any]:
    query = SimpleStatement(
        f"SELECT * FROM ks.items WHERE p = {partition_key}", consistency_level=ConsistencyLevel.QUORUM
    )
    return wait_until(lambda: list(session.execute(query)), "the partition is read", ignored_errors=REQUEST_ERRORS)


def wait_until_flushed(cluster: LocalCluster, value: bytes) -> tuple[Path, int]:
    """Returns the newest table file that holds `value`, and an offset just before the end of `value`."""
    pattern = value[-40:-20]

    def find_value() -> tuple[Path, int] | None:
        for path in sorted(cluster.nodes[0].data_directory.glob(TABLE_FILES), reverse=True):
            with suppress(FileNotFoundError):
                if (offset := path.read_bytes().find(pattern)) >= 0:
                    return path, offset + len(pattern)
        return None

    return wait_until(find_value, "node 0 flushes the value", 120)


def wait_until_purged(cluster: LocalCluster, session: Session, key_count: float, rewritten_key: int) -> None:
    """Keeps writing the row `rewritten_key` of partition 1, since the purge horizon of an idle shard stands still."""

    def is_purged() -> bool:
        write_values(session, 1, [rewritten_key], 1)
        return read_metric(cluster, 0, "store_purged_keys_total") >= key_count

    wait_until(is_purged, "node 0 purges", 150)


def damage_and_repair_block(cluster: LocalCluster, partition_key: int, value: bytes, next_bytes: bytes = b"") -> None:
    """Flips a bit in `value`, or in `next_bytes` if they closely follow it."""

    def is_logged(text: str) -> bool:
        return text in cluster.nodes[0].log_file.read_text()

    def damage_block() -> bool:
        path, offset = wait_until_flushed(cluster, value)
        flip_byte(path, max(offset, path.read_bytes().find(next_bytes, offset, offset + 200)))
        read_partition(cluster.connect_node(0), partition_key)
        if not is_logged("after a failed read"):  # The block was cached, or a compaction has replaced the file.
            cluster.run_admin("compact", check=False)
        return is_logged("after a failed read")

    wait_until(damage_block, "node 0 finds the damage", 180, (FileNotFoundError,))
    wait_until(
        lambda: is_logged("repaired damaged ranges") and read_metric(cluster, 0, "damaged_ranges") == 0,
        "node 0 repairs the block",
        120,
    )

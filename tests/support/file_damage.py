"""Damages the files of a node, and observes their repair."""

import os
import re
from contextlib import suppress
from pathlib import Path

from support.cluster import LocalCluster
from support.row_writer import KEYSPACE, REQUEST_ERRORS, make_value
from support.waiting import wait_until

VALUE_BYTES = 2000
TABLE_FILES = "rows/*.sst"
LOG_SEGMENTS = "log/segment-0*"


def flip_byte(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def find_rows(directory: Path, pattern: str, key: int) -> list[tuple[Path, int]]:
    """Returns each file that holds the row's value, which is incompressible, with an offset inside that value."""
    needle = make_value(key, VALUE_BYTES)[100:120]
    matches = []
    for path in sorted(directory.glob(pattern)):
        with suppress(FileNotFoundError):  # A running node removes files.
            matches.append((path, path.read_bytes().find(needle)))
    return [(path, offset) for path, offset in matches if offset >= 0]


def list_unreadable_keys(cluster: LocalCluster, index: int, keys: list[int]) -> list[int]:
    """Asserts that every other key has its value."""
    session, unreadable_keys = cluster.connect_node(index, schema_metadata_enabled=False), []
    for key in keys:
        try:
            rows = list(session.execute(f"SELECT value FROM {KEYSPACE}.rows WHERE key = {key}"))
        except REQUEST_ERRORS:
            unreadable_keys.append(key)
        else:
            assert [row.value for row in rows] == [make_value(key, VALUE_BYTES)]
    return unreadable_keys


def read_metric(cluster: LocalCluster, index: int, name: str) -> float:
    [value] = re.findall(rf"^tidemark_{name} (\S+)$", cluster.fetch_admin_page("/metrics", index), re.MULTILINE)
    return float(value)


def wait_until_repaired(cluster: LocalCluster, *indexes: int) -> None:
    """Makes the nodes read all their table files, and waits until they have repaired what that finds."""

    def is_repaired(index: int) -> bool:
        is_compacted = cluster.run_admin("compact", index=index, check=False).returncode == 0
        return is_compacted and read_metric(cluster, index, "damaged_ranges") == 0

    wait_until(lambda: all([is_repaired(index) for index in indexes]), "the damage is repaired", 120, (OSError,))


def assert_disks_kept(cluster: LocalCluster) -> None:
    assert [node.index for node in cluster.nodes if (node.data_directory / "lost").exists()] == []
    # A completed rebuild deletes lost/, so only the log then shows that the disk was discarded.
    assert [node.index for node in cluster.nodes if "will be moved to" in node.log_file.read_text()] == []

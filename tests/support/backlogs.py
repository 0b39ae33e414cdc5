"""Makes two replicas build backlogs for a third."""

from pathlib import Path

from support.cluster import LocalCluster
from support.row_writer import RowWriter
from support.waiting import wait_until

# Larger than a block, so that every entry of a backlog is in a scratch file.
VALUE_BYTES = 70_000


def list_scratch_files(cluster: LocalCluster, *indexes: int) -> list[Path]:
    return [path for index in indexes for path in cluster.nodes[index].data_directory.glob("log/segment-scratch-*")]


def build_backlogs(cluster: LocalCluster) -> RowWriter:
    """Kills node 2 of three, and writes through the others. Returns when both have most of the writes in a backlog."""
    sessions = [cluster.connect_node(index) for index in (0, 1)]
    writer = RowWriter(sessions[0], value_bytes=VALUE_BYTES)
    cluster.kill_nodes(2)
    for session in sessions:
        writer.write_rows(session, 150)

    def has_backlog(index: int) -> bool:
        return sum(path.stat().st_size for path in list_scratch_files(cluster, index)) > 200 * VALUE_BYTES

    wait_until(lambda: has_backlog(0) and has_backlog(1), "both peers have backlogs")
    cluster.close_sessions()
    return writer

"""A recovery has lost an accepted loss, and the absent node returns (RECOVER.3)."""

from pathlib import Path

from support.cluster import LocalCluster
from support.exports import merge_or_export
from support.file_damage import TABLE_FILES, VALUE_BYTES, find_rows, flip_byte, read_metric, wait_until_repaired
from support.item_table import run_statement, start_item_cluster
from support.promises import check_promise
from support.recovery_accidents import poll_result, recover_from_lagging_node, start_returning_node, stop_lagging_node
from support.row_writer import KEYSPACE, RowWriter
from support.shard_requests import write_all_shards
from support.waiting import wait_until

NODE_INDEXES = (0, 1, 2)


def recover_from_image(cluster: LocalCluster, image_directory: Path) -> None:
    cluster.kill_nodes(*NODE_INDEXES)
    cluster.restore_disk(0, image_directory)
    recover_from_lagging_node(cluster)


def test_accepted_loss_deletes_no_row_of_other_copy(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    select_row = f"SELECT key FROM {KEYSPACE}.rows WHERE key = 7"
    start_item_cluster(cluster)
    session = cluster.connect_node(0)
    RowWriter(session, value_bytes=VALUE_BYTES).write_rows_concurrently(session, 300)
    cluster.close_sessions()
    stop_lagging_node(cluster)
    cluster.copy_disk(0, tmp_path / "image")
    cluster.restart_nodes(0)
    for index in NODE_INDEXES:
        cluster.run_admin("compact", index=index)
    cluster.kill_nodes(*NODE_INDEXES)
    for node in cluster.nodes:
        flip_byte(*find_rows(node.data_directory, TABLE_FILES, 7)[-1])
    cluster.restart_nodes(*NODE_INDEXES)

    def is_damage_known(index: int) -> bool:
        cluster.run_admin("compact", index=index, check=False)
        return read_metric(cluster, index, "damaged_ranges") > 0

    wait_until(lambda: all(map(is_damage_known, NODE_INDEXES)), "all nodes have found the damage")
    wait_until(lambda: cluster.run_admin("repair", "--accept-loss", check=False).returncode == 0, "node 0 is repaired")
    wait_until_repaired(cluster, *NODE_INDEXES)
    assert run_statement(cluster, 1, select_row) == []

    def advance_purge_horizon() -> None:
        write_all_shards(cluster, 1, "filler")
        for index in NODE_INDEXES:
            cluster.run_admin("compact", index=index)

    poll_result(advance_purge_horizon, True, timeout_seconds=15)  # Closed timestamps lag by 10 s.
    recover_from_image(cluster, tmp_path / "image")
    assert run_statement(cluster, 0, select_row) == [(7,)]
    start_returning_node(cluster)

    assert merge_or_export(cluster, 1, tmp_path / "export") != "app", "a copy that has purged was merged"

    check_promise(run_statement(cluster, 1, select_row), [(7,)], "the row that only the image held")

"""After a merge, the replicas agree and deleted rows stay deleted (RECOVER.1, RECOVER.3, P5.2)."""

import secrets
import subprocess
from pathlib import Path

import pytest
from cassandra import ConsistencyLevel

from support.cluster import BINARY, LocalCluster
from support.exports import export_and_discard, list_exported_keys, list_frozen_nodes, restore_export
from support.file_damage import TABLE_FILES, VALUE_BYTES, find_rows, flip_byte, read_metric
from support.item_table import (
    compute_shard,
    find_shard_keys,
    make_delete,
    make_insert,
    run_statement,
    start_item_cluster,
    try_statement,
)
from support.promises import check_promise
from support.purging import count_purged_rows
from support.recovery_accidents import (
    count_items,
    merge_returning_node,
    poll_result,
    recover_after_two_lost_disks,
    recover_cluster,
    recover_from_lagging_node,
    run_concurrently,
    start_returning_node,
    stop_lagging_node,
    write_items,
)
from support.release_clusters import COUNT_ITEMS
from support.row_writer import make_value
from support.waiting import wait_until


def test_repeating_interrupted_merge_makes_voters_equal(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    stop_lagging_node(cluster)
    write_items(cluster, 1, range(1500), "further")
    recover_from_lagging_node(cluster)
    start_returning_node(cluster)
    cluster.partition_nodes(1, peers=(2,))
    command = [str(BINARY), "recover", "--yes", "--timeout=90", "--admin", cluster.nodes[0].admin_url]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as merge:
        try:
            wait_until(lambda: "recover-copies" in cluster.nodes[1].log_file.read_text(), "the merge has begun")
            poll_result(lambda: try_statement(cluster, 0, COUNT_ITEMS, ConsistencyLevel.LOCAL_ONE), [(1500,)], 6)
            cluster.kill_nodes(1)
        finally:
            merge.kill()
    recover_cluster(cluster)

    def count_distinct_results() -> int:
        return len({count_items(cluster, index, "further") for index in (0, 2, 0)})

    check_promise(count_distinct_results(), 1, "distinct row counts at QUORUM through nodes 0, 2 and 0")


def purge_tombstones(cluster: LocalCluster, keys: range, index: int) -> None:
    """Returns once node `index` has durably purged the deleted rows with `keys`."""
    for _ in range(25):  # Lets the node delete the log segment that holds the deletes.
        run_concurrently(cluster, index, [make_insert(500 + key, secrets.token_hex(50_000)) for key in range(100)])
    filler_keys = [find_shard_keys(compute_shard(key), 1)[0] for key in keys]

    def are_tombstones_purged() -> bool:
        write_items(cluster, index, filler_keys, "filler")  # The purge horizon of an idle shard stops advancing.
        for node in cluster.nodes:
            cluster.run_admin("compact", index=node.index)
        return count_purged_rows(cluster, index) >= len(keys)

    assert poll_result(are_tombstones_purged, True, timeout_seconds=120)
    are_tombstones_purged()  # Its compaction makes the purge durable.


@pytest.mark.parametrize("has_damage", [False, True])
def test_copy_that_has_purged_missed_deletes_is_exported(
    new_cluster: LocalCluster, tmp_path: Path, has_damage: bool
) -> None:
    cluster = new_cluster
    keys = range(20)
    start_item_cluster(cluster)
    write_items(cluster, 0, keys, "deleted")
    write_items(cluster, 0, range(-300, 0), "kept")
    run_statement(cluster, 0, "CREATE TABLE app.sets (id int PRIMARY KEY, name text, numbers set<int>)")
    run_statement(cluster, 0, f"INSERT INTO app.sets (id, name, numbers) VALUES (0, 'deleted', {set(range(9000))})")
    run_statement(cluster, 0, "CREATE TABLE app.blobs (id int, number int, value blob, PRIMARY KEY (id, number))")
    blob_rows = [f"(1, {number}, 0x{make_value(number, VALUE_BYTES).hex()})" for number in range(100)]
    run_concurrently(cluster, 0, [f"INSERT INTO app.blobs (id, number, value) VALUES {row}" for row in blob_rows])
    stop_lagging_node(cluster)
    cluster.copy_disk(0, tmp_path / "image")
    cluster.restart_nodes(0)
    run_statement(cluster, 1, "UPDATE app.sets SET name = null, numbers = numbers - {1, 8000} WHERE id = 0")
    expected_row = run_statement(cluster, 1, "SELECT name, numbers FROM app.sets")
    run_concurrently(cluster, 1, map(make_delete, keys))
    purge_tombstones(cluster, keys, 1)
    cluster.kill_nodes(0, 1, 2)
    cluster.restore_disk(0, tmp_path / "image")
    recover_from_lagging_node(cluster)
    write_items(cluster, 0, range(-600, -300), "recovered")
    if has_damage:  # In the shard of a deleted row.
        flip_byte(*find_rows(cluster.nodes[1].data_directory, TABLE_FILES, 50)[-1])
        start_returning_node(cluster)
        cluster.run_admin("compact", index=1, check=False)
        wait_until(lambda: read_metric(cluster, 1, "damaged_ranges") > 0, "node 1 has found the damage")
    else:
        cluster.restart_nodes(1, wait=False)

    check_promise(set(list_frozen_nodes(cluster)), {cluster.nodes[1].node_id}, "the nodes with frozen copies")
    report = export_and_discard(cluster, 1, tmp_path / "export")

    check_promise("damaged" in str(report.get("warnings")), has_damage, "whether the export warns of damage")
    cluster.wait_until_serving()
    cluster.verify_replicas()
    assert (count_items(cluster, 1, "kept"), count_items(cluster, 1, "recovered")) == (300, 300)
    keyspace = restore_export(cluster, tmp_path / "export")
    values = [value for (value,) in run_statement(cluster, 1, f"SELECT value FROM {keyspace}.items")]
    check_promise(values.count("deleted"), 0, "deleted rows in the export")
    assert run_statement(cluster, 1, f"SELECT name, numbers FROM {keyspace}.sets") == expected_row


def return_volume_after_purge(cluster: LocalCluster, tmp_path: Path) -> None:
    """Node 1 returns with 40 rows that the others missed. They have deleted and purged the keys of 20."""
    start_item_cluster(cluster)
    stop_lagging_node(cluster)
    write_items(cluster, 1, range(-20, 20), "further")
    cluster.kill_nodes(1)
    cluster.copy_disk(1, tmp_path / "volume")
    recover_after_two_lost_disks(cluster)
    run_concurrently(cluster, 0, map(make_delete, range(20)))
    purge_tombstones(cluster, range(20), 0)
    cluster.kill_nodes(1)
    cluster.restore_disk(1, tmp_path / "volume")
    start_returning_node(cluster)


def test_copy_that_missed_purged_deletes_is_exported(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    return_volume_after_purge(cluster, tmp_path)

    check_promise("purged tombstones" in list_frozen_nodes(cluster)[cluster.nodes[1].node_id], True, "the reason")
    export_and_discard(cluster, 1, tmp_path / "export")

    check_promise(count_items(cluster, 0, "further"), 0, "merged rows, of which 20 are deleted")
    check_promise(list_exported_keys(cluster, tmp_path / "export", "further"), set(range(-20, 20)), "the exported keys")


def test_shard_purges_nothing_until_absent_copy_is_merged(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    stop_lagging_node(cluster)
    write_items(cluster, 1, range(-20, 20), "further")
    recover_from_lagging_node(cluster)
    run_concurrently(cluster, 0, map(make_delete, range(20)))

    def has_purged_tombstones() -> bool:
        write_items(cluster, 0, [find_shard_keys(compute_shard(key), 1)[0] for key in range(20)], "filler")
        for index in (0, 2):
            cluster.run_admin("compact", index=index)
        return count_purged_rows(cluster, 0) > 0

    check_promise(poll_result(has_purged_tombstones, True, timeout_seconds=40), False, "whether node 0 has purged")
    merge_returning_node(cluster)
    check_promise(count_items(cluster, 1, "further"), 20, "merged rows")

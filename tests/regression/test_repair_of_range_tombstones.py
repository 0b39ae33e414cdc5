"""K52: range deletes hold after the repair of the block with the owner of their fragments."""

import pytest

from support.cluster import BINARY, LocalCluster
from support.file_damage import read_metric
from support.promises import check_promise
from support.releases import get_old_binary
from support.row_writer import execute_until_success, make_value
from support.split_rows import (
    create_items_table,
    damage_and_repair_block,
    execute_in_batches,
    read_partition,
    wait_until_flushed,
    write_values,
)
from support.waiting import wait_until

ROW_COUNT = 2000
VALUE_BYTES = 500


@pytest.mark.parametrize("is_repaired_by_old_release", [False, True])
def test_range_deletes_survive_their_purge(new_cluster: LocalCluster, is_repaired_by_old_release: bool) -> None:
    cluster = new_cluster
    cluster.start(binary=get_old_binary("0.4") if is_repaired_by_old_release else BINARY)
    session = create_items_table(cluster)
    expected_keys = set(range(ROW_COUNT))

    def delete_ranges(starts: range) -> None:
        execute_in_batches(
            session, [f"DELETE FROM ks.items WHERE p = 1 AND c >= {start} AND c < {start + 2}" for start in starts]
        )
        expected_keys.difference_update(start + offset for start in starts for offset in (0, 1))

    write_values(session, 1, range(ROW_COUNT), VALUE_BYTES)
    delete_ranges(range(0, 900, 3))
    # The owner is the first key after the partition's last row: the tag ff ff ff, and then a hash.
    damage_and_repair_block(cluster, 1, make_value(ROW_COUNT - 1, VALUE_BYTES), b"\xff\xff\xff")
    if is_repaired_by_old_release:
        cluster.restart_nodes(0, 1, 2, binary=BINARY)
        session = cluster.connect_node(1)

    delete_ranges(range(1000, 1900, 3))
    # This later tombstone of the same shard is purged last, and with more keys than all others.
    marker_keys = range(10_000, 15_000)
    write_values(session, 1, marker_keys, 1)
    execute_until_success(session, f"DELETE FROM ks.items WHERE p = 1 AND c >= {marker_keys.start}")
    purged_count = len(marker_keys) + 600
    wait_until(lambda: read_metric(cluster, 0, "store_purged_keys_total") >= purged_count, "node 0 purges", 150)
    for node in cluster.nodes:
        keys = {row.c for row in read_partition(cluster.connect_node(node.index), 1)}
        check_promise(sorted(keys ^ expected_keys), [], f"undeleted or missing rows on node {node.index}")

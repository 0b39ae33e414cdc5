"""Local reads continue on a node that has no clock majority (P5.3, P14.4)."""

import time

from cassandra import ConsistencyLevel

from support.cluster import LocalCluster
from support.faulty_disk import FaultyDisk
from support.item_table import make_insert, make_select, run_statement, start_item_cluster, try_statement
from support.promises import check_promise, mark_open_bug

SYNC_DELAY_MILLISECONDS = 3000
CLOCK_EXPIRY_SECONDS = 6


@mark_open_bug("K217")
def test_cut_off_node_with_slow_syncs_answers_local_reads(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    disk = FaultyDisk(cluster, 0)
    disk.restart_node()
    run_statement(cluster, 0, make_insert(1, "stored"))
    run_statement(cluster, 0, make_select(1), ConsistencyLevel.LOCAL_ONE)
    disk.delay_syncs(SYNC_DELAY_MILLISECONDS)
    cluster.partition_nodes(0)
    time.sleep(CLOCK_EXPIRY_SECONDS)
    result = try_statement(cluster, 0, make_select(1), ConsistencyLevel.LOCAL_ONE, retry_seconds=5)
    check_promise(result, [("stored",)], "a row without a TTL")

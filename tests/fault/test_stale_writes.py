"""P11: a write with a stale schema takes no effect, even if its answer is an error."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import LocalCluster
from support.order_table import OrderTable, execute_until_success, wait_for_responses
from support.releases import start_unfinalized_cluster


@pytest.mark.parametrize("start_cluster", [LocalCluster.start, start_unfinalized_cluster])
def test_replica_without_the_floor_logs_no_stale_write(
    new_cluster: LocalCluster, start_cluster: Callable[..., None]
) -> None:
    start_cluster(new_cluster, wan="reference")
    table = OrderTable(new_cluster.connect_node(0, schema_metadata_enabled=False))
    writer = new_cluster.connect_node(2, schema_metadata_enabled=False)
    execute_until_success(writer, table.format_delete(-1))
    new_cluster.partition_nodes(2)
    execute_until_success(table.session, f"ALTER TABLE {table.name} WITH default_time_to_live = 9000")
    # Ends the retries of the notifications, and discards those that the partition holds back.
    new_cluster.kill_nodes(0)
    new_cluster.reset_links()
    new_cluster.restart_nodes(0, wait=False)
    inserts = []
    with ThreadPoolExecutor(1) as pool:
        for key in range(1500):
            inserts.append(writer.execute_async(table.format_insert(key, 1)))
            time.sleep(0.002)
            if key == 50:
                healing = pool.submit(new_cluster.heal_partitions)
        healing.result()
    wait_for_responses(inserts)
    execute_until_success(writer, table.format_insert(-1, 1))
    new_cluster.verify_replicas()
    rows = list(writer.execute(f"SELECT key, TTL(value) FROM {table.name}"))
    assert rows
    assert [key for key, ttl_seconds in rows if ttl_seconds is None] == []

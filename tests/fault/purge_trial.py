"""Deletes rows, waits for the purge of their tombstones, and checks that they stay deleted after a crash (P2)."""

import time

from support.cluster import LocalCluster
from support.purging import DELETED_ROW_COUNT, count_purged_rows, execute_for_all_rows
from support.row_writer import (
    KEYSPACE,
    SMALL_MEMORY_MIB,
    RowWriter,
    execute_until_success,
)
from support.rows import read_rows
from support.waiting import wait_until

FILLER_BYTES = 100_000


def run_trial(cluster: LocalCluster, initial_format: int, misses_deletes: bool, is_evicted: bool) -> None:
    """With `misses_deletes`, node 2 is down during the deletes. With `is_evicted`, its peers then evict it."""
    log_config = {"log_cap_mib": 1} if is_evicted else {}
    cluster.start(memory_mib=SMALL_MEMORY_MIB, config={"cluster.initial_format": initial_format, **log_config})
    session = cluster.connect_node(0)
    idle_table, filler = RowWriter(session, "idle"), RowWriter(session, "filler", FILLER_BYTES)
    idle_table.write_rows(session, 1)
    execute_until_success(session, f"CREATE TABLE IF NOT EXISTS {KEYSPACE}.busy (key int, r int, PRIMARY KEY (key, r))")
    execute_for_all_rows(session, f"INSERT INTO {KEYSPACE}.busy (key, r) VALUES ({{}}, {{}})")
    cluster.verify_replicas()
    if misses_deletes:
        cluster.kill_nodes(2)
    execute_for_all_rows(session, f"DELETE FROM {KEYSPACE}.busy WHERE key = {{}} AND r = {{}}")

    def wait_for_purge(indexes: list[int]) -> None:
        wait_until(
            lambda: (
                filler.try_write(session)
                and all(count_purged_rows(cluster, index) >= DELETED_ROW_COUNT for index in indexes)
            ),
            f"nodes {indexes} have purged the tombstones",
            180,
        )

    if misses_deletes:
        # Passes the time after which tombstones are normally purged, and with `is_evicted` the log cap.
        for _ in range(35):
            filler.write_rows(session, 20)
            time.sleep(1)
        if is_evicted:
            wait_for_purge([0, 1])
        else:
            assert [count_purged_rows(cluster, index) for index in (0, 1)] == [0, 0]
        cluster.restart_nodes(2)
        cluster.verify_replicas()

    # An evicted node is rebuilt from replicas without the tombstones.
    wait_for_purge([0, 1] if is_evicted else [0, 1, 2])
    cluster.close_sessions()
    cluster.kill_nodes(0, 1, 2)
    cluster.restart_nodes(0, 1, 2)
    for index in range(3):
        idle_table.check_rows(cluster, index)
        assert read_rows(cluster.connect_node(index), f"SELECT * FROM {KEYSPACE}.busy") == []
    cluster.verify_replicas()

"""K762: LOCAL_QUORUM does not return an element whose removal its region has acknowledged (P10.1)."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cassandra import ConsistencyLevel

from support.cluster import LocalCluster
from support.promises import check_promise
from support.stamped_client import StampedClient, get_outcome
from support.stamped_statements import CREATE_KEYSPACE, run_statements
from support.waiting import wait_until

KEY_COUNT = 12
MIN_READ_COUNT = 36


@pytest.mark.parametrize("condition", ["", "IF EXISTS"])
def test_removal_of_element_that_another_region_has_removed(new_cluster: LocalCluster, condition: str) -> None:
    cluster = new_cluster
    cluster.start(node_count=6, wan="reference", loop_count=1)
    first_keys = iter(range(0, 1_000_000, KEY_COUNT))
    lists: list[list[str]] = []
    with (
        StampedClient(cluster.nodes[0]) as writer,
        StampedClient(cluster.nodes[2]) as europe,
        StampedClient(cluster.nodes[3]) as reader,
    ):

        def remove_and_read(key: int) -> None:
            removal = writer.send_statement(f"UPDATE app.lists SET items = items - ['a'] WHERE id = {key} {condition}")
            if isinstance(get_outcome(removal), Exception):
                return
            query = f"SELECT items FROM app.lists WHERE id = {key}"
            rows = get_outcome(reader.send_statement(query, ConsistencyLevel.LOCAL_QUORUM))
            if not isinstance(rows, Exception):
                lists.append(rows[0][0])

        def run_round() -> bool:
            keys = range(first_key := next(first_keys), first_key + KEY_COUNT)
            overwrite = f"UPDATE app.lists SET items = %s WHERE id IN {tuple(keys)}"
            run_statements(europe, overwrite % ["a", "b"])
            get_outcome(reader.send_statement("SELECT id FROM app.lists", ConsistencyLevel.LOCAL_QUORUM))
            time.sleep(1.5)  # For the leases.
            cluster.partition_nodes(3, peers=(2, 5))
            run_statements(europe, overwrite % ["b"])
            with ThreadPoolExecutor(KEY_COUNT) as pool:
                list(pool.map(remove_and_read, keys))
            cluster.heal_partitions()
            return len(lists) >= MIN_READ_COUNT

        run_statements(writer, CREATE_KEYSPACE % "app")
        run_statements(writer, "CREATE TABLE IF NOT EXISTS app.lists (id int PRIMARY KEY, items list<text>)")
        wait_until(run_round, f"{MIN_READ_COUNT} removals have been acknowledged and read", timeout_seconds=120)
    check_promise([items for items in lists if items != ["b"]], [], "other lists than ['b']")

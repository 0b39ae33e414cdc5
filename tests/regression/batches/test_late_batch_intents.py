"""A logged batch whose intents replicate late is not applied in part while their origin is down (K41)."""

import itertools
import os
import secrets
import signal
import time

import pytest

from support.cluster import LocalCluster, Node
from support.file_damage import LOG_SEGMENTS
from support.item_table import find_shard_keys, make_insert
from support.pending_intents import isolate_batches
from support.promises import check_promise
from support.stamped_client import StampedClient, get_outcome
from support.stamped_statements import CREATE_KEYSPACE, run_statements
from support.waiting import wait_until

BATCH_COUNT = 5
MAX_ATTEMPT_COUNT = 10


@pytest.mark.parametrize("is_recovery_running", [False, True])
def test_batch_is_atomic_without_origin_of_late_intent(new_cluster: LocalCluster, is_recovery_running: bool) -> None:
    cluster = new_cluster
    # In format 5 the other replicas would seal the isolated stream, which voids the intents.
    cluster.start(wan="none", loop_count=1, memory_mib=256, config={"cluster.initial_format": 4})
    unused_first_keys = iter(find_shard_keys(7, MAX_ATTEMPT_COUNT * BATCH_COUNT))
    busy_key, *other_keys = find_shard_keys(8, MAX_ATTEMPT_COUNT * BATCH_COUNT + 1)
    unused_second_keys = iter(other_keys)
    with StampedClient(cluster.nodes[0]) as origin, StampedClient(cluster.nodes[1]) as survivor:

        def count_rows(keys: list[int]) -> int:
            return len(run_statements(survivor, f"SELECT id FROM app.items WHERE id IN {tuple(keys)}")[0])

        def count_intents(node: Node) -> int:
            return sum(path.read_bytes().count(value.encode()) for path in node.data_directory.glob(LOG_SEGMENTS))

        def has_intents(node: Node) -> bool:
            return count_intents(node) >= 2 * BATCH_COUNT

        run_statements(origin, CREATE_KEYSPACE % "app")
        run_statements(origin, "CREATE TABLE IF NOT EXISTS app.items (id int PRIMARY KEY, value text)")
        time.sleep(32)  # The closed timestamps that follow the start have then been published.
        for _ in range(MAX_ATTEMPT_COUNT):
            run_statements(origin, make_insert(busy_key, "value"))
            first_keys = list(itertools.islice(unused_first_keys, BATCH_COUNT))
            second_keys = list(itertools.islice(unused_second_keys, BATCH_COUNT))
            value = secrets.token_hex(16)
            texts = [
                f"BEGIN BATCH {make_insert(first_key, value)}; {make_insert(second_key, value)} APPLY BATCH"
                for first_key, second_key in zip(first_keys, second_keys, strict=True)
            ]
            for future in isolate_batches(cluster, [(origin, text) for text in texts]):
                get_outcome(future)
            if has_intents(cluster.nodes[0]) and not any(map(count_intents, cluster.nodes[1:])):
                break
            cluster.heal_partitions()
        else:
            raise AssertionError("the partition missed the intents in each attempt")
        # The other two origins close the second shard past the batches.
        for _ in range(22):
            run_statements(survivor, make_insert(busy_key, "value"))
            time.sleep(1)
        # Healing also ends a degradation, so node 0 is paused until the delay applies.
        cluster.pause_nodes(0)
        cluster.reset_links()
        cluster.heal_partitions()
        cluster.degrade_nodes(0, delay=200)
        cluster.resume_nodes(0)
        wait_until(lambda: any(map(has_intents, cluster.nodes[1:])), "the intents have replicated")
        if is_recovery_running:
            wait_until(lambda: count_rows(first_keys), "the recovery has written a part")
        assert cluster.nodes[0].pid
        os.kill(cluster.nodes[0].pid, signal.SIGKILL)
        time.sleep(10 if is_recovery_running else 35)
        check_promise(count_rows(second_keys), count_rows(first_keys), "second rows of the batches with a first row")
        cluster.heal_partitions()
        cluster.restart_nodes(0)
        wait_until(lambda: count_rows(first_keys + second_keys) == 2 * BATCH_COUNT, "all batches are complete")

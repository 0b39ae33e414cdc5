"""A logged batch whose intents replicate late is not applied in part while their origin is down (K41)."""

import os
import secrets
import signal
import time

import pytest

from support.cluster import BINARY, LocalCluster, Node
from support.file_damage import LOG_SEGMENTS
from support.item_table import find_shard_keys, make_insert
from support.pending_intents import UNRESERVED_RELEASE_FORMAT, UNSEALED_FORMAT, send_in_partition, upgrade_without_seal
from support.promises import check_promise
from support.releases import finalize_upgrade, get_old_binary, start_old_cluster, upgrade_to_old_format
from support.stamped_client import REQUEST_ERRORS, StampedClient
from support.stamped_statements import CREATE_KEYSPACE, run_statements
from support.waiting import wait_until

BATCH_COUNT = 5
FIRST_KEYS = find_shard_keys(7, BATCH_COUNT)
BUSY_KEY, *SECOND_KEYS = find_shard_keys(8, BATCH_COUNT + 1)
VALUE = secrets.token_hex(16)


def count_rows(client: StampedClient, keys: list[int]) -> int:
    return len(run_statements(client, f"SELECT id FROM app.items WHERE id IN {tuple(keys)}")[0])


def count_intents(node: Node) -> int:
    return sum(path.read_bytes().count(VALUE.encode()) for path in node.data_directory.glob(LOG_SEGMENTS))


def isolate_intents(cluster: LocalCluster) -> None:
    """Partitions node 0 with all intents. It logs them as release 0.5, which needs no reservation first."""
    start_old_cluster(cluster, UNSEALED_FORMAT, wan="none", loop_count=1, memory_mib=256)
    cluster.restart_nodes(0, binary=get_old_binary(UNRESERVED_RELEASE_FORMAT))
    with StampedClient(cluster.nodes[0]) as origin:
        run_statements(origin, CREATE_KEYSPACE % "app")
        run_statements(origin, "CREATE TABLE IF NOT EXISTS app.items (id int PRIMARY KEY, value text)")
        time.sleep(32)  # The closed timestamps that follow the start have then been published.
        run_statements(origin, make_insert(BUSY_KEY, "value"))
    texts = [
        f"BEGIN BATCH {make_insert(first_key, VALUE)}; {make_insert(second_key, VALUE)} APPLY BATCH"
        for first_key, second_key in zip(FIRST_KEYS, SECOND_KEYS, strict=True)
    ]
    send_in_partition(cluster, texts)
    assert [count_intents(node) for node in cluster.nodes] == [2 * BATCH_COUNT, 0, 0]


def close_second_shard(survivor: StampedClient) -> None:
    """Gives the other two origins the time and the writes to close the second shard past the batches."""
    for _ in range(22):
        run_statements(survivor, make_insert(BUSY_KEY, "value"))
        time.sleep(1)


@pytest.mark.parametrize("is_recovery_running", [False, True])
def test_batch_is_atomic_without_origin_of_late_intent(new_cluster: LocalCluster, is_recovery_running: bool) -> None:
    """The second shard is closed only after the crash, because closing it in the partition would void the intents."""
    cluster = new_cluster
    isolate_intents(cluster)
    upgrade_without_seal(cluster)
    # Healing also ends a degradation, so all nodes are paused until the delay applies.
    cluster.pause_nodes(0, 1, 2)
    cluster.reset_links()
    cluster.heal_partitions()
    cluster.degrade_nodes(0, delay=200)
    cluster.resume_nodes(0, 1, 2)
    wait_until(lambda: max(map(count_intents, cluster.nodes[1:])) >= 2 * BATCH_COUNT, "the intents have replicated")
    origin_pid = cluster.nodes[0].pid
    assert origin_pid
    if not is_recovery_running:
        os.kill(origin_pid, signal.SIGKILL)
    with wait_until(
        lambda: StampedClient(cluster.nodes[1]), "node 1 accepts clients", ignored_errors=REQUEST_ERRORS
    ) as survivor:
        if is_recovery_running:
            wait_until(lambda: count_rows(survivor, FIRST_KEYS), "the recovery has written a part")
            os.kill(origin_pid, signal.SIGKILL)
        close_second_shard(survivor)
        time.sleep(0 if is_recovery_running else 13)  # A recovery ends within 35 s of the crash.
        second_count = count_rows(survivor, SECOND_KEYS)
        check_promise(second_count, count_rows(survivor, FIRST_KEYS), "second rows of the batches with a first row")
        cluster.heal_partitions()
        cluster.restart_nodes(0)
        wait_until(
            lambda: count_rows(survivor, FIRST_KEYS + SECOND_KEYS) == 2 * BATCH_COUNT, "all batches are complete"
        )


def test_batch_is_atomic_after_its_origin_is_sealed(new_cluster: LocalCluster) -> None:
    """The other replicas seal the isolated stream, which voids the intents."""
    cluster = new_cluster
    isolate_intents(cluster)
    cluster.kill_nodes(0)
    upgrade_to_old_format(cluster, 0)
    cluster.restart_nodes(1, 2, binary=BINARY)
    cluster.restart_nodes(0, binary=BINARY, wait=False)
    cluster.read_status()
    finalize_upgrade(cluster, "--down-node", cluster.nodes[0].node_id, index=1)
    with StampedClient(cluster.nodes[1]) as survivor:
        close_second_shard(survivor)
        cluster.heal_partitions()
        cluster.wait_until_serving()
        cluster.verify_replicas()
        time.sleep(22)  # A recovery would start within 20 s.
        first_count = count_rows(survivor, FIRST_KEYS)
        check_promise(count_rows(survivor, SECOND_KEYS), first_count, "second rows of the batches with a first row")
        assert first_count == 0, "the second shard's intents were not voided"

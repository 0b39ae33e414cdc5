"""The recovery of logged batches must not saturate a narrow WAN indefinitely (BATCH.2, BRIEF.4)."""

import random
import time

import pytest

from support.cluster import BINARY, LocalCluster
from support.item_table import create_item_table, make_insert
from support.pending_intents import (
    MIN_LARGE_INTENT_COUNT,
    UNSEALED_FORMAT,
    abandon_batches,
    make_update_batch,
    send_in_partition,
    wait_for_recovered_rows,
)
from support.promises import check_promise
from support.recovery_accidents import poll_result
from support.releases import NEW_FORMAT, OLD_FORMAT, get_old_binary
from support.shard_requests import send_statements
from support.stamped_client import ACKNOWLEDGED

BANDWIDTH_MBIT = 20
LOOP_COUNT = 4
PROBE_COUNT = 10
MIN_SMALL_INTENT_COUNT = 8000  # Of 9,127: one per batch and shard.


def start_narrow_cluster(cluster: LocalCluster, initial_format: int) -> None:
    config = {"cluster.initial_format": initial_format}
    binary = BINARY if initial_format == NEW_FORMAT else get_old_binary()
    cluster.start(
        "--bandwidth",
        BANDWIDTH_MBIT,
        binary=binary,
        wan="reference",
        loop_count=LOOP_COUNT,
        memory_mib=1024,
        config=config,
    )
    create_item_table(cluster)


def make_values_by_keys(batch_count: int, row_count: int, value_bytes: int) -> dict[range, str]:
    return {
        range(index * row_count, (index + 1) * row_count): random.Random(index).randbytes(value_bytes // 2).hex()
        for index in range(batch_count)
    }


def count_failed_writes(cluster: LocalCluster) -> int:
    probes = [make_insert(-1 - key, "probe") for key in range(PROBE_COUNT)]
    outcomes = [outcome for node in cluster.nodes for outcome in send_statements(cluster, node.index, probes)]
    return len(outcomes) - outcomes.count(ACKNOWLEDGED)


def accepts_most_writes(cluster: LocalCluster) -> bool:
    return 2 * count_failed_writes(cluster) <= PROBE_COUNT * len(cluster.nodes)


@pytest.mark.parametrize("recovery_format", [OLD_FORMAT, NEW_FORMAT])
def test_writes_succeed_after_batch_recovery_on_narrow_links(new_cluster: LocalCluster, recovery_format: int) -> None:
    start_narrow_cluster(new_cluster, UNSEALED_FORMAT)
    values_by_keys = make_values_by_keys(batch_count=200, row_count=50, value_bytes=20)
    abandon_batches(new_cluster, values_by_keys, MIN_SMALL_INTENT_COUNT, recovery_format)
    time.sleep(40)  # The recovery starts within 20 s.
    check_promise(accepts_most_writes(new_cluster), True, "most writes succeed")
    wait_for_recovered_rows(new_cluster, MIN_SMALL_INTENT_COUNT)


@pytest.mark.parametrize("recovery_format", [OLD_FORMAT, NEW_FORMAT])
def test_batch_recovery_lets_congested_links_drain(new_cluster: LocalCluster, recovery_format: int) -> None:
    start_narrow_cluster(new_cluster, UNSEALED_FORMAT)
    values_by_keys = make_values_by_keys(batch_count=100, row_count=10, value_bytes=5000)
    abandon_batches(new_cluster, values_by_keys, MIN_LARGE_INTENT_COUNT, recovery_format)
    time.sleep(25)  # The recovery starts within 20 s.
    has_recovered = poll_result(lambda: accepts_most_writes(new_cluster), True, timeout_seconds=120)
    check_promise(has_recovered, True, "most writes succeed")
    wait_for_recovered_rows(new_cluster, MIN_LARGE_INTENT_COUNT)


def test_writes_succeed_once_pending_entries_are_transferred(new_cluster: LocalCluster) -> None:
    start_narrow_cluster(new_cluster, NEW_FORMAT)
    values_by_keys = make_values_by_keys(batch_count=100, row_count=10, value_bytes=5000)
    send_in_partition(new_cluster, [make_update_batch("UNLOGGED BATCH", *item) for item in values_by_keys.items()])
    new_cluster.heal_partitions()
    time.sleep(8)  # Twice the time in which BANDWIDTH_MBIT carries the 5 MB to both peers.
    check_promise(count_failed_writes(new_cluster), 0, "failed writes")

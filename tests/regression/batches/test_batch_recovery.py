"""The recovery of large or many logged batches ends, and leaves room for other writes (K94)."""

import time
from contextlib import suppress

import pytest

from support.cluster import LocalCluster
from support.item_table import find_shard_keys
from support.pending_intents import (
    MIN_LARGE_INTENT_COUNT,
    UNSEALED_FORMAT,
    abandon_batches,
    make_update_batch,
    wait_for_recovered_rows,
)
from support.promises import check_promise
from support.releases import NEW_FORMAT, OLD_FORMAT, get_old_binary
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome
from support.stamped_statements import CREATE_KEYSPACE, run_statements
from support.waiting import wait_until

BATCH_COUNT = 300
PROBE_COUNT = 10


def create_table(client: StampedClient, keyspace: str) -> None:
    run_statements(client, CREATE_KEYSPACE % keyspace)
    run_statements(client, f"CREATE TABLE IF NOT EXISTS {keyspace}.items (id int PRIMARY KEY, value text)")
    run_statements(client, f"DELETE FROM {keyspace}.items WHERE id = -1")


@pytest.mark.parametrize("recovery_format", [OLD_FORMAT, NEW_FORMAT])
def test_recovery_on_narrow_links_lets_other_writes_succeed(new_cluster: LocalCluster, recovery_format: int) -> None:
    cluster = new_cluster
    config = {"cluster.initial_format": UNSEALED_FORMAT}
    cluster.start(
        "--bandwidth", 100, binary=get_old_binary(), wan="reference", loop_count=4, memory_mib=2048, config=config
    )
    with StampedClient(cluster.nodes[0]) as client:
        for keyspace in ("app", "other"):
            create_table(client, keyspace)
    values_by_keys = {range(10 * index, 10 * index + 10): "x" * 5000 for index in range(BATCH_COUNT)}
    abandon_batches(cluster, values_by_keys, MIN_LARGE_INTENT_COUNT, recovery_format)
    time.sleep(50)  # The recovery starts within 20 s, and replicas converge within 30 s.

    outcomes = []
    for node in cluster.nodes * 2:
        with StampedClient(node) as client:
            futures = [
                client.send_statement(f"INSERT INTO other.items (id) VALUES ({key})") for key in range(PROBE_COUNT)
            ]
            outcomes += [get_outcome(future) for future in futures]
        time.sleep(2)
    success_count = outcomes.count(ACKNOWLEDGED)
    check_promise(2 * success_count >= len(outcomes), True, f"most writes succeed ({success_count} of {len(outcomes)})")
    wait_for_recovered_rows(cluster, MIN_LARGE_INTENT_COUNT)


def test_batch_above_pending_window_is_completed(new_cluster: LocalCluster) -> None:
    new_cluster.start(wan="reference", loop_count=4, memory_mib=256)
    keys = find_shard_keys(0, 1000)
    with StampedClient(new_cluster.nodes[0]) as client:
        create_table(client, "app")

        def count_rows() -> int:
            return run_statements(client, "SELECT count(id) FROM app.items")[0][0][0]

        def commit_batch() -> bool:
            outcome = get_outcome(client.send_statement(make_update_batch("BATCH", keys, "x" * 11_300)))
            return outcome == ACKNOWLEDGED or "committed" in str(outcome) or count_rows() > 0

        wait_until(commit_batch, "the batch is committed")
        with suppress(TimeoutError):
            wait_until(lambda: count_rows() == len(keys), "all rows exist", timeout_seconds=90)
        check_promise(count_rows(), len(keys), "rows of the batch")

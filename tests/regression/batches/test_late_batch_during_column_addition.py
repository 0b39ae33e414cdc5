"""K269: a late logged batch that a schema change fences must not be acknowledged if it lost."""

import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from support.cluster import LocalCluster
from support.item_table import (
    make_insert,
    make_select,
    open_calibrated_client,
    run_statement,
    start_item_cluster,
    try_statement,
)
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome, get_wall_micros

CLOCK_LAG_SECONDS = 1
DURATION_SECONDS = 20
PIPELINE_DEPTH = 80  # Keeps the rate of batches steady while an addition delays the inserts.
WRITE_INTERVAL_SECONDS = 0.004
ADDITION_INTERVAL_SECONDS = 0.1
# Batches of keys without an insert show that late batches can succeed beside the additions.
UNCONTENDED_KEY_INTERVAL = 20
UNCONTENDED_KEY_OFFSET = 1_000_000


def add_columns(cluster: LocalCluster, deadline: float) -> None:
    column_count = 0
    while time.monotonic() < deadline:
        column_count += 1
        try_statement(cluster, 2, f"ALTER TABLE app.items ADD column_{column_count} int")
        time.sleep(ADDITION_INTERVAL_SECONDS)


def send_late_batch(client: StampedClient, key: int) -> Future[Any]:
    text = f"BEGIN BATCH {make_insert(key, 'second')}; {make_insert(-key, 'second')}; APPLY BATCH"
    return client.send_statement(text, timestamp_micros=get_wall_micros(-CLOCK_LAG_SECONDS))


def test_acknowledged_late_batch_wins_during_column_additions(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    batches: dict[int, Future[Any]] = {}
    with (
        open_calibrated_client(new_cluster, 0) as lagging_client,
        open_calibrated_client(new_cluster, 1) as timely_client,
        ThreadPoolExecutor(1) as executor,
    ):
        deadline = time.monotonic() + DURATION_SECONDS
        additions = executor.submit(add_columns, new_cluster, deadline)
        inserts: dict[int, Future[Any]] = {}
        next_key = 0
        while time.monotonic() < deadline:
            next_key += 1
            inserts[next_key] = timely_client.send_statement(make_insert(next_key, "first"))
            for key in [key for key, insert in inserts.items() if insert.done() and key + PIPELINE_DEPTH < next_key]:
                if get_outcome(inserts.pop(key)) == ACKNOWLEDGED:
                    batches[key] = send_late_batch(lagging_client, key)
            if next_key % UNCONTENDED_KEY_INTERVAL == 0:
                batches[UNCONTENDED_KEY_OFFSET + next_key] = send_late_batch(
                    lagging_client, UNCONTENDED_KEY_OFFSET + next_key
                )
            time.sleep(WRITE_INTERVAL_SECONDS)
        additions.result()
        acknowledged_keys = [key for key, batch in batches.items() if get_outcome(batch) == ACKNOWLEDGED]
    assert min(batches) < UNCONTENDED_KEY_OFFSET
    assert acknowledged_keys, "every late batch has failed"
    lost_keys = [key for key in acknowledged_keys if run_statement(new_cluster, 1, make_select(key)) != [("second",)]]
    check_promise(lost_keys, [], f"keys whose acknowledged batch lost, of {len(batches)} (P6.1)")

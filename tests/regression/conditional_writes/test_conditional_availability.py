"""Contended conditional writes succeed beside one failed node (K114)."""

import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from support.cluster import LocalCluster
from support.item_table import make_insert, open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise
from support.stamped_client import CqlError, StampedClient

KEY_COUNT = 16
# Until then, a write can reach the silent proposer and be overtaken.
FAILOVER_SECONDS = 3


@pytest.mark.measures_resources
def test_contended_writes_succeed_beside_a_paused_proposer(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="reference")
    for key in range(KEY_COUNT):
        run_statement(new_cluster, 0, make_insert(key, "initial") + " IF NOT EXISTS")
    clients = [open_calibrated_client(new_cluster, index) for index in (1, 2)] * 3
    is_finished = Event()
    errors: list[tuple[float, str]] = []  # With the start time of the write.

    def overwrite_value(client: StampedClient, key: int) -> None:
        while not is_finished.is_set():
            start_time = time.monotonic()
            try:
                client.execute_statement(f"UPDATE app.items SET value = '{time.time()}' WHERE id = {key} IF EXISTS")
            except CqlError as error:
                errors.append((start_time, str(error)))

    with ThreadPoolExecutor(KEY_COUNT * len(clients)) as pool:
        futures = [pool.submit(overwrite_value, client, key) for client in clients for key in range(KEY_COUNT)]
        try:
            time.sleep(4)
            new_cluster.pause_nodes(0)
            pause_time = time.monotonic()
            time.sleep(16)
        finally:
            is_finished.set()
        for future in futures:
            future.result()
    new_cluster.resume_nodes(0)
    late_errors = [(start - pause_time, error) for start, error in errors if start > pause_time + FAILOVER_SECONDS]
    check_promise(late_errors, [], "the seconds from the pause to the start of each failed write")

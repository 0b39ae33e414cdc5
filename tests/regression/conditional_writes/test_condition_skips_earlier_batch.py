"""A condition that sees a plain write also sees the logged batch that precedes that write."""

import time
from concurrent.futures import Future
from typing import Any

from support.cluster import LocalCluster
from support.item_table import open_calibrated_client, run_statement, start_item_cluster
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, get_outcome

# Some of these delays put both writes between the ballot of the conditional write and its read.
DELAYS_MS = [*range(4, 36, 2)] * 10


def test_condition_never_sees_later_write_without_batch(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, wan="reference")
    run_statement(new_cluster, 0, "CREATE TABLE IF NOT EXISTS app.rows (id int PRIMARY KEY, a int, b int, c int)")
    with (
        open_calibrated_client(new_cluster, 0) as east,
        open_calibrated_client(new_cluster, 1) as west,
        open_calibrated_client(new_cluster, 2) as europe,
    ):
        trials: dict[int, list[Future[Any]]] = {}
        for key, delay_ms in enumerate(DELAYS_MS, 1):
            conditional = west.send_statement(f"UPDATE app.rows SET c = 3 WHERE id = {key} IF a = 2 AND b = null")
            time.sleep(delay_ms / 1000)
            updates = "".join(f"UPDATE app.rows SET a = 1, b = 1 WHERE id = {row_id}; " for row_id in (key, -key))
            batch = europe.send_statement(f"BEGIN BATCH {updates}APPLY BATCH")
            time.sleep(0.001)
            trials[key] = [conditional, batch, east.send_statement(f"UPDATE app.rows SET a = 2 WHERE id = {key}")]
            time.sleep(0.02)
        finished_keys = [
            key
            for key, futures in trials.items()
            if not any(isinstance(get_outcome(future), Exception) for future in futures)
        ]
        assert finished_keys
        assert all(future.result() == ACKNOWLEDGED for key in finished_keys for future in trials[key][1:])
        rows = east.execute_statement("SELECT id, a, c FROM app.rows")
    # If a is 2, the batch precedes the plain write, so b was never null beside it.
    wrong_keys = [key for key, a, c in rows if key in finished_keys and (a, c) == (2, 3)]
    check_promise(wrong_keys, [], "the rows whose condition saw the plain write without the earlier batch")

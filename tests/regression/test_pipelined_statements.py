"""Conditional writes and role statements of one connection take effect in the order of sending (P9.4)."""

import itertools
import time
from typing import Any

import pytest

from support.cluster import LocalCluster
from support.item_table import (
    make_delete,
    make_insert,
    make_select,
    open_calibrated_client,
    run_statement,
    start_item_cluster,
)
from support.promises import check_promise, mark_open_bug
from support.stamped_client import REQUEST_ERRORS
from support.waiting import wait_until


def execute_pipeline(cluster: LocalCluster, *texts: str) -> list[Any]:
    with open_calibrated_client(cluster, 0) as client:
        frames, futures = zip(*map(client.stamp_statement, texts), strict=True)
        client.send_bytes(b"".join(frames))
        return [future.result(30) for future in futures]


def test_conditional_delete_follows_pipelined_conditional_insert(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    execute_pipeline(new_cluster, f"{make_insert(1, 'value')} IF NOT EXISTS", f"{make_delete(1)} IF EXISTS")
    check_promise(run_statement(new_cluster, 0, make_select(1)), [], "the rows after an insert and a delete")


@pytest.mark.parametrize("interval_seconds", [0, 0.03])
def test_chain_of_conditional_updates_applies_in_order(new_cluster: LocalCluster, interval_seconds: float) -> None:
    start_item_cluster(new_cluster, wan="reference")
    keys = itertools.count()

    def run_chain() -> list[Any]:
        key = next(keys)
        with open_calibrated_client(new_cluster, 0) as client:
            client.execute_statement(make_insert(key, "0"))
            futures = []
            for number in range(20):
                text = f"UPDATE app.items SET value = '{number + 1}' WHERE id = {key} IF value = '{number}'"
                futures.append(client.send_statement(text))
                time.sleep(interval_seconds)
            return [future.result(30) for future in futures]

    results = wait_until(run_chain, "no update of a chain gets an error", ignored_errors=REQUEST_ERRORS)
    check_promise(results, [[(True,)]] * 20, "the results of the updates")


@mark_open_bug("K187", is_deterministic=False)
def test_role_drop_follows_pipelined_creation(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, auth=True)
    execute_pipeline(
        new_cluster, "CREATE ROLE clerk WITH PASSWORD = 'clerk-password' AND LOGIN = true", "DROP ROLE IF EXISTS clerk"
    )
    role_names = [row[0] for row in run_statement(new_cluster, 0, "LIST ROLES")]
    check_promise("clerk" in role_names, False, "the existence of the role after its creation and drop")

"""K295: writes of two clients that are closer together than their clocks are ordered by their timestamps."""

import time
from collections.abc import Iterator
from typing import Any

import pytest

from support.cluster import LocalCluster
from support.item_table import make_delete, make_insert, make_select, run_statement, start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome, get_wall_micros
from support.stamped_statements import run_statements

CLOCK_LAG_MICROS = 300_000
TRIAL_COUNT = 10


def test_delayed_insert_beats_later_delete_with_lower_timestamp(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    time.sleep(1)  # So that the table is older than the lag.
    with StampedClient(new_cluster.nodes[0]) as lagging, StampedClient(new_cluster.nodes[2]) as delayed:
        insert_micros = get_wall_micros()
        lagging.execute_statement(make_delete(0), timestamp_micros=insert_micros - CLOCK_LAG_MICROS)
        delayed.execute_statement(make_insert(0, "earlier"), timestamp_micros=insert_micros)
    check_promise(run_statement(new_cluster, 0, make_select(0)), [("earlier",)], "the row")


def test_equally_delayed_writes_of_two_clients_succeed_in_order(new_cluster: LocalCluster) -> None:
    """The execution that a lagging clock cannot be told from: both requests are speculative attempts."""
    start_item_cluster(new_cluster)
    time.sleep(1)  # So that the table is older than the delay.
    with StampedClient(new_cluster.nodes[0]) as deleting, StampedClient(new_cluster.nodes[0]) as inserting:
        new_cluster.kill_nodes(1)
        delete_micros = get_wall_micros() - 200_000
        deleting.execute_statement(make_delete(0), timestamp_micros=delete_micros)
        inserting.execute_statement(make_insert(0, "later"), timestamp_micros=delete_micros + 100_000)
    check_promise(run_statement(new_cluster, 0, make_select(0)), [("later",)], "the row")


def send_lagging_writes(client: StampedClient, lag_micros: int) -> None:
    """Gives the connection a history of 2 s in which every request has the age `lag_micros`."""
    for key in range(100, 120):
        get_outcome(client.send_statement(make_insert(key, "history"), timestamp_micros=get_wall_micros() - lag_micros))
        time.sleep(0.1)


def test_connection_with_only_speculative_attempts_outlasts_a_dead_node(new_cluster: LocalCluster) -> None:
    """A constant lag has the history of a connection whose first attempts all go to a stalled node."""
    start_item_cluster(new_cluster)
    time.sleep(1)  # So that the table is older than the delay.
    with StampedClient(new_cluster.nodes[0]) as client:
        send_lagging_writes(client, CLOCK_LAG_MICROS)
        new_cluster.kill_nodes(1)
        attempt = client.send_statement(make_delete(0), timestamp_micros=get_wall_micros() - CLOCK_LAG_MICROS)
        check_promise(get_outcome(attempt), ACKNOWLEDGED, "P1.6: the outcome of the speculative attempt")


def delete_beside_isolated_insert(
    cluster: LocalCluster, lag_micros: int, has_history: bool
) -> Iterator[tuple[object, list[Any]]]:
    """Yields, for each trial, the outcome of a delete that starts 500 ms after an insert, and the converged rows."""
    start_item_cluster(cluster)
    time.sleep(2)  # So that the table is older than `lag_micros`.
    with StampedClient(cluster.nodes[0]) as deleting, StampedClient(cluster.nodes[2]) as inserting:
        if has_history:
            send_lagging_writes(deleting, lag_micros)
        for key in range(TRIAL_COUNT):
            run_statements(inserting, make_insert(-1, "ready"))
            cluster.partition_nodes(2)
            insert_micros = get_wall_micros()
            insert = inserting.send_statement(make_insert(key, "deleted"), timestamp_micros=insert_micros)
            time.sleep(0.5)
            delete_micros = insert_micros + 500_000 - lag_micros
            outcome = get_outcome(deleting.send_statement(make_delete(key), timestamp_micros=delete_micros))
            cluster.heal_partitions()
            get_outcome(insert)
            cluster.verify_replicas()
            yield outcome, run_statement(cluster, 0, make_select(key))


@pytest.mark.parametrize("has_history", [False, True])
def test_insert_at_isolated_node_loses_to_later_delete(new_cluster: LocalCluster, has_history: bool) -> None:
    for outcome, rows in delete_beside_isolated_insert(new_cluster, lag_micros=0, has_history=has_history):
        check_promise(outcome, ACKNOWLEDGED, "P1.6: the outcome of the timely delete")
        check_promise(rows, [], "P9.1: the row after a delete that started 500 ms after its insert")


@mark_open_bug("K295")
@pytest.mark.parametrize("has_history", [False, True])
def test_insert_at_isolated_node_loses_to_later_delete_of_lagging_client(
    new_cluster: LocalCluster, has_history: bool
) -> None:
    for outcome, rows in delete_beside_isolated_insert(new_cluster, lag_micros=1_000_000, has_history=has_history):
        if outcome == ACKNOWLEDGED:
            check_promise(rows, [], "BRIEF.5, P9.1: the row after a delete that started 500 ms after its insert")

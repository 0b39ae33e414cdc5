"""K295: writes of two clients that are closer together than their clocks are ordered by their timestamps."""

import time

import pytest

from support.cluster import LocalCluster
from support.item_table import make_delete, make_insert, make_select, run_statement, start_item_cluster
from support.promises import check_promise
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


@pytest.mark.parametrize("lag_micros", [0, 1_000_000])
def test_insert_at_isolated_node_is_ordered_by_timestamp(new_cluster: LocalCluster, lag_micros: int) -> None:
    start_item_cluster(new_cluster)
    time.sleep(2)  # So that the table is older than the lag of 1 s.
    with StampedClient(new_cluster.nodes[0]) as lagging, StampedClient(new_cluster.nodes[2]) as delayed:
        for key in range(TRIAL_COUNT):
            run_statements(delayed, make_insert(-1, "ready"))
            new_cluster.partition_nodes(2)
            insert_micros = get_wall_micros()
            insert = delayed.send_statement(make_insert(key, "deleted"), timestamp_micros=insert_micros)
            time.sleep(0.5)
            delete_micros = insert_micros + 500_000 - lag_micros
            outcome = get_outcome(lagging.send_statement(make_delete(key), timestamp_micros=delete_micros))
            new_cluster.heal_partitions()
            is_inserted = get_outcome(insert) == ACKNOWLEDGED
            new_cluster.verify_replicas()
            rows = run_statement(new_cluster, 0, make_select(key))
            if lag_micros == 0:
                check_promise(outcome, ACKNOWLEDGED, "P1.6: the outcome of the timely delete")
                check_promise(rows, [], "P9.1: the row after a delete that started 500 ms after its insert")
            elif is_inserted:
                check_promise(rows, [("deleted",)], "the row after an insert with the higher timestamp")
            else:
                assert rows in ([], [("deleted",)])

"""The constant between timestamps and versions follows the clients' wall clocks only by agreed epochs (P9)."""

import pytest

from support.cluster import LocalCluster
from support.item_table import make_delete, make_insert, make_select, run_statement, start_item_cluster
from support.promises import check_promise
from support.release_clusters import start_release_cluster, switch_release
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome, get_wall_micros
from support.time_servers import wait_for_timestamp_epoch
from support.waiting import wait_until
from support.wall_clock import WallClock

HOUR_SECONDS = 3600


def start_with_shared_wall_clock(cluster: LocalCluster) -> WallClock:
    start_item_cluster(cluster)
    wait_for_timestamp_epoch(cluster)
    wall_clock = WallClock(cluster.directory)
    for node in cluster.nodes:
        cluster.restart_nodes(node.index, environment=wall_clock.make_environment())
    return wall_clock


def write_until_acknowledged(client: StampedClient, text: str, clock_offset_seconds: float) -> None:
    def try_write() -> bool:
        future = client.send_statement(text, timestamp_micros=get_wall_micros(clock_offset_seconds))
        return bool(get_outcome(future) == ACKNOWLEDGED)

    wait_until(try_write, f"{text} is acknowledged")


def test_new_cluster_accepts_clients_only_after_its_first_epoch(new_cluster: LocalCluster) -> None:
    """L3."""
    start_item_cluster(new_cluster)
    for node in new_cluster.nodes:
        earlier_lines = node.log_file.read_text().partition("accepting clients")[0]
        check_promise("the timestamp epoch is agreed" in earlier_lines, True, f"node {node.index} had an epoch")


@pytest.mark.parametrize("step_seconds", [8 * HOUR_SECONDS, -HOUR_SECONDS])
def test_writes_resume_after_a_step_of_all_wall_clocks(new_cluster: LocalCluster, step_seconds: int) -> None:
    """To the nodes, the suspension of their machine is a step forward."""
    wall_clock = start_with_shared_wall_clock(new_cluster)
    with StampedClient(new_cluster.nodes[1]) as client:
        write_until_acknowledged(client, make_insert(1, "before"), 0)
        wall_clock.set_offset(step_seconds)
        write_until_acknowledged(client, make_insert(1, "after"), step_seconds)
        rows = client.execute_statement(make_select(1), timestamp_micros=get_wall_micros(step_seconds))
    check_promise(rows, [("after",)], "the row")


def test_step_back_does_not_make_a_delayed_write_timely(new_cluster: LocalCluster) -> None:
    wall_clock = start_with_shared_wall_clock(new_cluster)
    with StampedClient(new_cluster.nodes[0]) as client:
        write_until_acknowledged(client, make_delete(1), 0)
        delayed_micros = get_wall_micros()
        write_until_acknowledged(client, make_delete(1), 0)
    wall_clock.set_offset(-3)

    def is_delayed_insert_too_old() -> bool:
        with StampedClient(new_cluster.nodes[1]) as delayed:
            outcome = get_outcome(delayed.send_statement(make_insert(1, "deleted"), timestamp_micros=delayed_micros))
            rows = delayed.execute_statement(make_select(1), timestamp_micros=get_wall_micros(-3))
        check_promise(rows, [], "the deleted row")
        return "s behind" in str(outcome)

    wait_until(is_delayed_insert_too_old, "the delayed insert is too old")


def test_clock_that_is_less_than_a_second_ahead_is_accepted_beside_the_old_release(new_cluster: LocalCluster) -> None:
    start_release_cluster(new_cluster)
    switch_release(new_cluster, 0)
    run_statement(new_cluster, 0, make_insert(1, "correct"))
    wait_for_timestamp_epoch(new_cluster)
    with StampedClient(new_cluster.nodes[0]) as client:
        client.execute_statement(make_delete(1), timestamp_micros=get_wall_micros(0.9))
    check_promise(run_statement(new_cluster, 1, make_select(1)), [], "the row after its delete")

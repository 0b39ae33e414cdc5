"""A delayed insert undoes no delete after hardware clocks have stopped (BRIEF.5, P9.2)."""

import mmap
import struct
import time
from collections.abc import Callable

import pytest

from support.cluster import ROOT_DIRECTORY, LocalCluster
from support.item_table import (
    make_delete,
    make_insert,
    make_select,
    open_calibrated_client,
    run_statement,
    start_item_cluster,
)
from support.promises import check_promise
from support.stamped_client import StampedClient, get_outcome, get_wall_micros
from support.stamped_statements import get_final_outcome
from support.time_servers import list_time_servers, wait_for_timestamp_epoch

CLOCK_STOP_LIBRARY = ROOT_DIRECTORY / "build/release/libclock_stop.so"
STOP_SECONDS = 0.25
TRIAL_COUNT = 6


def restart_with_stoppable_clock(cluster: LocalCluster, index: int) -> None:
    offset_path = cluster.directory / f"clock-stop-{index}"
    offset_path.write_bytes(bytes(8))
    environment = {"LD_PRELOAD": str(CLOCK_STOP_LIBRARY), "TIDEMARK_CLOCK_STOP_FILE": str(offset_path)}
    cluster.restart_nodes(index, environment=environment)


def stop_hardware_clock(
    cluster: LocalCluster, index: int, stop_seconds: float, on_paused: Callable[[], object] = lambda: None
) -> None:
    with (cluster.directory / f"clock-stop-{index}").open("r+b") as file, mmap.mmap(file.fileno(), 8) as offset:
        cluster.pause_nodes(index)
        time.sleep(stop_seconds)
        offset[:] = struct.pack("q", int(stop_seconds * 1e9))
        on_paused()
        cluster.resume_nodes(index)


def test_delayed_insert_loses_to_delete_after_clock_stops(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    wait_for_timestamp_epoch(cluster)
    for index in range(3):
        restart_with_stoppable_clock(cluster, index)
    for index in range(3):
        run_statement(cluster, index, make_insert(-1, "value"))
        stop_hardware_clock(cluster, index, STOP_SECONDS)
    run_statement(cluster, 2, make_insert(-1, "value"))
    undeleted_keys = []
    with open_calibrated_client(cluster, 0) as direct:
        for key in range(TRIAL_COUNT):
            timestamp_micros = get_wall_micros()
            time.sleep(0.2)
            direct.execute_statement(make_delete(key))
            with StampedClient(cluster.nodes[key % 3]) as delayed:
                get_outcome(delayed.send_statement(make_insert(key, "deleted"), timestamp_micros=timestamp_micros))
            if run_statement(cluster, 0, make_select(key)):
                undeleted_keys.append(key)
    check_promise(undeleted_keys, [], "P9.2: the keys whose insert undid a delete that started 200 ms after it")


def test_delete_wins_on_connection_that_was_used_after_clock_stop(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster, node_count=4, wan="reference")
    [index] = set(range(4)) - list_time_servers(cluster, 0)
    restart_with_stoppable_clock(cluster, index)
    run_statement(cluster, index, make_insert(-1, "value"))
    with open_calibrated_client(cluster, index) as stopped, open_calibrated_client(cluster, 3 - index) as other:
        stop_hardware_clock(cluster, index, 1, lambda: stopped.send_statement(make_select(0)))
        time.sleep(2)
        timestamp_micros = get_wall_micros()
        time.sleep(0.2)
        stopped.execute_statement(make_delete(0))
        get_outcome(other.send_statement(make_insert(0, "deleted"), timestamp_micros=timestamp_micros))
    is_undone = bool(run_statement(cluster, 3 - index, make_select(0)))
    check_promise(is_undone, False, "P9.2: whether an insert undid a delete that started 200 ms after it")


@pytest.mark.parametrize("lead_seconds", [0.8, 0.98])
def test_client_lead_survives_clock_stop(new_cluster: LocalCluster, lead_seconds: float) -> None:
    cluster = new_cluster
    start_item_cluster(cluster, node_count=4, wan="reference")
    wait_for_timestamp_epoch(cluster)
    [index] = set(range(4)) - list_time_servers(cluster, 0)
    restart_with_stoppable_clock(cluster, index)
    run_statement(cluster, index, make_insert(-1, "value"))
    with StampedClient(cluster.nodes[index]) as stopped, StampedClient(cluster.nodes[3 - index]) as other:
        for client in (stopped, other) * 5:
            get_outcome(client.send_statement(make_select(-1), timestamp_micros=get_wall_micros(lead_seconds)))
        stop_hardware_clock(cluster, index, 1)
        time.sleep(2)
        timestamp_micros = get_wall_micros(lead_seconds)
        time.sleep(0.3)
        other.execute_statement(make_delete(0), timestamp_micros=get_wall_micros(lead_seconds))
        time.sleep(lead_seconds - 0.2)
        get_outcome(stopped.send_statement(make_insert(0, "deleted"), timestamp_micros=timestamp_micros))
    is_undone = bool(run_statement(cluster, 3 - index, make_select(0)))
    check_promise(is_undone, False, "P9.2: whether an insert undid a delete that started 300 ms after it")


@pytest.mark.parametrize(("lead_seconds", "delay_seconds"), [(0, 0.1), (0.03, 0)], ids=["delayed", "clock ahead"])
def test_delete_wins_after_first_request_during_clock_stop(
    new_cluster: LocalCluster, lead_seconds: float, delay_seconds: float
) -> None:
    cluster = new_cluster
    start_item_cluster(cluster, node_count=4, wan="reference")
    [index] = set(range(4)) - list_time_servers(cluster, 0)
    restart_with_stoppable_clock(cluster, index)
    run_statement(cluster, index, make_insert(-1, "value"))
    with StampedClient(cluster.nodes[index]) as stopped, open_calibrated_client(cluster, 3 - index) as other:

        def send_first_request() -> None:
            stopped.send_statement(make_select(0), timestamp_micros=get_wall_micros(lead_seconds - delay_seconds))

        stop_hardware_clock(cluster, index, 1, send_first_request)
        time.sleep(2)
        timestamp_micros = get_wall_micros()
        time.sleep(0.2)
        stopped.execute_statement(make_delete(0), timestamp_micros=get_wall_micros(lead_seconds))
        get_outcome(other.send_statement(make_insert(0, "deleted"), timestamp_micros=timestamp_micros))
    is_undone = bool(run_statement(cluster, 3 - index, make_select(0)))
    check_promise(is_undone, False, "P9.2: whether an insert undid a delete that started 200 ms after it")


@pytest.mark.parametrize("removal", ["DROP TABLE", "TRUNCATE"])
def test_removal_that_is_delayed_by_a_clock_stop_keeps_later_write(new_cluster: LocalCluster, removal: str) -> None:
    """The statement arrives before the node's next poll, and so seems new."""
    cluster = new_cluster
    start_item_cluster(cluster, node_count=4, wan="reference")
    [index] = set(range(4)) - list_time_servers(cluster, 0)
    restart_with_stoppable_clock(cluster, index)
    run_statement(cluster, index, make_insert(-1, "value"))
    timestamp_micros = get_wall_micros()
    stop_hardware_clock(cluster, index, 2, lambda: run_statement(cluster, 3 - index, make_insert(0, "later")))
    with StampedClient(cluster.nodes[index]) as stopped:
        # A node refuses the requests that have waited through a stall.
        for _ in range(20):
            outcome = get_outcome(stopped.send_statement(f"{removal} app.items", timestamp_micros=timestamp_micros))
            if "stalled" not in str(outcome):
                break
        rows = get_final_outcome(stopped, make_select(0))
    check_promise(rows, [("later",)], f"the row that was inserted 2 s after {removal} was stamped")

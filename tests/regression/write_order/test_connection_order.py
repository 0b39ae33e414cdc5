"""Of two writes to one partition on one connection, the later wins, or one of them is refused (P9)."""

import itertools
import time
from collections.abc import Iterator
from concurrent.futures import Future
from typing import Any

import pytest
from cassandra import ConsistencyLevel

from support.cluster import LocalCluster, open_cluster
from support.item_table import make_delete, make_insert, make_select, run_statement, start_item_cluster
from support.native_client import Opcode
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome, get_wall_micros

Request = tuple[bytes, Future[Any]]


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with open_cluster(tmp_path_factory.mktemp("connection_order") / "cluster") as cluster:
        start_item_cluster(cluster)
        time.sleep(1)  # So that the table is older than a late write.
        yield cluster


def send_pipeline(client: StampedClient, *requests: Request) -> list[Any]:
    client.send_bytes(b"".join(frame for frame, _ in requests))
    return [get_outcome(future) for _, future in requests]


def check_pair(cluster: LocalCluster, key: int, outcomes: list[Any], expected_rows: list[Any]) -> None:
    """`expected_rows` are those after the second write."""
    if outcomes == [ACKNOWLEDGED] * 2:
        check_promise(run_statement(cluster, 0, make_select(key)), expected_rows, f"P9: row {key}")


@pytest.mark.parametrize("is_read", [True, False])
def test_other_timestamp_between_tied_writes(shared_cluster: LocalCluster, is_read: bool) -> None:
    """F3."""
    with StampedClient(shared_cluster.nodes[0]) as client:
        for key in range(100 * is_read, 100 * is_read + 10):
            timestamp_micros = get_wall_micros()
            other_text = make_select(-1) if is_read else make_insert(-1, "other")
            delete_outcome, _, insert_outcome = send_pipeline(
                client,
                client.stamp_statement(make_delete(key), timestamp_micros=timestamp_micros),
                client.stamp_statement(other_text, timestamp_micros=timestamp_micros + 1),
                client.stamp_statement(make_insert(key, "last"), timestamp_micros=timestamp_micros),
            )
            check_pair(shared_cluster, key, [delete_outcome, insert_outcome], [("last",)])


def test_stamped_delete_after_unstamped_insert(shared_cluster: LocalCluster) -> None:
    """F4."""
    with StampedClient(shared_cluster.nodes[0]) as client:
        for key in range(200, 210):
            insert = client.make_unstamped_frame(make_insert(key, "deleted"))
            check_pair(shared_cluster, key, send_pipeline(client, insert, client.stamp_statement(make_delete(key))), [])


def test_mixed_writes_of_different_partitions_succeed(shared_cluster: LocalCluster) -> None:
    with StampedClient(shared_cluster.nodes[0]) as client:
        stampers = itertools.cycle([client.make_unstamped_frame, client.stamp_statement])
        outcomes = send_pipeline(client, *(next(stampers)(make_insert(key, "new")) for key in range(1000, 1400)))
    check_promise([error for error in outcomes if "order of sending" in str(error)], [], "the refusals")


def test_unstamped_insert_in_paused_node_loses_to_later_delete(shared_cluster: LocalCluster) -> None:
    """F9. The kernel dates the INSERT by the arrival of the SELECT that follows it."""
    with StampedClient(shared_cluster.nodes[2]) as paused_client:
        for key in range(300, 303):
            run_statement(shared_cluster, 2, make_insert(key, "old"))
            frame, insertion = paused_client.make_unstamped_frame(make_insert(key, "deleted"))
            shared_cluster.pause_nodes(2)
            try:
                paused_client.send_bytes(frame)
                time.sleep(0.1)
                run_statement(shared_cluster, 0, make_delete(key))
                paused_client.send_bytes(paused_client.make_unstamped_frame(make_select(-1))[0])
            finally:
                shared_cluster.resume_nodes(2)
            get_outcome(insertion)
            check_promise(run_statement(shared_cluster, 0, make_select(key)), [], f"P9: the deleted row {key}")


def test_explicit_timestamp_after_acknowledgement_wins_with_lagging_clock(shared_cluster: LocalCluster) -> None:
    """K1123."""
    lag_seconds = 0.02
    with StampedClient(shared_cluster.nodes[0]) as client:
        for key in range(500, 510):
            client.execute_statement(make_insert(key, "deleted"), timestamp_micros=get_wall_micros(-lag_seconds))
            now_micros = get_wall_micros(-lag_seconds)
            text = f"DELETE FROM app.items USING TIMESTAMP {now_micros} WHERE id = {key}"
            client.execute_statement(text, timestamp_micros=now_micros)
            check_promise(run_statement(shared_cluster, 0, make_select(key)), [], f"the deleted row {key}")


def test_late_attempt_does_not_undo_late_write_with_its_timestamp(shared_cluster: LocalCluster) -> None:
    """K1122."""
    timestamp_micros = get_wall_micros(-0.2)
    with StampedClient(shared_cluster.nodes[0]) as client, StampedClient(shared_cluster.nodes[0]) as other_client:
        for value in ("first", "last"):
            client.execute_statement(make_insert(400, value), timestamp_micros=timestamp_micros)
        get_outcome(other_client.send_statement(make_insert(400, "first"), timestamp_micros=timestamp_micros))
    check_promise(run_statement(shared_cluster, 0, make_select(400)), [("last",)], "the row after another attempt")


def test_new_connection_does_not_count_as_a_closed_one(shared_cluster: LocalCluster) -> None:
    """K1274. The node's allocator gives the new connection the address of the closed one."""
    for key in range(410, 416):
        timestamp_micros = get_wall_micros(-0.2)
        with StampedClient(shared_cluster.nodes[0]) as client:
            for value in ("first", "last"):
                client.execute_statement(make_insert(key, value), timestamp_micros=timestamp_micros)
        time.sleep(0.1)
        with StampedClient(shared_cluster.nodes[0]) as client:
            get_outcome(client.send_statement(make_insert(key, "first"), timestamp_micros=timestamp_micros))
        check_promise(run_statement(shared_cluster, 0, make_select(key)), [("last",)], "the row after another attempt")


@pytest.mark.parametrize(
    ("key", "first_text", "last_text", "expected_rows"),
    [
        (600, make_insert(600, "first"), make_insert(600, "last"), [("last",)]),
        (601, f"BEGIN BATCH {make_delete(-1)}; {make_insert(601, 'first')}; APPLY BATCH", make_delete(601), []),
    ],
    ids=["value", "batch"],
)
def test_attempt_with_rank_of_other_partition_does_not_undo_tied_write(
    shared_cluster: LocalCluster, key: int, first_text: str, last_text: str, expected_rows: list[Any]
) -> None:
    """K1271. The connections share an event loop, so the repeated attempt gets the highest counter."""
    with StampedClient(shared_cluster.nodes[0]) as client, StampedClient(shared_cluster.nodes[0]) as other_client:
        timestamp_micros = get_wall_micros(0.2)
        unrelated_write = other_client.send_statement(make_insert(-2, "other"), timestamp_micros=timestamp_micros)
        # The second write is late, and must still succeed after the timely one of its own connection.
        for text in (first_text, last_text):
            client.execute_statement(text, timestamp_micros=timestamp_micros)
        unrelated_write.result(30)
        get_outcome(other_client.send_statement(first_text, timestamp_micros=timestamp_micros))
    check_promise(run_statement(shared_cluster, 0, make_select(key)), expected_rows, "the row after another attempt")


@pytest.mark.parametrize("is_delete_stamped", [True, False])
def test_retry_of_refused_write_is_not_lost(shared_cluster: LocalCluster, is_delete_stamped: bool) -> None:
    """K1270."""
    with StampedClient(shared_cluster.nodes[0]) as client, StampedClient(shared_cluster.nodes[1]) as other_client:
        for key in range(700 + 10 * is_delete_stamped, 703 + 10 * is_delete_stamped):
            timestamp_micros = get_wall_micros()
            deletion = (
                client.stamp_statement(make_delete(key), timestamp_micros=timestamp_micros)
                if is_delete_stamped
                else client.make_unstamped_frame(make_delete(key))
            )
            insertion = client.stamp_statement(make_insert(key, "last"), timestamp_micros=timestamp_micros)
            client.send_bytes(deletion[0] + insertion[0])
            if (outcome := get_outcome(insertion[1])) != ACKNOWLEDGED:
                retry = other_client.send_statement(make_insert(key, "last"), timestamp_micros=timestamp_micros)
                outcome = get_outcome(retry)
            check_pair(shared_cluster, key, [get_outcome(deletion[1]), outcome], [("last",)])


def test_retry_of_delete_does_not_undo_tied_insert(shared_cluster: LocalCluster) -> None:
    """K1270. The first attempt of the DELETE fails, here for its consistency level, and the INSERT follows it."""
    with StampedClient(shared_cluster.nodes[0]) as client, StampedClient(shared_cluster.nodes[1]) as other_client:
        timestamp_micros = get_wall_micros()
        first_attempt = client.send_statement(make_delete(720), ConsistencyLevel.SERIAL, timestamp_micros)
        assert get_outcome(first_attempt) != ACKNOWLEDGED
        client.execute_statement(make_insert(720, "last"), timestamp_micros=timestamp_micros)
        get_outcome(other_client.send_statement(make_delete(720), timestamp_micros=timestamp_micros))
    check_promise(run_statement(shared_cluster, 0, make_select(720)), [("last",)], "the row after the retry")


def test_overlapping_attempt_does_not_undo_write_with_its_timestamp(shared_cluster: LocalCluster) -> None:
    """K1273."""
    with StampedClient(shared_cluster.nodes[0]) as client, StampedClient(shared_cluster.nodes[0]) as other_client:
        for key in range(800, 805):
            timestamp_micros = get_wall_micros(0.8)  # All three attempts are held, and thus timely.
            futures = [
                client.send_statement(make_insert(key, value), timestamp_micros=timestamp_micros)
                for value in ("first", "last")
            ]
            send_pipeline(client, client.make_frame(Opcode.OPTIONS, b""))  # Its answer follows their arrival.
            get_outcome(other_client.send_statement(make_insert(key, "first"), timestamp_micros=timestamp_micros))
            check_pair(shared_cluster, key, [get_outcome(future) for future in futures], [("last",)])

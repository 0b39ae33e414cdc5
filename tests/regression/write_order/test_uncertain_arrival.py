"""Requests without a timestamp, whose arrival the kernel reports only as an upper bound."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from support.cluster import LocalCluster, open_cluster
from support.item_table import make_delete, make_insert, make_select, run_statement, start_item_cluster
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome, get_wall_micros

PAUSED_INDEX = 2
PAUSE_SECONDS = 0.3
MAX_TRIAL_COUNT = 10
UNAVAILABLE = 0x1000
OVERLOADED = 0x1001


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with open_cluster(tmp_path_factory.mktemp("uncertain_arrival") / "cluster") as cluster:
        start_item_cluster(cluster)
        run_statement(cluster, PAUSED_INDEX, make_insert(-1, "other"))
        yield cluster


@contextmanager
def pause_node(cluster: LocalCluster) -> Iterator[None]:
    cluster.pause_nodes(PAUSED_INDEX)
    try:
        yield
    finally:
        cluster.resume_nodes(PAUSED_INDEX)


def execute_after_pause(cluster: LocalCluster, *templates: str) -> tuple[int, list[object]]:
    """Sends the statements and a read at the end of a pause. Returns the wall time before that, and their outcomes.

    That time replaces {now}. The trial is repeated if the node sheds a statement, as it does after a long pause.
    """
    for _ in range(MAX_TRIAL_COUNT):
        with StampedClient(cluster.nodes[PAUSED_INDEX]) as client:
            with pause_node(cluster):
                time.sleep(PAUSE_SECONDS)
                now_micros = get_wall_micros()
                texts = [template.replace("{now}", str(now_micros)) for template in templates]
                requests = [client.make_unstamped_frame(text) for text in (*texts, make_select(-1))]
                client.send_bytes(b"".join(frame for frame, _ in requests))
            outcomes = [get_outcome(future) for _, future in requests[:-1]]
        if not any(getattr(outcome, "code", None) in (UNAVAILABLE, OVERLOADED) for outcome in outcomes):
            return now_micros, outcomes
        time.sleep(1)
    raise AssertionError(f"the node shed all {MAX_TRIAL_COUNT} trials: {outcomes}")


def test_explicit_timestamp_of_sending_is_accepted(shared_cluster: LocalCluster) -> None:
    """K1300."""
    _, outcomes = execute_after_pause(shared_cluster, make_insert(1, "new") + " USING TIMESTAMP {now}")
    check_promise(outcomes, [ACKNOWLEDGED], "TS.2: the outcome")


def test_version_does_not_precede_sending(shared_cluster: LocalCluster) -> None:
    """K1300. The TTL and the time in the history of a table derive from the version."""
    send_micros, outcomes = execute_after_pause(shared_cluster, make_insert(2, "new"))
    assert outcomes == [ACKNOWLEDGED]
    [(version_micros,)] = run_statement(shared_cluster, 0, "SELECT writetime(value) FROM app.items WHERE id = 2")
    assert version_micros >= send_micros


def test_writes_of_one_connection_do_not_conflict(shared_cluster: LocalCluster) -> None:
    _, outcomes = execute_after_pause(shared_cluster, *(make_insert(3, str(index)) for index in range(50)))
    check_promise(outcomes, [ACKNOWLEDGED] * 50, "the outcomes")
    check_promise(run_statement(shared_cluster, 0, make_select(3)), [("49",)], "P9: the row")


@pytest.mark.parametrize(("first_key", "condition"), [(10, ""), (20, " IF NOT EXISTS")])
def test_insert_of_closed_connection_loses_to_later_delete(
    shared_cluster: LocalCluster, first_key: int, condition: str
) -> None:
    """K1302. The kernel dates the INSERT by the arrival of the FIN."""
    keys = range(first_key, first_key + 3)
    for key in keys:
        with StampedClient(shared_cluster.nodes[PAUSED_INDEX]) as client, pause_node(shared_cluster):
            client.send_bytes(client.make_unstamped_frame(make_insert(key, "deleted") + condition)[0])
            time.sleep(0.1)
            run_statement(shared_cluster, 0, make_delete(key))
            client.close()
        time.sleep(1.5)  # The INSERT has no answer to wait for.
    for key in keys:
        check_promise(run_statement(shared_cluster, 0, make_select(key)), [], f"P9: the deleted row {key}")

"""Requests without a timestamp, whose arrival the kernel reports only as an upper bound."""

import time
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any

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
DEADLINE_MESSAGE = "did not confirm the write in time"
REFUSAL_MESSAGE = "It was not executed"
TRIAL_KEY_COUNT = 8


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


def is_shed(outcome: object) -> bool:
    return getattr(outcome, "code", None) in (UNAVAILABLE, OVERLOADED)


def is_any_shed(outcomes: list[object]) -> bool:
    return any(is_shed(outcome) for outcome in outcomes)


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
        if not is_any_shed(outcomes):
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


def send_unstamped(client: StampedClient, *texts: str) -> list[Future[Any]]:
    requests = [client.make_unstamped_frame(text) for text in texts]
    client.send_bytes(b"".join(frame for frame, _ in requests))
    return [future for _, future in requests]


def test_bulk_load_of_several_connections_succeeds(shared_cluster: LocalCluster) -> None:
    """The intervals of all writes overlap, and so do their cells, but each order gives the same data."""
    columns = "id int, c int, label text STATIC, members set<int> STATIC, PRIMARY KEY (id, c)"
    run_statement(shared_cluster, PAUSED_INDEX, f"CREATE TABLE IF NOT EXISTS app.bulk ({columns})")
    run_statement(shared_cluster, PAUSED_INDEX, "SELECT c FROM app.bulk WHERE id = 0")
    node = shared_cluster.nodes[PAUSED_INDEX]
    for key in range(MAX_TRIAL_COUNT):
        with StampedClient(node) as first_client, StampedClient(node) as second_client:
            writes = []
            with pause_node(shared_cluster):
                time.sleep(0.1)
                for index in range(40):
                    writes += send_unstamped(
                        second_client if index % 2 else first_client,
                        f"INSERT INTO app.bulk (id, c, label) VALUES ({key}, {index}, 'equal')",
                        f"UPDATE app.bulk SET members = members + {{{index}}} WHERE id = {key}",
                    )
            outcomes = [get_outcome(write) for write in writes]
        if not is_any_shed(outcomes):
            break
        # The stall that sheds some writes can make others miss their deadline. It justifies no other error.
        errors = [outcome for outcome in outcomes if outcome != ACKNOWLEDGED and not is_shed(outcome)]
        unexpected_errors = [error for error in errors if DEADLINE_MESSAGE not in str(error)]
        check_promise(unexpected_errors, [], f"the errors beside the shed writes of partition {key}")
        time.sleep(1)
    check_promise(outcomes, [ACKNOWLEDGED] * len(writes), "the outcomes")


@pytest.mark.parametrize(
    ("key", "assignment", "condition", "removal_condition"),
    [
        (1, "l + [7]", "", ""),
        (2, "[1, 7]", "", ""),
        (3, "l + [7]", " IF EXISTS", ""),
        (4, "l + [7]", "", " IF EXISTS"),
    ],
)
def test_list_write_does_not_undo_later_removal(
    shared_cluster: LocalCluster, key: int, assignment: str, condition: str, removal_condition: str
) -> None:
    """K1306. The removal finds no element, so it stores nothing."""
    run_statement(shared_cluster, 0, "CREATE TABLE IF NOT EXISTS app.lists (id int PRIMARY KEY, l list<int>)")
    run_statement(shared_cluster, PAUSED_INDEX, f"INSERT INTO app.lists (id, l) VALUES ({key}, [1])")
    with StampedClient(shared_cluster.nodes[PAUSED_INDEX]) as client:
        with pause_node(shared_cluster):
            [write] = send_unstamped(client, f"UPDATE app.lists SET l = {assignment} WHERE id = {key}{condition}")
            time.sleep(0.1)
            run_statement(shared_cluster, 0, f"UPDATE app.lists SET l = l - [7] WHERE id = {key}{removal_condition}")
            send_unstamped(client, make_select(-1))
        get_outcome(write)
    rows = run_statement(shared_cluster, 0, f"SELECT l FROM app.lists WHERE id = {key}")
    check_promise(rows, [([1],)], "P9.1: the list after the removal")


def delete_behind_inserts(
    cluster: LocalCluster, keys: range, delete_index: int, is_delete_stamped: bool
) -> list[tuple[object, object]]:
    """Sends an INSERT and, 0.2 s later, a DELETE of each key to paused nodes. Returns both outcomes for each key."""
    paused_indexes = {PAUSED_INDEX, delete_index}
    for index in paused_indexes:
        run_statement(cluster, index, make_insert(-1, "other"))
    with (
        StampedClient(cluster.nodes[PAUSED_INDEX]) as insert_client,
        StampedClient(cluster.nodes[delete_index]) as delete_client,
    ):
        cluster.pause_nodes(*paused_indexes)
        try:
            inserts = send_unstamped(insert_client, *(make_insert(key, "deleted") for key in keys))
            time.sleep(0.2)
            if is_delete_stamped:
                deletes = [delete_client.send_statement(make_delete(key)) for key in keys]
            else:
                deletes = send_unstamped(delete_client, *(make_delete(key) for key in keys))
            for client in (delete_client, insert_client):
                time.sleep(0.05)
                send_unstamped(client, make_select(-1))
            time.sleep(0.1)
        finally:
            cluster.resume_nodes(*paused_indexes)
        return [(get_outcome(insert), get_outcome(delete)) for insert, delete in zip(inserts, deletes, strict=True)]


@pytest.mark.parametrize(
    ("first_key", "delete_index", "is_delete_stamped"),
    [(100, PAUSED_INDEX, False), (200, 1, False), (300, PAUSED_INDEX, True)],
)
def test_insert_does_not_undo_later_delete_that_waited_too(
    shared_cluster: LocalCluster, first_key: int, delete_index: int, is_delete_stamped: bool
) -> None:
    """K1307. The request behind the INSERT arrives last, so the INSERT has the higher version.

    The DELETE must win, or be refused without effect. A trial in which no key has either outcome, as after shedding,
    is repeated with new keys.
    """
    for trial_index in range(MAX_TRIAL_COUNT):
        trial_key = first_key + trial_index * TRIAL_KEY_COUNT
        keys = range(trial_key, trial_key + TRIAL_KEY_COUNT)
        outcomes = delete_behind_inserts(shared_cluster, keys, delete_index, is_delete_stamped)
        expected_rows: dict[int, list[tuple[str]]] = {}
        for key, (insert_outcome, delete_outcome) in zip(keys, outcomes, strict=True):
            if delete_outcome == ACKNOWLEDGED:
                expected_rows[key] = []
            elif insert_outcome == ACKNOWLEDGED and REFUSAL_MESSAGE in str(delete_outcome):
                expected_rows[key] = [("deleted",)]
        if expected_rows:
            rows = {key: run_statement(shared_cluster, 0, make_select(key)) for key in expected_rows}
            check_promise(rows, expected_rows, "P9.1: the rows after acknowledged and refused DELETEs")
            return
        time.sleep(1)
    raise AssertionError(f"no key has a definite result in {MAX_TRIAL_COUNT} trials; the last outcomes: {outcomes}")

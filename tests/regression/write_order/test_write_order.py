"""A delayed write neither undoes a later one, nor is acknowledged if it may have started after it (P6, P9)."""

import struct
import time
from collections.abc import Iterator
from contextlib import ExitStack

import pytest
from cassandra import ConsistencyLevel

from support.cluster import LocalCluster, open_cluster
from support.item_table import (
    make_delete,
    make_insert,
    make_select,
    open_calibrated_client,
    run_statement,
    start_item_cluster,
)
from support.native_client import ErrorCode, Opcode, encode_long_string
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, StampedClient, get_outcome, get_wall_micros


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with open_cluster(tmp_path_factory.mktemp("order") / "cluster") as cluster:
        start_item_cluster(cluster, wan="reference")
        time.sleep(4)  # A node refuses every write that was stamped before it started.
        yield cluster


def send_read(client: StampedClient, timestamp_micros: int | None = None) -> None:
    client.send_statement(make_select(-1), ConsistencyLevel.LOCAL_ONE, timestamp_micros)


def check_insert_loses(cluster: LocalCluster, client: StampedClient, key: int, delay_seconds: float) -> None:
    """Stamps an INSERT, has the row deleted, and sends the INSERT when it is `delay_seconds` old."""
    send_time = time.monotonic() + delay_seconds
    frame, insertion = client.stamp_statement(make_insert(key, "old"))
    run_statement(cluster, 1, make_delete(key))
    time.sleep(max(0, send_time - time.monotonic()))
    client.send_bytes(frame)
    get_outcome(insertion)
    check_promise(run_statement(cluster, 1, make_select(key)), [], "the deleted row")


@pytest.mark.parametrize("wan", ["none", "reference"])
def test_attempt_that_is_stamped_just_before_a_delete_loses(new_cluster: LocalCluster, wan: str) -> None:
    """K1."""
    start_item_cluster(new_cluster, wan=wan)
    time.sleep(2)
    with ExitStack() as stack:
        clients = [stack.enter_context(open_calibrated_client(new_cluster, index)) for index in range(3)]
        for key in range(18):
            inserter, deleter = clients[key % 3], clients[key // 3 % 3]
            frame, insertion = inserter.stamp_statement(make_insert(key, "old"))
            time.sleep(0.002)
            deletion = deleter.send_statement(make_delete(key))
            time.sleep(0.03)
            inserter.send_bytes(frame)
            get_outcome(insertion)
            if get_outcome(deletion) != ACKNOWLEDGED:
                run_statement(new_cluster, 0, make_delete(key))
    check_promise(run_statement(new_cluster, 0, "SELECT id FROM app.items"), [], "the deleted rows")


@pytest.mark.parametrize("delay_seconds", [3, 9])
def test_lasting_delay_undoes_no_delete(shared_cluster: LocalCluster, delay_seconds: int) -> None:
    """K2."""
    with open_calibrated_client(shared_cluster, 0) as client:
        for _ in range(100):
            send_read(client, get_wall_micros(-delay_seconds))
            time.sleep(0.1)
        check_insert_loses(shared_cluster, client, delay_seconds, delay_seconds)


def test_constant_delay_of_minutes_undoes_no_delete(shared_cluster: LocalCluster) -> None:
    run_statement(shared_cluster, 1, make_delete(19))
    with open_calibrated_client(shared_cluster, 0) as client:
        for _ in range(40):
            send_read(client, get_wall_micros(-120))
            time.sleep(0.1)
        get_outcome(client.send_statement(make_insert(19, "old"), timestamp_micros=get_wall_micros(-120)))
    check_promise(run_statement(shared_cluster, 1, make_select(19)), [], "the deleted row")


def test_growing_delay_undoes_no_delete(shared_cluster: LocalCluster) -> None:
    """K2."""
    with open_calibrated_client(shared_cluster, 0) as client:
        for index in range(200):
            send_read(client, get_wall_micros(-0.002 * index))
            time.sleep(0.1)
        check_insert_loses(shared_cluster, client, 10, 0.4)


@pytest.mark.parametrize(
    ("resent_statement", "later_statement", "expected_rows"),
    [(make_insert(11, "old"), make_delete(11), []), ("TRUNCATE app.items", make_insert(11, "new"), [("new",)])],
    ids=["insert", "truncate"],
)
@pytest.mark.parametrize("age_seconds", [8, 40, 3600])
def test_resend_on_new_connection_has_no_effect(
    shared_cluster: LocalCluster, resent_statement: str, later_statement: str, expected_rows: object, age_seconds: int
) -> None:
    """K3."""
    run_statement(shared_cluster, 0, later_statement)
    with StampedClient(shared_cluster.nodes[1]) as client:
        get_outcome(client.send_statement(resent_statement, timestamp_micros=get_wall_micros(-age_seconds)))
    check_promise(run_statement(shared_cluster, 0, make_select(11)), expected_rows, "the row after the resend")


@pytest.mark.parametrize("is_in_burst", [False, True])
def test_write_after_backward_step_wins_or_fails(shared_cluster: LocalCluster, is_in_burst: bool) -> None:
    """K4. The clock returns while the write waits, or the step is as long as the pause between two bursts."""
    with open_calibrated_client(shared_cluster, 0) as client:
        for _ in range(30):
            time.sleep(0.002)
            send_read(client, last_micros := get_wall_micros())
        time.sleep(0.1)
        run_statement(shared_cluster, 1, make_insert(12, "first"))
        write = client.send_statement(make_insert(12, "second"), timestamp_micros=last_micros + 1000)
        for index in range(2, 20):
            send_read(client, last_micros + 1000 * index if is_in_burst else None)
            time.sleep(0.001)
        expected_value = "second" if get_outcome(write) == ACKNOWLEDGED else "first"
    check_promise(run_statement(shared_cluster, 1, make_select(12)), [(expected_value,)], "the last acknowledged value")


def test_idle_time_hides_no_delay(shared_cluster: LocalCluster) -> None:
    """K60. An allowance for drift of 200 ppm would move the second version by 2 ms."""
    leads_micros = []
    with open_calibrated_client(shared_cluster, 0) as client:
        for key, idle_seconds in ((13, 0), (14, 10)):
            time.sleep(idle_seconds + 0.5)
            timestamp_micros = get_wall_micros(-0.2)
            client.execute_statement(make_insert(key, "late"), timestamp_micros=timestamp_micros)
            [(version_micros,)] = client.execute_statement(f"SELECT WRITETIME(value) FROM app.items WHERE id = {key}")
            leads_micros.append(version_micros - timestamp_micros)
    check_promise(leads_micros[1] - leads_micros[0] < 1500, True, f"versions minus timestamps {leads_micros} agree")


@pytest.mark.parametrize("has_timestamp", [False, True])
def test_attempt_without_its_original_timestamp_is_a_new_write(
    shared_cluster: LocalCluster, has_timestamp: bool
) -> None:
    """K63. The further attempt of an INSERT has no timestamp, or one that its driver took after the DELETE."""
    insert = make_insert(15, "old")
    with open_calibrated_client(shared_cluster, 0) as client:
        body = encode_long_string(insert) + struct.pack(">HB", ConsistencyLevel.QUORUM, 0)
        frame, attempt = client.make_frame(Opcode.QUERY, body)
        run_statement(shared_cluster, 1, insert)
        run_statement(shared_cluster, 1, make_delete(15))
        if has_timestamp:
            frame, attempt = client.stamp_statement(insert)
        client.send_bytes(frame)
        expected_rows = [("old",)] if get_outcome(attempt) == ACKNOWLEDGED else []
    check_promise(run_statement(shared_cluster, 1, make_select(15)), expected_rows, "the row after the attempt")


def test_write_that_a_newer_one_has_overtaken_is_refused(shared_cluster: LocalCluster) -> None:
    """K37 and K133: the client's clock is behind, or the client stalled after stamping."""
    with StampedClient(shared_cluster.nodes[0]) as client:
        frame, write = client.stamp_statement(make_insert(17, "late"))
        run_statement(shared_cluster, 1, make_insert(17, "newer"))
        client.send_bytes(frame)
        outcome = get_outcome(write)
    check_promise(getattr(outcome, "code", outcome), ErrorCode.WRITE_TIMEOUT, "the answer to the late write")
    check_promise(run_statement(shared_cluster, 1, make_select(17)), [("newer",)], "the value")


@pytest.mark.parametrize("is_insert_late", [False, True])
def test_delete_beats_insert_with_the_same_timestamp(shared_cluster: LocalCluster, is_insert_late: bool) -> None:
    """K381. The two use different nodes, or the insert follows the delete's answer as a speculative attempt does."""
    keys = range(100, 112)
    with ExitStack() as stack:
        clients = [stack.enter_context(StampedClient(node)) for node in shared_cluster.nodes]
        for key in keys:
            deleter, inserter = clients[key % 3], clients[(key + 1 + key // 3 % 2) % 3]
            timestamp_micros = get_wall_micros()
            # Release 0.5 raised the version of each further request with the same timestamp.
            for _ in range(3):
                send_read(inserter, timestamp_micros)
            deletion = deleter.send_statement(make_delete(key), timestamp_micros=timestamp_micros)
            if is_insert_late:
                deletion.result(30)
            get_outcome(inserter.send_statement(make_insert(key, "tied"), timestamp_micros=timestamp_micros))
            deletion.result(30)
    check_promise([key for key in keys if run_statement(shared_cluster, 0, make_select(key))], [], "the deleted rows")


def test_late_delete_beats_insert_with_the_same_timestamp(shared_cluster: LocalCluster) -> None:
    """K1277. The reads that precede the INSERT on its connection are no attempts of the DELETE."""
    with StampedClient(shared_cluster.nodes[0]) as deleter, StampedClient(shared_cluster.nodes[1]) as inserter:
        timestamp_micros = get_wall_micros()
        for _ in range(3):
            send_read(inserter, timestamp_micros)
        inserter.execute_statement(make_insert(112, "tied"), timestamp_micros=timestamp_micros)
        time.sleep(0.2)
        outcome = get_outcome(deleter.send_statement(make_delete(112), timestamp_micros=timestamp_micros))
    check_promise(outcome, ACKNOWLEDGED, "the answer to the late DELETE")
    assert run_statement(shared_cluster, 0, make_select(112)) == []


def test_tied_writes_of_a_connection_are_ordered_as_sent_or_refused(shared_cluster: LocalCluster) -> None:
    statements = [
        *(make_insert(120, "first"), make_insert(120, "second")),
        *(make_insert(121, "deleted"), make_delete(121)),
        *(make_insert(123, "unrelated"), make_delete(122), make_insert(122, "last")),
    ]
    with StampedClient(shared_cluster.nodes[0]) as client:
        timestamp_micros = get_wall_micros(0.5)  # A stall of the client makes none of them late.
        futures = [client.send_statement(text, timestamp_micros=timestamp_micros) for text in statements]
        *outcomes, delete_outcome, insert_outcome = map(get_outcome, futures)
    check_promise(outcomes, [ACKNOWLEDGED] * len(outcomes), "the answers to the writes in order")
    # Held requests are released in any order, and the second of these two is refused.
    [refusal] = [outcome for outcome in (delete_outcome, insert_outcome) if outcome != ACKNOWLEDGED]
    check_promise("strictly increasing" in str(refusal), True, f"the error {refusal} names the remedy")
    expected_rows = {(120, "second"), (123, "unrelated")} | ({(122, "last")} if refusal is delete_outcome else set())
    rows = run_statement(shared_cluster, 1, "SELECT id, value FROM app.items WHERE id IN (120, 121, 122, 123)")
    check_promise(set(rows), expected_rows, "the rows")


def test_write_from_before_a_restart_gets_a_true_error(shared_cluster: LocalCluster) -> None:
    """K122. After a slow restart, the write is refused for its age instead."""
    shared_cluster.kill_nodes(2)
    timestamp_micros = get_wall_micros()
    shared_cluster.restart_nodes(2)
    run_statement(shared_cluster, 2, make_delete(-1))
    with StampedClient(shared_cluster.nodes[2]) as client:
        outcome = get_outcome(client.send_statement(make_insert(18, "old"), timestamp_micros=timestamp_micros))
    check_promise("was delayed" in str(outcome), True, f"the error {outcome} names the cause")

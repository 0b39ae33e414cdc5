"""Once a read has returned a write, that write loses to every later delete or TRUNCATE, and is not refused (P9)."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from cassandra import InvalidRequest
from cassandra.cluster import ResponseFuture, Session

from support.cluster import LocalCluster
from support.order_table import TRANSIENT_ERRORS, OrderTable, execute_until_success, wait_for_responses
from support.waiting import wait_until

MAX_FAILED_UPDATE_COUNT = 2


def read_local_keys(session: Session, table: OrderTable) -> list[int]:
    with suppress(*TRANSIENT_ERRORS):
        return [row.key for row in session.execute(f"SELECT key FROM {table.name}")]
    return []


def test_delete_after_read_wins_while_the_clock_is_uncertain(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=6, loop_count=1)
    table = OrderTable(new_cluster.connect_node(1))
    writer = new_cluster.connect_node(0)
    writer.execute(table.format_delete(-1))
    stop_event = threading.Event()

    def insert_rows() -> None:
        keys = itertools.takewhile(lambda _: not stop_event.wait(0.01), itertools.count())
        wait_for_responses([writer.execute_async(table.format_insert(key, 1)) for key in keys])

    def delete_visible_rows() -> list[int]:
        deleted_keys = []
        while not stop_event.wait(0.01):
            if keys := read_local_keys(table.session, table):
                execute_until_success(table.session, f"DELETE FROM {table.name} WHERE key IN {(-1, *keys)}")
                deleted_keys += keys
        return deleted_keys

    with ThreadPoolExecutor() as executor:
        inserts, deletes = executor.submit(insert_rows), executor.submit(delete_visible_rows)
        # Replies from the time servers take this long, so the node's upper bound on the time is that far ahead.
        try:
            for partition_seconds in (1.2, 1.5, 1.7, 1.9):
                new_cluster.partition_nodes(0)
                time.sleep(partition_seconds)
                new_cluster.heal_partitions()
                time.sleep(1)
        finally:
            stop_event.set()
    inserts.result()
    deleted_keys = deletes.result()
    assert deleted_keys
    assert len(deleted_keys) == len(set(deleted_keys)), "a row was visible again after its delete"
    assert not table.read_values().keys() & set(deleted_keys)


def truncate_partly_visible_update(cluster: LocalCluster, table: OrderTable, writer: Session) -> bool:
    """Returns False if the update has failed before a row became visible, as it can after a stall."""
    execute_until_success(writer, f"DELETE FROM {table.name} WHERE key IN {tuple(range(100))}")
    # Only the shards whose home replica is the coordinator's neighbor can be written.
    cluster.partition_nodes(0, peers=(1, 2, 4, 5), direction="outgoing")
    update = writer.execute_async(f"UPDATE {table.name} SET value = 1 WHERE key IN {tuple(range(100))}")
    errors: list[Exception] = []
    update.add_errback(errors.append)
    wait_until(lambda: errors or read_local_keys(table.session, table), "a row is visible, or the update has failed")
    is_visible = not errors or bool(read_local_keys(table.session, table))
    execute_until_success(table.session, f"TRUNCATE {table.name}")
    cluster.heal_partitions()
    wait_for_responses([update])
    assert table.read_values() == {}
    return is_visible


def test_partly_visible_update_does_not_return_after_truncate(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=6, loop_count=1)
    table = OrderTable(new_cluster.connect_node(1))
    writer = new_cluster.connect_node(0)
    failed_update_count = 0
    for _ in range(3):
        while not truncate_partly_visible_update(new_cluster, table, writer):
            failed_update_count += 1
            assert failed_update_count <= MAX_FAILED_UPDATE_COUNT


def send_logged_batches(writer: Session, table: OrderTable, first_keys: range) -> dict[int, ResponseFuture]:
    """Each batch inserts one of `first_keys` and the next key."""
    batches = {}
    for key in first_keys:
        parts = f"{table.format_insert(key, 1)}; {table.format_insert(key + 1, 1)}"
        batches[key] = writer.execute_async(f"BEGIN BATCH {parts} APPLY BATCH")
        time.sleep(0.02)
    return batches


def test_logged_batch_that_a_read_returned_is_not_refused_after_drop(new_cluster: LocalCluster) -> None:
    new_cluster.start(node_count=6, loop_count=1)
    table = OrderTable(new_cluster.connect_node(1))
    writer = new_cluster.connect_node(2)
    writer.execute(table.format_delete(-1))
    # The intents of a batch are durable after one delay and its parts after two, so the drop meets it between them.
    new_cluster.degrade_nodes(2, delay=300)
    for batch in send_logged_batches(writer, table, range(-100, 0, 2)).values():
        batch.result()  # The delay alone causes no error.

    visible_keys: set[int] = set()
    stop_event = threading.Event()

    def read_visible_keys() -> None:
        with suppress(InvalidRequest):
            while not stop_event.wait(0.01):
                visible_keys.update(key for key in read_local_keys(table.session, table) if key >= 0)

    with ThreadPoolExecutor(1) as executor:
        reads = executor.submit(read_visible_keys)
        try:
            batches = send_logged_batches(writer, table, range(0, 100, 2))
            while not visible_keys and len(batches) < 500:
                batches |= send_logged_batches(writer, table, range(2 * len(batches), 2 * len(batches) + 10, 2))
            execute_until_success(table.session, f"DROP TABLE IF EXISTS {table.name}")
        finally:
            stop_event.set()
    reads.result()
    assert visible_keys
    outcomes = set()
    for key, batch in batches.items():
        try:
            batch.result()
        except InvalidRequest:
            assert visible_keys.isdisjoint((key, key + 1)), f"the visible batch of key {key} was refused"
        except TRANSIENT_ERRORS as error:
            outcomes.add(type(error).__name__)
    # The batches that were committed when the fence arrived may have been visible.
    assert "WriteTimeout" in outcomes

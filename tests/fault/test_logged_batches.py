"""Logged batches across partitions take effect entirely or not at all when their entry node is killed."""

import collections
import itertools
import threading
from collections.abc import Iterator

import pytest
from cassandra import ConsistencyLevel, InvalidRequest
from cassandra.cluster import Session
from cassandra.query import BatchStatement, SimpleStatement

from support.cluster import BINARY, REPLICATION, LocalCluster
from support.waiting import wait_until

TABLES = ("shop.orders", "shop.invoices")
PARTITIONS_PER_TABLE = 4
PART_COUNT = len(TABLES) * PARTITIONS_PER_TABLE
CONCURRENCY = 40


class BatchLoad:
    """Keeps CONCURRENCY default batches in flight, and stops at the first error of each."""

    def __init__(self, session: Session, numbers: Iterator[int]) -> None:
        self.session = session
        self.inserts = [session.prepare(f"INSERT INTO {table} (number, part) VALUES (?, ?)") for table in TABLES]
        self.numbers = numbers
        self.acknowledged_numbers: set[int] = set()
        self.errors: list[Exception] = []
        for index in range(CONCURRENCY):
            # Staggered, so that the batches are in different phases at any time.
            threading.Timer(index * 0.005, self.send_batch).start()

    def send_batch(self) -> None:
        number = next(self.numbers)
        batch = BatchStatement()
        for insert, part in itertools.product(self.inserts, range(PARTITIONS_PER_TABLE)):
            batch.add(insert, (number, part))
        self.session.execute_async(batch).add_callbacks(self.handle_success, self.errors.append, (number,))

    def handle_success(self, _rows: object, number: int) -> None:
        self.acknowledged_numbers.add(number)
        self.send_batch()


def count_parts(session: Session) -> collections.Counter[int]:
    """Returns the number of stored partitions of each batch."""
    queries = [
        SimpleStatement(f"SELECT number FROM {name}", consistency_level=ConsistencyLevel.QUORUM) for name in TABLES
    ]
    return collections.Counter(row.number for query in queries for row in session.execute(query))


def create_tables(session: Session) -> None:
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    for table in TABLES:
        session.execute(f"CREATE TABLE {table} (number int, part int, PRIMARY KEY ((number, part)))")


def kill_entry_node(cluster: LocalCluster, observer: Session, numbers: Iterator[int]) -> bool:
    """Kills node 0 under load. Returns whether the other nodes then committed a batch of which no part was written."""
    load = BatchLoad(cluster.connect_node(0), numbers)
    wait_until(lambda: len(load.acknowledged_numbers) > 3 * CONCURRENCY, "batches are acknowledged")
    cluster.kill_nodes(0)
    wait_until(lambda: len(load.errors) == CONCURRENCY, "the batches in flight have failed")
    initial_counts = count_parts(observer)
    assert all(initial_counts[number] == PART_COUNT for number in load.acknowledged_numbers)
    try:
        return wait_until(lambda: len(count_parts(observer)) > len(initial_counts), "a batch is recovered", 40)
    except TimeoutError:
        return False
    finally:
        cluster.restart_nodes(0)


def test_replicas_finish_the_batches_of_a_killed_entry_node(new_cluster: LocalCluster) -> None:
    new_cluster.start(wan="reference")
    session = new_cluster.connect_node(1)
    create_tables(session)
    numbers = itertools.count()
    # A kill can miss the interval between the last intent and the first part of every batch in flight.
    assert any(kill_entry_node(new_cluster, session, numbers) for _ in range(3))
    wait_until(lambda: set(count_parts(session).values()) == {PART_COUNT}, "all batches are complete")
    new_cluster.verify_replicas()


def test_logged_batch_is_refused_until_format_2_is_active(new_cluster: LocalCluster) -> None:
    new_cluster.start(binary=BINARY)  # With an explicit binary, a cluster starts in format 1.
    session = new_cluster.connect_node(0)
    create_tables(session)
    batch = BatchStatement()
    for table in TABLES:
        batch.add(f"INSERT INTO {table} (number, part) VALUES (1, 1)")
    with pytest.raises(InvalidRequest, match="upgrade finalize"):
        session.execute(batch)
    assert not count_parts(session)
    new_cluster.run_admin("upgrade", "finalize")
    wait_until(lambda: session.execute(batch) is not None, "the batch is accepted", ignored_errors=(InvalidRequest,))
    assert count_parts(session) == {1: len(TABLES)}

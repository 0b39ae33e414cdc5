"""Logged batches whose partitions can be counted."""

import collections
import itertools
import threading
from collections.abc import Iterator

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import BatchStatement, SimpleStatement

from support.cluster import REPLICATION

TABLES = ("orders", "invoices")
PARTITIONS_PER_TABLE = 4
PART_COUNT = len(TABLES) * PARTITIONS_PER_TABLE
CONCURRENCY = 40


class BatchLoad:
    """Keeps CONCURRENCY default batches in flight, and stops at the first error of each or when its session closes."""

    def __init__(self, session: Session, numbers: Iterator[int]) -> None:
        self.session = session
        self.inserts = [session.prepare(f"INSERT INTO shop.{table} (number, part) VALUES (?, ?)") for table in TABLES]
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


def count_parts(session: Session, keyspace: str = "shop") -> collections.Counter[int]:
    """Returns the number of stored partitions of each batch."""
    queries = [
        SimpleStatement(f"SELECT number FROM {keyspace}.{name}", consistency_level=ConsistencyLevel.QUORUM)
        for name in TABLES
    ]
    return collections.Counter(row.number for query in queries for row in session.execute(query))


def create_tables(session: Session) -> None:
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    for table in TABLES:
        session.execute(f"CREATE TABLE shop.{table} (number int, part int, PRIMARY KEY ((number, part)))")

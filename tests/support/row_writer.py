"""A workload for disk fault tests: inserts distinct rows and remembers which of them were acknowledged."""

import itertools
import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from cassandra import ConsistencyLevel, DriverException
from cassandra.cluster import NoHostAvailable, Session
from cassandra.connection import ConnectionException
from cassandra.protocol import ErrorMessage
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.waiting import wait_until

REQUEST_ERRORS = (DriverException, NoHostAvailable, ConnectionException, ErrorMessage)
KEYSPACE = "disk_test"
# The smallest memory limit for two loops. With it, a few megabytes of rows cause a flush.
SMALL_MEMORY_MIB = 120


def make_value(key: int, size_bytes: int) -> bytes:
    return random.Random(f"{key}/{size_bytes}").randbytes(size_bytes)


def execute_until_success(session: Session, statement: str) -> None:
    wait_until(lambda: [session.execute(statement)], f"`{statement}` succeeds", ignored_errors=REQUEST_ERRORS)


def create_table(session: Session, name: str) -> None:
    execute_until_success(session, f"CREATE TABLE IF NOT EXISTS {KEYSPACE}.{name} (key int PRIMARY KEY, value blob)")


class RowWriter:
    """Thread-safe."""

    def __init__(self, session: Session, table: str = "rows", value_bytes: int = 100) -> None:
        self.acknowledged_keys: set[int] = set()
        self._table = f"{KEYSPACE}.{table}"
        self._value_bytes = value_bytes
        self._keys = itertools.count()
        execute_until_success(session, f"CREATE KEYSPACE IF NOT EXISTS {KEYSPACE} WITH replication = {REPLICATION}")
        create_table(session, table)

    def try_write(self, session: Session) -> bool:
        """Returns whether a new row was acknowledged."""
        key = next(self._keys)
        try:
            statement = f"INSERT INTO {self._table} (key, value) VALUES (%s, %s)"
            session.execute(statement, (key, make_value(key, self._value_bytes)))
        except REQUEST_ERRORS:
            return False
        self.acknowledged_keys.add(key)
        return True

    def write_rows(self, session: Session, row_count: int) -> None:
        for _ in range(row_count):
            wait_until(lambda: self.try_write(session), "a write is acknowledged")

    def write_rows_concurrently(self, session: Session, row_count: int) -> None:
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(lambda _: self.write_rows(session, 1), range(row_count)))

    @contextmanager
    def write_in_background(self, sessions: list[Session]) -> Iterator[None]:
        """Writes on one thread per element of `sessions`."""
        stop = threading.Event()

        def write_until_stopped(session: Session) -> None:
            while not stop.is_set():
                if not self.try_write(session):
                    stop.wait(0.02)

        threads = [threading.Thread(target=write_until_stopped, args=(session,)) for session in sessions]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop.set()
            for thread in threads:
                thread.join()

    def check_rows(self, cluster: LocalCluster, index: int) -> None:
        """Asserts that the first successful strong scan through node `index` returns every acknowledged row."""
        statement = SimpleStatement(f"SELECT key, value FROM {self._table}", consistency_level=ConsistencyLevel.QUORUM)

        def scan_table() -> list[dict[int, bytes]]:
            session = cluster.connect_node(index)
            try:
                return [{row.key: row.value for row in session.execute(statement)}]
            finally:
                session.cluster.shutdown()

        [rows] = wait_until(scan_table, f"node {index} answers a scan", ignored_errors=REQUEST_ERRORS)
        assert self.acknowledged_keys - rows.keys() == set(), "acknowledged rows are missing"
        assert [key for key, value in rows.items() if value != make_value(key, self._value_bytes)] == []

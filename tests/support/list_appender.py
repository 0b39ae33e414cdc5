"""A workload whose statement is not idempotent, so that it shows both failed and repeated requests."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION

WRITER_COUNT = 9


def create_table(session: Session) -> None:
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.orders (id int PRIMARY KEY, items list<int>)")


@contextmanager
def append_in_background(sessions: list[Session]) -> Iterator[None]:
    """Asserts on exit that no append failed, and that each list holds every appended item once."""
    create_table(sessions[0])
    statements = [session.prepare("UPDATE shop.orders SET items = items + ? WHERE id = ?") for session in sessions]
    errors: list[Exception] = []
    append_counts = [0] * WRITER_COUNT
    is_stopping = threading.Event()

    def append_items(writer_index: int) -> None:
        session, append = sessions[writer_index % len(sessions)], statements[writer_index % len(sessions)]
        try:
            while not is_stopping.wait(0.005):
                session.execute(append, ([append_counts[writer_index]], writer_index))
                append_counts[writer_index] += 1
        except Exception as error:
            errors.append(error)

    writers = [threading.Thread(target=append_items, args=(index,)) for index in range(WRITER_COUNT)]
    for writer in writers:
        writer.start()
    try:
        yield
    finally:
        is_stopping.set()
        for writer in writers:
            writer.join()

    assert errors == [], [f"{error!r} {getattr(error, 'errors', '')}" for error in errors]
    rows = sessions[0].execute(SimpleStatement("SELECT * FROM shop.orders", consistency_level=ConsistencyLevel.QUORUM))
    lists = {row.id: row.items for row in rows}
    assert lists == {index: list(range(count)) for index, count in enumerate(append_counts)}

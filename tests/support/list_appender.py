"""A workload whose statement is not idempotent, so that it shows both failed and repeated requests."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from cassandra import ConsistencyLevel, OperationTimedOut
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION

WRITER_COUNT = 9
# Half of the driver's request timeout. By the time of the timeout, a roll may have replaced the coordinator's process.
HOST_LOOKUP_DELAY_SECONDS = 5


def create_table(session: Session) -> None:
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.orders (id int PRIMARY KEY, items list<int>)")


@contextmanager
def append_in_background(sessions: list[Session], list_exempt_hosts: Callable[[], set[str]] = set) -> Iterator[None]:
    """Asserts on exit that no append failed, and that each list holds every appended item once.

    One append of each writer may get no answer, if `list_exempt_hosts` returns its coordinator's address while it is
    pending. Its item may then be missing from the list.
    """
    create_table(sessions[0])
    statements = [session.prepare("UPDATE shop.orders SET items = items + ? WHERE id = ?") for session in sessions]
    errors: list[Exception] = []
    append_counts = [0] * WRITER_COUNT
    unanswered_items: list[set[int]] = [set() for _ in range(WRITER_COUNT)]
    is_stopping = threading.Event()

    def append_item(writer_index: int, item: int) -> None:
        session, append = sessions[writer_index % len(sessions)], statements[writer_index % len(sessions)]
        is_done = threading.Event()
        future = session.execute_async(append, ([item], writer_index))
        future.add_callbacks(lambda _: is_done.set(), lambda _: is_done.set())
        exempt_hosts = set() if is_done.wait(HOST_LOOKUP_DELAY_SECONDS) else list_exempt_hosts()
        try:
            future.result()
        except OperationTimedOut as error:
            if unanswered_items[writer_index] or not error.last_host or error.last_host.address not in exempt_hosts:
                raise
            unanswered_items[writer_index].add(item)

    def append_items(writer_index: int) -> None:
        try:
            while not is_stopping.wait(0.005):
                append_item(writer_index, append_counts[writer_index])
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
    missing_items = [items.difference(lists.get(index, [])) for index, items in enumerate(unanswered_items)]
    assert lists == {
        index: [item for item in range(count) if item not in missing_items[index]]
        for index, count in enumerate(append_counts)
    }

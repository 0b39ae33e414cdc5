"""A consumer of a change feed, which sends the queries of ScyllaDB's libraries through the stock Python driver."""

import time
from contextlib import suppress
from typing import Any

from cassandra import OperationTimedOut, ReadTimeout, Unavailable
from cassandra.cluster import NoHostAvailable, Session
from cassandra.connection import ConnectionException
from cassandra.util import max_uuid_from_time

from support.waiting import wait_until

Change = dict[str, Any]

STREAMS_PER_QUERY = 64
# A window that ends earlier than this is refused at once.
MIN_LAG_SECONDS = 11


def list_streams(session: Session) -> list[bytes]:
    query = "SELECT min(time) FROM system_distributed.cdc_generation_timestamps WHERE key = 'timestamps' AND time > 0"
    generation = session.execute(query).one()[0]
    statement = session.prepare("SELECT streams FROM system_distributed.cdc_streams_descriptions_v2 WHERE time = ?")
    return [stream for row in session.execute(statement, (generation,)) for stream in row.streams]


class FeedConsumer:
    """Reads consecutive windows. `changes` has the rows of each stream in their order."""

    def __init__(self, session: Session, table: str, start_seconds: float) -> None:
        self.changes: list[Change] = []
        self._session = session
        self._statement = session.prepare(
            f'SELECT * FROM {table}_scylla_cdc_log WHERE "cdc$stream_id" IN ? AND "cdc$time" > ? AND "cdc$time" <= ? '
            "BYPASS CACHE"
        )
        self._statement.fetch_size = 50
        streams = list_streams(session)
        self._cursor_seconds = {
            tuple(streams[index : index + STREAMS_PER_QUERY]): start_seconds
            for index in range(0, len(streams), STREAMS_PER_QUERY)
        }

    def get_position_seconds(self) -> float:
        return min(self._cursor_seconds.values())

    def read_window(self, streams: tuple[bytes, ...], start_seconds: float, end_seconds: float) -> list[Change]:
        bounds = (max_uuid_from_time(start_seconds), max_uuid_from_time(end_seconds))
        result = self._session.execute(self._statement, (streams, *bounds))
        return [dict(zip(result.column_names, row, strict=True)) for row in result]

    def advance_cursors(self) -> None:
        """Tries one window of each group of streams."""
        for streams, start_seconds in list(self._cursor_seconds.items()):
            end_seconds = time.time() - MIN_LAG_SECONDS
            # Shards close their timestamps in steps, so the latest window may never be complete.
            end_seconds = min(end_seconds, max(start_seconds + 5, end_seconds - 15))
            if end_seconds <= start_seconds:
                continue
            with suppress(Unavailable, ReadTimeout, OperationTimedOut, NoHostAvailable, ConnectionException):
                self.changes += self.read_window(streams, start_seconds, end_seconds)
                self._cursor_seconds[streams] = end_seconds

    def read_until(self, end_seconds: float) -> None:
        def has_reached_end() -> bool:
            self.advance_cursors()
            return self.get_position_seconds() >= end_seconds

        wait_until(has_reached_end, "the feed is complete", 120)

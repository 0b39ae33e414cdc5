"""Sends each request exactly once to one node through the stock Python driver, and records its outcome."""

import logging
import random
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cassandra
from cassandra.cluster import Cluster, NoHostAvailable, ResultSet, Session
from cassandra.connection import ConnectionException
from cassandra.protocol import IsBootstrappingErrorMessage, OverloadedErrorMessage
from cassandra.query import BatchStatement, BatchType, PreparedStatement, SimpleStatement, dict_factory

from audit.history import Operation, Outcome
from support.cluster import make_driver, make_single_node_options

# Above the 8 s after which a schema statement times out.
REQUEST_TIMEOUT_SECONDS = 10
RECONNECTION_DELAY_SECONDS = 0.1
HOUR_MICROS = 3_600_000_000
# A write whose timestamp looks older than this has no effect.
MAX_WRITE_AGE_SECONDS = 7
# After a restart, the cluster time can follow wall clocks that step_wall_clock has set ahead, until the next epoch.
MAX_WALL_CLOCK_LEAD_SECONDS = 0.2
# That epoch needs requests, so a connection counts windows with writes, and not the time of a pause or an outage.
SETTLING_WINDOW_SECONDS = 0.5
SETTLING_WINDOW_COUNT = 17
WALL_CLOCK_OFFSET_SECONDS = time.time() - time.monotonic()
Credentials = tuple[str, str]
# A statement's text and its bound values.
Statement = tuple[str, Sequence[object]]

logging.getLogger("cassandra").setLevel(logging.CRITICAL)


@dataclass(frozen=True)
class Endpoint:
    host: str
    port: int
    ca_file: Path | None = None


class NotSentError(Exception):
    """The driver had no connection, or could not prepare the statement."""


def classify_error(error: Exception) -> Outcome:
    match error:
        case cassandra.Unavailable() | OverloadedErrorMessage() | IsBootstrappingErrorMessage():
            return Outcome.REFUSED
        case cassandra.WriteTimeout() if error.write_type == cassandra.WriteType.BATCH:
            return Outcome.COMMITTED
        case cassandra.Timeout() | cassandra.OperationTimedOut() | ConnectionException() | OSError():
            return Outcome.UNKNOWN
        case NoHostAvailable():
            errors = error.errors.values() if isinstance(error.errors, dict) else []
            causes = {classify_error(cause) for cause in errors if isinstance(cause, Exception)}
            return Outcome.UNAUTHORIZED if Outcome.UNAUTHORIZED in causes else Outcome.UNKNOWN
        case cassandra.AlreadyExists():
            return Outcome.ALREADY_EXISTS
        case cassandra.InvalidRequest():
            return Outcome.INVALID
        case cassandra.Unauthorized():
            return Outcome.UNAUTHORIZED
        case cassandra.AuthenticationFailed():
            # The driver reports any error response to a login in this way.
            return Outcome.UNAUTHORIZED if "code=0100" in str(error) else Outcome.REFUSED
    return Outcome.UNEXPECTED


def open_driver(endpoint: Endpoint, credentials: Credentials, make_timestamp: Callable[[], int]) -> Cluster:
    return make_driver(
        endpoint.port,
        credentials,
        **make_single_node_options(endpoint.host, REQUEST_TIMEOUT_SECONDS, row_factory=dict_factory),
        ssl_context=ssl.create_default_context(cafile=endpoint.ca_file) if endpoint.ca_file else None,
        timestamp_generator=make_timestamp,
        schema_metadata_enabled=False,
        token_metadata_enabled=False,
        max_schema_agreement_wait=0,
        reprepare_on_up=False,
    )


class Client:
    """One role's connection to one node. Thread-safe."""

    def __init__(
        self, endpoint: Endpoint, credentials: Credentials, history: list[Operation], has_erratic_clock: bool = False
    ) -> None:
        """With `has_erratic_clock`, the clock steps every few seconds, to an error of up to an hour."""
        self._has_erratic_clock = has_erratic_clock
        self._clock_error_micros = 0
        self._next_step_time = 0.0
        self._stamp_times_by_thread: dict[int, float] = {}
        self._operations_by_thread: dict[int, Operation] = {}
        self.host = endpoint.host
        self._region = ""
        self._window_end_times: list[float] = []  # Of the connection's first windows with an acknowledged write.
        self._endpoint = endpoint
        self._credentials = credentials
        self._history = history
        self._lock = threading.Lock()
        self._session: Session | None = None
        self._prepared_statements: dict[Session, dict[str, PreparedStatement]] = {}
        self._all_prepared: list[PreparedStatement] = []

    @contextmanager
    def record_operation(self, kind: str, **fields: Any) -> Iterator[Operation]:
        """Records the requests of the block as one operation. A driver error ends the block and is not raised."""
        operation = self._operations_by_thread[threading.get_ident()] = Operation(kind, self.host, **fields)
        try:
            yield operation
            operation.outcome = Outcome.SUCCESS
        except NotSentError as error:
            assert isinstance(error.__cause__, Exception)
            outcome = classify_error(error.__cause__)
            operation.outcome = Outcome.REFUSED if outcome is Outcome.UNKNOWN else outcome
            operation.error = f"not sent: {error.__cause__!r}"
        except Exception as error:
            operation.outcome, operation.error = classify_error(error), repr(error)
        self._operations_by_thread.pop(threading.get_ident(), None)
        operation.end, operation.region = time.monotonic(), self._region
        if self._has_erratic_clock:
            operation.max_age_error_seconds = MAX_WRITE_AGE_SECONDS
            if "was not executed: its timestamp" in operation.error:
                operation.outcome = Outcome.REFUSED
        elif not self._is_settled(operation.start):
            operation.max_age_error_seconds = MAX_WALL_CLOCK_LEAD_SECONDS
            self._count_window(operation)
        self._history.append(operation)
        if not operation.is_success:
            time.sleep(0.05)

    @contextmanager
    def override_stamp_time(self, stamp_time: float) -> Iterator[None]:
        """This thread's requests get the timestamp of the monotonic time `stamp_time`."""
        self._stamp_times_by_thread[threading.get_ident()] = stamp_time
        try:
            yield
        finally:
            del self._stamp_times_by_thread[threading.get_ident()]

    def run_statement(self, kind: str, text: str, **fields: Any) -> Operation:
        """Records one unprepared statement whose result does not matter."""
        with self.record_operation(kind, statement=text, **fields) as operation:
            self.execute_text(text)
        return operation

    def execute_text(self, text: str) -> ResultSet:
        """Reads at QUORUM."""
        return self._get_session().execute(SimpleStatement(text, consistency_level=cassandra.ConsistencyLevel.QUORUM))

    def execute_prepared(
        self, statement: Statement, consistency_level: int, page_size: int = 5000, request_id: bytes | None = None
    ) -> ResultSet:
        session = self._get_session()
        bound = self._prepare_statement(session, statement[0]).bind(statement[1])
        bound.consistency_level, bound.fetch_size = consistency_level, page_size
        return session.execute(bound, custom_payload={"tidemark-request-id": request_id} if request_id else None)

    def execute_batch(self, statements: list[Statement], is_logged: bool) -> None:
        session = self._get_session()
        batch = BatchStatement(BatchType.LOGGED if is_logged else BatchType.UNLOGGED)
        for text, values in statements:
            batch.add(self._prepare_statement(session, text), values)
        session.execute(batch)

    def close(self) -> None:
        with self._lock:
            if self._session:
                self._session.cluster.shutdown()

    def _is_settled(self, request_time: float) -> bool:
        return sum(end_time < request_time for end_time in self._window_end_times) >= SETTLING_WINDOW_COUNT

    def _count_window(self, operation: Operation) -> None:
        if operation.changes and operation.is_success and operation.start > max(self._window_end_times, default=0):
            self._window_end_times.append(operation.start + SETTLING_WINDOW_SECONDS)

    def _make_timestamp(self) -> int:
        timestamp_micros = self._read_clock_micros()
        if operation := self._operations_by_thread.get(threading.get_ident()):
            operation.stamp_time = min(operation.stamp_time, timestamp_micros / 1e6 - WALL_CLOCK_OFFSET_SECONDS)
        return timestamp_micros

    def _read_clock_micros(self) -> int:
        if self._has_erratic_clock:
            if time.monotonic() > self._next_step_time:
                self._next_step_time = time.monotonic() + random.uniform(2, 15)
                self._clock_error_micros = random.randint(-HOUR_MICROS, HOUR_MICROS) // random.choice([1, 1000, 4000])
            return time.time_ns() // 1000 + self._clock_error_micros
        stamp_time = self._stamp_times_by_thread.get(threading.get_ident(), time.monotonic())
        return int((stamp_time + WALL_CLOCK_OFFSET_SECONDS) * 1e6)

    def _prepare_statement(self, session: Session, text: str) -> PreparedStatement:
        prepared_by_text = self._prepared_statements.setdefault(session, {})
        if text not in prepared_by_text:
            # The driver keeps a weak reference to the latest object of a statement, and needs it after Unprepared.
            try:
                self._all_prepared.append(prepared := session.prepare(text))
            except Exception as error:
                raise NotSentError from error
            prepared_by_text[text] = prepared
        return prepared_by_text[text]

    def _get_session(self) -> Session:
        with self._lock:
            if self._session and not any(pool.open_count for pool in list(self._session.get_pools())):
                # A new driver reconnects at once, whereas this one may wait for an event.
                self._session.cluster.shutdown()
                self._session = None
                self._prepared_statements.clear()
            if not self._session:
                driver = open_driver(self._endpoint, self._credentials, self._make_timestamp)
                try:
                    self._session = driver.connect()
                except Exception as error:
                    driver.shutdown()
                    time.sleep(RECONNECTION_DELAY_SECONDS)
                    raise NotSentError from error
                self._window_end_times = []
                [self._region] = {host.datacenter for host in driver.metadata.all_hosts() if host.address == self.host}
            return self._session

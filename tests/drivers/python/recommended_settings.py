"""The Python settings of docs/drivers.md."""

from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from copy import copy
from queue import SimpleQueue
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, ResponseFuture, Session
from cassandra.policies import (
    ConstantReconnectionPolicy,
    ConstantSpeculativeExecutionPolicy,
    DCAwareRoundRobinPolicy,
    RetryPolicy,
    TokenAwarePolicy,
)
from cassandra.pool import Host
from cassandra.protocol import ErrorMessage, IsBootstrappingErrorMessage, OverloadedErrorMessage
from cassandra.query import BoundStatement, PreparedStatement, Statement


class RepeatingPolicy(TokenAwarePolicy):
    """Repeats the nodes, because a retry that finds no further node fails the call while other attempts run."""

    def make_query_plan(self, working_keyspace: str | None = None, query: Statement | None = None) -> Iterator[Host]:
        for _ in range(4):
            yield from super().make_query_plan(working_keyspace, query)


class IdempotentRetryPolicy(RetryPolicy):
    def on_request_error(self, query: Statement, consistency: int, error: Exception, retry_num: int) -> Any:
        had_no_effect = isinstance(error, IsBootstrappingErrorMessage | OverloadedErrorMessage)
        return self.RETRY_NEXT_HOST if had_no_effect or query.is_idempotent else self.RETHROW, None

    def on_unavailable(self, query: Statement, retry_num: int, **details: object) -> Any:
        return self.RETRY_NEXT_HOST if retry_num < 4 else self.RETHROW, None


execute_after_prepare = ResponseFuture._execute_after_prepare


def handle_prepare_response(future: ResponseFuture, host: Host, connection: Any, pool: Any, response: Any) -> None:
    """Passes an error of the PREPARE that follows Unprepared to the retry policy, which the driver does not."""
    handle_response = ResponseFuture._set_result if isinstance(response, ErrorMessage) else execute_after_prepare
    handle_response(future, host, connection, pool, response)


ResponseFuture._execute_after_prepare = handle_prepare_response


def record_pages(future: ResponseFuture) -> None:
    """Keeps the rows of each answer with its paging state, which the driver overwrites at the next answer."""
    if pages := getattr(future.query, "pages", None):
        future.add_callback(lambda rows: pages.put((rows, future.result().paging_state)))


def connect(hosts: list[str], port: int) -> Session:
    profile = ExecutionProfile(
        load_balancing_policy=RepeatingPolicy(DCAwareRoundRobinPolicy("east")),
        consistency_level=ConsistencyLevel.LOCAL_QUORUM,
        retry_policy=IdempotentRetryPolicy(),
        speculative_execution_policy=ConstantSpeculativeExecutionPolicy(delay=0.2, max_attempts=2),
    )
    session = Cluster(
        hosts,
        port,
        execution_profiles={EXEC_PROFILE_DEFAULT: profile},
        idle_heartbeat_interval=1,  # An idle session notices a closed connection only at a heartbeat.
        prepare_on_all_hosts=False,
        reconnection_policy=ConstantReconnectionPolicy(1, max_attempts=None),
    ).connect()
    session.add_request_init_listener(record_pages)
    # After Unprepared, a batch needs its texts from this map. The driver's own holds the last result of each weakly.
    session.cluster._prepared_statements = {}
    return session


def prepare_statement(session: Session, text: str) -> PreparedStatement:
    """Speculates, which the driver does not for a PREPARE. Each attempt goes to the next node."""
    executor = ThreadPoolExecutor(max_workers=8)
    attempts = [executor.submit(session.prepare, text)]
    while not (finished := wait(attempts, timeout=0.2, return_when=FIRST_COMPLETED).done):
        attempts.append(executor.submit(session.prepare, text))
    executor.shutdown(wait=False, cancel_futures=True)
    return finished.pop().result()


def write_idempotent(session: Session, statement: BoundStatement) -> None:
    statement.is_idempotent = True
    session.execute(statement)


def read_rows(session: Session, statement: BoundStatement) -> Iterator[Any]:
    request, paging_state = copy(statement), None
    request.is_idempotent = True
    while True:
        request.pages = SimpleQueue()
        session.execute(request, paging_state=paging_state)
        rows, paging_state = request.pages.get()
        yield from rows
        if paging_state is None:
            return

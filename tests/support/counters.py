"""Sends the attempts of one counter update to several nodes, as a driver with retries does."""

import threading
import time
import uuid
from dataclasses import dataclass, field

from cassandra import ConsistencyLevel
from cassandra.cluster import Session
from cassandra.query import SimpleStatement

from support.cluster import LocalCluster
from support.row_writer import REQUEST_ERRORS
from support.waiting import wait_until


@dataclass(frozen=True)
class CounterCall:
    text: str
    request_id: bytes | None = field(default_factory=lambda: uuid.uuid4().bytes)
    timestamp_micros: int = field(default_factory=lambda: time.time_ns() // 1000)


class CounterClient:
    """Thread-safe."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._thread_state = threading.local()
        self.sessions = [
            cluster.connect_node(index, timestamp_generator=self._get_timestamp) for index in range(len(cluster.nodes))
        ]

    def _get_timestamp(self) -> int:
        return getattr(self._thread_state, "timestamp_micros", None) or time.time_ns() // 1000

    def send_attempt(self, call: CounterCall, node_index: int, timeout_seconds: float = 30) -> None:
        payload = {"tidemark-request-id": call.request_id} if call.request_id else None
        self._thread_state.timestamp_micros = call.timestamp_micros
        try:
            self.sessions[node_index].execute(call.text, custom_payload=payload, timeout=timeout_seconds)
        finally:
            self._thread_state.timestamp_micros = None

    def wait_for_request_ids(self, neutral_update: str) -> None:
        """Returns once every node has a timestamp epoch."""

        def update_on_all_nodes() -> bool:
            for index in range(len(self.sessions)):
                self.send_attempt(CounterCall(neutral_update), index)
            return True

        wait_until(update_on_all_nodes, "all nodes accept request ids", ignored_errors=REQUEST_ERRORS)


def read_quorum_rows(session: Session, select: str) -> list[tuple[object, ...]]:
    return [tuple(row) for row in session.execute(SimpleStatement(select, consistency_level=ConsistencyLevel.QUORUM))]

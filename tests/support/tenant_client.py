"""The tenants `heavy` and `light`, and connections that send them serialized values without a driver."""

import struct
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

from cassandra import ConsistencyLevel

from support.cluster import LocalCluster
from support.native_client import (
    ErrorCode,
    NativeClient,
    Opcode,
    Response,
    encode_frame,
    encode_long_string,
)
from support.stamped_statements import CREATE_KEYSPACE
from support.waiting import wait_until

PASSWORD = "a-tenant-password"


def encode_int(number: int) -> bytes:
    return struct.pack(">i", number)


def encode_collection(elements: Sequence[bytes]) -> bytes:
    return encode_int(len(elements)) + b"".join(map(encode_long_string, elements))


def encode_options(values: Sequence[bytes] = (), page_size: int = 0, consistency: int = ConsistencyLevel.ONE) -> bytes:
    """Returns the part of a QUERY or EXECUTE body after the statement. A `page_size` of zero disables paging."""
    header = struct.pack(">HBH", consistency, 0x05, len(values))
    return header + b"".join(map(encode_long_string, values)) + encode_int(page_size)


def get_error_code(response: Response) -> int | None:
    return response.get_error()[0] if response.opcode == Opcode.ERROR else None


def is_final_response(response: Response) -> bool:
    """Whether repeating the request would give the same result or error."""
    code = get_error_code(response)
    return code is None or code >= ErrorCode.SYNTAX_ERROR


class TenantClient(NativeClient):
    def send_query(self, text: str, options: bytes, stream_id: int) -> None:
        self.socket.sendall(encode_frame(Opcode.QUERY, encode_long_string(text) + options, stream_id))

    def try_query(self, text: str, *values: bytes) -> Response:
        return self.send_request(Opcode.QUERY, encode_long_string(text) + encode_options(values))

    def get_final_response(self, text: str, *values: bytes) -> Response:
        """Repeats an idempotent statement while a busy machine fails it."""
        return wait_until(
            lambda: response if is_final_response(response := self.try_query(text, *values)) else None,
            f"{text:.80} has a final response",
        )

    def execute_query(self, text: str, *values: bytes) -> None:
        response = self.get_final_response(text, *values)
        assert response.opcode == Opcode.RESULT, response.get_error()


@dataclass(frozen=True)
class WriteSample:
    error_code: int | None
    latency_seconds: float


class TenantCluster(ExitStack):
    """Closes its connections on exit."""

    def __init__(
        self, cluster: LocalCluster, memory_mib: int = 512, wan: str | None = None, loop_count: int = 2
    ) -> None:
        """Starts `cluster`. Each tenant has all permissions on the keyspace of its name."""
        super().__init__()
        self.cluster = cluster
        cluster.start(auth=True, memory_mib=memory_mib, wan=wan, loop_count=loop_count)
        assert cluster.admin_credentials
        self.superuser = self.connect_node(1, *cluster.admin_credentials)
        for name in ("heavy", "light"):
            self.superuser.execute_query(CREATE_KEYSPACE % name)
            self.superuser.execute_query(
                f"CREATE ROLE IF NOT EXISTS {name} WITH PASSWORD = '{PASSWORD}' AND LOGIN = true"
            )
            self.superuser.execute_query(f"GRANT ALL ON KEYSPACE {name} TO {name}")
        self.superuser.execute_query("CREATE TABLE IF NOT EXISTS light.rows (k int PRIMARY KEY, v blob)")

    def connect_node(self, index: int, name: str = "heavy", password: str = PASSWORD, **options: str) -> TenantClient:
        def log_in() -> TenantClient | None:
            client = TenantClient(self.cluster.nodes[index])
            self.enter_context(client)
            return client if client.start_session((name, password), **options).opcode == Opcode.AUTH_SUCCESS else None

        return wait_until(log_in, f"{name} logs in")

    @contextmanager
    def sample_light_writes(self, *indexes: int) -> Iterator[list[WriteSample]]:
        """While the block runs, `light` writes a small row every 20 ms on one connection for each node index."""
        samples: list[WriteSample] = []
        stop_event = threading.Event()

        def write_rows(client: TenantClient) -> None:
            while not stop_event.wait(0.02):
                start_time = time.monotonic()
                response = client.try_query(f"INSERT INTO light.rows (k, v) VALUES ({len(samples)}, 0x00)")
                samples.append(WriteSample(get_error_code(response), time.monotonic() - start_time))

        clients = [self.connect_node(index, "light") for index in indexes]
        with ThreadPoolExecutor(len(clients)) as executor:
            results = executor.map(write_rows, clients)
            try:
                yield samples
            finally:
                stop_event.set()
            list(results)

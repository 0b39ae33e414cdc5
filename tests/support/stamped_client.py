"""A pipelining CQL client that never retries, and controls each request's timestamp and send time."""

import itertools
import socket
import struct
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from io import BytesIO
from typing import Any

from cassandra import ConsistencyLevel
from cassandra.protocol import RESULT_KIND_ROWS, ResultMessage, read_int, read_string, read_stringlist

from support.cluster import Node
from support.native_client import HEADER, Opcode, encode_frame, encode_long_string, encode_startup

ACKNOWLEDGED = "acknowledged"
WARNING_FLAG = 0x08
DEFAULT_TIMESTAMP_FLAG = 0x20


class CqlError(Exception):
    def __init__(self, code: int, message: str) -> None:
        super().__init__(f"0x{code:04x} {message}")
        self.code = code


# OSError includes the TimeoutError of a future.
REQUEST_ERRORS = (CqlError, OSError)


def get_wall_micros(offset_seconds: float = 0) -> int:
    return int((time.time() + offset_seconds) * 1e6)


def decode_response(flags: int, opcode: int, body: bytes) -> Any:
    """Returns rows as tuples, ACKNOWLEDGED for any other success, or a CqlError."""
    stream = BytesIO(body)
    if flags & WARNING_FLAG:
        read_stringlist(stream)
    if opcode == Opcode.ERROR:
        return CqlError(read_int(stream), read_string(stream))
    if opcode != Opcode.RESULT or read_int(stream) != RESULT_KIND_ROWS:
        return ACKNOWLEDGED
    result = ResultMessage(RESULT_KIND_ROWS)
    result.recv_results_rows(stream, 4, {}, None, None)
    return [tuple(row) for row in result.parsed_rows]


class StampedClient:
    """One connection to one node. Results are those of decode_response, and a CqlError is raised."""

    def __init__(self, node: Node, credentials: tuple[str, str] | None = None) -> None:
        self._socket = socket.create_connection((node.cql_host, node.cql_port), 10)
        self._socket.settimeout(None)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._futures: dict[int, Future[Any]] = {}
        self._stream_ids = itertools.cycle(range(1, 32000))
        self._send_lock = threading.Lock()
        self._close_lock = threading.Lock()
        threading.Thread(target=self._read_responses, daemon=True).start()
        try:
            self._exchange_frame(Opcode.STARTUP, encode_startup())
            if credentials:
                self._exchange_frame(Opcode.AUTH_RESPONSE, encode_long_string("\0{}\0{}".format(*credentials)))
        except REQUEST_ERRORS:
            self.close()
            raise

    def __enter__(self) -> "StampedClient":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def make_frame(self, opcode: int, body: bytes) -> tuple[bytes, Future[Any]]:
        """Returns the frame for send_bytes, and the future of its answer."""
        stream_id = next(self._stream_ids)
        future = self._futures[stream_id] = Future[Any]()
        return encode_frame(opcode, body, stream_id), future

    def stamp_statement(
        self, text: str, consistency: int = ConsistencyLevel.QUORUM, timestamp_micros: int | None = None
    ) -> tuple[bytes, Future[Any]]:
        """As make_frame, for an unpaged query with a default timestamp as a driver adds it."""
        parameters = struct.pack(">HBq", consistency, DEFAULT_TIMESTAMP_FLAG, timestamp_micros or get_wall_micros())
        return self.make_frame(Opcode.QUERY, encode_long_string(text) + parameters)

    def make_unstamped_frame(self, text: str) -> tuple[bytes, Future[Any]]:
        """As make_frame, for an unpaged query without a timestamp."""
        return self.make_frame(Opcode.QUERY, encode_long_string(text) + struct.pack(">HB", ConsistencyLevel.QUORUM, 0))

    def send_bytes(self, data: bytes) -> None:
        with self._send_lock:
            self._socket.sendall(data)

    def send_statement(
        self, text: str, consistency: int = ConsistencyLevel.QUORUM, timestamp_micros: int | None = None
    ) -> Future[Any]:
        frame, future = self.stamp_statement(text, consistency, timestamp_micros)
        self.send_bytes(frame)
        return future

    def execute_statement(
        self, text: str, consistency: int = ConsistencyLevel.QUORUM, timestamp_micros: int | None = None
    ) -> Any:
        return self.send_statement(text, consistency, timestamp_micros).result(30)

    def close(self) -> None:
        # The reader thread closes too. Without the lock, it can shut down a new socket that reuses the descriptor.
        with self._close_lock:
            with suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)
            self._socket.close()

    def _exchange_frame(self, opcode: int, body: bytes) -> None:
        frame, future = self.make_frame(opcode, body)
        self.send_bytes(frame)
        future.result(20)

    def _read_responses(self) -> None:
        with suppress(OSError, struct.error), self._socket.makefile("rb") as stream:
            while True:
                _, flags, stream_id, opcode, body_size = HEADER.unpack(stream.read(HEADER.size))
                if len(body := stream.read(body_size)) < body_size:
                    break
                result, future = decode_response(flags, opcode, body), self._futures.pop(stream_id)
                if isinstance(result, CqlError):
                    future.set_exception(result)
                else:
                    future.set_result(result)
        self.close()
        for future in list(self._futures.values()):
            future.set_exception(ConnectionError("the connection is closed"))


def get_outcome(future: Future[Any], timeout_seconds: float = 30) -> Any:
    """Returns the result of `future`, or its error."""
    try:
        return future.result(timeout_seconds)
    except REQUEST_ERRORS as error:
        return error

"""A minimal native protocol client, for frames that no stock driver sends."""

import socket
import struct
from dataclasses import dataclass
from enum import IntEnum

from support.cluster import REQUEST_TIMEOUT_SECONDS, Node

HEADER = struct.Struct(">BBhBI")
CONSISTENCY_ONE = b"\x00\x01"
SKIP_METADATA = b"\x02"


class Opcode(IntEnum):
    ERROR = 0x00
    STARTUP = 0x01
    READY = 0x02
    AUTHENTICATE = 0x03
    OPTIONS = 0x05
    SUPPORTED = 0x06
    QUERY = 0x07
    RESULT = 0x08
    PREPARE = 0x09
    EXECUTE = 0x0A
    REGISTER = 0x0B
    EVENT = 0x0C
    BATCH = 0x0D
    AUTH_RESPONSE = 0x0F
    AUTH_SUCCESS = 0x10


class ErrorCode(IntEnum):
    PROTOCOL_ERROR = 0x000A
    BAD_CREDENTIALS = 0x0100
    OVERLOADED = 0x1001
    WRITE_TIMEOUT = 0x1100
    READ_TIMEOUT = 0x1200
    SYNTAX_ERROR = 0x2000
    UNAUTHORIZED = 0x2100
    INVALID = 0x2200
    UNPREPARED = 0x2500


def encode_string(text: str | bytes) -> bytes:
    data = text.encode() if isinstance(text, str) else text
    return struct.pack(">H", len(data)) + data


def encode_long_string(text: str | bytes) -> bytes:
    data = text.encode() if isinstance(text, str) else text
    return struct.pack(">i", len(data)) + data


def encode_startup(**options: str) -> bytes:
    options = {"CQL_VERSION": "3.0.0", **options}
    return struct.pack(">H", len(options)) + b"".join(encode_string(text) for pair in options.items() for text in pair)


def encode_query(text: str | bytes) -> bytes:
    return encode_long_string(text) + CONSISTENCY_ONE + b"\x00"


def encode_execute(prepared_id: bytes) -> bytes:
    return encode_string(prepared_id) + CONSISTENCY_ONE + SKIP_METADATA


def encode_frame(opcode: int, body: bytes = b"", stream_id: int = 1, flags: int = 0, version: int = 4) -> bytes:
    return HEADER.pack(version, flags, stream_id, opcode, len(body)) + body


def decode_string(data: bytes) -> bytes:
    return data[2 : 2 + int.from_bytes(data[:2])]


@dataclass(frozen=True)
class Response:
    flags: int
    stream_id: int
    opcode: Opcode
    body: bytes

    def get_error(self) -> tuple[int, str]:
        assert self.opcode == Opcode.ERROR, self
        return int.from_bytes(self.body[:4]), decode_string(self.body[4:]).decode()


class NativeClient:
    def __init__(self, node: Node) -> None:
        self.socket = socket.create_connection((node.cql_host, node.cql_port), REQUEST_TIMEOUT_SECONDS)
        self._input = self.socket.makefile("rb")

    def __enter__(self) -> "NativeClient":
        return self

    def __exit__(self, *_: object) -> None:
        self._input.close()
        self.socket.close()

    def read_response(self) -> Response:
        version, flags, stream_id, opcode, body_size = HEADER.unpack(self._read_bytes(HEADER.size))
        assert version == 0x84
        return Response(flags, stream_id, Opcode(opcode), self._read_bytes(body_size))

    def _read_bytes(self, size_bytes: int) -> bytes:
        data = self._input.read(size_bytes)
        if len(data) < size_bytes:
            raise ConnectionError(f"the server closed the connection after {len(data)} of {size_bytes} bytes")
        return data

    def is_closed_by_server(self) -> bool:
        return self._input.read(1) == b""

    def send_request(self, opcode: int, body: bytes = b"", flags: int = 0) -> Response:
        self.socket.sendall(encode_frame(opcode, body, flags=flags))
        return self.read_response()

    def start_session(self, credentials: tuple[str, str] | None = None, **options: str) -> Response:
        """Returns the last response of the handshake."""
        response = self.send_request(Opcode.STARTUP, encode_startup(**options))
        if credentials is None:
            return response
        assert response.opcode == Opcode.AUTHENTICATE
        return self.send_request(Opcode.AUTH_RESPONSE, encode_long_string("\0{}\0{}".format(*credentials)))

    def run_query(self, text: str | bytes) -> Response:
        return self.send_request(Opcode.QUERY, encode_query(text))

    def prepare_statement(self, text: str) -> bytes:
        """Returns the prepared id."""
        response = self.send_request(Opcode.PREPARE, encode_long_string(text))
        assert response.opcode == Opcode.RESULT, response
        return decode_string(response.body[4:])

    def execute_statement(self, prepared_id: bytes) -> Response:
        return self.send_request(Opcode.EXECUTE, encode_execute(prepared_id))

"""Malformed frames get an error that names the cause, and the node keeps serving."""

import struct
from collections.abc import Iterator

import lz4.block
import pytest

from support.cluster import LocalCluster
from support.native_client import (
    CONSISTENCY_ONE,
    HEADER,
    ErrorCode,
    NativeClient,
    Opcode,
    encode_frame,
    encode_long_string,
    encode_query,
    encode_startup,
    encode_string,
)

LOCAL_QUERY = "SELECT release_version FROM system.local"
MAX_REQUEST_BYTES = 16 << 20
COMPRESSED, TRACING, CUSTOM_PAYLOAD = 0x01, 0x02, 0x04


@pytest.fixture
def new_client(shared_cluster: LocalCluster) -> Iterator[NativeClient]:
    with NativeClient(shared_cluster.nodes[0]) as client:
        yield client


@pytest.fixture
def client(new_client: NativeClient) -> NativeClient:
    assert new_client.start_session(COMPRESSION="lz4").opcode == Opcode.READY
    return new_client


@pytest.mark.parametrize("version", [1, 2, 3, 5, 0x42, 0x84])
def test_other_versions_get_the_negotiation_error(new_client: NativeClient, version: int) -> None:
    frame = bytes([version, 0, 7, Opcode.OPTIONS, 0, 0, 0, 0])
    new_client.socket.sendall(frame if version < 3 else encode_frame(Opcode.OPTIONS, stream_id=7, version=version))
    response = new_client.read_response()
    assert response.stream_id == 7
    assert response.get_error() == (
        ErrorCode.PROTOCOL_ERROR,
        f"Invalid or unsupported protocol version ({version}); the lowest supported version is 4 and the greatest is 4",
    )
    assert new_client.is_closed_by_server()


def test_handshake_errors_leave_the_connection_usable(new_client: NativeClient) -> None:
    assert "expecting STARTUP" in new_client.run_query(LOCAL_QUERY).get_error()[1]
    assert "snappy" in new_client.start_session(COMPRESSION="snappy").get_error()[1]
    assert "CQL_VERSION" in new_client.start_session(CQL_VERSION="2.0.0").get_error()[1]
    assert "no compression" in new_client.send_request(Opcode.STARTUP, encode_startup(), COMPRESSED).get_error()[1]
    assert new_client.start_session().opcode == Opcode.READY
    assert new_client.run_query(LOCAL_QUERY).opcode == Opcode.RESULT


@pytest.mark.parametrize(
    ("opcode", "body", "flags", "cause"),
    [
        (0x55, b"", 0, "Unknown request opcode 0x55"),
        (Opcode.RESULT, b"", 0, "Unknown request opcode 0x08"),
        (Opcode.STARTUP, encode_startup(), 0, "already initialized"),
        (Opcode.AUTH_RESPONSE, encode_long_string("\0a\0b"), 0, "no credentials were requested"),
        (Opcode.QUERY, b"", 0, "Malformed QUERY"),
        (Opcode.QUERY, b"\xff\xff\xff\xffSELECT", 0, "Malformed QUERY"),
        (Opcode.QUERY, encode_long_string(LOCAL_QUERY) + CONSISTENCY_ONE + b"\x01\xff\xff", 0, "Malformed QUERY"),
        (Opcode.QUERY, encode_long_string(LOCAL_QUERY) + b"\x00\x63\x00", 0, "Unknown consistency level 99"),
        (Opcode.QUERY, encode_query(b"SELECT '\xff' FROM system.local"), 0, "UTF-8"),
        (Opcode.QUERY, encode_query(""), 0, "a statement"),
        (Opcode.QUERY, encode_query(LOCAL_QUERY), TRACING, "tracing is not supported"),
        (Opcode.QUERY, b"\x00\x09", CUSTOM_PAYLOAD, "Malformed custom payload"),
        (Opcode.QUERY, b"\x00\x00\x00\x10garbage", COMPRESSED, "not valid LZ4"),
        (Opcode.QUERY, b"\x7f\x00\x00\x00garbage", COMPRESSED, "above the limit"),
        (Opcode.QUERY, encode_query("?")[:-1] + b"\x01\x00\x01\xff\xff\xff\xfd", 0, "invalid length"),
        (Opcode.PREPARE, b"\x00\x00", 0, "Malformed PREPARE"),
        (Opcode.EXECUTE, b"\x00\x10short", 0, "Malformed EXECUTE"),
        (Opcode.EXECUTE, encode_string("short") + CONSISTENCY_ONE + b"\x00", 0, "not found"),
        (Opcode.BATCH, b"\x07\x00\x00" + CONSISTENCY_ONE + b"\x00", 0, "Unknown BATCH type 7"),
        (Opcode.BATCH, b"\x00\xff\xff", 0, "Malformed BATCH"),
        (Opcode.BATCH, b"\x00\x00\x01\x00" + encode_long_string("USE system") + bytes(5), 0, "only UPDATE"),
        (Opcode.REGISTER, b"\x00\x01" + encode_string(b"\xfe_CHANGE"), 0, "Unknown event type"),
    ],
)
def test_bad_request_gets_an_error(client: NativeClient, opcode: int, body: bytes, flags: int, cause: str) -> None:
    assert cause in client.send_request(opcode, body, flags).get_error()[1]
    assert client.run_query(LOCAL_QUERY).opcode == Opcode.RESULT


def test_oversized_request_is_refused_before_its_body_arrives(client: NativeClient) -> None:
    client.socket.sendall(HEADER.pack(4, 0, 9, Opcode.QUERY, MAX_REQUEST_BYTES + 1))
    code, message = client.read_response().get_error()
    assert code == ErrorCode.INVALID
    assert str(MAX_REQUEST_BYTES) in message
    client.socket.sendall(bytes(MAX_REQUEST_BYTES + 1))
    assert client.run_query(LOCAL_QUERY).opcode == Opcode.RESULT


def test_large_frame_before_the_handshake_closes_the_connection(new_client: NativeClient) -> None:
    new_client.socket.sendall(HEADER.pack(4, 0, 9, Opcode.STARTUP, 1 << 20))
    assert "too big" in new_client.read_response().get_error()[1]
    assert new_client.is_closed_by_server()


def test_compressed_request_gets_a_compressed_result(client: NativeClient) -> None:
    body = b"\x00\x01" + encode_string("key") + encode_long_string("value") + encode_query("SELECT * FROM system.local")
    compressed = struct.pack(">i", len(body)) + lz4.block.compress(body, store_size=False)
    response = client.send_request(Opcode.QUERY, compressed, COMPRESSED | CUSTOM_PAYLOAD)
    assert response.flags == COMPRESSED
    assert b"Murmur3Partitioner" in lz4.block.decompress(response.body[4:], int.from_bytes(response.body[:4]))


def test_client_that_reads_late_receives_every_response(client: NativeClient) -> None:
    stream_ids = range(500)
    body = encode_query("SELECT * FROM system.peers")
    client.socket.sendall(b"".join(encode_frame(Opcode.QUERY, body, stream_id) for stream_id in stream_ids))
    assert sorted(client.read_response().stream_id for _ in stream_ids) == list(stream_ids)


def test_disconnecting_with_requests_in_flight_is_harmless(shared_cluster: LocalCluster, keyspace: str) -> None:
    for index in range(20):
        with NativeClient(shared_cluster.nodes[0]) as client:
            client.start_session()
            create = encode_query(f"CREATE TABLE {keyspace}.table_{index} (id int PRIMARY KEY)")
            scan = encode_query("SELECT * FROM system_schema.columns")
            client.socket.sendall(encode_frame(Opcode.QUERY, create) + encode_frame(Opcode.QUERY, scan, 2))
    with NativeClient(shared_cluster.nodes[0]) as client:
        client.start_session()
        assert client.run_query(f"DESCRIBE KEYSPACE {keyspace}").opcode == Opcode.RESULT


def test_tracing_flag_is_ignored_outside_statements(client: NativeClient) -> None:
    assert client.send_request(Opcode.OPTIONS, flags=TRACING).opcode == Opcode.SUPPORTED

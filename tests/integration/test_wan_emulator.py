"""The WAN emulator between echo servers. Times are checked only as lower bounds, which load cannot break."""

import random
import select
import socket
import time
from pathlib import Path

import pytest

from support.echo_network import NODE_COUNT, connect_nodes, echo_bytes, open_echo_network


def measure_round_trip(connection: socket.socket) -> float:
    start_time = time.monotonic()
    connection.sendall(b"x")
    assert connection.recv(1) == b"x"
    return time.monotonic() - start_time


def is_silent(connection: socket.socket) -> bool:
    return not select.select([connection], [], [], 0.3)[0]


def test_reference_profile_delays_each_pair_of_regions(tmp_path: Path) -> None:
    with open_echo_network(tmp_path / "network", "reference") as network:
        for source, target, expected_seconds in [(0, 1, 0.06), (2, 3, 0.08), (1, 2, 0.14)]:
            with connect_nodes(network, source, target) as connection:
                assert min(measure_round_trip(connection) for _ in range(3)) >= expected_seconds


@pytest.mark.parametrize("profile", ["none", "reference", "lossy"])
def test_stream_arrives_intact(tmp_path: Path, profile: str) -> None:
    payload = random.Random(1).randbytes(80 << 20)
    with open_echo_network(tmp_path / "network", profile) as network, connect_nodes(network, 0, 1) as connection:
        is_intact = echo_bytes(connection, payload) == payload
    assert is_intact


def test_bandwidth_cap_limits_throughput(tmp_path: Path) -> None:
    payload = bytes(1_000_000)
    with open_echo_network(tmp_path / "network", "none", 16) as network, connect_nodes(network, 0, 1) as connection:
        start_time = time.monotonic()
        assert echo_bytes(connection, payload) == payload
        assert time.monotonic() - start_time >= 0.5


@pytest.mark.parametrize("direction", ["both", "outgoing", "incoming"])
def test_partition_holds_bytes_until_heal(tmp_path: Path, direction: str) -> None:
    with open_echo_network(tmp_path / "network", "none") as network, connect_nodes(network, 0, 1) as old_connection:
        measure_round_trip(old_connection)
        network.partition_nodes(1, 3, direction=direction)
        with connect_nodes(network, 3, 2) as new_connection:
            for connection in (old_connection, new_connection):
                connection.sendall(b"y")
                assert is_silent(connection)
            for source, target in [(0, 2), (1, 3)]:
                with connect_nodes(network, source, target) as unaffected_connection:
                    measure_round_trip(unaffected_connection)

            network.heal_partitions()
            assert old_connection.recv(1) == new_connection.recv(1) == b"y"


def test_reset_links_resets_open_connections(tmp_path: Path) -> None:
    with open_echo_network(tmp_path / "network", "none") as network, connect_nodes(network, 0, 1) as connection:
        measure_round_trip(connection)
        network.reset_links()
        with pytest.raises(ConnectionResetError):
            connection.recv(1)


def test_connection_to_stopped_node_is_reset(tmp_path: Path) -> None:
    with open_echo_network(tmp_path / "network", "reference") as network, pytest.raises(ConnectionResetError):
        connect_nodes(network, 0, NODE_COUNT - 1).recv(1)

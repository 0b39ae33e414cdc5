"""Measures what the WAN emulator adds to a round trip, and its throughput, between echo servers."""

import socket
import statistics
import threading
import time

from bench.machine import create_parser, open_data_directory, save_report
from support.cluster import LocalCluster
from support.echo_network import PEER_PORT_OFFSET, PROXY_PORT_OFFSET, connect_nodes, open_echo_network

SAMPLE_COUNT = 200
STREAM_MIB = 2048
EAST_WEST_MS = 60


def measure_round_trips(connection: socket.socket, nominal_ms: int) -> dict[str, float]:
    """Returns percentiles of the excess over `nominal_ms`. Every round trip starts with idle threads."""
    excess_micros = []
    for _ in range(SAMPLE_COUNT + 1):
        time.sleep(0.005)
        start_time = time.perf_counter()
        connection.sendall(bytes(200))
        connection.recv(200, socket.MSG_WAITALL)
        excess_micros.append((time.perf_counter() - start_time) * 1e6 - nominal_ms * 1000)
    # The first sample includes the handshake.
    percentiles = statistics.quantiles(excess_micros[1:], n=100)
    return {"excess_p50_micros": percentiles[49], "excess_p99_micros": percentiles[98]}


def measure_throughput(connection: socket.socket) -> float:
    """Returns the MB/s that one connection carries in each direction at the same time."""
    buffer = bytearray(1 << 20)

    def send_stream() -> None:
        for _ in range(STREAM_MIB):
            connection.sendall(buffer)
        connection.shutdown(socket.SHUT_WR)

    start_time = time.perf_counter()
    sender = threading.Thread(target=send_stream)
    sender.start()
    size_bytes = sum(iter(lambda: connection.recv_into(buffer), 0))
    sender.join()
    return size_bytes / (time.perf_counter() - start_time) / 1e6


def measure_path(network: LocalCluster, port_offset: int, nominal_ms: int) -> dict[str, float]:
    with connect_nodes(network, 0, 1, port_offset) as connection:
        return {**measure_round_trips(connection, nominal_ms), "megabytes_per_second": measure_throughput(connection)}


def main() -> None:
    arguments = create_parser(__doc__, "emulator").parse_args()
    report = {}
    print("| Path | Excess p50 (microseconds) | Excess p99 | MB/s each way, one connection |\n" + "| --- " * 4 + "|")
    for name, profile, port_offset, nominal_ms in [
        ("no emulator", "none", PEER_PORT_OFFSET, 0),
        ("none", "none", PROXY_PORT_OFFSET, 0),
        ("reference, east to west", "reference", PROXY_PORT_OFFSET, EAST_WEST_MS),
    ]:
        with open_data_directory(arguments.directory) as directory, open_echo_network(directory, profile) as network:
            figures = report[name] = measure_path(network, port_offset, nominal_ms)
        print(f"| {name} | {' | '.join(f'{value:,.0f}' for value in figures.values())} |", flush=True)
    save_report(arguments, {"paths": report})


if __name__ == "__main__":
    main()

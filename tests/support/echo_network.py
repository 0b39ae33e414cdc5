"""Runs the WAN emulator between echo servers instead of nodes, to test and measure it alone."""

import json
import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from support.cluster import LocalCluster, open_cluster

PEER_PORT_OFFSET = 1
PROXY_PORT_OFFSET = 3
# The last node has no echo server.
NODE_COUNT = 5


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


class EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        buffer = memoryview(bytearray(1 << 20))
        with suppress(ConnectionError):
            while size := self.request.recv_into(buffer):
                self.request.sendall(buffer[:size])


def get_host(index: int) -> str:
    return f"127.0.0.{index + 1}"


def connect_nodes(cluster: LocalCluster, source: int, target: int, offset: int = PROXY_PORT_OFFSET) -> socket.socket:
    connection = socket.create_connection((get_host(target), cluster.cql_port + offset), 60, (get_host(source), 0))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def echo_bytes(connection: socket.socket, payload: bytes) -> bytes:
    """Sends `payload`, then the end of the stream, and returns all that comes back."""

    def send_payload() -> None:
        connection.sendall(payload)
        connection.shutdown(socket.SHUT_WR)

    sender = threading.Thread(target=send_payload)
    sender.start()
    response = b"".join(iter(lambda: connection.recv(1 << 20), b""))
    sender.join()
    return response


@contextmanager
def open_echo_network(directory: Path, profile: str, bandwidth_mbit: float = 0) -> Iterator[LocalCluster]:
    """Yields a cluster without nodes, of which only the network faults and `cql_port` can be used."""
    with ExitStack() as stack:
        cluster = stack.enter_context(open_cluster(directory))
        directory.mkdir(parents=True)
        topology = {
            "node_count": NODE_COUNT,
            "cql_port": cluster.cql_port,
            "profile": profile,
            "bandwidth_mbit": bandwidth_mbit,
        }
        (directory / "cluster.json").write_text(json.dumps({"topology": topology}))
        for index in range(NODE_COUNT - 1):
            server = stack.enter_context(
                EchoServer((get_host(index), cluster.cql_port + PEER_PORT_OFFSET), EchoHandler)
            )
            threading.Thread(target=server.serve_forever, args=(0.01,)).start()
            stack.callback(server.shutdown)
        # Starts the emulator.
        cluster.heal_partitions()
        yield cluster

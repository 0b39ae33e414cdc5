"""Reserves port ranges for test clusters, safely across pytest workers and concurrent test runs."""

import os
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

# Below Linux's ephemeral range, so that no outgoing connection takes a port while its node is down.
BASE_PORT = int(os.environ.get("TIDEMARK_TEST_BASE_PORT", "21000"))
RANGE_SIZE = 10
RANGE_COUNT = 90


def bind_port(port: int) -> socket.socket:
    listener = socket.socket()
    try:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind(("127.0.0.1", port))
        listener.listen()
    except OSError:
        listener.close()
        raise
    return listener


@contextmanager
def reserve_ports(base_port: int = BASE_PORT, range_count: int = RANGE_COUNT) -> Iterator[int]:
    """Yields the first of RANGE_SIZE - 1 free ports. A listener on the last port of the range is the reservation."""
    for first_port in range(base_port, base_port + range_count * RANGE_SIZE, RANGE_SIZE):
        with ExitStack() as stack:
            try:
                stack.enter_context(bind_port(first_port + RANGE_SIZE - 1))
                for port in range(first_port, first_port + RANGE_SIZE - 1):
                    bind_port(port).close()
            except OSError:
                continue
            yield first_port
            return
    raise RuntimeError(f"no free port range from base_port={base_port}; see TIDEMARK_TEST_BASE_PORT")

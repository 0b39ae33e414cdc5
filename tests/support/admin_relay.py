"""Faults between admin endpoints, which `tidemark local` does not inject."""

import os
import select
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from support.cluster import LocalCluster
from support.item_table import create_item_table
from support.release_clusters import wait_until_all_replicas_vote
from support.releases import start_old_cluster
from support.waiting import wait_until

ADMIN_PORT_OFFSET = 2
RELAY_PORT_OFFSET = 5
CLOSED_PORT_OFFSET = 6


class AdminRelay:
    """Relays each node's advertised admin address to its listener."""

    def __init__(self, cluster: LocalCluster) -> None:
        # Takes the accepted socket, the index of the target node and the start of the request.
        self.is_dropped: Callable[[socket.socket, int, bytes], bool] = lambda *_: False
        self._cluster = cluster
        port = cluster.cql_port + RELAY_PORT_OFFSET
        self._listeners = [socket.create_server((node.cql_host, port)) for node in cluster.nodes]
        for index in range(len(self._listeners)):
            threading.Thread(target=self._accept_connections, args=(index,), daemon=True).start()

    def close(self) -> None:
        for listener in self._listeners:
            with suppress(OSError):
                listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def refuse_connections(self, index: int) -> None:
        """As a firewall that rejects the admin port of node `index`."""
        self._listeners[index].shutdown(socket.SHUT_RDWR)

    def _accept_connections(self, index: int) -> None:
        with suppress(OSError):
            while True:
                arguments = (self._listeners[index].accept()[0], index)
                threading.Thread(target=self._relay_connection, args=arguments, daemon=True).start()

    def _relay_connection(self, client: socket.socket, index: int) -> None:
        with client, suppress(OSError):
            if self.is_dropped(client, index, client.recv(4096, socket.MSG_PEEK)):
                while client.recv(65536):
                    pass
                return
            address = (client.getsockname()[0], self._cluster.cql_port + ADMIN_PORT_OFFSET)
            with socket.create_connection(address) as server:
                while data := (source := select.select([client, server], [], [])[0][0]).recv(65536):
                    (server if source is client else client).sendall(data)


def is_opened_by(connection: socket.socket, pid: int) -> bool:
    """Whether process `pid` holds the other end of the loopback `connection`."""
    targets = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            targets.add(os.readlink(descriptor))
    endpoints = [
        f"{socket.inet_aton(host)[::-1].hex().upper()}:{port:04X}"
        for host, port in (connection.getpeername(), connection.getsockname())
    ]
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines() if endpoints[0] in line)
    return any(row[1:3] == endpoints and f"socket:[{row[9]}]" in targets for row in rows)


@contextmanager
def start_relayed_cluster(cluster: LocalCluster, node_count: int, *, rejects_cql: bool = False) -> Iterator[AdminRelay]:
    """As start_release_cluster, with the addresses of the yielded relay in `cluster.members`.

    With `rejects_cql`, the CQL addresses there refuse connections.
    """
    start_old_cluster(cluster, node_count=node_count, loop_count=1, memory_mib=256)
    admin_suffix, relay_suffix = (
        f':{cluster.cql_port + offset}"}}' for offset in (ADMIN_PORT_OFFSET, RELAY_PORT_OFFSET)
    )
    for node in cluster.nodes:
        cluster.wipe_disk(node.index)
        config = node.config_file.read_text().replace(admin_suffix, relay_suffix)
        if rejects_cql:
            config = config.replace(f':{cluster.cql_port}", ', f':{cluster.cql_port + CLOSED_PORT_OFFSET}", ')
        node.config_file.write_text(config)
    relay = AdminRelay(cluster)
    try:
        cluster.restart_nodes(*range(node_count), wait=False)
        wait_until(lambda: cluster.run_admin("init"), "the cluster is founded", ignored_errors=(RuntimeError,))
        wait_until_all_replicas_vote(cluster)
        create_item_table(cluster)
        yield relay
    finally:
        relay.close()

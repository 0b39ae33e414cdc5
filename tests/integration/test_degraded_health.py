"""The status names a slow disk and a node that refuses connections."""

import contextlib
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

from cassandra import Unavailable, WriteTimeout
from cassandra.cluster import NoHostAvailable

from support.cluster import BINARY, LocalCluster
from support.waiting import wait_until


@contextlib.contextmanager
def repeat_requests(send_requests: Callable[[], object]) -> Iterator[None]:
    is_stopped = threading.Event()

    def run_requests() -> None:
        while not is_stopped.is_set():
            send_requests()

    thread = threading.Thread(target=run_requests)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def test_slow_disk_and_descriptor_shortage_degrade_the_health(new_cluster: LocalCluster) -> None:
    new_cluster.start(loop_count=1)
    session = new_cluster.connect_node(0)
    session.execute("CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}")
    session.execute("CREATE TABLE shop.orders (k int PRIMARY KEY)")

    def write_row() -> None:
        with contextlib.suppress(WriteTimeout, Unavailable, NoHostAvailable):
            session.execute("INSERT INTO shop.orders (k) VALUES (1)")
        time.sleep(0.05)

    with repeat_requests(write_row):
        new_cluster.degrade_nodes(1, disk_iops=2)
        wait_until(lambda: "node 2 has a slow disk" in new_cluster.read_cluster_status(2)["summary"], "the verdict")
        new_cluster.heal_partitions()

    # A node gives half of its descriptors to clients, and inherits the limit from the command that restarts it.
    node = new_cluster.nodes[2]
    restart = [str(BINARY), "local", "restart", "--dir", str(new_cluster.directory), "--node", "2", "--wait"]
    subprocess.run(["prlimit", "--nofile=400", *restart], check=True, capture_output=True)
    with contextlib.ExitStack() as sockets:
        for _ in range(220):
            sockets.enter_context(socket.create_connection((node.cql_host, node.cql_port)))
        wait_until(lambda: "node 3 refuses connections" in new_cluster.read_cluster_status()["summary"], "the verdict")

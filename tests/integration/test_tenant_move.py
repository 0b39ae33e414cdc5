"""The procedure of docs/point-in-time-restore.md that moves a live tenant to another cluster."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.archives import format_time, read_tables
from support.backups import run_transfer
from support.cluster import REPLICATION, LocalCluster, open_cluster


def test_moved_tenant_has_every_write_and_continues(cluster: LocalCluster, tmp_path: Path) -> None:
    directory = tmp_path / "archive"
    session = cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE acme WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE acme.orders (k int PRIMARY KEY, items list<int>)")
    session.execute("CREATE TABLE acme.totals (k int PRIMARY KEY, total counter)")
    stop_event = threading.Event()

    def write_orders() -> int:
        """Returns the number of increments."""
        numbers = itertools.takewhile(lambda _: not stop_event.wait(0.02), itertools.count(1))
        number = 0
        for number in numbers:
            session.execute(f"UPDATE acme.orders SET items = items + [{number}] WHERE k = {number % 50}")
            session.execute(f"DELETE FROM acme.orders WHERE k = {number * 7 % 150}")
            session.execute("UPDATE acme.totals SET total = total + 1 WHERE k = 0")
        return number

    with ThreadPoolExecutor() as executor, open_cluster(tmp_path / "target") as target:
        writes = executor.submit(write_orders)
        try:
            target.start(auth=True)
            session.execute("ALTER KEYSPACE acme WITH history_retention_seconds = 3600")
            run_transfer(cluster, "archive", directory, "--keyspace", "acme", "--once")
        finally:
            stop_event.set()
        increment_count = writes.result()
        stop_time = format_time(time.time())
        run_transfer(cluster, "archive", directory, "--keyspace", "acme", "--once")
        # K932: most shards have been idle since the start.
        assert not any("does not advance" in node.log_file.read_text() for node in cluster.nodes)
        run_transfer(target, "restore", directory, "--keyspace", "acme", "--at", stop_time)
        administrator = target.connect_node(0)
        administrator.execute("CREATE ROLE acme WITH PASSWORD = 'password1' AND LOGIN = true")
        administrator.execute("GRANT ALL ON KEYSPACE acme TO acme")
        tenant = target.connect_node(1, ("acme", "password1"))
        assert read_tables(tenant, "acme") == read_tables(session, "acme")
        tenant.execute("UPDATE acme.totals SET total = total + 1 WHERE k = 0")
        assert tenant.execute("SELECT total FROM acme.totals WHERE k = 0").one().total == increment_count + 1

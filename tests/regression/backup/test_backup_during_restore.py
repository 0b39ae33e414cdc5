"""F31: a backup that overlaps a restore never passes the incomplete keyspace off as complete."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.admin_relay import start_relayed_cluster
from support.backups import run_transfer, start_admin_command
from support.cluster import REPLICATION, LocalCluster
from support.item_table import run_statement, try_statement
from support.release_clusters import insert_items

ROW_COUNT = 20
TIMEOUT_SECONDS = 60


def test_copy_of_loading_keyspace_takes_no_writes(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, has_sent_rows = new_cluster, threading.Event()

    def is_row_request(_connection: socket.socket, _index: int, request: bytes) -> bool:
        if b"/v1/restore/rows" not in request:
            return False
        has_sent_rows.set()
        return True

    with start_relayed_cluster(cluster, 3) as relay:
        insert_items(cluster, 0, range(ROW_COUNT))
        run_transfer(cluster, "backup", tmp_path / "tenant", "--keyspace=app")
        relay.is_dropped = is_row_request
        with start_admin_command(cluster, "restore", "--dir", tmp_path / "tenant", "--as=loading"):
            assert has_sent_rows.wait(TIMEOUT_SECONDS)
        relay.is_dropped = lambda *_: False

        (warning,) = run_transfer(cluster, "backup", tmp_path / "nightly")["warnings"]
        assert "keyspace loading was copied during its own restore" in warning
        (warning,) = run_transfer(cluster, "restore", tmp_path / "nightly", "--keyspace=loading", "--as=copy")[
            "warnings"
        ]
        assert "MAY LACK ROWS" in warning
        insert = "INSERT INTO copy.items (id, value) VALUES (1, 'new')"
        assert "restore" in str(try_statement(cluster, 0, insert))
        run_statement(cluster, 0, f"ALTER KEYSPACE copy WITH replication = {REPLICATION}")
        run_statement(cluster, 0, insert)


def test_restore_that_finishes_during_the_snapshot_is_held_whole(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, has_pinned_rows, has_restored = new_cluster, threading.Event(), threading.Event()

    def delay_last_step(connection: socket.socket, _index: int, request: bytes) -> bool:
        # The body may follow the header in another segment.
        while b"/v1/backup/snapshot" in request and b'"step"' not in request:
            request = connection.recv(4096, socket.MSG_PEEK)
        if b"LIST_BATCHES" in request:
            has_pinned_rows.set()
            has_restored.wait(TIMEOUT_SECONDS)
        return False

    with start_relayed_cluster(cluster, 3) as relay, ThreadPoolExecutor() as executor:
        insert_items(cluster, 0, range(ROW_COUNT))
        run_transfer(cluster, "backup", tmp_path / "tenant", "--keyspace=app")
        relay.is_dropped = delay_last_step
        backup = executor.submit(run_transfer, cluster, "backup", tmp_path / "nightly")
        assert has_pinned_rows.wait(TIMEOUT_SECONDS)
        time.sleep(1.5)  # A restore dates its rows back by 1 s, and they must follow the snapshot's cut.
        run_transfer(cluster, "restore", tmp_path / "tenant", "--as=restored")
        has_restored.set()
        assert backup.result()["row_count"] == 2 * ROW_COUNT

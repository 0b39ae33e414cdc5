"""An archive that is written beside faults restores exactly the writes up to any time."""

import json
import random
import threading
import time
from pathlib import Path

from fault.archive_trial import Writer
from support.archives import create_keyspace, format_time, read_tables, restore_tables
from support.backups import read_refusal, run_transfer, start_admin_command
from support.cluster import REPLICATION, LocalCluster
from support.order_table import execute_until_success
from support.recovery import run_recover


def test_restores_equal_the_model_after_faults(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, directory = new_cluster, tmp_path / "archive"
    cluster.start(node_count=3, loop_count=1)
    session = cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.events (number int PRIMARY KEY)")
    session.execute("CREATE TABLE shop.latest (key int PRIMARY KEY, number int)")
    writer = Writer(session)
    thread = threading.Thread(target=writer.write_batches)
    thread.start()
    try:
        time.sleep(1)
        early_seconds = time.time()
        execute_until_success(session, "ALTER KEYSPACE shop WITH history_retention_seconds = 3600")
        # Through the node that is killed, so that the base copy continues on other replicas.
        with start_admin_command(cluster, "archive", "--dir", directory, "--json", index=1) as archiver:
            assert archiver.stdout
            reports = (json.loads(line) for line in archiver.stdout if line.startswith("{"))
            assert next(reports)["pending_keyspace_count"] == 1
            assert "another command is writing" in read_refusal(cluster, "archive", directory, "--once")
            cluster.kill_nodes(1)
            next(report for report in reports if report["pending_keyspace_count"] == 0)
            first_seconds = time.time()
            cluster.wipe_disk(1)
            cluster.restart_nodes(1)
            time.sleep(3)
        cluster.wait_until_serving()
        cluster.verify_replicas(timeout_seconds=120)
        cluster.partition_nodes(2)
        time.sleep(2)
        cluster.heal_partitions()
        last_seconds = time.time()
    finally:
        writer.stop_event.set()
        thread.join()
    run_transfer(cluster, "archive", directory, "--once", index=1)
    final_numbers = {int(row["number"]) for row in read_tables(session, "shop")["events"]}
    for seconds in [first_seconds, last_seconds, *(random.uniform(first_seconds, last_seconds) for _ in range(4))]:
        writer.check_state(restore_tables(cluster, session, directory, "shop", seconds), seconds, final_numbers)
    assert "is outside the archive" in read_refusal(
        cluster, "restore", directory, "--keyspace", "shop", "--as", "early", "--at", format_time(early_seconds)
    )
    cluster.verify_replicas()


def test_recovery_ends_the_series(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, directory = new_cluster, tmp_path / "archive"
    cluster.start(node_count=3, loop_count=1)
    session = cluster.connect_node(0)
    create_keyspace(session, "shop")
    session.execute("CREATE TABLE shop.events (number int PRIMARY KEY)")
    session.execute("INSERT INTO shop.events (number) VALUES (1)")
    earlier_seconds = time.time()
    run_transfer(cluster, "archive", directory, "--once")
    gap_seconds = time.time()
    execute_until_success(session, "INSERT INTO shop.events (number) VALUES (2)")
    cluster.verify_replicas()
    cluster.close_sessions()
    for index in (1, 2):
        cluster.kill_nodes(index)
        cluster.wipe_disk(index)
    cluster.restart_nodes(1, 2, wait=False)
    run_recover(cluster, "--yes")
    cluster.wait_until_serving()
    assert "has a gap after" in read_refusal(cluster, "archive", directory, "--once")
    later_seconds = time.time()
    run_transfer(cluster, "archive", directory, "--once")
    session = cluster.connect_node(0)
    for seconds, row_count in ((earlier_seconds, 1), (later_seconds, 2)):
        assert len(restore_tables(cluster, session, directory, "shop", seconds)["events"]) == row_count
    error = read_refusal(cluster, "restore", directory, "--keyspace", "shop", "--at", format_time(gap_seconds))
    assert "is outside the archive" in error and "`tidemark recover` has changed the cluster" in error

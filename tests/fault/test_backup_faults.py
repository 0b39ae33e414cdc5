"""Backups and restores under load, with failing nodes and with interruptions."""

import base64
import itertools
import json
import os
import signal
import subprocess
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError

import pytest
from cassandra.cluster import Session
from cassandra.concurrent import execute_concurrent_with_args

from support.backups import read_refusal, run_transfer, start_transfer
from support.cluster import REPLICATION, LocalCluster, open_cluster
from support.load_generator import start_load
from support.rows import read_rows
from support.waiting import wait_until

KEY_COUNT = 2000
SELECT_NUMBERS = "SELECT k, v FROM shop.numbers"


def create_shop(session: Session) -> None:
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.numbers (k int PRIMARY KEY, v int)")
    write_numbers(session, 1)


def write_numbers(session: Session, value: int) -> None:
    insert = session.prepare("INSERT INTO shop.numbers (k, v) VALUES (?, ?)")
    execute_concurrent_with_args(session, insert, [(key, value) for key in range(KEY_COUNT)])


def pause_after_first_file(backup: subprocess.Popen[bytes], directory: Path, pattern: str = "shard-*") -> None:
    """Polls without sleeping, since no WAN round trip delays the copying."""
    while not any(directory.glob(pattern)):
        assert backup.poll() is None
    backup.send_signal(signal.SIGSTOP)
    assert not (directory / "manifest").exists()


def post_request(cluster: LocalCluster, name: str, **fields: object) -> None:
    cluster.fetch_admin_page(f"/v1/backup/{name}", json_body=json.dumps({"snapshot_id": 1, **fields}).encode())


def run_snapshot_steps(cluster: LocalCluster, step_count: int) -> None:
    for step in range(1, step_count + 1):
        post_request(cluster, "snapshot", step=step)


def test_backup_and_restore_under_load_survive_killed_nodes(new_cluster: LocalCluster, tmp_path: Path) -> None:
    new_cluster.start(wan="reference")
    session = new_cluster.connect_node(1)
    create_shop(session)
    session.execute("CREATE TABLE shop.truncated (k int PRIMARY KEY)")
    execute_concurrent_with_args(session, "INSERT INTO shop.truncated (k) VALUES (%s)", [(key,) for key in range(500)])
    directory = tmp_path / "backup"
    with start_load(new_cluster, allow_failures=True) as load:
        with start_transfer(new_cluster, "backup", directory, concurrency=1) as backup:
            pause_after_first_file(backup, directory)
            assert "was interrupted" in read_refusal(new_cluster, "restore", directory)
            session.execute("TRUNCATE shop.truncated")
            session.execute("ALTER TABLE shop.numbers ADD added int")
            new_cluster.kill_nodes(0)
            backup.send_signal(signal.SIGCONT)
            assert json.loads(backup.communicate()[0])["warnings"] == []
        new_cluster.restart_nodes(0)
        new_cluster.kill_nodes(2)
        run_transfer(new_cluster, "restore", directory, "--keyspace", "shop", "--as", "copy")
        new_cluster.restart_nodes(2)
        load.finish_load()
    reader = new_cluster.connect_node(0)
    # The backup has the schema and rows of its start.
    assert sorted(read_rows(reader, "SELECT * FROM copy.numbers")) == [(k, 1) for k in range(KEY_COUNT)]
    assert len(read_rows(reader, "SELECT * FROM copy.truncated")) == 500


def test_backup_through_a_stale_node_has_every_acknowledged_write(cluster: LocalCluster, tmp_path: Path) -> None:
    session = cluster.connect_node(1)
    create_shop(session)
    cluster.partition_nodes(0)
    write_numbers(session, 2)
    # The command may avoid the node because of its state, so its refusal is checked directly.
    with pytest.raises(HTTPError, match="503"):
        run_snapshot_steps(cluster, step_count=2)
    run_transfer(cluster, "backup", tmp_path / "backup")
    run_transfer(cluster, "restore", tmp_path / "backup", "--keyspace", "shop", "--as", "copy")
    assert sorted(read_rows(session, "SELECT k, v FROM copy.numbers")) == [(key, 2) for key in range(KEY_COUNT)]

    cluster.kill_nodes(2)
    assert "failed" in read_refusal(cluster, "backup", tmp_path / "no_quorum", "--retry-seconds", 0)
    assert not (tmp_path / "no_quorum/manifest").exists()


@pytest.mark.parametrize("first_options", [[], ["--on-nodes"]])
@pytest.mark.parametrize("second_options", [[], ["--on-nodes"]])
def test_interrupted_backup_resumes_from_its_snapshot(
    cluster: LocalCluster, tmp_path: Path, first_options: list[str], second_options: list[str]
) -> None:
    session = cluster.connect_node(1)
    create_shop(session)
    directory = tmp_path / "backup"
    with start_transfer(cluster, "backup", directory, *first_options, concurrency=1) as backup:
        pause_after_first_file(backup, directory, "index-01?")
        assert "another command" in read_refusal(cluster, "backup", directory, "--resume")
    assert "--keyspace" in read_refusal(cluster, "backup", directory, "--resume", "--keyspace", "shop")
    first_file = min(directory.glob("shard-*"))
    modification_time = first_file.stat().st_mtime_ns
    write_numbers(session, 2)
    cluster.kill_nodes(0)

    report = run_transfer(cluster, "backup", directory, "--resume", *second_options, index=1)
    assert (report["row_count"], report["warnings"]) == (KEY_COUNT, [])
    assert first_file.stat().st_mtime_ns == modification_time
    assert not (directory / "unfinished").exists()
    run_transfer(cluster, "restore", directory, "--verify-only")
    run_transfer(cluster, "restore", directory, "--keyspace", "shop", "--as", "copy", index=1)
    assert sorted(read_rows(session, "SELECT k, v FROM copy.numbers")) == [(key, 1) for key in range(KEY_COUNT)]


def test_backup_does_not_resume_without_its_snapshot(cluster: LocalCluster, tmp_path: Path) -> None:
    create_shop(cluster.connect_node(0))
    directory = tmp_path / "backup"
    assert "no unfinished backup" in read_refusal(cluster, "backup", directory, "--resume")
    with start_transfer(cluster, "backup", directory, concurrency=1) as backup:
        pause_after_first_file(backup, directory)
    cluster.stop()
    cluster.start()
    assert "start a new backup" in read_refusal(cluster, "backup", directory, "--resume", "--retry-seconds", 0)
    assert not (directory / "manifest").exists()


def test_node_writes_only_into_the_directory_of_its_snapshot(cluster: LocalCluster, tmp_path: Path) -> None:
    """This is what a node finds if it has not mounted the command's file system."""
    create_shop(cluster.connect_node(0))
    directory = tmp_path / "mount_point"
    directory.mkdir()
    run_snapshot_steps(cluster, step_count=4)
    with pytest.raises(HTTPError) as refusal:
        post_request(cluster, "write", directory=base64.b64encode(bytes(directory)).decode())
    assert b"does not share the backup" in refusal.value.read()
    assert list(directory.iterdir()) == []


def test_interrupted_restore_is_repeatable(cluster: LocalCluster, tmp_path: Path) -> None:
    source = cluster.connect_node(0)
    create_shop(source)
    run_transfer(cluster, "backup", tmp_path / "backup")
    run_transfer(cluster, "backup", tmp_path / "other")
    with open_cluster(tmp_path / "target") as target:
        target.start(wan="reference")
        session = target.connect_node(0)
        with start_transfer(target, "restore", tmp_path / "backup", concurrency=1) as restore:
            tables = "SELECT * FROM system_schema.tables WHERE keyspace_name = 'shop'"
            wait_until(lambda: read_rows(session, tables) and read_rows(session, SELECT_NUMBERS), "a row is restored")
            assert restore.poll() is None
        assert "the keyspace shop exists" in read_refusal(target, "restore", tmp_path / "other")
        assert run_transfer(target, "restore", tmp_path / "backup")["row_count"] == KEY_COUNT
        assert read_rows(session, SELECT_NUMBERS) == read_rows(source, SELECT_NUMBERS)
        target.verify_replicas()


def test_partition_batches_are_not_torn(cluster: LocalCluster, tmp_path: Path) -> None:
    session = cluster.connect_node(0)
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.batches (k int, c int, version int, padding blob, PRIMARY KEY (k, c))")
    # Each partition spans several ordinary pages of the backup, and each batch changes its first and its last row.
    for key, index in itertools.product(range(4), range(40)):
        insert = "INSERT INTO shop.batches (k, c, version, padding) VALUES (%s, %s, 0, %s)"
        session.execute(insert, (key, index, bytes(150_000)))
    update = session.prepare("UPDATE shop.batches SET version = ? WHERE k = ? AND c IN (0, 39)")
    stop_event = threading.Event()

    def write_batches() -> None:
        versions = itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count(1))
        execute_concurrent_with_args(session, update, ((version, version % 4) for version in versions))

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_batches)
        try:
            for index in range(3):
                run_transfer(cluster, "backup", tmp_path / str(index), "--keyspace", "shop")
        finally:
            stop_event.set()
        writer.result()
    for index in range(3):
        assert run_transfer(cluster, "restore", tmp_path / str(index), "--as", f"copy_{index}")["row_count"] == 160
        versions = defaultdict(set)
        for key, version in read_rows(
            session, f"SELECT k, version FROM copy_{index}.batches WHERE k IN (0, 1, 2, 3) AND c IN (0, 39)"
        ):
            versions[key].add(version)
        assert [len(values) for values in versions.values()] == [1, 1, 1, 1], versions


@pytest.mark.parametrize("kills_replica", [False, True])
def test_large_partition_is_copied_as_of_one_instant(
    cluster: LocalCluster, tmp_path: Path, kills_replica: bool
) -> None:
    session = cluster.connect_node(1)
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.batches (k int, c int, version int, padding blob, PRIMARY KEY (k, c))")
    insert = session.prepare("INSERT INTO shop.batches (k, c, version, padding) VALUES (0, ?, 0, ?)")
    for index in range(160):  # Three blocks.
        session.execute(insert, (index, os.urandom(150_000)))
    with start_transfer(cluster, "backup", tmp_path / "backup", concurrency=1) as backup:
        pause_after_first_file(backup, tmp_path / "backup")
        session.execute("UPDATE shop.batches SET version = 1 WHERE k = 0 AND c IN (0, 159)")
        if kills_replica:
            cluster.kill_nodes(0)
        backup.send_signal(signal.SIGCONT)
        assert json.loads(backup.communicate()[0])["row_count"] == 160
    report = run_transfer(cluster, "restore", tmp_path / "backup", "--keyspace", "shop", "--as", "copy", index=1)
    assert report["row_count"] == 160
    assert read_rows(session, "SELECT c, version FROM copy.batches") == [(index, 0) for index in range(160)]

"""`backup`, `archive` and `restore` with a real S3 server."""

import os
import random
import secrets
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from cassandra.cluster import Session

from support.archives import create_keyspace, format_time, read_tables
from support.backups import read_refusal, run_transfer, start_admin_command
from support.cluster import LocalCluster
from support.s3_server import BUCKET, Fault, S3Server, run_s3_server
from support.waiting import wait_until


@pytest.fixture(scope="module")
def shared_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3Server]:
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def server(shared_server: S3Server, monkeypatch: pytest.MonkeyPatch) -> S3Server:
    for name, value in shared_server.environment.items():
        monkeypatch.setenv(name, value)
    shared_server.select_fault = lambda method, path: None
    return shared_server


@pytest.fixture
def key_options(tmp_path: Path) -> list[object]:
    (tmp_path / "key").write_text(secrets.token_hex(32) + "\n")
    return ["--encryption-key-file", tmp_path / "key"]


def inject_every_fault(server: S3Server) -> None:
    """A third of the requests fail."""
    faults = [*Fault, *[None] * 2 * len(Fault)]
    server.select_fault = lambda method, path: random.choice(faults)


def fill_table(session: Session, keyspace: str, large_row_count: int) -> None:
    session.execute(f"CREATE TABLE {keyspace}.parcels (k int, c int, v blob, PRIMARY KEY (k, c))")
    insert = session.prepare(f"INSERT INTO {keyspace}.parcels (k, c, v) VALUES (?, ?, ?)")
    for key in range(1, 8):
        session.execute(insert, (key, 0, b"small"))
    for index in range(large_row_count):
        session.execute(insert, (0, index, os.urandom(1_000_000)))


def test_interrupted_backup_resumes_and_restores_through_faults(
    shared_cluster: LocalCluster, session: Session, keyspace: str, server: S3Server, key_options: list[object]
) -> None:
    fill_table(session, keyspace, large_row_count=18)
    url, directory = f"s3://{BUCKET}/nightly/a b+ü/", server.bucket_directory / "nightly/a b+ü"
    options = ["--keyspace", keyspace, *key_options]
    server.select_fault = lambda method, path: Fault.THROTTLING if path.endswith(".rows.0000001") else None
    assert "SlowDown" in read_refusal(shared_cluster, "backup", url, *options, "--retry-seconds", 2)
    assert "has no manifest" in read_refusal(shared_cluster, "restore", url, *options)

    inject_every_fault(server)
    assert run_transfer(shared_cluster, "backup", url, *options, "--resume")["row_count"] == 25
    assert not any(b"parcels" in path.read_bytes() for path in directory.iterdir() if path.is_file())
    assert not list(directory.glob("unfinished/*"))
    # They move the manifest to the second page of a listing.
    for index in range(1100):
        (directory / f"a-{index}").hardlink_to(directory / "manifest")
    run_transfer(shared_cluster, "restore", url, *options, "--as", "from_backup")
    assert read_tables(session, "from_backup") == read_tables(session, keyspace)

    server.select_fault = lambda method, path: None
    assert "give --encryption-key-file" in read_refusal(shared_cluster, "restore", url, "--verify-only")
    [part_path] = directory.glob("*.rows.0000001")
    part_path.unlink()
    assert f"{part_path.name} is missing" in read_refusal(shared_cluster, "restore", url, *options, "--as", "damaged")
    assert not read_tables(session, "damaged")


def test_archiver_excludes_a_second_one_and_continues_after_a_crash(
    shared_cluster: LocalCluster, session: Session, server: S3Server
) -> None:
    create_keyspace(session, "tenant")
    fill_table(session, "tenant", large_row_count=1)
    states = [(time.time(), read_tables(session, "tenant"))]
    url = f"s3://{BUCKET}/archive"
    with start_admin_command(shared_cluster, "archive", "--dir", url):
        wait_until(lambda: list(server.bucket_directory.glob("archive/tenant/*/head")), "the archiver has started")
        assert "another command is writing" in read_refusal(shared_cluster, "archive", url, "--once")
    session.execute("DELETE FROM tenant.parcels WHERE k = 0")
    states.append((time.time(), read_tables(session, "tenant")))

    inject_every_fault(server)
    run_transfer(shared_cluster, "archive", url, "--once")
    for number, (seconds, expected) in enumerate(states):
        name = f"from_archive_{number}"
        run_transfer(shared_cluster, "restore", url, "--keyspace", "tenant", "--as", name, "--at", format_time(seconds))
        assert read_tables(session, name) == expected


def test_wrong_settings_are_named(
    shared_cluster: LocalCluster, server: S3Server, key_options: list[object], monkeypatch: pytest.MonkeyPatch
) -> None:
    url = f"s3://{BUCKET}/unused"
    assert "NoSuchBucket" in read_refusal(shared_cluster, "backup", "s3://missing/prefix")
    assert "s3://BUCKET/PREFIX" in read_refusal(shared_cluster, "backup", f"s3://{BUCKET}/../other")
    assert "not offered for S3" in read_refusal(shared_cluster, "backup", url, "--on-nodes")
    assert "needs an s3:// URL" in read_refusal(shared_cluster, "backup", server.bucket_directory, *key_options)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    assert "SignatureDoesNotMatch" in read_refusal(shared_cluster, "backup", url)
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert "AWS_SECRET_ACCESS_KEY" in read_refusal(shared_cluster, "backup", url)
    assert not (server.bucket_directory / "unused").exists()

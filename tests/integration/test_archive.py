"""`tidemark archive` and `tidemark restore --at` without node failures."""

import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import pytest
from cassandra.cluster import Session
from cassandra.protocol import ConfigurationException

from support.archives import Tables, create_keyspace, format_time, read_tables, restore_tables
from support.backups import read_refusal, run_transfer
from support.cluster import LocalCluster, run_tidemark

# Each line ends in a state that a restore must reproduce.
STEPS = """
CREATE TYPE point (x int); CREATE TABLE orders (k int, c int, s text STATIC, v text, l list<int>, PRIMARY KEY (k, c))
INSERT INTO orders (k, c, s, v, l) VALUES (1, 1, 's', 'a', [1, 2]); INSERT INTO orders (k, c, v) VALUES (1, 2, 'b')
UPDATE orders SET l = [0] + l WHERE k = 1 AND c = 1; UPDATE orders SET l[1] = 5 WHERE k = 1 AND c = 1
UPDATE orders SET v = 'c' WHERE k = 1 AND c = 2 IF v = 'b'; UPDATE orders SET v = 'd' WHERE k = 1 AND c = 2 IF v = 'b'
CREATE TABLE places (k int PRIMARY KEY, p frozen<point>); INSERT INTO places (k, p) VALUES (1, {x: 1})
BEGIN BATCH INSERT INTO orders (k, c) VALUES (2, 1) INSERT INTO places (k) VALUES (2) APPLY BATCH
ALTER TABLE orders ADD extra int; INSERT INTO orders (k, c, extra) VALUES (3, 1, 7) USING TTL 100000
DELETE FROM orders WHERE k = 1 AND c > 1; DELETE FROM orders WHERE k = 2
CREATE TABLE visits (k int PRIMARY KEY, n counter); UPDATE visits SET n = n + 5 WHERE k = 1
UPDATE visits SET n = n - 2 WHERE k = 1; CREATE INDEX ON orders (v)
CREATE TABLE old (k int PRIMARY KEY) WITH tombstone_gc = {'mode': 'disabled'}
INSERT INTO old (k) VALUES (1) USING TIMESTAMP 4; INSERT INTO old (k) VALUES (2) USING TIMESTAMP 6
DELETE FROM old USING TIMESTAMP 5 WHERE k IN (1, 2)
TRUNCATE orders
INSERT INTO orders (k, c, v) VALUES (4, 1, 'e')
TRUNCATE orders; INSERT INTO orders (k, c, v) VALUES (5, 1, 'f')
DROP TABLE places; DROP TYPE point
CREATE TYPE point (y text); CREATE TABLE places (k text PRIMARY KEY, p point); UPDATE places SET p.y = 'g' WHERE k = 'h'
"""


@dataclass
class Archive:
    directory: Path
    states: list[tuple[float, Tables]]
    creation_seconds: float
    drop_seconds: float


@pytest.fixture(scope="module")
def archive(shared_cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory) -> Archive:
    """The archiver sees the keyspace once before most steps, and then only after its drop."""
    directory = tmp_path_factory.mktemp("archive") / "an archive's <name>"
    session = shared_cluster.connect_node(0)
    creation_seconds = time.time()
    create_keyspace(session, "shop")
    session.set_keyspace("shop")
    states = []
    for index, step in enumerate(STEPS.strip().splitlines()):
        for statement in step.split(";"):
            session.execute(statement)
        tables = read_tables(session, "shop")
        time.sleep(0.2)  # A table's creation is dated by the clock of its coordinator.
        states.append((time.time(), tables))
        time.sleep(0.2)
        if index == 2:
            assert run_transfer(shared_cluster, "archive", directory, "--once")["keyspace_count"] == 1
    session.execute("DROP KEYSPACE shop")
    drop_seconds = time.time()
    assert run_transfer(shared_cluster, "archive", directory, "--once")["keyspace_count"] == 0
    return Archive(directory, states, creation_seconds, drop_seconds)


def verify_archive(directory: Path, seconds: float, keyspace: str = "shop") -> str:
    """Returns the error, or an empty string."""
    arguments = ["--dir", directory, "--keyspace", keyspace, "--at", format_time(seconds), "--verify-only"]
    result = run_tidemark("restore", *arguments, check=False)
    return result.stderr if result.returncode != 0 else ""


def test_restore_reproduces_every_state(shared_cluster: LocalCluster, session: Session, archive: Archive) -> None:
    assert len({repr(tables) for _, tables in archive.states}) == len(archive.states)
    for seconds, expected in archive.states:
        assert restore_tables(shared_cluster, session, archive.directory, "shop", seconds) == expected
    shared_cluster.verify_replicas()


def test_dropped_keyspace_returns_under_its_name_with_one_table(
    shared_cluster: LocalCluster, session: Session, archive: Archive
) -> None:
    seconds, expected = archive.states[5]
    arguments = ["--keyspace", "shop", "--table", "places", "--at", format_time(seconds)]
    assert run_transfer(shared_cluster, "restore", archive.directory, *arguments)["row_count"] == 2
    assert read_tables(session, "shop") == {"places": expected["places"]}
    assert "exists" in read_refusal(shared_cluster, "restore", archive.directory, *arguments)
    session.execute("DROP KEYSPACE shop")


def test_time_outside_the_archive_is_refused(archive: Archive) -> None:
    for seconds in (archive.creation_seconds - 1, archive.drop_seconds + 1):
        error = verify_archive(archive.directory, seconds)
        assert "is outside the archive, which holds keyspace shop from" in error
        assert "the keyspace was dropped" in error
    assert 'no complete copy of keyspace "../shop"' in verify_archive(archive.directory, time.time(), "../shop")


def flip_last_byte(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[-1] ^= 1
    path.write_bytes(contents)


def copy_next_object(path: Path) -> None:
    shutil.copy(path.with_name("history-0000000001"), path)


@pytest.mark.parametrize(
    ("name", "damage_object"),
    [
        ("history-0000000000", Path.unlink),
        ("history-0000000001", Path.unlink),
        ("history-0000000000", flip_last_byte),
        ("history-0000000000", copy_next_object),
        ("head", Path.unlink),
        ("head", flip_last_byte),
    ],
)
def test_damaged_object_is_named(
    archive: Archive, tmp_path: Path, name: str, damage_object: Callable[[Path], None]
) -> None:
    directory = Path(shutil.copytree(archive.directory, tmp_path / "copy"))
    seconds = archive.states[-1][0]
    assert verify_archive(directory, seconds) == ""
    [path] = directory.glob(f"shop/*/{name}")
    damage_object(path)
    assert f"the archive is damaged: {path.relative_to(directory)}" in verify_archive(directory, seconds)


def test_bad_arguments_are_refused(
    shared_cluster: LocalCluster, keyspace: str, archive: Archive, tmp_path: Path
) -> None:
    assert "has no history_retention_seconds" in read_refusal(
        shared_cluster, "archive", tmp_path / "new", "--once", "--keyspace", keyspace
    )
    assert "neither empty nor an archive" in read_refusal(shared_cluster, "archive", tmp_path, "--once")
    assert "--keyspace and --at are required" in read_refusal(shared_cluster, "restore", archive.directory)
    admin = ["--admin", shared_cluster.nodes[0].admin_url]
    cases: list[tuple[list[object], str]] = [
        (["restore", "--dir", archive.directory, "--keyspace", "shop", "--at", "2030-01-31 09:30"], "RFC 3339"),
        (["restore", "--dir", tmp_path, "--keyspace", "shop", "--at", format_time(time.time())], "no result of"),
        (["archive", "--dir", "s3://bucket/prefix"], "S3 storage is not supported"),
    ]
    for arguments, message in cases:
        result = run_tidemark(*arguments, *admin, check=False)
        assert result.returncode != 0 and message in result.stderr


def test_retention_is_validated_and_described(session: Session, keyspace: str) -> None:
    for value in ("-1", "59", "'day'", "99999999999"):
        with pytest.raises(ConfigurationException, match="history_retention_seconds"):
            session.execute(f"ALTER KEYSPACE {keyspace} WITH history_retention_seconds = {value}")
    for seconds in (86400, 0):
        session.execute(f"ALTER KEYSPACE {keyspace} WITH history_retention_seconds = {seconds}")
        statement = session.execute(f"DESCRIBE KEYSPACE {keyspace}").one().create_statement
        assert ("history_retention_seconds = 86400" in statement) == (seconds != 0)

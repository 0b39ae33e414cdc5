"""`tidemark backup` and `tidemark restore` without node failures."""

import hashlib
import json
import shutil
import stat
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from cassandra import Unauthorized, WriteTimeout
from cassandra.cluster import Session
from cassandra.protocol import OverloadedErrorMessage

from support.backups import read_refusal, run_transfer
from support.cluster import REPLICATION, LocalCluster, open_cluster, run_tidemark
from support.releases import start_old_cluster
from support.rows import read_rows
from support.tenants import create_tenant
from support.waiting import wait_until

HOSTILE_NAME = "../<b>'; DROP \\ %s {} \n\u00e9"
STATEMENTS = """
    CREATE TYPE point (x int);
    CREATE TYPE "../type" (label text, corner frozen<point>);
    CREATE TABLE everything (k text, c int, s text STATIC, tags set<text> STATIC, v blob, l list<int>,
        m map<text, frozen<point>>, u "../type", "<b>{} %s\u00e9" text, PRIMARY KEY (k, c))
        WITH CLUSTERING ORDER BY (c DESC) AND comment = 'it''s';
    CREATE TABLE empty (k int PRIMARY KEY) WITH default_time_to_live = 500;
    ALTER TYPE point ADD y int;
    ALTER TABLE everything ADD added double;
    CREATE INDEX ON everything (added);
    INSERT INTO everything (k, c, s, tags, v, l, m, u, "<b>{} %s\u00e9", added) VALUES
        ('full', 1, 's', {'b', 'a'}, 0x00ff, [3, 1, 3], {'p': {x: 1, y: 2}}, {corner: {x: 5}}, '', 1.5);
    UPDATE everything SET l = [0] + l WHERE k = 'full' AND c = 1;
    INSERT INTO everything (k, c) VALUES ('full', 2);
    INSERT INTO everything (k, c) VALUES ('full', 3);
    DELETE FROM everything WHERE k = 'full' AND c > 2;
    INSERT INTO everything (k, s) VALUES ('static only', 's');
    INSERT INTO everything (k, c, v) VALUES ('deleted', 1, 0x01);
    DELETE FROM everything WHERE k = 'deleted';
    INSERT INTO everything (k, c, v) VALUES ('inserted', 1, 0x01);
    UPDATE everything SET v = 0x01 WHERE k = 'updated' AND c = 1;
    INSERT INTO everything (k, c, v) VALUES ('expiring', 1, 0x01) USING TTL 100000
"""


def describe_keyspace(session: Session, name: str) -> list[str]:
    return [row.create_statement.replace(name, "KEYSPACE") for row in session.execute(f"DESCRIBE KEYSPACE {name}")]


def has_keyspace(session: Session, name: str) -> bool:
    return bool(read_rows(session, f"SELECT * FROM system_schema.keyspaces WHERE keyspace_name = '{name}'"))


def create_numbers(session: Session, keyspace: str, row_count: int = 20) -> list[tuple[Any, ...]]:
    session.execute(f"CREATE TABLE {keyspace}.numbers (k int PRIMARY KEY, v int)")
    for key in range(row_count):
        session.execute(f"INSERT INTO {keyspace}.numbers (k, v) VALUES ({key}, {key})")
    return read_rows(session, f"SELECT * FROM {keyspace}.numbers")


def test_restored_keyspace_has_the_same_schema_rows_and_behavior(
    shared_cluster: LocalCluster, session: Session, keyspace: str, tmp_path: Path
) -> None:
    for statement in STATEMENTS.split(";\n"):
        session.execute(statement)
    directory = tmp_path / "a backup's <name>"
    report = run_transfer(shared_cluster, "backup", directory, "--keyspace", keyspace)
    assert (report["keyspace_count"], report["table_count"], report["row_count"]) == (1, 2, 5)
    assert {stat.S_IMODE(path.stat().st_mode) for path in directory.iterdir()} == {0o600}
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700

    assert run_transfer(shared_cluster, "restore", directory, "--as", "same_copy")["row_count"] == 5
    assert describe_keyspace(session, "same_copy") == describe_keyspace(session, keyspace)
    assert 90_000 < session.execute("SELECT TTL(v) FROM same_copy.everything WHERE k = 'expiring'").one()[0] <= 100_001
    results = []
    for name in (keyspace, "same_copy"):
        session.execute(f"UPDATE {name}.everything SET l = l + [9] WHERE k = 'full' AND c = 1")
        # Only the inserted row outlives its last value.
        session.execute(f"DELETE v FROM {name}.everything WHERE k IN ('inserted', 'updated') AND c = 1")
        results.append(read_rows(session, f"SELECT JSON * FROM {name}.everything"))
    assert results[0] == results[1] and len(results[1]) == 5


def test_rows_expire_after_a_restore(
    shared_cluster: LocalCluster, session: Session, keyspace: str, tmp_path: Path
) -> None:
    session.execute("CREATE TABLE keys (k int PRIMARY KEY)")
    session.execute("INSERT INTO keys (k) VALUES (1)")
    session.execute("INSERT INTO keys (k) VALUES (2) USING TTL 5")
    run_transfer(shared_cluster, "backup", tmp_path / "backup", "--keyspace", keyspace)
    run_transfer(shared_cluster, "restore", tmp_path / "backup", "--as", "early_copy")
    wait_until(lambda: read_rows(session, "SELECT * FROM early_copy.keys") == [(1,)], "the restored row expires")
    assert run_transfer(shared_cluster, "restore", tmp_path / "backup", "--as", "late_copy")["row_count"] == 1


@pytest.mark.parametrize("options", [[], ["--on-nodes"]])
def test_large_rows_and_partitions(
    shared_cluster: LocalCluster, session: Session, keyspace: str, tmp_path: Path, options: list[str]
) -> None:
    session.execute("CREATE TABLE blobs (k int, c int, s int STATIC, v blob, PRIMARY KEY (k, c))")
    insert = session.prepare("INSERT INTO blobs (k, c, s, v) VALUES (?, ?, 7, ?)")

    def try_insert(values: tuple[int, int, bytes]) -> bool:
        """A slow disk refuses or delays writes."""
        with suppress(OverloadedErrorMessage, WriteTimeout):
            session.execute(insert, values)
            return True
        return False

    sizes = [(0, index, 500_000) for index in range(24)] + [(1, 0, 5_000_000)]
    sizes += [(key, index, 60_000) for key in range(2, 200) for index in range(2)]
    for key, index, size_bytes in sizes:
        values = (key, index, hashlib.shake_128(f"{key} {index}".encode()).digest(size_bytes))
        wait_until(partial(try_insert, values), "the replicas accept the row")
    report = run_transfer(shared_cluster, "backup", tmp_path / "backup", "--keyspace", keyspace, *options)
    assert report["row_count"] == len(sizes)
    run_transfer(shared_cluster, "restore", tmp_path / "backup", "--keyspace", keyspace, "--as", f"{keyspace}_copy")
    is_equal = read_rows(session, f"SELECT * FROM {keyspace}_copy.blobs") == read_rows(session, "SELECT * FROM blobs")
    assert is_equal


def test_backup_of_format_1_restores_into_the_newest_format(
    shared_cluster: LocalCluster, session: Session, new_cluster: LocalCluster, tmp_path: Path
) -> None:
    start_old_cluster(new_cluster, initial_format=1)
    assert json.loads(new_cluster.run_admin("status", "--json").stdout)["active_format"] == 1
    source = new_cluster.connect_node(0)
    source.execute(f"CREATE KEYSPACE old WITH replication = {REPLICATION}")
    source.execute("CREATE TABLE old.prices (k int, c decimal, m map<decimal, int>, PRIMARY KEY (k, c))")
    source.execute("INSERT INTO old.prices (k, c, m) VALUES (1, 1.50, {2.50: 3})")
    run_transfer(new_cluster, "backup", tmp_path / "backup")
    run_transfer(shared_cluster, "restore", tmp_path / "backup")
    assert read_rows(session, "SELECT JSON * FROM old.prices") == read_rows(source, "SELECT JSON * FROM old.prices")


def flip_byte(path: Path, offset: int) -> None:
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 0x40
    path.write_bytes(contents)


def test_damaged_backup_is_refused_before_any_change(
    shared_cluster: LocalCluster, session: Session, keyspace: str, tmp_path: Path
) -> None:
    create_numbers(session, keyspace)
    original, damaged = tmp_path / "original", tmp_path / "damaged"
    run_transfer(shared_cluster, "backup", original, "--keyspace", keyspace)
    assert json.loads(run_tidemark("restore", "--verify-only", "--json", "--dir", original).stdout)["row_count"] == 20
    first_name, *_, last_name = sorted(path.name for path in original.glob("shard-*"))
    damages: list[tuple[str, Callable[[Path], object], str]] = [
        ("manifest", Path.unlink, "was interrupted"),
        ("manifest", lambda path: flip_byte(path, -1), "manifest: checksum mismatch"),
        ("manifest", lambda path: path.write_bytes(path.read_bytes()[:-1]), "manifest: checksum mismatch"),
        (last_name, Path.unlink, f"{last_name} is missing"),
        (last_name, lambda path: path.write_bytes(path.read_bytes()[:-1]), "bytes instead of"),
        (last_name, lambda path: flip_byte(path, 3), f"{last_name}: checksum mismatch"),
        (last_name, lambda path: flip_byte(path, 30), f"{last_name}: checksum mismatch"),
        (last_name, lambda path: shutil.copy(original / first_name, path), last_name),
    ]
    for name, damage_file, expected_message in damages:
        shutil.copytree(original, damaged, dirs_exist_ok=True)
        damage_file(damaged / name)
        assert expected_message in read_refusal(shared_cluster, "restore", damaged, "--as", "damaged_copy")
        assert expected_message in read_refusal(shared_cluster, "restore", damaged, "--verify-only")
    assert not has_keyspace(session, "damaged_copy")


def test_partial_restore_reads_only_its_tables(cluster: LocalCluster, tmp_path: Path) -> None:
    session = cluster.connect_node(0)
    for name in ("small", "large"):
        session.execute(f"CREATE KEYSPACE {name} WITH replication = {REPLICATION}")
        rows = create_numbers(session, name)
    incompressible_value = hashlib.shake_128(b"value").digest(20_000)
    for index in range(8):
        session.execute(f"CREATE TABLE large.blobs_{index} (k int PRIMARY KEY, v blob)")
        for key, _ in rows:
            session.execute(f"INSERT INTO large.blobs_{index} (k, v) VALUES (%s, %s)", (key, incompressible_value))
    directory = tmp_path / "backup"
    assert run_transfer(cluster, "backup", directory, "--on-nodes")["size_bytes"] > 3_000_000

    # Without its index, a shard file is read in full.
    index_path = min(directory.glob("index-*"))
    index_path.rename(tmp_path / "index")
    assert f"{index_path.name} is missing" in read_refusal(cluster, "restore", directory, "--verify-only")
    shutil.copy(max(directory.glob("index-*")), index_path)
    assert f"{index_path.name}: checksum mismatch" in read_refusal(cluster, "restore", directory, "--verify-only")
    assert run_transfer(cluster, "restore", directory, "--keyspace", "small", "--as", "scanned")["size_bytes"] > 160_000
    (tmp_path / "index").rename(index_path)

    for path in directory.glob("shard-*"):
        path.write_bytes(path.read_bytes().replace(incompressible_value[100:200], bytes(100)))
    assert run_transfer(cluster, "restore", directory, "--keyspace", "small", "--as", "tenant")["size_bytes"] < 4000
    options = ["--keyspace", "large", "--as", "one_table"]
    assert "checksum mismatch" in read_refusal(cluster, "restore", directory, *options)
    assert 'no table "missing"' in read_refusal(
        cluster, "restore", directory, *options, "--table", "numbers", "missing"
    )
    assert "need --keyspace" in read_refusal(cluster, "restore", directory, "--table", "numbers")
    assert run_transfer(cluster, "restore", directory, *options, "--table", "numbers")["table_count"] == 1
    for name in ("scanned", "tenant", "one_table"):
        assert read_rows(session, f"SELECT * FROM {name}.numbers") == rows


def test_nothing_is_overwritten(shared_cluster: LocalCluster, session: Session, keyspace: str, tmp_path: Path) -> None:
    create_numbers(session, keyspace, 1)
    directory = tmp_path / "backup"
    run_transfer(shared_cluster, "backup", directory, "--keyspace", keyspace)
    assert "is not empty" in read_refusal(shared_cluster, "backup", directory)
    run_transfer(shared_cluster, "restore", directory, "--as", "used_copy")
    for name in (keyspace, "used_copy"):
        session.execute(f"UPDATE {name}.numbers SET v = 5 WHERE k = 0")
        assert f"the keyspace {name} exists" in read_refusal(shared_cluster, "restore", directory, "--as", name)
        assert read_rows(session, f"SELECT * FROM {name}.numbers") == [(0, 5)]
    for name in (HOSTILE_NAME, "", "system_schema"):
        assert "--as" in read_refusal(shared_cluster, "restore", directory, "--as", name)
    assert "has no keyspace" in read_refusal(shared_cluster, "restore", directory, "--keyspace", HOSTILE_NAME)
    assert "is no keyspace" in read_refusal(shared_cluster, "backup", tmp_path / "new", "--keyspace", HOSTILE_NAME)


def test_roles_grants_and_quotas(new_cluster: LocalCluster, tmp_path: Path) -> None:
    new_cluster.start(auth=True)
    superuser = new_cluster.connect_node(0)
    first, second = create_tenant(superuser, max_requests_per_second=5000), create_tenant(superuser)
    rows = create_numbers(superuser, first.name)
    create_numbers(superuser, second.name, 1)
    superuser.execute(f"CREATE KEYSPACE unused WITH replication = {REPLICATION}")
    for name, resource in ((HOSTILE_NAME, f"KEYSPACE {first.name}"), ("auditor", "ALL KEYSPACES")):
        superuser.execute("CREATE ROLE %s WITH PASSWORD = 'secret' AND LOGIN = true", (name,))
        superuser.execute(f"GRANT SELECT ON {resource} TO %s", (name,))
    directory = tmp_path / "backup"
    assert run_transfer(new_cluster, "backup", directory)["role_count"] == 4

    with open_cluster(tmp_path / "target") as target:
        target.start(auth=True)
        assert run_transfer(target, "restore", directory)["warnings"] == []
        for statement in ("LIST ROLES", "LIST ALL PERMISSIONS", "DESCRIBE SCHEMA"):
            assert read_rows(target.connect_node(0), statement) == read_rows(superuser, statement)
        for credentials in (first.credentials, (HOSTILE_NAME, "secret"), ("auditor", "secret")):
            assert read_rows(target.connect_node(0, credentials), f"SELECT * FROM {first.name}.numbers") == rows
        with pytest.raises(Unauthorized):
            target.connect_node(0, second.credentials).execute(f"SELECT * FROM {first.name}.numbers")

    # One tenant returns to its own cluster, where a password has changed and a name belongs to a new role.
    superuser.execute(f"DROP KEYSPACE {first.name}")
    superuser.execute(f"ALTER ROLE {first.name} WITH PASSWORD = 'changed'")
    superuser.execute("DROP ROLE %s", (HOSTILE_NAME,))
    superuser.execute("CREATE ROLE %s WITH PASSWORD = 'other' AND LOGIN = true", (HOSTILE_NAME,))
    superuser.execute(f"UPDATE {second.name}.numbers SET v = 5 WHERE k = 0")
    (warning,) = run_transfer(new_cluster, "restore", directory, "--keyspace", first.name)["warnings"]
    assert "received no grant" in warning
    assert (
        read_rows(new_cluster.connect_node(0, (first.name, "changed")), f"SELECT * FROM {first.name}.numbers") == rows
    )
    with pytest.raises(Unauthorized):
        new_cluster.connect_node(0, (HOSTILE_NAME, "other")).execute(f"SELECT * FROM {first.name}.numbers")
    assert read_rows(superuser, f"SELECT * FROM {second.name}.numbers") == [(0, 5)]

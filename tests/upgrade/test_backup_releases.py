"""The commands of the previous release and of this one keep a whole keyspace, or are refused without a change."""

import json
import time
from pathlib import Path

from cassandra.cluster import Session

from support.archives import create_keyspace, format_time, read_tables
from support.cluster import BINARY, LocalCluster, open_cluster, run_tidemark
from support.release_clusters import switch_release
from support.releases import finalize_upgrade, get_old_binary, start_old_cluster, start_unfinalized_cluster
from support.rows import read_rows

OLD_PROGRAM_REFUSAL = "this program is too old for the cluster's format"


def create_shop(session: Session) -> None:
    create_keyspace(session, "shop")
    session.execute("CREATE TABLE shop.totals (k int PRIMARY KEY, total counter)")
    session.execute("CREATE TABLE shop.rates (weight decimal PRIMARY KEY, carrier text, events list<int>)")
    session.execute("CREATE INDEX by_carrier ON shop.rates (carrier)")
    session.execute("UPDATE shop.totals SET total = total + 100 WHERE k = 1")
    session.execute("""INSERT INTO shop.rates JSON '{"weight": 1.10, "carrier": "Leith", "events": [1, 2]}'""")
    for weight in range(2, 22):
        session.execute(f"INSERT INTO shop.rates (weight, carrier) VALUES ({weight}, 'Perth')")


def check_copy(session: Session, name: str) -> None:
    def describe_keyspace(keyspace: str) -> list[str]:
        rows = session.execute(f"DESCRIBE KEYSPACE {keyspace}")
        return [row.create_statement.replace(keyspace, "KEYSPACE") for row in rows]

    assert describe_keyspace(name) == describe_keyspace("shop")
    assert read_tables(session, name) == read_tables(session, "shop")
    assert read_rows(session, f"SELECT carrier FROM {name}.rates WHERE weight = from_json('1.10')") == [("Leith",)]
    session.execute(f"UPDATE {name}.totals SET total = total + 1 WHERE k = 1")
    assert read_rows(session, f"SELECT total FROM {name}.totals") == [(101,)]


def run_command(cluster: LocalCluster, binary: Path, *arguments: object) -> str:
    """Returns the standard error."""
    return run_tidemark(*arguments, "--admin", cluster.nodes[0].admin_url, binary=binary).stderr


def read_refusal(cluster: LocalCluster, binary: Path, *arguments: object) -> str:
    options = ["--admin", cluster.nodes[0].admin_url, "--retry-seconds", 0]
    result = run_tidemark(*arguments, *options, binary=binary, check=False)
    assert result.returncode == 1, result
    return result.stderr


def has_keyspace(session: Session, name: str) -> bool:
    return bool(read_rows(session, f"SELECT keyspace_name FROM system_schema.keyspaces WHERE keyspace_name = '{name}'"))


def test_backup_and_restore_across_releases(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, old_binary = new_cluster, get_old_binary()
    start_old_cluster(cluster)
    session = cluster.connect_node(1)
    create_shop(session)

    def copy_keyspace(name: str, backup_binary: Path, restore_binary: Path) -> None:
        options = ["--dir", tmp_path / name, "--keyspace", "shop"]
        assert "warning" not in run_command(cluster, backup_binary, "backup", *options)
        run_command(cluster, restore_binary, "restore", *options, "--as", name)
        check_copy(session, name)

    copy_keyspace("old_nodes_a", BINARY, old_binary)
    copy_keyspace("old_nodes_b", old_binary, BINARY)
    switch_release(cluster, 0)
    copy_keyspace("mixed_nodes_a", BINARY, old_binary)
    copy_keyspace("mixed_nodes_b", old_binary, BINARY)


def test_finalized_cluster_refuses_the_previous_commands(new_cluster: LocalCluster, tmp_path: Path) -> None:
    """F30."""
    cluster, old_binary = new_cluster, get_old_binary()
    start_unfinalized_cluster(cluster)
    session = cluster.connect_node(0)
    create_shop(session)
    run_command(cluster, old_binary, "backup", "--dir", tmp_path / "old")
    finalize_upgrade(cluster)

    restore_arguments = ["restore", "--dir", tmp_path / "old", "--keyspace", "shop", "--as", "restored"]
    for arguments in (
        ["backup", "--dir", tmp_path / "refused"],
        ["archive", "--dir", tmp_path / "archive", "--once"],
        ["import", "end", "--keyspace", "shop"],
        restore_arguments,
    ):
        assert OLD_PROGRAM_REFUSAL in read_refusal(cluster, old_binary, *arguments)
    assert not has_keyspace(session, "restored") and not (tmp_path / "refused/manifest").exists()
    run_command(cluster, BINARY, *restore_arguments)
    check_copy(session, "restored")


def test_backup_of_finalized_cluster_needs_a_finalized_target(new_cluster: LocalCluster, tmp_path: Path) -> None:
    """F27 and K975."""
    arguments = ["restore", "--dir", tmp_path / "backup"]
    with open_cluster(tmp_path / "source") as source:
        source.start()
        create_shop(source.connect_node(0))
        source.run_admin("backup", "--dir", tmp_path / "backup")
    start_old_cluster(new_cluster)
    switch_release(new_cluster, 0)
    assert "run 'tidemark upgrade finalize' first" in read_refusal(new_cluster, BINARY, *arguments)
    assert "format version 3" in read_refusal(new_cluster, get_old_binary(), *arguments)
    assert not has_keyspace(new_cluster.connect_node(0), "shop")


def test_archive_across_releases(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, old_binary = new_cluster, get_old_binary()
    start_unfinalized_cluster(cluster)
    session = cluster.connect_node(0)
    create_shop(session)
    directory = tmp_path / "archive"
    archive_arguments = ["archive", "--dir", directory, "--once"]
    arguments = ["restore", "--dir", directory, "--keyspace", "shop", "--at", format_time(time.time())]

    run_command(cluster, old_binary, *archive_arguments)
    assert "without its wall offset" in run_command(cluster, BINARY, *arguments, "--as", "old_archive")
    check_copy(session, "old_archive")
    session.execute("DROP KEYSPACE old_archive")

    finalize_upgrade(cluster)
    assert json.loads(cluster.run_admin(*archive_arguments, "--json").stdout)["keyspace_count"] == 1
    assert "format version 2" in read_refusal(cluster, old_binary, *arguments, "--as", "refused")
    assert "warning" not in run_command(cluster, BINARY, *arguments, "--as", "continued_archive")
    check_copy(session, "continued_archive")

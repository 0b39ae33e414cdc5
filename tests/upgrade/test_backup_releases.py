"""The backup commands of the previous release and of this one work on nodes of the other."""

import json
from pathlib import Path

from support.cluster import BINARY, REPLICATION, LocalCluster, open_cluster, run_tidemark
from support.releases import get_old_binary, replace_binary
from support.rows import read_rows


def test_backup_and_restore_across_releases(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.start(binary=get_old_binary())
    session = cluster.connect_node(1)
    session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
    session.execute("CREATE TABLE shop.numbers (k int PRIMARY KEY)")
    for key in range(20):
        session.execute(f"INSERT INTO shop.numbers (k) VALUES ({key})")

    def copy_keyspace(name: str, backup_binary: Path, restore_binary: Path) -> list[str]:
        """Returns the backup's warnings."""
        options = ["--admin", cluster.nodes[0].admin_url, "--dir", tmp_path / name, "--keyspace", "shop", "--json"]
        report = json.loads(run_tidemark("backup", *options, binary=backup_binary).stdout)
        run_tidemark("restore", *options, "--as", name, binary=restore_binary)
        assert read_rows(session, f"SELECT k FROM {name}.numbers") == read_rows(session, "SELECT k FROM shop.numbers")
        return report["warnings"]

    assert copy_keyspace("old_nodes", BINARY, get_old_binary()) == []
    replace_binary(cluster, 0, BINARY)
    cluster.wait_until_serving()
    assert copy_keyspace("old_command", get_old_binary(), BINARY) == []
    assert copy_keyspace("mixed_nodes", BINARY, get_old_binary()) == []


def test_previous_release_takes_no_schema_of_format_5(new_cluster: LocalCluster, tmp_path: Path) -> None:
    """K975."""
    with open_cluster(tmp_path / "source") as source:
        source.start()
        session = source.connect_node(0)
        session.execute(f"CREATE KEYSPACE shop WITH replication = {REPLICATION}")
        session.execute("CREATE TABLE shop.totals (k int PRIMARY KEY, total counter)")
        source.run_admin("backup", "--dir", tmp_path / "backup")
    new_cluster.start(binary=get_old_binary())
    options = ["--admin", new_cluster.nodes[0].admin_url, "--dir", tmp_path / "backup"]
    for binary, message in [(BINARY, "table totals was created in format 5"), (get_old_binary(), "format version 3")]:
        result = run_tidemark("restore", *options, binary=binary, check=False)
        assert result.returncode != 0 and message in result.stderr
    query = "SELECT keyspace_name FROM system_schema.keyspaces WHERE keyspace_name = 'shop'"
    assert not list(new_cluster.connect_node(0).execute(query))

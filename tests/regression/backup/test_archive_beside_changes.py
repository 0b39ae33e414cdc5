"""The archiver and `restore --at` while the nodes or the live schema change (F40, F41)."""

import time
from pathlib import Path

from cassandra.concurrent import execute_concurrent_with_args

from support.archives import create_keyspace, format_time, read_tables
from support.backups import run_transfer, start_admin_command
from support.cluster import LocalCluster
from support.item_table import try_statement
from support.waiting import wait_until


def test_archiver_follows_the_replacement_of_every_node(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, directory = new_cluster, tmp_path / "archive"
    cluster.start(loop_count=1)
    create_keyspace(cluster.connect_node(0), "shop")
    cluster.close_sessions()
    spare_ids = cluster.start_spare_nodes(3)
    with start_admin_command(cluster, "archive", "--dir", directory):
        wait_until(lambda: list(directory.glob("shop/*/head")), "the archiver has started")
        for index in range(3):
            cluster.run_admin("node", "replace", index + 1, "--with", spare_ids[index], index=3)
        arguments = ("--dir", directory, "--keyspace", "shop", "--at", format_time(time.time()), "--verify-only")
        wait_until(
            lambda: cluster.run_admin("restore", *arguments, index=3, check=False).returncode == 0,
            "the time after the replacements is archived",
            180,
        )


def test_interrupted_restore_is_repeated_after_new_columns(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, directory = new_cluster, tmp_path / "archive"
    cluster.start(loop_count=1, wan="reference")
    session = cluster.connect_node(0)
    create_keyspace(session, "shop")
    session.execute("CREATE TABLE shop.orders (id int PRIMARY KEY, note text)")
    insert = session.prepare("INSERT INTO shop.orders (id) VALUES (?)")
    execute_concurrent_with_args(session, insert, [(order_id,) for order_id in range(1000)])
    expected = read_tables(session, "shop")
    arguments = ("--keyspace", "shop", "--as", "copy", "--at", format_time(time.time()))
    run_transfer(cluster, "archive", directory, "--once")
    scratch_option = f"--scratch-directory={tmp_path}"
    with start_admin_command(cluster, "restore", "--dir", directory, *arguments, "--concurrency=1", scratch_option):
        select = "SELECT note FROM copy.orders LIMIT 1"
        wait_until(lambda: try_statement(cluster, 0, select) == [(None,)], "the restore writes rows", 120)
    session.execute("ALTER TABLE shop.orders ADD status text")
    session.execute("CREATE INDEX ON shop.orders (status)")
    session.execute("CREATE TYPE shop.address (city text)")
    session.execute("ALTER TABLE shop.orders ADD destination address")
    run_transfer(cluster, "archive", directory, "--once")
    run_transfer(cluster, "restore", directory, *arguments)
    assert read_tables(session, "copy") == expected

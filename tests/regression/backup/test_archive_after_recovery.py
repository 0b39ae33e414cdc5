"""F38 and K976: the archive advances while a node that `tidemark recover` has left out stays absent.

K1325: a keyspace whose first round follows such a recovery has a gap, unless it was created afterwards.
"""

import time
from pathlib import Path

from cassandra.cluster import Session

from support.archives import create_keyspace, restore_tables
from support.backups import run_transfer
from support.cluster import LocalCluster
from support.order_table import execute_until_success
from support.recovery import run_recover

ROW_COUNT = 50


def insert_orders(session: Session, keyspace: str, order_ids: range) -> None:
    for order_id in order_ids:
        execute_until_success(session, f"INSERT INTO {keyspace}.orders (id) VALUES ({order_id})")


def archive_and_restore_order_ids(cluster: LocalCluster, session: Session, directory: Path, keyspace: str) -> list[int]:
    restore_seconds = time.time()
    run_transfer(cluster, "archive", directory, "--keyspace", keyspace, "--once")
    orders = restore_tables(cluster, session, directory, keyspace, restore_seconds)["orders"]
    return sorted(int(row["id"]) for row in orders)


def test_archive_advances_without_left_out_node(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, early_directory = new_cluster, tmp_path / "early"
    cluster.start(loop_count=1)
    session = cluster.connect_node(0)
    create_keyspace(session, "early")
    session.execute("CREATE TABLE early.orders (id int PRIMARY KEY)")
    insert_orders(session, "early", range(ROW_COUNT))
    cluster.verify_replicas()
    cluster.close_sessions()
    cluster.kill_nodes(2)
    cluster.wipe_disk(1)
    cluster.restart_nodes(1, wait=False)
    run_recover(cluster, "--yes")
    session = cluster.connect_node(0)
    time.sleep(1)  # The archiver allows 0.5 s between the clock readings of the recovery and of a creation.
    create_keyspace(session, "shop")
    session.execute("CREATE TABLE shop.orders (id int PRIMARY KEY)")
    insert_orders(session, "shop", range(ROW_COUNT))
    assert archive_and_restore_order_ids(cluster, session, tmp_path / "shop", "shop") == list(range(ROW_COUNT))

    # After a gap, `--once` completes a new base copy and then fails.
    result = cluster.run_admin("archive", "--dir", early_directory, "--keyspace", "early", "--once", check=False)
    assert result.returncode > 0, result
    assert "keyspace early has a gap" in result.stdout + result.stderr
    insert_orders(session, "early", range(ROW_COUNT, 2 * ROW_COUNT))
    assert archive_and_restore_order_ids(cluster, session, early_directory, "early") == list(range(2 * ROW_COUNT))

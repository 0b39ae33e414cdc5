"""F38 and K976: the archive advances while a node that `tidemark recover` has left out stays absent.

K1325: a keyspace whose first round follows such a recovery has a gap, unless it was created afterwards.
"""

import time
from pathlib import Path

from support.archives import create_keyspace, restore_tables
from support.backups import run_transfer, start_admin_command
from support.cluster import LocalCluster
from support.order_table import execute_until_success
from support.recovery import run_recover

ROW_COUNT = 50


def test_archive_advances_without_left_out_node(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster, directory = new_cluster, tmp_path / "archive"
    cluster.start(loop_count=1)
    session = cluster.connect_node(0)
    create_keyspace(session, "early")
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
    for order_id in range(ROW_COUNT):
        execute_until_success(session, f"INSERT INTO shop.orders (id) VALUES ({order_id})")
    restore_seconds = time.time()
    early_arguments = ("archive", "--dir", tmp_path / "early", "--keyspace", "early", "--once")
    with start_admin_command(cluster, *early_arguments) as early_archiver:
        run_transfer(cluster, "archive", directory, "--keyspace", "shop", "--once")
        assert early_archiver.stdout
        assert any("keyspace early has a gap" in line for line in early_archiver.stdout)
    orders = restore_tables(cluster, session, directory, "shop", restore_seconds)["orders"]
    assert sorted(int(row["id"]) for row in orders) == list(range(ROW_COUNT))

"""K1226: a node with a full disk follows a finalization that it has missed (DISK.1)."""

from support.cluster import LocalCluster
from support.faulty_disk import FaultyDisk
from support.item_table import make_insert, make_select, run_statement, start_item_cluster, try_statement
from support.promises import check_promise
from support.releases import NEW_FORMAT, OLD_FORMAT


def test_node_with_full_disk_serves_strong_reads_after_finalization(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster, config={"cluster.initial_format": OLD_FORMAT})
    disk = FaultyDisk(cluster, 2)
    disk.restart_node()
    run_statement(cluster, 2, make_insert(1, "value"))
    disk.fill_disk()
    cluster.pause_nodes(2)
    cluster.run_admin("upgrade", "finalize", "--down-node", cluster.nodes[2].node_id)
    cluster.resume_nodes(2)

    check_promise(try_statement(cluster, 2, make_select(1), retry_seconds=20), [("value",)], "the strong read")
    assert cluster.read_cluster_status()["nodes"][2]["active_format"] == NEW_FORMAT

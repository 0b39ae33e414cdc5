"""A node that was paused during a recovery returns without a restart (RECOVER.2)."""

import json
from pathlib import Path

from support.cluster import LocalCluster
from support.exports import merge_or_export
from support.item_table import run_statement, start_item_cluster
from support.promises import check_promise
from support.recovery import read_refusal
from support.recovery_accidents import poll_result, stop_lagging_node, write_items
from support.releases import NEW_FORMAT, NEW_RELEASE, OLD_FORMAT, get_old_binary
from support.shard_requests import write_all_shards
from support.waiting import wait_until


def recover_beside_paused_node(cluster: LocalCluster) -> None:
    """As recover_from_lagging_node, while node 1 is paused."""

    def has_record(index: int) -> bool:
        return bool(json.loads(cluster.fetch_admin_page("/v1/identity", index)).get("record"))

    cluster.wipe_disk(2)
    cluster.restart_nodes(0, 2, wait=False)
    wait_until(lambda: has_record(0) and has_record(2), "both nodes have the record", ignored_errors=(OSError,))
    cluster.run_admin("recover", "--yes", "--timeout", 120)


def test_resumed_node_does_not_outdate_recovered_image(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    stop_lagging_node(cluster)
    cluster.copy_disk(0, tmp_path / "image")
    cluster.restart_nodes(0)
    write_items(cluster, 1, range(10_000, 10_200), "lost")
    cluster.verify_replicas()
    cluster.pause_nodes(1)
    cluster.kill_nodes(0, 2)
    cluster.restore_disk(0, tmp_path / "image")
    recover_beside_paused_node(cluster)
    write_all_shards(cluster, 0, "recovered")

    cluster.resume_nodes(1)

    def is_image_outdated() -> bool:
        return "the disk is an old copy" in cluster.nodes[0].log_file.read_text()

    wait_until(
        lambda: is_image_outdated() or "to=conflicting" in cluster.nodes[1].log_file.read_text(),
        "the resumed node has exchanged statuses",
    )
    check_promise(is_image_outdated(), False, "node 0 has stopped voting")
    rows = run_statement(cluster, 0, f"SELECT value FROM {merge_or_export(cluster, 1, tmp_path / 'export')}.items")
    check_promise(rows.count(("lost",)), 200, "rows of the resumed node")
    check_promise(is_image_outdated(), False, "node 0 has stopped voting during the merge")


def test_resumed_node_with_lost_finalization_meets_no_rolled_back_node(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster, config={"cluster.initial_format": OLD_FORMAT})
    stop_lagging_node(cluster)
    cluster.run_admin("upgrade", "finalize", "--down-node", cluster.nodes[0].node_id, index=1)
    cluster.pause_nodes(1)
    recover_beside_paused_node(cluster)
    cluster.kill_nodes(2)
    check_promise(
        NEW_RELEASE in read_refusal(cluster, 2, get_old_binary()), True, "the old release names the one that it needs"
    )
    cluster.restart_nodes(2, wait=False)

    cluster.resume_nodes(1)

    active_format = poll_result(lambda: cluster.read_cluster_status()["active_format"], NEW_FORMAT, 60)
    check_promise(active_format, NEW_FORMAT, "active format")
    check_promise(run_statement(cluster, 2, "SELECT value FROM app.items"), [], "rows")

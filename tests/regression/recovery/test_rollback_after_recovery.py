"""K309 and K366: the old release never runs beside a history that a recovery of this one has forked (RECOVER.3)."""

from support.cluster import BINARY, LocalCluster
from support.promises import check_promise
from support.recovery import read_refusal
from support.recovery_accidents import (
    count_items,
    lose_current_copies,
    merge_returning_node,
    recover_cluster,
    stop_lagging_node,
    try_recover,
    write_items,
)
from support.release_clusters import start_release_cluster, switch_release
from support.releases import NEW_RELEASE, finalize_upgrade, get_old_binary, read_tree, read_upgrade_status

OLD_RELEASE_INDEX = 5


def test_recovery_that_may_lose_writes_ends_rollback(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_release_cluster(cluster, node_count=6)
    switch_release(cluster, *range(OLD_RELEASE_INDEX))
    stop_lagging_node(cluster)
    write_items(cluster, 1, range(200), "further")
    lose_current_copies(cluster)
    result = try_recover(cluster)
    has_steps = f"Restart nodes {cluster.nodes[OLD_RELEASE_INDEX].node_id} on release {NEW_RELEASE}" in result.stdout
    check_promise((result.returncode, has_steps), (1, True), "the refusal beside the old release")
    check_promise(read_upgrade_status(cluster)["is_rollback_possible"], True, "is_rollback_possible after the refusal")
    cluster.restart_nodes(OLD_RELEASE_INDEX, binary=BINARY, wait=False)

    check_promise("NO NODE CAN BE ROLLED BACK" in recover_cluster(cluster), True, "the report names the consequence")

    check_promise(read_upgrade_status(cluster)["is_rollback_possible"], False, "is_rollback_possible")
    cluster.kill_nodes(OLD_RELEASE_INDEX)  # It has no replica of a recovered shard.
    files = read_tree(cluster.nodes[OLD_RELEASE_INDEX].data_directory)
    check_promise(NEW_RELEASE in read_refusal(cluster, OLD_RELEASE_INDEX, get_old_binary()), True, "its refusal")
    check_promise(read_tree(cluster.nodes[OLD_RELEASE_INDEX].data_directory) == files, True, "no file has changed")
    cluster.restart_nodes(OLD_RELEASE_INDEX, binary=BINARY, wait=False)
    merge_returning_node(cluster)
    check_promise(count_items(cluster, 0, "further"), 200, "row count")
    finalize_upgrade(cluster)

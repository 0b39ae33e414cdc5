"""K494: a copy whose only further writes are rows is merged after a recovery by the previous release (RECOVER.3)."""

import pytest

from support.cluster import BINARY, LocalCluster, run_tidemark
from support.exports import list_frozen_nodes
from support.item_table import run_statement
from support.promises import check_promise
from support.recovery_accidents import lose_current_copies, start_returning_node, stop_lagging_node, write_items
from support.release_clusters import start_release_cluster
from support.releases import get_old_binary
from support.waiting import wait_until

ADD_COLUMN = "ALTER TABLE app.items ADD IF NOT EXISTS %s int"


def return_after_old_recovery(cluster: LocalCluster) -> None:
    lose_current_copies(cluster)
    arguments = ("recover", "--yes", "--admin", cluster.nodes[0].admin_url)
    wait_until(
        lambda: run_tidemark(*arguments, binary=get_old_binary(), check=False).returncode == 0,
        "the previous release has recovered the cluster",
    )
    run_statement(cluster, 0, ADD_COLUMN % "later")
    cluster.restart_nodes(0, 2, wait=False, binary=BINARY)
    start_returning_node(cluster, binary=BINARY)


@pytest.mark.parametrize("has_common_addition", [False, True])
def test_rows_are_merged_after_old_recovery(new_cluster: LocalCluster, has_common_addition: bool) -> None:
    cluster = new_cluster
    start_release_cluster(cluster)
    if has_common_addition:
        run_statement(cluster, 1, ADD_COLUMN % "common")
    stop_lagging_node(cluster)
    write_items(cluster, 1, range(100), "further")

    return_after_old_recovery(cluster)

    check_promise(list_frozen_nodes(cluster), {}, "the nodes with frozen copies")

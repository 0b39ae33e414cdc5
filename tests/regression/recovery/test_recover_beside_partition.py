"""K1587: `recover` names the link without which it cannot finish (RECOVER.1)."""

from support.cluster import LocalCluster
from support.promises import check_promise
from support.recovery import wait_for_reason


def test_recover_names_the_partitioned_node_that_answers_it(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(loop_count=1, memory_mib=256)
    cluster.kill_nodes(2)
    cluster.partition_nodes(1)
    cluster.wipe_disk(1)
    cluster.restart_nodes(1, wait=False)
    wait_for_reason(cluster, 1, "replicas")

    result = cluster.run_admin("recover", "--yes", "--timeout", 12, check=False)

    check_promise("nodes 1 and 2 cannot reach each other" in result.stderr, True, f"the reason in {result.stderr!r}")

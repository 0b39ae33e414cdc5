"""K310: the space check of `node remove` includes the pending moves of an earlier removal (MEMBER.2)."""

import random

from support.cluster import LocalCluster
from support.faulty_disk import FaultyDisk
from support.item_table import make_insert, start_item_cluster
from support.promises import check_promise
from support.recovery_accidents import run_concurrently

# In the first region, whose three nodes hold 86, 85 and 85 replicas.
FIRST_INDEX, SECOND_INDEX, TARGET_INDEX = 0, 3, 6
# The second node has 85 to 128 replicas, and both have 171.
FREE_REPLICA_COUNT = 135
# With less free space, a node refuses writes.
RESERVED_BYTES = 256 << 20


def test_second_removal_is_refused_if_both_do_not_fit(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_item_cluster(cluster, node_count=7, config={"rebalance.max_moves_per_node": 1})
    disk = FaultyDisk(cluster, TARGET_INDEX)
    disk.restart_node()
    run_concurrently(cluster, 1, [make_insert(key, random.Random(key).randbytes(1000).hex()) for key in range(1000)])
    for node in cluster.nodes:
        cluster.run_admin("compact", index=node.index)
    replica_bytes = sum(node["store_bytes"] for node in cluster.read_cluster_status()["nodes"]) / (3 * 256)
    disk.report_free_space(int(FREE_REPLICA_COUNT * replica_bytes))
    result = cluster.run_admin("node", "remove", FIRST_INDEX + 1, "--no-wait", index=1, check=False)
    check_promise(result.returncode, 1, "K1588: exit status of a removal that would use the target's reserve")
    disk.report_free_space(RESERVED_BYTES + int(FREE_REPLICA_COUNT * replica_bytes))
    cluster.run_admin("node", "remove", FIRST_INDEX + 1, "--no-wait", index=1)

    result = cluster.run_admin("node", "remove", SECOND_INDEX + 1, "--no-wait", index=1, check=False)

    check_promise(result.returncode, 1, "exit status of the second removal")
    assert f"node {TARGET_INDEX + 1} would receive" in result.stderr
    disk.report_free_space(RESERVED_BYTES + int(2 * FREE_REPLICA_COUNT * replica_bytes))
    cluster.run_admin("node", "remove", SECOND_INDEX + 1, "--no-wait", index=1)

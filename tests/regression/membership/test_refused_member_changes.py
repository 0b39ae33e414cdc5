"""Commands refuse a step that would fail, or harm a serving cluster (REGION.1, OPS.4, OPS.9)."""

import json
import time

from support.cluster import LocalCluster, run_tidemark
from support.faulty_disk import FaultyDisk
from support.item_table import make_insert, run_statement, start_item_cluster
from support.promises import check_promise
from support.waiting import wait_until

# Exceeds the time for which a node reports its last sync.
IDLE_SECONDS = 6


def read_error(cluster: LocalCluster, *arguments: object) -> str:
    result = cluster.run_admin(*arguments, check=False)
    return result.stderr if result.returncode == 1 else ""


def test_region_that_another_region_reaches_is_not_renamed(new_cluster: LocalCluster) -> None:
    """F50."""
    cluster = new_cluster
    cluster.start(loop_count=1, memory_mib=256)
    cluster.partition_nodes(0, peers=(2,))
    wait_until(lambda: json.loads(cluster.fetch_admin_page("/v1/rebalance")).get("down_node_ids"), "node 3 seems down")
    error = read_error(cluster, "region", "rename", "europe", "asia")
    check_promise("node 3 of region" in error, True, f"whether the command is refused; error={error!r}")

    cluster.kill_nodes(2)
    wait_until(lambda: not read_error(cluster, "region", "rename", "europe", "asia"), "the lost region is renamed")
    check_promise("cannot be named" in read_error(cluster, "region", "rename", "asia", "class"), True, "the refusal")


def test_replacement_with_swapped_arguments_keeps_the_spare(new_cluster: LocalCluster) -> None:
    """K1580."""
    cluster = new_cluster
    cluster.start(loop_count=1, memory_mib=256)
    cluster.start_spare_nodes(1)
    check_promise("is a spare" in read_error(cluster, "node", "replace", 4, "--with", 1), True, "the refusal")


def test_stop_is_refused_beside_idle_node_with_slow_disk(new_cluster: LocalCluster) -> None:
    """F44."""
    cluster = new_cluster
    cluster.start(node_count=4, loop_count=1, memory_mib=256)
    assert not cluster.read_cluster_status()["nodes"][3]["is_time_server"]
    disk = FaultyDisk(cluster, 3)
    disk.restart_node()
    wait_until(lambda: not read_error(cluster, "status", "--can-stop", 2), "node 2 can stop")

    time.sleep(IDLE_SECONDS)
    disk.delay_syncs(1000)
    check_promise(cluster.read_cluster_status()["health"], "degraded", "the health in the first report")
    wait_until(lambda: "too slow" in read_error(cluster, "status", "--can-stop", 2), "the stop is refused", 20)
    disk.delay_syncs(0)
    wait_until(lambda: not read_error(cluster, "status", "--can-stop", 2), "node 2 can stop again")


def test_inspect_refuses_directory_of_removed_node(new_cluster: LocalCluster) -> None:
    """F49."""
    cluster = new_cluster
    cluster.start(loop_count=1, memory_mib=256)
    [spare_id] = cluster.start_spare_nodes(1)
    cluster.run_admin("node", "remove", spare_id)
    result = run_tidemark("inspect", "--data-directory", cluster.nodes[spare_id - 1].data_directory, check=False)
    check_promise((result.returncode, "was removed" in result.stderr), (1, True), "the exit status and its reason")


def test_addition_beside_down_region_does_not_report_balance(new_cluster: LocalCluster) -> None:
    """K1585."""
    cluster = new_cluster
    cluster.start(loop_count=1, memory_mib=256)
    [spare_id] = cluster.start_spare_nodes(1)
    cluster.kill_nodes(0)
    wait_until(lambda: "Down: 1" in cluster.run_admin("node", "status", index=1).stdout, "node 1 is down")
    result = cluster.run_admin("node", "add", spare_id, index=1, check=False)
    check_promise((result.returncode, "gets no replica" in result.stderr), (1, True), "the exit status and its reason")


def test_replacement_of_leaving_node_checks_the_space(new_cluster: LocalCluster) -> None:
    """K1586."""
    cluster = new_cluster
    start_item_cluster(cluster, node_count=4)
    run_statement(cluster, 0, make_insert(1, "value"))
    cluster.run_admin("compact")
    spare_id = cluster.start_spare_nodes(3)[-1]
    disk = FaultyDisk(cluster, spare_id - 1)
    disk.restart_node()
    disk.report_free_space(0)
    # No move starts beside a replica that is down.
    cluster.kill_nodes(2)
    wait_until(lambda: "Down: 3" in cluster.run_admin("node", "status").stdout, "node 3 is down")
    cluster.run_admin("node", "remove", 4, "--no-wait")
    error = read_error(cluster, "node", "replace", 4, "--with", spare_id, "--no-wait")
    check_promise(f"node {spare_id} would receive" in error, True, f"the refusal; error={error!r}")

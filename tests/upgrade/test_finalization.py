"""What the old release may do before and after finalization."""

from pathlib import Path

from support.cluster import BINARY, LocalCluster, run_tidemark
from support.releases import (
    NEW_FORMAT,
    NEW_RELEASE,
    finalize_upgrade,
    get_old_binary,
    inspect_directory,
    read_active_format,
    read_tree,
    read_upgrade_status,
    start_old_cluster,
    start_unfinalized_cluster,
)
from support.schema_workload import SchemaWorkload
from support.waiting import wait_until

FEATURE_MESSAGE = f'required feature "regional_probes" needs release {NEW_RELEASE}'


def read_refusal(config_file: Path) -> str:
    result = run_tidemark("serve", "--config", config_file, check=False, binary=get_old_binary())
    assert result.returncode == 1
    return result.stderr


def test_old_release_refuses_finalized_disk_without_change_and_cannot_join_empty(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_unfinalized_cluster(cluster)
    workload = SchemaWorkload(cluster)
    workload.change_tables([0, 1, 2])
    node = cluster.nodes[2]
    assert read_upgrade_status(cluster)["is_rollback_possible"]
    finalize_upgrade(cluster)
    assert not read_upgrade_status(cluster)["is_rollback_possible"]

    cluster.kill_nodes(2)
    tree = read_tree(node.data_directory)
    assert FEATURE_MESSAGE in read_refusal(node.config_file)
    assert FEATURE_MESSAGE in inspect_directory(node.data_directory, binary=get_old_binary())["problems"][0]
    assert read_tree(node.data_directory) == tree

    cluster.wipe_disk(2)
    assert f"release {NEW_RELEASE}" in read_refusal(node.config_file)
    cluster.restart_nodes(2)
    workload.check_tables([0, 1, 2])
    cluster.verify_replicas()


def test_node_that_was_down_throughout_rejoins_only_on_new_release(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    start_old_cluster(cluster, node_count=6)
    workload = SchemaWorkload(cluster)
    workload.change_tables([0, 5])
    down_node = cluster.nodes[5]
    cluster.kill_nodes(0, 1, 2, 3, 4, 5)
    cluster.restart_nodes(0, 1, 2, 3, 4, binary=BINARY, wait=False)
    wait_until(lambda: all(node.state == "serving" for node in cluster.read_status()[:5]), "five nodes serve")
    refusal = cluster.run_admin("upgrade", "finalize", check=False)
    assert refusal.returncode == 1
    assert f"node {down_node.node_id}" in refusal.stderr
    finalize_upgrade(cluster, "--down-node", down_node.node_id)
    workload.change_tables([0, 1])

    assert f"release {NEW_RELEASE}" in read_refusal(down_node.config_file)
    cluster.restart_nodes(5, binary=BINARY)
    workload.check_tables([5])
    cluster.verify_replicas()
    assert read_active_format(cluster, 5) == NEW_FORMAT


def test_new_cluster_starts_in_new_format_and_changed_initial_format_is_refused(cluster: LocalCluster) -> None:
    assert read_upgrade_status(cluster)["active_format"] == NEW_FORMAT
    cluster.kill_nodes(0)
    config_file = cluster.nodes[0].config_file
    config_file.write_text(config_file.read_text().replace(f"initial_format = {NEW_FORMAT}", "initial_format = 1"))
    result = run_tidemark("serve", "--config", config_file, check=False)
    assert result.returncode == 1
    assert "initial_format" in result.stderr

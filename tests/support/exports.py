"""The steps for a copy that `recover` cannot merge: export it, discard it, and restore its rows."""

import json
from pathlib import Path
from typing import Any

from support.backups import run_transfer
from support.cluster import LocalCluster
from support.item_table import run_statement
from support.promises import check_promise
from support.recovery_accidents import recover_cluster, try_recover
from support.releases import read_tree
from support.waiting import wait_until

LOST_ADDITION_MESSAGE = "a recovery has lost the addition of node"


def export_node(cluster: LocalCluster, index: int, directory: Path, *flags: object) -> dict[str, Any]:
    """Stops the node, and returns the report of its export, which must change none of its files."""
    if cluster.read_status()[index].pid is not None:
        cluster.kill_nodes(index)
    data_directory = cluster.nodes[index].data_directory
    files = read_tree(data_directory)
    arguments = ("recover", "--export", directory, "--data-directory", data_directory, "--json", *flags)
    result = cluster.run_admin(*arguments)
    check_promise(read_tree(data_directory) == files, True, "the export has left the data directory unchanged")
    report: dict[str, Any] = json.loads(result.stdout)
    return report


def restore_export(cluster: LocalCluster, directory: Path, keyspace: str = "app") -> str:
    """Returns the name of the restored keyspace."""
    name = f"{keyspace}_{directory.name}"
    run_transfer(cluster, "restore", directory, "--keyspace", keyspace, "--as", name)
    return name


def list_exported_keys(cluster: LocalCluster, directory: Path, value: str) -> set[int]:
    """Restores the keyspace app, and returns the keys of the items with `value`."""
    rows = run_statement(cluster, 0, f"SELECT id, value FROM {restore_export(cluster, directory)}.items")
    return {key for key, stored_value in rows if stored_value == value}


def list_frozen_nodes(cluster: LocalCluster) -> dict[int, str]:
    """Runs `recover`, and returns the reason for each node id whose copies it leaves frozen."""
    result = try_recover(cluster, "--json")
    assert result.stdout, result.stderr
    problems = [problem for problem in json.loads(result.stdout)["problems"] if problem["kind"] == "frozen_copies"]
    assert result.returncode == (1 if problems else 0), result.stdout[:2000] + result.stderr
    return {node["node_id"]: node["reason"] for problem in problems for node in problem["details"]["nodes"]}


def export_and_discard(cluster: LocalCluster, index: int, directory: Path, *export_flags: object) -> dict[str, Any]:
    """Returns the report of the export, once every shard has a quorum."""
    report = export_node(cluster, index, directory, *export_flags)
    cluster.restart_nodes(index, wait=False)
    recover_cluster(cluster, "--discard-exported", str(directory))
    return report


def may_have_missed_purge(cluster: LocalCluster) -> bool:
    """Whether a running copy has purged past the time up to which all copies of its shard are complete."""
    copies_by_shard: dict[int, list[dict[str, Any]]] = {}
    for node in cluster.read_status():
        if node.pid:
            for copy in json.loads(cluster.fetch_admin_page("/v1/node/copies", node.index, json_body=b"{}"))["copies"]:
                if copy["is_joined"]:
                    copies_by_shard.setdefault(copy["shard_id"], []).append(copy)
    for copies in copies_by_shard.values():
        complete_times = [int(copy["closed_micros"]) for copy in copies]
        complete_times += [int(entry["complete_through_micros"]) for copy in copies for entry in copy["recoveries"]]
        if max(int(copy["purge_horizon"]) for copy in copies) > min(complete_times):
            return True
    return False


def merge_or_export(cluster: LocalCluster, index: int, directory: Path, keyspace: str = "app") -> str:
    """Returns the keyspace that has the further rows of the running node at `index`.

    For a copy that returns after a recovery. Whether it has purged meanwhile depends on the times of the flushes.
    """
    reasons = list_frozen_nodes(cluster)
    if not reasons:
        return keyspace
    assert all("purged tombstones" in reason for reason in reasons.values()), reasons
    assert may_have_missed_purge(cluster), "the copies are frozen although none has purged what another lacks"
    export_and_discard(cluster, index, directory)
    return restore_export(cluster, directory, keyspace)


def wait_until_lost_member_exits(cluster: LocalCluster, index: int) -> None:
    def has_exited() -> bool:
        return cluster.read_status()[index].pid is None and LOST_ADDITION_MESSAGE in log_file.read_text()

    log_file = cluster.nodes[index].log_file
    wait_until(has_exited, f"node {index} exits because its addition is lost")

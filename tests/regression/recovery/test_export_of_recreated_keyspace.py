"""K491: `--schemas-from` supplies the schema of frozen rows, also if the cluster has reused the keyspace's name."""

import json
from pathlib import Path

import pytest

from support.backups import run_transfer
from support.cluster import LocalCluster
from support.exports import export_node, list_exported_keys
from support.item_table import compute_shard, run_statement, start_item_cluster
from support.promises import check_promise
from support.recovery_accidents import recover_from_lagging_node, start_returning_node, stop_lagging_node, write_items
from support.stamped_statements import CREATE_KEYSPACE
from support.waiting import wait_until


def is_descriptor_copy_settled(cluster: LocalCluster) -> bool:
    """Node 1 rebuilds that copy, unless it has logged a closed timestamp while node 0 was down."""
    replicas = json.loads(cluster.fetch_admin_page("/v1/node", 1))["replicas"]
    return any(
        replica["shard"] == compute_shard("app") and (replica["is_voting"] or replica["phase"] == "conflicting")
        for replica in replicas
    )


@pytest.mark.parametrize("restores_backup", [False, True])
def test_export_takes_schema_of_dropped_keyspace_from_backup(
    new_cluster: LocalCluster, tmp_path: Path, restores_backup: bool
) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    write_items(cluster, 1, range(10), "old")
    run_transfer(cluster, "backup", tmp_path / "backup")
    stop_lagging_node(cluster)
    write_items(cluster, 1, range(10), "new")
    run_statement(cluster, 1, CREATE_KEYSPACE % "lost")  # It freezes the copies of node 1.
    recover_from_lagging_node(cluster)
    run_statement(cluster, 0, "DROP KEYSPACE IF EXISTS app")
    if restores_backup:
        run_transfer(cluster, "restore", tmp_path / "backup")
    start_returning_node(cluster)
    wait_until(lambda: is_descriptor_copy_settled(cluster), "node 1 has rebuilt or frozen the shard of the descriptors")

    export_node(cluster, 1, tmp_path / "export", "--schemas-from", tmp_path / "backup")

    check_promise(list_exported_keys(cluster, tmp_path / "export", "new"), set(range(10)), "the exported keys")

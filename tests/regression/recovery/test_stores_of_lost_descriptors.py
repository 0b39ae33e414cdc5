"""A recovery that loses a descriptor leaves rows on the surviving shards, to be exported and dropped (P3)."""

from pathlib import Path

from support.backups import run_transfer
from support.cluster import LocalCluster
from support.exports import export_node, restore_export
from support.forked_histories import CREATE_ORDERS, INSERT_ORDER, check_verify_passes, run_sequentially
from support.item_table import run_statement
from support.promises import check_promise
from support.recovery_accidents import (
    FAILED_INDEXES,
    INTACT_INDEXES,
    find_name,
    recover_cluster,
    run_concurrently,
    select_partition_keys,
)
from support.release_clusters import wait_until_all_replicas_vote
from support.shard_requests import SHARD_KEYS
from support.stamped_statements import CREATE_KEYSPACE

ORPHANED_TABLE_COUNT = 70


def test_verify_passes_after_a_descriptor_is_lost(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.start(node_count=6, loop_count=1, memory_mib=256)
    keyspace, kept_keyspace = find_name(cluster, "lost", FAILED_INDEXES), find_name(cluster, "kept", INTACT_INDEXES)
    keys = select_partition_keys(cluster, range(100), INTACT_INDEXES)[:10]
    for name in (keyspace, kept_keyspace):
        run_sequentially(cluster, 4, [CREATE_KEYSPACE % name, CREATE_ORDERS % name])
    run_transfer(cluster, "backup", tmp_path / "backup")
    run_sequentially(cluster, 4, [INSERT_ORDER % (name, key) for name in (keyspace, kept_keyspace) for key in keys])
    for index in FAILED_INDEXES:
        cluster.wipe_disk(index)
    cluster.restart_nodes(*FAILED_INDEXES, wait=False)
    recover_cluster(cluster, "--accept-empty-shards", index=3)
    cluster.wait_until_serving()
    wait_until_all_replicas_vote(cluster)
    assert "--drop-orphaned-stores" in cluster.run_admin("verify", check=False).stdout
    export_node(cluster, 3, tmp_path / "export", "--schemas-from", tmp_path / "backup")
    result = cluster.run_admin("recover", "--yes", "--drop-orphaned-stores", check=False)
    check_promise("needs every member running" in result.stderr, True, "the refusal while a node is down")
    cluster.restart_nodes(3)
    wait_until_all_replicas_vote(cluster)

    recover_cluster(cluster, "--drop-orphaned-stores")

    check_verify_passes(cluster)
    for name in (kept_keyspace, restore_export(cluster, tmp_path / "export", keyspace)):
        rows = run_statement(cluster, 0, f"SELECT id FROM {name}.orders")
        check_promise(sorted(rows), [(key,) for key in keys], f"the rows of {name}")


def test_many_orphaned_stores_are_dropped(new_cluster: LocalCluster) -> None:
    """F46. Their fences exceed the limit of one request."""
    cluster = new_cluster
    cluster.start(node_count=6, loop_count=1, memory_mib=256)
    keyspace = find_name(cluster, "lost", FAILED_INDEXES)
    tables = [f"{keyspace}.table_{number}" for number in range(ORPHANED_TABLE_COUNT)]
    creations = [f"CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY)" for table in tables]
    run_sequentially(cluster, 4, [CREATE_KEYSPACE % keyspace, *creations])
    run_concurrently(cluster, 4, [f"INSERT INTO {table} (id) VALUES ({key})" for table in tables for key in SHARD_KEYS])
    for index in FAILED_INDEXES:
        cluster.wipe_disk(index)
    cluster.restart_nodes(*FAILED_INDEXES, wait=False)
    recover_cluster(cluster, "--accept-empty-shards", index=3)
    wait_until_all_replicas_vote(cluster)

    recover_cluster(cluster, "--drop-orphaned-stores")

    check_verify_passes(cluster)

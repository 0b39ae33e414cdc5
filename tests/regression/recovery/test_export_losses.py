"""K560: `--discard-exported` keeps a copy whose export cannot restore its rows, until the operator names that loss."""

import re
from pathlib import Path

from support.backups import run_transfer
from support.cluster import LocalCluster
from support.exports import export_node, list_frozen_nodes, restore_export
from support.forked_histories import CREATE_ORDERS, fork_histories, run_sequentially
from support.item_table import run_statement
from support.promises import check_promise
from support.recovery_accidents import (
    INTACT_INDEXES,
    find_name,
    recover_cluster,
    select_partition_keys,
    start_returning_node,
    try_recover,
)
from support.stamped_statements import CREATE_KEYSPACE


def test_discard_needs_acceptance_of_rows_without_schema(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.start(node_count=6, loop_count=1, memory_mib=256)
    keyspace = find_name(cluster, "shop", INTACT_INDEXES)
    key = select_partition_keys(cluster, range(100), (0, 1, 2))[0]
    fork_histories(
        cluster,
        common=[CREATE_KEYSPACE % keyspace, CREATE_ORDERS % keyspace],
        lost=[
            f"INSERT INTO {keyspace}.orders (id) VALUES ({key})",
            CREATE_KEYSPACE % find_name(cluster, "lost", (0, 1, 2)),  # It freezes the copies of node 1.
        ],
        later=[f"DROP TABLE IF EXISTS {keyspace}.orders"],
    )
    export_node(cluster, 1, tmp_path / "export")
    start_returning_node(cluster)
    discard_flag = f"--discard-exported={tmp_path / 'export'}"

    for flags in ([], ["--accept-table-loss=1234"]):
        refusal = try_recover(cluster, discard_flag, *flags)
        check_promise(refusal.returncode, 1, f"the exit status with {flags}")

    check_promise(set(list_frozen_nodes(cluster)), {cluster.nodes[1].node_id}, "the nodes with frozen copies")
    (table_id,) = re.findall(r"--accept-table-loss ([0-9a-f]{16})\.", refusal.stdout)
    output = recover_cluster(cluster, discard_flag, f"--accept-table-loss={table_id}")
    check_promise(f"CANNOT RESTORE all of table id {table_id}" in output, True, "the report names the loss")
    check_promise(list_frozen_nodes(cluster), {}, "the nodes with frozen copies after the acceptance")


def test_older_backup_does_not_hide_later_column(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.start(node_count=6, loop_count=1, memory_mib=256)
    keyspace = find_name(cluster, "shop", INTACT_INDEXES)
    key = select_partition_keys(cluster, range(100), (0, 1, 2))[0]
    run_sequentially(cluster, 1, [CREATE_KEYSPACE % keyspace, CREATE_ORDERS % keyspace])
    run_transfer(cluster, "backup", tmp_path / "backup")
    addition = f"ALTER TABLE {keyspace}.orders ADD IF NOT EXISTS total int"
    run_sequentially(cluster, 1, [addition, f"INSERT INTO {keyspace}.orders (id, total) VALUES ({key}, 22)"])
    cluster.verify_replicas()

    export_node(cluster, 1, tmp_path / "export", "--schemas-from", tmp_path / "backup")

    rows = run_statement(cluster, 0, f"SELECT * FROM {restore_export(cluster, tmp_path / 'export', keyspace)}.orders")
    check_promise(rows, [(key, 22)], "the restored rows")

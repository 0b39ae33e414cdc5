"""K490: an export keeps the fields of a type that was dropped and created again."""

from pathlib import Path

import pytest

from support.cluster import LocalCluster
from support.exports import export_node, restore_export
from support.forked_histories import run_sequentially
from support.item_table import run_statement, try_statement
from support.promises import check_promise
from support.recovery_accidents import INTACT_INDEXES, find_name, select_partition_keys
from support.stamped_statements import CREATE_KEYSPACE


@pytest.mark.parametrize("has_added_field", [False, True])
def test_export_keeps_fields_of_recreated_type(
    new_cluster: LocalCluster, tmp_path: Path, has_added_field: bool
) -> None:
    cluster = new_cluster
    cluster.start(node_count=6, loop_count=1, memory_mib=256)
    keyspace = find_name(cluster, "shop", INTACT_INDEXES)
    key = select_partition_keys(cluster, range(100), (0, 1, 2))[0]
    statements = [
        CREATE_KEYSPACE % keyspace,
        f"CREATE TYPE IF NOT EXISTS {keyspace}.address (number int)",
        *([f"ALTER TYPE {keyspace}.address ADD IF NOT EXISTS floor int"] if has_added_field else []),
        f"DROP TYPE IF EXISTS {keyspace}.address",
        f"CREATE TYPE IF NOT EXISTS {keyspace}.address (city text, zip int)",
        f"CREATE TABLE IF NOT EXISTS {keyspace}.homes (id int, home frozen<address>, PRIMARY KEY (id, home))",
        f"INSERT INTO {keyspace}.homes (id, home) VALUES ({key}, {{city: 'Oslo', zip: 5}})",
    ]
    run_sequentially(cluster, 1, statements)
    cluster.verify_replicas()
    query = "SELECT JSON * FROM %s.homes"
    expected_rows = run_statement(cluster, 0, query % keyspace)

    export_node(cluster, 1, tmp_path / "export")

    restored_keyspace = restore_export(cluster, tmp_path / "export", keyspace)
    rows = try_statement(cluster, 0, query % restored_keyspace, retry_seconds=5)
    check_promise(rows, expected_rows, "the restored rows")

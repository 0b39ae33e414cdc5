"""`recover --export` writes a stopped node's copies out, and only an exported copy can be discarded (RECOVER.3)."""

import json
from pathlib import Path

import pytest

from support.cluster import LocalCluster, run_tidemark
from support.exports import export_and_discard, export_node, list_exported_keys, list_frozen_nodes, restore_export
from support.file_damage import TABLE_FILES, VALUE_BYTES, find_rows, flip_byte
from support.forked_histories import CREATE_ORDERS, INSERT_ORDER, fork_histories, run_sequentially
from support.item_table import make_delete, make_insert, run_statement, start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.recovery_accidents import (
    INTACT_INDEXES,
    find_name,
    recover_from_lagging_node,
    select_partition_keys,
    start_returning_node,
    stop_lagging_node,
    try_recover,
)
from support.row_writer import make_value
from support.stamped_statements import CREATE_KEYSPACE


def test_export_keeps_deletes_expiries_and_tombstones(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    directory = tmp_path / "export"
    start_item_cluster(cluster)
    run_statement(cluster, 1, "CREATE TABLE IF NOT EXISTS app.names (name text PRIMARY KEY)")
    statements = [make_insert(1, "kept"), make_insert(2, "deleted"), make_delete(2)]
    statements += [make_insert(3, "expiring") + " USING TTL 5000", "DELETE FROM app.names WHERE name = 'tombstone-key'"]
    run_sequentially(cluster, 1, statements)
    cluster.verify_replicas()
    arguments = ("recover", "--export", directory, "--data-directory", cluster.nodes[1].data_directory)
    check_promise(run_tidemark(*arguments, check=False).returncode, 1, "the exit status for a running node")

    cluster.kill_nodes(1)
    run_tidemark(*arguments)

    check_promise("not empty" in run_tidemark(*arguments, check=False).stderr, True, "a second export is refused")
    rows = run_statement(cluster, 0, f"SELECT id, value, TTL(value) FROM {restore_export(cluster, directory)}.items")
    actual_rows = sorted((key, value, ttl and 4000 < ttl <= 5001) for key, value, ttl in rows)
    check_promise(actual_rows, [(1, "kept", None), (3, "expiring", True)], "the restored rows")
    has_tombstone = any(b"tombstone-key" in path.read_bytes() for path in directory.glob("records/*.rows"))
    check_promise(has_tombstone, True, "records/ has the tombstone")


def test_export_takes_missing_schema_from_cluster(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    cluster.start(node_count=6, loop_count=1, memory_mib=256)
    keyspace = find_name(cluster, "acme", INTACT_INDEXES)
    keys = select_partition_keys(cluster, range(100), (0, 1, 2))[:5]
    statements = [CREATE_KEYSPACE % keyspace, CREATE_ORDERS % keyspace]
    run_sequentially(cluster, 1, statements + [INSERT_ORDER % (keyspace, key) for key in keys])
    cluster.verify_replicas()
    cluster.kill_nodes(1)
    data_directory = cluster.nodes[1].data_directory
    result = run_tidemark("recover", "--export", tmp_path / "offline", "--data-directory", data_directory, "--json")
    check_promise("have no schema" in str(json.loads(result.stdout)["warnings"]), True, "the warning without --admin")

    check_promise(export_node(cluster, 1, tmp_path / "export").get("warnings", []), [], "the warnings with --admin")

    rows = run_statement(cluster, 0, f"SELECT id FROM {restore_export(cluster, tmp_path / 'export', keyspace)}.orders")
    check_promise(sorted(rows), [(key,) for key in keys], "the restored rows")


def test_only_intact_and_current_export_permits_discard(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    start_item_cluster(cluster)
    export_node(cluster, 1, tmp_path / "earlier")
    cluster.restart_nodes(1)
    fork_histories(cluster, common=[], lost=[CREATE_ORDERS % "app", make_insert(1, "lost")], later=[])
    export_node(cluster, 1, tmp_path / "damaged")
    record_file = next((tmp_path / "damaged/records").glob("*.rows"))
    flip_byte(record_file, record_file.stat().st_size // 2)
    start_returning_node(cluster)

    for name, message in (("earlier", "stay frozen"), ("damaged", "checksum mismatch")):
        result = try_recover(cluster, "--discard-exported", str(tmp_path / name))
        check_promise((result.returncode, message in result.stderr), (1, True), f"the refusal of the {name} export")

    check_promise(set(list_frozen_nodes(cluster)), {cluster.nodes[1].node_id}, "the nodes with frozen copies")
    export_and_discard(cluster, 1, tmp_path / "export")
    check_promise(list_exported_keys(cluster, tmp_path / "export", "lost"), {1}, "the exported keys")


@pytest.mark.parametrize("has_other_damage", [False, pytest.param(True, marks=mark_open_bug("K1740"))])
def test_export_with_damage_of_its_own_permits_no_discard(
    new_cluster: LocalCluster, tmp_path: Path, has_other_damage: bool
) -> None:
    """K1740. A damaged image of the node's disk stands for the export's temporary copy."""
    cluster, image_directory = new_cluster, tmp_path / "image"
    start_item_cluster(cluster)
    insert = "INSERT INTO app.blobs (id, number, value) VALUES (1, {}, 0x{})"
    inserts = [insert.format(number, make_value(number, VALUE_BYTES).hex()) for number in range(100)]
    creation = "CREATE TABLE app.blobs (id int, number int, value blob, PRIMARY KEY (id, number))"
    fork_histories(cluster, common=[], lost=[creation, *inserts], later=[])
    start_returning_node(cluster)
    cluster.run_admin("compact", index=1)
    cluster.kill_nodes(1)
    if has_other_damage:
        flip_byte(*find_rows(cluster.nodes[1].data_directory, TABLE_FILES, 90)[-1])
    cluster.copy_disk(1, image_directory)
    flip_byte(*find_rows(image_directory, TABLE_FILES, 50)[-1])
    result = run_tidemark("recover", "--export", tmp_path / "partial", "--data-directory", image_directory)
    assert "are damaged" in result.stderr
    cluster.restart_nodes(1, wait=False)

    result = try_recover(cluster, "--discard-exported", str(tmp_path / "partial"))

    is_refused = "has damage that the node's own copy lacks" in result.stdout + result.stderr
    check_promise((result.returncode, is_refused), (1, True), "the refusal of the damaged export")
    export_and_discard(cluster, 1, tmp_path / "export")
    rows = run_statement(cluster, 0, f"SELECT number FROM {restore_export(cluster, tmp_path / 'export')}.blobs")
    check_promise(len(rows) == len(inserts), not has_other_damage, "whether all rows are restored")


def test_two_returning_copies_are_both_exported(new_cluster: LocalCluster, tmp_path: Path) -> None:
    """Node 1 has the first lost statements, and the volume of node 2 also the second ones."""
    cluster = new_cluster
    start_item_cluster(cluster)
    stop_lagging_node(cluster)
    cluster.copy_disk(0, tmp_path / "image")
    cluster.restart_nodes(0)
    run_sequentially(cluster, 0, [CREATE_ORDERS % "app", INSERT_ORDER % ("app", 1)])
    cluster.verify_replicas()
    cluster.kill_nodes(1)
    addition = "ALTER TABLE app.orders ADD IF NOT EXISTS total int"
    run_sequentially(cluster, 0, [addition, "INSERT INTO app.orders (id, total) VALUES (2, 22)"])
    cluster.kill_nodes(0, 2)
    cluster.copy_disk(2, tmp_path / "volume")
    cluster.restore_disk(0, tmp_path / "image")
    recover_from_lagging_node(cluster)
    run_statement(cluster, 0, "CREATE TABLE IF NOT EXISTS app.orders (id text PRIMARY KEY)")
    start_returning_node(cluster)
    export_and_discard(cluster, 1, tmp_path / "first")
    cluster.wait_until_serving()
    cluster.verify_replicas()
    cluster.kill_nodes(2)
    cluster.restore_disk(2, tmp_path / "volume")
    cluster.restart_nodes(2, wait=False)

    check_promise(set(list_frozen_nodes(cluster)), {cluster.nodes[2].node_id}, "the nodes with frozen copies")
    export_and_discard(cluster, 2, tmp_path / "second")

    keyspaces = ["app", *(restore_export(cluster, tmp_path / name) for name in ("first", "second"))]
    rows = [sorted(run_statement(cluster, 0, f"SELECT * FROM {keyspace}.orders")) for keyspace in keyspaces]
    check_promise(rows, [[], [(1,)], [(1, None), (2, 22)]], "the rows of the cluster and of both exports")

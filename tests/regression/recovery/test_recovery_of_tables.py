"""Tables stay usable after a recovery that lost their latest descriptors (RECOVER.2, P5.2, P11.1)."""

from typing import Any

import pytest

from support.cluster import LocalCluster
from support.forked_histories import CREATE_ORDERS, INSERT_ORDER, check_verify_passes, run_sequentially
from support.item_table import run_statement, try_statement
from support.promises import check_promise
from support.recovery_accidents import (
    CACHE_EXPIRY_SECONDS,
    FAILED_INDEXES,
    INTACT_INDEXES,
    find_name,
    poll_result,
    recover_after_two_lost_disks,
    run_concurrently,
    select_partition_keys,
    stop_lagging_node,
)
from support.stamped_client import REQUEST_ERRORS, StampedClient
from support.stamped_statements import CREATE_KEYSPACE


def start_cluster_with_keyspace(cluster: LocalCluster, auth: bool = False) -> str:
    """Returns the keyspace, whose descriptors are on FAILED_INDEXES."""
    cluster.start(node_count=6, loop_count=1, memory_mib=256, auth=auth)
    keyspace = find_name(cluster, "acme", FAILED_INDEXES)
    run_statement(cluster, 3, CREATE_KEYSPACE % keyspace)
    return keyspace


def test_cached_descriptor_of_lost_table_takes_no_writes(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    table = start_cluster_with_keyspace(cluster) + ".orders"
    creation = f"CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY, value text)"
    stop_lagging_node(cluster)
    run_statement(cluster, 3, creation)
    run_statement(cluster, 3, f"INSERT INTO {table} (id, value) VALUES (0, 'before')")
    recover_after_two_lost_disks(cluster)
    run_statement(cluster, 3, creation)
    run_concurrently(cluster, 3, [f"INSERT INTO {table} (id, value) VALUES ({key}, 'after')" for key in range(1, 101)])

    def count_rows_by_node() -> list[int]:
        return [run_statement(cluster, index, f"SELECT value FROM {table}").count(("after",)) for index in range(6)]

    check_promise(count_rows_by_node(), [100] * 6, "new rows by node")
    cluster.restart_nodes(3)
    check_promise(count_rows_by_node(), [100] * 6, "new rows by node after a restart")


def test_floors_and_fences_of_lost_changes_block_nothing(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    keyspace = start_cluster_with_keyspace(cluster, auth=True)
    role = find_name(cluster, "role", FAILED_INDEXES)
    key = select_partition_keys(cluster, range(1000), INTACT_INDEXES)[0]
    for table in ("altered", "truncated", "unchanged", "released"):
        options = " WITH tombstone_gc = {'mode': 'disabled'}" if table == "released" else ""
        definition = f"{keyspace}.{table} (id int PRIMARY KEY, value text){options}"
        run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {definition}")
        run_statement(cluster, 1, f"INSERT INTO {keyspace}.{table} (id, value) VALUES ({key}, 'x')")
    run_statement(cluster, 1, f"CREATE ROLE IF NOT EXISTS {role} WITH PASSWORD = 'password1' AND LOGIN = true")
    run_statement(cluster, 1, f"GRANT ALL ON KEYSPACE {keyspace} TO {role}")
    stop_lagging_node(cluster)
    run_statement(cluster, 1, f"ALTER TABLE {keyspace}.altered ADD IF NOT EXISTS card_number text")
    run_statement(cluster, 1, f"TRUNCATE {keyspace}.truncated")
    # K931: the truncation changes the format in the name of the table's store.
    run_statement(cluster, 1, f"ALTER TABLE {keyspace}.released WITH tombstone_gc = {{'mode': 'timeout'}}")
    run_statement(cluster, 1, f"TRUNCATE {keyspace}.released")
    run_statement(cluster, 1, f"INSERT INTO {keyspace}.released (id, value) VALUES ({key}, 'y')")
    run_statement(cluster, 1, f"REVOKE DROP ON KEYSPACE {keyspace} FROM {role}")
    run_statement(cluster, 1, f"UPDATE {keyspace}.altered SET card_number = '4111-1111' WHERE id = {key}")
    run_statement(cluster, 1, f"INSERT INTO {keyspace}.truncated (id, value) VALUES ({key}, 'x')")
    recover_after_two_lost_disks(cluster)

    def check_column(table: str, column: str, expected: list[Any], credentials: tuple[str, str] | None = None) -> None:
        def select_column() -> Any:
            try:
                with StampedClient(cluster.nodes[0], credentials or cluster.admin_credentials) as client:
                    return client.execute_statement(f"SELECT {column} FROM {keyspace}.{table} WHERE id = {key}")
            except REQUEST_ERRORS as error:
                return error

        check_promise(poll_result(select_column, expected, CACHE_EXPIRY_SECONDS), expected, f"{table}.{column}")

    check_column("altered", "value", [("x",)])
    check_column("altered", "*", [(key, "x")])
    check_column("truncated", "value", [("x",)])
    check_column("released", "value", [("y",)])
    check_column("unchanged", "value", [("x",)], (role, "password1"))
    run_statement(cluster, 0, f"ALTER TABLE {keyspace}.altered ADD IF NOT EXISTS comment text")
    run_statement(cluster, 0, f"TRUNCATE {keyspace}.truncated")
    check_column("altered", "comment", [(None,)])
    check_column("truncated", "value", [])


@pytest.mark.parametrize("padding_count", [0, 400])
def test_value_with_lost_type_field_is_readable(new_cluster: LocalCluster, padding_count: int) -> None:
    cluster = new_cluster
    keyspace = start_cluster_with_keyspace(cluster)
    key = select_partition_keys(cluster, range(1000), INTACT_INDEXES)[0]
    padding = "".join(f", field{number:040} int" for number in range(padding_count))
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.address (city text{padding})")
    run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {keyspace}.t (id int PRIMARY KEY, home frozen<address>)")
    stop_lagging_node(cluster)
    run_statement(cluster, 1, f"ALTER TYPE {keyspace}.address ADD IF NOT EXISTS street text")
    run_statement(cluster, 1, f"INSERT INTO {keyspace}.t (id, home) VALUES ({key}, {{city: 'a', street: 'b'}})")
    recover_after_two_lost_disks(cluster)
    result = try_statement(cluster, 0, f"SELECT home.city FROM {keyspace}.t WHERE id = {key}", retry_seconds=10)
    check_promise(result, [("a",)], "the field that precedes the lost one")
    run_statement(cluster, 0, f"ALTER TYPE {keyspace}.address ADD IF NOT EXISTS country text")
    result = run_statement(cluster, 0, f"SELECT home.country, home.street FROM {keyspace}.t WHERE id = {key}")
    check_promise(result, [(None, "b")], "the new field and the lost one")


@pytest.mark.parametrize("extra_field_count", [1, 100])
def test_lost_column_of_lost_type_is_restored(new_cluster: LocalCluster, extra_field_count: int) -> None:
    cluster = new_cluster
    keyspace = start_cluster_with_keyspace(cluster)
    key = select_partition_keys(cluster, range(1000), INTACT_INDEXES)[0]
    run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {keyspace}.t (id int PRIMARY KEY)")
    stop_lagging_node(cluster)
    extra_fields = ", ".join(f"field_{index} frozen<point>" for index in range(extra_field_count))
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.point (x int)")
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.address (city text, {extra_fields})")
    run_statement(cluster, 1, f"ALTER TABLE {keyspace}.t ADD IF NOT EXISTS home frozen<address>")
    run_statement(cluster, 1, f"ALTER TYPE {keyspace}.point ADD IF NOT EXISTS y int")
    run_statement(cluster, 1, f"ALTER TABLE {keyspace}.t ADD IF NOT EXISTS note text")
    assignments = "home = {city: 'a', field_0: {x: 1, y: 2}}, note = 'b'"
    run_statement(cluster, 1, f"UPDATE {keyspace}.t SET {assignments} WHERE id = {key}")
    recover_after_two_lost_disks(cluster)
    run_statement(cluster, 0, f"ALTER TABLE {keyspace}.t ADD IF NOT EXISTS photo blob")
    check_promise(run_statement(cluster, 0, f"SELECT photo FROM {keyspace}.t"), [(None,)], "new column")
    run_statement(cluster, 0, f"ALTER TABLE {keyspace}.t ADD IF NOT EXISTS note text")
    rows = run_statement(cluster, 0, f"SELECT home.city, home.field_0.y, note FROM {keyspace}.t")
    check_promise(rows, [("a", 2, "b")], "restored columns")


def test_new_column_has_no_values_of_lost_column(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    table = start_cluster_with_keyspace(cluster) + ".t"
    key = select_partition_keys(cluster, range(1000), INTACT_INDEXES)[0]
    run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY)")
    stop_lagging_node(cluster)
    run_statement(cluster, 1, f"ALTER TABLE {table} ADD IF NOT EXISTS card_number text")
    run_statement(cluster, 1, f"UPDATE {table} SET card_number = '4111-1111' WHERE id = {key}")
    recover_after_two_lost_disks(cluster)
    run_statement(cluster, 0, f"ALTER TABLE {table} ADD IF NOT EXISTS comment text")
    check_promise(run_statement(cluster, 0, f"SELECT comment FROM {table} WHERE id = {key}"), [(None,)], "new column")
    run_statement(cluster, 0, f"ALTER TABLE {table} ADD IF NOT EXISTS card_number text")
    assert run_statement(cluster, 0, f"SELECT card_number FROM {table} WHERE id = {key}") == [("4111-1111",)]


def test_verify_passes_after_recovery_loses_fences(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    cluster.start(node_count=6, loop_count=1, memory_mib=256)
    keyspace = find_name(cluster, "acme", INTACT_INDEXES)
    run_sequentially(cluster, 3, [CREATE_KEYSPACE % keyspace, CREATE_ORDERS % keyspace])
    run_concurrently(cluster, 3, [INSERT_ORDER % (keyspace, key) for key in range(40)])
    stop_lagging_node(cluster)
    run_statement(cluster, 3, f"TRUNCATE {keyspace}.orders")
    recover_after_two_lost_disks(cluster)
    check_verify_passes(cluster)

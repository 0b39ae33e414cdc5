"""K338 and K348: one type name has two definitions around a recovery (RECOVER.2, P1.5)."""

from typing import Any

import pytest

from support.cluster import BINARY, LocalCluster
from support.item_table import run_statement, try_statement
from support.promises import check_promise
from support.recovery_accidents import (
    FAILED_INDEXES,
    INTACT_INDEXES,
    find_name,
    recover_after_two_lost_disks,
    select_partition_keys,
    stop_lagging_node,
)
from support.release_clusters import switch_release
from support.releases import OLD_FORMAT, get_old_binary, read_active_format, start_old_cluster, upgrade_to_old_format
from support.stamped_statements import CREATE_KEYSPACE
from support.waiting import wait_until


def start_keyspace_cluster(cluster: LocalCluster, initial_format: int | None = None) -> tuple[str, int]:
    """Returns a keyspace whose descriptors are on the failing nodes, and a partition key on the intact ones."""
    options: dict[str, Any] = {"node_count": 6, "loop_count": 1, "memory_mib": 256}
    if initial_format is None:
        cluster.start(**options)
    else:
        start_old_cluster(cluster, initial_format, **options)
    keyspace = find_name(cluster, "acme", FAILED_INDEXES)
    key = select_partition_keys(cluster, range(1000), INTACT_INDEXES)[0]
    run_statement(cluster, 1, CREATE_KEYSPACE % keyspace)
    return keyspace, key


@pytest.mark.parametrize(
    ("has_earlier_type", "extra_field_count"),
    [(False, 0), (True, 0), (False, 3000)],
    ids=["new type", "re-created type", "wide type"],
)
def test_field_has_no_value_of_another_field(
    new_cluster: LocalCluster, has_earlier_type: bool, extra_field_count: int
) -> None:
    cluster = new_cluster
    keyspace, key = start_keyspace_cluster(cluster)
    addition = f"ALTER TABLE {keyspace}.t ADD IF NOT EXISTS total frozen<price>"
    run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {keyspace}.t (id int PRIMARY KEY)")
    extra_fields = "".join(f", field_{index} int" for index in range(extra_field_count))
    if has_earlier_type:
        run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.price (tax int, net int)")
    stop_lagging_node(cluster)
    if has_earlier_type:
        run_statement(cluster, 1, f"DROP TYPE IF EXISTS {keyspace}.price")
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.price (net int, tax int{extra_fields})")
    run_statement(cluster, 1, addition)
    run_statement(cluster, 1, f"INSERT INTO {keyspace}.t (id, total) VALUES ({key}, {{net: 100, tax: 7}})")
    recover_after_two_lost_disks(cluster)

    run_statement(cluster, 0, f"CREATE TYPE IF NOT EXISTS {keyspace}.price (tax int, net int{extra_fields})")
    run_statement(cluster, 0, addition)

    check_promise(run_statement(cluster, 0, f"SELECT total.tax FROM {keyspace}.t WHERE id = {key}"), [(7,)], "tax")


def test_column_that_release_0_5_added_is_not_reused(new_cluster: LocalCluster) -> None:
    """Release 0.5 stores no definition copy of a column, like a coordinator that fails."""
    cluster = new_cluster
    keyspace, key = start_keyspace_cluster(cluster, initial_format=4)
    addition = f"ALTER TABLE {keyspace}.t ADD IF NOT EXISTS total frozen<price>"
    run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {keyspace}.t (id int PRIMARY KEY)")
    switch_release(cluster, 4, binary=get_old_binary(active_format=3))
    stop_lagging_node(cluster)
    run_statement(cluster, 4, f"CREATE TYPE IF NOT EXISTS {keyspace}.price (net int, tax int)")
    run_statement(cluster, 4, addition)
    run_statement(cluster, 4, f"INSERT INTO {keyspace}.t (id, total) VALUES ({key}, {{net: 100, tax: 7}})")
    cluster.restart_nodes(4, wait=False, binary=get_old_binary())
    upgrade_to_old_format(cluster, 0)
    cluster.kill_nodes(1, 2)
    cluster.restart_nodes(0, wait=False)
    wait_until(lambda: read_active_format(cluster, 0) == OLD_FORMAT, "node 0 has stored the finalization")
    cluster.restart_nodes(*INTACT_INDEXES, wait=False, binary=BINARY)
    recover_after_two_lost_disks(cluster, binary=BINARY)

    run_statement(cluster, 0, f"CREATE TYPE IF NOT EXISTS {keyspace}.price (tax int, net int)")
    run_statement(cluster, 0, addition)

    check_promise(run_statement(cluster, 0, f"SELECT total.tax FROM {keyspace}.t WHERE id = {key}"), [(None,)], "tax")


@pytest.mark.parametrize("has_dropped_table", [False, True], ids=["unused type", "type of dropped table"])
def test_field_after_that_of_recreated_type_is_restored(new_cluster: LocalCluster, has_dropped_table: bool) -> None:
    cluster = new_cluster
    keyspace, key = start_keyspace_cluster(cluster)
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.zone (code int)")
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.address (street text)")
    run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {keyspace}.t (id int PRIMARY KEY, home frozen<address>)")
    if has_dropped_table:
        run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {keyspace}.zones (area frozen<zone> PRIMARY KEY)")
    stop_lagging_node(cluster)
    if has_dropped_table:
        run_statement(cluster, 1, f"DROP TABLE IF EXISTS {keyspace}.zones")
    run_statement(cluster, 1, f"DROP TYPE IF EXISTS {keyspace}.zone")
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.zone (code text)")
    run_statement(cluster, 1, f"ALTER TYPE {keyspace}.address ADD IF NOT EXISTS area frozen<zone>")
    run_statement(cluster, 1, f"ALTER TYPE {keyspace}.address ADD IF NOT EXISTS city text")
    run_statement(cluster, 1, f"INSERT INTO {keyspace}.t (id, home) VALUES ({key}, {{city: 'Oslo'}})")

    recover_after_two_lost_disks(cluster)

    result = try_statement(cluster, 0, f"SELECT home.city FROM {keyspace}.t WHERE id = {key}", retry_seconds=10)
    check_promise(result, [("Oslo",)], "the lost field")


@pytest.mark.parametrize("is_truncated", [True, False], ids=["truncated table", "prefix of earlier type"])
def test_column_gets_recreated_type(new_cluster: LocalCluster, is_truncated: bool) -> None:
    cluster = new_cluster
    keyspace, key = start_keyspace_cluster(cluster)
    addition = f"ALTER TABLE {keyspace}.t ADD IF NOT EXISTS total frozen<price>"
    # Above 256 bytes, the copy of an altered type has only the added field.
    common_fields = ", ".join(f"field_{index} int" for index in range(20))
    run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {keyspace}.t (id int PRIMARY KEY)")
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.price ({common_fields}, tax int)")
    stop_lagging_node(cluster)
    run_statement(cluster, 1, f"DROP TYPE IF EXISTS {keyspace}.price")
    if is_truncated:
        run_statement(cluster, 1, f"TRUNCATE {keyspace}.t")
        run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.price ({common_fields}, net int)")
        run_statement(cluster, 1, addition)
    else:
        run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.price ({common_fields})")
        run_statement(cluster, 1, addition)
        run_statement(cluster, 1, f"ALTER TYPE {keyspace}.price ADD IF NOT EXISTS net int")
    run_statement(cluster, 1, f"INSERT INTO {keyspace}.t (id, total) VALUES ({key}, {{net: 100}})")
    recover_after_two_lost_disks(cluster)

    run_statement(cluster, 0, addition)

    rows = run_statement(cluster, 0, f"SELECT JSON total FROM {keyspace}.t WHERE id = {key}")
    check_promise('"tax": 100' in rows[0][0], False, f"whether tax has the value of net in {rows}")


def test_type_of_dropped_table_replaces_no_later_type(new_cluster: LocalCluster) -> None:
    cluster = new_cluster
    keyspace, key = start_keyspace_cluster(cluster)
    for table in ("t", "u"):
        run_statement(cluster, 1, f"CREATE TABLE IF NOT EXISTS {keyspace}.{table} (id int PRIMARY KEY)")
    stop_lagging_node(cluster)
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.price (tax int, net int)")
    run_statement(cluster, 1, f"ALTER TABLE {keyspace}.u ADD IF NOT EXISTS total frozen<price>")
    run_statement(cluster, 1, f"DROP TABLE IF EXISTS {keyspace}.u")
    run_statement(cluster, 1, f"DROP TYPE IF EXISTS {keyspace}.price")
    run_statement(cluster, 1, f"CREATE TYPE IF NOT EXISTS {keyspace}.price (net int, tax int)")
    addition = f"ALTER TABLE {keyspace}.t ADD IF NOT EXISTS total frozen<price>"
    run_statement(cluster, 1, addition)
    run_statement(cluster, 1, f"INSERT INTO {keyspace}.t (id, total) VALUES ({key}, {{net: 100, tax: 7}})")
    recover_after_two_lost_disks(cluster)

    run_statement(cluster, 0, addition)

    check_promise(run_statement(cluster, 0, f"SELECT total.tax FROM {keyspace}.t WHERE id = {key}"), [(7,)], "tax")

"""Clients must see the whole schema that their role may see (CQL.1, DRIVER.5)."""

import time
from contextlib import suppress

import pytest
from cassandra.metadata import SchemaParserV22
from cassandra.query import SimpleStatement

from support.cluster import REPLICATION, LocalCluster
from support.promises import check_promise
from support.tenants import create_tenant
from support.waiting import wait_until


@pytest.mark.parametrize("page_size", [5000, None])
def test_describe_schema_lists_all_tables(cluster: LocalCluster, page_size: int | None) -> None:
    session = cluster.connect_node(0, schema_metadata_enabled=False)
    columns = ", ".join(f"measurement_of_the_container_sensor_{index} int" for index in range(1000))
    expected_names = [f"firm_{index:02}" for index in range(16)]
    for name in expected_names:
        session.execute(f"CREATE KEYSPACE {name} WITH replication = {REPLICATION}")
        session.execute(f"CREATE TABLE {name}.sensors (id int PRIMARY KEY, {columns})")

    # A client that has turned paging off reads one response.
    rows = session.execute(SimpleStatement("DESCRIBE SCHEMA", fetch_size=page_size))
    actual_names = [row.keyspace_name for row in (rows if page_size else rows.current_rows) if row.type == "table"]

    check_promise(actual_names, expected_names, "keyspaces of the described tables")


@pytest.mark.parametrize("is_connected_first", [False, True])
def test_driver_learns_of_granted_keyspace(new_cluster: LocalCluster, is_connected_first: bool) -> None:
    new_cluster.start(auth=True)
    superuser = new_cluster.connect_node(0)
    tenant = create_tenant(superuser)
    session = new_cluster.connect_node(0, tenant.credentials, idle_heartbeat_interval=2)
    superuser.execute(f"CREATE KEYSPACE archive WITH replication = {REPLICATION}")
    superuser.execute(f"GRANT ALL ON KEYSPACE archive TO {tenant.name}")
    if not is_connected_first:
        session = new_cluster.connect_node(0, tenant.credentials, idle_heartbeat_interval=2)
    time.sleep(5)  # A heartbeat makes the node reload the role of the control connection.
    superuser.execute("CREATE TABLE archive.orders (id int PRIMARY KEY)")

    def has_table() -> bool:
        keyspace = session.cluster.metadata.keyspaces.get("archive")
        return keyspace is not None and "orders" in keyspace.tables

    with suppress(TimeoutError):
        wait_until(has_table, "the driver's metadata has archive.orders", 20)
    check_promise(has_table(), True, "the driver's metadata has archive.orders")


@pytest.mark.parametrize("keyspace_delay_seconds", [0, 0.5])
@pytest.mark.parametrize("resource", ["KEYSPACE archive", "ALL KEYSPACES"])
def test_driver_learns_of_objects_that_precede_the_grant(
    new_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, resource: str, keyspace_delay_seconds: float
) -> None:
    """With the delay, the driver's query of a keyspace ends after any concurrent query of a table (K1470)."""
    get_keyspace = SchemaParserV22.get_keyspace

    def get_delayed_keyspace(parser: SchemaParserV22, keyspaces: object, keyspace: str) -> object:
        time.sleep(keyspace_delay_seconds)
        return get_keyspace(parser, keyspaces, keyspace)

    monkeypatch.setattr(SchemaParserV22, "get_keyspace", get_delayed_keyspace)
    new_cluster.start(auth=True)
    superuser = new_cluster.connect_node(0)
    superuser.execute(f"CREATE KEYSPACE archive WITH replication = {REPLICATION}")
    superuser.execute("CREATE TYPE archive.address (city text)")
    superuser.execute("CREATE TABLE archive.orders (id int PRIMARY KEY)")
    tenant = create_tenant(superuser)
    session = new_cluster.connect_node(0, tenant.credentials, idle_heartbeat_interval=2)
    metadata = session.cluster.metadata
    assert "archive" not in metadata.keyspaces
    superuser.execute(f"GRANT SELECT ON {resource} TO {tenant.name}")

    def has_objects() -> bool:
        keyspace = metadata.keyspaces.get("archive")
        return keyspace is not None and "orders" in keyspace.tables and "address" in keyspace.user_types

    wait_until(has_objects, "the driver's metadata has the table and the type", 40)

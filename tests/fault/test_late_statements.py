"""A delayed conditional write, schema statement or role statement undoes no later statement (P9)."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from cassandra import WriteTimeout
from cassandra.cluster import ResponseFuture

from support.client_relay import ClientRelay, open_relay
from support.cluster import LocalCluster, open_cluster
from support.order_table import TRANSIENT_ERRORS, OrderTable, execute_until_success, wait_for_responses
from support.waiting import wait_until

INSERT = "INSERT INTO {0} (key, value) VALUES (1, 1)"
OVERWRITE = "UPDATE {0} SET value = 2 WHERE key = 1"
DELETE = "DELETE FROM {0} WHERE key = 1"


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with open_cluster(tmp_path_factory.mktemp("late") / "cluster") as cluster:
        cluster.start(auth=True)
        yield cluster


@pytest.fixture
def relay(shared_cluster: LocalCluster) -> Iterator[ClientRelay]:
    with open_relay(shared_cluster) as relay:
        yield relay
        shared_cluster.close_sessions()


@pytest.fixture
def table(shared_cluster: LocalCluster) -> OrderTable:
    return OrderTable(shared_cluster.connect_node(1, schema_metadata_enabled=False))


@contextmanager
def hold_statement(relay: ClientRelay, statement: str) -> Iterator[ResponseFuture]:
    session = relay.connect_node(0, schema_metadata_enabled=False)
    session.execute("SELECT key FROM system.local")
    with relay.hold_requests(0):
        future = session.execute_async(statement)
        time.sleep(0.35)  # More than δ.
        yield future
    wait_for_responses([future])


@pytest.mark.parametrize(
    ("held", "later", "expected_values"),
    [
        (f"{INSERT} IF NOT EXISTS", DELETE, {}),
        (f"{INSERT} IF NOT EXISTS", f"{DELETE} IF EXISTS", {}),
        (f"{INSERT} IF NOT EXISTS", "TRUNCATE {0}", {}),
        ("UPDATE {0} SET value = 1 WHERE key = 1 IF EXISTS", OVERWRITE, {1: 2}),
        (f"{DELETE} IF EXISTS", OVERWRITE, {1: 2}),
        ("TRUNCATE {0}", OVERWRITE, {1: 2}),
    ],
)
def test_held_statement_undoes_no_write(
    relay: ClientRelay, table: OrderTable, held: str, later: str, expected_values: dict[int, int]
) -> None:
    execute_until_success(table.session, table.format_insert(1, 0))
    with hold_statement(relay, held.format(table.name)):
        table.session.execute(later.format(table.name))
    assert table.read_values() == expected_values


@pytest.mark.parametrize(
    ("held", "later", "query"),
    [
        ("GRANT SELECT ON ALL KEYSPACES TO {1}", "REVOKE SELECT ON ALL KEYSPACES FROM {1}", "LIST ALL OF {1}"),
        ("ALTER ROLE {1} WITH LOGIN = true", "ALTER ROLE {1} WITH LOGIN = false", "LIST ROLES"),
        ("CREATE ROLE IF NOT EXISTS {1}", "DROP ROLE {1}", "LIST ROLES"),
        ("ALTER TABLE {0} WITH comment = 'held'", "ALTER TABLE {0} WITH comment = 'later'", "DESCRIBE TABLE {0}"),
        ("CREATE TABLE IF NOT EXISTS {0} (key int PRIMARY KEY)", "DROP TABLE {0}", "DESCRIBE TABLES"),
    ],
)
def test_held_statement_undoes_no_schema_change(
    relay: ClientRelay, table: OrderTable, held: str, later: str, query: str
) -> None:
    names = (table.name, table.name.replace(".", "_"))
    table.session.execute(f"CREATE ROLE {names[1]}")
    with hold_statement(relay, held.format(*names)):
        table.session.execute(later.format(*names))
        expected_rows = list(table.session.execute(query.format(*names)))
    assert list(table.session.execute(query.format(*names))) == expected_rows


@pytest.mark.parametrize(("held", "expected_values"), [(f"{OVERWRITE} IF EXISTS", {1: 2}), ("TRUNCATE {0}", {})])
def test_held_statement_without_conflict_succeeds(
    relay: ClientRelay, table: OrderTable, held: str, expected_values: dict[int, int]
) -> None:
    # A TRUNCATE conflicts with every later delete in its own table (K281), but its search must pass an earlier one.
    written_table = OrderTable(table.session) if held.startswith("TRUNCATE") else table

    def run_held_statement() -> bool:
        with hold_statement(relay, held.format(table.name)) as future:
            table.session.execute(written_table.format_delete(2))
        return future.result() is not None

    execute_until_success(table.session, table.format_insert(1, 0))
    execute_until_success(table.session, table.format_delete(3))
    wait_until(run_held_statement, "the held statement succeeds", ignored_errors=TRANSIENT_ERRORS)
    assert table.read_values() == expected_values


def test_held_truncate_is_refused_after_delete_of_another_key(relay: ClientRelay, table: OrderTable) -> None:
    """K281. The refusal has no effect, and the statement succeeds when it is executed again."""
    execute_until_success(table.session, table.format_insert(1, 0))
    with hold_statement(relay, f"TRUNCATE {table.name}") as future:
        table.session.execute(table.format_delete(2))
    with pytest.raises(WriteTimeout):
        future.result()
    assert table.read_values() == {1: 0}
    table.session.execute(f"TRUNCATE {table.name}")
    assert table.read_values() == {}

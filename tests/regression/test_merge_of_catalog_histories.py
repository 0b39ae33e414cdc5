"""A merge combines the schemas, roles and rows of both sides as docs/recovery.md says (RECOVER.3, P8.1, P11.1)."""

from collections.abc import Sequence
from pathlib import Path

from support.cluster import LocalCluster
from support.item_table import make_insert, make_select, run_statement, start_item_cluster, try_statement
from support.promises import check_promise, mark_open_bug
from support.recovery_accidents import (
    INTACT_INDEXES,
    connect_client,
    find_name,
    get_access,
    merge_returning_node,
    poll_result,
    recover_after_two_lost_disks,
    recover_cluster,
    recover_from_lagging_node,
    run_concurrently,
    stop_lagging_node,
)
from support.stamped_statements import CREATE_KEYSPACE, run_statements
from support.waiting import wait_until

# A descriptor lists its last 64 updates.
LONG_HISTORY_UPDATE_COUNT = 66
CREATE_ROLE = "CREATE ROLE IF NOT EXISTS %s WITH PASSWORD = 'old-password' AND LOGIN = true"
CREATE_ORDERS = "CREATE TABLE IF NOT EXISTS %s.orders (id int PRIMARY KEY)"
INSERT_ORDER = "INSERT INTO %s.orders (id) VALUES (%d)"


def run_sequentially(cluster: LocalCluster, index: int, statements: Sequence[str]) -> None:
    with connect_client(cluster, index) as client:
        for statement in statements:
            run_statements(client, statement)


def merge_histories(cluster: LocalCluster, common: Sequence[str], lost: Sequence[str], later: Sequence[str]) -> None:
    """Runs `common` on all replicas, `lost` without node 0, and `later` between the recovery and the merge."""
    run_sequentially(cluster, 1, common)
    stop_lagging_node(cluster)
    run_sequentially(cluster, 1, lost)
    recover_from_lagging_node(cluster)
    run_sequentially(cluster, 0, later)
    merge_returning_node(cluster)


def check_verify_passes(cluster: LocalCluster) -> None:
    def run_verify() -> str:
        result = cluster.run_admin("verify", check=False)
        return result.stdout + result.stderr if result.returncode != 0 else ""

    check_promise(poll_result(run_verify, "", timeout_seconds=10), "", "problems that verify reports")


@mark_open_bug("K211")
def test_keyspace_with_reused_name_and_long_history_is_merged(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    types = [f"CREATE TYPE IF NOT EXISTS shop.type{number} (value int)" for number in range(LONG_HISTORY_UPDATE_COUNT)]
    merge_histories(
        new_cluster,
        common=[CREATE_KEYSPACE % "shop", "DROP KEYSPACE IF EXISTS shop"],
        lost=[CREATE_KEYSPACE % "shop", *types, CREATE_ORDERS % "shop", INSERT_ORDER % ("shop", 1)],
        later=[],
    )
    check_promise(try_statement(new_cluster, 0, "SELECT id FROM shop.orders", retry_seconds=5), [(1,)], "merged rows")


@mark_open_bug("K211")
def test_role_with_long_history_keeps_later_password(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, auth=True)
    changes = ["GRANT MODIFY ON KEYSPACE app TO clerk", "REVOKE MODIFY ON KEYSPACE app FROM clerk"]
    merge_histories(
        new_cluster,
        common=[CREATE_ROLE % "clerk"],
        lost=[*changes * (LONG_HISTORY_UPDATE_COUNT // 2), "ALTER ROLE clerk WITH PASSWORD = 'new-password'"],
        later=["GRANT SELECT ON KEYSPACE app TO clerk"],
    )
    access = [get_access(new_cluster, 0, ("clerk", f"{age}-password"), make_select(1)) for age in ("old", "new")]
    check_promise(access, ["login refused", "allowed"], "access with the old and the new password")


@mark_open_bug("K212")
def test_keyspaces_of_two_tenants_with_one_name_stay_isolated(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, auth=True)
    grant = "GRANT ALL ON KEYSPACE shop TO %s"
    merge_histories(
        new_cluster,
        common=[CREATE_ROLE % "first_tenant", CREATE_ROLE % "second_tenant"],
        lost=[CREATE_KEYSPACE % "shop", grant % "first_tenant", CREATE_ORDERS % "shop", INSERT_ORDER % ("shop", 1)],
        later=[CREATE_KEYSPACE % "shop", grant % "second_tenant"],
    )
    access = get_access(new_cluster, 0, ("second_tenant", "old-password"), "SELECT id FROM shop.orders")
    check_promise(access, "unauthorized", "access to the first tenant's table")


@mark_open_bug("K213")
def test_removed_default_ttl_stays_removed(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    merge_histories(
        new_cluster,
        common=["ALTER TABLE app.items WITH default_time_to_live = 1000"],
        lost=["ALTER TABLE app.items WITH default_time_to_live = 0"],
        later=["ALTER TABLE app.items ADD IF NOT EXISTS comment text"],
    )
    run_statement(new_cluster, 0, make_insert(1, "permanent"))
    check_promise(run_statement(new_cluster, 0, "SELECT TTL(value) FROM app.items"), [(None,)], "TTL of a new row")


@mark_open_bug("K214")
def test_rows_stay_truncated_before_format_4(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, config={"cluster.initial_format": 3})
    truncation = "TRUNCATE app.items"
    merge_histories(new_cluster, common=[], lost=[truncation, make_insert(1, "truncated")], later=[truncation])
    check_promise(run_statement(new_cluster, 0, make_select(1)), [], "the row that precedes the second TRUNCATE")


def recover_from_old_image(cluster: LocalCluster, directory: Path, first: Sequence[str], second: Sequence[str]) -> None:
    """Afterwards only node 1 and `directory`/volume hold the statements of `first`, and only the latter `second`."""
    stop_lagging_node(cluster)
    cluster.copy_disk(0, directory / "image")
    cluster.restart_nodes(0)
    run_sequentially(cluster, 0, first)
    cluster.verify_replicas()
    cluster.kill_nodes(1)
    run_sequentially(cluster, 0, second)
    cluster.kill_nodes(0, 2)
    cluster.copy_disk(2, directory / "volume")
    cluster.restore_disk(0, directory / "image")
    recover_from_lagging_node(cluster)


def merge_returning_volume(cluster: LocalCluster, directory: Path) -> None:
    cluster.restore_disk(2, directory / "volume")
    log_file = cluster.nodes[2].log_file
    log_size = log_file.stat().st_size
    cluster.restart_nodes(2, wait=False)
    wait_until(lambda: b"to=outdated" in log_file.read_bytes()[log_size:], "node 2 knows of the recovery")
    recover_cluster(cluster)
    cluster.wait_until_serving()


@mark_open_bug("K215")
def test_second_returning_copy_adds_rows_to_recreated_table(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    creation = CREATE_ORDERS % "app"
    start_item_cluster(cluster)
    recover_from_old_image(cluster, tmp_path, [creation, INSERT_ORDER % ("app", 1)], [INSERT_ORDER % ("app", 2)])
    run_sequentially(cluster, 0, [creation, INSERT_ORDER % ("app", 3)])
    merge_returning_node(cluster)
    merge_returning_volume(cluster, tmp_path)
    check_promise(sorted(run_statement(cluster, 0, "SELECT id FROM app.orders")), [(1,), (2,), (3,)], "merged rows")


@mark_open_bug("K215")
def test_two_returning_copies_keep_column_of_recreated_table(new_cluster: LocalCluster, tmp_path: Path) -> None:
    cluster = new_cluster
    creation = CREATE_ORDERS % "app"
    second = ["ALTER TABLE app.orders ADD IF NOT EXISTS total int", "INSERT INTO app.orders (id, total) VALUES (2, 22)"]
    start_item_cluster(cluster)
    recover_from_old_image(cluster, tmp_path, [creation], second)
    run_statement(cluster, 0, creation)
    cluster.kill_nodes(2)
    cluster.restart_nodes(1, wait=False)
    merge_returning_volume(cluster, tmp_path)
    tables = run_statement(cluster, 0, "SELECT table_name FROM system_schema.tables WHERE keyspace_name = 'app'")
    rows = [row for (table,) in tables for row in run_statement(cluster, 0, f"SELECT * FROM app.{table}")]
    check_promise(rows, [(2, 22)], "rows of all tables")


@mark_open_bug("K216")
def test_verify_passes_after_merge_undoes_truncate(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    merge_histories(
        new_cluster, common=[make_insert(1, "a")], lost=["TRUNCATE app.items", make_insert(2, "b")], later=[]
    )
    check_verify_passes(new_cluster)


@mark_open_bug("K216")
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

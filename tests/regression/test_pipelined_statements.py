"""Conditional writes and role statements of one connection take effect in the order of sending (P9.4)."""

from support.cluster import LocalCluster
from support.item_table import (
    make_delete,
    make_insert,
    make_select,
    open_calibrated_client,
    run_statement,
    start_item_cluster,
)
from support.promises import check_promise, mark_open_bug


def execute_pipeline(cluster: LocalCluster, *texts: str) -> None:
    with open_calibrated_client(cluster, 0) as client:
        frames, futures = zip(*map(client.stamp_statement, texts), strict=True)
        client.send_bytes(b"".join(frames))
        for future in futures:
            future.result(30)


@mark_open_bug("K186", is_deterministic=False)
def test_conditional_delete_follows_pipelined_conditional_insert(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster)
    execute_pipeline(new_cluster, f"{make_insert(1, 'value')} IF NOT EXISTS", f"{make_delete(1)} IF EXISTS")
    check_promise(run_statement(new_cluster, 0, make_select(1)), [], "the rows after an insert and a delete")


@mark_open_bug("K187", is_deterministic=False)
def test_role_drop_follows_pipelined_creation(new_cluster: LocalCluster) -> None:
    start_item_cluster(new_cluster, auth=True)
    execute_pipeline(
        new_cluster, "CREATE ROLE clerk WITH PASSWORD = 'clerk-password' AND LOGIN = true", "DROP ROLE IF EXISTS clerk"
    )
    role_names = [row[0] for row in run_statement(new_cluster, 0, "LIST ROLES")]
    check_promise("clerk" in role_names, False, "the existence of the role after its creation and drop")

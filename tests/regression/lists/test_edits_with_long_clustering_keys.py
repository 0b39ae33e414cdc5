"""List edits of distinct rows are independent, whatever their clustering keys (DRIVER.1)."""

import pytest
from cassandra import WriteTimeout

from support.cluster import LocalCluster
from support.item_table import run_statement, start_item_cluster
from support.promises import check_promise

ROW_COUNT = 30


@pytest.mark.parametrize("prefix_bytes", [40, 48])
def test_deletions_by_index_in_distinct_rows_succeed(new_cluster: LocalCluster, prefix_bytes: int) -> None:
    start_item_cluster(new_cluster, wan="reference")
    run_statement(
        new_cluster, 0, "CREATE TABLE IF NOT EXISTS app.files (id int, path text, l list<int>, PRIMARY KEY (id, path))"
    )
    conditions = [f"id = 1 AND path = '{'x' * prefix_bytes}{index}'" for index in range(ROW_COUNT)]
    updates = "; ".join(f"UPDATE app.files SET l = [1, 2] WHERE {condition}" for condition in conditions)
    run_statement(new_cluster, 0, f"BEGIN BATCH {updates}; APPLY BATCH")
    session = new_cluster.connect_node(0)
    futures = [session.execute_async(f"DELETE l[0] FROM app.files WHERE {condition}") for condition in conditions]
    timeout_count = 0
    for future in futures:
        try:
            future.result()
        except WriteTimeout:
            timeout_count += 1
    check_promise(timeout_count, 0, "the number of deletions that got WriteTimeout")
